package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/wal"
)

const noDeadline = -1

// minBackgroundBytes is the size from which encoding and writing a message costs more than waking another thread.
const minBackgroundBytes = 128 << 10

// consensusStage owns the Raft node.
type consensusStage struct {
	*pipeline
	log *wal.Log
	// getVersion returns the applied cluster version.
	getVersion func() fsm.Version
	// flushDelay is the time until the next step is due, or zero.
	flushDelay atomic.Int64
	// idleDelay is the latest result of node.GetIdleDelay.
	idleDelay atomic.Int64

	// mutex guards all later fields.
	mutex    sync.Mutex
	node     *raft.Node
	inputs   inputs
	proposer *proposer
	reads    requestedReads
	// receivedSnapshot is the latest accepted snapshot, until a write names it.
	receivedSnapshot *snapshot.Incoming
	// longGroups were taken from delayedGroups, and are not due yet.
	longGroups []*ProposalGroup
	// pinnedIndex is the latest argument of log.SetPinnedIndex.
	pinnedIndex uint64
	// writeTime is when the latest write was dispatched.
	writeTime time.Duration

	status            raft.Status
	leaderChangeCount uint64
	isSlow            bool
	// committedMembership and latestMembership are those that the transport knows.
	committedMembership, latestMembership raft.Membership
	commitBound                           raft.CommitBound
	nextHousekeepingTime                  time.Duration

	message      raft.Message
	frameBuffer  []byte
	writeEntries []raft.Entry
	// committedEntries and ownGroups are empty buffers between steps.
	committedEntries []raft.Entry
	ownGroups        []*ProposalGroup
}

func (c *consensusStage) advanceConsensus() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceConsensusLocked()
}

func (c *consensusStage) advanceConsensusLocked() {
	// The clock is sampled after the inputs are closed: see package raft.
	c.inputs = c.inbox.swapInputs(c.inputs)
	c.proposer.takeArrivals()
	now := c.config.Clock.ReadSample()
	c.node.SetTime(raft.Time(now))

	c.proposer.withdrawCanceled(c.node, c.config.Transport, now.Boot)
	for index := range c.inputs.frames {
		c.handleFrame(&c.inputs.frames[index])
	}
	if c.node.IsReplaced() {
		c.stop(ErrReplaced)
	}
	if now.Boot >= c.nextHousekeepingTime {
		c.runHousekeeping(now.Boot)
	}
	deadline := now.Boot + c.config.getRequestTimeout()
	c.proposer.proposeWaiting(c.node, deadline)
	c.requestReadIndex(c.inputs.reads, now.Boot, deadline)
	appliedIndex := c.appliedIndex.Load()
	c.node.ReportApplied(appliedIndex)
	if expiryDeadline := c.expiryDeadline.Load(); expiryDeadline != noDeadline {
		c.node.AdvanceLogTime(time.Duration(expiryDeadline), appliedIndex)
	}
	c.node.Flush()
	c.flushDelay.Store(int64(c.releaseLongGroups(now.Boot, c.node.GetFlushDelay())))
	c.idleDelay.Store(int64(c.node.GetIdleDelay()))

	c.publishSpeculation()
	c.publishMembership()
	c.sendMessages()
	c.publishStatus()
	c.estimatedLogTime.Store(int64(c.node.EstimateLogTime()))
	c.collectConfirmedReads()
	// These are last, because the loops that they wake may preempt this one on their shared core.
	c.dispatchWrite(now.Boot)
	c.dispatchTasks()
}

// reportSaved is called by the storage stage. It takes the consensus step itself, which is quicker than waking that loop.
// A paced leader learns of the write in its next cycle.
func (c *consensusStage) reportSaved() {
	c.inbox.appendFrame(receivedFrame{report: (*raft.Node).ReportSaved})
	switch {
	case c.getSchedule() == ScheduleSignaled:
		c.signalStage(StageConsensus)
	case c.isPaced() && c.isLeader():
	case c.mutex.TryLock():
		defer c.mutex.Unlock()
		if c.advanceConsensusLocked(); c.flushDelay.Load() != 0 {
			c.signalStage(StageConsensus)
		}
	default:
		// The holder is usually the consensus loop, preempted by this one. Waiting for it would cost several wake-ups.
		c.signals[StageConsensus].Interrupt()
	}
}

func (c *consensusStage) handleFrame(frame *receivedFrame) {
	if frame.report != nil {
		frame.report(c.node)
		return
	}
	if err := c.message.Decode(frame.data); err != nil {
		c.config.Logger.Error("dropping a frame from a peer", "member", formatID(frame.from), "error", err)
		return
	}
	c.message.From, c.message.To = frame.from, c.config.MemberID
	if frame.snapshot == nil {
		c.node.HandleMessage(&c.message)
	} else {
		c.handleSnapshot(&c.message, frame.snapshot)
	}
}

func (c *consensusStage) sendMessages() {
	messages := c.node.TakeMessages()
	for index := range messages {
		message := &messages[index]
		if dataBytes := message.CountDataBytes(); dataBytes >= minBackgroundBytes {
			c.config.Transport.SendInBackground(message.To, dataBytes, message.MayCompress, c.node.RetainMessage(message).EncodeParts)
			continue
		}
		c.frameBuffer = message.AppendEncoded(c.frameBuffer[:0])
		if message.MayOvertake {
			c.config.Transport.SendControl(message.To, c.frameBuffer)
		} else {
			c.config.Transport.Send(message.To, c.frameBuffer)
		}
	}
}

// dispatchWrite passes the next write to the storage stage, once writeSpacing has passed.
func (c *consensusStage) dispatchWrite(now time.Duration) {
	if now-c.writeTime < time.Duration(c.writeSpacing.Load()) {
		return
	}
	if write, hasWrite := c.node.TakeWrite(c.writeEntries); hasWrite {
		c.writeTime = now
		task := storageTask{write: write}
		if write.Snapshot.Index != 0 {
			task.snapshot, c.receivedSnapshot = c.receivedSnapshot, nil
		}
		c.writeEntries = write.Entries
		c.writes.pushTasks(task)
		c.signalStage(StageStorage)
	}
}

func (c *consensusStage) dispatchTasks() {
	if c.committedEntries = c.node.TakeCommittedEntries(c.committedEntries); len(c.committedEntries) > 0 {
		c.dispatchOwnGroups(c.committedEntries)
		c.enqueueApplyTask(applyTask{entries: c.committedEntries})
		select {
		case c.committedEntries = <-c.spareEntries:
		default:
			c.committedEntries = nil
		}
	}
	c.dispatchLogReads()
	for {
		header, isNeeded := c.node.TakeSnapshotRequest()
		if !isNeeded {
			return
		}
		c.sendSnapshot(header)
	}
}

// dispatchOwnGroups passes the groups that the committed entries hold to the apply stage.
func (c *consensusStage) dispatchOwnGroups(entries []raft.Entry) {
	for index := range entries {
		c.proposer.requeueLost(entries[index].Term)
		c.ownGroups = c.proposer.takeCommitted(&entries[index], c.ownGroups)
	}
	if len(c.ownGroups) > 0 {
		c.committedGroups.pushTasks(c.ownGroups...)
		clear(c.ownGroups)
		c.ownGroups = c.ownGroups[:0]
	}
	// A commit can end the wait of a group.
	if len(c.proposer.waiting) > 0 {
		c.signalStage(StageConsensus)
	}
}

// getBarrierInterval spaces the periodic read barriers while they succeed. Each costs a message to and from every member.
func (c *Config) getBarrierInterval() time.Duration { return min(c.ElectionTimeout, time.Second) / 4 }

// runHousekeeping enforces request timeouts and renews the periodic read barrier.
func (c *consensusStage) runHousekeeping(now time.Duration) {
	c.nextHousekeepingTime = now + min(c.config.ElectionTimeout, time.Second)/10
	c.startTime.CompareAndSwap(0, int64(now))
	barrierTime := time.Duration(c.barrierTime.Load())
	c.isAvailable.Store(barrierTime != 0 && now-barrierTime < 3*c.config.ElectionTimeout)
	if barrierTime == 0 || now-barrierTime >= c.config.getBarrierInterval() {
		c.inputs.reads = append(c.inputs.reads, &barrierProbe{c.pipeline, now})
	}
	c.expireReads(now)
	c.logSlowness()
	c.speculation.baseRoundTripTime.Store(int64(c.node.GetDelayStatus().BaseRoundTripTime))
	c.node.SetUpgrading(c.isUpgrading())
	c.proposer.failTimedOut(c.node, c.config.Transport, now)
	c.enqueueApplyTask(applyTask{})
	c.signalStage(StageSnapshot)
}

func (c *consensusStage) publishMembership() {
	committed, latest := c.node.GetMemberships()
	if slices.Equal(committed, c.committedMembership) && slices.Equal(latest, c.latestMembership) && c.node.GetCommitBound() == c.commitBound {
		return
	}
	c.logReplacements(committed)
	c.committedMembership, c.latestMembership, c.commitBound = committed, latest, c.node.GetCommitBound()
	if c.config.ObserveMembership != nil {
		c.config.ObserveMembership(c.node.SummarizeLog())
	}
	union := slices.Clone(latest)
	for _, member := range committed {
		if _, isFound := latest.FindMember(member.ID); !isFound {
			union = append(union, member)
		}
	}
	c.config.Transport.SetMembership(union)
}
