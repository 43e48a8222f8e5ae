package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"quorate/internal/raft"
	adminservice "quorate/internal/service/admin"
	"quorate/internal/service/health"
)

const (
	exitDegraded    exitCodeError = 2
	exitUnavailable exitCodeError = 1
)

type memberStatus struct {
	memberJSON
	adminservice.VersionInfo
	ClusterID    string `json:"cluster_id,omitempty"`
	IsLeader     bool   `json:"leader"`
	IsReachable  bool   `json:"reachable"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	Revision     int64  `json:"revision"`
	DataBytes    int64  `json:"data_bytes"`
	QuotaBytes   int64  `json:"quota_bytes"`
	// Problems is empty for a healthy member.
	Problems []string `json:"problems,omitempty"`
	// Tasks has the progress of a start, a rebuild or a backup.
	Tasks []string `json:"tasks,omitempty"`
}

func (s *memberStatus) isStarting() bool {
	return !s.IsReachable && slices.Contains(s.Tasks, adminservice.TaskStarting)
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health and the state of every member",
		Long: "Show the cluster's health, the state of every member, and the action for each problem.\n\n" +
			"The exit code is 0 if the cluster is healthy, 2 if it is degraded, and otherwise 1.",
		Args: cobra.NoArgs,
	}
	options := addConnectionFlags(command)
	isVerdictOnly := command.Flags().Bool("verdict", false, "print only the verdict on the cluster, without the members")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			admin := &memberAdmin{options: options, client: client}
			statuses, err := collectStatuses(command.Context(), admin)
			if err != nil {
				return err
			}
			verdict := evaluateStatuses(statuses)
			if verdict.State == health.Unavailable {
				if err := checkMembersAreReachable(command.Context(), admin, statuses); err != nil {
					return err
				}
			}
			switch {
			case *isVerdictOnly && options.isJSON:
				err = printJSON(command.OutOrStdout(), verdict)
			case options.isJSON:
				err = printJSON(command.OutOrStdout(), statuses)
			case !*isVerdictOnly:
				err = printStatuses(command.OutOrStdout(), statuses)
			}
			return cmp.Or(err, reportVerdict(command, verdict, options.isJSON))
		})
	}
	return command
}

// directAccessHint is for a caller whose endpoint works, as the socket of a host proxy does without credentials.
const directAccessHint = "this command also connects to each member, so it needs a route to them, " +
	"and their --cacert, --cert and --key"

// checkMembersAreReachable fails if most voters are unreachable only for this process, as a quorum behind the endpoint proves.
func checkMembersAreReachable(ctx context.Context, admin *memberAdmin, statuses []memberStatus) error {
	const quorumTimeout = 2 * time.Second
	voters := slices.DeleteFunc(slices.Clone(statuses), func(row memberStatus) bool { return row.Role != roleVoter })
	unreachable := slices.DeleteFunc(slices.Clone(voters), func(row memberStatus) bool { return row.IsReachable })
	if len(unreachable) == 0 || 2*len(unreachable) < len(voters) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if _, err := admin.listMembers(ctx); err != nil {
		return nil //nolint:nilerr // Without a quorum the verdict is right.
	}
	return fmt.Errorf("no verdict: the cluster has a quorum, but %d of %d voters do not answer this process (%s is %s); %s",
		len(unreachable), len(voters), unreachable[0].Name, strings.Join(unreachable[0].Problems, "; "), directAccessHint)
}

// requestStatus fails at once if no endpoint accepts a connection, whereas clientv3's Status waits.
func requestStatus(ctx context.Context, options *connectionOptions, client *clientv3.Client) (*pb.StatusResponse, error) {
	ctx, cancel := options.newRequestContext(ctx)
	defer cancel()
	response, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	return response, rpctypes.Error(err)
}

// requestTasks returns nil if the member is down, or a release of it or of the endpoint reports no tasks.
func requestTasks(ctx context.Context, client *clientv3.Client, member *pb.Member) []string {
	const timeout = time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := adminservice.TasksRequest{MemberID: raft.MemberID(member.ID)}
	tasks, _ := adminservice.ListTasksMethod.SendRequest(ctx, client.ActiveConnection(), request)
	return tasks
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
				row.ClusterID = formatID(response.Header.ClusterId)
				row.DataBytes, row.QuotaBytes = response.DbSizeInUse, response.DbSizeQuota
				row.Tasks = requestTasks(ctx, client, member)
				row.VersionInfo, err = requestVersion(ctx, admin.options, client, adminservice.DescribeVersionMethod)
				return err
			})
			if err != nil {
				row.Problems = []string{"unreachable: " + status.Convert(err).Message()}
				row.Tasks = requestTasks(ctx, admin.client, member)
			}
			if row.isStarting() {
				row.Problems = []string{"not serving yet"}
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
	table := newTableWriter(output)
	hasZones := slices.ContainsFunc(statuses, func(row memberStatus) bool { return row.Zone != "" })
	formatZoneCell := func(text string) string {
		if !hasZones {
			return ""
		}
		return cmp.Or(text, "-") + "\t"
	}
	fmt.Fprintf(table, "NAME\tID\tADDRESS\tROLE\tTERM\tREVISION\tLAG\tDATA\tRELEASE\t%sSTATE\n", formatZoneCell("ZONE"))
	for _, row := range statuses {
		if row.IsLeader {
			row.Role = "leader"
		}
		if row.IsSlow {
			row.Problems = append(slices.Clip(row.Problems), "slow")
		}
		state := append([]string{cmp.Or(strings.Join(row.Problems, "; "), "ok")}, row.Tasks...)
		if row.ReplacedName != "" {
			state = append(state, "replaced "+quoteUnprintable([]byte(row.ReplacedName)))
		}
		figures := "-\t-\t-\t-"
		if row.IsReachable {
			figures = fmt.Sprintf("%d\t%d\t%d\t%s of %s", row.Term, row.Revision, highestIndex-row.AppliedIndex, formatBytes(row.DataBytes), formatBytes(row.QuotaBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s%s\n", cmp.Or(row.Name, "-"), row.ID, cmp.Or(row.ClientAddress, "-"), row.Role,
			figures, cmp.Or(row.Release, "-"), formatZoneCell(row.Zone), strings.Join(state, "; "))
	}
	if index := slices.IndexFunc(statuses, func(row memberStatus) bool { return row.IsReachable }); index >= 0 {
		fmt.Fprintf(table, "cluster ID %s; ", statuses[index].ClusterID)
	}
	fmt.Fprint(table, cmp.Or(describeClusterVersion(statuses), "\n"))
	return table.Flush()
}

// evaluateStatuses leaves the quota alarm out of a member's problem, because the verdict derives it from the sizes.
func evaluateStatuses(statuses []memberStatus) health.Verdict {
	members := make([]health.Member, len(statuses))
	for index, row := range statuses {
		members[index] = health.Member{Name: cmp.Or(row.Name, row.ID), IsLearner: row.Role != roleVoter, IsReachable: row.IsReachable}
		members[index].IsStarting = row.isStarting()
		if row.IsReachable {
			problems := slices.DeleteFunc(slices.Clone(row.Problems), func(problem string) bool { return strings.HasSuffix(problem, pb.AlarmType_NOSPACE.String()) })
			members[index].Report = health.Report{
				Problem: strings.Join(problems, "; "), DataBytes: row.DataBytes, QuotaBytes: row.QuotaBytes, Certificates: row.Certificates, Placement: row.Placement,
				History: row.History, SpareReport: row.SpareReport,
			}
		}
		if len(row.Problems) == 0 {
			statuses[index].Problems = members[index].ListProblems()
		}
	}
	return health.EvaluateMembers(members)
}

func formatVerdict(verdict health.Verdict) string {
	lines := []string{fmt.Sprintf("%s: %s", verdict.State, verdict.Summary)}
	for _, problem := range verdict.Problems {
		lines = append(lines, "  "+problem.Description, "    action: "+problem.Action)
	}
	for _, warning := range verdict.Warnings {
		lines = append(lines, "  warning: "+warning.Description, "    action: "+warning.Action)
	}
	return strings.Join(lines, "\n")
}

// reportVerdict prints a verdict other than healthy as the command's failure.
func reportVerdict(command *cobra.Command, verdict health.Verdict, isJSON bool) error {
	switch {
	case verdict.State == health.Degraded:
		return reportFailure(command, exitDegraded, "%s", formatVerdict(verdict))
	case verdict.State == health.Unavailable:
		return reportFailure(command, exitUnavailable, "%s", formatVerdict(verdict))
	case !isJSON:
		fmt.Fprintln(command.OutOrStdout(), formatVerdict(verdict))
	}
	return nil
}
