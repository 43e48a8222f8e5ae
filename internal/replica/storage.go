package replica

import (
	"fmt"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
)

type storageTask struct {
	write raft.Write
	// snapshot is the one that write names, if any.
	snapshot *snapshot.Snapshot
}

// stepStorage never retries: after a failed sync, the kernel may have dropped the unsaved pages.
func (r *Replica) stepStorage() error {
	tasks := r.writes.takeAll()
	defer clear(tasks)
	for index := range tasks {
		if err := r.saveWrite(&tasks[index]); err != nil {
			return err
		}
		r.reportSaved()
	}
	return nil
}

// reportSaved takes the consensus step itself under Run, which is quicker than waking that loop.
// A paced leader learns of the write in its next cycle.
func (r *Replica) reportSaved() {
	r.inbox.appendFrame(receivedFrame{report: (*raft.Node).ReportSaved})
	switch {
	case r.poller == nil:
		r.signalStage(StageConsensus)
	case r.isPaced.Load() && r.isLeader():
	case r.nodeMutex.TryLock():
		defer r.nodeMutex.Unlock()
		r.advanceConsensusLocked()
	default:
		// The holder is usually the consensus loop, preempted by this one. Waiting for it would cost several wake-ups.
		r.poller.Interrupt()
	}
}

func (r *Replica) saveWrite(task *storageTask) error {
	write := &task.write
	if task.snapshot != nil {
		r.interruptSave()
		// Pacing would protect no WAL write, since they all wait for this one, and the quorum may be waiting too.
		if err := r.snapshots.Save(r.lifetime, task.snapshot); err != nil {
			return fmt.Errorf("save received snapshot: %w", err)
		}
		if err := r.log.Reset(write.HardState, write.Snapshot); err != nil {
			return fmt.Errorf("reset WAL: %w", err)
		}
	}
	startTime := clock.ReadMonotonic()
	if err := r.log.Append(write.HardState, write.Entries); err != nil {
		return fmt.Errorf("append to WAL: %w", err)
	}
	if r.config.ObserveSync != nil {
		r.config.ObserveSync(clock.ReadMonotonic() - startTime)
	}
	if write.IsVerified {
		if err := r.config.Witness.Store(r.log.GetDiskID(), r.log.GetSequence()); err != nil {
			return fmt.Errorf("update witness: %w", err)
		}
	}
	return nil
}
