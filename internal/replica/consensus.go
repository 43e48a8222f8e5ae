package replica

import (
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
)

const noDeadline = -1

// minBackgroundBytes is the size from which encoding and writing a message costs more than waking another thread.
const minBackgroundBytes = 128 << 10

type consensusStage struct {
	node   *raft.Node
	inputs inputs
	reads  requestedReads
	// receivedSnapshot is the latest accepted snapshot, until a write names it.
	receivedSnapshot *snapshot.Snapshot

	status            raft.Status
	leaderChangeCount uint64
	// committedMembership and latestMembership are those that the transport knows.
	committedMembership, latestMembership raft.Membership
	nextHousekeepingTime                  time.Duration

	message      raft.Message
	frameBuffer  []byte
	writeEntries []raft.Entry
	// committedEntries is an empty buffer between steps.
	committedEntries []raft.Entry
}

func (r *Replica) advanceConsensus() {
	r.nodeMutex.Lock()
	defer r.nodeMutex.Unlock()
	r.advanceConsensusLocked()
}

func (r *Replica) advanceConsensusLocked() {
	c := &r.consensus
	// The clock is sampled after the inputs are closed: see package raft.
	c.inputs = r.inbox.swapInputs(c.inputs)
	r.proposals.sealOpenBatch()
	now := r.config.Clock.ReadSample()
	c.node.SetTime(raft.Time(now))

	for index := range c.inputs.frames {
		r.handleFrame(&c.inputs.frames[index])
	}
	if now.Boot >= c.nextHousekeepingTime {
		r.runHousekeeping(now.Boot)
	}
	deadline := now.Boot + r.config.getRequestTimeout()
	r.proposals.proposeSealedBatches(c.node, deadline)
	r.requestReadIndex(c.inputs.reads, deadline)
	appliedIndex := r.appliedIndex.Load()
	c.node.ReportApplied(appliedIndex)
	if expiryDeadline := r.expiryDeadline.Load(); expiryDeadline != noDeadline {
		c.node.AdvanceLogTime(time.Duration(expiryDeadline), appliedIndex)
	}
	c.node.Flush()

	r.publishMembership()
	r.sendMessages()
	r.dispatchTasks()
	r.publishStatus()
	r.collectConfirmedReads()
}

func (r *Replica) handleFrame(frame *receivedFrame) {
	c := &r.consensus
	if frame.report != nil {
		frame.report(c.node)
		return
	}
	if err := c.message.Decode(frame.data); err != nil {
		r.config.Logger.Error("dropping a frame from a peer", "member", formatID(frame.from), "error", err)
		return
	}
	c.message.From, c.message.To = frame.from, r.config.MemberID
	if frame.snapshot == nil {
		c.node.HandleMessage(&c.message)
	} else if c.node.HandleSnapshot(&c.message, frame.snapshot.Position, frame.snapshot.Membership) {
		r.config.Logger.Info("installing a snapshot", "index", frame.snapshot.Position.Index)
		c.receivedSnapshot = frame.snapshot
		r.enqueueApplyTask(applyTask{snapshot: frame.snapshot})
	}
}

func (r *Replica) sendMessages() {
	c := &r.consensus
	messages := c.node.TakeMessages()
	for index := range messages {
		message := &messages[index]
		if dataBytes := message.CountDataBytes(); dataBytes >= minBackgroundBytes {
			r.config.Transport.SendInBackground(message.To, dataBytes, message.Clone().EncodeParts)
			continue
		}
		c.frameBuffer = message.AppendEncoded(c.frameBuffer[:0])
		r.config.Transport.Send(message.To, c.frameBuffer)
	}
}

func (r *Replica) dispatchTasks() {
	c := &r.consensus
	if write, hasWrite := c.node.TakeWrite(c.writeEntries); hasWrite {
		task := storageTask{write: write}
		if write.Snapshot.Index != 0 {
			task.snapshot, c.receivedSnapshot = c.receivedSnapshot, nil
		}
		c.writeEntries = write.Entries
		r.writes.pushTask(task)
		r.signalStage(StageStorage)
	}
	if c.committedEntries = c.node.TakeCommittedEntries(c.committedEntries); len(c.committedEntries) > 0 {
		r.enqueueApplyTask(applyTask{entries: c.committedEntries})
		select {
		case c.committedEntries = <-r.spareEntries:
		default:
			c.committedEntries = nil
		}
	}
	for {
		header, isNeeded := c.node.TakeSnapshotRequest()
		if !isNeeded {
			return
		}
		r.sendSnapshot(header)
	}
}

// runHousekeeping enforces request timeouts and renews the periodic read barrier.
func (r *Replica) runHousekeeping(now time.Duration) {
	c := &r.consensus
	c.nextHousekeepingTime = now + min(r.config.ElectionTimeout, time.Second)/10
	barrierTime := time.Duration(r.barrierTime.Load())
	r.isAvailable.Store(barrierTime != 0 && now-barrierTime < 3*r.config.ElectionTimeout)
	c.inputs.reads = append(c.inputs.reads, &barrierProbe{r, now})
	r.expireReads(now)
	r.enqueueApplyTask(applyTask{housekeepingTime: now})
	r.signalStage(StageSnapshot)
}

func (r *Replica) publishMembership() {
	c := &r.consensus
	committed, latest := c.node.GetMemberships()
	if slices.Equal(committed, c.committedMembership) && slices.Equal(latest, c.latestMembership) {
		return
	}
	c.committedMembership, c.latestMembership = committed, latest
	union := slices.Clone(latest)
	for _, member := range committed {
		if _, isFound := latest.FindMember(member.ID); !isFound {
			union = append(union, member)
		}
	}
	r.config.Transport.SetMembership(union)
}
