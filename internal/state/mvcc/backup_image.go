package mvcc

import (
	"iter"
	"slices"

	"quorate/internal/kv"
	"quorate/internal/platform/cacheline"
)

// redactor finds the records of a capture that no request can read: the dead ones, those of compacted
// events that have not expired yet, and the values that the events of the compaction revision replaced.
// It does not refer to the capture's chunks, which a backup drops as it proceeds.
type redactor struct {
	compactSequence uint64
	// changedKeys has the keys of the captured events up to the compaction revision.
	changedKeys map[string]compactedChanges
	// deadRecords has the bitmap that each chunk has once all compacted events have expired.
	deadRecords [][]byte
	buffer      []byte
}

type compactedChanges struct {
	// lastSequence is that of the key's last event below the compaction revision, or 0.
	lastSequence               uint64
	isChangedAtCompactRevision bool
}

// BuildBackupImage is BuildImage with zeros in place of all compacted keys and values.
// The image copies only one chunk at a time.
func (c *Capture) BuildBackupImage() kv.Image {
	r := &redactor{
		compactSequence: c.compactSequence, changedKeys: map[string]compactedChanges{},
		deadRecords: slices.Clone(c.metadata.deadRecords),
	}
	if c.metadata.compactRevision > 0 {
		for _, chunkIndex := range c.eventChunks {
			r.collectChangedKeys(c.chunks[chunkIndex], r.deadRecords[chunkIndex], &c.metadata)
		}
	}
	if c.compactSequence > c.metadata.firstSequence {
		for chunkIndex, chunk := range c.chunks {
			r.markCompactedRecords(chunkIndex, chunk)
		}
	}
	expired := *c
	expired.metadata.firstSequence = c.compactSequence
	expired.metadata.deadRecords = r.deadRecords
	image := expired.BuildImage()
	image.RedactChunk = r.redactChunk
	return image
}

func (r *redactor) redactChunk(chunkIndex int, chunk []byte) []byte {
	if len(r.deadRecords[chunkIndex]) == 0 && len(r.changedKeys) == 0 {
		return chunk
	}
	r.buffer = append(r.buffer[:0], chunk...)
	for record := range scanRecords(r.buffer, r.deadRecords[chunkIndex]) {
		if record.isDead {
			clear(record.Key)
			clear(record.Value)
		} else if record.sequence < r.compactSequence && r.changedKeys[string(record.Key)].isChangedAtCompactRevision {
			clear(record.Value)
		}
	}
	return r.buffer
}

func (r *redactor) collectChangedKeys(chunk, deadRecords []byte, metadata *imageMetadata) {
	for record := range scanRecords(chunk, deadRecords) {
		if record.isDead || record.sequence < metadata.firstSequence || record.ModRevision > metadata.compactRevision {
			continue
		}
		changes := r.changedKeys[string(record.Key)]
		if record.sequence < r.compactSequence {
			changes.lastSequence = max(changes.lastSequence, record.sequence)
		} else {
			changes.isChangedAtCompactRevision = true
		}
		r.changedKeys[string(record.Key)] = changes
	}
}

func (r *redactor) markCompactedRecords(chunkIndex int, chunk []byte) {
	bitmap := slices.Clone(r.deadRecords[chunkIndex])
	for record := range scanRecords(chunk, nil) {
		if record.sequence < r.compactSequence &&
			(record.Version == 0 || record.sequence < r.changedKeys[string(record.Key)].lastSequence) {
			bitmap = append(bitmap, make([]byte, max(record.index/8+1-len(bitmap), 0))...)
			bitmap[record.index/8] |= 1 << (record.index % 8)
		}
	}
	r.deadRecords[chunkIndex] = bitmap
}

type scannedRecord struct {
	KeyValue
	index    int
	sequence uint64
	isDead   bool
}

// scanRecords yields the records of a valid chunk. They refer to its memory.
func scanRecords(chunk, deadRecords []byte) iter.Seq[*scannedRecord] {
	return func(yield func(*scannedRecord) bool) {
		var record scannedRecord
		for owner := (slab{deadRecords: deadRecords}); len(chunk) > 0; record.index++ {
			record.sequence, record.isDead = decodeSequence(chunk), owner.isDead(record.index)
			size := decodeRecord(chunk, &record.KeyValue)
			prefetchLaterRecords(chunk, size)
			if chunk = chunk[size:]; !yield(&record) {
				return
			}
		}
	}
}

// prefetchLaterRecords keeps a scan, which is at the record of recordBytes that starts data, from waiting for each
// header. The hardware does not predict their addresses.
func prefetchLaterRecords(data []byte, recordBytes int) {
	const distanceBytes = 4 << 10
	if len(data) > distanceBytes && recordBytes < distanceBytes {
		cacheline.PrefetchBytes(data[distanceBytes:], recordBytes)
	}
}
