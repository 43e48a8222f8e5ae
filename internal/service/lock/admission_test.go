package lock

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/platform/cores"
	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/internal/wire/lockcallpb"
)

// gatedCluster is a grpc.ClientConnInterface that answers a KV request with PermissionDenied for each value from answers.
type gatedCluster struct {
	grpc.ClientConnInterface
	answers      chan struct{}
	requestCount atomic.Int64
}

func (c *gatedCluster) Invoke(_ context.Context, method string, _, _ any, _ ...grpc.CallOption) error {
	if method == wire.RenewTokenMethod {
		return nil
	}
	c.requestCount.Add(1)
	<-c.answers
	return rpctypes.ErrGRPCPermissionDenied
}

type contextObservation struct {
	v3electionpb.Election_ObserveServer
	ctx context.Context
}

func (o contextObservation) Context() context.Context { return o.ctx }

func getError[Response any](_ Response, err error) error { return err }

var serviceCalls = map[string]func(context.Context, *Service) error{
	"LockAtVersion4": func(ctx context.Context, s *Service) error {
		return getError(s.LockAtVersion4(ctx, &lockcallpb.JoinRequest{Name: []byte("n"), Lease: 1}))
	},
	"Proclaim": func(ctx context.Context, s *Service) error {
		return getError(s.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: &v3electionpb.LeaderKey{Rev: 1}}))
	},
	"Resign": func(ctx context.Context, s *Service) error {
		return getError(s.Resign(ctx, &v3electionpb.ResignRequest{Leader: &v3electionpb.LeaderKey{Rev: 1}}))
	},
	"Leader": func(ctx context.Context, s *Service) error {
		return getError(s.Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte("n")}))
	},
	"Observe": func(ctx context.Context, s *Service) error {
		return s.Observe(&v3electionpb.LeaderRequest{Name: []byte("n")}, contextObservation{ctx: ctx})
	},
}

// saturatedService is a Service whose slots are all taken by the calls of connectionCtx.
type saturatedService struct {
	*Service
	cluster       *gatedCluster
	connectionCtx context.Context
	slotCount     int
	calls         sync.WaitGroup
}

func startSaturatedService(t *testing.T) *saturatedService {
	s := &saturatedService{cluster: &gatedCluster{answers: make(chan struct{})}, connectionCtx: newConnectionContext(), slotCount: 64 * max(cores.GetCount(), 2)}
	s.Service = Register(grpc.NewServer(), s.cluster, budget.New(1<<20), nil)
	t.Cleanup(func() {
		close(s.cluster.answers)
		s.calls.Wait()
	})
	for range s.slotCount {
		s.startCall(s.connectionCtx, "Leader")
	}
	testutil.WaitUntil(t, "all slots are taken", func() bool { return s.cluster.requestCount.Load() == int64(s.slotCount) })
	return s
}

func newConnectionContext() context.Context {
	return rpc.WithCallInfo(context.Background(), rpc.NewCallInfo(nil, nil))
}

func (s *saturatedService) startCall(ctx context.Context, method string) <-chan error {
	result := make(chan error, 1)
	s.calls.Go(func() { result <- serviceCalls[method](ctx, s.Service) })
	return result
}

// remainingTimeContext always has the same time until its deadline, so that it does not expire on a busy machine.
type remainingTimeContext struct {
	context.Context
	remainingTime time.Duration
}

func (c remainingTimeContext) Deadline() (time.Time, bool) {
	return time.Now().Add(c.remainingTime), true
}

func receiveError(t *testing.T, result <-chan error) error {
	t.Helper()
	select {
	case err := <-result:
		return err
	case <-time.After(20 * time.Second):
		t.Fatal("the call has not returned after 20 s")
		return nil
	}
}

func TestExcessCallsAreRefusedUnexecuted(t *testing.T) {
	t.Parallel()
	s := startSaturatedService(t)
	for method := range serviceCalls {
		if err := receiveError(t, s.startCall(remainingTimeContext{s.connectionCtx, 30 * time.Millisecond}, method)); !outcome.IsOverload(err) {
			t.Errorf("%s returned %v, expected a refusal", method, err)
		}
	}
	if requestCount := s.cluster.requestCount.Load(); requestCount != int64(s.slotCount) {
		t.Errorf("the cluster received %d requests, expected %d", requestCount, s.slotCount)
	}
}

// A client moves to another endpoint after Unavailable, but not after a refusal.
func TestCallsBehindStalledRequestsAreUnavailable(t *testing.T) {
	t.Parallel()
	s := startSaturatedService(t)
	err := receiveError(t, s.startCall(remainingTimeContext{s.connectionCtx, 4 * time.Second}, "LockAtVersion4"))
	if !isUnavailable(err) || outcome.Classify(err) != outcome.NotExecuted {
		t.Errorf("Lock returned %v, expected Unavailable without an effect", err)
	}
}
