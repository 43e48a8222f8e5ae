package mvcc

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"

	"quorate/internal/kv"
)

// An image's chunks are the written parts of the slabs, in no particular order. Its metadata
// is a series of uvarints:
//
//	imageVersion, revision, compactRevision, firstSequence, nextSequence, hash, chunk count
//	per chunk: the length of its bitmap of dead records, followed by the bitmap's bytes
//
// A record that is not dead is the event at its sequence if that is at least firstSequence,
// and otherwise the value that its key had before the event at firstSequence.
const imageVersion = 1

type imageMetadata struct {
	revision, compactRevision   int64
	firstSequence, nextSequence uint64
	hash                        uint64
	deadRecords                 [][]byte
}

// Capture is the store's content at one revision. It does not delay reclamation, but
// the garbage collector keeps its slabs for as long as it or its image is referenced.
type Capture struct {
	metadata imageMetadata
	chunks   [][]byte
	// releaseFlags has the isReleased of each chunk's slab.
	releaseFlags []*atomic.Bool
	// compactSequence is the first event of the compaction revision or a later one.
	compactSequence uint64
	// eventChunks lists the indexes of the chunks that hold a retained event.
	eventChunks []int
}

// Capture records the current content, in time proportional to the number of slabs. See HasPendingDeletion.
func (s *Store) Capture() *Capture {
	current := s.getCommittedState()
	current.finishDeletions()
	slabs := &current.slabs
	capture := &Capture{
		metadata: imageMetadata{
			revision:        current.revision.Load(),
			compactRevision: current.epoch.Load().compactRevision,
			firstSequence:   current.history.firstSequence,
			nextSequence:    current.history.nextSequence,
			hash:            current.getHash(),
			deadRecords:     make([][]byte, 0, slabs.lastID),
		},
		chunks:          make([][]byte, 0, slabs.lastID),
		compactSequence: current.epoch.Load().firstSequence,
	}
	for id := uint64(1); id <= uint64(slabs.lastID); id++ {
		if b := slabs.table.getElement(id); b != nil && b.deadBytes < b.usedBytes {
			b.isBitmapShared = true
			if b.lastSequence >= current.history.firstSequence {
				capture.eventChunks = append(capture.eventChunks, len(capture.chunks))
			}
			capture.chunks = append(capture.chunks, b.data[:b.usedBytes:b.usedBytes])
			capture.releaseFlags = append(capture.releaseFlags, b.isReleased)
			capture.metadata.deadRecords = append(capture.metadata.deadRecords, b.deadRecords)
		}
	}
	return capture
}

// BuildImage encodes the capture without copying records. Any goroutine may call it at any time.
func (c *Capture) BuildImage() kv.Image {
	m := &c.metadata
	var data []byte
	for _, field := range []uint64{
		imageVersion, uint64(m.revision), uint64(m.compactRevision),
		m.firstSequence, m.nextSequence, m.hash, uint64(len(c.chunks)),
	} {
		data = binary.AppendUvarint(data, field)
	}
	for _, bitmap := range m.deadRecords {
		data = append(binary.AppendUvarint(data, uint64(len(bitmap))), bitmap...)
	}
	releaseFlags := c.releaseFlags
	isChunkReleased := func(index int) bool { return releaseFlags[index].Load() }
	return kv.Image{Metadata: data, Chunks: c.chunks, IsChunkReleased: isChunkReleased}
}

func decodeImageMetadata(image kv.Image) (imageMetadata, error) {
	d := decoder{data: image.Metadata}
	if version := d.readUvarint(); version != imageVersion {
		return imageMetadata{}, fmt.Errorf("format version is %d, expected %d", version, imageVersion)
	}
	var m imageMetadata
	m.revision, m.compactRevision = int64(d.readUvarint()), int64(d.readUvarint())
	m.firstSequence, m.nextSequence, m.hash = d.readUvarint(), d.readUvarint(), d.readUvarint()
	if chunkCount := d.readUvarint(); chunkCount != uint64(len(image.Chunks)) || chunkCount > maxSlabID {
		return m, fmt.Errorf("metadata describes %d chunks, image has %d", chunkCount, len(image.Chunks))
	}
	m.deadRecords = make([][]byte, len(image.Chunks))
	for i := range m.deadRecords {
		m.deadRecords[i] = d.readBytes()
	}
	maxEventCount := min(uint64(getMaxRecordCount(image.Chunks)), math.MaxUint32)
	switch {
	case d.isMalformed || d.offset != len(d.data):
		return m, fmt.Errorf("metadata of %d bytes is truncated or has trailing bytes", len(d.data))
	case m.revision < 1 || m.compactRevision < 0 || m.compactRevision > m.revision:
		return m, fmt.Errorf("revision %d and compaction revision %d are inconsistent", m.revision, m.compactRevision)
	case m.firstSequence < 1 || m.nextSequence > maxSequence || m.nextSequence < m.firstSequence ||
		m.nextSequence-m.firstSequence > maxEventCount:
		return m, fmt.Errorf("event sequences [%d, %d) are out of range", m.firstSequence, m.nextSequence)
	}
	return m, nil
}

func getMaxRecordCount(chunks [][]byte) (count int) {
	for _, chunk := range chunks {
		count += len(chunk) / minRecordBytes
	}
	return count
}
