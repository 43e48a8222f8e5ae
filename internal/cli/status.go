package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"quorate/internal/service/api"
)

const (
	// exitDegraded means that a majority is healthy but a member is not.
	exitDegraded exitCodeError = 2
	exitNoQuorum exitCodeError = 1
)

type memberStatus struct {
	memberJSON
	api.VersionInfo
	IsLeader     bool   `json:"leader"`
	IsReachable  bool   `json:"reachable"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	Revision     int64  `json:"revision"`
	DataBytes    int64  `json:"data_bytes"`
	QuotaBytes   int64  `json:"quota_bytes"`
	// Problems is empty for a healthy member.
	Problems []string `json:"problems,omitempty"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every member",
		Long: "Show the state of every member, and what a waiting cluster is waiting for.\n\n" +
			"The exit code is 0 if all members are healthy, 2 if only a majority of the voters is, and otherwise 1.",
		Args: cobra.NoArgs,
	}
	options := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			statuses, err := collectStatuses(command.Context(), &memberAdmin{options: options, client: client})
			if err != nil {
				return err
			}
			if options.isJSON {
				err = printJSON(command.OutOrStdout(), statuses)
			} else {
				err = printStatuses(command.OutOrStdout(), statuses)
			}
			return cmp.Or(err, reportHealth(command, statuses))
		})
	}
	return command
}

// requestStatus fails at once if no endpoint accepts a connection, whereas clientv3's Status waits.
func requestStatus(ctx context.Context, options *connectionOptions, client *clientv3.Client) (*pb.StatusResponse, error) {
	ctx, cancel := options.newRequestContext(ctx)
	defer cancel()
	response, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	return response, rpctypes.Error(err)
}

// collectStatuses needs no quorum: it takes the member list from any endpoint and asks each member.
func collectStatuses(ctx context.Context, admin *memberAdmin) ([]memberStatus, error) {
	members, err := admin.listMembers(ctx, clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	statuses := make([]memberStatus, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() {
			row := &statuses[index]
			row.memberJSON = convertMember(member)
			err := admin.runOnMember(ctx, member, func(client *clientv3.Client) error {
				response, err := requestStatus(ctx, admin.options, client)
				if err != nil {
					return err
				}
				if response.Header.MemberId != member.ID {
					return fmt.Errorf("member %s answers at this address", formatID(response.Header.MemberId))
				}
				row.IsReachable, row.IsLeader, row.Problems = true, response.Leader == member.ID, response.Errors
				row.Term, row.AppliedIndex, row.Revision = response.RaftTerm, response.RaftAppliedIndex, response.Header.Revision
				row.DataBytes, row.QuotaBytes = response.DbSizeInUse, response.DbSizeQuota
				row.VersionInfo, err = requestVersion(ctx, admin.options, client, api.DescribeVersion)
				return err
			})
			if err != nil {
				row.Problems = []string{"unreachable: " + status.Convert(err).Message()}
			}
		})
	}
	queries.Wait()
	return statuses, nil
}

func printStatuses(output io.Writer, statuses []memberStatus) error {
	var highestIndex uint64
	for _, row := range statuses {
		highestIndex = max(highestIndex, row.AppliedIndex)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tID\tADDRESS\tROLE\tTERM\tREVISION\tLAG\tDATA\tRELEASE\tSTATE")
	for _, row := range statuses {
		if row.IsLeader {
			row.Role = "leader"
		}
		figures := "-\t-\t-\t-"
		if row.IsReachable {
			figures = fmt.Sprintf("%d\t%d\t%d\t%s of %s", row.Term, row.Revision, highestIndex-row.AppliedIndex, formatBytes(row.DataBytes), formatBytes(row.QuotaBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", cmp.Or(row.Name, "-"), row.ID, cmp.Or(row.ClientAddress, "-"), row.Role,
			figures, cmp.Or(row.Release, "-"), cmp.Or(strings.Join(row.Problems, "; "), "ok"))
	}
	fmt.Fprint(table, describeClusterVersion(statuses))
	return table.Flush()
}

func reportHealth(command *cobra.Command, statuses []memberStatus) error {
	var voterCount, healthyVoterCount, problemCount int
	for _, row := range statuses {
		isHealthy := len(row.Problems) == 0
		if !isHealthy {
			problemCount++
		}
		if row.Role == roleVoter {
			if voterCount++; isHealthy {
				healthyVoterCount++
			}
		}
	}
	switch {
	case problemCount == 0:
		return nil
	case 2*healthyVoterCount > voterCount:
		return reportFailure(command, exitDegraded, "degraded: %d of %d members have a problem", problemCount, len(statuses))
	default:
		return reportFailure(command, exitNoQuorum, "only %d of %d voters are healthy", healthyVoterCount, voterCount)
	}
}
