package overload

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestPasswordHashesUnderCPUQuotaDoNotDelayReads(t *testing.T) {
	skipWithoutRoot(t)
	t.Parallel()
	const quotaCores, hashCallerCount, readCount = 1, 4, 100
	// A read that shares its processor with bcrypt waits for several preemptions, which are 10 ms apart.
	const maxLatency, quotaDetectionTime = 15 * time.Millisecond, 2 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Environment: []string{"GOMAXPROCS=2"}})
	c.Replicas[0].LimitCPU(quotaCores)
	hashClient, readClient := c.NewClient(), c.NewClient()
	ctx, cancel := context.WithCancel(t.Context())
	var hashCallers sync.WaitGroup
	defer hashCallers.Wait()
	defer cancel()
	for range hashCallerCount {
		hashCallers.Go(func() {
			var err error
			for err == nil {
				_, err = hashClient.UserAdd(ctx, rand.Text(), rand.Text())
			}
			if ctx.Err() == nil {
				t.Errorf("UserAdd failed: %v", err)
			}
		})
	}
	time.Sleep(quotaDetectionTime)
	var latencies []time.Duration
	for range readCount {
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		testutil.RequireResult(readClient.Get(ctx, "key"))(t)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	// Throttling and other tests delay some reads.
	if latency := latencies[readCount/4]; latency > maxLatency {
		t.Errorf("the 25th percentile of the read latency is %v, expected at most %v", latency, maxLatency)
	}
}
