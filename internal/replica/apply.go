package replica

import (
	"fmt"
	"time"

	"quorate/internal/platform/cacheline"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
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

type applyStage struct {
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

func (r *Replica) enqueueApplyTask(task applyTask) {
	r.applyTasks.pushTask(task)
	r.signalStage(StageApply)
}

func (r *Replica) stepApply() error {
	tasks := r.applyTasks.takeAll()
	defer clear(tasks)
	for index := range tasks {
		if err := r.runApplyTask(&tasks[index]); err != nil {
			return err
		}
	}
	if len(tasks) > 0 {
		r.publishApplied()
		r.startSnapshotIfDue()
	}
	maintain := r.machine.Maintain
	if r.isPaced.Load() {
		// The next step follows within pacedInterval, or with the next housekeeping if the load ends.
		maintain = r.machine.MaintainIncrementally
	}
	if maintain() {
		r.signalStage(StageApply)
	}
	return nil
}

func (r *Replica) runApplyTask(task *applyTask) error {
	switch {
	case task.snapshot != nil:
		completeAll(r.proposals.abandonThrough(task.snapshot.Position.Term), &fsm.Result{Err: ErrOutcomeUnknown})
		return r.restoreMachine(task.snapshot)
	case task.useCapture != nil:
		task.useCapture(r.captureState())
	case task.entries == nil:
		completeAll(r.proposals.takeTimedOut(task.housekeepingTime), &fsm.Result{Err: ErrTimeout})
		r.proposeCompaction()
	}
	for index := range task.entries {
		r.apply.laterEntries = task.entries[index+1:]
		if err := r.applyEntry(&task.entries[index]); err != nil {
			return err
		}
		if r.apply.unpublishedBytes >= maxUnpublishedBytes {
			r.publishApplied()
			// Cleaning must keep pace while apply has a backlog.
			r.machine.Maintain()
		}
	}
	if task.entries != nil && cap(task.entries) <= maxSpareEntries {
		clear(task.entries)
		select {
		case r.spareEntries <- task.entries[:0]:
		default:
		}
	}
	return nil
}

func (r *Replica) restoreMachine(s *snapshot.Snapshot) error {
	if err := r.machine.Restore(s.Image); err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", s.Position.Index, err)
	}
	membership := s.Membership
	r.appliedMembership.Store(&membership)
	r.apply.position, r.apply.checkpoints = s.Position, nil
	return nil
}

func (r *Replica) applyEntry(entry *raft.Entry) error {
	previous := r.apply.position
	if entry.Index != previous.Index+1 {
		panic(fmt.Sprintf("apply entry: index is %d, expected %d", entry.Index, previous.Index+1))
	}
	if entry.Term > previous.Term {
		r.proposals.requeueLost(entry.Term)
		r.signalStage(StageConsensus)
	}
	r.apply.position = raft.Position{Index: entry.Index, Term: entry.Term, LogTime: entry.LogTime}
	r.apply.unpublishedBytes += len(entry.Data)
	r.machine.BeginEntry(entry.Index, entry.Term, entry.LogTime)
	if entry.LogTime/checkpointInterval != previous.LogTime/checkpointInterval {
		r.recordCheckpoint()
	}
	switch entry.Type {
	case raft.EntryCommands:
		return r.applyCommands(entry)
	case raft.EntryTermStart, raft.EntryMembership:
		return r.applyMembership(entry)
	case raft.EntryTick:
	}
	return nil
}

// takeOwnBatch returns the batch behind id if this incarnation proposed it.
func (r *Replica) takeOwnBatch(id raft.ProposalID) *proposalBatch {
	if id.Incarnation != r.incarnation {
		return nil
	}
	return r.proposals.takeApplied(id)
}

func (r *Replica) applyCommands(entry *raft.Entry) error {
	id, payload := raft.DecodeProposal(entry)
	batch := r.takeOwnBatch(id)
	if batch != nil {
		defer r.proposals.releaseBatch(batch)
	}
	index := 0
	defer func() { r.commandCount.Add(int64(index)) }()
	for ; len(payload) > 0; index++ {
		if r.apply.prefetchedCount == 0 {
			r.prefetchCommands(payload)
		}
		r.apply.prefetchedCount--
		var next command
		next, payload = cutCommand(payload)
		switch {
		case next.isHashReport:
			if err := r.checkHashReport(next.data); err != nil {
				if batch != nil {
					completeAll(batch.waiters[index:], &fsm.Result{Err: ErrStopped})
				}
				return err
			}
		case batch == nil || batch.waiters[index] == nil:
			r.machine.Apply(next.data, nil)
		default:
			r.machine.Apply(next.data, &r.apply.result)
			batch.waiters[index].CompleteProposal(&r.apply.result)
		}
	}
	return nil
}

// prefetchCommands prefetches from payload, which is not empty, and from the later entries of the task.
func (r *Replica) prefetchCommands(payload []byte) {
	commands := make([][]byte, 0, cacheline.GroupLength)
	for entries := r.apply.laterEntries; len(commands) < cap(commands) && len(payload)+len(entries) > 0; {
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
	if r.apply.prefetchedCount = len(commands); len(commands) > 1 {
		r.machine.Prefetch(commands)
	}
}

// publishApplied makes the applied entries visible to read barriers, subscribers and the consensus stage.
func (r *Replica) publishApplied() {
	r.apply.unpublishedBytes = 0
	deadline, hasLeases := r.machine.GetExpiryDeadline()
	if !hasLeases {
		deadline = noDeadline
	}
	r.expiryDeadline.Store(int64(deadline))
	r.snapshotting.replayTime.Store(int64(r.machine.GetReplayTime()))
	r.appliedIndex.Store(r.apply.position.Index)
	r.apply.reads = r.completeAppliedReads(r.apply.reads)
	r.notifySubscribers()
	if hasLeases && deadline <= r.apply.position.LogTime && r.isLeader() {
		r.signalStage(StageConsensus)
	}
}

func (r *Replica) notifySubscribers() {
	for _, notify := range *r.subscribers.Load() {
		notify()
	}
}

// compactionWaiter keeps one automatic compaction in flight.
type compactionWaiter struct{ isPending bool }

func (w *compactionWaiter) CompleteProposal(*fsm.Result) { w.isPending = false }

func (r *Replica) proposeCompaction() {
	waiter := &r.apply.compaction
	if waiter.isPending || !r.isLeader() {
		return
	}
	if data := r.machine.BuildCompactionCommand(r.config.HistoryBytes); data != nil {
		waiter.isPending = r.Propose(data, PriorityHigh, waiter) == nil
	}
}
