package overload

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// These tests replace a large fleet by a small one, and its saturated machines by CPU quotas.

// The replicas have the CPU time for the renewals, but not for all handshakes within a TTL.
// See journal/reconnect-storms.md.
func TestKnownIssueRestartOfSaturatedReplicasEndsDirectSessions(t *testing.T) {
	testutil.ExpectFailure(t)
	skipWithoutRoot(t)
	const clientCount, ttlSeconds, quotaCores = 600, 10, 0.03
	quotaScale := measureQuotaScale(t, 1)
	c := cluster.Start(t, cluster.Options{UseTLS: true, Environment: []string{"GOMAXPROCS=2"}})
	clients := startDirectClients(t, c, clientCount, ttlSeconds, c.GetEndpoints()...)
	for _, replica := range c.Replicas {
		replica.LimitCPU(quotaCores * quotaScale)
	}
	time.Sleep(2 * ttlSeconds * time.Second)
	clients.requireLiveSessions(t)
	if t.Failed() {
		t.Fatal("the replicas did not serve the load before their restart")
	}
	for _, replica := range c.Replicas {
		replica.Kill()
	}
	for _, replica := range c.Replicas {
		replica.Start()
		replica.LimitCPU(quotaCores * quotaScale)
	}
	time.Sleep(2 * ttlSeconds * time.Second)
	clients.requireLiveSessions(t)
}

// The host proxy can send all lists in about 20 s, but those that it sends at once exceed callTimeout together.
// See journal/herds.md.
func TestKnownIssueHerdOnSaturatedHostLeavesListsUnfinished(t *testing.T) {
	testutil.ExpectFailure(t)
	skipWithoutRoot(t)
	const clientCount, keyCount, valueBytes, quotaCores = 200, 100, 14_000, 0.02
	const callTimeout, duration = time.Second, 60 * time.Second
	c := cluster.Start(t, cluster.Options{UseTLS: true, ReplicaCount: 1, Environment: []string{"GOMAXPROCS=2"}})
	writer, hostProxy := c.NewClient(), c.StartProxyTo([]string{c.StartProxy().ClientAddress})
	for index := range keyCount {
		testutil.RequireResult(writer.Put(t.Context(), fmt.Sprint("list/", index), strings.Repeat("v", valueBytes)))(t)
	}
	clients := startDirectClients(t, c, clientCount, 600, hostProxy.ClientAddress)
	hostProxy.LimitCPU(quotaCores)
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var callers sync.WaitGroup
	var finishedCount atomic.Int64
	for _, session := range clients {
		callers.Go(func() {
			for ctx.Err() == nil {
				callCtx, cancelCall := context.WithTimeout(ctx, callTimeout)
				_, err := session.Client().Get(callCtx, "list/", clientv3.WithPrefix())
				cancelCall()
				if err == nil {
					finishedCount.Add(1)
					return
				}
			}
		})
	}
	callers.Wait()
	if finishedCount.Load() < clientCount {
		t.Errorf("%d of %d clients have their list after %v, expected all", finishedCount.Load(), clientCount, duration)
	}
}

// It passes on a fast machine. On a slower one, the same quota approaches the case of the next test. See journal/leases-under-overload.md.
func TestKnownIssueStarvedRackProxyEndsDirectSessions(t *testing.T) {
	testutil.ExpectFailure(t)
	starveRackProxy(t, 600, 0.02)
}

// The proxy cannot answer one renewal of each client within the TTL, so some never receive an extension.
func TestKnownIssueRackProxyWithoutTimeForRenewalsEndsDirectSessions(t *testing.T) {
	testutil.ExpectFailure(t)
	starveRackProxy(t, 1200, 0.01)
}

func starveRackProxy(t *testing.T, clientCount int, quotaCores float64) {
	skipWithoutRoot(t)
	const ttlSeconds, callRate = 10, 1000
	c := cluster.Start(t, cluster.Options{UseTLS: true, ReplicaCount: 1, Environment: []string{"GOMAXPROCS=2"}})
	rackProxy := c.StartProxy()
	clients := startDirectClients(t, c, clientCount, ttlSeconds, rackProxy.ClientAddress)
	rackProxy.LimitCPU(quotaCores)
	t.Logf("%.0f of %d calls/s succeed", offerCalls(t.Context(), callRate, 30*time.Second, clients.sendSmallCall), callRate)
	clients.requireLiveSessions(t)
}

// The replicas have the CPU time for the renewals, but not also for the handshakes of the package's spare connections.
// Those delay the probes, and late probes cause further handshakes. See journal/connection-budget.md.
func TestKnownIssueFailoverHandshakesOnSaturatedReplicasEndLocks(t *testing.T) {
	testutil.ExpectFailure(t)
	skipWithoutRoot(t)
	const clientCount, ttl, quotaCores = 1000, 10 * time.Second, 0.03
	quotaScale := measureQuotaScale(t, 1)
	c := cluster.Start(t, cluster.Options{UseTLS: true, Environment: []string{"GOMAXPROCS=2"}})
	config := client.Config{Endpoints: c.GetEndpoints(), TLS: c.BuildTLSConfig("root"), TTL: ttl}
	var locks []*client.Lock
	for index := range clientCount {
		store := testutil.RequireResult(client.New(config))(t)
		t.Cleanup(func() { store.Close() })
		locks = append(locks, testutil.RequireResult(store.Lock(t.Context(), fmt.Sprint("jobs/", index)))(t))
	}
	// No lock ends if the clients have opened their spare connections before this.
	for _, replica := range c.Replicas {
		replica.LimitCPU(quotaCores * quotaScale)
	}
	time.Sleep(3 * ttl)
	lostCount := 0
	for _, lock := range locks {
		if lock.Context().Err() != nil {
			lostCount++
		}
	}
	if lostCount > 0 {
		t.Errorf("%d of %d locks have ended, expected none", lostCount, clientCount)
	}
}
