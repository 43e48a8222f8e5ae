package lease

import (
	"time"

	"quorate/internal/platform/cacheline"
)

// heapArity halves the depth of a binary heap, and with it the cache misses.
const heapArity = 4

type queueEntry struct {
	// deadline is the lease's deadline when it was last queued. Renewals do not
	// update it, so it is a lower bound of the lease's deadline.
	deadline  time.Duration
	id        int64
	slotIndex uint32
}

func (e *queueEntry) isBefore(other *queueEntry) bool {
	return e.deadline < other.deadline || (e.deadline == other.deadline && e.id < other.id)
}

// expiryQueue is a heap ordered by queued deadline, then ID.
type expiryQueue struct {
	entries pagedArray[queueEntry]
	// positions maps a slot index to the index of its entry. All queues of a table share it.
	positions *pagedArray[uint32]
	// refreshEnd is the position below which refreshEntries continues.
	refreshEnd uint32
}

func (q *expiryQueue) getFirst() *queueEntry { return q.entries.getElement(0) }

func (q *expiryQueue) pushEntry(entry queueEntry) {
	q.replaceEntry(q.entries.appendElement(entry), entry)
}

func (q *expiryQueue) removeEntry(slotIndex uint32) {
	if last := q.entries.removeLast(); last.slotIndex != slotIndex {
		q.replaceEntry(*q.positions.getElement(slotIndex), last)
	}
}

// replaceEntry overwrites the entry at position and restores the heap order.
func (q *expiryQueue) replaceEntry(position uint32, entry queueEntry) {
	for position > 0 && entry.isBefore(q.entries.getElement((position-1)/heapArity)) {
		q.setEntry(position, q.entries.getElement((position-1)/heapArity))
		position = (position - 1) / heapArity
	}
	for {
		lowest, lowestPosition := &entry, position
		for child := position*heapArity + 1; child <= (position+1)*heapArity && child < q.entries.length; child++ {
			if candidate := q.entries.getElement(child); candidate.isBefore(lowest) {
				lowest, lowestPosition = candidate, child
			}
		}
		if q.setEntry(position, lowest); lowestPosition == position {
			return
		}
		position = lowestPosition
	}
}

func (q *expiryQueue) setEntry(position uint32, entry *queueEntry) {
	*q.entries.getElement(position), *q.positions.getElement(entry.slotIndex) = *entry, position
}

// refreshEntries copies the current deadlines to the next entries of a sweep from the last position to the first.
// Most entries are leaves, and stay where they are. One that becomes the first instead has to sink through every level.
func (q *expiryQueue) refreshEntries(slots *pagedArray[Lease]) {
	const entryCount = 32
	if q.refreshEnd == 0 || q.refreshEnd > q.entries.length {
		q.refreshEnd = q.entries.length
	}
	start := q.refreshEnd - min(q.refreshEnd, entryCount)
	for position := start; position < q.refreshEnd; position++ {
		slotIndex := q.entries.getElement(position).slotIndex
		cacheline.PrefetchValue(slots.getElement(slotIndex))
		cacheline.PrefetchValue(q.positions.getElement(slotIndex))
	}
	for ; q.refreshEnd > start; q.refreshEnd-- {
		entry := *q.entries.getElement(q.refreshEnd - 1)
		entry.deadline = slots.getElement(entry.slotIndex).Deadline
		q.replaceEntry(q.refreshEnd-1, entry)
	}
}
