package overload

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// offerCalls starts callsPerSecond calls with a timeout of 2 s for duration. It returns the successful calls per second of the second half.
func offerCalls(ctx context.Context, callsPerSecond float64, duration time.Duration, sendCall func(ctx context.Context, index int) error) (successRate float64) {
	var calls sync.WaitGroup
	var successCount atomic.Int64
	startTime, callCount := time.Now(), int(callsPerSecond*duration.Seconds())
	for index := range callCount {
		time.Sleep(time.Until(startTime.Add(duration * time.Duration(index) / time.Duration(callCount))))
		calls.Go(func() {
			callCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			if sendCall(callCtx, index) == nil && index >= callCount/2 {
				successCount.Add(1)
			}
		})
	}
	calls.Wait()
	return float64(successCount.Load()) / (duration / 2).Seconds()
}

// After several large responses a client's reads become separate calls, which need a window too.
func TestLargeReadsThroughProxiesKeepGoodputOnNarrowLink(t *testing.T) {
	t.Parallel()
	const hostCount, clientsPerHost, keyCount, valueBytes = 4, 4, 200, 200
	// The link carries about linkCapacity responses a second.
	const linkBytesPerSecond, linkCapacity, overloadFactor, minSuccessRate = 2_000_000, 40, 3, 10
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	writer, value := c.NewClient(), make([]byte, valueBytes)
	for index := range keyCount {
		_, _ = rand.Read(value)
		testutil.RequireResult(writer.Put(t.Context(), fmt.Sprint("config/", index), string(value)))(t)
	}
	link := startNarrowLink(t, c.StartProxy())
	var clients []*clientv3.Client
	for range hostCount {
		host := c.StartProxyTo([]string{link.address})
		for range clientsPerHost {
			clients = append(clients, host.NewClient())
		}
	}
	link.setRate(linkBytesPerSecond)
	successRate := offerCalls(t.Context(), overloadFactor*linkCapacity, 16*time.Second, func(ctx context.Context, index int) error {
		_, err := clients[index%len(clients)].Get(ctx, "config/", clientv3.WithPrefix())
		return err
	})
	t.Logf("%.1f reads/s succeed", successRate)
	if successRate < minSuccessRate {
		t.Errorf("%.1f reads/s succeed at %v times the link's capacity of %d reads/s, expected at least %d", successRate, overloadFactor, linkCapacity, minSuccessRate)
	}
}

func TestLargeReadsOnNarrowLinkStarveNoWriteOfProxy(t *testing.T) {
	t.Parallel()
	const readerCount, valueBytes, linkBytesPerSecond, putRate = 8, 500_000, 100_000, 5
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	testutil.RequireResult(c.NewClient().Put(t.Context(), "large", string(value)))(t)
	link := startNarrowLink(t, c.StartProxy())
	proxy := c.StartProxyTo([]string{link.address}, "--cores", "1")
	link.setRate(linkBytesPerSecond)
	for range readerCount {
		reader := proxy.NewClient()
		go func() {
			for t.Context().Err() == nil {
				_, _ = reader.Get(t.Context(), "large")
			}
		}()
	}
	writer := proxy.NewClient()
	successRate := offerCalls(t.Context(), putRate, 16*time.Second, func(ctx context.Context, _ int) error {
		_, err := writer.Put(ctx, "small", "")
		return err
	})
	if successRate < 0.8*putRate {
		t.Errorf("%.1f of %d puts/s succeed, expected at least 80%%", successRate, putRate)
	}
}
