package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/mvcc"
)

// openWatch returns a stream with one created watch.
func (h *harness) openWatch(request *Request) *fakeStream {
	h.t.Helper()
	s := h.openStream("")
	s.createWatch(request)
	s.expectResponses(1)
	return s
}

func TestCreateAssignsIDsAndRefusesInvalidRequests(t *testing.T) {
	h := newHarness(t, Options{MaxWatchersPerStream: 3})
	h.forbiddenKey = "secret"
	s := h.openStream("")
	for _, test := range []struct {
		request        *Request
		expectedID     int64
		expectedReason string
	}{
		{&Request{WatchId: 1}, 1, ""},
		{&Request{}, 0, ""},
		{&Request{WatchId: 1}, -1, string(errDuplicateWatchID)},
		{&Request{Key: []byte("b"), RangeEnd: []byte("b")}, -1, string(errEmptyRange)},
		{&Request{StartRevision: -1}, -1, rpctypes.ErrCompacted.Error()},
		{&Request{Key: []byte("secret")}, -1, rpctypes.ErrGRPCPermissionDenied.Error()},
		{&Request{}, 2, ""},
		{&Request{}, -1, rpctypes.ErrGRPCRequestTooManyRequests.Error()},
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
	s := h.openStream("")
	s.createWatch(&Request{Key: []byte("a")})
	s.expectResponses(0)
	revision := h.putKeys(nil, "a")
	h.barriers[0](nil)
	if response := s.expectResponses(1)[0]; response.Header.Revision != revision {
		t.Fatalf("received %v, expected revision %d", response, revision)
	}
}

func TestCompactionAtCurrentRevisionKeepsLiveWatcher(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&Request{Key: []byte("a")})
	h.putKeys(nil, "a")
	h.putKeys(nil, "a")
	h.compactStore(h.putKeys(nil, "a"))
	if response := s.expectResponses(1)[0]; len(response.Events) != 3 {
		t.Fatalf("received %v, expected 3 events", response)
	}
	s.createWatch(&Request{Key: []byte("a"), StartRevision: 3})
	if response := s.expectResponses(2)[1]; !response.Canceled || response.CompactRevision != 4 {
		t.Fatalf("received %v, expected compact_revision 4", response)
	}
}

func TestSnapshotInstallationCutsOffOnlyWatchersWithGap(t *testing.T) {
	h, leader := newHarness(t, Options{}), newHarness(t, Options{})
	behind := h.openWatch(&Request{Key: []byte("a")})
	ahead := h.openWatch(&Request{Key: []byte("a"), StartRevision: 9})
	for range 10 {
		leader.putKeys(nil, "a")
	}
	leader.compactStore(8)
	if err := h.store.Restore(leader.store.Capture().BuildImage(), nil); err != nil {
		t.Fatal(err)
	}
	h.source.NotifyApplied()
	if response := behind.expectResponses(1)[0]; response.CompactRevision != 8 {
		t.Errorf("received %v, expected compact_revision 8", response)
	}
	if response := ahead.expectResponses(1)[0]; len(response.Events) != 3 {
		t.Errorf("received %v, expected revisions 9 to 11", response)
	}
}

func TestStalledStreamIsCutOffWithResync(t *testing.T) {
	h := newHarness(t, Options{})
	stalled, healthy := h.openWatch(&Request{Key: []byte("a")}), h.openWatch(&Request{Key: []byte("a")})
	stalled.setFull(true)
	h.putKeys(nil, "b")
	firstRevision := h.putKeys(nil, "a")
	healthy.expectResponses(1)
	h.runRound(DefaultStallTimeout - time.Second)
	stalled.expectResponses(0)
	h.runRound(time.Second)
	if response := stalled.expectResponses(1)[0]; !response.Canceled || response.CompactRevision != firstRevision || !strings.Contains(response.CancelReason, "resync") {
		t.Fatalf("received %v, expected a resync at revision %d", response, firstRevision)
	}
}

func TestProgressRequestWaitsForLaggingWatcher(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&Request{Key: []byte("idle")})
	for range 3 * maxScanEvents {
		h.putKeys(nil, "other")
	}
	revision := h.putKeys(nil, "a")
	s.createWatch(&Request{Key: []byte("a"), StartRevision: 1})
	h.runRound(0)
	s.requestProgress()
	responses := s.expectResponses(3)
	if progress := responses[2]; len(responses[1].Events) != 1 || progress.WatchId != InvalidWatchID || progress.Header.Revision != revision {
		t.Fatalf("received %v, expected an event and then progress at revision %d", responses, revision)
	}
	s.createWatch(&Request{StartRevision: revision + 2})
	s.requestProgress()
	s.expectResponses(1)
}

func TestProgressNoticeIsSentOnlyWhileIdle(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openWatch(&Request{Key: []byte("a"), ProgressNotify: true})
	h.putKeys(nil, "a")
	revision := h.putKeys(nil, "b")
	s.expectResponses(1)
	h.runRound(DefaultProgressInterval)
	s.expectResponses(0)
	h.runRound(DefaultProgressInterval)
	if response := s.expectResponses(1)[0]; response.Header.Revision != revision || response.WatchId != 0 {
		t.Fatalf("received %v, expected a notice at revision %d", response, revision)
	}
}

func TestLargeRevisionIsFragmentedOnlyOnRequest(t *testing.T) {
	h := newHarness(t, Options{})
	whole := h.openWatch(&Request{RangeEnd: []byte(unboundedEnd)})
	fragmented := h.openWatch(&Request{RangeEnd: []byte(unboundedEnd), Fragment: true})
	h.putKeys(make([]byte, maxFragmentBytes/3), "a", "b", "c", "d", "e")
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
	s := h.openWatch(&Request{})
	h.availabilityError = rpctypes.ErrGRPCUnhealthy
	h.runRound(DefaultCheckInterval)
	for _, ended := range []*fakeStream{s, h.openStream("")} {
		if !errors.Is(ended.finishErr, h.availabilityError) {
			t.Errorf("stream ended with %v, expected %v", ended.finishErr, h.availabilityError)
		}
	}
}

func TestRevokedPermissionEndsStreamBeforeLaterEvents(t *testing.T) {
	h := newHarness(t, Options{})
	revoked, permitted := h.openWatch(&Request{Key: []byte("a")}), h.openWatch(&Request{Key: []byte("b")})
	h.forbiddenKey, h.permissionVersion = "a", 1
	h.putKeys(nil, "a", "b")
	permitted.expectResponses(1)
	revoked.expectResponses(0)
	if !errors.Is(revoked.finishErr, errPermissionsChanged) {
		t.Fatalf("stream ended with %v, expected %v", revoked.finishErr, errPermissionsChanged)
	}
}

func TestUnreadResponsesPauseRequests(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.openStream("")
	s.setFull(true)
	const requestCount = maxQueuedRequestBytes/requestOverheadBytes + 1
	for range requestCount {
		s.createWatch(&Request{})
	}
	if s.expectResponses(0); !s.isPaused {
		t.Fatal("stream is not paused")
	}
	s.setFull(false)
	if s.expectResponses(requestCount); s.isPaused {
		t.Fatal("stream is still paused")
	}
}

func TestFlushIsDeferredOnlyUnderLoad(t *testing.T) {
	h := newHarness(t, Options{FlushDelay: 10 * time.Millisecond})
	s := h.openWatch(&Request{Key: []byte("a")})
	countWrites := func(interval time.Duration) int {
		s.writeCount = 0
		for range 5000 {
			h.putKeys(nil, "a")
			h.runRound(interval)
		}
		return s.writeCount
	}
	if writeCount := countWrites(time.Millisecond); writeCount != 5000 {
		t.Errorf("5000 events at a low rate took %d writes, expected one each", writeCount)
	}
	if writeCount := countWrites(20 * time.Microsecond); writeCount > 4000 {
		t.Errorf("5000 events at a high rate took %d writes, expected fewer", writeCount)
	}
	s.expectResponses(10000)
}

// countingSource counts the events that the Hub reads.
type countingSource struct {
	Source
	eventCount int
}

func (s *countingSource) ReadHistory(fromRevision, toRevision int64, filter mvcc.RangeFilter, visit func(*mvcc.Event) bool) (int64, error) {
	return s.Source.ReadHistory(fromRevision, toRevision, filter, func(event *mvcc.Event) bool {
		s.eventCount++
		return visit(event)
	})
}

type countingSession struct {
	*harness
	source countingSource
}

func (s *countingSession) OpenSource(*Request) (Source, int64) {
	source, revision := s.harness.source.Open()
	s.source.Source = source
	return &s.source, revision
}

func TestCatchUpSharesOneScanBetweenRanges(t *testing.T) {
	const keyCount, eventCount = 500, 10 * maxScanEvents
	h := newHarness(t, Options{})
	for index := range eventCount {
		h.putKeys(nil, fmt.Sprint(index%keyCount))
	}
	session := &countingSession{harness: h}
	s := h.openStream("")
	s.receiver.(*stream).session = session
	expectedCount := 0
	for index := range keyCount {
		skippedCount := index * 7919 % (eventCount / keyCount)
		s.createWatch(&Request{Key: fmt.Append(nil, index), StartRevision: int64(2 + skippedCount*keyCount)})
		expectedCount += (eventCount-index+keyCount-1)/keyCount - skippedCount
	}
	h.runUntilIdle()
	receivedCount := 0
	for _, response := range s.takeResponses() {
		receivedCount += len(response.Events)
	}
	if receivedCount != expectedCount {
		t.Errorf("received %d events, expected %d", receivedCount, expectedCount)
	}
	if session.source.eventCount > 3*eventCount {
		t.Errorf("read %d events for a history of %d", session.source.eventCount, eventCount)
	}
}

func TestResyncRevisionIsNotBelowReportedProgress(t *testing.T) {
	h := newHarness(t, Options{IntervalPerWatcher: time.Hour, MaxInterval: time.Hour})
	s := h.openWatch(&Request{Key: []byte("a")})
	h.putKeys(nil, "a")
	h.runRound(0)
	// The group holds the next event, which a progress request sends ahead to this watcher.
	h.putKeys(nil, "a")
	h.putKeys(nil, "b")
	s.requestProgress()
	h.runRound(0)
	h.putKeys(nil, "b")
	s.requestProgress()
	h.runRound(0)
	s.setFull(true)
	undeliveredRevision := h.putKeys(nil, "a")
	h.runRound(time.Hour)
	h.runRound(DefaultStallTimeout)
	responses := s.takeResponses()
	if last := responses[len(responses)-1]; !last.Canceled || last.CompactRevision != undeliveredRevision {
		t.Fatalf("received %v, expected a resync at revision %d", responses, undeliveredRevision)
	}
}
