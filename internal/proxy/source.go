package proxy

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/service/watch"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

// blockOverheadBytes is charged per block in addition to its events.
const blockOverheadBytes = 96

// block holds the encoded events of one upstream response.
type block struct {
	// throughRevision is at least the revision of the last event, and below that of the next block's first.
	throughRevision int64
	events          []byte
}

// segment is the complete history of one range from firstRevision through throughRevision.
type segment struct {
	firstRevision, throughRevision int64
	blocks                         []block
}

func newSegment(firstRevision int64) segment {
	return segment{firstRevision: firstRevision, throughRevision: firstRevision - 1}
}

func (s *segment) containsRevision(revision int64) bool {
	return s.firstRevision <= revision && revision <= s.throughRevision
}

// appendBlock extends the segment through revision. events may be empty.
func (s *segment) appendBlock(revision int64, events []byte) {
	s.throughRevision = max(s.throughRevision, revision)
	if len(events) > 0 {
		s.blocks = append(s.blocks, block{throughRevision: revision, events: events})
	}
}

// readEvents implements watch.Source.ReadHistory for a fromRevision in the segment.
func (s *segment) readEvents(reader *wire.EventReader, fromRevision, toRevision int64, visit func(*mvcc.Event) bool) int64 {
	toRevision = min(toRevision, s.throughRevision)
	index, _ := slices.BinarySearchFunc(s.blocks, fromRevision, func(b block, revision int64) int { return cmp.Compare(b.throughRevision, revision) })
	for _, b := range s.blocks[index:] {
		for *reader = wire.NewEventReader(b.events); reader.Next(); {
			if revision := reader.Event.ModRevision; revision > toRevision || (revision >= fromRevision && !visit(&reader.Event)) {
				return toRevision
			}
		}
		// Skipping the block would be a silent gap. After a restart, clients resume by revision.
		if err := reader.GetError(); err != nil {
			panic(fmt.Sprintf("decode the replica's events through revision %d: %v", b.throughRevision, err))
		}
	}
	return toRevision
}

// rangeKey identifies the upstream watch that the watchers of one identity share.
type rangeKey struct {
	key, end    string
	hasPrevious bool
}

func (k rangeKey) newRequest(startRevision int64) *watch.Request {
	return &watch.Request{Key: []byte(k.key), RangeEnd: []byte(k.end), PrevKv: k.hasPrevious, StartRevision: startRevision}
}

// rangeSource is the watch.Source of one upstream watch.
type rangeSource struct {
	rangeKey
	subscription *subscription
	watchID      int64
	recent       segment
	// dispatchedRevision is the revision through which blocks may be evicted.
	dispatchedRevision int64
	// compactRevision is the replica's compaction revision, if a backfill has met it.
	compactRevision int64
	isClosed        bool
}

func (s *rangeSource) appendEvents(response *wire.WatchResponse) {
	s.recent.appendBlock(response.Header.Revision, response.Events)
	if len(response.Events) > 0 {
		s.subscription.service.history.addBlock(s, len(response.Events))
	}
}

func (s *rangeSource) GetRevision() int64 {
	return s.recent.throughRevision
}

func (s *rangeSource) ReadHistory(fromRevision, toRevision int64, _ mvcc.RangeFilter, visit func(*mvcc.Event) bool) (int64, error) {
	service, found := s.subscription.service, &s.recent
	if !found.containsRevision(fromRevision) {
		if fromRevision < s.compactRevision {
			return 0, &watch.CompactedError{Revision: s.compactRevision}
		}
		if found = service.backfills.findSegment(s, fromRevision); found == nil {
			return 0, watch.ErrNotLoaded
		}
	}
	return found.readEvents(&service.reader, fromRevision, toRevision, visit), nil
}

func (s *rangeSource) MarkDispatched(revision int64) {
	s.dispatchedRevision = revision
}

func (s *rangeSource) Close() {
	s.isClosed, s.recent.blocks = true, nil
	s.subscription.removeSource(s)
	s.subscription.service.backfills.dropPages(func(p *page) bool { return p.source == s })
}

// historyBudget evicts the oldest blocks of all sources' recent segments.
type historyBudget struct {
	maxBytes, usedBytes int
	// blocks is in order of arrival.
	blocks []chargedBlock
}

type chargedBlock struct {
	source *rangeSource
	size   int
}

func (h *historyBudget) addBlock(source *rangeSource, size int) {
	h.blocks = append(h.blocks, chargedBlock{source: source, size: size + blockOverheadBytes})
	h.usedBytes += size + blockOverheadBytes
}

func (h *historyBudget) evictBlocks() {
	for h.usedBytes > h.maxBytes {
		oldest := h.blocks[0]
		if recent := &oldest.source.recent; !oldest.source.isClosed {
			if recent.blocks[0].throughRevision > oldest.source.dispatchedRevision {
				return
			}
			recent.firstRevision = recent.blocks[0].throughRevision + 1
			recent.blocks[0] = block{}
			recent.blocks = recent.blocks[1:]
		}
		h.blocks[0] = chargedBlock{}
		h.blocks, h.usedBytes = h.blocks[1:], h.usedBytes-oldest.size
	}
}
