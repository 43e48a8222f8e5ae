package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

const (
	// extentBytes is the length at which an extent takes no further batch.
	extentBytes = 512 << 10
	// maxReadBytes excludes a batch that would overflow a peer's send queue. Recovery from damage can write the whole log as one batch.
	maxReadBytes = 32 << 20
	// MinLocatedBytes is the length of Entry.Data from which LocateData finds an entry.
	MinLocatedBytes = 2 << 10
)

// segmentInfo describes a segment that holds at least one batch.
type segmentInfo struct {
	number uint64
	// firstIndex is that of the segment's first batch. Recovery from a snapshot
	// at or above it needs no earlier segment.
	firstIndex uint64
	fileBytes  int
}

// extent is a series of batches in one segment, of which each continues the previous one.
// It holds the entries from firstIndex up to the next extent's.
type extent struct {
	firstIndex, segmentNumber uint64
	startOffset, endOffset    int
}

type locatedEntry struct {
	index, term, segmentNumber uint64
	dataOffset                 int
}

// logIndex maps the durable entries to their files. Its slices are in ascending order.
type logIndex struct {
	// A durable snapshot has made the first obsoleteCount segments obsolete.
	segments      []segmentInfo
	obsoleteCount int
	extents       []extent
	largeEntries  []locatedEntry
	lastIndex     uint64
	pinnedIndex   uint64
}

// addBatch records that b lies in [offset, endOffset) of a file that had fileBytes before b was written.
func (x *logIndex) addBatch(b *batch, offset, endOffset, fileBytes int) {
	if offset == 0 {
		x.segments = append(x.segments, segmentInfo{number: b.segmentNumber, firstIndex: b.firstIndex})
	}
	x.segments[len(x.segments)-1].fileBytes = max(fileBytes, endOffset)

	added := extent{b.firstIndex, b.segmentNumber, offset, endOffset}
	if b.isReset {
		x.extents, x.largeEntries = nil, nil
		added.firstIndex++ // The placeholder is no entry.
	}
	if last := len(x.extents) - 1; last >= 0 && offset > 0 && b.firstIndex == x.lastIndex+1 && offset-x.extents[last].startOffset < extentBytes {
		x.extents[last].endOffset = endOffset
	} else {
		x.extents = append(x.extents[:x.countExtentsBelow(added.firstIndex)], added)
	}
	if b.firstIndex <= x.lastIndex {
		x.largeEntries = x.largeEntries[:x.countLargeEntriesBelow(b.firstIndex)]
	}
	offset += batchHeaderBytes
	for index := range b.entries {
		entry := &b.entries[index]
		if offset += entryHeaderBytes; len(entry.Data) >= MinLocatedBytes {
			x.largeEntries = append(x.largeEntries, locatedEntry{entry.Index, entry.Term, b.segmentNumber, offset})
		}
		offset += len(entry.Data)
	}
	x.lastIndex = b.firstIndex + uint64(len(b.entries)) - 1
}

func (x *logIndex) countExtentsBelow(index uint64) int {
	return sort.Search(len(x.extents), func(i int) bool { return x.extents[i].firstIndex >= index })
}

func (x *logIndex) countLargeEntriesBelow(index uint64) int {
	return sort.Search(len(x.largeEntries), func(i int) bool { return x.largeEntries[i].index >= index })
}

// markObsolete records a durable snapshot at index.
func (x *logIndex) markObsolete(index uint64) {
	for segmentIndex, segment := range x.segments {
		if segment.firstIndex <= index {
			x.obsoleteCount = max(x.obsoleteCount, segmentIndex)
		}
	}
	x.largeEntries = slices.Delete(x.largeEntries, 0, x.countLargeEntriesBelow(index+1))
}

// dropSegments drops obsolete segments until those before the last take at most retainedBytes, and returns their numbers.
// A pinned segment is dropped only above pinnedBytes.
func (x *logIndex) dropSegments(retainedBytes, pinnedBytes int) (numbers []uint64) {
	sealedBytes := 0
	for _, segment := range x.segments[:len(x.segments)-1] {
		sealedBytes += segment.fileBytes
	}
	for ; x.obsoleteCount > 0 && sealedBytes > retainedBytes; x.obsoleteCount-- {
		isPinned := x.pinnedIndex != 0 && x.pinnedIndex < x.segments[1].firstIndex
		if isPinned && sealedBytes <= pinnedBytes {
			break
		}
		sealedBytes -= x.segments[0].fileBytes
		numbers, x.segments = append(numbers, x.segments[0].number), x.segments[1:]
	}
	x.extents = slices.DeleteFunc(x.extents, func(e extent) bool { return e.segmentNumber < x.segments[0].number })
	return numbers
}

// findExtent returns the extent that holds the entry at index, and the last entry in it that has not been replaced.
func (x *logIndex) findExtent(index uint64) (_ extent, lastIndex uint64, isFound bool) {
	count := x.countExtentsBelow(index + 1)
	switch {
	case count == 0 || index > x.lastIndex:
		return extent{}, 0, false
	case count == len(x.extents):
		return x.extents[count-1], x.lastIndex, true
	}
	return x.extents[count-1], x.extents[count].firstIndex - 1, true
}

// ReadEntries returns about extentBytes of durable entries, from firstIndex to at most maxIndex.
// It returns none if the log does not hold firstIndex, or its extent exceeds maxReadBytes. No write may replace these entries meanwhile.
func (l *Log) ReadEntries(firstIndex, maxIndex uint64) ([]raft.Entry, error) {
	return l.readExtent(firstIndex, maxIndex, maxReadBytes)
}

// ReadRecovered returns one or more leading elements of recovered, a part of Recovered.Entries, with their Data. It must precede Prepare.
func (l *Log) ReadRecovered(recovered []raft.Entry) ([]raft.Entry, error) {
	entries, err := cmp.Or(l.damagedLog, l).readExtent(recovered[0].Index, recovered[len(recovered)-1].Index, math.MaxInt)
	hasSamePosition := func(left, right raft.Entry) bool { return left.Index == right.Index && left.Term == right.Term }
	if err == nil && (len(entries) == 0 || !slices.EqualFunc(entries, recovered[:min(len(entries), len(recovered))], hasSamePosition)) {
		return nil, fmt.Errorf("the %d entries from index %d differ from the recovered ones", len(entries), recovered[0].Index)
	}
	return entries, err
}

func (l *Log) readExtent(firstIndex, maxIndex uint64, maxBytes int) ([]raft.Entry, error) {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	l.indexMutex.Lock()
	found, lastIndex, isFound := l.index.findExtent(firstIndex)
	l.indexMutex.Unlock()
	if !isFound || found.endOffset-found.startOffset > maxBytes {
		return nil, nil
	}
	path := l.pool.getPath(found.segmentNumber, segmentSuffix)
	var err error
	l.readBuffer, err = vfs.ReadBlocks(l.pool.fileSystem, path, found.startOffset, found.endOffset, l.readBuffer)
	// Recovery accepts a batch whose file ends within its padding.
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// A file that was recycled during the read holds batches with another segment number, or a client's bytes.
	scan, err := scanSegment(&segmentReader{fileBytes: len(l.readBuffer), window: l.readBuffer}, found.segmentNumber, &dataFilter{minIndex: firstIndex})
	if err != nil || scan.endOffset != len(l.readBuffer) || *scan.logID != logID(l.diskID[:]) {
		return nil, errors.Join(fmt.Errorf("%s has no intact batch at offset %d", path, found.startOffset+scan.endOffset), err)
	}
	var entries []raft.Entry
	for index := range scan.batches {
		entries = append(entries, scan.batches[index].entries...)
	}
	return slices.DeleteFunc(entries, func(entry raft.Entry) bool { return entry.Index < firstIndex || entry.Index > min(lastIndex, maxIndex) }), nil
}

// GetSealedIndex returns the index that precedes the segment that is being written.
func (l *Log) GetSealedIndex() uint64 {
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	return max(l.index.segments[len(l.index.segments)-1].firstIndex, 1) - 1
}

// LocateData finds the Data of an entry that has at least MinLocatedBytes, follows the last Release, and lies in a sealed segment.
// The log never writes to that file again while it has another hard link. The link must be made before the next Release.
func (l *Log) LocateData(index, term uint64) (_ vfs.Location, isFound bool) {
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	later := l.index.largeEntries[l.index.countLargeEntriesBelow(index):]
	if len(later) == 0 || later[0].index != index || later[0].term != term {
		return vfs.Location{}, false
	}
	for _, segment := range l.index.segments[:len(l.index.segments)-1] {
		if segment.number == later[0].segmentNumber {
			return vfs.Location{Path: l.pool.getPath(segment.number, segmentSuffix), FileBytes: segment.fileBytes, Offset: later[0].dataOffset}, true
		}
	}
	return vfs.Location{}, false
}
