package overload

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The watching client has no lease, and so no byte window.
func TestResponsesOvertakeWatchEventsOnNarrowLink(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	const linkBytesPerSecond, valueBytes, overloadFactor, readRate, seconds = 50_000, 2_500, 3, 5, 8
	const linkEventRate = linkBytesPerSecond / valueBytes
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	writer, address := c.NewClient(), c.StartProxy().ClientAddress
	config := c.BuildClientConfig(address)
	config.DialOptions = append(config.DialOptions, grpc.WithInitialWindowSize(4<<20), grpc.WithInitialConnWindowSize(4<<20))
	shapeLink(t, address, linkBytesPerSecond)
	watcher := testutil.RequireResult(clientv3.New(config))(t)
	defer watcher.Close()
	responses := watcher.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	<-responses
	var eventCount atomic.Int64
	go func() {
		for response := range responses {
			eventCount.Add(int64(len(response.Events)))
		}
	}()
	var writes sync.WaitGroup
	defer writes.Wait()
	writes.Go(func() {
		offerCalls(t.Context(), overloadFactor*linkEventRate, seconds*time.Second, func(ctx context.Context, _ int) error {
			_, err := writer.Put(ctx, "key", strings.Repeat("v", valueBytes))
			return err
		})
	})
	successRate := offerCalls(t.Context(), readRate, seconds*time.Second, func(ctx context.Context, _ int) error {
		_, err := watcher.Get(ctx, "config")
		return err
	})
	if successRate < 0.8*readRate {
		t.Errorf("%.1f of %d reads/s succeed, expected at least 80%%", successRate, readRate)
	}
	if actual, minCount := eventCount.Load(), int64(linkEventRate*seconds/2); actual < minCount {
		t.Errorf("%d events arrived, expected at least %d", actual, minCount)
	}
}

func TestLargeReadsOnNarrowLinkStarveNoWatchOfTheirClient(t *testing.T) {
	watchBesideLargeReads(t, 8, func(hasAllEvents func() bool) { testutil.WaitUntil(t, "all events have arrived", hasAllEvents) })
}

func TestManyLargeReadsStarveNoWatchOfTheirClient(t *testing.T) {
	watchBesideLargeReads(t, 40, func(hasAllEvents func() bool) {
		if time.Sleep(10 * time.Second); !hasAllEvents() {
			t.Error("events are missing 10 s after the last put, expected all")
		}
	})
}

func watchBesideLargeReads(t *testing.T, readerCount int, checkEvents func(hasAllEvents func() bool)) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	// The events need 4% of the link.
	const linkBytesPerSecond, readBytes, eventBytes, eventRate, seconds = 500_000, 100_000, 1000, 20, 5
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	writer, address := c.NewClient(), c.StartProxy().ClientAddress
	testutil.RequireResult(writer.Put(t.Context(), "large", strings.Repeat("v", readBytes)))(t)
	config := c.BuildClientConfig(address)
	config.DialOptions = append(config.DialOptions, grpc.WithInitialWindowSize(4<<20), grpc.WithInitialConnWindowSize(4<<20))
	shapeLink(t, address, linkBytesPerSecond)
	watcher := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { watcher.Close() })
	responses := watcher.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	<-responses
	var eventCount atomic.Int64
	go func() {
		for response := range responses {
			eventCount.Add(int64(len(response.Events)))
		}
	}()
	for range readerCount {
		go func() {
			for t.Context().Err() == nil {
				_, _ = watcher.Get(t.Context(), "large")
			}
		}()
	}
	for range eventRate * seconds {
		time.Sleep(time.Second / eventRate)
		testutil.RequireResult(writer.Put(t.Context(), "key", strings.Repeat("v", eventBytes)))(t)
	}
	checkEvents(func() bool { return eventCount.Load() == eventRate*seconds })
}
