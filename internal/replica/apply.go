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

// maxSpareBuffers and maxSpareEntries bound the entry buffers that are kept for reuse.
const maxSpareBuffers, maxSpareEntries = 4, 1024

// applyTask has one field set, or none for the periodic task.
type applyTask struct {
	entries    []raft.Entry
	snapshot   *snapshot.Incoming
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
	// isCheckpoint describes the entry at position, and entryStartRevision is the revision before its commands.
	isCheckpoint       bool
	entryStartRevision int64
	// isSuperseded means that the later entries follow a snapshot that is only on the disk: see ErrReopenNeeded.
	isSuperseded bool
	// captureWaiters wait for the pending deletions, which a capture would otherwise complete in one step.
	captureWaiters []func(*capturedState)
	// unpublishedBytes is measured like logVolume.appliedBytes.
	unpublishedBytes int64
	unpublishedCount int64
	reads            []pendingRead
	checkpoints      []checkpoint
	// snapshotVolume is the log's volume at the latest periodic capture.
	snapshotVolume logVolume
	historyExcess  historyExcess
	// minSnapshotIndex is the recovered commit index. A snapshot below it would not shorten the next replay.
	minSnapshotIndex uint64
	// loggedValues were written since the latest periodic capture. loggedValueBytes is the size of their contents.
	loggedValues     []loggedValue
	loggedValueBytes int64
	compaction       compactionWaiter
	// ownGroups holds the committed groups of this replica. Those before nextGroupIndex are completed.
	ownGroups      []*ProposalGroup
	nextGroupIndex int
	reader         entryReader
}

func newApplyStage(p *pipeline) *applyStage {
	a := &applyStage{pipeline: p, machine: fsm.NewWithStore(p.config.Store)}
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
		return a.installSnapshot(task.snapshot)
	case task.useCapture != nil:
		a.captureWaiters = append(a.captureWaiters, task.useCapture)
	case a.isSuperseded:
		return nil
	case task.entries == nil:
		a.proposeCompaction()
	}
	a.reader.unreadEntries = task.entries
	for index := range task.entries {
		if err := a.applyEntry(&task.entries[index]); err != nil {
			return err
		}
		if a.unpublishedBytes >= maxUnpublishedBytes {
			a.publishApplied()
			// Cleaning must keep pace while apply has a backlog.
			a.machine.ReclaimMemoryIncrementally()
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
	defer a.config.Snapshots.Progress.StartTask("indexing the snapshot", 0).Finish()
	if err := a.machine.Restore(s.Image); err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", s.Position.Index, err)
	}
	membership := s.Membership
	a.appliedMembership.Store(&membership)
	a.position, a.checkpoints, a.loggedValues, a.loggedValueBytes = s.Position, nil, nil, 0
	return nil
}

func (a *applyStage) applyEntry(entry *raft.Entry) error {
	if entry.Index != a.position.Index+1 {
		panic(fmt.Sprintf("apply entry: index is %d, expected %d", entry.Index, a.position.Index+1))
	}
	a.isCheckpoint = entry.LogTime/checkpointInterval != a.position.LogTime/checkpointInterval
	a.position = raft.Position{Index: entry.Index, Term: entry.Term, LogTime: entry.LogTime}
	a.machine.IsReplaying = entry.Index <= a.minSnapshotIndex
	outcome, err := applyToMachine(a.machine, entry, *a.appliedMembership.Load(), a)
	switch entry.Type {
	case raft.EntryCommands:
		a.collectLoggedValues(entry, a.entryStartRevision)
	case raft.EntryTermStart, raft.EntryMembership:
		return a.publishMembership(entry, outcome)
	case raft.EntryTick:
	}
	return err
}

func (a *applyStage) observeEntryStart() {
	if a.entryStartRevision = a.machine.GetStore().GetRevision(); a.isCheckpoint {
		a.recordCheckpoint()
	}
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

func (a *applyStage) applyCommands() error {
	content := a.reader.takeContent()
	for _, report := range content.hashReports {
		if err := a.checkHashReport(report); err != nil {
			return err
		}
	}
	store := a.machine.GetStore()
	remainingCount, payloadBytes, previousWrittenBytes := content.commandCount, int64(content.payloadBytes), store.GetWrittenBytes()
	for group := a.takeOwnGroup(); group != nil; group = a.takeOwnGroup() {
		remainingCount -= a.applyGroup(group)
		a.admission.completeGroup(group)
	}
	a.reader.applyCommands(a.machine, remainingCount, nil)
	a.unpublishedCount += int64(content.commandCount)
	a.unpublishedBytes += max(payloadBytes, store.GetWrittenBytes()-previousWrittenBytes)
	return nil
}

// applyGroup applies the next commands, which are those of group, and stores their results.
func (a *applyStage) applyGroup(group *ProposalGroup) (commandCount int) {
	group.PrefetchResults()
	// A hash report is alone in its group.
	if first, _ := cutCommand(group.payload); first.isHashReport {
		return 0
	}
	for index := range group.commands {
		if !group.commands[index].isDropped() {
			commandCount++
		}
	}
	remaining := group.commands
	a.reader.applyCommands(a.machine, commandCount, func(result *fsm.Result) {
		for remaining[0].isDropped() {
			remaining = remaining[1:]
		}
		result.Response = group.retainResponse(result.Response)
		remaining[0].result, remaining = *result, remaining[1:]
	})
	return commandCount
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
	a.periodicSave.replayTime.Store(int64(a.machine.GetReplayTime()))
	a.appliedIndex.Store(a.position.Index)
	a.reads = a.completeAppliedReads(a.reads)
	a.reads = a.speculation.completeReadsWhile(a.reads, nil, func(read *pendingRead) bool {
		return read.position <= a.position.Index
	})
	a.notifySubscribers()
	a.proposeMemoryLimits()
	if a.machine.GetStore().GetSizes().HistoryBytes > a.config.HistoryBytes+a.config.MaxHistoryExcessBytes {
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

// compactionWaiter keeps one automatic compaction, or one change of the limits, in flight.
type compactionWaiter struct{ isPending atomic.Bool }

func (w *compactionWaiter) CompleteProposal(*fsm.Result) { w.isPending.Store(false) }

func (a *applyStage) proposeCompaction() {
	if !a.compaction.isPending.Load() && a.isLeader() {
		a.proposeMaintenance(a.machine.BuildCompactionCommand(a.config.HistoryBytes))
	}
}

func (a *applyStage) proposeMemoryLimits() {
	if a.config.QuotaBytes > 0 && !a.compaction.isPending.Load() && a.isLeader() {
		limits := fsm.MemoryLimits{QuotaBytes: a.config.QuotaBytes, HistoryBytes: a.config.HistoryBytes}
		a.proposeMaintenance(a.machine.BuildLimitsCommand(limits))
	}
}

// proposeMaintenance does nothing if data is nil.
func (a *applyStage) proposeMaintenance(data []byte) {
	if data == nil {
		return
	}
	waiter := &a.compaction
	waiter.isPending.Store(true)
	if a.submitSingle(newSingleCommand(appendCommand(nil, false, data), PriorityHigh, waiter)) != nil {
		waiter.isPending.Store(false)
	}
}
