package clients

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestUnansweredLoginDelaysNoOtherConnection(t *testing.T) {
	t.Parallel()
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	var frozenAddress atomic.Value
	// The server of the first renewal reports an expired token, and then freezes.
	endpoint := startRelay(t, stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		caller, _ := peer.FromContext(stream.Context())
		// The addresses of a Unix socket's connections differ only as pointers.
		address := caller.Addr
		if method == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName && frozenAddress.CompareAndSwap(nil, address) {
			return rpctypes.ErrGRPCInvalidAuthToken
		}
		if frozenAddress.Load() == address {
			<-stream.Context().Done()
		}
		return forwardCall(stream)
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, Username: "worker", Password: "worker"})
	waitForRenewal(t, testutil.RequireResult(store.NewSession(t.Context()))(t))
}

func TestRetriesOfRejectedRenewalsAreLimited(t *testing.T) {
	t.Parallel()
	const sessionCount = 100
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	var streamCount, renewalCount atomic.Int64
	endpoint := startRelay(t, stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method != etcdserverpb.Lease_LeaseKeepAlive_FullMethodName {
			return forwardCall(stream)
		}
		streamCount.Add(1)
		for stream.RecvMsg(&coordinationpb.RenewRequest{}) == nil {
			renewalCount.Add(1)
			_ = stream.SendMsg(&coordinationpb.RenewResponse{TtlSeconds: coordinationpb.RejectedTTL})
		}
		return nil
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 5 * time.Second})
	sessions := make([]*client.Session, sessionCount)
	for index := range sessions {
		sessions[index] = testutil.RequireResult(store.NewSession(t.Context()))(t)
	}
	for _, session := range sessions {
		<-session.Context().Done()
	}
	// A session tries at every 10% of the TTL from 20% to 70%. The bounds leave room for hedging on a busy machine.
	if streamCount.Load() > 16 || renewalCount.Load() > 12*sessionCount || renewalCount.Load() < sessionCount {
		t.Fatalf("%d sessions sent %d renewals on %d streams, expected 1 to 12 each on at most 16 streams",
			sessionCount, renewalCount.Load(), streamCount.Load())
	}
}

func TestLateRenewalsShareTheirConnections(t *testing.T) {
	t.Parallel()
	const sessionCount = 500
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	var addresses sync.Map
	var connectionCount atomic.Int64
	endpoint := startRelay(t, stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method != etcdserverpb.Lease_LeaseKeepAlive_FullMethodName {
			return forwardCall(stream)
		}
		caller, _ := peer.FromContext(stream.Context())
		if _, isKnown := addresses.LoadOrStore(caller.Addr, true); !isKnown {
			connectionCount.Add(1)
		}
		return delayRenewals(stream, time.Second)
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 4 * time.Second})
	startTime := time.Now()
	for range sessionCount {
		testutil.RequireResult(store.NewSession(t.Context()))(t)
		// The renewals then start and end at different times.
		time.Sleep(4 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	// The client can replace its two connections for renewals about once in 10% of the TTL.
	maxCount := 3 * int64(time.Since(startTime)/(400*time.Millisecond))
	if count := connectionCount.Load(); count > maxCount {
		t.Fatalf("the renewals have used %d connections, expected at most %d", count, maxCount)
	}
}

// delayRenewals answers each renewal of stream after delay.
func delayRenewals(stream grpc.ServerStream, delay time.Duration) error {
	type receivedRenewal struct {
		leaseID     int64
		receiveTime time.Time
	}
	renewals := make(chan receivedRenewal, 1<<16)
	go func() {
		defer close(renewals)
		for request := (&coordinationpb.RenewRequest{}); stream.RecvMsg(request) == nil; {
			renewals <- receivedRenewal{request.Lease, time.Now()}
		}
	}()
	for renewal := range renewals {
		time.Sleep(delay - time.Since(renewal.receiveTime))
		_ = stream.SendMsg(&coordinationpb.RenewResponse{Lease: renewal.leaseID, TtlSeconds: 4})
	}
	return nil
}
