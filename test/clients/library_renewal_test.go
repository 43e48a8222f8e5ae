package clients

import (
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
