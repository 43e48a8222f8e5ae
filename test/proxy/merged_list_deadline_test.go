package proxy

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The upstream delays each 64 KiB by responseDelay, so no list finishes within shortTimeout.
func TestMergedListFinishesBesideListsThatKeepTimingOut(t *testing.T) {
	t.Parallel()
	const keyCount, workerCount, listCount = 20, 10, 3
	const responseDelay, shortTimeout = 10 * time.Millisecond, 150 * time.Millisecond
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// The proxy would learn the address of a replica, and bypass the relay.
	direct, upstream := c.NewClient(), &cluster.Backend{Address: c.StartProxy().ClientAddress}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	for index := range keyCount {
		testutil.RequireResult(direct.Put(ctx, fmt.Sprint("list/", index), strings.Repeat("v", 100<<10)))(t)
	}
	proxy := c.StartProxyTo([]string{cluster.StartBalancer(t, upstream)})
	upstream.ResponseDelay.Store(int64(responseDelay))
	for range workerCount {
		client := proxy.NewClient()
		workers.Go(func() {
			for ctx.Err() == nil {
				shortCtx, cancel := context.WithTimeout(ctx, shortTimeout)
				_, _ = client.Get(shortCtx, "list/", clientv3.WithPrefix())
				cancel()
			}
		})
		time.Sleep(shortTimeout / workerCount)
	}
	client := proxy.NewClient()
	for range listCount {
		if list := testutil.RequireResult(client.Get(ctx, "list/", clientv3.WithPrefix()))(t); len(list.Kvs) != keyCount {
			t.Fatalf("the list has %d keys, expected %d", len(list.Kvs), keyCount)
		}
	}
}
