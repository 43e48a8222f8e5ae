package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/wal"
)

// maxSealDelay bounds the wait of a save for the end of a WAL segment. A load that takes longer has disk bandwidth to spare.
const maxSealDelay = time.Second

// capturedState is the applied state at one position. Taking it does not pause apply.
type capturedState struct {
	position   raft.Position
	membership raft.Membership
	revision   int64
	capture    *fsm.Capture
}

func (a *applyStage) captureState() *capturedState {
	return &capturedState{a.position, *a.appliedMembership.Load(), a.machine.GetStore().GetRevision(), a.machine.Capture()}
}

// buildSnapshot must be called exactly once, and not by the apply stage.
func (s *capturedState) buildSnapshot() *snapshot.Snapshot {
	return &snapshot.Snapshot{Position: s.position, Membership: s.membership, Image: s.capture.BuildImage()}
}

type snapshotTask struct {
	state *capturedState
	// header is set if the snapshot is for a peer; otherwise it is for the disk.
	header       *raft.Message
	loggedValues []loggedValue
	// rejected, if set, replaces the other fields. Its files are to be removed.
	rejected *snapshot.Incoming
}

// snapshotStage builds snapshots from captured states, and saves or sends them.
type snapshotStage struct {
	*pipeline
	*transfers
	log *wal.Log
	// unsaved waits until the WAL has reached its index, so that the WAL always continues a saved snapshot.
	unsaved *snapshot.PendingSave
	// startVolume is the log's volume at the capture of unsaved.
	startVolume logVolume
	// If loggedValues are a substantial share of the log, unsaved also waits until sealDeadline for their segments to be sealed.
	loggedValues []loggedValue
	sealDeadline time.Duration
}

func (a *applyStage) startSnapshotIfDue() {
	// Each replica adds up to 25%, so that they do not write at the same time.
	dueBytes := a.config.SnapshotLogBytes + a.config.SnapshotLogBytes*int64(a.incarnation[0])/1024
	volume, store := a.periodicSave.getLogVolume(), a.machine.GetStore()
	if volume.countBytesSince(a.snapshotVolume) < dueBytes {
		return
	}
	sizes := store.GetSizes()
	if a.historyExcess.delaysSnapshot(&a.config, sizes.AllocatedBytes-sizes.LiveBytes, a.position.LogTime) {
		return
	}
	// A capture would complete the pending deletions in one step. They get about 5 ms more of each step instead.
	const maxReclamationCount = 50
	for count := 0; count < maxReclamationCount && store.HasPendingDeletion(); count++ {
		a.machine.ReclaimMemory()
	}
	if !store.HasPendingDeletion() && a.position.Index >= a.minSnapshotIndex && a.periodicSave.isSaving.CompareAndSwap(false, true) {
		a.snapshotVolume = volume
		a.enqueueSnapshotTask(snapshotTask{state: a.captureState(), loggedValues: a.loggedValues})
		a.loggedValues, a.loggedValueBytes = nil, 0
	}
}

func (p *pipeline) enqueueSnapshotTask(task snapshotTask) {
	p.snapshotTasks.pushTasks(task)
	p.signalStage(StageSnapshot)
}

func (s *snapshotStage) stepSnapshot() error {
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	s.periodicSave.cancelSave.Store(&cancel)
	tasks := s.snapshotTasks.takeAll()
	for _, task := range tasks {
		switch {
		case task.rejected != nil:
			task.rejected.Discard()
		case task.header != nil:
			s.startSnapshotTransfer(task.header, task.state.buildSnapshot())
		default:
			s.unsaved, s.startVolume = snapshot.NewPendingSave(task.state.buildSnapshot()), s.periodicSave.getLogVolume()
			s.loggedValues, s.sealDeadline = task.loggedValues, 0
			if countValueBytes(task.loggedValues) >= s.config.SnapshotLogBytes/4 {
				s.sealDeadline = s.config.Clock.ReadSample().Boot + maxSealDelay
			}
		}
	}
	clear(tasks)
	if s.unsaved != nil && s.unsaved.GetIndex() < s.periodicSave.receivedIndex.Load() {
		s.endSave()
	}
	unsaved := s.unsaved
	if unsaved == nil || !s.isWALReady() {
		return nil
	}
	unsaved.AddReferences(locateValues(s.log, s.loggedValues))
	s.loggedValues = nil
	exchangeProgress := s.periodicSave.limitGrowth(s.startVolume, max(s.config.SnapshotLogBytes, cmp.Or(s.config.WAL.SegmentBytes, minSaveUnitBytes)))
	defer s.periodicSave.removeGrowthLimit()
	startTime := clock.ReadMonotonic()
	if err := s.snapshots.CompleteSave(ctx, unsaved, exchangeProgress); err != nil {
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return fmt.Errorf("save snapshot at index %d: %w", unsaved.GetIndex(), err)
	}
	s.log.Release(unsaved.GetIndex())
	s.config.Logger.Info("snapshot saved", "index", unsaved.GetIndex(), "duration", clock.ReadMonotonic()-startTime)
	s.endSave()
	return nil
}

func (s *snapshotStage) isWALReady() bool {
	last := len(s.loggedValues) - 1
	return s.unsaved.GetIndex() <= s.savedIndex.Load() &&
		(last < 0 || s.loggedValues[last].index <= s.log.GetSealedIndex() || s.config.Clock.ReadSample().Boot >= s.sealDeadline)
}

func (s *snapshotStage) endSave() {
	s.unsaved, s.loggedValues = nil, nil
	s.periodicSave.isSaving.Store(false)
}
