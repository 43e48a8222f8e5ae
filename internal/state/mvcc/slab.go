package mvcc

import (
	"fmt"
	"slices"
	"sync/atomic"

	"quorate/internal/platform/cacheline"
)

const minSlabBytes = 512

// slab is a pointer-free array of records. Written bytes never change.
type slab struct {
	data        []byte
	id          uint32
	usedBytes   int
	recordCount int
	// lastSequence is the highest sequence among the records. While that event is
	// retained the slab cannot be cleaned, because events refer to their records directly.
	lastSequence uint64

	// deadRecords has a bit for each record that neither a key nor a retained event needs.
	// Missing trailing bytes are zero.
	deadRecords []byte
	deadBytes   int
	// isBitmapShared means that a capture or an image refers to deadRecords.
	isBitmapShared bool
	// isSealed means that no record will be appended.
	isSealed bool
	// isRetired means that the slab remains in the table only for earlier readers.
	isRetired bool
	// isReleased is set when the slab leaves the store. It is an object of its own, which does not retain data.
	isReleased *atomic.Bool
}

func (b *slab) isDead(recordIndex int) bool {
	return recordIndex/8 < len(b.deadRecords) && b.deadRecords[recordIndex/8]&(1<<(recordIndex%8)) != 0
}

// appendStream selects the open slab for a record. Records with different lifetimes
// go to different slabs, so that most slabs stay fully live or become fully dead.
type appendStream int

const (
	// streamNew receives the records of new events.
	streamNew appendStream = iota
	// streamSurvivor receives moved records that are current and outlived the whole history.
	streamSurvivor
	// streamReplaced receives moved records that are dead once a retained event expires.
	streamReplaced
	streamCount
)

// slabSet is the record storage. Readers access only data, which repeats that field of each slab in few cache lines.
type slabSet struct {
	data  sharedTable[[]byte]
	_     cacheline.Padding
	table sharedTable[*slab]
	// lastID is the highest ID ever used; IDs start at 1.
	lastID  uint32
	freeIDs []uint32
	open    [streamCount]*slab
	// usedBytes and deadBytes are sums over the slabs that are not retired.
	usedBytes, deadBytes int64
	writtenBytes         int64
}

// GetWrittenBytes returns the total size of the records of all events since New or Restore. Only the writer may call it.
func (s *Store) GetWrittenBytes() int64 { return s.state.Load().slabs.writtenBytes }

// getRecord returns a slice that starts with the record at ref.
func (s *state) getRecord(ref recordRef) []byte {
	return s.slabs.data.getElement(uint64(ref.getSlabID()))[ref.getOffset():]
}

// readRecord decodes the record at ref into kv and returns its exact bytes.
func (s *state) readRecord(ref recordRef, kv *KeyValue) []byte {
	data := s.getRecord(ref)
	return data[:decodeRecord(data, kv)]
}

func (s *state) addSlab(data []byte) *slab {
	set := &s.slabs
	added := &slab{data: data, isReleased: new(atomic.Bool)}
	if count := len(set.freeIDs); count > 0 {
		added.id, set.freeIDs = set.freeIDs[count-1], set.freeIDs[:count-1]
	} else if set.lastID++; set.lastID <= maxSlabID {
		added.id = set.lastID
	} else {
		panic(fmt.Sprintf("mvcc: slab count exceeds maxSlabID %d", maxSlabID))
	}
	set.table.setElement(uint64(added.id), added)
	set.data.setElement(uint64(added.id), data)
	s.allocatedBytes.Add(int64(len(data)))
	return added
}

// allocateRecord reserves size bytes for a record written by the event at sequence.
func (s *state) allocateRecord(stream appendStream, size int, sequence uint64) (recordRef, []byte) {
	target := s.slabs.open[stream]
	switch {
	case size > s.limits.maxSlabBytes/8:
		// A dedicated slab bounds the unused tail of shared slabs and is never copied.
		target = s.addSlab(make([]byte, size))
		target.isSealed = true
	case target == nil || target.usedBytes+size > len(target.data):
		slabBytes := minSlabBytes
		if target != nil {
			slabBytes = 2 * len(target.data)
			target.isSealed = true
			s.retireSlabIfDead(target)
			s.cleaner.isSearchDue = true
		}
		target = s.addSlab(make([]byte, min(max(slabBytes, size), s.limits.maxSlabBytes)))
		s.slabs.open[stream] = target
	}
	offset := target.usedBytes
	ref := makeRecordRef(target.id, target.recordCount, offset, size)
	target.usedBytes += size
	target.recordCount++
	target.lastSequence = max(target.lastSequence, sequence)
	s.slabs.usedBytes += int64(size)
	return ref, target.data[offset:target.usedBytes]
}

// writeRecord stores kv, as a tombstone if its Version is 0.
func (s *state) writeRecord(sequence uint64, kv *KeyValue) (recordRef, []byte) {
	ref, record := s.allocateRecord(streamNew, getRecordSize(kv), sequence)
	s.slabs.writtenBytes += int64(len(record))
	encodeRecord(record, sequence, kv)
	if kv.Version == 0 {
		ref |= tombstoneFlag
	}
	return ref, record
}

// markRecordDead excludes the record at ref, of size bytes, from later captures.
func (s *state) markRecordDead(ref recordRef, size int) {
	owner, recordIndex := s.slabs.table.getElement(uint64(ref.getSlabID())), ref.getRecordIndex()
	if owner.isDead(recordIndex) {
		panic(fmt.Sprintf("mvcc: record %d of slab %d is already dead", recordIndex, owner.id))
	}
	if owner.isBitmapShared {
		owner.deadRecords, owner.isBitmapShared = slices.Clone(owner.deadRecords), false
	}
	if recordIndex/8 >= len(owner.deadRecords) {
		owner.deadRecords = append(owner.deadRecords, make([]byte, (owner.recordCount+7)/8-len(owner.deadRecords))...)
	}
	owner.deadRecords[recordIndex/8] |= 1 << (recordIndex % 8)
	owner.deadBytes += size
	s.slabs.deadBytes += int64(size)
	s.retireSlabIfDead(owner)
}

func (s *state) retireSlabIfDead(b *slab) {
	if !b.isSealed || b.deadBytes < b.usedBytes {
		return
	}
	b.isRetired = true
	s.slabs.usedBytes -= int64(b.usedBytes)
	s.slabs.deadBytes -= int64(b.deadBytes)
	current := s.epoch.Load()
	current.retiredSlabs = append(current.retiredSlabs, b)
}

// releaseSlab leaves a retired slab to the garbage collector, which keeps it for as long
// as a caller or an image holds a slice of it.
func (s *state) releaseSlab(b *slab) {
	b.isReleased.Store(true)
	s.slabs.table.setElement(uint64(b.id), nil)
	s.slabs.data.setElement(uint64(b.id), nil)
	s.slabs.freeIDs = append(s.slabs.freeIDs, b.id)
	s.allocatedBytes.Add(-int64(len(b.data)))
}
