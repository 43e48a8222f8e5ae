package overload

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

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

// overloadReplicasWithManyCores limits the CPU time of replicas that have sized their bounds for 32 cores, and offers callRate calls a second.
func overloadReplicasWithManyCores(t *testing.T, commandPrefix []string, quotaCores, callRate float64, sendCall func(ctx context.Context, c *cluster.Cluster, clients directClients, index int) error) {
	skipWithoutRoot(t)
	t.Parallel()
	const clientCount, ttlSeconds = 160, 10
	c := cluster.Start(t, cluster.Options{UseTLS: true, Environment: []string{"GOMAXPROCS=32"}, GetCommandPrefix: func(int) []string { return commandPrefix }})
	clients := startDirectClients(t, c, clientCount, ttlSeconds, c.GetEndpoints()...)
	for _, replica := range c.Replicas {
		replica.LimitCPU(quotaCores)
	}
	sendIndexedCall := func(ctx context.Context, index int) error { return sendCall(ctx, c, clients, index) }
	// The capacity is about 300 calls a second at 0.1 cores.
	minSuccessRate := 1000 * quotaCores
	if successRate := offerCalls(t.Context(), callRate, 30*time.Second, sendIndexedCall); successRate < minSuccessRate {
		t.Errorf("%.0f of %.0f calls/s succeed, expected at least %.0f", successRate, callRate, minSuccessRate)
	}
	clients.requireLiveSessions(t)
}

func TestLockBurstOnThrottledReplicasWithManyCoresLosesNoLease(t *testing.T) {
	overloadReplicasWithLockCalls(t, nil, 0.1)
}

// The replicas run in mount namespaces without the cgroup files, so they cannot read their quota.
func TestKnownIssueLockBurstUnderUnreadableQuotaEndsSessions(t *testing.T) {
	testutil.ExpectFailure(t)
	overloadReplicasWithLockCalls(t, []string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs none /sys/fs/cgroup && exec "$@"`, "sh"}, 0.05)
}

func overloadReplicasWithLockCalls(t *testing.T, commandPrefix []string, quotaCores float64) {
	overloadReplicasWithManyCores(t, commandPrefix, quotaCores, 2000, func(ctx context.Context, _ *cluster.Cluster, clients directClients, index int) error {
		session := clients[index%len(clients)]
		locks := v3lockpb.NewLockClient(session.Client().ActiveConnection())
		response, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: fmt.Append(nil, "job/", index), Lease: int64(session.Lease())})
		if err == nil {
			_, err = locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: response.Key})
		}
		return err
	})
}

func TestHandshakeBurstOnThrottledReplicasWithManyCoresLosesNoLease(t *testing.T) {
	overloadReplicasWithHandshakes(t, 0.1)
}

// Accepting the connections takes all of this quota.
func TestKnownIssueConnectionsThatExhaustQuotaStopJSONCalls(t *testing.T) {
	testutil.ExpectFailure(t)
	overloadReplicasWithHandshakes(t, 0.025)
}

// Each timeout closes an HTTP/1.1 connection, so the next request needs a handshake.
func overloadReplicasWithHandshakes(t *testing.T, quotaCores float64) {
	var configuration sync.Once
	transport := &http.Transport{MaxIdleConnsPerHost: 1000, MaxConnsPerHost: 2000}
	t.Cleanup(transport.CloseIdleConnections)
	overloadReplicasWithManyCores(t, nil, quotaCores, 1000, func(ctx context.Context, c *cluster.Cluster, _ directClients, index int) error {
		configuration.Do(func() { transport.TLSClientConfig = c.BuildTLSConfig("root") })
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Replicas[index%len(c.Replicas)].GetURL("/v3/kv/range"), strings.NewReader(`{"key": "YQ=="}`))
		if err != nil {
			return err
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("the status is %s", response.Status)
		}
		return err
	})
}
