package overload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// measureCapacity returns the successful calls per second of callerCount closed loops.
func measureCapacity(ctx context.Context, callerCount int, sendCall func(ctx context.Context, index int) error) float64 {
	const duration = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var callers sync.WaitGroup
	var startedCount, successCount atomic.Int64
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				if sendCall(ctx, int(startedCount.Add(1))) == nil {
					successCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return float64(successCount.Load()) / duration.Seconds()
}

// Renewals wait in the unread sockets of saturated replicas, and then for a consensus loop that shares the CPU quota with the pollers.
func TestKnownIssueBurstFarAboveReplicaCapacityEndsDirectSessions(t *testing.T) {
	testutil.ExpectFailure(t)
	skipWithoutRoot(t)
	t.Parallel()
	const clientCount, ttlSeconds, quotaCores, overloadFactor = 300, 10, 0.012, 50
	c := cluster.Start(t, cluster.Options{UseTLS: true, Environment: []string{"GOMAXPROCS=2"}})
	clients := startDirectClients(t, c, clientCount, ttlSeconds, c.GetEndpoints()...)
	for _, replica := range c.Replicas {
		replica.LimitCPU(quotaCores)
	}
	capacity := measureCapacity(t.Context(), clientCount, clients.sendSmallCall)
	successRate := offerCalls(t.Context(), overloadFactor*capacity, 15*time.Second, clients.sendSmallCall)
	t.Logf("the capacity is %.0f calls/s, and %.0f calls/s succeed in the burst", capacity, successRate)
	clients.requireLiveSessions(t)
}
