package mvcc

import (
	"iter"
	"slices"
	"unsafe"

	"quorate/internal/kv"
)

// redactor finds the records of a capture that no request can read: the dead ones, those of compacted
// events that have not expired yet, and the values that the events of the compaction revision replaced.
type redactor struct {
	*Capture
	// changedKeys has the keys of the captured events up to the compaction revision.
	changedKeys map[string]compactedChanges
}

type compactedChanges struct {
	// lastSequence is that of the key's last event below the compaction revision, or 0.
	lastSequence               uint64
	isChangedAtCompactRevision bool
}

// BuildBackupImage is BuildImage with zeros in place of all compacted keys and values.
// It reads every record, but the image copies only one chunk at a time.
func (c *Capture) BuildBackupImage() kv.Image {
	r := redactor{c, map[string]compactedChanges{}}
	for chunkIndex := range c.chunks {
		r.collectChangedKeys(chunkIndex)
	}
	expired := *c
	expired.metadata.firstSequence, expired.metadata.deadRecords = c.compactSequence, nil
	for chunkIndex := range c.chunks {
		expired.metadata.deadRecords = append(expired.metadata.deadRecords, r.markCompactedRecords(chunkIndex))
	}
	image := expired.BuildImage()
	var buffer []byte
	image.ReadRedactedChunk = func(chunkIndex int) []byte {
		buffer = append(buffer[:0], c.chunks[chunkIndex]...)
		for record := range scanRecords(buffer, expired.metadata.deadRecords[chunkIndex]) {
			if record.isDead {
				clear(record.Key)
				clear(record.Value)
			} else if record.sequence < c.compactSequence && r.changedKeys[string(record.Key)].isChangedAtCompactRevision {
				clear(record.Value)
			}
		}
		return buffer
	}
	return image
}

func (r redactor) collectChangedKeys(chunkIndex int) {
	for record := range scanRecords(r.chunks[chunkIndex], r.metadata.deadRecords[chunkIndex]) {
		if record.isDead || record.sequence < r.metadata.firstSequence || record.ModRevision > r.metadata.compactRevision {
			continue
		}
		// Chunks are immutable.
		key := unsafe.String(unsafe.SliceData(record.Key), len(record.Key))
		changes := r.changedKeys[key]
		if record.sequence < r.compactSequence {
			changes.lastSequence = max(changes.lastSequence, record.sequence)
		} else {
			changes.isChangedAtCompactRevision = true
		}
		r.changedKeys[key] = changes
	}
}

// markCompactedRecords returns the bitmap of dead records that a chunk has once all compacted events have expired.
func (r redactor) markCompactedRecords(chunkIndex int) []byte {
	bitmap := slices.Clone(r.metadata.deadRecords[chunkIndex])
	for record := range scanRecords(r.chunks[chunkIndex], nil) {
		if record.sequence < r.compactSequence && (record.Version == 0 || record.sequence < r.changedKeys[string(record.Key)].lastSequence) {
			bitmap = append(bitmap, make([]byte, max(record.index/8+1-len(bitmap), 0))...)
			bitmap[record.index/8] |= 1 << (record.index % 8)
		}
	}
	return bitmap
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
			if chunk = chunk[decodeRecord(chunk, &record.KeyValue):]; !yield(&record) {
				return
			}
		}
	}
}
