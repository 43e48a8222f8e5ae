// Package replica drives the consensus core, the disk and the state machine.
//
// The work is divided into stages that communicate through queues. Run gives each
// stage a goroutine. A simulation instead calls Step on one goroutine, in any order:
// whenever TakeSignal reports work, and for StageConsensus also as time passes.
// A Step never waits for another stage.
package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/cacheline"

	"quorate/internal/platform/eventloop"
	"quorate/internal/raft"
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
	// StageCount is the number of stages.
	StageCount
)

// Replica is one member of a cluster. Its methods are safe for concurrent use,
// except that Step must not run concurrently for one stage.
type Replica struct {
	config      Config
	incarnation raft.Incarnation
	machine     *fsm.Machine
	log         *wal.Log
	snapshots   *snapshot.Store
	// poller is set by Run.
	poller Poller

	_       cacheline.Padding
	signals [StageCount]eventloop.Signal
	// commandCount counts applied commands. isPaced is true while they are frequent enough to pace the consensus loop.
	commandCount atomic.Int64
	isPaced      atomic.Bool
	// lifetime ends with the cause that stopped the replica.
	lifetime context.Context //nolint:containedctx // The stages outlive every request.
	stop     context.CancelCauseFunc

	inbox          inbox
	proposals      proposalQueue
	confirmedReads confirmedReads
	writes         taskQueue[storageTask]
	applyTasks     taskQueue[applyTask]
	snapshotTasks  taskQueue[snapshotTask]
	// spareEntries returns the buffers of apply tasks to the consensus stage.
	spareEntries chan []raft.Entry

	// nodeMutex guards consensus.
	nodeMutex    sync.Mutex
	consensus    consensusStage
	apply        applyStage
	snapshotting snapshotStage

	// Every request reads these, and they rarely change.
	_                       cacheline.Padding
	term, leaderID          atomic.Uint64
	isVerified, isAvailable atomic.Bool
	_                       cacheline.Padding

	savedIndex   atomic.Uint64
	appliedIndex atomic.Uint64
	// expiryDeadline is the log time at which the next lease may expire, or noDeadline.
	expiryDeadline atomic.Int64
	// barrierTime is the request time of the latest successful periodic read barrier.
	barrierTime       atomic.Int64
	appliedMembership atomic.Pointer[raft.Membership]
	subscribers       atomic.Pointer[[]func()]
}

// GetMachine returns the state machine. Only its read methods may be used.
func (r *Replica) GetMachine() *fsm.Machine { return r.machine }

// SubscribeApplied registers notify, which the apply stage calls after each
// group of applied entries or completed proposals. It must not block.
func (r *Replica) SubscribeApplied(notify func()) {
	r.nodeMutex.Lock()
	defer r.nodeMutex.Unlock()
	subscribers := append([]func(){notify}, *r.subscribers.Load()...)
	r.subscribers.Store(&subscribers)
}

func (r *Replica) signalStage(stage Stage) { r.signals[stage].Notify() }

// TakeSignal reports whether stage has work, in which case the caller must call Step.
func (r *Replica) TakeSignal(stage Stage) bool { return r.signals[stage].Take() }

// Step does the pending work of stage. It returns an error once the replica has stopped.
func (r *Replica) Step(stage Stage) error {
	if r.lifetime.Err() == nil {
		if err := stageSteps[stage](r); err != nil {
			r.stop(err)
		}
	}
	if r.lifetime.Err() == nil {
		return nil
	}
	return context.Cause(r.lifetime)
}

var stageSteps = [StageCount]func(*Replica) error{
	StageConsensus: func(r *Replica) error { r.advanceConsensus(); return nil },
	StageStorage:   (*Replica).stepStorage,
	StageApply:     (*Replica).stepApply,
	StageSnapshot:  (*Replica).stepSnapshot,
}

// taskQueue passes tasks to one stage. Its producers bound it.
type taskQueue[T storageTask | applyTask | snapshotTask] struct {
	mutex sync.Mutex
	tasks []T
	taken []T
}

func (q *taskQueue[T]) pushTask(task T) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, task)
	q.mutex.Unlock()
}

// takeAll returns the queued tasks, which are valid until the next call. The caller clears them.
func (q *taskQueue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks, q.taken = q.taken[:0], q.tasks
	return q.taken
}
