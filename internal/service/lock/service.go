package lock

import (
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/lockcallpb"
)

const (
	retryInterval = 100 * time.Millisecond
	// writeTimeout fails a call whose write is not answered, as when there is no quorum.
	writeTimeout = 6 * time.Second
)

var (
	errMissingName  = status.Error(codes.InvalidArgument, `"name" field must be provided`)
	errMissingLease = status.Error(codes.InvalidArgument,
		`"lease" field must be provided: grant a lease and keep it alive`)

	// Client libraries match these errors by etcd's code and text.
	errKeyDeleted       = status.Error(codes.Unknown, "mutex: session is expired")
	errMissingLeaderKey = status.Error(codes.Unknown, `"leader" field must be provided`)
	errNotLeader        = status.Error(codes.Unknown, "election: not leader")
	errNoLeader         = status.Error(codes.Unknown, "election: no leader")
)

// Service serves the calls of one replica or proxy.
type Service struct {
	// RegisterWaitingCalls replaces Campaign.
	v3electionpb.UnimplementedElectionServer

	conn         limitedConn
	kv           etcdserverpb.KVClient
	watch        etcdserverpb.WatchClient
	outputBudget *budget.Budget
	// RegisterWaitingCalls sets these three. memberID is 0 in a proxy.
	router    *rpc.Router
	getRoutes func() *innerRoutes
	memberID  uint64

	process     *process
	localQueues localQueues
	tokens      tokenKeepers
	blockedCalls

	// The remaining fields serve cluster version 4.
	issueCleanupToken func() string
	trackerMutex      sync.Mutex
	// trackers has an entry for each name with a waiter in this process.
	trackers map[layout.Name]*tracker
}

// innerRoutes holds the raw handlers that a waiter calls.
type innerRoutes struct {
	join, readKey, deleteKey rpc.UnaryHandler
	watchKey                 rpc.StreamHandler
}

// Register adds the Election service, except for Campaign, to registrar. conn must reach the other handlers
// of the process, and pass on the identity in a call's context, as grpcbridge.NewLocalConn does.
//
// At cluster version 4, issueCleanupToken returns an auth token that may delete the key of a caller who has
// lost access while waiting. If it is nil, conn must also reach wire.WithdrawKeyMethod.
func Register(
	registrar grpc.ServiceRegistrar, conn grpc.ClientConnInterface, outputBudget *budget.Budget,
	issueCleanupToken func() string,
) *Service {
	limited := limitedConn{conn, newRequestLimiter(max(slotsPerCore*cores.GetCount(), minSlotCount))}
	s := &Service{
		conn:              limited,
		kv:                etcdserverpb.NewKVClient(limited),
		watch:             etcdserverpb.NewWatchClient(limited),
		outputBudget:      outputBudget,
		process:           newProcess(),
		localQueues:       localQueues{queues: map[string]*localQueue{}},
		tokens:            tokenKeepers{keepers: map[tokenKey]*tokenKeeper{}},
		issueCleanupToken: issueCleanupToken,
		trackers:          map[layout.Name]*tracker{},
	}
	s.initializeCalls()
	v3electionpb.RegisterElectionServer(registrar, s)
	return s
}

// RegisterWaitingCalls adds the Lock service, Campaign and Wait to the router that Register has received.
// memberID lets the cluster drop the calls of a replica that it removes. It is 0 in a proxy.
func (s *Service) RegisterWaitingCalls(router *rpc.Router, memberID uint64) {
	s.router = router
	s.memberID = memberID
	s.getRoutes = sync.OnceValue(func() *innerRoutes {
		return &innerRoutes{
			join:      requireRoute(router, lockcallpb.LockCalls_Join_FullMethodName).UnaryHandler,
			readKey:   requireRoute(router, etcdserverpb.KV_Range_FullMethodName).UnaryHandler,
			deleteKey: requireRoute(router, etcdserverpb.KV_DeleteRange_FullMethodName).UnaryHandler,
			watchKey:  requireRoute(router, etcdserverpb.Watch_Watch_FullMethodName).StreamHandler,
		}
	})
	router.HandleUnary(v3lockpb.Lock_Lock_FullMethodName, s.handleLock)
	router.HandleUnary(v3lockpb.Lock_Unlock_FullMethodName, s.handleUnlock)
	router.HandleUnary(v3electionpb.Election_Campaign_FullMethodName, s.handleCampaign)
	router.HandleUnary(coordinationpb.Coordination_Wait_FullMethodName, s.handleWait)
	// An overloaded process refuses the calls that add work.
	router.SetCallLimit(s.conn.limiter,
		v3lockpb.Lock_Lock_FullMethodName, v3electionpb.Election_Campaign_FullMethodName,
		v3electionpb.Election_Proclaim_FullMethodName, v3electionpb.Election_Leader_FullMethodName,
		v3electionpb.Election_Observe_FullMethodName)
}

func requireRoute(router *rpc.Router, method string) rpc.Route {
	route, err := router.FindRoute(method)
	if err != nil {
		panic(fmt.Sprintf("find the handler of %s: %v", method, err))
	}
	return route
}

// retryUntilStopped has no deadline, because a lease does not expire either while the cluster has no quorum.
func (s *Service) retryUntilStopped(send func() error) error {
	for {
		if err := send(); !outcome.IsTransient(err) || !clock.SleepUnlessDone(s.stoppedCtx, retryInterval) {
			return err
		}
	}
}

func isUnavailable(err error) bool { return status.Code(err) == codes.Unavailable }
