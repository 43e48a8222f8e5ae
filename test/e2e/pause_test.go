package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// etcd's Go client repeats even a write if the server reports a deadline that the client has not reached.
func TestPauseLongerThanDeadlineExecutesNoWriteTwice(t *testing.T) {
	t.Parallel()
	const writerCount, pauseCount, timeout = 64, 40, 100 * time.Millisecond
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, replica := c.NewClient(), c.Replicas[0]
	ctx, stopWriters := context.WithCancel(t.Context())
	var timeoutCount atomic.Int64
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for writerIndex := range writerCount {
		// With a connection each, a pause is likely to fall between the poller's reads.
		client := c.NewClient()
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				putCtx, cancel := context.WithTimeout(ctx, timeout)
				if _, err := client.Put(putCtx, fmt.Sprintf("once/%d/%d", writerIndex, index), ""); errors.Is(err, context.DeadlineExceeded) {
					timeoutCount.Add(1)
				}
				cancel()
			}
		})
	}
	for range pauseCount {
		time.Sleep(timeout / 2)
		replica.Pause()
		previousCount := timeoutCount.Load()
		time.Sleep(3 * timeout / 2)
		testutil.WaitUntil(t, "a put times out during the pause", func() bool { return timeoutCount.Load() > previousCount })
		replica.Resume()
	}
	stopWriters()
	writers.Wait()

	response, err := client.Get(t.Context(), "once/", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByVersion, clientv3.SortDescend), clientv3.WithLimit(1))
	testutil.RequireNoError(t, err)
	if len(response.Kvs) != 1 || response.Kvs[0].Version != 1 {
		t.Fatalf("of %d keys, the one with the highest version is %v, expected version 1", response.Count, response.Kvs)
	}
}
