package mvcc

import (
	"math"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/cacheline"
)

// KeyID identifies a key that exists or has a retained event. Both indexes store key IDs,
// so a write to a known key changes the structure of neither. 0 is no key.
type KeyID uint32

const (
	keyChunkLength = 1024
	keyEntryBytes  = 16
	chainDepthBits = 16
)

// keyEntry is the mutable state of a key. The writer stores lastEvent before head, and
// readers load them in the opposite order.
type keyEntry struct {
	// head is the recordRef of the newest version, which may be uncommitted or a tombstone.
	head atomic.Uint64
	// lastEvent is the sequence of the key's newest event (0 if none), followed by
	// the low chainDepthBits bits of the number of its events.
	lastEvent atomic.Uint64
}

func (e *keyEntry) getHead() recordRef      { return recordRef(e.head.Load()) }
func (e *keyEntry) getLastSequence() uint64 { return e.lastEvent.Load() >> chainDepthBits }

// keyTable maps key IDs to entries. Only chunks without a used ID are released.
type keyTable struct {
	chunks  sharedTable[*[keyChunkLength]keyEntry]
	_       cacheline.Padding
	freeIDs keyIDPool
	// growthMutex guards chunkCount and the growth of chunks among the workers of Restore.
	growthMutex sync.Mutex
	chunkCount  uint64
	// releasedChunks are the indexes at which chunks has releasedKeyChunk.
	releasedChunks []uint64
	// peakUsedCount is the highest number of used IDs since the last search for unused chunks.
	peakUsedCount int
}

// keyIDPool is a stack of unused IDs, in nonempty batches.
type keyIDPool struct {
	batches [][]KeyID
	idCount int
}

func (p *keyIDPool) addIDs(ids []KeyID) {
	if len(ids) > 0 {
		p.batches = append(p.batches, ids)
		p.idCount += len(ids)
	}
}

func (s *state) getEntry(id KeyID) *keyEntry {
	return &cacheline.RequireNonNil(s.keys.chunks.getElement(uint64(id / keyChunkLength)))[id%keyChunkLength]
}

func (s *state) getKey(id KeyID) []byte { return decodeKey(s.getRecord(s.getEntry(id).getHead())) }

// allocateKey takes an ID from pool and returns it with its zeroed entry.
func (s *state) allocateKey(pool *keyIDPool) (KeyID, *keyEntry) {
	id := s.takeKeyID(pool)
	entry := s.getEntry(id)
	// View.GetByID may read the entry of a released ID.
	entry.head.Store(0)
	entry.lastEvent.Store(0)
	return id, entry
}

func (s *state) takeKeyID(pool *keyIDPool) KeyID {
	if pool.idCount == 0 && !s.reuseKeyChunks(pool) {
		pool.addIDs(s.addKeyChunk())
	}
	top := len(pool.batches) - 1
	batch := pool.batches[top]
	if pool.batches[top] = batch[1:]; len(batch) == 1 {
		pool.batches[top], pool.batches = nil, pool.batches[:top]
	}
	pool.idCount--
	return batch[0]
}

func (s *state) addKeyChunk() []KeyID {
	s.keys.growthMutex.Lock()
	defer s.keys.growthMutex.Unlock()
	firstID := s.keys.chunkCount * keyChunkLength
	if firstID > math.MaxUint32 {
		panic("mvcc: key count exceeds the 32-bit key ID range")
	}
	s.keys.chunks.setElement(s.keys.chunkCount, new([keyChunkLength]keyEntry))
	s.keys.chunkCount++
	s.allocatedBytes.Add(keyChunkLength * keyEntryBytes)
	return listChunkIDs(firstID)
}

func listChunkIDs(firstID uint64) []KeyID {
	ids := make([]KeyID, 0, keyChunkLength)
	for id := max(firstID, 1); id < firstID+keyChunkLength; id++ {
		ids = append(ids, KeyID(id))
	}
	return ids
}

// resolveEntry returns the version that the key had before the event at endSequence.
// The result is a value only if the key existed then.
func (s *state) resolveEntry(entry *keyEntry, endSequence uint64) recordRef {
	head := entry.getHead()
	if lastSequence := entry.getLastSequence(); lastSequence >= endSequence {
		return s.findFirstEvent(lastSequence, endSequence).getPrevious()
	}
	return head
}
