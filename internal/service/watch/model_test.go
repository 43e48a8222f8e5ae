package watch

import (
	"bytes"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

var (
	modelKeys = rapid.SampledFrom([]string{"a", "ab", "b", "ba", "c", "d"})
	modelEnds = rapid.SampledFrom([]string{"", "", unboundedEnd, "b", "bb", "d", "e"})
)

// model checks every response against a complete list of events, the way a client would.
type model struct {
	*harness
	events           []*mvccpb.Event
	current          map[string]*mvccpb.KeyValue
	streams          []*modelStream
	compactRevisions []int64
}

type modelStream struct {
	*fakeStream
	creating []*Request
	watches  map[int64]*modelWatch
	// wasFull is set once the stream has refused data, which permits a resync.
	wasFull bool
}

type modelWatch struct {
	request *Request
	// resumeRevision is where etcd's Go client would resume.
	resumeRevision int64
}

func isKeyInRange(key []byte, request *Request) bool {
	if len(request.RangeEnd) == 0 {
		return bytes.Equal(key, request.Key)
	}
	return bytes.Compare(key, request.Key) >= 0 && (string(request.RangeEnd) == unboundedEnd || bytes.Compare(key, request.RangeEnd) < 0)
}

// expectEvents checks that actual is exactly what w has to receive through revision, and advances w.
func (m *model) expectEvents(w *modelWatch, revision int64, actual []*mvccpb.Event) {
	if revision+1 < w.resumeRevision {
		m.t.Fatalf("response at revision %d moves resumeRevision %d back", revision, w.resumeRevision)
	}
	var expected []*mvccpb.Event
	for _, event := range m.events {
		isFiltered := slices.Contains(w.request.Filters, pb.WatchCreateRequest_FilterType(event.Type))
		if event.Kv.ModRevision >= w.resumeRevision && event.Kv.ModRevision <= revision && isKeyInRange(event.Kv.Key, w.request) && !isFiltered {
			// A watcher that is behind at a compaction gets that revision's events without prev_kv, as in etcd.
			mayOmitPrevious := slices.Contains(m.compactRevisions, event.Kv.ModRevision)
			if !w.request.PrevKv || mayOmitPrevious && len(expected) < len(actual) && actual[len(expected)].PrevKv == nil {
				event = &mvccpb.Event{Type: event.Type, Kv: event.Kv}
			}
			expected = append(expected, event)
		}
	}
	if !slices.EqualFunc(actual, expected, func(left, right *mvccpb.Event) bool { return proto.Equal(left, right) }) {
		m.t.Fatalf("watch %v, revisions %d to %d: received %.1000v, expected %.1000v", w.request, w.resumeRevision, revision, actual, expected)
	}
	w.resumeRevision = revision + 1
}

func (m *model) checkResponse(s *modelStream, response *pb.WatchResponse) {
	w, revision := s.watches[response.WatchId], response.Header.Revision
	switch {
	case revision > m.store.GetRevision():
		m.t.Fatalf("response %v is ahead of the store", response)
	case response.Created:
		request := s.creating[0]
		s.creating = s.creating[1:]
		if isEmpty := len(request.RangeEnd) > 0 && !isKeyInRange(request.Key, request); isEmpty != response.Canceled || w != nil {
			m.t.Fatalf("request %v was answered with %v", request, response)
		}
		if !response.Canceled {
			s.watches[response.WatchId] = &modelWatch{request: request, resumeRevision: request.StartRevision}
			if request.StartRevision == 0 {
				s.watches[response.WatchId].resumeRevision = revision + 1
			}
		}
	case response.WatchId == InvalidWatchID:
		for _, w := range s.watches {
			m.expectEvents(w, revision, nil)
		}
	case w == nil:
		m.t.Fatalf("response %v addresses no watch", response)
	case response.Canceled:
		if response.CompactRevision > m.store.GetCompactRevision() {
			if !s.wasFull {
				m.t.Fatalf("a writable stream received the resync %v", response)
			}
			m.expectEvents(w, response.CompactRevision-1, nil)
		} else if response.CompactRevision > 0 && response.CompactRevision <= w.resumeRevision && !s.wasFull {
			m.t.Fatalf("watch at revision %d received %v", w.resumeRevision, response)
		}
		delete(s.watches, response.WatchId)
	case len(response.Events) == 0 || s.feedMode != "":
		m.expectEvents(w, revision, response.Events)
	default:
		m.expectEvents(w, response.Events[len(response.Events)-1].Kv.ModRevision, response.Events)
	}
}

func (m *model) checkResponses() {
	for _, s := range m.streams {
		for _, response := range s.takeResponses() {
			m.checkResponse(s, response)
		}
	}
}

func (m *model) writeKeys(t *rapid.T) {
	value := make([]byte, rapid.SampledFrom([]int{0, 3, 3, 3, 600, maxResponseBytes / 2}).Draw(t, "valueSize"))
	revision := m.store.GetRevision() + 1
	transaction := m.store.Begin()
	for _, key := range rapid.SliceOfNDistinct(modelKeys, 1, 3, rapid.ID).Draw(t, "keys") {
		previous := m.current[key]
		event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision}, PrevKv: previous}
		if previous != nil && rapid.Bool().Draw(t, "isDelete") {
			transaction.DeleteRange([]byte(key), nil, func(mvcc.KeyValue) {})
			event.Type = mvccpb.Event_DELETE
			delete(m.current, key)
		} else {
			transaction.Put([]byte(key), value, 0)
			event.Kv.Value, event.Kv.Version, event.Kv.CreateRevision = value, previous.GetVersion()+1, revision
			if previous != nil {
				event.Kv.CreateRevision = previous.CreateRevision
			}
			m.current[key] = event.Kv
		}
		m.events = append(m.events, event)
	}
	transaction.Commit()
	m.source.NotifyApplied()
}

func (m *model) createWatch(t *rapid.T) {
	request := &Request{
		Key:            []byte(modelKeys.Draw(t, "key")),
		RangeEnd:       []byte(modelEnds.Draw(t, "end")),
		PrevKv:         rapid.Bool().Draw(t, "prevKV"),
		ProgressNotify: rapid.Bool().Draw(t, "progressNotify"),
		Filters:        rapid.SampledFrom([][]pb.WatchCreateRequest_FilterType{nil, nil, {0}, {1}}).Draw(t, "filters"),
	}
	if rapid.Bool().Draw(t, "hasStartRevision") {
		request.StartRevision = rapid.Int64Range(1, m.store.GetRevision()+3).Draw(t, "startRevision")
	}
	s := m.drawStream(t)
	s.creating = append(s.creating, request)
	s.createWatch(request)
}

func (m *model) drawStream(t *rapid.T) *modelStream {
	return m.streams[rapid.IntRange(0, len(m.streams)-1).Draw(t, "stream")]
}

func (m *model) releaseBarrier(t *rapid.T) {
	if len(m.barriers) > 0 {
		index := rapid.IntRange(0, len(m.barriers)-1).Draw(t, "barrier")
		m.barriers[index](nil)
		m.barriers = slices.Delete(m.barriers, index, index+1)
	}
}

func TestRandomSchedulesDeliverEveryEventOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := Options{StallTimeout: 2 * time.Second, ProgressInterval: 100 * time.Millisecond, IntervalPerWatcher: 4 * time.Millisecond, MaxInterval: 25 * time.Millisecond}
		options.SweepTimePerWatcher = time.Duration(rapid.IntRange(0, 3).Draw(t, "sweepMilliseconds")) * time.Millisecond
		m := &model{harness: newHarness(t, options), current: map[string]*mvccpb.KeyValue{}}
		m.holdsBarriers = rapid.Bool().Draw(t, "holdsBarriers")
		for _, feedMode := range []string{"", "", wire.FeedCompressed} {
			m.streams = append(m.streams, &modelStream{fakeStream: m.openStream(feedMode), watches: map[int64]*modelWatch{}})
		}
		runRound := func(t *rapid.T) {
			m.runRound(time.Duration(rapid.SampledFrom([]int{0, 0, 1, 1, 5, 60, 1100}).Draw(t, "elapsed")) * time.Millisecond)
			m.checkResponses()
		}
		actions := []func(*rapid.T){
			m.writeKeys, m.writeKeys, m.writeKeys, m.writeKeys, runRound, runRound, runRound, runRound,
			m.createWatch, m.createWatch, m.releaseBarrier, m.releaseBarrier,
			func(t *rapid.T) { m.drawStream(t).cancelWatch(rapid.Int64Range(0, 8).Draw(t, "watchID")) },
			func(t *rapid.T) { m.drawStream(t).requestProgress() },
			func(t *rapid.T) {
				s := m.drawStream(t)
				s.wasFull = true
				s.setFull(!s.isFull)
			},
			func(t *rapid.T) {
				if revision := m.store.GetRevision() - rapid.Int64Range(0, 30).Draw(t, "retained"); revision > m.store.GetCompactRevision() {
					m.compactStore(revision)
					m.compactRevisions = append(m.compactRevisions, revision)
				}
			},
		}
		for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(actions)-1), 100, 300).Draw(t, "actions") {
			actions[index](t)
		}

		for _, done := range m.barriers {
			done(nil)
		}
		m.holdsBarriers = false
		for _, s := range m.streams {
			s.setFull(false)
		}
		m.runUntilIdle()
		m.checkResponses()
		for _, s := range m.streams {
			if len(s.creating) > 0 {
				t.Fatalf("%d create requests were not answered", len(s.creating))
			}
			for _, w := range s.watches {
				m.expectEvents(w, max(m.store.GetRevision(), w.resumeRevision-1), nil)
			}
			s.receiver.HandleClose(nil, nil)
		}
		m.runUntilIdle()
		if statistics := m.hub.GetStatistics(); statistics.StreamCount != 0 || statistics.WatcherCount != 0 || len(m.hub.feeds) != 0 {
			t.Fatalf("state remains after all streams closed: %+v", statistics)
		}
	})
}

func TestRangeIndexAgreesWithLinearSearch(t *testing.T) {
	keys := rapid.StringMatching("[a-d]{1,3}")
	rapid.Check(t, func(t *rapid.T) {
		var index rangeIndex
		var groups []*group
		for range 200 {
			if len(groups) > 0 && rapid.IntRange(0, 2).Draw(t, "operation") == 0 {
				removed := groups[rapid.IntRange(0, len(groups)-1).Draw(t, "removed")]
				index.removeGroup(removed)
				groups = deleteGroup(groups, removed)
			} else {
				groups = append(groups, &group{selector: selector{key: keys.Draw(t, "key"), end: rapid.OneOf(keys, modelEnds).Draw(t, "end")}})
				index.insertGroup(groups[len(groups)-1])
			}
			key := []byte(keys.Draw(t, "probe"))
			matches, expectedCount := index.appendMatches(nil, key), 0
			for _, g := range groups {
				if isKeyInRange(key, &Request{Key: []byte(g.key), RangeEnd: []byte(g.end)}) {
					expectedCount++
					if !slices.Contains(matches, g) {
						t.Fatalf("key %q does not match [%q, %q)", key, g.key, g.end)
					}
				}
			}
			if len(matches) != expectedCount {
				t.Fatalf("key %q has %d matches, expected %d", key, len(matches), expectedCount)
			}
		}
	})
}

func TestIndexFindsOverlappingRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, end := modelKeys.Draw(t, "key"), modelEnds.Filter(func(end string) bool { return end != "" }).Draw(t, "end")
		deleted := &Request{Key: []byte(key), RangeEnd: []byte(end)}
		if !isKeyInRange(deleted.Key, deleted) {
			return
		}
		var index rangeIndex
		isExpected := false
		for range rapid.IntRange(0, 6).Draw(t, "groupCount") {
			watched := &Request{Key: []byte(modelKeys.Draw(t, "watchedKey")), RangeEnd: []byte(modelEnds.Draw(t, "watchedEnd"))}
			if isKeyInRange(watched.Key, watched) {
				index.insertGroup(&group{selector: newSelector(watched, feedNone)})
				isExpected = isExpected || isKeyInRange(watched.Key, deleted) || isKeyInRange(deleted.Key, watched)
			}
		}
		if actual := index.overlapsRange(key, end); actual != isExpected {
			t.Fatalf("overlapsRange is %t, expected %t", actual, isExpected)
		}
	})
}
