package lease

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

	"github.com/google/btree"

	"quorate/internal/platform/cacheline"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/slotindex"
)

// Snapshot holds the leases and their keys at one time. Any goroutine may read the result of Table.TakeSnapshot.
type Snapshot struct {
	// A free slot has ID 0.
	slots pagedArray[Lease]
	// keySets holds the keys of the leases that have more than inlineKeyCapacity.
	keySets pagedArray[keySet]
	// lockStates and owners are indexed like slots, and may be shorter.
	lockStates pagedArray[LockState]
	owners     pagedArray[Owner]
}

// Table holds all leases. A *Lease is valid until that lease is removed, or TakeSnapshot or Shrink is called.
type Table struct {
	Snapshot
	freeSlots, freeKeySets pagedArray[uint32]
	snapshotCount          uint64
	slotIndexes            *slotindex.Index
	// SlotHint is the slot that Find tries first, and then sets. It may have any value.
	SlotHint uint32

	// queues is indexed by the bit length of the TTL or by largeQueueIndex, and usedQueues has a bit for each nonempty one.
	queues         [64]expiryQueue
	usedQueues     uint64
	queuePositions pagedArray[uint32]
	// unrenewable has a second entry for each lease with FlagUnrenewable.
	unrenewable *btree.BTreeG[unrenewableEntry]

	getKey func(mvcc.KeyID) []byte

	// hash is the XOR of the hashes of all records, flags, lock states and owners, and of the IDs of the large leases.
	hash uint64
}

// NewTable returns an empty table. getKey resolves the ID of an attached key.
func NewTable(getKey func(mvcc.KeyID) []byte) *Table {
	table := &Table{getKey: getKey, unrenewable: newUnrenewableIndex()}
	table.initializeIndexes()
	return table
}

func (t *Table) initializeIndexes() {
	t.slotIndexes = slotindex.New()
	for index := range t.queues {
		t.queues[index].positions = &t.queuePositions
	}
}

// DecodeTable returns a table with no attached keys from a sequence of encoded records.
func DecodeTable(data []byte, getKey func(mvcc.KeyID) []byte) (*Table, error) {
	table := NewTable(getKey)
	for len(data) > 0 {
		if len(data) < RecordBytes {
			return nil, fmt.Errorf("decode leases: the last record has %d bytes, expected %d", len(data), RecordBytes)
		}
		record := decodeRecord(data)
		data = data[RecordBytes:]
		flags := Flags(record.TTLSeconds >> flagsShift)
		record.TTLSeconds &= ttlMask
		if record.ID == 0 || record.TTLSeconds > MaxTTLSeconds || table.Find(record.ID) != nil {
			return nil, fmt.Errorf("decode leases: ID %x is zero, occurs twice or has a TTL out of range", record.ID)
		}
		table.insertRecord(record)
		if flags != 0 {
			table.SetFlag(table.Find(record.ID), flags)
		}
		if flags&flagHasOwner != 0 {
			if len(data) < ownerBytes {
				return nil, fmt.Errorf("decode leases: the owner of %x is truncated", record.ID)
			}
			table.SetOwner(table.Find(record.ID), Owner(binary.LittleEndian.Uint64(data)))
			data = data[ownerBytes:]
		}
	}
	return table, nil
}

// Find returns the lease with the given id, or nil.
func (t *Table) Find(id int64) *Lease {
	if t.SlotHint >= t.slots.length || t.slots.getElement(t.SlotHint).ID != id || id == 0 {
		var isFound bool
		if t.SlotHint, isFound = t.slotIndexes.Find(uint64(id)); !isFound {
			return nil
		}
	}
	return t.slots.getWritableElement(t.SlotHint)
}

// Peek is Find for a caller that does not modify the lease. It writes nothing, so it may run concurrently with itself.
func (t *Table) Peek(id int64) *Lease {
	if slotIndex, isFound := t.slotIndexes.Find(uint64(id)); isFound {
		return t.slots.getElement(slotIndex)
	}
	return nil
}

// PrefetchIndex adds what PrefetchLease will read to burst. Both may run concurrently with Peek and TakeSnapshot.
func (t *Table) PrefetchIndex(burst *cacheline.Burst, id int64) {
	t.slotIndexes.Prefetch(burst, uint64(id))
}

// PrefetchLease adds the lease with the given id to burst, and returns its SlotHint.
func (t *Table) PrefetchLease(burst *cacheline.Burst, id int64) (slotHint uint32) {
	slotHint, isFound := t.slotIndexes.Find(uint64(id))
	if isFound {
		cacheline.AddValue(burst, t.slots.getElement(slotHint))
	}
	if isFound && slotHint < t.lockStates.length {
		cacheline.AddValue(burst, t.lockStates.getElement(slotHint))
	}
	return slotHint
}

// Grant adds a lease whose id is not in use.
func (t *Table) Grant(id, ttlSeconds int64, logTime time.Duration) {
	t.insertRecord(Record{ID: id, TTLSeconds: ttlSeconds, Deadline: computeDeadline(ttlSeconds, logTime)})
}

func (r Record) getQueueIndex() int { return bits.Len64(uint64(r.TTLSeconds)) }

func (t *Table) insertRecord(record Record) {
	if t.freeSlots.length == 0 {
		t.queuePositions.appendElement(0)
		t.freeSlots.appendElement(t.slots.appendElement(Lease{}))
	}
	slotIndex := t.freeSlots.removeLast()
	*t.slots.getWritableElement(slotIndex) = Lease{Record: record}
	t.slotIndexes.Insert(uint64(record.ID), slotIndex)
	t.enqueueSlot(slotIndex, record.getQueueIndex())
	t.hash ^= record.computeHash()
}

func (t *Table) enqueueSlot(slotIndex uint32, queueIndex int) {
	record := &t.slots.getElement(slotIndex).Record
	t.queues[queueIndex].pushEntry(queueEntry{deadline: record.Deadline, id: record.ID, slotIndex: slotIndex})
	if t.usedQueues |= 1 << queueIndex; queueIndex == largeQueueIndex {
		t.hash ^= Record{ID: record.ID}.computeHash()
	}
}

func (t *Table) dequeueSlot(slotIndex uint32) {
	queueIndex := t.findQueueIndex(slotIndex)
	if t.queues[queueIndex].removeEntry(slotIndex); t.queues[queueIndex].entries.length == 0 {
		t.usedQueues &^= 1 << queueIndex
	}
	if queueIndex == largeQueueIndex {
		t.hash ^= Record{ID: t.slots.getElement(slotIndex).ID}.computeHash()
	}
}

// Renew restarts the TTL of lease at logTime, in constant time. It never shortens the lease.
func (t *Table) Renew(lease *Lease, logTime time.Duration) {
	t.hash ^= lease.computeHash()
	lease.Deadline = lease.GetRenewedDeadline(logTime)
	t.hash ^= lease.computeHash()
}

// Remove deletes lease and its list of keys.
func (t *Table) Remove(lease *Lease) {
	slotIndex, _ := t.slotIndexes.Find(uint64(lease.ID))
	t.hash ^= t.GetLockState(lease).computeHash(lease.ID) ^ t.GetOwner(lease).computeHash(lease.ID)
	t.dequeueSlot(slotIndex)
	if lease.HasFlag(FlagUnrenewable) {
		t.unrenewable.Delete(unrenewableEntry{lease.Deadline, lease.ID})
	}
	t.slotIndexes.Remove(uint64(lease.ID))
	t.SetKeys(lease, nil, 0)
	t.freeSlots.appendElement(slotIndex)
	t.hash ^= lease.computeHash() ^ lease.computeFlagsHash()
	*lease = Lease{}
}

// FindExpired returns the first lease in (deadline, ID) order if it is due at logTime, else nil. With
// prefersShortTTL it considers only the due leases whose TTL has the fewest binary digits, and large leases last.
// The result depends only on the records and the marks, so a replica that was restored from a snapshot agrees.
func (t *Table) FindExpired(logTime time.Duration, prefersShortTTL bool) *Lease {
	var earliest *queueEntry
	for remaining := t.usedQueues; remaining != 0 && (earliest == nil || !prefersShortTTL); remaining &= remaining - 1 {
		if due := t.findDueEntry(&t.queues[bits.TrailingZeros64(remaining)], logTime); due != nil && (earliest == nil || due.isBefore(earliest)) {
			earliest = due
		}
	}
	if earliest == nil {
		return nil
	}
	return t.slots.getWritableElement(earliest.slotIndex)
}

func (t *Table) findDueEntry(queue *expiryQueue, logTime time.Duration) *queueEntry {
	for first := queue.getFirst(); first.deadline <= logTime; {
		deadline := t.slots.getElement(first.slotIndex).Deadline
		if first.deadline == deadline {
			return first
		}
		queue.replaceEntry(0, queueEntry{deadline: deadline, id: first.id, slotIndex: first.slotIndex})
		queue.refreshEntries(&t.slots)
	}
	return nil
}

// GetEarliestDeadline returns a lower bound of all deadlines.
func (t *Table) GetEarliestDeadline() (deadline time.Duration, hasLeases bool) {
	for remaining := t.usedQueues; remaining != 0; remaining &= remaining - 1 {
		if first := t.queues[bits.TrailingZeros64(remaining)].getFirst(); !hasLeases || first.deadline < deadline {
			deadline, hasLeases = first.deadline, true
		}
	}
	return deadline, hasLeases
}

// GetCount returns the number of leases.
func (t *Table) GetCount() int { return int(t.slots.length - t.freeSlots.length) }

// GetHash returns a hash of all records.
func (t *Table) GetHash() uint64 { return t.hash }

// TakeSnapshot returns the current leases and their keys. It copies one pointer per pageLength leases.
func (t *Table) TakeSnapshot() *Snapshot {
	t.snapshotCount++
	return &Snapshot{t.slots.sharePages(), t.keySets.sharePages(), t.lockStates.sharePages(), t.owners.sharePages()}
}

// VisitLeases is an iterator whose order differs between replicas. visit must not modify a lease.
func (s *Snapshot) VisitLeases(visit func(*Lease) bool) {
	for slotIndex := range s.slots.length {
		if slot := s.slots.getElement(slotIndex); slot.ID != 0 && !visit(slot) {
			return
		}
	}
}

// Encode passes each lease to write, in the encoding of DecodeTable and in no particular order. A part is valid during
// that call.
func (s *Snapshot) Encode(write func(part []byte)) {
	buffer := make([]byte, 0, RecordBytes+ownerBytes)
	for slotIndex := range s.slots.length {
		switch target := s.slots.getElement(slotIndex); {
		case target.HasFlag(flagHasOwner):
			write(binary.LittleEndian.AppendUint64(AppendLease(buffer, target), uint64(*s.owners.getElement(slotIndex))))
		case target.ID != 0:
			write(AppendLease(buffer, target))
		}
	}
}

// The memory of a lease is that of its slot, its index entry and its queue entry, which stay for a later lease, and
// that of its part of an image.
const (
	UsedSlotBytes = 256
	freeSlotBytes = 152
)

// GetBytes estimates the memory of the leases.
func (t *Table) GetBytes() int64 { return UsedSlotBytes * int64(t.GetCount()) }

// GetSpareBytes estimates the memory that ended leases have left.
func (t *Table) GetSpareBytes() int64 { return freeSlotBytes * int64(t.freeSlots.length) }
