package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// discardingStream accepts everything and keeps nothing.
type discardingStream struct{ *fakeStream }

func (discardingStream) SendPart(*rpc.FlushQueue, int, ...[]byte) {}

const benchmarkLockCount = 8000

func getLockKey(index int) string { return fmt.Sprintf("/fleet/locks/%05d", index) }

// openFleetStreams opens streams that each watch a host, a pool, the global prefix and one lock.
func (h *harness) openFleetStreams(streamCount int, getStartRevision func() int64) {
	for index := range streamCount {
		s := &fakeStream{harness: h}
		s.receiver = h.hub.AcceptWatchStream(nil, discardingStream{s})
		for _, prefix := range []string{fmt.Sprintf("/fleet/hosts/%04d", index/20), fmt.Sprintf("/fleet/pools/%03d", index/20%100), "/fleet/global"} {
			s.createWatch(&createMessage{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), StartRevision: getStartRevision()})
		}
		s.createWatch(&createMessage{Key: []byte(getLockKey(rand.IntN(benchmarkLockCount))), StartRevision: getStartRevision()})
	}
}

func (h *harness) writeFleetEvents(eventCount int) {
	for range eventCount {
		key := getLockKey(rand.IntN(benchmarkLockCount))
		if rand.IntN(10) == 0 {
			key = fmt.Sprintf("/fleet/hosts/%04d/setting", rand.IntN(3000))
		}
		h.putKeys([]byte("worker-12345"), key)
	}
}

// BenchmarkDispatch measures a round of 20 events without socket writes.
func BenchmarkDispatch(b *testing.B) {
	for _, streamCount := range []int{120, 12_000, 60_000} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			h := newHarness(b, Options{})
			h.openFleetStreams(streamCount, func() int64 { return 0 })
			h.runUntilIdle()
			var elapsed time.Duration
			for b.Loop() {
				h.writeFleetEvents(20)
				startTime := time.Now()
				h.advanceTime(bulkInterval)
				elapsed += time.Since(startTime)
			}
			b.ReportMetric(float64(elapsed)/float64(20*b.N), "ns/event")
			b.ReportMetric(float64(h.hub.GetStatistics().EventCount)/float64(20*b.N), "deliveries/event")
		})
	}
}

// BenchmarkResume measures 30,000 streams that resume at random revisions, without socket writes.
func BenchmarkResume(b *testing.B) {
	for _, eventCount := range []int{40_000, 1_000_000} {
		b.Run(fmt.Sprint("events=", eventCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				h := newHarness(b, Options{})
				h.writeFleetEvents(eventCount)
				h.openFleetStreams(30_000, func() int64 { return 1 + rand.Int64N(int64(eventCount)) })
				b.StartTimer()
				h.runUntilIdle()
				b.ReportMetric(float64(h.hub.GetStatistics().EventCount), "deliveries")
			}
		})
	}
}

// BenchmarkFeedScan measures one of a replica's shards at ten times the fleet's load: it serves two of
// 40 rack proxies. Between rounds the poller's other work has replaced the content of the core's cache.
func BenchmarkFeedScan(b *testing.B) {
	const hostsPerRack, eventsPerRound = 75, 1200
	h := newHarness(b, Options{})
	for rack := range 2 {
		receiver := h.hub.AcceptFeed(nil, discardingStream{&fakeStream{harness: h}})
		for worker := range hostsPerRack * 20 {
			prefix := fmt.Sprintf("/fleet/hosts/%04d", rack*hostsPerRack+worker/20)
			for index, selector := range []Selector{{Key: prefix + "/", End: prefix + "0"}, {Key: getLockKey(rand.IntN(benchmarkLockCount))}} {
				request := wire.FeedRequest{Kind: wire.FeedSubscribe, SubscriptionID: int64(2*worker + index), Key: selector.Key, End: selector.End}
				receiver.HandleMessage(nil, request.Append(nil))
			}
		}
	}
	h.runUntilIdle()
	otherData := make([]byte, 8<<20)
	var durations []time.Duration
	for b.Loop() {
		h.writeFleetEvents(eventsPerRound)
		for offset := 0; offset < len(otherData); offset += cacheline.Bytes {
			otherData[offset]++
		}
		startTime := time.Now()
		h.advanceTime(bulkInterval)
		durations = append(durations, time.Since(startTime))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2])/eventsPerRound, "median-ns/event")
	b.ReportMetric(float64(h.hub.GetStatistics().EventCount)/float64(eventsPerRound*b.N), "deliveries/event")
}
