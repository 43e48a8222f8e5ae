package proxy

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/listener"
)

const revocationPollInterval = time.Second

// followRevocations copies the cluster's revoked keys through conn until ctx ends, and returns the function that reads the copy.
// TLS ends at a rack proxy, so only it can close the connections of its hosts.
func followRevocations(ctx context.Context, conn grpc.ClientConnInterface) func() listener.Revocations {
	var current atomic.Pointer[batchrpc.RevocationList]
	current.Store(&batchrpc.RevocationList{})
	fetchList := func() {
		ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
		defer cancel()
		// After a failure the copy stays in force.
		if list, err := batchrpc.FetchRevocationsMethod.SendRequest(ctx, conn, current.Load().Hash); err == nil && list.Hash != current.Load().Hash {
			current.Store(&list)
		}
	}
	go func() {
		for fetchList(); clock.SleepUnlessDone(ctx, revocationPollInterval); {
			fetchList()
		}
	}()
	return func() listener.Revocations { return current.Load() }
}
