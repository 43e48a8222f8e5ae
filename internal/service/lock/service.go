// Package lock implements etcd's Lock and Election services.
//
// Package layout defines their keys. The create revision of the holder's key is its fencing token.
//
// The services have no state of their own. They call the KV and Watch services
// with the caller's identity, so the caller's permissions apply.
package lock

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
)

const (
	// shutdownTimeout covers an election. Only a process without a quorum waits that long for its next withdrawal.
	shutdownTimeout = 3 * time.Second
	// maxShutdownDuration is within the default grace period of Kubernetes.
	maxShutdownDuration = 20 * time.Second
)

// maxDrainedCallAge is the age at which a call fails after BeginDrain.
const maxDrainedCallAge = time.Second

var (
	errMissingName  = status.Error(codes.InvalidArgument, `"name" field must be provided`)
	errMissingLease = status.Error(codes.InvalidArgument, `"lease" field must be provided: grant a lease and keep it alive`)

	// Client libraries match these errors by etcd's code and text.
	errKeyDeleted       = status.Error(codes.Unknown, "mutex: session is expired")
	errMissingLeaderKey = status.Error(codes.Unknown, `"leader" field must be provided`)
	errNotLeader        = status.Error(codes.Unknown, "election: not leader")
	errNoLeader         = status.Error(codes.Unknown, "election: no leader")
)

// Service implements v3lockpb.LockServer and v3electionpb.ElectionServer.
type Service struct {
	v3lockpb.UnsafeLockServer
	v3electionpb.UnsafeElectionServer

	conn              limitedConn
	kv                etcdserverpb.KVClient
	watch             etcdserverpb.WatchClient
	outputBudget      *budget.Budget
	issueCleanupToken func() string
	// memberID and the result of getClusterVersion are 0 in a proxy.
	memberID          uint64
	getClusterVersion func() uint32

	// shutdownCtx ends when Shutdown is called, and stoppedCtx when it returns.
	shutdownCtx, stoppedCtx       context.Context
	beginShutdown, finishShutdown context.CancelFunc
	// drainCtx ends when BeginDrain or Shutdown is called.
	drainCtx   context.Context
	beginDrain context.CancelFunc
	// calls counts the Lock and Campaign calls and their withdrawals.
	calls sync.WaitGroup

	mutex sync.Mutex
	// trackers has an entry for each name with a waiter in this process.
	trackers map[layout.Name]*tracker
	// drainDeadlines has the monotonic time at which each call in calls reaches maxDrainedCallAge.
	drainDeadlines map[*contender]time.Duration
	// shutdownTimer calls finishShutdown. It is nil before Shutdown.
	shutdownTimer *time.Timer
}

// Register adds the Lock and Election services to registrar. conn must reach the KV and Watch services and
// wire.RenewTokenMethod, and pass on the identity in a call's context, as grpcbridge.NewLocalConn does.
//
// issueCleanupToken returns an auth token that may delete the key of a caller who has lost access while waiting.
// If it is nil, conn must also reach wire.WithdrawKeyMethod.
func Register(registrar grpc.ServiceRegistrar, conn grpc.ClientConnInterface, outputBudget *budget.Budget, issueCleanupToken func() string) *Service {
	limited := limitedConn{conn, newRequestLimiter(max(slotsPerCore*cores.GetCount(), minSlotCount))}
	s := &Service{
		conn: limited, kv: etcdserverpb.NewKVClient(limited), watch: etcdserverpb.NewWatchClient(limited),
		outputBudget: outputBudget, issueCleanupToken: issueCleanupToken, trackers: map[layout.Name]*tracker{},
		getClusterVersion: func() uint32 { return 0 }, drainDeadlines: map[*contender]time.Duration{},
	}
	s.shutdownCtx, s.beginShutdown = context.WithCancel(context.Background())
	s.drainCtx, s.beginDrain = context.WithCancel(s.shutdownCtx)
	s.stoppedCtx, s.finishShutdown = context.WithCancel(context.Background())
	v3lockpb.RegisterLockServer(registrar, s)
	v3electionpb.RegisterElectionServer(registrar, s)
	return s
}

// SetMemberID lets the cluster delete the keys of waiting calls when it removes this replica. It must precede the first call.
func (s *Service) SetMemberID(memberID uint64, getClusterVersion func() uint32) {
	s.memberID, s.getClusterVersion = memberID, getClusterVersion
}

// RefuseUnderOverload lets router refuse the calls that add work before they cost a goroutine.
func (s *Service) RefuseUnderOverload(router *rpc.Router) {
	router.SetCallLimit(s.conn.limiter, v3lockpb.Lock_Lock_FullMethodName, v3electionpb.Election_Campaign_FullMethodName,
		v3electionpb.Election_Proclaim_FullMethodName, v3electionpb.Election_Leader_FullMethodName, v3electionpb.Election_Observe_FullMethodName)
}

// BeginDrain fails each call with Unavailable once it has lasted for maxDrainedCallAge. Shutdown must follow.
// It waits for the withdrawals of the calls that fail at once, which a leadership transfer would delay.
func (s *Service) BeginDrain() {
	startTime := clock.ReadMonotonic()
	s.beginDrain()
	for s.hasCallDueBy(startTime) && clock.ReadMonotonic()-startTime < sharedKeyDelay+maxWithdrawalWait {
		time.Sleep(time.Millisecond)
	}
}

func (s *Service) hasCallDueBy(monotonicTime time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, deadline := range s.drainDeadlines {
		if deadline <= monotonicTime {
			return true
		}
	}
	return false
}

// Shutdown fails the waiting calls and refuses new ones with Unavailable. It returns when
// their keys are deleted, none has been for shutdownTimeout, or maxShutdownDuration has passed. conn must work until then.
func (s *Service) Shutdown() {
	s.mutex.Lock()
	s.beginShutdown()
	s.shutdownTimer = time.AfterFunc(shutdownTimeout, s.finishShutdown)
	s.mutex.Unlock()
	defer s.finishShutdown()
	go func() {
		s.calls.Wait()
		s.finishShutdown()
	}()
	clock.SleepUnlessDone(s.stoppedCtx, maxShutdownDuration)
}

// admitCall adds a call to s.calls, or returns false after Shutdown.
func (s *Service) admitCall(c *contender, drainDeadline time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shutdownCtx.Err() != nil {
		return false
	}
	s.calls.Add(1)
	s.drainDeadlines[c] = drainDeadline
	return true
}

func (s *Service) finishCall(c *contender) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.drainDeadlines, c)
	if s.shutdownTimer != nil {
		s.shutdownTimer.Reset(shutdownTimeout)
	}
	s.calls.Done()
}

// Lock blocks until the lease holds the lock. The header's revision is the fencing token.
func (s *Service) Lock(ctx context.Context, request *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	c, err := s.acquireLock(ctx, request.Name, request.Lease, nil, true)
	if err != nil {
		return nil, err
	}
	return &v3lockpb.LockResponse{Header: copyHeader(c.header, c.createRevision), Key: c.key}, nil
}

// Unlock deletes the key that Lock returned.
func (s *Service) Unlock(ctx context.Context, request *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	ctx, releaseUnused, err := s.conn.reserveSlot(ctx, releaseClass)
	if err != nil {
		return nil, err
	}
	defer releaseUnused()
	response, err := s.kv.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: request.Key})
	if err != nil {
		return nil, err
	}
	return &v3lockpb.UnlockResponse{Header: response.Header}, nil
}
