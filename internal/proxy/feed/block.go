package feed

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"quorate/internal/kv"
	"quorate/internal/service/watch"
	"quorate/internal/wire"
)

// blockOverheadBytes is charged per block, and per gap, in addition to its content.
const blockOverheadBytes = 128

// block is one update of the feed. Except for its indexes, it is immutable.
type block struct {
	firstRevision, lastRevision int64
	// events may start below firstRevision, if they come from an upstream that was behind the log.
	events []byte
	gaps   []wire.FeedGap
	// groupIndex is the block's position in group.
	group      *blockGroup
	groupIndex int
	// indexes is nil until getIndexes. Most blocks have one event, and no lagging watcher reads them.
	indexes atomic.Pointer[blockIndexes]
}

// blockIndexes holds what the first lagging watcher that needs it has built, so that no other decodes the whole block.
type blockIndexes struct {
	summary blockSummary
	// index is sorted by key.
	index                  []indexEntry
	summaryOnce, indexOnce sync.Once
	// hashedEvents is sorted. It replaces index for single keys, whose searches then read no key.
	hashedEvents     []hashedEvent
	hashedEventsOnce sync.Once
}

// blockSummary describes all events of a block.
type blockSummary struct {
	minKey, maxKey                 []byte
	firstRevision                  int64
	hasPut, hasDelete, hasPrevious bool
	// page has them without a copy.
	page watch.Page
}

// indexEntry locates one event and its key in block.events.
type indexEntry struct{ eventOffset, keyOffset, keyEnd uint32 }

func (b *block) getIndexes() *blockIndexes {
	if b.indexes.Load() == nil {
		b.indexes.CompareAndSwap(nil, new(blockIndexes))
	}
	return b.indexes.Load()
}

func (b *block) getSize() int {
	size := blockOverheadBytes + cap(b.events)
	for _, gap := range b.gaps {
		size += blockOverheadBytes + len(gap.Key) + len(gap.End)
	}
	return size
}

func (b *block) hasGap(selector *watch.Selector) bool {
	return slices.ContainsFunc(b.gaps, func(gap wire.FeedGap) bool { return selector.OverlapsRange(gap.Key, gap.End) })
}

// visitEvents visits the events from fromRevision through toRevision, and returns false if visitor did.
func (b *block) visitEvents(reader *wire.EventReader, fromRevision, toRevision int64, visitor watch.Visitor) bool {
	fromRevision = max(fromRevision, b.firstRevision)
	*reader = wire.NewEventReader(b.events)
	for offset := 0; reader.Next() && reader.Event.ModRevision <= toRevision; offset = reader.GetOffset() {
		if reader.Event.ModRevision >= fromRevision && !visitor.VisitEvent(&reader.Event, b.events[offset:reader.GetOffset()]) {
			return false
		}
	}
	b.checkDecoding(reader)
	return true
}

// checkDecoding panics, because skipping the block would be a silent gap. After a restart, clients resume by revision.
func (b *block) checkDecoding(reader *wire.EventReader) {
	if err := reader.GetError(); err != nil {
		panic(fmt.Sprintf("decode the feed's events through revision %d: %v", b.lastRevision, err))
	}
}

func (b *block) buildSummary(pageBytes int) {
	reader, s := wire.NewEventReader(b.events), &b.getIndexes().summary
	s.page = watch.Page{Events: b.events, ByteCount: len(b.events), Next: kv.Position{Revision: b.lastRevision + 1}}
	isShared := len(b.events) >= pageBytes/minSharedBlockDivisor
	var previousRevision int64
	for event, offset := &reader.Event, 0; reader.Next(); s.page.EventCount++ {
		if isShared && event.ModRevision != previousRevision {
			s.page.MarkRevisionStart(event.ModRevision, offset, s.page.EventCount, pageBytes)
		}
		previousRevision, offset = event.ModRevision, reader.GetOffset()
		if s.page.EventCount == 0 || bytes.Compare(event.Key, s.minKey) < 0 {
			s.minKey = event.Key
		}
		if bytes.Compare(event.Key, s.maxKey) > 0 {
			s.maxKey = event.Key
		}
		s.firstRevision = cmp.Or(s.firstRevision, event.ModRevision)
		s.hasPut, s.hasDelete, s.hasPrevious = s.hasPut || !event.IsDelete, s.hasDelete || event.IsDelete, s.hasPrevious || event.Previous.Version != 0
	}
	b.checkDecoding(&reader)
}

func (b *block) getSummary(pageBytes int) *blockSummary {
	indexes := b.getIndexes()
	indexes.summaryOnce.Do(func() { b.buildSummary(pageBytes) })
	return &indexes.summary
}

// compareEvents reports whether selector receives all of the block's events as they are, or none for their types.
func (s *blockSummary) compareEvents(selector *watch.Selector) (receivesAll, receivesNone bool) {
	isAltered := (s.hasPut && selector.ExcludesPut) || (s.hasDelete && selector.ExcludesDelete) || (s.hasPrevious && !selector.HasPrevious)
	receivesAll = !isAltered && selector.ContainsKey(s.minKey) && selector.ContainsKey(s.maxKey)
	return receivesAll, (!s.hasPut || selector.ExcludesPut) && (!s.hasDelete || selector.ExcludesDelete)
}

func (b *block) getKey(entry indexEntry) []byte { return b.events[entry.keyOffset:entry.keyEnd] }

func (b *block) buildIndex() {
	reader, x := wire.NewEventReader(b.events), b.getIndexes()
	for offset := 0; reader.Next(); offset = reader.GetOffset() {
		// Any occurrence of the key's bytes serves for comparisons.
		keyOffset := offset + bytes.Index(b.events[offset:], reader.Event.Key)
		x.index = append(x.index, indexEntry{uint32(offset), uint32(keyOffset), uint32(keyOffset + len(reader.Event.Key))})
	}
	b.checkDecoding(&reader)
	slices.SortFunc(x.index, func(left, right indexEntry) int { return bytes.Compare(b.getKey(left), b.getKey(right)) })
}

// findEventOffsets replaces offsets with those of the events in the selector's range, in order.
func (b *block) findEventOffsets(offsets []uint32, selector *watch.Selector) []uint32 {
	x := b.getIndexes()
	x.indexOnce.Do(b.buildIndex)
	index := sort.Search(len(x.index), func(i int) bool { return string(b.getKey(x.index[i])) >= selector.Key })
	for offsets = offsets[:0]; index < len(x.index) && selector.ContainsKey(b.getKey(x.index[index])); index++ {
		offsets = append(offsets, x.index[index].eventOffset)
	}
	slices.Sort(offsets)
	return offsets
}
