package admin

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/service/audit"
	"quorate/internal/service/node"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/peer"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// ClusterOptions tells which ports use TLS. Members store addresses without a scheme, so
// the member list shows those of the replica that answers.
type ClusterOptions struct {
	HasClientTLS bool
	HasPeerTLS   bool
	// FindClientAddress, if set, returns the client address of this replica or a connected peer, or "".
	FindClientAddress func(raft.MemberID) string
	// ListUnreachableVoters, if set, returns the voters that do not answer at their peer addresses.
	ListUnreachableVoters func(raft.Membership) raft.Membership
}

// RegisterCluster adds etcd's Cluster service to router.
func (s *Service) RegisterCluster(router *rpc.Router, options ClusterOptions) {
	pb.RegisterClusterServer(router, &clusterService{Service: s, options: options})
}

type clusterService struct {
	pb.UnsafeClusterServer
	*Service
	options ClusterOptions
}

// reversalTimeout outlasts a failover.
const reversalTimeout = 10 * time.Second

var etcdChangeErrors = map[raft.ChangeError]error{
	raft.ErrMemberNotFound:  rpctypes.ErrGRPCMemberNotFound,
	raft.ErrMemberExists:    rpctypes.ErrGRPCMemberExist,
	raft.ErrAddressExists:   rpctypes.ErrGRPCPeerURLExist,
	raft.ErrNotLearner:      rpctypes.ErrGRPCMemberNotLearner,
	raft.ErrLearnerNotReady: rpctypes.ErrGRPCLearnerNotReady,
}

var actionsByChangeKind = map[raft.ChangeKind]string{
	raft.ChangeAdd: "member.add", raft.ChangePromote: "member.promote", raft.ChangeUpdate: "member.update", raft.ChangeRemove: "member.remove",
}

func describeMemberID(id raft.MemberID) slog.Attr {
	return slog.String("member", strconv.FormatUint(uint64(id), 16))
}

// changeMembership authorizes and commits one change. peerURLs applies to additions and updates.
func (s *clusterService) changeMembership(ctx context.Context, change raft.MembershipChange, peerURLs []string) (_ []*pb.Member, err error) {
	kind, member := change.Kind, &change.Member
	logOutcome := s.audit.BeginAction(ctx, actionsByChangeKind[kind], describeMemberID(member.ID), slog.String("peerURLs", audit.TruncateText(strings.Join(peerURLs, ","))))
	defer func() { logOutcome(err) }()
	_, err = s.access.ConfirmRoot(ctx)
	if err == nil && (kind == raft.ChangeAdd || kind == raft.ChangeUpdate) {
		member.PeerAddress, err = parsePeerURLs(peerURLs)
	}
	if err != nil {
		return nil, err
	}
	if member.ID == 0 {
		return nil, rpctypes.ErrGRPCMemberNotFound
	}
	var membership raft.Membership
	if kind == raft.ChangeUpdate {
		membership, err = s.updateAddress(ctx, *member)
	} else {
		membership, err = s.node.Replica.ChangeMembership(ctx, change)
	}
	if refusal, isRefused := errors.AsType[raft.ChangeError](err); isRefused {
		if etcdErr, hasEquivalent := etcdChangeErrors[refusal]; hasEquivalent {
			return nil, etcdErr
		}
		return nil, status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return s.convertMembers(membership), node.ConvertError(err)
}

// updateAddress commits update only in the membership in which checkAddressUpdate has accepted it.
func (s *clusterService) updateAddress(ctx context.Context, update raft.Member) (raft.Membership, error) {
	for {
		checked := s.node.Replica.GetCommittedMembership()
		if err := s.checkAddressUpdate(checked, update); err != nil {
			return nil, err
		}
		change := raft.MembershipChange{Kind: raft.ChangeUpdate, Member: update, ExpectedVoters: checked.FormatVoters()}
		membership, err := s.node.Replica.ChangeMembership(ctx, change)
		if err == nil {
			return membership, s.revertUnsafeUpdate(ctx, checked, membership, update)
		} else if !errors.Is(err, raft.ErrVotersChanged) {
			return membership, err
		}
	}
}

// revertUnsafeUpdate repeats the check if updated has further changes of the voters of checked, as a leader of release 0.5 allows.
// The open connections still give a quorum for the reversal.
func (s *clusterService) revertUnsafeUpdate(ctx context.Context, checked, updated raft.Membership, update raft.Member) error {
	former, _ := checked.FindMember(update.ID)
	index := slices.IndexFunc(updated, func(member raft.Member) bool {
		return member.ID == update.ID && member.PeerAddress == update.PeerAddress
	})
	if index < 0 {
		return nil
	}
	reverted := slices.Clone(updated)
	reverted[index].PeerAddress = former.PeerAddress
	if reverted.FormatVoters() == checked.FormatVoters() {
		return nil
	}
	refusal := s.checkAddressUpdate(reverted, update)
	if refusal == nil {
		return nil
	}
	// The caller's deadline must not leave the unsafe address.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reversalTimeout)
	defer cancel()
	reversal := raft.MembershipChange{Kind: raft.ChangeUpdate, Member: raft.Member{ID: update.ID, PeerAddress: former.PeerAddress}}
	if _, err := s.node.Replica.ChangeMembership(ctx, reversal); err != nil {
		return replica.ErrOutcomeUnknown
	}
	return refusal
}

// checkAddressUpdate refuses a voter's new address if no majority would answer at its addresses. Open connections hide that until they end.
// One voter may always be absent, because it moves only after the update.
func (s *clusterService) checkAddressUpdate(membership raft.Membership, update raft.Member) error {
	index := slices.IndexFunc(membership, func(member raft.Member) bool { return member.ID == update.ID })
	if s.options.ListUnreachableVoters == nil || index < 0 || membership[index].IsLearner || membership[index].PeerAddress == update.PeerAddress {
		return nil
	}
	isUnchanged := func(member raft.Member) bool { return member.ID != update.ID }
	wasUnreachable := func() bool { return len(s.options.ListUnreachableVoters(raft.Membership{membership[index]})) > 0 }
	updated := slices.Clone(membership)
	updated[index].PeerAddress = update.PeerAddress
	unreachable := s.options.ListUnreachableVoters(updated)
	if membership.CountVoters()-len(unreachable) >= membership.GetQuorumSize() || !slices.ContainsFunc(unreachable, isUnchanged) || wasUnreachable() {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the voters %s would not answer at their peer addresses, which leaves no quorum: "+
		"start them there, or correct their addresses first", peer.FormatSeeds(unreachable))
}

// parsePeerURLs returns the HOST:PORT of the only URL.
func parsePeerURLs(peerURLs []string) (string, error) {
	const maxURLBytes = 512
	if len(peerURLs) != 1 || len(peerURLs[0]) > maxURLBytes {
		return "", rpctypes.ErrGRPCMemberBadURLs
	}
	parsed, err := url.Parse(peerURLs[0])
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Path != "" || netaddr.ValidateAddress(parsed.Host) != nil {
		return "", rpctypes.ErrGRPCMemberBadURLs
	}
	return parsed.Host, nil
}

func formatURLs(address string, hasTLS bool) []string {
	switch {
	case address == "":
		return nil
	case hasTLS:
		return []string{"https://" + address}
	default:
		return []string{"http://" + address}
	}
}

func (s *clusterService) convertMember(member raft.Member) *pb.Member {
	// A restored member has a name before it publishes its address. etcd's clients take it for started, and would be left without an endpoint.
	if member.Name != "" && member.ClientAddress == "" && s.options.FindClientAddress != nil {
		member.ClientAddress = s.options.FindClientAddress(member.ID)
	}
	converted := &pb.Member{
		ID:         uint64(member.ID),
		Name:       member.Name,
		PeerURLs:   formatURLs(member.PeerAddress, s.options.HasPeerTLS),
		ClientURLs: formatURLs(member.ClientAddress, s.options.HasClientTLS),
		IsLearner:  member.IsLearner,
	}
	if member.IsSpare() {
		converted.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.SpareField, 1))
	}
	return converted
}

func (s *clusterService) convertMembers(membership raft.Membership) []*pb.Member {
	members := make([]*pb.Member, len(membership))
	for index, member := range membership {
		members[index] = s.convertMember(member)
	}
	return members
}

// chooseMemberID takes the user of the peer URL, if it has one, for the name under which the member will start.
// A member's hexadecimal ID stands for the name under which that member was added, until it has published one.
func chooseMemberID(peerURLs []string, membership raft.Membership) raft.MemberID {
	if len(peerURLs) == 1 {
		if parsed, err := url.Parse(peerURLs[0]); err == nil && parsed.User != nil {
			for _, member := range membership {
				if member.Name == "" && strconv.FormatUint(uint64(member.ID), 16) == parsed.User.Username() {
					return peer.NewIDWithSameName(member.ID)
				}
			}
			return peer.NewNamedMemberID(parsed.User.Username())
		}
	}
	return peer.NewMemberID()
}

// MemberAdd adds a member without a name. The member publishes its name when it has started.
func (s *clusterService) MemberAdd(ctx context.Context, request *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	member := raft.Member{ID: chooseMemberID(request.PeerURLs, s.node.Replica.GetStatus().Membership), IsLearner: request.IsLearner}
	members, err := s.changeMembership(ctx, raft.MembershipChange{Kind: raft.ChangeAdd, Member: member}, request.PeerURLs)
	if err != nil {
		return nil, err
	}
	added := &pb.Member{ID: uint64(member.ID), PeerURLs: request.PeerURLs, IsLearner: member.IsLearner}
	return &pb.MemberAddResponse{Header: s.node.NewHeader(0), Member: added, Members: members}, nil
}

func (s *clusterService) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	change := raft.MembershipChange{Kind: raft.ChangeRemove, Member: raft.Member{ID: raft.MemberID(request.ID)}}
	change.KeepsRedundancy = wire.DecodeKeepsRedundancy(request.ProtoReflect().GetUnknown())
	members, err := s.changeMembership(ctx, change, nil)
	return &pb.MemberRemoveResponse{Header: s.node.NewHeader(0), Members: members}, err
}

func (s *clusterService) MemberUpdate(ctx context.Context, request *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	members, err := s.changeMembership(ctx, raft.MembershipChange{Kind: raft.ChangeUpdate, Member: raft.Member{ID: raft.MemberID(request.ID)}}, request.PeerURLs)
	return &pb.MemberUpdateResponse{Header: s.node.NewHeader(0), Members: members}, err
}

func (s *clusterService) MemberPromote(ctx context.Context, request *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	members, err := s.changeMembership(ctx, raft.MembershipChange{Kind: raft.ChangePromote, Member: raft.Member{ID: raft.MemberID(request.ID)}}, nil)
	return &pb.MemberPromoteResponse{Header: s.node.NewHeader(0), Members: members}, err
}

func (s *clusterService) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	var err error
	if request.Linearizable {
		_, err = s.access.ConfirmCall(ctx)
	} else {
		err = s.access.AuthorizeDiagnosticCall(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &pb.MemberListResponse{Header: s.node.NewHeader(0), Members: s.convertMembers(s.node.Replica.GetStatus().Membership)}, nil
}
