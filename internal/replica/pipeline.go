package replica

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/eventloop"
	"quorate/internal/raft"
)

// pipeline is all that the stages share: the queues between them, and the values that one publishes for the others.
type pipeline struct {
	config      Config
	incarnation raft.Incarnation
	// lifetime ends with the cause that stopped the replica.
	lifetime context.Context //nolint:containedctx // The stages outlive every request.
	stop     context.CancelCauseFunc

	_        cacheline.Padding
	signals  [StageCount]eventloop.Signal
	schedule atomic.Uint32
	// readSpacing is the least time between a follower's requests for a read index. A paced leader answers only once
	// per cycle, and each further request would wake a voter, whose step would start its own next request.
	readSpacing atomic.Int64
	// writeSpacing is the least time between the starts of two WAL writes.
	writeSpacing atomic.Int64
	// commandCount counts applied commands, from which Run chooses the schedule.
	commandCount atomic.Int64
	// barrierCount is the total of the read barriers, from which Run chooses the placement.
	barrierCount atomic.Int64

	inbox          inbox
	admission      admissionQueue
	confirmedReads confirmedReads
	speculation    speculationState
	writes         taskQueue[storageTask]
	applyTasks     taskQueue[applyTask]
	// committedGroups receives this replica's groups before applyTasks receives their entries.
	committedGroups taskQueue[*ProposalGroup]
	// delayedGroups returns applied groups to the consensus stage, which completes them at their deadline.
	delayedGroups  taskQueue[*ProposalGroup]
	snapshotTasks  taskQueue[snapshotTask]
	logReads       taskQueue[raft.LogRead]
	periodicSave   periodicSave
	overloadReport compactionWaiter
	// spareEntries returns the buffers of apply tasks to the consensus stage.
	spareEntries chan []raft.Entry

	// Every request reads these, and they rarely change.
	_                       cacheline.Padding
	term, leaderID          atomic.Uint64
	isVerified, isAvailable atomic.Bool
	_                       cacheline.Padding

	savedIndex   atomic.Uint64
	appliedIndex atomic.Uint64
	// expiryDeadline is the log time at which the next lease may expire, or noDeadline.
	expiryDeadline atomic.Int64
	// estimatedLogTime is the latest result of raft.Node.EstimateLogTime.
	estimatedLogTime atomic.Int64
	// startTime is that of the first consensus step.
	startTime atomic.Int64
	// barrierTime is the request time of the latest successful periodic read barrier.
	barrierTime       atomic.Int64
	appliedMembership atomic.Pointer[raft.Membership]
}

func newPipeline(config Config) *pipeline {
	p := &pipeline{config: config, spareEntries: make(chan []raft.Entry, maxSpareBuffers)}
	p.lifetime, p.stop = context.WithCancelCause(context.Background())
	binary.LittleEndian.PutUint64(p.incarnation[:], config.Random.Uint64())
	binary.LittleEndian.PutUint64(p.incarnation[8:], config.Random.Uint64())
	p.appliedMembership.Store(&p.config.InitialMembership)
	return p
}

func (p *pipeline) signalStage(stage Stage) { p.signals[stage].Notify() }

// taskQueue passes tasks to one stage. Its producers bound it.
type taskQueue[T storageTask | applyTask | snapshotTask | raft.LogRead | *ProposalGroup] struct {
	mutex sync.Mutex
	tasks []T
	taken []T
}

func (q *taskQueue[T]) pushTasks(tasks ...T) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, tasks...)
	q.mutex.Unlock()
}

// takeAll returns the queued tasks, which are valid until the next call. The caller clears them.
func (q *taskQueue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks, q.taken = q.taken[:0], q.tasks
	return q.taken
}
