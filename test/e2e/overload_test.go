package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/test/cluster"
)

// While its followers are paused, a leader queues writes up to their client's share of the memory, and refuses the others.
func TestRefusedWritesAreNotExecuted(t *testing.T) {
	t.Parallel()
	// The queue of large writes refuses a put from 4 KiB, and the limit of pending proposals a smaller one.
	t.Run("large", func(t *testing.T) { checkRefusedWrites(t, 15<<10, 2000) })
	t.Run("small", func(t *testing.T) { checkRefusedWrites(t, 4000, 3000) })
}

func checkRefusedWrites(t *testing.T, valueBytes, putCount int) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--election-timeout", "5s", "--memory-limit", "512MiB"}})
	leader := c.WaitForLeader()
	client := leader.NewClient()
	for _, follower := range c.ListReplicasExcept(leader) {
		follower.Pause()
	}
	value := strings.Repeat("x", valueBytes)
	results := make([]error, putCount)
	var puts sync.WaitGroup
	var hasRefusal atomic.Bool
	for index := range results {
		puts.Go(func() {
			if _, results[index] = client.Put(t.Context(), fmt.Sprint(index), value); errors.Is(results[index], rpctypes.ErrTooManyRequests) {
				hasRefusal.Store(true)
			}
		})
	}
	cluster.WaitUntil(t, "a put is refused", func() error {
		if !hasRefusal.Load() {
			return errors.New("no refusal yet")
		}
		return nil
	})
	for _, follower := range c.ListReplicasExcept(leader) {
		follower.Resume()
	}
	puts.Wait()
	// A write that was queued precedes this one in the log.
	cluster.WaitUntil(t, "puts are accepted again", func() error {
		_, err := client.Put(t.Context(), "last", value)
		return err
	})
	for index, result := range results {
		response, err := client.Get(t.Context(), fmt.Sprint(index), clientv3.WithCountOnly())
		requireEtcdError(t, "get", err, nil)
		if isStored := response.Count == 1; (isStored && errors.Is(result, rpctypes.ErrTooManyRequests)) || (!isStored && result == nil) {
			t.Errorf("put %d returned %v, but its key count is %d", index, result, response.Count)
		}
	}
}

// slowClockContext reports half of its remaining time, so the server's deadline passes before the client's.
type slowClockContext struct {
	context.Context //nolint:containedctx // It is itself a context.
}

func (c slowClockContext) Deadline() (time.Time, bool) {
	deadline, hasDeadline := c.Context.Deadline()
	return deadline.Add(-time.Until(deadline) / 2), hasDeadline
}

func TestWriteIsNotRepeatedAfterServerDeadline(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"native", "grpc-go"} {
		t.Run(transport, func(t *testing.T) { checkWriteAfterServerDeadline(t, transport) })
	}
}

func checkWriteAfterServerDeadline(t *testing.T, transport string) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--election-timeout", "5s", "--transport", transport}})
	leader := c.WaitForLeader()
	client := leader.NewClient()
	_, err := client.Put(t.Context(), "key", "first")
	requireEtcdError(t, "first put", err, nil)
	for _, follower := range c.ListReplicasExcept(leader) {
		follower.Pause()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err = client.Put(slowClockContext{ctx}, "key", "second"); err == nil {
		t.Fatal("a put succeeded without a majority")
	}
	for _, follower := range c.ListReplicasExcept(leader) {
		follower.Resume()
	}
	cluster.WaitUntil(t, "puts are accepted again", func() error {
		_, err := client.Put(t.Context(), "last", "")
		return err
	})
	response, err := client.Get(t.Context(), "key")
	requireEtcdError(t, "get", err, nil)
	if version := response.Kvs[0].Version; version > 2 {
		t.Fatalf("version after two puts is %d", version)
	}
}
