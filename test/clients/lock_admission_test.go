package clients

import (
	"context"
	"sync"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Each waiter renews its token and watches its access, while later ones make the queue grow.
func TestSmallProxyServesBurstOfWaiters(t *testing.T) {
	t.Parallel()
	const connectionCount, waiterCount = 10, 1000
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	leaseIDs := make([]int64, waiterCount)
	for index := range leaseIDs {
		leaseIDs[index] = grantLease(t, client)
	}
	holder := testutil.RequireResult(callLock(t.Context(), client, "jobs/a", grantLease(t, client)))(t)
	enableAuth(t, client)
	c.ProxyCommandPrefix = []string{"env", "GOMEMLIMIT=256MiB", "GOMAXPROCS=2"}
	proxy, root, tokenCtx := c.StartProxy(), logInUser(t, c, "root"), logInWithToken(t, client, "worker")
	ctx, cancel := context.WithCancel(tokenCtx)
	defer cancel()
	var waiters sync.WaitGroup
	for connectionIndex := range connectionCount {
		worker := proxy.NewClient()
		for index := connectionIndex; index < waiterCount; index += connectionCount {
			waiters.Go(func() {
				lock, err := callLock(ctx, worker, "jobs/a", leaseIDs[index])
				if err == nil {
					_, err = callUnlock(ctx, worker, lock.Key)
				}
				if err != nil && ctx.Err() == nil {
					t.Errorf("waiter %d failed: %v", index, err)
					cancel()
				}
			})
		}
		// The next group arrives when this one renews its tokens.
		time.Sleep(250 * time.Millisecond)
	}
	testutil.RequireResult(callUnlock(t.Context(), root, holder.Key))(t)
	waiters.Wait()
}
