package wal

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

// Recovered is the content of a log at the time it was opened.
type Recovered struct {
	// HardState.Commit never exceeds the last recovered index, or the snapshot's if there are no entries.
	HardState raft.HardState
	// Entries are contiguous and directly follow the snapshot.
	// They are empty if the log conflicts with the snapshot or ends before it.
	Entries []raft.Entry
	// IsDamaged reports that synced data is missing. Entries then hold the intact prefix, and the
	// log has a new disk ID. Damage to the last batch alone cannot be distinguished from a torn
	// write and is not reported here: it lowers the sequence, which the witness detects.
	IsDamaged bool
	// Damage describes what is missing, if IsDamaged.
	Damage string
}

// segmentScan is the decoded content of one segment file.
type segmentScan struct {
	number    uint64
	fileBytes int
	// logID is that of the header at offset 0, the only block that never holds a client's bytes. It is nil if that header is invalid.
	logID *logID
	// batches are the intact batches of logID that continue the one at offset 0. They end at endOffset.
	batches   []scannedBatch
	endOffset int
	// orphans are the other valid headers, which may be forged.
	orphans []batch
}

type scannedBatch struct {
	batch
	offset int
}

func scanSegment(content []byte, number uint64) (segmentScan, error) {
	scan := segmentScan{number: number, fileBytes: len(content)}
	for offset := 0; offset < len(content); {
		b, err := decodeHeader(content[offset:], number)
		if offset == 0 && err == nil {
			scan.logID = new(b.getLogID())
		}
		switch {
		case errors.Is(err, ErrUnsupportedVersion) && offset == 0:
			return scan, err
		case err != nil:
			offset += vfs.BlockBytes
		case (offset == 0 || scan.isContinuedBy(&b)) && decodeEntries(content[offset:], &b):
			scan.batches = append(scan.batches, scannedBatch{b, offset})
			offset += b.getEncodedBytes()
			scan.endOffset = offset
		default:
			scan.orphans = append(scan.orphans, b)
			offset += vfs.BlockBytes
		}
	}
	return scan, nil
}

// isContinuedBy does not require b to lie at endOffset, because releases up to cluster version 3 appended after forged batches.
func (s *segmentScan) isContinuedBy(b *batch) bool {
	return len(s.batches) > 0 && b.isSuccessorOf(&s.batches[len(s.batches)-1].batch)
}

func (b *batch) isSuccessorOf(previous *batch) bool {
	return b.getLogID() == previous.getLogID() && b.sequence == previous.sequence+1
}

// scanSegments reads segments from the newest back to the first one that reaches snapshotIndex,
// and returns them in ascending order. Older segments are obsolete, so damage to them is harmless.
func (l *Log) scanSegments(numbers []uint64, snapshotIndex uint64) ([]segmentScan, error) {
	var scans []segmentScan
	var content []byte
	for _, number := range slices.Backward(numbers) {
		path := l.pool.getPath(number, segmentSuffix)
		var err error
		if content, err = vfs.ReadFile(l.pool.fileSystem, path, content); err != nil {
			return nil, err
		}
		scan, err := scanSegment(content, number)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		scans = append(scans, scan)
		if len(scan.batches) > 0 && scan.batches[0].firstIndex <= snapshotIndex {
			break
		}
	}
	slices.Reverse(scans)
	return scans, nil
}

// replay is the result of applying the longest series of batches with consecutive sequences.
type replay struct {
	// lastBatch is the last applied batch, or nil.
	lastBatch *batch
	// newestBatch has the highest sequence of all authentic headers, applied or not. It is nil if there is none.
	newestBatch  *batch
	entries      []raft.Entry
	index        logIndex
	endOffset    int
	segmentCount int
}

func replaySegments(scans []segmentScan) replay {
	r := replay{segmentCount: len(scans)}
	entryCount, isAuthentic := 0, map[logID]bool{}
	for _, scan := range scans {
		for index := range scan.batches {
			entryCount += len(scan.batches[index].entries)
		}
		if scan.logID != nil {
			isAuthentic[*scan.logID] = true
		}
	}
	r.entries = make([]raft.Entry, 0, entryCount)
	for _, scan := range scans {
		for index := range scan.batches {
			b := &scan.batches[index].batch
			r.observeHeader(b)
			if r.lastBatch != nil && !b.isSuccessorOf(r.lastBatch) {
				continue
			}
			r.index.addBatch(b, scan.batches[index].offset, scan.fileBytes)
			r.applyBatch(b)
			r.endOffset = scan.endOffset
		}
		for index := range scan.orphans {
			if b := &scan.orphans[index]; isAuthentic[b.getLogID()] {
				r.observeHeader(b)
			}
		}
	}
	return r
}

func (r *replay) observeHeader(b *batch) {
	if r.newestBatch == nil || b.sequence > r.newestBatch.sequence {
		r.newestBatch = b
	}
}

func (r *replay) applyBatch(b *batch) {
	retainedCount := uint64(0)
	if !b.isReset && len(r.entries) > 0 && b.firstIndex > r.entries[0].Index {
		retainedCount = b.firstIndex - r.entries[0].Index
	}
	r.entries, r.lastBatch = append(r.entries[:retainedCount], b.entries...), b
}

// getLastSequence returns the sequence of the last applied batch, or 0.
func (r *replay) getLastSequence() uint64 {
	if r.lastBatch == nil {
		return 0
	}
	return r.lastBatch.sequence
}

// buildRecovered also reports whether the log contains the snapshot's position, and so can be continued.
func (r *replay) buildRecovered(snapshot raft.Position) (recovered Recovered, containsSnapshot bool) {
	if r.lastBatch != nil {
		recovered.HardState = r.lastBatch.hardState
		firstIndex := r.lastBatch.firstIndex
		if len(r.entries) > 0 {
			firstIndex = r.entries[0].Index
		}
		if firstIndex > snapshot.Index {
			recovered.Damage = fmt.Sprintf("log starts at index %d, after snapshot index %d", firstIndex, snapshot.Index)
		} else if offset := snapshot.Index - firstIndex; offset < uint64(len(r.entries)) && r.entries[offset].Term == snapshot.Term {
			recovered.Entries, containsSnapshot = r.entries[offset+1:], true
		}
	} else if r.segmentCount > 0 {
		// A log's first segment is created atomically, with its first batch.
		recovered.Damage = fmt.Sprintf("none of the %d segments starts with an intact batch", r.segmentCount)
	}
	// A batch is written only after its predecessor was synced. So a header with sequence n
	// proves that batch n-1 was durable, and only the batch after the last intact one can be torn.
	if newest := r.newestBatch; newest != nil && newest.sequence > r.getLastSequence()+1 {
		recovered.Damage = fmt.Sprintf("batch %d is unreadable, but segment %016x holds batch %d",
			r.getLastSequence()+1, newest.segmentNumber, newest.sequence)
		// The newest commit index is not taken: it may refer to entries that replaced part of the prefix.
		recovered.HardState.Term, recovered.HardState.Vote = newest.hardState.Term, newest.hardState.Vote
	}
	recovered.IsDamaged = recovered.Damage != ""
	recovered.HardState.Commit = min(recovered.HardState.Commit, snapshot.Index+uint64(len(recovered.Entries)))
	return recovered, containsSnapshot
}
