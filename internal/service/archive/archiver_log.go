package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/clock"
	"quorate/internal/wire/replicationpb"
)

const (
	// segmentInterval plus the time of an upload bounds the writes that are lost with the cluster and the archiver.
	segmentInterval = time.Second
	maxSegmentBytes = 16 << 20
	// maxQueuedBatches and maxQueuedBytes arrive during an upload. Then the stream pauses, and the replica's log is the buffer.
	maxQueuedBatches = 128
	maxQueuedBytes   = 2 * maxBatchBytes
	// maxBatchBytes exceeds the largest batch of a WAL.
	maxBatchBytes = 64 << 20
)

// errSuperseded means that the archive has a later segment than this archiver knew of.
var errSuperseded = errors.New("another archiver has extended the archive")

type receivedBatch struct {
	*replicationpb.LogBatch
	// requestTime and receiveTime are the boot times of the stream's request and of this batch.
	requestTime, receiveTime time.Duration
	// releaseBytes returns the batch's share of maxQueuedBytes.
	releaseBytes func()
}

// logWriter turns the batches of successive streams into segments.
type logWriter struct {
	*Archiver
	// tail is the last segment of the archive, or nil if it has none.
	tail *segment
	// tailUnixMicroseconds is a completion time of tail that the archive holds, or 0.
	tailUnixMicroseconds int64
	// hasBatches is set once the current stream has delivered any.
	hasBatches bool
	// entries follow tail.
	entries    []*replicationpb.LogEntry
	entryBytes int
	// authHashes has the AuthSettingsHashes of the batches since this writer's latest segment.
	authHashes map[uint64]uint64
	// labelOffset is that of the labelClock at the previous entry, or 0.
	labelOffset time.Duration
}

func (a *Archiver) archiveLog(ctx context.Context) error {
	writer := &logWriter{Archiver: a, authHashes: map[uint64]uint64{}}
	rotation := a.newRotation("archive the log")
	for ctx.Err() == nil {
		err := writer.copyStream(ctx, rotation.getEndpoint(), rotation.isEntryLost())
		if writer.hasBatches {
			rotation.recordSuccess()
		}
		if ctx.Err() != nil || errors.Is(err, errSuperseded) {
			continue
		}
		if err := rotation.handleFailure(err); err != nil {
			return err
		}
		if len(rotation.failureCodes) == 0 || rotation.hasTriedAll() {
			clock.SleepUnlessDone(ctx, retryInterval)
		}
	}
	return nil
}

// loadTail finds the end of the archive, which another archiver or a write of unknown outcome may have moved.
func (w *logWriter) loadTail(ctx context.Context) error {
	if w.archive == nil {
		return nil
	}
	if err := w.archive.checkDescription(ctx); err != nil {
		return err
	}
	if w.tail != nil {
		return w.loadLastSegment(ctx, getFirstIndex(w.tail), 0)
	}
	if err := w.archive.checkExclusiveCreation(ctx); err != nil {
		return err
	}
	head, err := w.archive.ReadHead(ctx)
	if _, isBad := errors.AsType[*ObjectError](err); isBad {
		// This archiver replaces it, and lists the whole log this once.
		head = Head{}
	} else if err != nil {
		return err
	}
	firstIndex, err := w.archive.findSegmentStart(ctx, head.LastIndex)
	if err != nil {
		return err
	}
	if err := w.loadLastSegment(ctx, firstIndex, firstIndex); err != nil {
		return err
	}
	if w.tail != nil && head.LastIndex == w.tail.Last.Index && !head.getExactTime().IsZero() {
		w.tailUnixMicroseconds = head.CurrentTime.UnixMicro()
	}
	return nil
}

// loadLastSegment reads the last segment that starts above afterIndex, or else the one at lastFirstIndex unless that is 0.
func (w *logWriter) loadLastSegment(ctx context.Context, afterIndex, lastFirstIndex uint64) error {
	for firstIndex, err := range w.archive.visitSegments(ctx, afterIndex) {
		if err != nil {
			return err
		}
		lastFirstIndex = firstIndex
	}
	if lastFirstIndex == 0 {
		return nil
	}
	tail, err := w.archive.readSegment(ctx, lastFirstIndex)
	if _, isDamaged := errors.AsType[*ObjectError](err); isDamaged {
		return fmt.Errorf("%w; remove it, so that it is archived again", err)
	} else if err != nil {
		return err
	}
	w.setTail(tail)
	return nil
}

func (w *logWriter) setTail(tail *segment) {
	w.tail = tail
	w.lastSegment.Store(tail)
	w.tailUnixMicroseconds = tail.CompleteUnixMicroseconds
	w.timeline.discardSamples(tail.Last.Index)
	w.minBaseIndex.Store(tail.MinBaseIndex)
	w.metrics.lastIndex.Store(tail.Last.Index)
}

// copyStream archives one stream until it fails or ctx ends. It then still writes what it has received.
func (w *logWriter) copyStream(ctx context.Context, endpoint string, acceptsGap bool) error {
	w.hasBatches = false
	w.setEntries(nil)
	if err := w.loadTail(ctx); err != nil {
		return err
	}
	request := &replicationpb.FollowLogRequest{After: w.tail.GetLast(), AcceptsGap: acceptsGap}
	if w.archive != nil {
		request.ClusterId = w.archive.ClusterID
	}
	streamCtx, cancelStream := context.WithCancel(ctx)
	defer cancelStream()
	batches := make(chan receivedBatch, maxQueuedBatches)
	var streamErr error
	go func(archiver *Archiver) {
		defer close(batches)
		streamErr = replicaError{archiver.receiveBatches(streamCtx, endpoint, request, batches)}
	}(w.Archiver)
	writeCtx, cancelWrites := newWriteContext(ctx)
	defer cancelWrites()
	ticker := time.NewTicker(segmentInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-ticker.C:
			// With a slow store, a tick is always ready.
			for count := len(batches); count > 0 && err == nil; count-- {
				err = w.addBatch(writeCtx, <-batches)
			}
			if err == nil {
				err = w.flushEntries(writeCtx)
			}
			if err == nil && w.hasOverlap.Swap(false) {
				err = errSuperseded
			}
		case batch, isOpen := <-batches:
			if !isOpen {
				if err := w.flushEntries(writeCtx); err != nil {
					return err
				}
				return streamErr
			}
			err = w.addBatch(writeCtx, batch)
		}
		if err != nil {
			return err
		}
	}
}

func (a *Archiver) receiveBatches(
	ctx context.Context, endpoint string, request *replicationpb.FollowLogRequest, batches chan<- receivedBatch,
) (err error) {
	timer, ctx := clock.StartProgressTimer(ctx, a.options.Timeout)
	defer func() { err = timer.FinishOperation(err) }()
	conn, err := a.connectWithTimer(ctx, endpoint, timer)
	if err != nil {
		return err
	}
	defer conn.Close()
	timer.RecordProgress()
	requestTime, queuedBytes := clock.ReadBootTime(), semaphore.NewWeighted(maxQueuedBytes)
	stream, err := replicationpb.NewReplicationClient(conn).FollowLog(ctx, request, grpc.MaxCallRecvMsgSize(maxBatchBytes))
	for err == nil {
		var batch *replicationpb.LogBatch
		if batch, err = stream.Recv(); err != nil {
			break
		}
		timer.StopTimer()
		size := min(int64(proto.Size(batch)), maxBatchBytes)
		received := receivedBatch{batch, requestTime, clock.ReadBootTime(), func() { queuedBytes.Release(size) }}
		if err := queuedBytes.Acquire(ctx, size); err != nil {
			return err
		}
		select {
		case batches <- received:
		case <-ctx.Done():
			return ctx.Err()
		}
		timer.RestartTimer(a.options.Timeout)
	}
	return err
}

// labelBatch sets both bounds of each entry's time. The arrival of a batch gives only an upper bound, which the log time
// since an entry lowers, because log time never runs faster than real time.
func (w *logWriter) labelBatch(batch receivedBatch) {
	if len(batch.Entries) == 0 {
		return
	}
	offset := w.labelClock.getOffset()
	for position, entry := range batch.Entries {
		index := batch.After.Index + 1 + uint64(position)
		maxTime := batch.receiveTime - time.Duration(batch.AppliedLogTimeNanoseconds-entry.LogTimeNanoseconds)
		if commitTime, isKnown := w.timeline.findCommitTime(index); isKnown {
			maxTime = min(maxTime, commitTime)
		}
		entry.UnixMicroseconds = (maxTime + offset).Microseconds()
		entry.MinUnixMicroseconds = w.tailUnixMicroseconds
		if minTime, isKnown := w.timeline.findCompleteTime(index - 1); isKnown {
			// The times that a step of the clock has skipped must not look like times without writes.
			entry.MinUnixMicroseconds = (minTime + min(offset, cmp.Or(w.labelOffset, offset))).Microseconds()
		}
	}
	w.labelOffset = offset
}

func (w *logWriter) setEntries(entries []*replicationpb.LogEntry) {
	w.entries = entries
	w.entryBytes = 0
	for _, entry := range entries {
		w.entryBytes += len(entry.Data)
	}
}

func (w *logWriter) addBatch(ctx context.Context, batch receivedBatch) error {
	batch.releaseBytes()
	if !w.hasBatches {
		if err := w.beginStream(ctx, batch); err != nil {
			return err
		}
		w.hasBatches = true
		w.markStart()
	}
	if expected := replicationpb.GetLastPosition(w.tail.Last, w.entries); !proto.Equal(batch.After, expected) {
		return replicaError{fmt.Errorf("a batch follows %+v, expected %+v", batch.After.Decode(), expected.Decode())}
	}
	w.labelBatch(batch)
	maps.Copy(w.authHashes, batch.AuthSettingsHashes)
	w.entries = append(w.entries, batch.Entries...)
	if len(batch.Entries) > 0 {
		w.entryBytes += proto.Size(batch.LogBatch)
	}
	if w.entryBytes >= maxSegmentBytes {
		return w.flushEntries(ctx)
	}
	return nil
}

// beginStream creates the archive, and records a gap if first does not continue it. Every archive starts with one.
func (w *logWriter) beginStream(ctx context.Context, first receivedBatch) error {
	if w.archive == nil {
		created, err := createArchive(ctx, w.options.Store, first.ClusterId)
		if err != nil {
			return err
		}
		w.archive = created
		close(w.opened)
		// The next stream names the archive's cluster, which may be that of a concurrent archiver.
		return errSuperseded
	}
	w.labelClock.waitForReplicas(ctx, len(w.listDistinctEndpoints()))
	if w.tail == nil {
		if err := w.archive.createHead(ctx); err != nil {
			return err
		}
	}
	after := w.tail.GetLast()
	if first.After.GetIndex() <= after.GetIndex() {
		return nil
	}
	// Such a stream starts at the replica's applied index after a read barrier.
	w.timeline.addSample(barrierSample{first.After.Index, first.requestTime, first.receiveTime})
	if err := w.writeSegment(ctx, &segment{After: after, Last: first.After, MinBaseIndex: first.After.Index}); err != nil {
		return err
	}
	if after != nil {
		w.metrics.gapCount.Add(1)
		w.options.Logger.Error("the archive has a gap, because no replica has the next entry; a new base follows",
			"firstIndex", after.Index+1, "lastIndex", first.After.Index)
	}
	return nil
}

func (w *logWriter) flushEntries(ctx context.Context) error {
	for isDue := true; isDue && len(w.entries) > 0; {
		last := replicationpb.GetLastPosition(w.tail.Last, w.entries)
		err := w.writeSegment(ctx, &segment{
			After: w.tail.Last, Last: last, Entries: w.entries, MinBaseIndex: w.tail.MinBaseIndex, AuthSettingsHashes: w.authHashes,
		})
		if errors.Is(err, errSuperseded) {
			isDue, err = w.skipArchivedEntries(ctx)
		} else {
			w.setEntries(nil)
			w.authHashes = map[uint64]uint64{}
		}
		if err != nil {
			return err
		}
	}
	if w.hasBatches {
		w.publishLogEnd(logEnd{w.tail.Last.Index, w.tailUnixMicroseconds})
	}
	return nil
}

// skipArchivedEntries keeps the entries that follow another archiver's segments. They are due at once if that archiver
// is behind, because it would otherwise win again. The error is errSuperseded if the stream has not reached their end.
func (w *logWriter) skipArchivedEntries(ctx context.Context) (isDue bool, _ error) {
	after := w.tail.Last
	if err := w.loadLastSegment(ctx, after.Index, 0); err != nil {
		return false, err
	}
	count := w.tail.Last.Index - after.Index
	if count == 0 || count > uint64(len(w.entries)) || !proto.Equal(w.tail.Last, replicationpb.GetLastPosition(after, w.entries[:count])) {
		return false, errSuperseded
	}
	w.setEntries(w.entries[count:])
	dueTime := w.labelClock.convertBootTime(clock.ReadBootTime() - segmentInterval)
	return len(w.entries) > 0 && w.entries[0].UnixMicroseconds < dueTime.UnixMicro(), nil
}

func (w *logWriter) writeSegment(ctx context.Context, next *segment) error {
	next.ClusterId = w.archive.ClusterID
	next.CompleteUnixMicroseconds = w.tailUnixMicroseconds
	if completeTime, isKnown := w.timeline.findCompleteTime(next.Last.Index); isKnown {
		next.CompleteUnixMicroseconds = w.labelClock.convertBootTime(completeTime).UnixMicro()
	}
	if err := w.createSegment(ctx, next); errors.Is(err, fs.ErrExist) {
		return errSuperseded
	} else if err != nil {
		return err
	}
	if w.tail != nil {
		err := w.archive.checkExistence(ctx, formatSegmentName(getFirstIndex(w.tail)))
		if errors.Is(err, fs.ErrNotExist) {
			err = w.replaceLostTail(ctx, next)
		}
		if err != nil {
			return err
		}
	}
	w.setTail(next)
	return nil
}

func (a *Archiver) createSegment(ctx context.Context, s *segment) error {
	content, err := encodeSegment(s)
	if err != nil {
		return err
	}
	if err := a.options.Store.CreateObject(ctx, formatSegmentName(getFirstIndex(s)), content); err != nil {
		return err
	}
	a.metrics.writtenBytes.Add(uint64(len(content)))
	return nil
}

// replaceLostTail writes the missing predecessor of next again, if next is the last segment and a base needs both.
// Otherwise another archiver may have used and removed both names. No reader then uses next, and a listing finds the real end.
func (w *logWriter) replaceLostTail(ctx context.Context, next *segment) error {
	for _, err := range w.archive.visitSegments(ctx, getFirstIndex(next)) {
		return cmp.Or(err, errSuperseded)
	}
	bases, err := w.archive.listOwnBases(ctx)
	if err != nil {
		return err
	}
	if len(bases) == 0 || bases[0].Index >= w.tail.Last.Index {
		return errSuperseded
	}
	w.options.Logger.Error("the store has lost a segment, which is archived again", "name", formatSegmentName(getFirstIndex(w.tail)))
	if err := w.createSegment(ctx, w.tail); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
