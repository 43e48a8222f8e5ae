package overload

import (
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLargePutsOnNarrowLinkLoseNoLease(t *testing.T) {
	t.Parallel()
	const clientCount, valueBytes, linkBytesPerSecond, overloadFactor = 80, 100_000, 1_000_000, 3
	const ttlSeconds, burstDuration, callTimeout = 10, 20 * time.Second, 2 * time.Second
	c := cluster.Start(t, cluster.Options{})
	link := startNarrowLink(t, c.StartProxy())
	var clients []*clientv3.Client
	var sessions []*concurrency.Session
	for range clientCount {
		client := c.NewClient(link.address)
		clients, sessions = append(clients, client), append(sessions, testutil.RequireResult(concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds)))(t))
	}
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	link.setRate(linkBytesPerSecond)
	var calls sync.WaitGroup
	const interval = time.Second * valueBytes / linkBytesPerSecond / overloadFactor
	for index := range int(burstDuration / interval) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			// Most puts time out.
			_, _ = clients[index%clientCount].Put(ctx, "large", string(value))
		})
		time.Sleep(interval)
	}
	calls.Wait()
	lostCount := 0
	for _, session := range sessions {
		if session.Ctx().Err() != nil {
			lostCount++
		}
	}
	if lostCount > 0 {
		t.Errorf("%d of %d sessions ended at %d times the link's capacity, expected none", lostCount, clientCount, overloadFactor)
	}
}
