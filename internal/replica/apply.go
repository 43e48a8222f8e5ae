package replica

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/cacheline"
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/wal"
)

// maxUnpublishedBytes bounds the applied entries whose responses and events wait for the end of a group.
const maxUnpublishedBytes = 128 << 10

// maxSpareBuffers and maxSpareEntries bound the entry buffers that are kept for reuse.
const maxSpareBuffers, maxSpareEntries = 4, 1024

// applyTask has one field set.
type applyTask struct {
	entries          []raft.Entry
	snapshot         *snapshot.Snapshot
	useCapture       func(*capturedState)
	housekeepingTime time.Duration
}

// applyStage owns the state machine.
type applyStage struct {
	*pipeline
	machine *fsm.Machine
	log     *wal.Log
	// subscriberMutex serializes the writers of subscribers.
	subscriberMutex sync.Mutex
	subscribers     atomic.Pointer[[]func()]

	position         raft.Position
	unpublishedBytes int
	result           fsm.Result
	reads            []pendingRead
	checkpoints      []checkpoint
	// snapshotLogBytes is the appended size of the WAL at which the next snapshot is due.
	snapshotLogBytes int64
	// minSnapshotIndex is the recovered commit index. A snapshot below it would not shorten the next replay.
	minSnapshotIndex uint64
	compaction       compactionWaiter
	// laterEntries follow the entry that is being applied. The next prefetchedCount commands have been prefetched.
	laterEntries    []raft.Entry
	prefetchedCount int
}

func newApplyStage(p *pipeline, log *wal.Log) *applyStage {
	a := &applyStage{pipeline: p, machine: fsm.New(), log: log}
	a.machine.SetIdentity(p.config.ClusterID, uint64(p.config.MemberID))
	a.subscribers.Store(new([]func()))
	return a
}

func (p *pipeline) enqueueApplyTask(task applyTask) {
	p.applyTasks.pushTask(task)
	p.signalStage(StageApply)
}

func (a *applyStage) stepApply() error {
	tasks := a.applyTasks.takeAll()
	defer clear(tasks)
	for index := range tasks {
		if err := a.runApplyTask(&tasks[index]); err != nil {
			return err
		}
	}
	if len(tasks) > 0 {
		a.publishApplied()
		a.startSnapshotIfDue()
	}
	maintain := a.machine.Maintain
	if a.isPaced() {
		// The next step follows within pacedInterval, or with the next housekeeping if the load ends.
		maintain = a.machine.MaintainIncrementally
	}
	if maintain() {
		a.signalStage(StageApply)
	}
	return nil
}

func (a *applyStage) runApplyTask(task *applyTask) error {
	switch {
	case task.snapshot != nil:
		completeAll(a.proposals.abandonThrough(task.snapshot.Position.Term), &fsm.Result{Err: ErrOutcomeUnknown})
		return a.restoreMachine(task.snapshot)
	case task.useCapture != nil:
		task.useCapture(a.captureState())
	case task.entries == nil:
		completeAll(a.proposals.takeTimedOut(task.housekeepingTime), &fsm.Result{Err: ErrTimeout})
		a.proposeCompaction()
	}
	for index := range task.entries {
		a.laterEntries = task.entries[index+1:]
		if err := a.applyEntry(&task.entries[index]); err != nil {
			return err
		}
		if a.unpublishedBytes >= maxUnpublishedBytes {
			a.publishApplied()
			// Cleaning must keep pace while apply has a backlog.
			a.machine.Maintain()
		}
	}
	if task.entries != nil && cap(task.entries) <= maxSpareEntries {
		clear(task.entries)
		select {
		case a.spareEntries <- task.entries[:0]:
		default:
		}
	}
	return nil
}

func (a *applyStage) restoreMachine(s *snapshot.Snapshot) error {
	if err := a.machine.Restore(s.Image); err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", s.Position.Index, err)
	}
	membership := s.Membership
	a.appliedMembership.Store(&membership)
	a.position, a.checkpoints = s.Position, nil
	return nil
}

func (a *applyStage) applyEntry(entry *raft.Entry) error {
	previous := a.position
	if entry.Index != previous.Index+1 {
		panic(fmt.Sprintf("apply entry: index is %d, expected %d", entry.Index, previous.Index+1))
	}
	if entry.Term > previous.Term {
		a.proposals.requeueLost(entry.Term)
		a.signalStage(StageConsensus)
	}
	a.position = raft.Position{Index: entry.Index, Term: entry.Term, LogTime: entry.LogTime}
	a.unpublishedBytes += len(entry.Data)
	a.machine.BeginEntry(entry.Index, entry.Term, entry.LogTime)
	if entry.LogTime/checkpointInterval != previous.LogTime/checkpointInterval {
		a.recordCheckpoint()
	}
	switch entry.Type {
	case raft.EntryCommands:
		return a.applyCommands(entry)
	case raft.EntryTermStart, raft.EntryMembership:
		return a.applyMembership(entry)
	case raft.EntryTick:
	}
	return nil
}

// takeOwnBatch returns the batch behind id if this incarnation proposed it.
func (a *applyStage) takeOwnBatch(id raft.ProposalID) *proposalBatch {
	if id.Incarnation != a.incarnation {
		return nil
	}
	return a.proposals.takeApplied(id)
}

func (a *applyStage) applyCommands(entry *raft.Entry) error {
	id, payload := raft.DecodeProposal(entry)
	batch := a.takeOwnBatch(id)
	if batch != nil {
		defer a.proposals.releaseBatch(batch)
	}
	index := 0
	defer func() { a.commandCount.Add(int64(index)) }()
	for ; len(payload) > 0; index++ {
		if a.prefetchedCount == 0 {
			a.prefetchCommands(payload)
		}
		a.prefetchedCount--
		var next command
		next, payload = cutCommand(payload)
		switch {
		case next.isHashReport:
			if err := a.checkHashReport(next.data); err != nil {
				if batch != nil {
					completeAll(batch.waiters[index:], &fsm.Result{Err: ErrStopped})
				}
				return err
			}
		case batch == nil || batch.waiters[index] == nil:
			a.machine.Apply(next.data, nil)
		default:
			a.machine.Apply(next.data, &a.result)
			batch.waiters[index].CompleteProposal(&a.result)
		}
	}
	return nil
}

// prefetchCommands prefetches from payload, which is not empty, and from the later entries of the task.
func (a *applyStage) prefetchCommands(payload []byte) {
	commands := make([][]byte, 0, cacheline.GroupLength)
	for entries := a.laterEntries; len(commands) < cap(commands) && len(payload)+len(entries) > 0; {
		if len(payload) > 0 {
			var next command
			next, payload = cutCommand(payload)
			commands = append(commands, next.data)
			continue
		}
		if entries[0].Type == raft.EntryCommands {
			_, payload = raft.DecodeProposal(&entries[0])
		}
		entries = entries[1:]
	}
	if a.prefetchedCount = len(commands); len(commands) > 1 {
		a.machine.Prefetch(commands)
	}
}

// publishApplied makes the applied entries visible to read barriers, subscribers and the consensus stage.
func (a *applyStage) publishApplied() {
	a.unpublishedBytes = 0
	deadline, hasLeases := a.machine.GetExpiryDeadline()
	if !hasLeases {
		deadline = noDeadline
	}
	a.expiryDeadline.Store(int64(deadline))
	a.periodicSave.replayTime.Store(int64(a.machine.GetReplayTime()))
	a.appliedIndex.Store(a.position.Index)
	a.reads = a.completeAppliedReads(a.reads)
	a.notifySubscribers()
	if hasLeases && deadline <= a.position.LogTime && a.isLeader() {
		a.signalStage(StageConsensus)
	}
}

func (a *applyStage) addSubscriber(notify func()) {
	a.subscriberMutex.Lock()
	defer a.subscriberMutex.Unlock()
	subscribers := append([]func(){notify}, *a.subscribers.Load()...)
	a.subscribers.Store(&subscribers)
}

func (a *applyStage) notifySubscribers() {
	for _, notify := range *a.subscribers.Load() {
		notify()
	}
}

// compactionWaiter keeps one automatic compaction in flight.
type compactionWaiter struct{ isPending bool }

func (w *compactionWaiter) CompleteProposal(*fsm.Result) { w.isPending = false }

func (a *applyStage) proposeCompaction() {
	waiter := &a.compaction
	if waiter.isPending || !a.isLeader() {
		return
	}
	if data := a.machine.BuildCompactionCommand(a.config.HistoryBytes); data != nil {
		waiter.isPending = a.enqueueProposal(raft.EntryCommands, command{data: data}, PriorityHigh, waiter) == nil
	}
}
