package replica

import (
	"context"
	"sync/atomic"

	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/wal"
)

// Stage identifies a part of the replica's work.
type Stage int

const (
	// StageConsensus handles messages and timers. It never waits for a disk or for apply.
	StageConsensus Stage = iota
	// StageStorage writes the WAL and received snapshots.
	StageStorage
	// StageApply owns the state machine and completes proposals.
	StageApply
	// StageSnapshot builds, saves and sends snapshots.
	StageSnapshot
	// StageLogRead reads the WAL for lagging followers.
	StageLogRead
	// StageCount is the number of stages.
	StageCount
)

// Replica is one member of a cluster. Its methods are safe for concurrent use,
// except that Step must not run concurrently for one stage.
type Replica struct {
	*pipeline
	consensus *consensusStage
	storage   *storageStage
	apply     *applyStage
	steps     [StageCount]func() error
	transfers *transfers
	// recoveredCommitIndex is constant after Open.
	recoveredCommitIndex uint64
	// isApplyBusy selects the cores of the loops of Run.
	isApplyBusy atomic.Bool
	// congestionPercent lengthens the cycle of Run: see stepLoad.
	congestionPercent atomic.Int64
}

// newReplica connects the stages. The caller restores their state.
func newReplica(config Config, log *wal.Log, snapshots *snapshot.Store) *Replica {
	p := newPipeline(config)
	p.admission.extraByteCost = computeExtraByteCost(config.MaxPendingBytes)
	p.periodicSave.getWALBytes, p.periodicSave.wakeStorage = log.GetAppendedBytes, p.signals[StageStorage].Notify
	r := &Replica{pipeline: p, consensus: &consensusStage{pipeline: p, log: log, proposer: newProposer(&p.admission)}, apply: newApplyStage(p)}
	r.transfers = &transfers{
		snapshots: snapshots, machine: r.apply.machine, maxStateBytes: config.MaxStateBytes,
		installReserveBytes: config.InstallReserveBytes, getMaxReplayedBytes: r.getMaxReplayedBytes,
	}
	r.storage = &storageStage{pipeline: p, log: log, reportSaved: r.consensus.reportSaved}
	r.steps = [StageCount]func() error{
		StageConsensus: func() error { r.consensus.advanceConsensus(); return nil },
		StageStorage:   r.storage.stepStorage,
		StageApply:     r.apply.buildApplyStep(),
		StageSnapshot:  (&snapshotStage{pipeline: p, log: log, transfers: r.transfers}).stepSnapshot,
		StageLogRead:   (&logReadStage{pipeline: p, log: log}).stepLogRead,
	}
	return r
}

// GetMachine returns the state machine. Only its read methods may be used.
func (r *Replica) GetMachine() *fsm.Machine { return r.apply.machine }

// SubscribeApplied registers notify, which the apply stage calls after each
// group of applied entries or completed proposals. It must not block.
func (r *Replica) SubscribeApplied(notify func()) { r.apply.addSubscriber(notify) }

// TakeSignal reports whether stage has work, in which case the caller must call Step.
func (r *Replica) TakeSignal(stage Stage) bool { return r.signals[stage].Take() }

// Step does the pending work of stage. It returns an error once the replica has stopped.
func (r *Replica) Step(stage Stage) error {
	if r.lifetime.Err() == nil {
		if err := r.steps[stage](); err != nil {
			r.stop(err)
		}
	}
	if r.lifetime.Err() == nil {
		return nil
	}
	return context.Cause(r.lifetime)
}
