package overload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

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
	var clients []*clientv3.Client
	var sessions []*concurrency.Session
	for index := range clientCount {
		client := c.Replicas[index%len(c.Replicas)].NewClient()
		clients, sessions = append(clients, client), append(sessions, testutil.RequireResult(concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds)))(t))
	}
	sendCall := func(ctx context.Context, index int) error {
		const callsPerPut = 5
		operation := clientv3.OpGet("config")
		if index%callsPerPut == 0 {
			operation = clientv3.OpPut(fmt.Sprint("data/", index%clientCount), "value")
		}
		_, err := clients[index%clientCount].Do(ctx, operation)
		return err
	}
	for _, replica := range c.Replicas {
		replica.LimitCPU(quotaCores)
	}
	capacity := measureCapacity(t.Context(), clientCount, sendCall)
	successRate := offerCalls(t.Context(), overloadFactor*capacity, 15*time.Second, sendCall)
	t.Logf("the capacity is %.0f calls/s, and %.0f calls/s succeed in the burst", capacity, successRate)
	lostCount := 0
	for _, session := range sessions {
		if session.Ctx().Err() != nil {
			lostCount++
		}
	}
	if lostCount > 0 {
		t.Errorf("%d of %d sessions ended at %v times the rate of a closed loop, expected none", lostCount, clientCount, overloadFactor)
	}
}
