package overload

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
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
	const eventBytes, putCount = 1000, 100
	f := startLargeReadFixture(t, largeWindowOptions...)
	f.startReaders(t, readerCount)
	f.putEvents(t, putCount, eventBytes)
	checkEvents(func() bool { return f.eventCount.Load() == putCount })
}

func TestLargeReadsStarveNoObserverOfTheirClient(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	const eventBytes, putCount = 1000, 60
	f, name := startLargeReadFixture(t, largeWindowOptions...), []byte("election")
	lease, election := testutil.RequireResult(f.writer.Grant(t.Context(), 600))(t), v3electionpb.NewElectionClient(f.writer.ActiveConnection())
	leader := testutil.RequireResult(election.Campaign(t.Context(), &v3electionpb.CampaignRequest{Name: name, Lease: int64(lease.ID)}))(t).Leader
	observer := testutil.RequireResult(v3electionpb.NewElectionClient(f.watcher.ActiveConnection()).Observe(t.Context(), &v3electionpb.LeaderRequest{Name: name}))(t)
	testutil.RequireResult(observer.Recv())(t)
	var hasValue atomic.Bool
	go func() {
		response, err := observer.Recv()
		hasValue.Store(err == nil && string(response.Kv.Value) == "value")
	}()
	f.startReaders(t, 16)
	f.putEvents(t, putCount, eventBytes)
	testutil.RequireResult(election.Proclaim(t.Context(), &v3electionpb.ProclaimRequest{Leader: leader, Value: []byte("value")}))(t)
	f.putEvents(t, putCount, eventBytes)
	testutil.WaitUntil(t, "the proclaimed value and all events have arrived", func() bool { return hasValue.Load() && f.eventCount.Load() == 2*putCount })
}

func TestEventsKeepTheirShareBesideLargeReads(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	// The events need 16% of the link. About 65 of them are written while the 16 responses before one are transferred.
	const eventBytes, putCount, maxMissingCount = 4000, 1000, 130
	f := startLargeReadFixture(t)
	f.startReaders(t, 16)
	f.putEvents(t, putCount, eventBytes)
	f.checkMissingEvents(t, putCount, maxMissingCount)
}

func TestBurstOfLargeReadsEndsNoLeaseOfItsClient(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	f := startLargeReadFixture(t, largeWindowOptions...)
	lease := f.startLease(t, 5)
	f.startReaders(t, 40)
	f.putEvents(t, 440, 5000)
	if ttl := testutil.RequireResult(f.writer.TimeToLive(t.Context(), lease.ID))(t).TTL; ttl < 0 {
		t.Errorf("the TTL is %d, expected a live lease", ttl)
	}
}

func TestUnreadStreamStarvesNoWatchBesideLargeReads(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	// The events need 5% of the link. maxMissingCount corresponds to a lag of 7.5 s.
	const windowBytes, eventBytes, putCount, maxMissingCount = 64 << 10, 1000, 400, 150
	f := startLargeReadFixture(t, grpc.WithInitialWindowSize(windowBytes), grpc.WithInitialConnWindowSize(windowBytes))
	request := f.putLargeRange(t)
	testutil.RequireResult(pb.NewKVClient(f.watcher.ActiveConnection()).RangeStream(t.Context(), request))(t)
	time.Sleep(time.Second) // The stream exhausts its flow-control window.
	f.startReaders(t, 16)
	// The proxy sends a large event in parts, which depend on the watch's share of the connection.
	f.putEvents(t, 1, largeValueBytes)
	f.putEvents(t, putCount-1, eventBytes)
	f.checkMissingEvents(t, putCount, maxMissingCount)
}

func TestRangeStreamsBesideLargeReadsEndNoLeaseOfTheirClient(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	// The readers' responses take 1.4 s of the link, which is well below the TTL.
	const readerCount, rangeStreamCount, ttlSeconds = 7, 3, 7
	f := startLargeReadFixture(t)
	request := f.putLargeRange(t)
	lease := f.startLease(t, ttlSeconds)
	f.startReaders(t, readerCount)
	for range rangeStreamCount {
		go func() {
			for t.Context().Err() == nil {
				stream, err := pb.NewKVClient(f.watcher.ActiveConnection()).RangeStream(t.Context(), request)
				for err == nil {
					_, err = stream.Recv()
				}
			}
		}()
	}
	time.Sleep(28 * time.Second)
	if ttl := testutil.RequireResult(f.writer.TimeToLive(t.Context(), lease.ID))(t).TTL; ttl < 0 {
		t.Errorf("the TTL is %d, expected a live lease", ttl)
	}
}

const largeValueBytes = 100_000

var largeWindowOptions = []grpc.DialOption{grpc.WithInitialWindowSize(4 << 20), grpc.WithInitialConnWindowSize(4 << 20)}

// largeReadFixture has a watcher behind a link of 500 KB/s to a proxy, and a writer with an unlimited link.
type largeReadFixture struct {
	writer, watcher *clientv3.Client
	eventCount      atomic.Int64
}

func startLargeReadFixture(t *testing.T, options ...grpc.DialOption) *largeReadFixture {
	const linkBytesPerSecond = 500_000
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f, address := &largeReadFixture{writer: c.NewClient()}, c.StartProxy().ClientAddress
	testutil.RequireResult(f.writer.Put(t.Context(), "large", strings.Repeat("v", largeValueBytes)))(t)
	config := c.BuildClientConfig(address)
	config.DialOptions = append(config.DialOptions, options...)
	shapeLink(t, address, linkBytesPerSecond)
	f.watcher = testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { f.watcher.Close() })
	responses := f.watcher.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	<-responses
	go func() {
		for response := range responses {
			f.eventCount.Add(int64(len(response.Events)))
		}
	}()
	return f
}

func (f *largeReadFixture) startLease(t *testing.T, ttlSeconds int64) *clientv3.LeaseGrantResponse {
	lease := testutil.RequireResult(f.watcher.Grant(t.Context(), ttlSeconds))(t)
	testutil.RequireResult(f.watcher.KeepAlive(t.Context(), lease.ID))(t)
	return lease
}

func (f *largeReadFixture) startReaders(t *testing.T, readerCount int) {
	for range readerCount {
		go func() {
			for t.Context().Err() == nil {
				_, _ = f.watcher.Get(t.Context(), "large")
			}
		}()
	}
}

// putLargeRange writes 2 MB of values and returns the request that reads them.
func (f *largeReadFixture) putLargeRange(t *testing.T) *pb.RangeRequest {
	const keyCount, valueBytes = 40, 50_000
	for index := range keyCount {
		testutil.RequireResult(f.writer.Put(t.Context(), fmt.Sprint("range/", index), strings.Repeat("v", valueBytes)))(t)
	}
	return &pb.RangeRequest{Key: []byte("range/"), RangeEnd: []byte("range0")}
}

func (f *largeReadFixture) putEvents(t *testing.T, putCount, eventBytes int) {
	const eventRate = 20
	for range putCount {
		time.Sleep(time.Second / eventRate)
		testutil.RequireResult(f.writer.Put(t.Context(), "key", strings.Repeat("v", eventBytes)))(t)
	}
}

func (f *largeReadFixture) checkMissingEvents(t *testing.T, putCount, maxMissingCount int) {
	t.Helper()
	if missingCount := putCount - int(f.eventCount.Load()); missingCount > maxMissingCount {
		t.Errorf("%d of %d events are missing after the last put, expected at most %d", missingCount, putCount, maxMissingCount)
	}
}
