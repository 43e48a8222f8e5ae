// Package wal is the write-ahead log: Raft entries and hard state in checksummed segment files.
//
// An append is one block-aligned write and one fdatasync. It never touches a block of an earlier
// append, and it overwrites blocks that were written in the background, so the sync needs no file
// system journal commit. Only a bulk load, which bandwidth limits, extends its files instead.
// Recovery trims a torn last batch and reports any other loss as damage.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

const (
	defaultSegmentBytes     = 32 << 20
	maxExtendedSegmentBytes = 48 << 20
	// maxRetainedBufferBytes bounds the encoding buffer that is kept between appends.
	maxRetainedBufferBytes = 16 << 20
)

var errNotPrepared = errors.New("WAL is not prepared")

// Options configures a log.
type Options struct {
	// ClusterID, if not 0, is saved with the batches.
	ClusterID uint64
	// SegmentBytes is the size to which segment files grow. The default is 32 MiB.
	SegmentBytes int64
	// RetainedBytes is the size of the sealed segments up to which obsolete ones are kept for ReadEntries.
	RetainedBytes int64
	// PinnedBytes, if it is larger, replaces RetainedBytes for the segments that SetPinnedIndex names.
	PinnedBytes int64
	// MaxRecoveredBytes, if not 0, is the size of the entries' Data above which Open sets Recovered.OmitsCommands.
	MaxRecoveredBytes int64
	// TakeFreeFile, if set, may move a former segment of this log to path, once nothing else needs that file.
	TakeFreeFile func(path string) (isMoved bool)
}

// Log is an open write-ahead log. Prepare, Append, Reset and Close must not run concurrently.
// The other methods may be called from any goroutine.
type Log struct {
	pool          *segmentPool
	clusterID     uint64
	diskID        [16]byte
	sequence      atomic.Uint64
	appendedBytes atomic.Int64

	// prepare performs the writes that recovery found necessary. It is nil once it has run.
	prepare func() error
	// damagedLog reads the intact entries of the segments that prepare replaces. It is nil unless Open omitted their Data.
	damagedLog *Log
	// err fails every write. The first I/O error stays, because the file's content is then unknown.
	err     error
	current *segmentFile
	offset  int
	buffer  []byte

	retainedBytes int
	pinnedBytes   int
	// minPinnedBytes requires indexMutex.
	minPinnedBytes int
	// Only the writer changes index.lastIndex, so it reads that without indexMutex.
	indexMutex sync.Mutex
	index      logIndex

	readMutex  sync.Mutex
	readBuffer []byte
}

// Open reads the log in directory, which need not exist, and returns its content after
// snapshotPosition. It modifies nothing: call Prepare before the first Append.
func Open(fileSystem vfs.FS, directory string, options Options, snapshotPosition raft.Position) (*Log, Recovered, error) {
	names, err := fileSystem.ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, Recovered{}, err
	}
	segmentBytes := vfs.RoundUpToBlock(int(cmp.Or(options.SegmentBytes, defaultSegmentBytes)))
	l := &Log{pool: newSegmentPool(fileSystem, directory, segmentBytes, names), err: errNotPrepared, retainedBytes: int(options.RetainedBytes)}
	l.clusterID = options.ClusterID
	l.pinnedBytes = int(options.PinnedBytes)
	l.pool.takeFreeFile = options.TakeFreeFile
	numbers := parseNumbers(names, segmentSuffix)
	filter := dataFilter{minIndex: snapshotPosition.Index + 1, maxBytes: options.MaxRecoveredBytes}
	scans, err := l.scanSegments(numbers, snapshotPosition.Index, &filter)
	if err != nil {
		return nil, Recovered{}, err
	}
	replayed := replaySegments(scans)
	recovered, containsSnapshot := replayed.buildRecovered(snapshotPosition)
	recovered.OmitsCommands = filter.isLimitExceeded() && len(recovered.Entries) > 0
	l.sequence.Store(replayed.getLastSequence())

	if replayed.lastBatch == nil || recovered.IsDamaged {
		l.diskID = fileSystem.GenerateID()
		if replayed.newestBatch != nil {
			l.sequence.Store(replayed.newestBatch.sequence)
		}
		firstBatch := newResetBatch(recovered.HardState, snapshotPosition)
		var omittedEntries []raft.Entry
		if recovered.OmitsCommands {
			l.damagedLog = &Log{pool: l.pool, diskID: replayed.lastBatch.diskID, index: replayed.index}
			omittedEntries = recovered.Entries
		} else {
			firstBatch.entries = append(firstBatch.entries, recovered.Entries...)
		}
		l.prepare = func() error { return l.createFirstSegment(&firstBatch, omittedEntries, numbers) }
		return l, recovered, nil
	}
	l.diskID, l.index, l.offset = replayed.lastBatch.diskID, replayed.index, replayed.endOffset
	for _, scan := range scans {
		l.appendedBytes.Add(int64(scan.endOffset))
	}
	hardState := recovered.HardState
	// No segment follows the one of createFirstSegment until its quarantine is durable.
	mayBeUnfinishedRepair := len(scans) == 1 && scans[0].batches[0].isReset
	l.prepare = func() error {
		if err := l.reopenLastSegment(numbers, mayBeUnfinishedRepair); err != nil {
			return err
		}
		if !containsSnapshot {
			return l.Reset(hardState, snapshotPosition)
		}
		// A copy of the disk can hold a next batch that this one lost in a failed sync.
		// The empty batch uses up that sequence, so no witness can confuse the two.
		return l.Append(hardState, nil)
	}
	return l, recovered, nil
}

// Discard renames the files of the log in directory, which must not be open, to NAME.N.damaged.
func Discard(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.ListDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.QuarantineFiles(fileSystem, directory, slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasSuffix(name, segmentSuffix) && !strings.HasSuffix(name, freeSuffix)
	}))
}

// Prepare makes the recovered state durable and the log writable. It quarantines damaged files.
func (l *Log) Prepare() error {
	prepare := l.prepare
	if prepare == nil {
		return l.err
	}
	l.prepare, l.err = nil, nil
	if err := prepare(); err != nil {
		l.err = err
		return err
	}
	l.pool.startMaintenance(l.current.sizeBytes)
	return nil
}

// createFirstSegment atomically starts a log that makes the segments with oldNumbers obsolete.
func (l *Log) createFirstSegment(firstBatch *batch, omittedEntries []raft.Entry, oldNumbers []uint64) error {
	fileSystem, directory := l.pool.fileSystem, l.pool.directory
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	number := l.pool.allocateNumber()
	err := vfs.ReplaceFileFunc(fileSystem, l.pool.getPath(number, segmentSuffix), func(file vfs.File) error {
		return l.writeFirstSegment(&segmentFile{File: file, number: number}, firstBatch, omittedEntries)
	})
	if err != nil {
		return err
	}
	l.damagedLog = nil
	if l.current, err = l.pool.openSegment(number, segmentSuffix); err != nil {
		return err
	}
	return l.quarantineSegments(oldNumbers)
}

func (l *Log) quarantineSegments(oldNumbers []uint64) error {
	if len(oldNumbers) == 0 {
		return nil
	}
	var oldNames []string
	for _, oldNumber := range oldNumbers {
		oldNames = append(oldNames, formatName(oldNumber, segmentSuffix))
	}
	return vfs.QuarantineFiles(l.pool.fileSystem, l.pool.directory, oldNames)
}

// writeFirstSegment writes b, and then copies omittedEntries from damagedLog, one extent per batch.
// It may record the batches before their sync, because the log is unusable unless Prepare succeeds.
func (l *Log) writeFirstSegment(segment *segmentFile, b *batch, omittedEntries []raft.Entry) error {
	for {
		batchBytes := b.getEncodedBytes()
		if _, err := segment.WriteAt(l.encodeNextBatch(b, segment.number, batchBytes), int64(l.offset)); err != nil {
			return err
		}
		if l.recordDurableBatch(b, batchBytes, segment.sizeBytes); len(omittedEntries) == 0 {
			return nil
		}
		entries, err := l.ReadRecovered(omittedEntries)
		if err != nil {
			return err
		}
		b, omittedEntries = &batch{hardState: b.hardState, firstIndex: entries[0].Index, entries: entries}, omittedEntries[len(entries):]
	}
}

// reopenLastSegment continues a recovered log, and releases those of numbers that are not part of it.
// If mayBeUnfinishedRepair and none of them has this log's ID, it quarantines them instead.
func (l *Log) reopenLastSegment(numbers []uint64, mayBeUnfinishedRepair bool) (err error) {
	segments := l.index.segments
	if l.current, err = l.pool.openSegment(segments[len(segments)-1].number, segmentSuffix); err != nil {
		return err
	}
	// The previous process may have died between its last write and the sync.
	if err := l.current.Sync(); err != nil {
		return err
	}
	if err := l.pool.fileSystem.SyncDirectory(l.pool.directory); err != nil {
		return err
	}
	unusedNumbers := slices.DeleteFunc(numbers, func(number uint64) bool {
		return slices.ContainsFunc(segments, func(segment segmentInfo) bool { return segment.number == number })
	})
	if mayBeUnfinishedRepair {
		if hasOwnSegment, err := l.containsOwnSegment(unusedNumbers); err != nil {
			return err
		} else if !hasOwnSegment {
			return l.quarantineSegments(unusedNumbers)
		}
	}
	l.pool.releaseSegments(unusedNumbers)
	return nil
}

// containsOwnSegment reports whether one of the segments with numbers starts with a header that has this log's ID.
func (l *Log) containsOwnSegment(numbers []uint64) (bool, error) {
	for _, number := range slices.Backward(numbers) {
		path := l.pool.getPath(number, segmentSuffix)
		block, err := vfs.ReadBlocks(l.pool.fileSystem, path, 0, vfs.BlockBytes, nil)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, fmt.Errorf("read %s: %w", path, err)
		}
		if b, err := decodeHeader(block, number); err == nil && b.getLogID() == logID(l.diskID[:logIDBytes]) {
			return true, nil
		}
	}
	return false, nil
}

// GetDiskID returns the random identity of this log.
func (l *Log) GetDiskID() [16]byte { return l.diskID }

// RenewDiskID gives the log a new identity, and must precede Prepare. A log that may have been rolled
// back needs one: it will reuse sequences that a copy of the disk holds with other content.
func (l *Log) RenewDiskID() {
	id := l.pool.fileSystem.GenerateID()
	copy(l.diskID[logIDBytes:], id[:])
}

// GetSequence returns the number of the last durable batch. Truncation never lowers it.
func (l *Log) GetSequence() uint64 { return l.sequence.Load() }

// GetAppendedBytes returns the disk space of the batches that were recovered or appended since Open.
// A batch takes at least vfs.BlockBytes, so this can far exceed the size of the entries.
func (l *Log) GetAppendedBytes() int64 { return l.appendedBytes.Load() }

// Append durably saves hardState and entries. The entries must be contiguous, and replace any saved
// entries from entries[0].Index on. After an error every write fails until the log is reopened.
func (l *Log) Append(hardState raft.HardState, entries []raft.Entry) error {
	b := batch{hardState: hardState, firstIndex: l.index.lastIndex + 1, entries: entries}
	if len(entries) > 0 && l.err == nil {
		b.firstIndex = entries[0].Index
		lastIndex := entries[len(entries)-1].Index
		if b.firstIndex > l.index.lastIndex+1 || lastIndex != b.firstIndex+uint64(len(entries)-1) {
			panic(fmt.Sprintf("append to WAL: %d entries with indexes %d to %d do not continue last index %d",
				len(entries), b.firstIndex, lastIndex, l.index.lastIndex))
		}
	}
	return l.writeBatch(&b)
}

// Reset durably drops all entries and continues at position.Index+1.
// The snapshot at position must be durable already.
func (l *Log) Reset(hardState raft.HardState, position raft.Position) error {
	b := newResetBatch(hardState, position)
	if err := l.writeBatch(&b); err != nil {
		return err
	}
	l.Release(position.Index)
	return nil
}

func newResetBatch(hardState raft.HardState, position raft.Position) batch {
	placeholder := raft.Entry{Index: position.Index, Term: position.Term, LogTime: position.LogTime}
	return batch{hardState: hardState, firstIndex: position.Index, isReset: true, entries: []raft.Entry{placeholder}}
}

func (l *Log) writeBatch(b *batch) error {
	if l.err != nil {
		return l.err
	}
	batchBytes := b.getEncodedBytes()
	// A recycled file that was once extended is filled again, because all of it counts toward Options.RetainedBytes.
	limitBytes := min(l.current.sizeBytes, max(l.pool.maxSegmentBytes, maxExtendedSegmentBytes))
	if l.pool.recordBatch(batchBytes) {
		limitBytes = max(limitBytes, l.pool.maxSegmentBytes)
	}
	// Without a spare segment the batch extends the current file, which is slower than an overwrite
	// but faster than a wait. Past maxExtendedSegmentBytes it waits, because only whole segments are released.
	if l.offset+batchBytes > limitBytes {
		if l.offset >= maxExtendedSegmentBytes {
			l.pool.waitForMaintenance()
		}
		if spare := l.pool.exchangeSegment(l.current); spare != nil {
			l.current, l.offset = spare, 0
		}
	}
	_, err := l.current.WriteAt(l.encodeNextBatch(b, l.current.number, batchBytes), int64(l.offset))
	if err == nil {
		err = l.current.Sync()
	}
	if err != nil {
		l.err = fmt.Errorf("write batch %d: %w", b.sequence, err)
		return l.err
	}
	l.recordDurableBatch(b, batchBytes, l.current.sizeBytes)
	return nil
}

// encodeNextBatch returns blocks that stay valid until the next call.
func (l *Log) encodeNextBatch(b *batch, segmentNumber uint64, batchBytes int) []byte {
	b.diskID, b.segmentNumber, b.sequence = l.diskID, segmentNumber, l.sequence.Load()+1
	b.clusterID = l.clusterID
	blocks := l.buffer
	if batchBytes > maxRetainedBufferBytes {
		blocks = vfs.AllocateBlocks(batchBytes)
	} else if batchBytes > len(blocks) {
		l.buffer = vfs.AllocateBlocks(min(max(batchBytes, 2*len(blocks)), maxRetainedBufferBytes))
		blocks = l.buffer
	}
	encodeBatch(blocks[:batchBytes], b)
	return blocks[:batchBytes]
}

func (l *Log) recordDurableBatch(b *batch, batchBytes, fileBytes int) {
	l.indexMutex.Lock()
	l.index.addBatch(b, l.offset, l.offset+batchBytes, fileBytes)
	l.indexMutex.Unlock()
	if l.offset == 0 {
		l.recycleSegments()
	}
	l.offset += batchBytes
	l.sequence.Store(b.sequence)
	l.appendedBytes.Add(int64(batchBytes))
}

// Release records a durable snapshot at index. The segments that it makes obsolete are recycled
// in the background, once Options.RetainedBytes requires it. It must not be called before Prepare.
func (l *Log) Release(index uint64) {
	l.indexMutex.Lock()
	l.index.markObsolete(index)
	l.indexMutex.Unlock()
	l.recycleSegments()
}

// SetPinnedIndex keeps the entries from index on readable, within Options.PinnedBytes.
// Zero pins none. The pin is not durable. The call does not wait for the disk, and must not precede Prepare.
func (l *Log) SetPinnedIndex(index uint64) {
	l.indexMutex.Lock()
	l.index.pinnedIndex = index
	l.indexMutex.Unlock()
	l.recycleSegments()
}

// SetMinPinnedBytes replaces Options.PinnedBytes while byteCount is larger. It may overlap any call.
func (l *Log) SetMinPinnedBytes(byteCount int64) {
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	l.minPinnedBytes = int(byteCount)
}

func (l *Log) recycleSegments() {
	l.indexMutex.Lock()
	numbers := l.index.dropSegments(l.retainedBytes, max(l.pinnedBytes, l.minPinnedBytes))
	l.indexMutex.Unlock()
	if len(numbers) > 0 {
		l.pool.releaseSegments(numbers)
	}
}

// Close stops the background work and closes the files. It writes nothing.
func (l *Log) Close() error {
	err := l.pool.closePool()
	if l.current != nil {
		err = errors.Join(err, l.current.Close())
	}
	l.current, l.prepare, l.err = nil, nil, fmt.Errorf("write WAL: %w", fs.ErrClosed)
	return err
}
