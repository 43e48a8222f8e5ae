package proxy

import (
	"slices"

	"quorate/internal/service/watch"
	"quorate/internal/transport/wire"
)

const (
	// maxPages and maxPageBytes bound the memory for history that was fetched again.
	maxPages     = 8
	maxPageBytes = 1 << 20
)

// backfillPool fetches the revisions that a watcher needs and that its source's recent segment
// does not hold. Each page has a short-lived upstream watch of its own, so catching up never
// delays the shared watch, and a watcher that has caught up costs nothing upstream.
type backfillPool struct {
	proxy *Proxy
	pages []*page
	// waitingSources have returned watch.ErrNotLoaded since the last call of wakeSources.
	waitingSources map[*rangeSource]struct{}
}

type page struct {
	segment
	pool   *backfillPool
	source *rangeSource
	// stream is nil once the page is loaded.
	stream *feedStream
	size   int
	// wasRead allows eviction. isUnused is set by each periodic task and cleared by each read.
	wasRead, isUnused bool
}

// findSegment returns a loaded segment that holds revision. Otherwise it returns nil, and later wakes source.
func (b *backfillPool) findSegment(source *rangeSource, revision int64) *segment {
	isLoading := false
	for _, p := range b.pages {
		switch {
		case p.source != source || p.firstRevision > revision:
		case p.stream != nil:
			isLoading = true
		case p.containsRevision(revision):
			if !p.wasRead {
				b.proxy.hub.Post(b.wakeSources)
			}
			p.wasRead, p.isUnused = true, false
			return &p.segment
		}
	}
	b.waitingSources[source] = struct{}{}
	if !isLoading {
		b.loadPage(source, revision)
	}
	return nil
}

func (b *backfillPool) loadPage(source *rangeSource, revision int64) {
	// Eviction starts before the pool is full, because one watcher that catches up reads each page once.
	if index := slices.IndexFunc(b.pages, func(p *page) bool { return p.wasRead }); index >= 0 && len(b.pages) >= maxPages/2 {
		b.pages = slices.Delete(b.pages, index, index+1)
	}
	if len(b.pages) == maxPages {
		return
	}
	p := &page{segment: newSegment(revision), pool: b, source: source}
	if p.stream = b.proxy.openFeedStream(source.subscription.identity, p); p.stream != nil {
		b.pages = append(b.pages, p)
		p.stream.sendCreate(source.newRequest(revision))
		// The replica answers once the watch has caught up, which completes a page of a quiet range.
		p.stream.sendProgressRequest()
		p.stream.flushRequests()
	}
}

func (b *backfillPool) wakeSources() {
	for source := range b.waitingSources {
		delete(b.waitingSources, source)
		b.proxy.hub.AdvanceSource(source)
	}
}

func (b *backfillPool) removePages(shouldRemove func(*page) bool) {
	b.pages = slices.DeleteFunc(b.pages, func(p *page) bool {
		if !shouldRemove(p) {
			return false
		}
		if p.stream != nil {
			p.stream.cancelStream()
		}
		return true
	})
}

// dropPages removes pages, and lets waiting sources use the capacity.
func (b *backfillPool) dropPages(shouldDrop func(*page) bool) {
	b.removePages(shouldDrop)
	if len(b.waitingSources) > 0 {
		b.proxy.hub.Post(b.wakeSources)
	}
}

// dropUnusedPages is a periodic task. It also repeats progress requests that the replica may have dropped.
func (b *backfillPool) dropUnusedPages() {
	b.dropPages(func(p *page) bool {
		if p.stream != nil {
			p.stream.sendProgressRequest()
			p.stream.flushRequests()
			return false
		}
		wasUnused := p.isUnused
		p.isUnused = true
		return wasUnused
	})
}

func (p *page) handleResponse(response *wire.WatchResponse) {
	switch {
	case response.IsCreated && response.IsCanceled:
		p.source.subscription.endSessions(errWatchRefused)
	case response.IsCreated:
	case response.IsCanceled:
		if response.CancelReason == watch.CompactedReason {
			p.source.compactRevision = max(p.source.compactRevision, response.CompactRevision)
		}
		p.pool.dropPages(func(other *page) bool { return other == p })
	default:
		p.appendBlock(response.Header.Revision, response.Events)
		if p.size += len(response.Events); p.size >= maxPageBytes || p.throughRevision+1 >= p.source.recent.firstRevision {
			p.stream.cancelStream()
			p.stream = nil
			p.pool.wakeSources()
		} else if response.WatchID == watch.InvalidWatchID {
			p.stream.sendProgressRequest()
		}
	}
}

// handleStreamEnd leaves the retry to the next periodic task or failover.
func (p *page) handleStreamEnd(error) {
	p.pool.removePages(func(other *page) bool { return other == p })
}
