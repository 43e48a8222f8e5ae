package lock

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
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
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	ctx, releaseUnused, err := s.conn.reserveSlot(ctx, newCallClass)
	if err != nil {
		return err
	}
	defer releaseUnused()
	defer s.releaseToken(s.retainToken(rpc.GetCallInfo(ctx)))
	name := layout.Name(request.Name)
	observer := &leaderObserver{stream: stream}
	observer.readContender = func(contender *mvccpb.KeyValue) (*mvccpb.KeyValue, error) {
		stored, err := s.readContenderVersion(ctx, name, contender, observer.queue.header.Revision)
		if isUnavailable(err) {
			// followQueue would resume after a revision whose leader was not sent.
			cancel(err)
		}
		return stored, err
	}
	err = s.followQueue(ctx, name, wire.SelectContenders, observer)
	return cmp.Or(context.Cause(ctx), err)
}

// readContenderVersion returns the version of a watch event's key as a read shows it, with its kv.ContenderState and
// without its value. That version must be current at revision. Its own revision may be compacted.
func (s *Service) readContenderVersion(
	ctx context.Context, name layout.Name, contender *mvccpb.KeyValue, revision int64,
) (*mvccpb.KeyValue, error) {
	request := name.NewContenderRequest(wire.SelectContenderKeys)
	request.RangeEnd = slices.Concat(contender.Key, []byte{0})
	request.Revision = revision
	request.MinModRevision = contender.ModRevision
	response, err := s.kv.Range(ctx, request)
	// As for the watch, only an Unavailable that persists ends the stream.
	for isFirstError := true; outcome.IsOverload(err) || isFirstError && isUnavailable(err); isFirstError = false {
		clock.SleepUnlessDone(ctx, retryInterval)
		response, err = s.kv.Range(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	for _, stored := range response.Kvs {
		if bytes.Equal(stored.Key, contender.Key) {
			return stored, nil
		}
	}
	// Before cluster version 4, a read omits a contender that has changed its lease.
	return contender, nil
}

// leaderObserver sends a queue's holder to an Observe stream whenever it changes.
type leaderObserver struct {
	stream v3electionpb.Election_ObserveServer
	queue  *queue
	// lastLeader is the latest version of the key that was sent last.
	lastLeader *mvccpb.KeyValue
	// readContender is Service.readContenderVersion.
	readContender func(contender *mvccpb.KeyValue) (*mvccpb.KeyValue, error)
	// clientKey is the last oldest contender that a read has shown without a state, or nil.
	clientKey *mvccpb.KeyValue
}

func (o *leaderObserver) resetQueue(current *queue) error {
	if o.queue != nil && !o.isContinuedBy(current) {
		return rpctypes.ErrGRPCCompacted
	}
	o.queue = current
	o.recordReadState(current.getHolder())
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
	if err := o.completeOldestState(); err != nil {
		return err
	}
	return o.sendChangedLeader()
}

// completeOldestState reads the state of the oldest contender if its event has none. A proxy that has used an upstream
// of release 0.4 omits it, and a waiting contender then looks like a client's key, which leads once it is the oldest.
func (o *leaderObserver) completeOldestState() error {
	oldest := o.queue.getHolder()
	if oldest == nil || layout.GetState(oldest) != 0 ||
		o.clientKey != nil && layout.CompareContenders(oldest, o.clientKey) == 0 {
		return nil
	}
	stored, err := o.readContender(oldest)
	if err != nil {
		return err
	}
	if state := layout.GetState(stored); state != 0 {
		addExtension(oldest, coordinationpb.ContenderStateField, uint64(state))
	}
	o.recordReadState(oldest)
	return nil
}

// recordReadState follows a read of oldest, which may be nil.
func (o *leaderObserver) recordReadState(oldest *mvccpb.KeyValue) {
	if layout.GetState(oldest) == 0 {
		o.clientKey = oldest
	}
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
