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
	// OmitsCommands reports that the log exceeds Options.MaxRecoveredBytes. Entries of type raft.EntryCommands
	// may then lack their Data, which Log.ReadRecovered provides.
	OmitsCommands bool
	// IsDamaged reports that synced data is missing. Entries then hold the intact prefix, and the
	// log has a new disk ID. Damage to the last batch alone cannot be distinguished from a torn
	// write and is not reported here: it lowers the sequence, which the witness detects.
	IsDamaged bool
	// Damage describes what is missing, if IsDamaged.
	Damage string
	// ClusterIDs holds each Options.ClusterID that an intact batch names. Releases up to 0.5 wrote none.
	ClusterIDs []uint64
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
	offset, endOffset int
}

// dataFilter selects the batches whose Data a scan keeps.
type dataFilter struct {
	// Batches that end before minIndex are not needed.
	minIndex uint64
	// Once neededBytes exceeds a maxBytes that is not 0, only batches with a membership are kept.
	maxBytes, neededBytes int64
}

func (f *dataFilter) isLimitExceeded() bool { return f.maxBytes != 0 && f.neededBytes > f.maxBytes }

// detachData replaces the Data of b's entries by copies, or that of all by nil.
func (f *dataFilter) detachData(b *batch) {
	isKept := b.firstIndex+uint64(len(b.entries)) > f.minIndex
	if isKept {
		for index := range b.entries {
			f.neededBytes += int64(len(b.entries[index].Data))
		}
		isKept = !f.isLimitExceeded() || slices.ContainsFunc(b.entries, func(entry raft.Entry) bool {
			return entry.Type == raft.EntryTermStart || entry.Type == raft.EntryMembership
		})
	}
	for index := range b.entries {
		if entry := &b.entries[index]; isKept {
			entry.Data = slices.Clip(slices.Clone(entry.Data))
		} else {
			entry.Data = nil
		}
	}
}

// scanSegment verifies every batch, whether or not filter keeps its Data.
func scanSegment(reader *segmentReader, number uint64, filter *dataFilter) (segmentScan, error) {
	scan := segmentScan{number: number, fileBytes: reader.fileBytes}
	for offset := 0; offset < reader.fileBytes; {
		content, err := reader.readContent(offset, vfs.BlockBytes)
		if err != nil {
			return scan, err
		}
		b, err := decodeHeader(content, number)
		if offset == 0 && err == nil {
			scan.logID = new(b.getLogID())
		}
		isNext := err == nil && (offset == 0 || scan.isContinuedBy(&b))
		if isNext {
			if content, err = reader.readContent(offset, batchHeaderBytes+getPayloadBytes(content)); err != nil {
				return scan, err
			}
		}
		switch {
		case errors.Is(err, ErrUnsupportedVersion) && offset == 0:
			return scan, err
		case err != nil:
			offset += vfs.BlockBytes
		case isNext && decodeEntries(content, &b):
			b.clusterID = decodeClusterID(content)
			scan.endOffset = offset + b.getEncodedBytes()
			filter.detachData(&b)
			scan.batches = append(scan.batches, scannedBatch{b, offset, scan.endOffset})
			offset = scan.endOffset
		default:
			scan.orphans = append(scan.orphans, b)
			offset += vfs.BlockBytes
		}
	}
	return scan, nil
}

// isContinuedBy does not require b to lie at endOffset, because releases up to 0.3 appended after forged batches.
func (s *segmentScan) isContinuedBy(b *batch) bool {
	return len(s.batches) > 0 && b.isSuccessorOf(&s.batches[len(s.batches)-1].batch)
}

func (b *batch) isSuccessorOf(previous *batch) bool {
	return b.getLogID() == previous.getLogID() && b.sequence == previous.sequence+1
}

// scanSegments reads segments from the newest back to the first one that reaches snapshotIndex,
// and returns them in ascending order. Older segments are obsolete, so damage to them is harmless.
func (l *Log) scanSegments(numbers []uint64, snapshotIndex uint64, filter *dataFilter) ([]segmentScan, error) {
	var scans []segmentScan
	var reader segmentReader
	for _, number := range slices.Backward(numbers) {
		path := l.pool.getPath(number, segmentSuffix)
		if err := reader.openFile(l.pool.fileSystem, path); err != nil {
			return nil, err
		}
		scan, err := scanSegment(&reader, number, filter)
		if err := errors.Join(err, reader.file.Close()); err != nil {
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
	clusterIDs   []uint64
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
			if b.clusterID != 0 && !slices.Contains(r.clusterIDs, b.clusterID) {
				r.clusterIDs = append(r.clusterIDs, b.clusterID)
			}
			if r.lastBatch != nil && !b.isSuccessorOf(r.lastBatch) {
				continue
			}
			r.index.addBatch(b, scan.batches[index].offset, scan.batches[index].endOffset, scan.fileBytes)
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
	recovered.ClusterIDs = r.clusterIDs
	recovered.IsDamaged = recovered.Damage != ""
	recovered.HardState.Commit = min(recovered.HardState.Commit, snapshot.Index+uint64(len(recovered.Entries)))
	return recovered, containsSnapshot
}
