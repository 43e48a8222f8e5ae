package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/api"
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
	var request api.VersionRequest
	addAmbiguousFlag(finalize, &request.AmbiguousContenders)
	finalize.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			if err := checkMemberReleases(command.Context(), &memberAdmin{options: options, client: client}); err != nil {
				return err
			}
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			info, err := api.FinalizeUpgradeMethod.SendRequest(ctx, client.ActiveConnection(), request)
			switch {
			case err != nil:
				return err
			case info.SupportedVersion < fsm.NewestVersion:
				return fmt.Errorf("the endpoint runs a release that supports cluster version %d, expected %d: upgrade it", info.SupportedVersion, fsm.NewestVersion)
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

// checkMemberReleases precedes the request, because a replica of an earlier release would raise the cluster to its own newest version.
func checkMemberReleases(ctx context.Context, admin *memberAdmin) error {
	endpointInfo, err := requestVersion(ctx, admin.options, admin.client, api.DescribeVersionMethod)
	// One version below the newest, such a replica has nothing to raise.
	if err != nil || endpointInfo.ClusterVersion >= fsm.NewestVersion-1 {
		return err
	}
	statuses, err := collectStatuses(ctx, admin)
	for _, row := range statuses {
		if row.SupportedVersion == 0 {
			err = errors.Join(err, fmt.Errorf("member %q does not answer on its client address %s: %s", row.Name, row.ClientAddress, strings.Join(row.Problems, "; ")))
		} else if row.SupportedVersion < fsm.NewestVersion {
			err = errors.Join(err, fmt.Errorf("%q runs a release that supports cluster version %d, expected %d: upgrade it", row.Name, row.SupportedVersion, fsm.NewestVersion))
		}
	}
	return err
}

// requestVersion describes a release without the version service as one of version 1.
func requestVersion(ctx context.Context, options *connectionOptions, client *clientv3.Client, method api.VersionMethod) (api.VersionInfo, error) {
	ctx, cancel := options.newRequestContext(ctx)
	defer cancel()
	info, err := method.SendRequest(ctx, client.ActiveConnection(), api.VersionRequest{})
	if status.Code(err) == codes.Unimplemented {
		return api.VersionInfo{Release: "0.1.x", ClusterVersion: fsm.Version1, SupportedVersion: fsm.Version1}, nil
	}
	return info, err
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
