package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/clock"
	"quorate/internal/wire/replicationpb"
)

const (
	// segmentInterval plus the time of an upload bounds the writes that are lost with the cluster and the archiver.
	segmentInterval = time.Second
	maxSegmentBytes = 16 << 20
	// maxQueuedBatches arrive during an upload. When they are full, the stream pauses and the replica's log is the buffer.
	maxQueuedBatches = 128
	// maxBatchBytes exceeds the largest batch of a WAL.
	maxBatchBytes = 64 << 20
)

// errSuperseded means that the archive has a later segment than this archiver knew of.
var errSuperseded = errors.New("another archiver has extended the archive")

// receivedBatch has labeled entries.
type receivedBatch struct {
	*replicationpb.LogBatch
	receiveTime time.Time
}

// logWriter turns the batches of successive streams into segments.
type logWriter struct {
	*Archiver
	// tail is the last segment of the archive, or nil if it has none.
	tail *segment
	// hasBatches is set once the current stream has delivered any.
	hasBatches bool
	// entries follow tail, and complete the log up to currentTime.
	entries     []*replicationpb.LogEntry
	entryBytes  int
	currentTime time.Time
}

// archiveLog accepts a gap only after every endpoint has failed in turn, and one of them lacked the next entry.
func (a *Archiver) archiveLog(ctx context.Context) error {
	writer := &logWriter{Archiver: a}
	rotation := a.newRotation("archive the log")
	hasLackedEntry := false
	for ctx.Err() == nil {
		err := writer.copyStream(ctx, rotation.getEndpoint(), hasLackedEntry && rotation.hasTriedAll())
		if writer.hasBatches {
			rotation.recordSuccess()
			hasLackedEntry = false
		}
		if ctx.Err() != nil || errors.Is(err, errSuperseded) {
			continue
		}
		if err := rotation.handleFailure(err); err != nil {
			return err
		}
		hasLackedEntry = hasLackedEntry || status.Code(err) == codes.OutOfRange
		if rotation.failureCount%len(a.options.Endpoints) == 0 {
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
	// This archiver replaces a missing or damaged head.
	head, _ := w.archive.ReadHead(ctx)
	var knownIndex uint64
	if w.tail != nil {
		knownIndex = getFirstIndex(w.tail)
	} else if err := w.archive.checkExclusiveCreation(ctx); err != nil {
		return err
	}
	indexes, err := w.archive.listSegments(ctx, knownIndex)
	if err != nil || len(indexes) == 0 {
		return err
	}
	tail, err := w.archive.readSegment(ctx, indexes[len(indexes)-1])
	if _, isDamaged := errors.AsType[*ObjectError](err); isDamaged {
		return fmt.Errorf("%w; remove it, so that it is archived again", err)
	} else if err != nil {
		return err
	}
	w.setTail(tail)
	if head.ClusterID == tail.ClusterId && head.LastIndex <= tail.Last.Index && !head.CurrentTime.IsZero() {
		w.recordCurrentTime(head.CurrentTime)
	}
	return nil
}

func (w *logWriter) setTail(tail *segment) {
	w.tail = &segment{After: tail.After, Last: tail.Last, MinBaseIndex: tail.MinBaseIndex}
	w.minBaseIndex.Store(tail.MinBaseIndex)
	w.metrics.lastIndex.Store(tail.Last.Index)
}

// copyStream archives one stream until it fails or ctx ends. It then still writes what it has received.
func (w *logWriter) copyStream(ctx context.Context, endpoint string, acceptsGap bool) error {
	*w = logWriter{Archiver: w.Archiver, tail: w.tail}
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
		streamErr = archiver.receiveBatches(streamCtx, endpoint, request, batches)
	}(w.Archiver)
	writeCtx := context.WithoutCancel(ctx)
	ticker := time.NewTicker(segmentInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-ticker.C:
			err = w.flushEntries(writeCtx)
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
	silence := startSilenceTimer(ctx, a.options.Timeout)
	defer func() { err = silence.finishStream(err) }()
	conn, err := a.options.Connect(silence.ctx, endpoint)
	if err != nil {
		return err
	}
	defer conn.Close()
	silence.restartTimer()
	client := replicationpb.NewReplicationClient(conn)
	stream, err := client.FollowLog(silence.ctx, request, grpc.MaxCallRecvMsgSize(maxBatchBytes))
	for err == nil {
		var batch *replicationpb.LogBatch
		if batch, err = stream.Recv(); err != nil {
			break
		}
		silence.timer.Stop()
		select {
		case batches <- labelBatch(batch, clock.ReadWallTime()):
		case <-ctx.Done():
			return ctx.Err()
		}
		silence.restartTimer()
	}
	return err
}

// labelBatch dates each entry back by the log time since, so that the labels are also right while the archiver catches up.
// Log time never runs faster than real time, so a label is never early.
func labelBatch(batch *replicationpb.LogBatch, receiveTime time.Time) receivedBatch {
	for _, entry := range batch.Entries {
		age := time.Duration(batch.AppliedLogTimeNanoseconds - entry.LogTimeNanoseconds)
		entry.UnixMicroseconds = receiveTime.Add(-age).UnixMicro()
	}
	return receivedBatch{batch, receiveTime}
}

func (w *logWriter) addBatch(ctx context.Context, batch receivedBatch) error {
	if !w.hasBatches {
		if err := w.beginStream(ctx, batch.LogBatch); err != nil {
			return err
		}
		w.hasBatches = true
		w.markStart()
	}
	if expected := replicationpb.GetLastPosition(w.tail.Last, w.entries); !proto.Equal(batch.After, expected) {
		return fmt.Errorf("a batch follows %+v, expected %+v", batch.After.Decode(), expected.Decode())
	}
	w.entries = append(w.entries, batch.Entries...)
	w.entryBytes += proto.Size(batch.LogBatch)
	if batch.IsCurrent {
		w.currentTime = batch.receiveTime.Add(-time.Duration(batch.BarrierAgeNanoseconds))
	}
	if w.entryBytes >= maxSegmentBytes {
		return w.flushEntries(ctx)
	}
	return nil
}

// beginStream creates the archive, and records a gap if first does not continue it. Every archive starts with one.
func (w *logWriter) beginStream(ctx context.Context, first *replicationpb.LogBatch) error {
	if w.archive == nil {
		created, err := createArchive(ctx, w.options.Store, first.ClusterId)
		if err != nil {
			return err
		}
		w.archive = created
		// The next stream names the archive's cluster, which may be that of a concurrent archiver.
		return errSuperseded
	}
	if w.tail == nil {
		if err := w.archive.createHead(ctx); err != nil {
			return err
		}
	}
	after := w.tail.GetLast()
	if first.After.GetIndex() <= after.GetIndex() {
		return nil
	}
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
	if len(w.entries) > 0 {
		last := replicationpb.GetLastPosition(w.tail.Last, w.entries)
		next := &segment{After: w.tail.Last, Last: last, Entries: w.entries, MinBaseIndex: w.tail.MinBaseIndex}
		if err := w.writeSegment(ctx, next); err != nil {
			return err
		}
		w.entries = nil
		w.entryBytes = 0
	}
	if w.currentTime.IsZero() {
		return nil
	}
	head := Head{ClusterID: w.archive.ClusterID, LastIndex: w.tail.Last.Index, CurrentTime: w.currentTime.UTC()}
	if err := w.archive.writeHead(ctx, head); err != nil {
		return err
	}
	w.recordCurrentTime(w.currentTime)
	w.currentTime = time.Time{}
	return nil
}

func (w *logWriter) writeSegment(ctx context.Context, next *segment) error {
	next.ClusterId = w.archive.ClusterID
	content, err := encodeSegment(next)
	if err != nil {
		return err
	}
	if err := w.archive.createObject(ctx, formatSegmentName(getFirstIndex(next)), content); errors.Is(err, fs.ErrExist) {
		return errSuperseded
	} else if err != nil {
		return err
	}
	w.metrics.writtenBytes.Add(uint64(len(content)))
	// The name is also free if another archiver has used and removed it, but it removed the predecessor first.
	// This segment then precedes every base, so no reader uses it, and loadTail finds the real end.
	if w.tail != nil {
		if err := w.archive.checkExistence(ctx, formatSegmentName(getFirstIndex(w.tail))); errors.Is(err, fs.ErrNotExist) {
			return errSuperseded
		} else if err != nil {
			return err
		}
	}
	w.setTail(next)
	return nil
}
