package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWriteCanceledDuringPauseIsNotExecutedWithTransportFlag(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--election-timeout", "5s", "--transport", "grpc-go"}})
	follower := c.ListReplicasExcept(c.WaitForLeader())[0]
	client := follower.NewClient()
	for range 5 {
		putValue(t, client, "connected", "")
		follower.Pause()
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		var puts sync.WaitGroup
		for index := range 50 {
			puts.Go(func() { _, _ = client.Put(ctx, fmt.Sprint("canceled/", index), "") })
		}
		puts.Wait()
		cancel()
		// grpc-go writes its RST_STREAM after the call has returned.
		time.Sleep(500 * time.Millisecond)
		follower.Resume()
	}
	putValue(t, client, "later", "")
	if count := testutil.RequireResult(client.Get(t.Context(), "canceled/", clientv3.WithPrefix()))(t).Count; count > 0 {
		t.Errorf("%d canceled puts were executed, expected 0", count)
	}
}
