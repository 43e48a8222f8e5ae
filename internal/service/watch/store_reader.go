package watch

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// Compacted history stays readable for one to two retentionIntervals, so that a compaction at the current
	// revision cuts off no watcher that keeps up. It is released earlier if the history has grown by maxRetentionBytes, or by a smaller output budget.
	retentionInterval = time.Second
	maxRetentionBytes = 128 << 20
	// A page is cached if it fills 1/minCachedPageDivisor of Limits.PageBytes or costs minCachedPageCost.
	minCachedPageDivisor = 8
	minCachedPageCost    = 512
)

// storeReader is the Reader of a replica.
type storeReader struct {
	store  *mvcc.Store
	limits *Limits
	// All reads use view. nextView replaces it at rotationTime.
	view, nextView retainedView
	rotationTime   time.Duration
	retentionBytes int64

	history mvcc.HistoryReader
	cache   *PageCache
	page    Page
}

type retainedView struct {
	*mvcc.View
	// compactRevision and totalHistoryBytes are the store's at the time of opening.
	compactRevision, totalHistoryBytes int64
}

// OpenStoreReader implements Backend.OpenReader for a replica.
func (h *Hub) OpenStoreReader(store *mvcc.Store) Reader {
	r := &storeReader{store: store, limits: &h.options.Limits, cache: h.storePages, retentionBytes: int64(min(maxRetentionBytes, h.options.Budget.GetLimitBytes()))}
	r.view, _ = r.openView(0)
	r.nextView, _ = r.openView(0)
	return r
}

// openView cannot fail for revision 0, the current one.
func (r *storeReader) openView(revision int64) (opened retainedView, err error) {
	opened = retainedView{compactRevision: r.store.GetCompactRevision(), totalHistoryBytes: r.store.GetTotalHistoryBytes()}
	opened.View, err = r.store.OpenView(revision)
	return opened, err
}

// rotateViews does nothing if revision is compacted, so that the scan can still pass it.
func (r *storeReader) rotateViews(revision int64) {
	if opened, err := r.openView(revision); err == nil {
		r.view.Close()
		r.view, r.nextView = r.nextView, opened
	}
}

// resetViews releases all compacted history, and follows a snapshot installation.
func (r *storeReader) resetViews() {
	r.rotateViews(0)
	r.rotateViews(0)
}

func (r *storeReader) GetRevisions() (revision, compactRevision int64) {
	compactRevision = r.store.GetCompactRevision()
	return r.store.GetRevision(), compactRevision
}

func (*storeReader) IsReplaced() bool { return false }

func (r *storeReader) ScanEvents(fromRevision, toRevision int64, visitor Visitor) {
	skipDeletion := func(key, end []byte) bool {
		visitor.VisitGap(key, end)
		return false
	}
	visitEvent := func(event *kv.Event) bool { return visitor.VisitEvent(event, nil) }
	if r.view.ScanHistory(fromRevision, toRevision, skipDeletion, visitor.SelectKeys, visitEvent) != nil {
		r.resetViews()
		visitor.VisitGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
	}
}

func (r *storeReader) FindUnchangedRevision(key string, toRevision int64) int64 {
	view, err := r.store.OpenView(toRevision)
	if err != nil {
		return 0
	}
	defer view.Close()
	if keyValue, isFound := view.Get([]byte(key)); isFound {
		return keyValue.ModRevision + 1
	}
	return 0
}

func (r *storeReader) ReleaseHistory(now time.Duration, revision int64) (nextTime time.Duration) {
	compactRevision, totalBytes := r.store.GetCompactRevision(), r.store.GetTotalHistoryBytes()
	// Under heavy writes the views rotate early, so that a shard that keeps up needs no reset.
	if now >= r.rotationTime || totalBytes-r.nextView.totalHistoryBytes > r.retentionBytes/2 {
		r.rotationTime = now + retentionInterval
		r.rotateViews(revision)
	}
	if r.view.compactRevision != compactRevision && totalBytes-r.view.totalHistoryBytes > r.retentionBytes*3/2 {
		r.resetViews()
	}
	if r.view.compactRevision == compactRevision {
		return 0
	}
	return r.rotationTime
}

func (r *storeReader) ReadPage(_ *rpc.FlushQueue, query PageQuery, toRevision int64, _ PageWaiter) (page *Page, isLoading bool) {
	if page = r.cache.FindSuffix(query); page != nil {
		return page, false
	}
	switch err := r.buildPage(&query, toRevision); {
	case errors.Is(err, mvcc.ErrDeletionPending):
		return nil, false
	case err != nil && query.From.Revision < r.store.GetCompactRevision():
		return &Page{CompactRevision: r.store.GetCompactRevision()}, false
	case err != nil:
		r.resetViews()
		return nil, false
	}
	if len(r.page.Events) < r.limits.PageBytes/minCachedPageDivisor && r.page.Cost < minCachedPageCost {
		return &r.page, false
	}
	page = r.page.clonePage()
	page.checkpoints = slices.Clone(r.page.checkpoints)
	r.cache.AddPage(query, new(*page))
	page.Cost = r.page.Cost
	return page, false
}

func (p *Page) clonePage() *Page {
	return &Page{Events: bytes.Clone(p.Events), ByteCount: p.ByteCount, EventCount: p.EventCount, Next: p.Next}
}

// buildPage replaces r.page.
func (r *storeReader) buildPage(query *PageQuery, toRevision int64) error {
	page, maxBytes := &r.page, r.limits.PageBytes
	*page = Page{Events: page.Events[:0], IsTransient: true, checkpoints: page.checkpoints[:0]}
	if query.IsMeasurement {
		maxBytes = r.limits.FragmentBytes
	} else if !query.IsBulk {
		maxBytes /= smallPageDivisor
	}
	if query.IsMeasurement || query.From.EventIndex > 0 {
		toRevision = query.From.Revision
	}
	// complete is the part of the page before its last revision.
	var complete eventPrefix
	var endRevision int64
	next, err := r.history.ReadRange(r.view.View, []byte(query.Key), []byte(query.End), query.From, toRevision, func(event *kv.Event) bool {
		if query.ExcludesType(event) {
			return true
		}
		if event.ModRevision != complete.next.Revision {
			complete = eventPrefix{page.ByteCount, page.EventCount, kv.Position{Revision: event.ModRevision}}
			if isDivisible(*query) {
				page.addCheckpoint(complete, maxBytes)
			}
			if endRevision == 0 && query.IsBulk && page.ByteCount >= maxBytes/2 {
				endRevision = AlignRevision(query.From.Revision, event.ModRevision)
			}
			if endRevision != 0 && event.ModRevision >= endRevision {
				return false
			}
		}
		if query.OmitsContenderState {
			event.RemoveContenderState()
		}
		size := wire.GetEventSize(event, query.HasPrevious)
		if page.EventCount > 0 && page.ByteCount+size > maxBytes {
			return false
		}
		if page.ByteCount, page.EventCount = page.ByteCount+size, page.EventCount+1; !query.IsMeasurement {
			page.Events = wire.AppendEvent(page.Events, event, query.HasPrevious)
		}
		return true
	})
	if next.Revision > query.From.Revision {
		if next.EventIndex = 0; next == complete.next {
			page.Events, page.ByteCount, page.EventCount = page.Events[:complete.byteCount], complete.byteCount, complete.eventCount
		}
	}
	page.Next, page.Cost = next, r.history.Cost
	return err
}

// AlignRevision rounds revision up to a multiple of the lowest power of 2 that is at least its distance from fromRevision.
// Pages that end there make watchers with different cursors meet, after which they share cached pages.
func AlignRevision(fromRevision, revision int64) int64 {
	unit := int64(1) << bits.Len64(uint64(revision-fromRevision-1))
	return (revision + unit - 1) / unit * unit
}

func (r *storeReader) Close() {
	r.view.Close()
	r.nextView.Close()
}
