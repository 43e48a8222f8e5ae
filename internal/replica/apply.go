package replica

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
)

// maxUnpublishedBytes bounds the applied entries whose responses and events wait for the end of a group.
const maxUnpublishedBytes = 128 << 10

// maxHistoryExcessBytes is the excess over Config.HistoryBytes from which a compaction does not wait for the periodic task.
const maxHistoryExcessBytes = 8 << 20

// maxSpareBuffers and maxSpareEntries bound the entry buffers that are kept for reuse.
const maxSpareBuffers, maxSpareEntries = 4, 1024

// applyTask has one field set, or none for the periodic task.
type applyTask struct {
	entries    []raft.Entry
	snapshot   *snapshot.Snapshot
	useCapture func(*capturedState)
}

// applyStage owns the state machine.
type applyStage struct {
	*pipeline
	machine *fsm.Machine
	// subscriberMutex serializes the writers of subscribers.
	subscriberMutex sync.Mutex
	subscribers     atomic.Pointer[[]func()]

	position raft.Position
	// captureWaiters wait for the pending deletions, which a capture would otherwise complete in one step.
	captureWaiters []func(*capturedState)
	// unpublishedBytes is measured like logVolume.appliedBytes.
	unpublishedBytes int64
	unpublishedCount int64
	reads            []pendingRead
	checkpoints      []checkpoint
	// snapshotVolume is the log's volume at the latest periodic capture.
	snapshotVolume logVolume
	// minSnapshotIndex is the recovered commit index. A snapshot below it would not shorten the next replay.
	minSnapshotIndex uint64
	// loggedValues were written since the latest periodic capture.
	loggedValues []loggedValue
	compaction   compactionWaiter
	// ownGroups holds the committed groups of this replica. Those before nextGroupIndex are completed.
	ownGroups      []*ProposalGroup
	nextGroupIndex int
	decompressed   payloadBuffer
	// laterEntries follow the entry that is being applied. The next prefetchedCount commands have been prefetched.
	laterEntries    []raft.Entry
	prefetchedCount int
}

func newApplyStage(p *pipeline) *applyStage {
	a := &applyStage{pipeline: p, machine: fsm.New()}
	a.machine.SetIdentity(p.config.ClusterID, uint64(p.config.MemberID))
	a.subscribers.Store(new([]func()))
	return a
}

func (p *pipeline) enqueueApplyTask(task applyTask) {
	p.applyTasks.pushTasks(task)
	p.signalStage(StageApply)
}

func (a *applyStage) stepApply() error {
	tasks := a.applyTasks.takeAll()
	defer clear(tasks)
	a.collectOwnGroups()
	for index := range tasks {
		if err := a.runApplyTask(&tasks[index]); err != nil {
			return err
		}
	}
	if len(tasks) > 0 {
		a.publishApplied()
		a.startSnapshotIfDue()
	}
	reclaimMemory := a.machine.ReclaimMemory
	if a.isPaced() {
		// The next step follows within pacedInterval, or with the next housekeeping if the load ends.
		reclaimMemory = a.machine.ReclaimMemoryIncrementally
	}
	if reclaimMemory() {
		a.signalStage(StageApply)
	}
	if !a.machine.GetStore().HasPendingDeletion() {
		for _, useCapture := range a.captureWaiters {
			useCapture(a.captureState())
		}
		a.captureWaiters = nil
	}
	return nil
}

func (a *applyStage) runApplyTask(task *applyTask) error {
	switch {
	case task.snapshot != nil:
		return a.restoreMachine(task.snapshot)
	case task.useCapture != nil:
		a.captureWaiters = append(a.captureWaiters, task.useCapture)
	case task.entries == nil:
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
			a.machine.ReclaimMemory()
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
	a.position, a.checkpoints, a.loggedValues = s.Position, nil, nil
	return nil
}

func (a *applyStage) applyEntry(entry *raft.Entry) error {
	previous := a.position
	if entry.Index != previous.Index+1 {
		panic(fmt.Sprintf("apply entry: index is %d, expected %d", entry.Index, previous.Index+1))
	}
	a.position = raft.Position{Index: entry.Index, Term: entry.Term, LogTime: entry.LogTime}
	a.machine.BeginEntry(entry.Index, entry.Term, entry.LogTime)
	if entry.LogTime/checkpointInterval != previous.LogTime/checkpointInterval {
		a.recordCheckpoint()
	}
	switch entry.Type {
	case raft.EntryCommands:
		defer a.collectLoggedValues(entry, a.machine.GetStore().GetRevision())
		return a.applyCommands(entry)
	case raft.EntryTermStart, raft.EntryMembership:
		return a.applyMembership(entry)
	case raft.EntryTick:
	}
	return nil
}

// collectOwnGroups must follow applyTasks.takeAll, so that it finds the groups of all taken entries.
func (a *applyStage) collectOwnGroups() {
	arrivals := a.committedGroups.takeAll()
	a.ownGroups, a.nextGroupIndex = append(slices.Delete(a.ownGroups, 0, a.nextGroupIndex), arrivals...), 0
	clear(arrivals)
}

// takeOwnGroup returns the next group of this replica in the entry that is being applied, or nil.
func (a *applyStage) takeOwnGroup() *ProposalGroup {
	if a.nextGroupIndex == len(a.ownGroups) || a.ownGroups[a.nextGroupIndex].entryIndex != a.position.Index {
		return nil
	}
	a.nextGroupIndex++
	return a.ownGroups[a.nextGroupIndex-1]
}

func (a *applyStage) failOwnGroups() {
	a.collectOwnGroups()
	a.admission.failGroups(ErrStopped, a.ownGroups...)
	a.ownGroups = nil
}

func (a *applyStage) applyCommands(entry *raft.Entry) (err error) {
	payload := a.decompressed.readCommands(entry)
	store := a.machine.GetStore()
	payloadBytes, previousWrittenBytes := int64(len(payload)), store.GetWrittenBytes()
	for len(payload) > 0 && err == nil {
		if group := a.takeOwnGroup(); group != nil {
			payload, err = a.applyGroup(payload, group)
		} else {
			payload, err = a.applyFirstCommand(payload, nil)
		}
	}
	a.unpublishedBytes += max(payloadBytes, store.GetWrittenBytes()-previousWrittenBytes)
	return err
}

// applyGroup applies the commands of group, which start payload, and completes the group.
func (a *applyStage) applyGroup(payload []byte, group *ProposalGroup) (remainder []byte, err error) {
	for index := range group.commands {
		if c := &group.commands[index]; !c.isDropped() {
			// Only a hash report can fail, and it is alone in its group.
			payload, err = a.applyFirstCommand(payload, &c.result)
			c.result.Response = group.retainResponse(c.result.Response)
		}
	}
	a.admission.completeGroup(group)
	return payload, err
}

// applyFirstCommand builds no response if result is nil.
func (a *applyStage) applyFirstCommand(payload []byte, result *fsm.Result) (remainder []byte, _ error) {
	next, remainder := cutCommand(payload)
	if next.isHashReport {
		return remainder, a.checkHashReport(next.data)
	}
	if a.prefetchedCount == 0 {
		a.prefetchCommands(payload)
	}
	a.prefetchedCount--
	a.unpublishedCount++
	a.machine.Apply(next.data, result)
	return remainder, nil
}

// prefetchCommands prefetches from payload, which starts with a command of the state machine, and from the later entries of the task.
func (a *applyStage) prefetchCommands(payload []byte) {
	commands := make([][]byte, 0, fsm.MaxPrefetchedCommands)
	for entries := a.laterEntries; len(commands) < cap(commands) && len(payload)+len(entries) > 0; {
		if len(payload) > 0 {
			var next command
			next, payload = cutCommand(payload)
			if !next.isHashReport {
				commands = append(commands, next.data)
			}
			continue
		}
		if entries[0].Type == raft.EntryCommands {
			if _, payload = raft.DecodeProposal(&entries[0]); isCompressed(payload) {
				break
			}
		}
		entries = entries[1:]
	}
	if a.prefetchedCount = len(commands); len(commands) > 1 {
		a.machine.Prefetch(commands)
	}
}

// publishApplied makes the applied entries visible to read barriers, subscribers and the consensus stage.
func (a *applyStage) publishApplied() {
	a.periodicSave.appliedBytes.Add(a.unpublishedBytes)
	a.commandCount.Add(a.unpublishedCount)
	a.unpublishedBytes, a.unpublishedCount = 0, 0
	deadline, needsLogTime := a.machine.GetExpiryDeadline()
	if !needsLogTime {
		deadline = noDeadline
	}
	a.expiryDeadline.Store(int64(deadline))
	a.appliedVersion.Store(uint32(a.machine.GetVersion()))
	a.periodicSave.replayTime.Store(int64(a.machine.GetReplayTime()))
	a.appliedIndex.Store(a.position.Index)
	a.reads = a.completeAppliedReads(a.reads)
	a.notifySubscribers()
	if a.machine.GetStore().GetSizes().HistoryBytes > a.config.HistoryBytes+maxHistoryExcessBytes {
		a.proposeCompaction()
	}
	if needsLogTime && deadline <= a.position.LogTime && a.isLeader() {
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
type compactionWaiter struct{ isPending atomic.Bool }

func (w *compactionWaiter) CompleteProposal(*fsm.Result) { w.isPending.Store(false) }

func (a *applyStage) proposeCompaction() {
	waiter := &a.compaction
	if waiter.isPending.Load() || !a.isLeader() {
		return
	}
	if data := a.machine.BuildCompactionCommand(a.config.HistoryBytes); data != nil {
		waiter.isPending.Store(true)
		if a.submitSingle(newSingleCommand(appendCommand(nil, false, data), PriorityHigh, waiter)) != nil {
			waiter.isPending.Store(false)
		}
	}
}
