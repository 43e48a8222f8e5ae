package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/peer"
	"quorate/internal/wire"
)

const (
	memberPollInterval = 200 * time.Millisecond
	maxRemoveRetries   = 3
)

// memberAdmin performs the steps of the member commands.
type memberAdmin struct {
	options *connectionOptions
	client  *clientv3.Client
	// progress receives instructions and completed steps.
	progress io.Writer
}

func formatID(id uint64) string { return strconv.FormatUint(id, 16) }

func getFirstAddress(urls []string) string {
	if len(urls) == 0 {
		return ""
	}
	return netaddr.StripScheme(urls[0])
}

// describeMember returns the member's name, or its ID while it has not started.
func describeMember(member *pb.Member) string {
	if member.Name == "" {
		return formatID(member.ID)
	}
	return quoteUnprintable([]byte(member.Name))
}

// callWithTimeout makes one request, limited by --timeout.
func callWithTimeout[Argument, Response any](
	ctx context.Context, options *connectionOptions, call func(context.Context, Argument) (Response, error), argument Argument,
) (Response, error) {
	ctx, cancel := options.newRequestContext(ctx)
	defer cancel()
	return call(ctx, argument)
}

func (a *memberAdmin) listMembers(ctx context.Context, options ...clientv3.OpOption) ([]*pb.Member, error) {
	ctx, cancel := a.options.newRequestContext(ctx)
	defer cancel()
	response, err := a.client.MemberList(metadata.AppendToOutgoingContext(ctx, wire.ReplicaURLsMetadataKey, "true"), options...)
	if err != nil {
		return nil, err
	}
	return response.Members, nil
}

// isAddedForName reports whether member was added under name, and has published no name yet.
func isAddedForName(member *pb.Member, name string) bool {
	return member.Name == "" && peer.IsIDForName(raft.MemberID(member.ID), name)
}

// findMember looks a member up by ID, name or peer address, or else by the name under which it was added.
func (a *memberAdmin) findMember(ctx context.Context, reference string) (*pb.Member, error) {
	members, err := a.listMembers(ctx)
	if err != nil {
		return nil, err
	}
	var descriptions []string
	for _, member := range members {
		if reference != "" && slices.Contains([]string{formatID(member.ID), member.Name, getFirstAddress(member.PeerURLs)}, netaddr.StripScheme(reference)) {
			return member, nil
		}
		descriptions = append(descriptions, describeMember(member))
	}
	if index := slices.IndexFunc(members, func(member *pb.Member) bool { return isAddedForName(member, reference) }); index >= 0 {
		return members[index], nil
	}
	return nil, fmt.Errorf("no member has the name, ID or peer address %q; the members are %s", reference, strings.Join(descriptions, ", "))
}

// buildPeerURLs adds the scheme that the API requires. The replicas' flags decide about TLS.
func buildPeerURLs(address string) ([]string, error) {
	address = netaddr.StripScheme(address)
	return []string{"http://" + address}, netaddr.ValidateAddress(address)
}

// addLearner adds a learner at address and prints how to start it. It accepts one that an interrupted command added,
// and removes those that such a command added under name at another address.
func (a *memberAdmin) addLearner(ctx context.Context, name, address string, replacedID uint64) (*pb.Member, error) {
	address = netaddr.StripScheme(address)
	if err := errors.Join(netaddr.ValidateAddress(address), peer.ValidateName(name)); err != nil {
		return nil, err
	}
	members, err := a.listMembers(ctx)
	if err != nil {
		return nil, err
	}
	var added *pb.Member
	var obsoleteLearners []*pb.Member
	// The cluster has only a hash of the name of a member that has not started. Its replacement inherits that hash.
	isNameUnknown, printedName := replacedID != 0 && name == formatID(replacedID), name
	hasName := func(member *pb.Member) bool { return isAddedForName(member, name) }
	if isNameUnknown {
		printedName = "${NAME:?}"
		hasName = func(member *pb.Member) bool {
			return member.Name == "" && peer.HaveSameName(raft.MemberID(member.ID), raft.MemberID(replacedID))
		}
	}
	seeds := []string{printedName + "=" + address}
	for _, member := range members {
		switch memberAddress := getFirstAddress(member.PeerURLs); {
		case memberAddress == address && (member.Name == "" || member.Name == name) && member.ID != replacedID:
			added = member
		case memberAddress == address:
			return nil, fmt.Errorf("member %s has the peer address %s; a replica that starts there with an empty data directory becomes that member",
				describeMember(member), address)
		case member.ID == replacedID:
		case member.Name == name:
			return nil, fmt.Errorf("a member is already named %q; to give it a new machine, run `quorate member replace`", name)
		case hasName(member) && member.IsLearner:
			obsoleteLearners = append(obsoleteLearners, member)
		case hasName(member):
			return nil, fmt.Errorf("voter %s at %s was already added as %q: repeat the command with that address, or remove that member",
				describeMember(member), memberAddress, name)
		case isNameUnknown && peer.IsIDForName(raft.MemberID(replacedID), member.Name):
			// replacedID was itself added to replace this member, and seeds must not repeat a name.
			seeds = append(seeds, formatID(member.ID)+"="+memberAddress)
		default:
			seeds = append(seeds, describeMember(member)+"="+memberAddress)
		}
	}
	for _, learner := range obsoleteLearners {
		fmt.Fprintf(a.progress, "learner %s was added as %q at %s\n", describeMember(learner), name, getFirstAddress(learner.PeerURLs))
		if err := a.removeMember(ctx, learner, true); err != nil {
			return nil, err
		}
	}
	if added == nil {
		// The replica derives the ID from the URL's user. Earlier releases ignore it.
		urls := []string{"http://" + url.User(name).String() + "@" + address}
		response, err := callWithTimeout(ctx, a.options, a.client.MemberAddAsLearner, urls)
		if err != nil {
			return nil, err
		}
		added = response.Member
		fmt.Fprintf(a.progress, "added learner %s\n", formatID(added.ID))
	}
	fmt.Fprintf(a.progress, "start it with an empty data directory:\n  quorate serve --name %s --listen-peer %s --cluster %s ...\n",
		printedName, address, strings.Join(seeds, ","))
	if isNameUnknown {
		fmt.Fprintf(a.progress, "member %s has never published its name: set NAME to the name that it was to have\n", name)
	}
	return added, nil
}

// promoteWhenReady retries until the learner has caught up, or ctx ends. checkNeed, if not nil, precedes each attempt.
func (a *memberAdmin) promoteWhenReady(ctx context.Context, member *pb.Member, checkNeed func() error) error {
	for attempt := 0; ; attempt++ {
		var err error
		if checkNeed != nil {
			err = checkNeed()
		}
		if err == nil {
			_, err = callWithTimeout(ctx, a.options, a.client.MemberPromote, member.ID)
		}
		if err == nil || errors.Is(err, rpctypes.ErrMemberNotLearner) {
			fmt.Fprintf(a.progress, "%s is a voter\n", describeMember(member))
			return nil
		}
		if ctx.Err() == nil && !errors.Is(err, rpctypes.ErrMemberLearnerNotReady) && !isUnavailable(err) {
			return err
		}
		if attempt == 0 {
			fmt.Fprintf(a.progress, "waiting until %s has caught up\n", describeMember(member))
		}
		if !clock.SleepUnlessDone(ctx, memberPollInterval) {
			return fmt.Errorf("interrupted; run the command again to continue: %w", err)
		}
	}
}

// runOnMember calls run with a client of only that member.
func (a *memberAdmin) runOnMember(ctx context.Context, member *pb.Member, run func(client *clientv3.Client) error) error {
	if len(member.ClientURLs) == 0 {
		return fmt.Errorf("member %s has not started", describeMember(member))
	}
	options := *a.options
	options.endpoints = member.ClientURLs[0]
	client, err := options.openClient(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	return run(client)
}

// findLeaderID asks whichever endpoint answers.
func (a *memberAdmin) findLeaderID(ctx context.Context) (uint64, error) {
	response, err := requestStatus(ctx, a.options, a.client)
	if err == nil && response.Leader == 0 {
		err = rpctypes.ErrNoLeader
	}
	return response.GetLeader(), err
}

// moveLeader hands leadership to targetID, or to the most advanced voter if it is zero.
func (a *memberAdmin) moveLeader(ctx context.Context, targetID uint64) error {
	leaderID, err := a.findLeaderID(ctx)
	if err != nil {
		return err
	}
	leader, err := a.findMember(ctx, formatID(leaderID))
	if err != nil {
		return err
	}
	return a.runOnMember(ctx, leader, func(client *clientv3.Client) error {
		_, err := callWithTimeout(ctx, a.options, client.MoveLeader, targetID)
		return err
	})
}

// redundancyKeeper is a ClusterClient whose removals have wire.KeepsRedundancyField.
type redundancyKeeper struct{ pb.ClusterClient }

func (k redundancyKeeper) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest, options ...grpc.CallOption) (*pb.MemberRemoveResponse, error) {
	request.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.KeepsRedundancyField, 1))
	return k.ClusterClient.MemberRemove(ctx, request, options...)
}

// removeMember moves leadership away first, which spares the clients an election.
func (a *memberAdmin) removeMember(ctx context.Context, member *pb.Member, keepsRedundancy bool) error {
	remover := a.client.Cluster
	if keepsRedundancy {
		remover = clientv3.NewClusterFromClusterClient(redundancyKeeper{clientv3.RetryClusterClient(a.client)}, a.client)
	}
	if leaderID, err := a.findLeaderID(ctx); err == nil && leaderID == member.ID {
		if err := a.moveLeader(ctx, 0); err != nil {
			fmt.Fprintf(a.progress, "cannot move leadership away from %s: %v\n", describeMember(member), err)
		}
	}
	for attempt := 0; ; attempt++ {
		_, err := callWithTimeout(ctx, a.options, remover.MemberRemove, member.ID)
		// The member may have served the request itself, and stopped before it answered.
		if isUnavailable(err) && attempt < maxRemoveRetries {
			time.Sleep(memberPollInterval)
			continue
		}
		if err != nil && (attempt == 0 || !errors.Is(err, rpctypes.ErrMemberNotFound)) {
			return err
		}
		fmt.Fprintf(a.progress, "removed %s\n", describeMember(member))
		return nil
	}
}

// waitForName waits up to --timeout until a running member has published its name, so that the next command can use it.
// It gives up at an error, because the preceding removal may have stopped the only endpoint.
func (a *memberAdmin) waitForName(ctx context.Context, id uint64) {
	ctx, cancel := a.options.newRequestContext(ctx)
	defer cancel()
	for {
		if member, err := a.findMember(ctx, formatID(id)); err != nil || member.Name != "" || !clock.SleepUnlessDone(ctx, memberPollInterval) {
			return
		}
	}
}
