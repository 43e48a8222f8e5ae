package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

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
	var request admin.VersionRequest
	addAmbiguousFlag(finalize, &request.AmbiguousContenders)
	finalize.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			if err := checkEndpointRelease(command.Context(), options, client); err != nil {
				return err
			}
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			info, err := admin.FinalizeUpgradeMethod.SendRequest(ctx, client.ActiveConnection(), request)
			switch {
			case err != nil:
				return err
			case info.SupportedVersion < fsm.NewestVersion:
				return describeOlderEndpoint(info)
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

// checkEndpointRelease precedes the request, because an earlier release would raise the cluster to its own newest version.
func checkEndpointRelease(ctx context.Context, options *connectionOptions, client *clientv3.Client) error {
	info, err := requestVersion(ctx, options, client, admin.DescribeVersionMethod)
	if err == nil && info.SupportedVersion < fsm.NewestVersion {
		return describeOlderEndpoint(info)
	}
	return err
}

func describeOlderEndpoint(info admin.VersionInfo) error {
	return fmt.Errorf("the endpoint runs a release that supports cluster version %d, expected %d: upgrade it",
		info.SupportedVersion, fsm.NewestVersion)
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
