package raft

import "slices"

const (
	minArenaChunkBytes, maxArenaChunkBytes = 512, 256 << 10
	// discardStepCount steps of ReportApplied discard Config.RetainedLogBytes. A chunk holds the data of two.
	discardStepCount = 256
	maxSpareChunks   = 4
)

// dataArena holds the data below MinSharedDataBytes of numbered entries, in chunks that it reuses. That data would
// otherwise be half of a busy replica's garbage (journal/collector-cycles.md).
//
// The data of an entry may be overwritten once its index has been passed to releaseThrough, unless shareFrom preceded that.
type dataArena struct {
	chunkBytes int
	// chunks is in the order of allocation. Only the last one receives data.
	chunks      []arenaChunk
	spareChunks [][]byte
}

type arenaChunk struct {
	data []byte
	// maxIndex includes the entries that were truncated.
	maxIndex uint64
	// isShared leaves the chunk to the garbage collector.
	isShared bool
}

func newDataArena(retainedLogBytes int64) dataArena {
	return dataArena{chunkBytes: int(min(max(2*retainedLogBytes/discardStepCount, minArenaChunkBytes), maxArenaChunkBytes))}
}

// allocateData returns an empty slice with a capacity of length, for the entry at index.
func (a *dataArena) allocateData(index uint64, length int) []byte {
	if length >= MinSharedDataBytes || length > a.chunkBytes {
		return make([]byte, 0, length)
	}
	if len(a.chunks) == 0 || len(a.chunks[len(a.chunks)-1].data)+length > a.chunkBytes {
		a.chunks = append(a.chunks, arenaChunk{data: a.takeSpareChunk()})
	}
	chunk := &a.chunks[len(a.chunks)-1]
	offset := len(chunk.data)
	chunk.data, chunk.maxIndex = chunk.data[:offset+length], max(chunk.maxIndex, index)
	return chunk.data[offset : offset : offset+length]
}

func (a *dataArena) takeSpareChunk() []byte {
	last := len(a.spareChunks) - 1
	if last < 0 {
		return make([]byte, 0, a.chunkBytes)
	}
	data := a.spareChunks[last]
	a.spareChunks = slices.Delete(a.spareChunks, last, last+1)
	return data
}

// releaseThrough reports that nothing refers to the data of the entries up to index, except through shareFrom.
func (a *dataArena) releaseThrough(index uint64) {
	count := 0
	for ; count < len(a.chunks)-1 && a.chunks[count].maxIndex <= index; count++ {
		if chunk := &a.chunks[count]; !chunk.isShared && len(a.spareChunks) < maxSpareChunks {
			a.spareChunks = append(a.spareChunks, chunk.data[:0])
		}
	}
	a.chunks = slices.Delete(a.chunks, 0, count)
}

// shareFrom makes the present data of the entries from index on immutable.
func (a *dataArena) shareFrom(index uint64) {
	for position := range a.chunks {
		chunk := &a.chunks[position]
		chunk.isShared = chunk.isShared || chunk.maxIndex >= index
	}
}
