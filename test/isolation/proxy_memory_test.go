package isolation

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Each client stays within its own limits, and none of the writes can leave the proxy.
func TestWaitingLargeWritesFitProxyMemoryLimit(t *testing.T) {
	t.Parallel()
	const clientCount, concurrency, limitMiB = 300, 8, 192
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// This is the heap limit under a cgroup of limitMiB.
	c.ProxyCommandPrefix = []string{"env", "GOMEMLIMIT=153MiB"}
	proxy, value := c.StartProxy(), strings.Repeat("v", 1<<20)
	testutil.RequireResult(proxy.NewClient().Put(t.Context(), "a", value))(t)
	c.Replicas[0].Pause()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var puts sync.WaitGroup
	for index := range clientCount {
		client := proxy.NewClient()
		puts.Go(func() { _, _ = client.Put(ctx, "a", value) })
		// Requests that arrive together would be refused while they are incomplete.
		if index%concurrency == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	puts.Wait()
	peakMiB := readPeakMiB(t, proxy.Process)
	if t.Logf("the proxy had at most %d MiB", peakMiB); peakMiB > limitMiB {
		t.Errorf("peak resident memory is %d MiB, expected at most %d", peakMiB, limitMiB)
	}
	c.Replicas[0].Resume()
	client := proxy.NewClient()
	cluster.WaitUntil(t, "the proxy accepts a large write", func() error {
		_, err := client.Put(t.Context(), "a", value)
		return err
	})
}
