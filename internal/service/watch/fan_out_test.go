package watch

import (
	"fmt"
	"testing"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// fakeConnection counts the socket writes for the messages of its streams.
type fakeConnection struct{ unflushedCount, messageCount, writeCount int }

func (c *fakeConnection) RunFlush(*rpc.FlushQueue) {
	if c.unflushedCount > 0 {
		*c = fakeConnection{0, c.messageCount + c.unflushedCount, c.writeCount + 1}
	}
}

type multiplexedStream struct {
	*fakeStream
	connection *fakeConnection
}

func (s multiplexedStream) SendPart(flushQueue *rpc.FlushQueue, _ int, _ ...[]byte) {
	s.connection.unflushedCount++
	flushQueue.Defer(s.connection)
}

func TestLargeFanOutWritesEachConnectionOnce(t *testing.T) {
	const streamsPerConnection = 20
	h, connections := newHarness(t, Options{}), make([]fakeConnection, 250)
	for index := range len(connections) * streamsPerConnection {
		s := &fakeStream{harness: h}
		s.receiver = h.hub.AcceptWatchStream(nil, multiplexedStream{s, &connections[index%len(connections)]})
		s.createWatch(&createMessage{Key: []byte("a")})
	}
	h.runUntilIdle()
	clear(connections)
	h.putKeys(nil, "a")
	h.runUntilIdle()
	for _, c := range connections {
		if c.messageCount != streamsPerConnection || c.writeCount != 1 {
			t.Fatalf("a connection has %d messages in %d writes, expected %d in 1", c.messageCount, c.writeCount, streamsPerConnection)
		}
	}
}

type compressingStream struct{ *fakeStream }

func (compressingStream) GetMetadata(string) string { return wire.FeedCompressionZstd }

func TestOnlyFeedsWithEqualEventsAreCompressed(t *testing.T) {
	const valueBytes = 8 << 10
	h := newHarness(t, Options{})
	var feeds []*fakeStream
	for _, key := range []string{"shared", "shared", "single"} {
		s := &fakeStream{harness: h}
		h.hub.AcceptFeed(nil, compressingStream{s}).HandleMessage(nil, (&wire.FeedRequest{Kind: wire.FeedSubscribe, Key: key}).Append(nil))
		feeds = append(feeds, s)
	}
	h.runUntilIdle()
	h.putKeys(make([]byte, valueBytes), "shared", "single")
	h.runUntilIdle()
	for index, s := range feeds {
		var update wire.FeedResponse
		message := s.flushed[len(s.flushed)-1]
		if err := update.Decode(message); err != nil || len(update.Events) < valueBytes || (len(message) < valueBytes) != (index < 2) {
			t.Errorf("feed %d has %d bytes of events in a message of %d, with error %v", index, len(update.Events), len(message), err)
		}
	}
}

func TestClosedStreamLosesItsWatchesInSeveralQuanta(t *testing.T) {
	const watchCount = 5000
	h := newHarness(t, Options{})
	s := h.openStream()
	for index := range watchCount {
		s.createWatch(&createMessage{Key: fmt.Append(nil, index)})
	}
	h.runUntilIdle()
	s.receiver.HandleClose(nil, nil)
	firstQuantum := h.tasks[0]
	h.tasks = nil
	if firstQuantum.RunFlush(&rpc.FlushQueue{}); h.hub.GetStatistics().WatcherCount < watchCount/2 {
		t.Errorf("one quantum left %d of %d watchers, expected most", h.hub.GetStatistics().WatcherCount, watchCount)
	}
	if h.runUntilIdle(); h.hub.GetStatistics().WatcherCount != 0 {
		t.Errorf("%d watchers remain, expected none", h.hub.GetStatistics().WatcherCount)
	}
}
