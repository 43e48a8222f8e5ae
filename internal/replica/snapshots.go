package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
)

// capturedState is the applied state at one position. Taking it does not pause apply.
type capturedState struct {
	position   raft.Position
	membership raft.Membership
	capture    *fsm.Capture
}

func (r *Replica) captureState() *capturedState {
	return &capturedState{r.apply.position, *r.appliedMembership.Load(), r.machine.Capture()}
}

// buildSnapshot must be called exactly once, and not by the apply stage.
func (s *capturedState) buildSnapshot() *snapshot.Snapshot {
	return &snapshot.Snapshot{Position: s.position, Membership: s.membership, Image: s.capture.BuildImage()}
}

type snapshotTask struct {
	state *capturedState
	// header is set if the snapshot is for a peer; otherwise it is for the disk.
	header *raft.Message
}

type snapshotStage struct {
	// unsaved waits until the WAL has reached its index, so that the WAL always continues a saved snapshot.
	unsaved *snapshot.Draft
	// isSaving is set by the apply stage and cleared once the snapshot is saved.
	isSaving atomic.Bool
	// cancelSave ends a periodic save, which is slow, in favor of a transfer or a received snapshot.
	cancelSave atomic.Pointer[context.CancelFunc]
	// replayTime is the apply stage's latest result of fsm.Machine.GetReplayTime.
	replayTime atomic.Int64
}

func (s *snapshotStage) getReplayTime() time.Duration { return time.Duration(s.replayTime.Load()) }

// scheduleSnapshot adds up to 25%, different for each replica, so that they do not write at the same time.
func (a *applyStage) scheduleSnapshot(config *Config, appendedBytes int64, incarnation raft.Incarnation) {
	a.snapshotLogBytes = appendedBytes + config.SnapshotLogBytes + config.SnapshotLogBytes*int64(incarnation[0])/1024
}

func (r *Replica) startSnapshotIfDue() {
	appendedBytes := r.log.GetAppendedBytes()
	dueBytes := r.apply.snapshotLogBytes
	// A capture would have to wait for the rest of a large range delete.
	if r.machine.GetStore().HasPendingDeletion() {
		dueBytes += r.config.SnapshotLogBytes / 2
	}
	if appendedBytes >= dueBytes && r.apply.position.Index >= r.apply.minSnapshotIndex && r.snapshotting.isSaving.CompareAndSwap(false, true) {
		r.apply.scheduleSnapshot(&r.config, appendedBytes, r.incarnation)
		r.enqueueSnapshotTask(snapshotTask{state: r.captureState()})
	}
}

func (r *Replica) enqueueSnapshotTask(task snapshotTask) {
	r.snapshotTasks.pushTask(task)
	r.signalStage(StageSnapshot)
}

// sendSnapshot sends the applied state from memory; the snapshot on disk is not involved.
func (r *Replica) sendSnapshot(header raft.Message) {
	r.enqueueApplyTask(applyTask{useCapture: func(state *capturedState) {
		r.enqueueSnapshotTask(snapshotTask{state: state, header: &header})
		r.interruptSave()
	}})
}

func (r *Replica) interruptSave() {
	if cancel := r.snapshotting.cancelSave.Load(); cancel != nil {
		(*cancel)()
	}
}

func (r *Replica) stepSnapshot() error {
	ctx, cancel := context.WithCancel(r.lifetime)
	defer cancel()
	r.snapshotting.cancelSave.Store(&cancel)
	tasks := r.snapshotTasks.takeAll()
	for _, task := range tasks {
		if task.header != nil {
			r.startSnapshotTransfer(task.header, task.state.buildSnapshot())
		} else {
			r.snapshotting.unsaved = snapshot.NewDraft(task.state.buildSnapshot())
		}
	}
	clear(tasks)
	unsaved := r.snapshotting.unsaved
	if unsaved == nil || unsaved.GetIndex() > r.savedIndex.Load() {
		return nil
	}
	startTime := clock.ReadMonotonic()
	if err := r.snapshots.SaveDraft(ctx, unsaved, r.snapshotting.getReplayTime); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("save snapshot at index %d: %w", unsaved.GetIndex(), err)
	}
	r.log.Release(unsaved.GetIndex())
	r.config.Logger.Info("snapshot saved", "index", unsaved.GetIndex(), "duration", clock.ReadMonotonic()-startTime)
	r.snapshotting.unsaved = nil
	r.snapshotting.isSaving.Store(false)
	return nil
}

func (r *Replica) startSnapshotTransfer(header *raft.Message, s *snapshot.Snapshot) {
	index := s.Position.Index
	logger := r.config.Logger.With("member", formatID(header.To), "index", index)
	logger.Info("sending a snapshot")
	r.config.Transport.SendSnapshot(header.To, header.AppendEncoded(nil), s, func(err error) {
		if err != nil {
			logger.Warn("snapshot transfer failed", "error", err)
		}
		r.enqueueReport(func(node *raft.Node) { node.ReportSnapshotSent(header, index) })
	})
}

// CaptureSnapshot returns the state after a read barrier, for a backup.
func (r *Replica) CaptureSnapshot(ctx context.Context) (*snapshot.Snapshot, error) {
	if err := r.WaitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	captured := make(chan *capturedState, 1)
	r.enqueueApplyTask(applyTask{useCapture: func(state *capturedState) { captured <- state }})
	select {
	case state := <-captured:
		return state.buildSnapshot(), nil
	case <-r.lifetime.Done():
		return nil, ErrStopped
	}
}
