package watch

import (
	"math/rand/v2"
	"testing"

	"quorate/internal/transport/rpc"
)

// singleResponseStream is full after each response, like a stream whose connection has no window left.
type singleResponseStream struct{ *fakeStream }

func (s singleResponseStream) GetWritableBytes() int {
	return min(s.fakeStream.GetWritableBytes(), 2048)
}

func (s singleResponseStream) SendPart(flushQueue *rpc.FlushQueue, followingBytes int, parts ...[]byte) {
	s.fakeStream.SendPart(flushQueue, followingBytes, parts...)
	s.isFull = followingBytes == 0
}

func TestPassOverSpreadWatchersBuildsEachPageOnce(t *testing.T) {
	const streamCount, eventCount, passCount, maxReadsPerEvent = 200, 50_000, 10, 2
	// The cache has 512 KiB, and the events five times that.
	h, random := newHarness(t, Options{Limits: GetDefaultLimits(16 << 20)}), rand.New(rand.NewPCG(1, 1))
	backend := &costCountingBackend{harness: h}
	h.hub = NewHub(backend, h.hub.options)
	for range eventCount {
		h.putKeys(make([]byte, 32), "key")
	}
	streams := make([]*fakeStream, streamCount)
	for index := range streams {
		s := &fakeStream{harness: h}
		s.receiver, streams[index] = h.hub.AcceptWatchStream(nil, singleResponseStream{s}), s
		s.createWatch(&createMessage{Key: []byte("k"), RangeEnd: []byte("l"), StartRevision: 2 + random.Int64N(eventCount*9/10)})
	}
	runPasses := func(count int) {
		for range count {
			h.runUntilIdle()
			for index, s := range streams {
				if responseCount := len(s.takeResponses()); responseCount != 1 {
					t.Fatalf("stream %d received %d responses in one pass, expected 1", index, responseCount)
				}
				s.setFull(false)
			}
		}
	}
	// The created response and a small page precede the full pages.
	runPasses(2)
	backend.totalCost = 0
	if runPasses(passCount); backend.totalCost > maxReadsPerEvent*passCount*eventCount {
		t.Errorf("a pass read each event %d times from the store, expected at most %d", backend.totalCost/passCount/eventCount, maxReadsPerEvent)
	}
}
