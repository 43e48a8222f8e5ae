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
const checkpointsPerPage = 64

// PageQuery identifies a Page.
type PageQuery struct {
	Selector
	From kv.Position
	// IsMeasurement asks for the size of at most one fragment of From's revision, without the events.
	IsMeasurement bool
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
	// parent is set in a result of getSuffix, whose Events keep all those of parent in memory.
	parent *Page
}

// getAllocation returns the page whose Events are the memory that p retains.
func (p *Page) getAllocation() *Page {
	if p.parent != nil {
		return p.parent
	}
	return p
}

// getSuffix returns the events of p from revision on, without a copy. p must be immutable and have whole revisions, including that one.
func (p *Page) getSuffix(revision int64) *Page {
	suffix := &Page{Events: p.Events, EventCount: p.EventCount, Next: p.Next, parent: p}
	if count := sort.Search(len(p.checkpoints), func(index int) bool { return p.checkpoints[index].next.Revision > revision }); count > 0 {
		suffix.removePrefix(p.checkpoints[count-1])
	}
	suffix.removePrefix(suffix.findPrefix(revision-1, math.MaxInt))
	return suffix
}

func (p *Page) removePrefix(prefix eventPrefix) {
	p.Events = p.Events[prefix.byteCount:]
	p.ByteCount, p.EventCount = len(p.Events), p.EventCount-prefix.eventCount
}

// eventPrefix describes the start of a sequence of encoded events.
type eventPrefix struct {
	byteCount, eventCount int
	// next is the position of the first event after it.
	next kv.Position
}

// findPrefix returns the revisions of p through toRevision that fit in maxBytes, and at least the first of them.
func (p *Page) findPrefix(toRevision int64, maxBytes int) eventPrefix {
	whole := eventPrefix{len(p.Events), p.EventCount, p.Next}
	if whole.next.Revision <= toRevision+1 && whole.byteCount <= maxBytes {
		return whole
	}
	var accepted, candidate eventPrefix
	for reader := wire.NewEventReader(p.Events); ; candidate.byteCount, candidate.eventCount = reader.GetOffset(), candidate.eventCount+1 {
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
