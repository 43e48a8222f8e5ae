package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/admin"
	"quorate/internal/state/fsm"
)

func newUpgradeCommand() *cobra.Command {
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version once every member runs the new release",
		Long: "Raise the cluster version once every member runs the new release.\n\n" +
			"It changes nothing unless all members answer and support that version. Afterwards, no member can go back to an earlier release.",
		Args: cobra.NoArgs,
	}
	options := addConnectionFlags(finalize)
	request := admin.VersionRequest{Version: fsm.NewestVersion}
	addAmbiguousFlag(finalize, &request.AmbiguousContenders)
	finalize.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			info, err := admin.FinalizeVersionMethod.SendRequest(ctx, client.ActiveConnection(), request)
			switch {
			case status.Code(err) == codes.Unimplemented:
				return fmt.Errorf("an endpoint runs a release that does not support cluster version %d: upgrade it", request.Version)
			case err != nil:
				return err
			case options.isJSON:
				return printJSON(command.OutOrStdout(), info)
			}
			fmt.Fprintf(command.OutOrStdout(), "cluster version is %d\n", info.ClusterVersion)
			return nil
		})
	}
	command := &cobra.Command{Use: "upgrade", Short: "Complete an upgrade of the cluster"}
	command.AddCommand(finalize)
	return command
}

func requestVersion(ctx context.Context, options *connectionOptions, client *clientv3.Client, method admin.VersionMethod) (admin.VersionInfo, error) {
	ctx, cancel := options.newRequestContext(ctx)
	defer cancel()
	return method.SendRequest(ctx, client.ActiveConnection(), admin.VersionRequest{})
}

// describeClusterVersion returns "" if no member has answered.
func describeClusterVersion(statuses []memberStatus) string {
	clusterVersion, promisedVersion, supportedVersion := fsm.Version(0), fsm.Version(0), ^fsm.Version(0)
	for _, row := range statuses {
		clusterVersion, supportedVersion = max(clusterVersion, row.ClusterVersion), min(supportedVersion, row.SupportedVersion)
		promisedVersion = max(promisedVersion, row.PromisedVersion)
	}
	switch {
	case clusterVersion == 0:
		return ""
	case clusterVersion < promisedVersion:
		return fmt.Sprintf("cluster version %d; members have promised %d, so no rollback is possible: complete `quorate upgrade finalize`\n", clusterVersion, promisedVersion)
	case clusterVersion < supportedVersion:
		return fmt.Sprintf("cluster version %d; `quorate upgrade finalize` raises it to %d\n", clusterVersion, supportedVersion)
	}
	return fmt.Sprintf("cluster version %d\n", clusterVersion)
}
