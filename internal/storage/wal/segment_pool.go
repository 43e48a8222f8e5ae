package wal

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/storage/vfs"
)

const (
	segmentSuffix = ".wal"
	// freeSuffix marks a file that waits for reuse. Recovery does not read it.
	freeSuffix = ".free"

	// Segment sizes double from firstSpareBytes, so that a small log uses little disk.
	firstSpareBytes = 1 << 20
	// A log that has reached Options.RetainedBytes frees one segment for each new one.
	maxFreeCount = 1
	// fillBytesPerSecond paces the zero fill. A faster log extends its current file meanwhile.
	fillBytesPerSecond = 32 << 20
	retryInterval      = time.Second
	// bulkBatchBytes is the mean size, over about meanBatchCount batches, from which the zero fill
	// stops. It would save such a batch little latency, and take disk bandwidth from it.
	bulkBatchBytes = 512 << 10
	meanBatchCount = 16
)

var getZeroBlocks = sync.OnceValue(func() []byte { return vfs.AllocateBlocks(vfs.PacedWriteBytes) })

func formatName(number uint64, suffix string) string { return fmt.Sprintf("%016x%s", number, suffix) }

// parseNumbers returns the numbers of the names that formatName produced with suffix.
func parseNumbers(names []string, suffix string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 64)
		if err == nil && name == formatName(number, suffix) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

type segmentFile struct {
	vfs.File
	number uint64
	// sizeBytes is the size at the time of opening. Writes below it allocate nothing.
	sizeBytes int
}

// segmentPool keeps one spare segment ready, from released segments or else from zeros.
// Its failures cost only latency, so it retries them and leaves error reports to Append.
type segmentPool struct {
	fileSystem      vfs.FS
	directory       string
	maxSegmentBytes int
	takeFreeFile    func(path string) (isMoved bool)

	// Only maintenance uses these fields once it has started.
	// lastNumber is at least the segment number of every batch in every file.
	lastNumber  uint64
	freeNumbers []uint64
	spareBytes  int

	// Only the log's writer uses meanBatchBytes and stores isBulkLoad.
	meanBatchBytes int
	isBulkLoad     atomic.Bool

	wakeup     chan struct{}
	cancel     context.CancelFunc
	maintainer sync.WaitGroup
	// maintenanceMutex is held during maintainFiles.
	maintenanceMutex sync.Mutex

	// mutex is never held during I/O.
	mutex           sync.Mutex
	isRunning       bool
	spare           *segmentFile
	finished        *segmentFile
	releasedNumbers []uint64
}

func newSegmentPool(fileSystem vfs.FS, directory string, maxSegmentBytes int, names []string) *segmentPool {
	freeNumbers := parseNumbers(names, freeSuffix)
	return &segmentPool{
		fileSystem: fileSystem, directory: directory, maxSegmentBytes: maxSegmentBytes, freeNumbers: freeNumbers,
		lastNumber: slices.Max(slices.Concat([]uint64{0}, freeNumbers, parseNumbers(names, segmentSuffix))),
		wakeup:     make(chan struct{}, 1), cancel: func() {},
	}
}

func (p *segmentPool) getPath(number uint64, suffix string) string {
	return filepath.Join(p.directory, formatName(number, suffix))
}

func (p *segmentPool) allocateNumber() uint64 {
	p.lastNumber++
	return p.lastNumber
}

func (p *segmentPool) openSegment(number uint64, suffix string) (*segmentFile, error) {
	file, err := p.fileSystem.OpenFile(p.getPath(number, suffix))
	if err != nil {
		return nil, err
	}
	size, err := file.GetSize()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segmentFile{File: file, number: number, sizeBytes: int(size) &^ (vfs.BlockBytes - 1)}, nil
}

func (p *segmentPool) startMaintenance(currentSegmentBytes int) {
	p.spareBytes = min(max(firstSpareBytes, currentSegmentBytes), p.maxSegmentBytes)
	if !p.fileSystem.IsSimulated() {
		var ctx context.Context
		ctx, p.cancel = context.WithCancel(context.Background())
		p.maintainer.Go(func() { p.runMaintainer(ctx) })
	}
	p.mutex.Lock()
	p.isRunning = true
	p.unlockAndRequestMaintenance()
}

func (p *segmentPool) unlockAndRequestMaintenance() {
	if p.isRunning && p.fileSystem.IsSimulated() {
		p.isRunning = false // Excludes other callers until the inline run ends.
		p.mutex.Unlock()
		_ = p.maintainFiles(context.Background()) // The next request retries.
		p.mutex.Lock()
		p.isRunning = true
	}
	p.mutex.Unlock()
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

func (p *segmentPool) runMaintainer(ctx context.Context) {
	for ctx.Err() == nil {
		wakeup, retry := p.wakeup, (<-chan time.Time)(nil)
		if err := p.maintainFiles(ctx); err != nil {
			wakeup, retry = nil, time.After(retryInterval)
		}
		select {
		case <-wakeup:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// recordBatch updates the mean batch size, and reports whether it indicates a bulk load.
func (p *segmentPool) recordBatch(batchBytes int) (isBulkLoad bool) {
	p.meanBatchBytes += (batchBytes - p.meanBatchBytes) / meanBatchCount
	isBulkLoad = p.meanBatchBytes >= min(bulkBatchBytes, p.maxSegmentBytes/2)
	p.isBulkLoad.Store(isBulkLoad)
	return isBulkLoad
}

// exchangeSegment returns the spare segment and takes over current, or returns nil if no spare is ready.
func (p *segmentPool) exchangeSegment(current *segmentFile) *segmentFile {
	p.mutex.Lock()
	defer p.unlockAndRequestMaintenance()
	spare := p.spare
	if spare != nil {
		p.spare, p.finished = nil, current
	}
	return spare
}

func (p *segmentPool) releaseSegments(numbers []uint64) {
	p.mutex.Lock()
	defer p.unlockAndRequestMaintenance()
	p.releasedNumbers = append(p.releasedNumbers, numbers...)
}

// waitForMaintenance ends a zero fill, and waits for the running attempt to prepare a spare segment.
func (p *segmentPool) waitForMaintenance() {
	p.isBulkLoad.Store(true)
	p.maintenanceMutex.Lock()
	defer p.maintenanceMutex.Unlock()
}

func (p *segmentPool) maintainFiles(ctx context.Context) error {
	p.maintenanceMutex.Lock()
	defer p.maintenanceMutex.Unlock()
	p.mutex.Lock()
	finished, releasedNumbers, needsSpare := p.finished, p.releasedNumbers, p.spare == nil
	p.finished, p.releasedNumbers = nil, nil
	p.mutex.Unlock()

	var err error
	if finished != nil {
		err = finished.Close()
	}
	// A segment that fails here stays on disk, and the next recovery releases it again.
	for _, number := range releasedNumbers {
		err = errors.Join(err, p.freeSegment(number))
	}
	if !needsSpare {
		return err
	}
	spare, spareErr := p.prepareSpare(ctx)
	p.mutex.Lock()
	p.spare = spare
	p.mutex.Unlock()
	return errors.Join(err, spareErr)
}

func (p *segmentPool) freeSegment(number uint64) error {
	linkCount, err := p.fileSystem.CountLinks(p.getPath(number, segmentSuffix))
	if err != nil {
		return err
	}
	// A file with another link is part of a snapshot, and must not be overwritten.
	if linkCount > 1 || len(p.freeNumbers) >= maxFreeCount {
		return p.fileSystem.Remove(p.getPath(number, segmentSuffix))
	}
	if err := p.fileSystem.Rename(p.getPath(number, segmentSuffix), p.getPath(number, freeSuffix)); err != nil {
		return err
	}
	p.freeNumbers = append(p.freeNumbers, number)
	return nil
}

// prepareSpare returns a file that durably has the name of the next segment. It is fully written, except in a bulk load.
func (p *segmentPool) prepareSpare(ctx context.Context) (*segmentFile, error) {
	number := p.allocateNumber()
	freeNumber := number
	var spare *segmentFile
	var err error
	if len(p.freeNumbers) == 0 && p.takeFreeFile != nil && p.takeFreeFile(p.getPath(number, freeSuffix)) {
		p.freeNumbers = append(p.freeNumbers, number)
	}
	if len(p.freeNumbers) > 0 {
		// If a crash kept the rename below but lost the one to freeSuffix, the file would
		// have two segment names, and releasing the obsolete one would overwrite live data.
		if err := p.fileSystem.SyncDirectory(p.directory); err != nil {
			return nil, err
		}
		freeNumber, p.freeNumbers = p.freeNumbers[0], p.freeNumbers[1:]
		spare, err = p.openSegment(freeNumber, freeSuffix)
	} else {
		spare = &segmentFile{}
		spare.File, err = p.fileSystem.CreateFile(p.getPath(freeNumber, freeSuffix))
	}
	if err != nil {
		return nil, err
	}
	path := p.getPath(freeNumber, freeSuffix)
	if err = errors.Join(p.fillWithZeros(ctx, spare), spare.Close()); err == nil {
		err = p.fileSystem.Rename(path, p.getPath(number, segmentSuffix))
	}
	if err == nil {
		path, err = p.getPath(number, segmentSuffix), p.fileSystem.SyncDirectory(p.directory)
	}
	if err != nil {
		// On a full disk, the removal returns the space to Append.
		return nil, errors.Join(err, p.fileSystem.Remove(path))
	}
	p.spareBytes = min(2*p.spareBytes, p.maxSegmentBytes)
	return p.openSegment(number, segmentSuffix)
}

func (p *segmentPool) fillWithZeros(ctx context.Context, spare *segmentFile) error {
	pacer := vfs.NewPacer(p.fileSystem, fillBytesPerSecond)
	for spare.sizeBytes < p.spareBytes && !p.isBulkLoad.Load() {
		blocks := getZeroBlocks()[:min(vfs.PacedWriteBytes, p.spareBytes-spare.sizeBytes)]
		if err := pacer.WaitForBudget(ctx, len(blocks)); err != nil {
			return err
		}
		if _, err := spare.WriteAt(blocks, int64(spare.sizeBytes)); err != nil {
			return err
		}
		spare.sizeBytes += len(blocks)
	}
	return spare.Sync()
}

func (p *segmentPool) closePool() (err error) {
	p.cancel()
	p.maintainer.Wait()
	p.mutex.Lock()
	files := []*segmentFile{p.spare, p.finished}
	p.isRunning, p.spare, p.finished = false, nil, nil
	p.mutex.Unlock()
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
