package clients

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestSlowServerGetsNoConnectionForRenewals(t *testing.T) {
	t.Parallel()
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	var grantAddress atomic.Value
	renewalAddresses := make(chan net.Addr, 100)
	endpoint := startRelay(t, stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		// The addresses of a Unix socket's connections differ only as pointers.
		caller, _ := peer.FromContext(stream.Context())
		switch method {
		case etcdserverpb.KV_Range_FullMethodName:
			time.Sleep(300 * time.Millisecond)
		case etcdserverpb.Lease_LeaseGrant_FullMethodName:
			grantAddress.Store(caller.Addr)
		case etcdserverpb.Lease_LeaseKeepAlive_FullMethodName:
			renewalAddresses <- caller.Addr
		}
		return forwardCall(stream)
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Second})
	waitForRenewal(t, testutil.RequireResult(store.NewSession(t.Context()))(t))
	if <-renewalAddresses != grantAddress.Load() {
		t.Error("the first renewal has a new connection, expected that of the grant")
	}
}

func TestLibraryOpensFewConnectionsToServersThatRefuse(t *testing.T) {
	t.Parallel()
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	var addresses sync.Map
	var connectionCount atomic.Int64
	var endpoints []string
	for range 3 {
		endpoints = append(endpoints, startRelay(t, stock, func(_ string, stream grpc.ServerStream, _ forwardFunc) error {
			caller, _ := peer.FromContext(stream.Context())
			if _, isKnown := addresses.LoadOrStore(caller.Addr, true); !isKnown {
				connectionCount.Add(1)
			}
			return rpctypes.ErrGRPCNoLeader
		}))
	}
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := openLibrary(t, client.Config{Endpoints: endpoints}).Get(ctx, "key")
	requireErrorIs(t, err, context.DeadlineExceeded)
	// The waits of the budget double from at least 0.25 s. The factor allows for the replacement of closed spares.
	maxCount := 3 * (2 + int64(math.Log2(time.Since(startTime).Seconds()/0.25)))
	t.Logf("the client opened %d connections", connectionCount.Load())
	if connectionCount.Load() > maxCount {
		t.Errorf("expected at most %d connections", maxCount)
	}
}

// The spares of the first endpoints are open and refuse each probe, which must not use up the budget for the last one.
func TestLibraryReachesOnlyEndpointThatServes(t *testing.T) {
	t.Parallel()
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	endpoints := slices.Clone(stock.Endpoints())
	for range 3 {
		endpoints = append(endpoints, startRelay(t, stock, func(string, grpc.ServerStream, forwardFunc) error {
			return rpctypes.ErrGRPCNoLeader
		}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	for range 5 {
		testutil.RequireResult(openLibrary(t, client.Config{Endpoints: endpoints}).Get(ctx, "key"))(t)
	}
}
