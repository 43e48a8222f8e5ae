package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
)

// openWatch returns a stream with one created watch.
func (h *harness) openWatch(request *createMessage) *fakeStream {
	h.t.Helper()
	s := h.openStream()
	s.createWatch(request)
	s.expectResponses(1)
	return s
}

func TestCreateAssignsIDsAndRefusesInvalidRequests(t *testing.T) {
	limits := GetDefaultLimits(budget.DefaultLimitBytes)
	limits.WatchesPerConnection = 3
	h := newHarness(t, Options{Limits: limits})
	h.forbiddenKey = "secret"
	s := h.openStream()
	for _, test := range []struct {
		request        *createMessage
		expectedID     int64
		expectedReason string
	}{
		{&createMessage{WatchId: 1}, 1, ""},
		{&createMessage{}, 0, ""},
		{&createMessage{WatchId: 1}, -1, string(errDuplicateWatchID)},
		{&createMessage{Key: []byte("b"), RangeEnd: []byte("b")}, -1, string(errEmptyRange)},
		{&createMessage{StartRevision: -1}, -1, rpctypes.ErrCompacted.Error()},
		{&createMessage{Key: []byte("secret")}, -1, rpctypes.ErrGRPCPermissionDenied.Error()},
		{&createMessage{}, 2, ""},
		{&createMessage{}, -1, "etcdserver: too many requests: the limit of 3 watches per connection is reached"},
	} {
		s.createWatch(test.request)
		response := s.expectResponses(1)[0]
		if !response.Created || response.WatchId != test.expectedID || response.CancelReason != test.expectedReason || response.Canceled != (test.expectedID < 0) {
			t.Errorf("request %v: received %v, expected ID %d and reason %q", test.request, response, test.expectedID, test.expectedReason)
		}
	}
	s.cancelWatch(7)
	s.cancelWatch(2)
	if response := s.expectResponses(1)[0]; !response.Canceled || response.WatchId != 2 {
		t.Errorf("received %v, expected the cancellation of watch 2", response)
	}
}

func TestWatchFromRevisionZeroStartsAfterBarrier(t *testing.T) {
	h := newHarness(t, Options{})
	h.holdsBarriers = true
	s := h.openStream()
	s.createWatch(&createMessage{Key: []byte("a")})
	s.expectResponses(0)
	revision := h.putKeys(nil, "a")
	h.barriers[0]()
	if response := s.expectResponses(1)[0]; response.Header.Revision != revision {
		t.Fatalf("received %v, expected revision %d", response, revision)
	}
}

func TestCompactionAtCurrentRevisionKeepsLiveWatcher(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&createMessage{Key: []byte("a")})
	h.putKeys(nil, "a")
	h.putKeys(nil, "a")
	h.compactStore(h.putKeys(nil, "a"))
	if response := s.expectResponses(1)[0]; len(response.Events) != 3 {
		t.Fatalf("received %v, expected 3 events", response)
	}
	s.createWatch(&createMessage{Key: []byte("a"), StartRevision: 3})
	if response := s.expectResponses(2)[1]; !response.Canceled || response.CompactRevision != 4 {
		t.Fatalf("received %v, expected compact_revision 4", response)
	}
}

func TestSnapshotInstallationCutsOffOnlyWatchersWithGap(t *testing.T) {
	h, leader := newHarness(t, Options{}), newHarness(t, Options{})
	behind := h.openWatch(&createMessage{Key: []byte("a")})
	ahead := h.openWatch(&createMessage{Key: []byte("a"), StartRevision: 9})
	for range 10 {
		leader.putKeys(nil, "a")
	}
	leader.compactStore(8)
	if err := h.store.Restore(leader.store.Capture().BuildImage(), nil); err != nil {
		t.Fatal(err)
	}
	h.hub.NotifyChange(nil)
	if response := behind.expectResponses(1)[0]; response.CompactRevision != 8 {
		t.Errorf("received %v, expected compact_revision 8", response)
	}
	if response := ahead.expectResponses(1)[0]; len(response.Events) != 3 {
		t.Errorf("received %v, expected revisions 9 to 11", response)
	}
}

func TestStalledStreamIsCutOffWithResync(t *testing.T) {
	h := newHarness(t, Options{})
	stalled, healthy := h.openWatch(&createMessage{Key: []byte("a")}), h.openWatch(&createMessage{Key: []byte("a")})
	stalled.setFull(true)
	h.putKeys(nil, "b")
	firstRevision := h.putKeys(nil, "a")
	healthy.expectResponses(1)
	h.advanceTime(DefaultStallTimeout - time.Second)
	stalled.expectResponses(0)
	h.advanceTime(time.Second)
	if response := stalled.expectResponses(1)[0]; !response.Canceled || response.CompactRevision != firstRevision || !strings.Contains(response.CancelReason, "resync") {
		t.Fatalf("received %v, expected a resync at revision %d", response, firstRevision)
	}
}

func TestProgressRequestWaitsForLaggingWatcher(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&createMessage{Key: []byte("idle")})
	for range 10_000 {
		h.putKeys(nil, "other")
	}
	revision := h.putKeys(nil, "a")
	s.createWatch(&createMessage{Key: []byte("a"), StartRevision: 1})
	h.advanceTime(0)
	s.requestProgress()
	responses := s.expectResponses(3)
	if progress := responses[2]; len(responses[1].Events) != 1 || progress.WatchId != InvalidWatchID || progress.Header.Revision != revision {
		t.Fatalf("received %v, expected an event and then progress at revision %d", responses, revision)
	}
	s.createWatch(&createMessage{StartRevision: revision + 2})
	s.requestProgress()
	s.expectResponses(1)
}

func (s *fakeStream) expectProgress(responseCount int, revision int64) {
	s.harness.t.Helper()
	responses := s.expectResponses(responseCount)
	if last := responses[responseCount-1]; last.WatchId != InvalidWatchID || last.Header.Revision != revision {
		s.harness.t.Fatalf("received %v, expected a final progress response at revision %d", responses, revision)
	}
}

func TestProgressRequestWaitsForStartRevision(t *testing.T) {
	h := newHarness(t, Options{})
	revision := h.putKeys(nil, "other")
	var streams []*fakeStream
	for _, distance := range []int64{2, 3, 1000} {
		s := h.openWatch(&createMessage{Key: []byte("a")})
		s.createWatch(&createMessage{Key: []byte("a"), WatchId: 7, StartRevision: revision + distance})
		s.requestProgress()
		s.expectResponses(1)
		streams = append(streams, s)
	}
	streams[0].expectProgress(1, h.putKeys(nil, "other"))
	streams[1].expectResponses(0)
	streams[1].expectProgress(2, h.putKeys(nil, "a"))
	streams[0].expectResponses(2)
	streams[2].expectResponses(1)
	streams[2].cancelWatch(7)
	streams[2].expectProgress(2, revision+2)
}

func TestProgressNoticeIsSentOnlyWhileIdle(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&createMessage{Key: []byte("a"), ProgressNotify: true})
	h.putKeys(nil, "a")
	revision := h.putKeys(nil, "b")
	s.expectResponses(1)
	h.advanceTime(DefaultProgressInterval)
	s.expectResponses(0)
	h.advanceTime(DefaultProgressInterval)
	if response := s.expectResponses(1)[0]; response.Header.Revision != revision || response.WatchId != 0 {
		t.Fatalf("received %v, expected a notice at revision %d", response, revision)
	}
}

func TestLargeRevisionIsFragmentedOnlyOnRequest(t *testing.T) {
	h := newHarness(t, Options{})
	whole := h.openWatch(&createMessage{RangeEnd: []byte(unboundedEnd)})
	fragmented := h.openWatch(&createMessage{RangeEnd: []byte(unboundedEnd), Fragment: true})
	h.putKeys(make([]byte, h.hub.options.Limits.FragmentBytes/3), "a", "b", "c", "d", "e")
	if response := whole.expectResponses(1)[0]; len(response.Events) != 5 || response.Fragment {
		t.Errorf("received %d events with fragment %v, expected 5 in one response", len(response.Events), response.Fragment)
	}
	var keys string
	for index, response := range fragmented.expectResponses(3) {
		if response.Fragment != (index < 2) {
			t.Errorf("response %d has fragment %v", index, response.Fragment)
		}
		for _, event := range response.Events {
			keys += string(event.Kv.Key)
		}
	}
	if keys != "abcde" {
		t.Errorf("fragments hold keys %q, expected abcde", keys)
	}
}

func TestUnavailableBackendEndsAndRefusesStreams(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&createMessage{})
	h.availabilityError = rpctypes.ErrGRPCUnhealthy
	h.hub.CheckAvailability()
	refused := h.openStream()
	h.runUntilIdle()
	for _, ended := range []*fakeStream{s, refused} {
		if !errors.Is(ended.finishErr, h.availabilityError) {
			t.Errorf("stream ended with %v, expected %v", ended.finishErr, h.availabilityError)
		}
	}
}

func TestRevokedPermissionEndsStreamBeforeLaterEvents(t *testing.T) {
	h := newHarness(t, Options{})
	revoked, permitted := h.openWatch(&createMessage{Key: []byte("a")}), h.openWatch(&createMessage{Key: []byte("b")})
	h.forbiddenKey, h.permissionVersion = "a", 1
	h.putKeys(nil, "a", "b")
	permitted.expectResponses(1)
	revoked.expectResponses(0)
	if !errors.Is(revoked.finishErr, ErrPermissionsChanged) {
		t.Fatalf("stream ended with %v, expected %v", revoked.finishErr, ErrPermissionsChanged)
	}
}

func TestUnreadResponsesPauseRequests(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openStream()
	s.setFull(true)
	const requestCount = maxQueuedRequestBytes/requestOverheadBytes + 1
	for range requestCount {
		s.createWatch(&createMessage{})
	}
	if s.expectResponses(0); !s.isPaused {
		t.Fatal("stream is not paused")
	}
	s.setFull(false)
	if s.expectResponses(requestCount); s.isPaused {
		t.Fatal("stream is still paused")
	}
}

func TestRoundsArePacedOnlyUnderLoad(t *testing.T) {
	for _, interval := range []time.Duration{20 * time.Microsecond, 100 * time.Microsecond} {
		t.Run(interval.String(), func(t *testing.T) { checkRoundPacing(t, interval) })
	}
}

func checkRoundPacing(t *testing.T, highRateInterval time.Duration) {
	h := newHarness(t, Options{})
	s := h.openWatch(&createMessage{Key: []byte("a")})
	countWrites := func(interval time.Duration) int {
		s.writeCount = 0
		for range 5000 {
			h.putKeys(nil, "a")
			h.advanceTime(interval)
		}
		return s.writeCount
	}
	if writeCount := countWrites(time.Millisecond); writeCount != 5000 {
		t.Errorf("5000 events at a low rate took %d writes, expected one each", writeCount)
	}
	if writeCount := countWrites(highRateInterval); writeCount > 4000 {
		t.Errorf("5000 events at a high rate took %d writes, expected fewer", writeCount)
	}
	h.runUntilIdle()
	eventCount := 0
	for _, response := range s.takeResponses() {
		eventCount += len(response.Events)
	}
	if eventCount != 10000 {
		t.Errorf("received %d events, expected 10000", eventCount)
	}
}

func TestResyncRevisionIsNotBelowReportedProgress(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&createMessage{Key: []byte("a")})
	h.putKeys(nil, "a")
	h.advanceTime(0)
	h.putKeys(nil, "a")
	h.putKeys(nil, "b")
	s.requestProgress()
	h.advanceTime(0)
	h.putKeys(nil, "b")
	s.requestProgress()
	h.advanceTime(0)
	s.setFull(true)
	undeliveredRevision := h.putKeys(nil, "a")
	h.advanceTime(time.Hour)
	h.advanceTime(DefaultStallTimeout)
	responses := s.takeResponses()
	if last := responses[len(responses)-1]; !last.Canceled || last.CompactRevision != undeliveredRevision {
		t.Fatalf("received %v, expected a resync at revision %d", responses, undeliveredRevision)
	}
}

func TestClosedStreamsShareTheCostOfOneQuantum(t *testing.T) {
	const streamCount, watchesPerStream, maxRemovedCount = 100, 600, 4000
	h := newHarness(t, Options{})
	var streams []*fakeStream
	for range streamCount {
		opened := h.openStream()
		for index := range watchesPerStream {
			opened.createWatch(&createMessage{Key: fmt.Append(nil, index)})
		}
		streams = append(streams, opened)
	}
	for _, opened := range streams {
		for len(opened.flushed) < watchesPerStream {
			h.runUntilIdle()
		}
	}
	for _, opened := range streams {
		opened.receiver.HandleClose(nil, nil)
	}
	for previousCount := streamCount * watchesPerStream; previousCount > 0; h.tasks, previousCount = h.tasks[1:], h.hub.limiter.totalCount {
		h.tasks[0].RunFlush(&rpc.FlushQueue{})
		if removedCount := previousCount - h.hub.limiter.totalCount; removedCount > maxRemovedCount {
			t.Fatalf("one quantum removed %d watches, expected at most %d", removedCount, maxRemovedCount)
		}
	}
}
