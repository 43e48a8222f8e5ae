package replica

import (
	"fmt"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/wal"
)

type storageTask struct {
	write raft.Write
	// snapshot is the one that write names, if any.
	snapshot *snapshot.Incoming
}

// storageStage owns the writing side of the WAL, and the witness.
type storageStage struct {
	*pipeline
	log         *wal.Log
	reportSaved func()
	sealedIndex uint64
}

// stepStorage never retries: after a failed sync, the kernel may have dropped the unsaved pages.
func (s *storageStage) stepStorage() error {
	if !s.periodicSave.mayLogGrow() {
		return nil
	}
	tasks := s.writes.takeAll()
	defer clear(tasks)
	for index := range tasks {
		if err := s.saveWrite(&tasks[index]); err != nil {
			return err
		}
		if received := tasks[index].snapshot; received != nil && received.IsOnDiskOnly {
			return ErrReopenNeeded
		}
		s.reportSaved()
	}
	if sealedIndex := s.log.GetSealedIndex(); sealedIndex != s.sealedIndex {
		s.sealedIndex = sealedIndex
		s.signalStage(StageSnapshot)
	}
	return nil
}

func (s *storageStage) saveWrite(task *storageTask) error {
	write := &task.write
	if write.IsWitnessStale {
		s.config.Logger.Warn("the peers know of a run that this disk lacks; this replica counts toward no majority until it is verified")
		if err := s.config.Witness.Remove(); err != nil {
			return fmt.Errorf("remove witness: %w", err)
		}
	}
	if write.HasCommitBound {
		if err := saveCommitBound(&s.config, commitBoundRecord{ClusterID: s.config.ClusterID, CommitBound: write.CommitBound, Verifications: write.Verifications, DataLoss: write.DataLoss}); err != nil {
			return fmt.Errorf("save commit bound: %w", err)
		}
	}
	if task.snapshot != nil {
		// Pacing would protect no WAL write, since they all wait for this one, and the quorum may be waiting too.
		if err := task.snapshot.Commit(s.lifetime); err != nil {
			return fmt.Errorf("save received snapshot: %w", err)
		}
		if err := s.log.Reset(write.HardState, write.Snapshot); err != nil {
			return fmt.Errorf("reset WAL: %w", err)
		}
	}
	startTime := clock.ReadMonotonic()
	if err := s.log.Append(write.HardState, write.Entries); err != nil {
		return fmt.Errorf("append to WAL: %w", err)
	}
	if s.config.ObserveSync != nil {
		s.config.ObserveSync(clock.ReadMonotonic() - startTime)
	}
	if write.IsVerified {
		if err := s.config.Witness.Store(s.log.GetDiskID(), s.log.GetSequence()); err != nil {
			return fmt.Errorf("update witness: %w", err)
		}
	}
	return nil
}
