package watch

import (
	"math"
	"sort"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// smallPageDivisor divides Limits.PageBytes for a query without IsBulk.
const smallPageDivisor = 16

// checkpointsPerPage divides Limits.PageBytes into the distance between Page.checkpoints.
const checkpointsPerPage = 256

// PageQuery identifies a Page.
type PageQuery struct {
	Selector
	From kv.Position
	// IsMeasurement asks for the size of at most one fragment of From's revision, without the events.
	IsMeasurement bool
	// OmitsContenderState is that of wire.FeedRequest.
	OmitsContenderState bool
	// IsBulk marks a watcher with much to read. It gets full pages, and yields to the others in a proxy's queue of fetches.
	IsBulk bool
}

// Page holds the encoded events of a Selector from the query's position up to Next. It has either
// whole revisions or a part of the first one. A Page that is not transient is immutable.
type Page struct {
	// Events is a sequence of WatchResponse.events fields.
	Events                []byte
	ByteCount, EventCount int
	Next                  kv.Position
	// CompactRevision, if not 0, is above the query's revision, and no other field is set.
	CompactRevision int64
	// Cost is the number of events that were inspected for this result of Reader.ReadPage.
	Cost int
	// IsTransient means that the page is valid only until the Reader's next call.
	IsTransient bool

	// checkpoints lists some prefixes that end between two revisions, in ascending order.
	checkpoints []eventPrefix
	// parent is set in a result of GetSuffix, whose Events keep all those of parent in memory.
	parent *Page
}

// getAllocation returns the page whose Events are the memory that p retains.
func (p *Page) getAllocation() *Page {
	if p.parent != nil {
		return p.parent
	}
	return p
}

// GetSuffix returns the events of p from revision on, without a copy. p must be immutable and have whole revisions, including that one.
func (p *Page) GetSuffix(revision int64) *Page {
	skipped := p.findPrefix(revision-1, math.MaxInt)
	events := p.Events[skipped.byteCount:]
	return &Page{Events: events, ByteCount: len(events), EventCount: p.EventCount - skipped.eventCount, Next: p.Next, parent: p.getAllocation()}
}

// addCheckpoint ignores a prefix that is near the previous one. pageBytes is Limits.PageBytes.
func (p *Page) addCheckpoint(prefix eventPrefix, pageBytes int) {
	if prefix.byteCount > (len(p.checkpoints)+1)*pageBytes/checkpointsPerPage {
		p.checkpoints = append(p.checkpoints, prefix)
	}
}

// MarkRevisionStart replaces BuildCheckpoints for a caller that decodes p anyway. It reports, in ascending order, that
// the first event of revision follows eventCount others of byteCount bytes.
func (p *Page) MarkRevisionStart(revision int64, byteCount, eventCount, pageBytes int) {
	p.addCheckpoint(eventPrefix{byteCount, eventCount, kv.Position{Revision: revision}}, pageBytes)
}

// BuildCheckpoints decodes p before it is shared, so that the watchers that take parts of it need not. pageBytes is Limits.PageBytes.
func (p *Page) BuildCheckpoints(pageBytes int) {
	var prefix eventPrefix
	for reader := wire.NewEventReader(p.Events); reader.Next(); prefix.byteCount, prefix.eventCount = reader.GetOffset(), prefix.eventCount+1 {
		if reader.Event.ModRevision != prefix.next.Revision {
			prefix.next.Revision = reader.Event.ModRevision
			p.addCheckpoint(prefix, pageBytes)
		}
	}
}

// findCheckpoint returns the longest prefix of p within toRevision and maxBytes that needs no decoding. It may be empty.
func (p *Page) findCheckpoint(toRevision int64, maxBytes int) eventPrefix {
	whole := p.getAllocation()
	skippedBytes := len(whole.Events) - len(p.Events)
	count := sort.Search(len(whole.checkpoints), func(index int) bool {
		return whole.checkpoints[index].next.Revision > toRevision+1 || whole.checkpoints[index].byteCount-skippedBytes > maxBytes
	})
	if count == 0 || whole.checkpoints[count-1].byteCount <= skippedBytes {
		return eventPrefix{}
	}
	found := whole.checkpoints[count-1]
	return eventPrefix{found.byteCount - skippedBytes, found.eventCount - (whole.EventCount - p.EventCount), found.next}
}

// eventPrefix describes the start of a sequence of encoded events.
type eventPrefix struct {
	byteCount, eventCount int
	// next is the position of the first event after it.
	next kv.Position
}

// findPrefix returns the revisions of p through toRevision that fit in maxBytes, and at least the first of them.
// It stops at a checkpoint that has more than half of maxBytes, because decoding an event costs more than sending it.
func (p *Page) findPrefix(toRevision int64, maxBytes int) eventPrefix {
	whole := eventPrefix{len(p.Events), p.EventCount, p.Next}
	if whole.next.Revision <= toRevision+1 && whole.byteCount <= maxBytes {
		return whole
	}
	start := p.findCheckpoint(toRevision, maxBytes)
	if start.byteCount > maxBytes/2 || start.next.Revision > toRevision {
		return start
	}
	accepted, candidate := start, start
	for reader := wire.NewEventReader(p.Events[start.byteCount:]); ; candidate.byteCount, candidate.eventCount = start.byteCount+reader.GetOffset(), candidate.eventCount+1 {
		hasEvent, revision := reader.Next(), p.Next.Revision
		if hasEvent {
			if revision = reader.Event.ModRevision; revision == candidate.next.Revision {
				continue
			}
		}
		if candidate.byteCount > maxBytes && accepted.eventCount > 0 {
			return accepted
		}
		candidate.next.Revision = min(revision, toRevision+1)
		if accepted = candidate; !hasEvent || revision > toRevision {
			return accepted
		}
	}
}
