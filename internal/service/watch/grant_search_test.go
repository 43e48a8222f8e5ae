package watch

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/wire"
)

// putContender notifies the Hub as a replica does.
func (h *harness) putContender(key string, state kv.ContenderState) int64 {
	transaction := h.store.Begin()
	transaction.PutContender([]byte(key), nil, 1, 0, state)
	revision := transaction.Commit()
	if h.store.GetLastGrantRevision() == revision {
		h.hub.NotifyGrant(nil)
	} else {
		h.hub.NotifyChange(nil)
	}
	return revision
}

// startPause makes the shard of s pause its rounds and delay its flushes. s must watch the key "busy".
// It returns the number of events that are not flushed.
func (s *fakeStream) startPause() (pendingCount int) {
	h := s.harness
	h.runUntilIdle()
	for startTime := h.now; h.now-startTime < 4*pacingWindow || len(s.unflushed) == 0; {
		if h.now-startTime > time.Second {
			h.t.Fatal("no response is delayed, expected a paced shard")
		}
		for range 20 {
			h.putKeys(nil, "busy")
			pendingCount++
		}
		h.advanceTime(busyInterval)
	}
	h.putKeys(nil, "busy")
	h.advanceTime(0)
	return pendingCount + 1 - len(s.takeEvents())
}

// takeEvents returns the keys of the flushed events, each with its unknown fields.
func (s *fakeStream) takeEvents() (events []string) {
	for _, response := range s.takeResponses() {
		for _, event := range response.Events {
			events = append(events, fmt.Sprintf("%s:%x", event.Kv.Key, []byte(event.Kv.ProtoReflect().GetUnknown())))
		}
	}
	return events
}

func formatStateEvent(key string, state kv.ContenderState) string {
	return fmt.Sprintf("%s:%x", key, wire.AppendExtension(nil, coordinationpb.ContenderStateField, uint64(state)))
}

func TestGrantFlushesItsStreamDuringPause(t *testing.T) {
	for _, state := range []kv.ContenderState{kv.ContenderGranted, kv.ContenderBroken} {
		for _, isWatchLate := range []bool{false, true} {
			h := newHarness(t, Options{})
			s := h.openStream()
			s.createWatch(&createMessage{Key: []byte("busy")})
			h.putContender("other/1", kv.ContenderWaiting)
			create := &createMessage{Key: []byte("lock/1"),
				StartRevision: h.putContender("lock/1", kv.ContenderWaiting) + 1}
			if !isWatchLate {
				s.createWatch(create)
			}
			expected := append(slices.Repeat([]string{"busy:"}, s.startPause()), formatStateEvent("lock/1", state))
			create.StartRevision = h.putContender("other/1", state) + 1
			h.advanceTime(0)
			if events := s.takeEvents(); len(events) > 0 {
				t.Fatalf("a grant that nobody watches flushed %v", events)
			}
			h.putContender("lock/1", state)
			h.advanceTime(0)
			if isWatchLate {
				s.createWatch(create)
				h.advanceTime(0)
			}
			if actual := s.takeEvents(); !slices.Equal(actual, expected) {
				t.Errorf("with isWatchLate %t, %d events are flushed, expected %d with the grant last", isWatchLate,
					len(actual), len(expected))
			}
		}
	}
}

func TestCatchUpPageHasContenderState(t *testing.T) {
	h := newHarness(t, Options{})
	revision := h.putContender("lock/1", kv.ContenderWaiting)
	h.putContender("lock/1", kv.ContenderGranted)
	s := h.openStream()
	s.createWatch(&createMessage{Key: []byte("lock/1"), StartRevision: revision})
	h.runUntilIdle()
	expected := []string{formatStateEvent("lock/1", kv.ContenderWaiting),
		formatStateEvent("lock/1", kv.ContenderGranted)}
	if actual := s.takeEvents(); !slices.Equal(actual, expected) {
		t.Errorf("the events are %v, expected %v", actual, expected)
	}
}

// metadataStream is a fakeStream whose metadata has the keys of values.
type metadataStream struct {
	*fakeStream
	values map[string]string
}

func (s metadataStream) GetMetadata(key string) string { return s.values[key] }

func TestOnlyFeedsThatAskGetContenderState(t *testing.T) {
	const eventCount = 8
	for _, asksForState := range []bool{false, true} {
		h := newHarness(t, Options{})
		s := &fakeStream{harness: h}
		values := map[string]string{wire.FeedDeltaKey: wire.FeedDeltaVersion,
			wire.FeedContenderStateKey: fmt.Sprint(asksForState)}
		receiver := h.hub.AcceptFeed(nil, metadataStream{s, values})
		exchange := func(request wire.FeedRequest) {
			receiver.HandleMessage(nil, request.Append(nil))
			h.runUntilIdle()
		}
		takeLast := func() (response wire.FeedResponse) {
			if err := response.Decode(s.flushed[len(s.flushed)-1]); err != nil {
				t.Fatal(err)
			}
			return response
		}
		exchange(wire.FeedRequest{Kind: wire.FeedSubscribe, SubscriptionID: 1, Key: "lock/", End: "lock0"})
		from := kv.Position{Revision: h.store.GetRevision() + 1}
		for index := range eventCount {
			h.putContender(fmt.Sprint("lock/", index), kv.ContenderGranted)
		}
		h.runUntilIdle()
		update := takeLast()
		exchange(wire.FeedRequest{Kind: wire.FeedFetch, SubscriptionID: 1, FetchID: 1, From: from})
		page := takeLast()
		exchange(wire.FeedRequest{Kind: wire.FeedFetch, SubscriptionID: 1, FetchID: 2, From: from, IsMeasurement: true})
		measured := takeLast().Page.MeasuredBytes
		if !bytes.Equal(page.Events, update.Events) || measured*eventCount != len(page.Events) {
			t.Errorf("an update has %x, a page has %x, and one event measures %d bytes", update.Events, page.Events,
				measured)
		}
		grantedCount := 0
		for reader := wire.NewEventReader(update.Events); reader.Next(); {
			if reader.Event.ContenderState == kv.ContenderGranted {
				grantedCount++
			}
		}
		if expected := map[bool]int{true: eventCount}[asksForState]; grantedCount != expected {
			t.Errorf("with asksForState %t, %d events have a state, expected %d", asksForState, grantedCount, expected)
		}
	}
}

func TestManyWatchesOfOneStreamAreCanceledInAnyOrder(t *testing.T) {
	const watchCount = 10 * maxUnindexedWatcherCount
	h := newHarness(t, Options{})
	s := h.openStream()
	for id := range int64(watchCount) {
		s.createWatch(&createMessage{Key: []byte("key"), WatchId: watchCount - id})
	}
	s.expectResponses(watchCount)
	for index := range int64(watchCount) {
		id := 1 + index*7%watchCount
		s.cancelWatch(id)
		if response := s.expectResponses(1)[0]; !response.Canceled || response.WatchId != id {
			t.Fatalf("the response to the cancellation of watch %d is %v", id, response)
		}
		h.putKeys(nil, "key")
		s.expectResponses(int(watchCount - index - 1))
	}
}

// BenchmarkReplaceOldestWatch is the work of one acquisition of a lock with 60,000 waiters on one stream.
func BenchmarkReplaceOldestWatch(b *testing.B) {
	const waiterCount = 60_000
	h := newHarness(b, Options{})
	s := h.openStream()
	var lastID int64
	addWaiter := func() {
		lastID++
		key := fmt.Sprint("lock/", lastID)
		revision := h.putContender(key, kv.ContenderWaiting)
		s.createWatch(&createMessage{Key: []byte(key), WatchId: lastID, StartRevision: revision + 1})
		h.advanceTime(time.Millisecond)
		s.flushed = s.flushed[:0]
	}
	for range waiterCount {
		addWaiter()
	}
	for b.Loop() {
		s.cancelWatch(lastID - waiterCount + 1)
		addWaiter()
	}
}
