package lock

import (
	"bytes"
	"cmp"
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/kv"
	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// Proclaim replaces the leader's value if its key still exists, and is neither waiting nor marked.
func (s *Service) Proclaim(ctx context.Context, request *v3electionpb.ProclaimRequest) (*v3electionpb.ProclaimResponse, error) {
	leader := request.Leader
	if leader == nil {
		return nil, errMissingLeaderKey
	}
	// Revision 0 would match an absent key and create it.
	if leader.Rev <= 0 {
		return nil, errNotLeader
	}
	ctx, releaseUnused, err := s.conn.reserveSlot(ctx, newCallClass)
	if err != nil {
		return nil, err
	}
	defer releaseUnused()
	// A granted key never waits again, and a mark leaves it the holder, so the write need not repeat this check.
	current, err := s.kv.Range(ctx, newStateRequest(leader.Key))
	if err != nil {
		return nil, err
	}
	if len(current.Kvs) == 0 {
		return nil, errNotLeader
	}
	if state := layout.GetState(current.Kvs[0]); state == kv.ContenderWaiting || state == kv.ContenderBroken {
		return nil, errNotLeader
	}
	// The key keeps the lease of its campaign, whatever the request names.
	put := newPutOperation(leader.Key, request.Value, 0)
	put.GetRequestPut().IgnoreLease = true
	response, err := s.executeIfLeader(ctx, continuationClass, leader, put)
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, errNotLeader
	}
	return &v3electionpb.ProclaimResponse{Header: response.Header}, nil
}

// Resign deletes the leader's key. It succeeds if the key is already gone.
func (s *Service) Resign(ctx context.Context, request *v3electionpb.ResignRequest) (*v3electionpb.ResignResponse, error) {
	if request.Leader == nil {
		return nil, errMissingLeaderKey
	}
	response, err := s.executeIfLeader(ctx, releaseClass, request.Leader, newDeleteOperation(request.Leader.Key))
	if err != nil {
		return nil, err
	}
	return &v3electionpb.ResignResponse{Header: response.Header}, nil
}

func (s *Service) executeIfLeader(
	ctx context.Context, class requestClass, leader *v3electionpb.LeaderKey, operation *etcdserverpb.RequestOp,
) (*etcdserverpb.TxnResponse, error) {
	ctx, releaseUnused, err := s.conn.reserveSlot(ctx, class)
	if err != nil {
		return nil, err
	}
	defer releaseUnused()
	return s.kv.Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: compareCreateRevision(leader.Key, leader.Rev),
		Success: []*etcdserverpb.RequestOp{operation},
	})
}

// Leader returns the current leader's key and value.
func (s *Service) Leader(ctx context.Context, request *v3electionpb.LeaderRequest) (*v3electionpb.LeaderResponse, error) {
	if len(request.Name) == 0 {
		return nil, errMissingName
	}
	ctx, releaseUnused, err := s.conn.reserveSlot(ctx, newCallClass)
	if err != nil {
		return nil, err
	}
	defer releaseUnused()
	leader, header, err := layout.Name(request.Name).FindHolder(ctx, s.kv)
	if err != nil {
		return nil, err
	}
	if leader == nil {
		return nil, errNoLeader
	}
	return &v3electionpb.LeaderResponse{Header: header, Kv: leader}, nil
}

// Observe sends the current leader, and then each new leader and proclaimed value in order.
// It fails with etcd's compaction error if it may have missed one.
func (s *Service) Observe(request *v3electionpb.LeaderRequest, stream v3electionpb.Election_ObserveServer) error {
	if len(request.Name) == 0 {
		return errMissingName
	}
	ctx, releaseUnused, err := s.conn.reserveSlot(stream.Context(), newCallClass)
	if err != nil {
		return err
	}
	defer releaseUnused()
	defer s.releaseToken(s.retainToken(rpc.GetCallInfo(ctx)))
	err = s.followQueue(ctx, layout.Name(request.Name), wire.SelectContenders, &leaderObserver{stream: stream})
	return cmp.Or(context.Cause(ctx), err)
}

// leaderObserver sends a queue's holder to an Observe stream whenever it changes.
type leaderObserver struct {
	stream v3electionpb.Election_ObserveServer
	queue  *queue
	// lastLeader is the latest version of the key that was sent last.
	lastLeader *mvccpb.KeyValue
}

func (o *leaderObserver) resetQueue(current *queue) error {
	if o.queue != nil && !o.isContinuedBy(current) {
		return rpctypes.ErrGRPCCompacted
	}
	o.queue = current
	return o.sendChangedLeader()
}

// isContinuedBy reports whether the last known leader also leads current, and has proclaimed at most once since.
func (o *leaderObserver) isContinuedBy(current *queue) bool {
	previous, next := o.queue.getLeader(), current.getLeader()
	return previous != nil && next != nil && o.queue.header.ClusterId == current.header.ClusterId &&
		layout.CompareContenders(previous, next) == 0 && next.Version <= previous.Version+1
}

func (o *leaderObserver) applyRevision(header *etcdserverpb.ResponseHeader, events []*mvccpb.Event) error {
	o.queue.applyRevision(header, events)
	return o.sendChangedLeader()
}

func (o *leaderObserver) sendChangedLeader() error {
	previous, leader := o.lastLeader, o.queue.getLeader()
	if leader == nil {
		return nil
	}
	o.lastLeader = leader
	if previous != nil && layout.CompareContenders(leader, previous) == 0 {
		isStateChange := layout.GetState(leader) != layout.GetState(previous) && bytes.Equal(leader.Value, previous.Value)
		if isStateChange || leader.ModRevision == previous.ModRevision {
			return nil
		}
	}
	return o.stream.Send(&v3electionpb.LeaderResponse{Header: o.queue.header, Kv: leader})
}
