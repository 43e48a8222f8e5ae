package watch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"quorate/internal/kv"
	"quorate/internal/transport/rpc"
)

// costCountingBackend sums Page.Cost over the pages that its only Reader returns.
type costCountingBackend struct {
	*harness
	Reader
	totalCost int
}

func (b *costCountingBackend) OpenReader() Reader {
	b.Reader = b.harness.OpenReader()
	return b
}

func (b *costCountingBackend) ReadPage(flushQueue *rpc.FlushQueue, query PageQuery, toRevision int64, waiter PageWaiter) (page *Page, isLoading bool) {
	if page, isLoading = b.Reader.ReadPage(flushQueue, query, toRevision, waiter); page != nil {
		b.totalCost += page.Cost
	}
	return page, isLoading
}

// smallWindowStream accepts windowBytes at a time, like one of many streams on a connection of etcd's Go client.
type smallWindowStream struct {
	*fakeStream
	windowBytes int
}

func (s *smallWindowStream) GetWritableBytes() int { return s.windowBytes }

func TestLaggingWatchersWithSmallWindowsSharePages(t *testing.T) {
	checkPageSharing(t, Options{}, 7)
}

func TestWatchersSpreadBeyondPageCacheSharePages(t *testing.T) {
	// The cache has 512 KiB, and the start revisions span about twice that.
	checkPageSharing(t, Options{Limits: GetDefaultLimits(16 << 20)}, 900)
}

// checkPageSharing lets streams catch up from start revisions that are revisionDistance apart.
func checkPageSharing(t *testing.T, options Options, revisionDistance int) {
	const streamCount, eventCount, maxReadsPerEvent = 20, 20_000, 10
	h := newHarness(t, options)
	backend := &costCountingBackend{harness: h}
	h.hub = NewHub(backend, h.hub.options)
	var lastRevision int64
	for index := range eventCount {
		lastRevision = h.putKeys(make([]byte, 32), fmt.Sprintf("key/%d", index%100))
	}
	streamsByStartRevision := map[int64]*fakeStream{}
	for index := range streamCount {
		s, startRevision := &fakeStream{harness: h}, lastRevision-eventCount+1+int64(revisionDistance*index)
		s.receiver = h.hub.AcceptWatchStream(nil, &smallWindowStream{s, 2048 + 100*index})
		s.createWatch(&createMessage{Key: []byte("key/"), RangeEnd: []byte("key0"), StartRevision: startRevision})
		streamsByStartRevision[startRevision] = s
	}
	h.runUntilIdle()
	for nextRevision, s := range streamsByStartRevision {
		for _, response := range s.takeResponses() {
			for _, event := range response.Events {
				if event.Kv.ModRevision != nextRevision {
					t.Fatalf("received revision %d, expected %d", event.Kv.ModRevision, nextRevision)
				}
				nextRevision++
			}
		}
		if nextRevision != lastRevision+1 {
			t.Fatalf("the last received revision is %d, expected %d", nextRevision-1, lastRevision)
		}
	}
	if backend.totalCost > maxReadsPerEvent*eventCount {
		t.Fatalf("%d streams read each event %d times from the store, expected at most %d", streamCount, backend.totalCost/eventCount, maxReadsPerEvent)
	}
}

func TestSuffixOfCachedPageEqualsPageFromStore(t *testing.T) {
	limits := GetDefaultLimits(1 << 20)
	limits.PageBytes, limits.HeldBytes = 8<<10, 64<<10
	h, random := newHarness(t, Options{Limits: limits}), rand.New(rand.NewPCG(1, 2))
	var lastRevision int64
	for range 1000 {
		// Some revisions match no selector, and a few exceed a page.
		keys := make([]string, 1+random.IntN(4)+100*(random.IntN(50)/49))
		for index := range keys {
			keys[index] = fmt.Sprintf("%d/%d", random.IntN(3), index)
		}
		lastRevision = h.putKeys(make([]byte, random.IntN(200)), keys...)
	}
	reader := h.OpenReader()
	defer reader.Close()
	largeLimits := GetDefaultLimits(1 << 20)
	largeLimits.HeldBytes = 0
	uncachedReader := NewHub(nil, Options{Limits: largeLimits}).OpenStoreReader(h.store)
	defer uncachedReader.Close()

	var suffixCount int
	for range 5000 {
		selector := Selector{Key: "0", End: "2", HasPrevious: random.IntN(2) == 0}
		query := PageQuery{Selector: selector, From: kv.Position{Revision: 2 + random.Int64N(lastRevision-1)}, IsBulk: true}
		page, _ := reader.ReadPage(nil, query, lastRevision, nil)
		if page.parent == nil {
			continue
		}
		suffixCount++
		expected, _ := uncachedReader.ReadPage(nil, query, page.Next.Revision-1, nil)
		if page.Next != expected.Next || page.EventCount != expected.EventCount || !bytes.Equal(page.Events, expected.Events) {
			t.Fatalf("the suffix for %+v has %d events in %d bytes up to %v, expected %d in %d up to %v",
				query, page.EventCount, len(page.Events), page.Next, expected.EventCount, len(expected.Events), expected.Next)
		}
	}
	var indexedCount int
	for _, revisions := range h.hub.storePages.startRevisions {
		indexedCount += len(revisions)
	}
	if pageCount := len(h.hub.storePages.pages); suffixCount < 100 || indexedCount != pageCount {
		t.Fatalf("%d results were suffixes, expected at least 100; startRevisions has %d elements, expected %d", suffixCount, indexedCount, pageCount)
	}
}

func TestHeldSuffixesChargeTheirPageOnce(t *testing.T) {
	h := newHarness(t, Options{})
	for range 1000 {
		h.putKeys(make([]byte, 64), "key")
	}
	reader := h.OpenReader()
	defer reader.Close()
	readPage := func(revision int64) *Page {
		page, _ := reader.ReadPage(nil, PageQuery{Selector: Selector{Key: "key"}, From: kv.Position{Revision: revision}, IsBulk: true}, 1000, nil)
		return page
	}
	expectedBytes, owner := len(readPage(2).Events), h.hub.findShard(h, true)
	first, second := owner.holdTransferPage(readPage(500)), owner.holdTransferPage(readPage(900))
	if owner.releaseTransferPage(first); owner.heldBytes != expectedBytes {
		t.Fatalf("heldBytes is %d, expected %d", owner.heldBytes, expectedBytes)
	}
	if owner.releaseTransferPage(second); owner.heldBytes != 0 || len(owner.heldPages) != 0 {
		t.Fatalf("heldBytes is %d for %d pages after the last release, expected 0", owner.heldBytes, len(owner.heldPages))
	}
}
