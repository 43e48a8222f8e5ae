package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/transport/netaddr"
	"quorate/internal/wire"
)

// memberAction is the body of a member command. The member list is printed after it.
type memberAction func(ctx context.Context, admin *memberAdmin, arguments []string) error

func newMemberCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "member",
		Short: "List and change the members",
		Long:  "List and change the members. MEMBER is a name, a hexadecimal ID or a peer address.",
	}
	options := addConnectionFlags(root)
	addSubcommand := func(use, short string, action memberAction) *cobra.Command {
		command := &cobra.Command{
			Use:   use,
			Short: short,
			Args:  requireArguments(strings.Count(use, " "), strings.Count(use, " ")),
			RunE: func(command *cobra.Command, arguments []string) error {
				return runMemberAction(command, options, action, arguments)
			},
		}
		root.AddCommand(command)
		return command
	}
	addSubcommand("list", "List the members", func(context.Context, *memberAdmin, []string) error { return nil })

	const learnerUsage = "the new member stays a learner, which serves clients but does not vote"
	var isLearnerOnly bool
	addSubcommand("add NAME HOST:PEERPORT", "Add a learner, wait until it has caught up, and make it a voter",
		func(ctx context.Context, admin *memberAdmin, arguments []string) error {
			added, err := admin.addLearner(ctx, arguments[0], arguments[1], 0)
			if err != nil || isLearnerOnly {
				return err
			}
			return admin.promoteWhenReady(ctx, added, nil)
		}).Flags().BoolVar(&isLearnerOnly, "learner", false, learnerUsage)

	addSubcommand("promote MEMBER", "Wait until a learner has caught up, and make it a voter",
		bindMember(func(ctx context.Context, admin *memberAdmin, member *pb.Member, _ []string) error {
			return admin.promoteWhenReady(ctx, member, nil)
		}))
	var isForced bool
	addSubcommand("remove MEMBER", "Remove a member, unless that would lose the quorum",
		bindMember(func(ctx context.Context, admin *memberAdmin, member *pb.Member, _ []string) error {
			if !isForced {
				if err := checkRemainingMembers(ctx, admin, member); err != nil {
					return err
				}
			}
			return admin.removeMember(ctx, member, !isForced)
		})).Flags().BoolVar(&isForced, "force", false, "allow a removal that leaves one voter; a single replica cannot grow again")
	addSubcommand("move-leader MEMBER", "Hand leadership to a voter",
		bindMember(func(ctx context.Context, admin *memberAdmin, member *pb.Member, _ []string) error {
			return admin.moveLeader(ctx, member.ID)
		}))
	addSubcommand("update MEMBER HOST:PEERPORT", "Change the peer address of a member", bindMember(updateMember))
	addSubcommand("replace MEMBER HOST:PEERPORT", "Move a member's name to a new machine: add, promote, then remove the old member",
		func(ctx context.Context, admin *memberAdmin, arguments []string) error {
			return replaceMember(ctx, admin, arguments[0], netaddr.StripScheme(arguments[1]), isLearnerOnly)
		}).Flags().BoolVar(&isLearnerOnly, "learner", false, learnerUsage)
	return root
}

// bindMember resolves the first argument, and passes the others on.
func bindMember(action func(context.Context, *memberAdmin, *pb.Member, []string) error) memberAction {
	return func(ctx context.Context, admin *memberAdmin, arguments []string) error {
		member, err := admin.findMember(ctx, arguments[0])
		if err != nil {
			return err
		}
		return action(ctx, admin, member, arguments[1:])
	}
}

// checkRemainingMembers explains what the leader would refuse, and covers a leader of release 0.5.
func checkRemainingMembers(ctx context.Context, admin *memberAdmin, removed *pb.Member) error {
	members, err := admin.listMembers(ctx)
	if err == nil && len(members) == 2 {
		return fmt.Errorf("removing %s would leave one replica, which can grow again only by a backup and a restore: "+
			"add a member first, run `quorate member replace`, or pass --force", describeMember(removed))
	}
	if countVoters(members) == 2 && !removed.IsLearner {
		return fmt.Errorf("removing %s would leave one voter, so a write would be acknowledged by one disk: "+
			"promote a learner first, or pass --force", describeMember(removed))
	}
	return err
}

func updateMember(ctx context.Context, admin *memberAdmin, member *pb.Member, arguments []string) error {
	urls, err := buildPeerURLs(arguments[0])
	if err != nil {
		return err
	}
	ctx, cancel := admin.options.newRequestContext(ctx)
	defer cancel()
	_, err = admin.client.MemberUpdate(ctx, member.ID, urls)
	return err
}

// replaceMember removes the old member last, so that no step lowers the number of failures tolerated.
func replaceMember(ctx context.Context, admin *memberAdmin, reference, address string, isLearnerExpected bool) error {
	old, err := admin.findMember(ctx, reference)
	if err != nil {
		return err
	}
	if isLearnerExpected && !old.IsLearner {
		return fmt.Errorf("--learner is set, but member %s is a voter", describeMember(old))
	}
	// After the last step, the old member's name is that of the new one.
	if getFirstAddress(old.PeerURLs) == address {
		// The membership does not record the role of a predecessor that has been removed.
		if old.IsLearner && !isLearnerExpected {
			return buildUnpromotedError(ctx, admin, old)
		}
		fmt.Fprintf(admin.progress, "nothing to replace: member %s has the peer address %s, and a replica that starts there with an empty data directory becomes that member\n",
			describeMember(old), address)
		return nil
	}
	name := describeMember(old)
	if isAddedForName(old, reference) {
		name = reference
	}
	initialMembers, err := admin.listMembers(ctx)
	if err != nil {
		return err
	}
	added, err := admin.addLearner(ctx, name, address, old.ID)
	if err == nil && !old.IsLearner {
		err = admin.promoteWhenReady(ctx, added, func() error { return checkNotReplaced(ctx, admin, old, added, countVoters(initialMembers)) })
	}
	if err == nil {
		// The replacement of the only voter is to leave one.
		err = admin.removeMember(ctx, old, old.IsLearner || countVoters(initialMembers) > 1)
		// Another command or the leader has removed it meanwhile.
		if errors.Is(err, rpctypes.ErrMemberNotFound) {
			err = nil
		}
	}
	// The replacement of a learner need not have started.
	if err == nil && !old.IsLearner {
		admin.waitForName(ctx, added.ID)
	}
	return err
}

// buildUnpromotedError advises on a replacement whose predecessor is gone. A spare may have taken that one's vote.
func buildUnpromotedError(ctx context.Context, admin *memberAdmin, learner *pb.Member) error {
	members, err := admin.listMembers(ctx)
	if err != nil {
		return err
	}
	voterCount := countVoters(members)
	return fmt.Errorf("member %s already has the peer address %s, but is a learner, and the cluster has %d voters without it. "+
		"If it replaces a learner, pass --learner. If a spare has replaced its predecessor, start it with --spare, or run `quorate member remove %[2]s`. "+
		"Only if the cluster should have %[4]d voters, run `quorate member promote %[2]s`",
		describeMember(learner), getFirstAddress(learner.PeerURLs), voterCount, voterCount+1)
}

// checkNotReplaced fails if old is gone and the cluster has regained initialVoterCount voters without added.
func checkNotReplaced(ctx context.Context, admin *memberAdmin, old, added *pb.Member, initialVoterCount int) error {
	members, err := admin.listMembers(ctx)
	if err != nil || slices.ContainsFunc(members, func(member *pb.Member) bool { return member.ID == old.ID }) {
		return err
	}
	isStillLearner := slices.ContainsFunc(members, func(member *pb.Member) bool { return member.ID == added.ID && member.IsLearner })
	if isStillLearner && countVoters(members) >= initialVoterCount {
		return fmt.Errorf("a spare or another command has replaced %s meanwhile, so the new member stays a learner: "+
			"start it with --spare, or run `quorate member remove %s`", describeMember(old), formatID(added.ID))
	}
	return nil
}

func countVoters(members []*pb.Member) int {
	return len(slices.DeleteFunc(slices.Clone(members), (*pb.Member).GetIsLearner))
}

func runMemberAction(command *cobra.Command, options *connectionOptions, action memberAction, arguments []string) error {
	ctx := command.Context()
	return options.runWithClient(ctx, func(client *clientv3.Client) error {
		admin := &memberAdmin{options: options, client: client, progress: command.ErrOrStderr()}
		if err := action(ctx, admin, arguments); err != nil {
			return err
		}
		members, err := admin.listMembers(ctx)
		if err != nil && command.Name() != "list" {
			// The change is done, but it may have removed the only endpoint.
			fmt.Fprintf(admin.progress, "cannot list the members: %v\n", err)
			return nil
		}
		if err != nil {
			return err
		}
		return printMembers(command.OutOrStdout(), members, options.isJSON)
	})
}

const roleVoter = "voter"

type memberJSON struct {
	ID            string `json:"id"`
	Name          string `json:"name"`
	Role          string `json:"role"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
}

func convertMember(member *pb.Member) memberJSON {
	converted := memberJSON{
		ID: formatID(member.ID), Name: member.Name, Role: roleVoter,
		PeerAddress: getFirstAddress(member.PeerURLs), ClientAddress: getFirstAddress(member.ClientURLs),
	}
	if wire.IsSpareMember(member.ProtoReflect().GetUnknown()) {
		converted.Role = "spare"
	} else if member.IsLearner {
		converted.Role = "learner"
	}
	return converted
}

func printMembers(output io.Writer, members []*pb.Member, isJSON bool) error {
	rows := make([]memberJSON, len(members))
	for index, member := range members {
		rows[index] = convertMember(member)
	}
	if isJSON {
		return printJSON(output, rows)
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "NAME\tID\tROLE\tPEER ADDRESS\tCLIENT ADDRESS")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", cmp.Or(row.Name, "-"), row.ID, row.Role, row.PeerAddress, cmp.Or(row.ClientAddress, "-"))
	}
	return table.Flush()
}
