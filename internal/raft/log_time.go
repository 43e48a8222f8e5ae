package raft

import "time"

const (
	// TickInterval is the longest gap between entries while the state machine has deadlines.
	TickInterval = 100 * time.Millisecond
	// minTickInterval lets one entry serve deadlines that are close together.
	minTickInterval = 20 * time.Millisecond
	// maxLogTimeStep bounds the log time that one entry can add, so that a pause is not charged to leases.
	maxLogTimeStep = 250 * time.Millisecond
	// maxChargedApplyLag is the longest lag of apply at which requests succeed. A longer one is an outage.
	maxChargedApplyLag = 5 * time.Second
)

// stampLogTime returns the log time of a new entry. Each step is at most the real time since the previous
// entry was stamped, in this term or another, so log time between two entries never exceeds the real time between them.
func (n *Node) stampLogTime() time.Duration {
	logTime := n.computeNextLogTime()
	n.lastEntryTime = n.now.Raw
	return logTime
}

// EstimateLogTime returns at least the log time that the leader would have given an entry when the latest read confirmed in this term arrived.
// The applied log time trails that by the commit latency.
func (n *Node) EstimateLogTime() time.Duration {
	return max(n.computeNextLogTime(), n.follower.leaderLogTime, n.leader.predecessorLogTime)
}

// estimatePredecessorLogTime returns the log time up to which a cut-off leader may have served lease reads, or 0 without UseLeaderLease.
// Its log time advanced no faster than real time, and stopped within one step of getMaxUnappliedLogTime after an entry that this log has.
func (n *Node) estimatePredecessorLogTime() time.Duration {
	if !n.config.UseLeaderLease {
		return 0
	}
	return n.log.getLastEntry().LogTime + min(n.now.Raw-n.lastEntryTime, n.getMaxUnappliedLogTime()+maxLogTimeStep)
}

func (n *Node) computeNextLogTime() time.Duration {
	step := min(n.now.Raw-n.lastEntryTime, maxLogTimeStep)
	if step > 0 && n.areRenewalsStalled() {
		step = 0
	}
	// The 0.1% margin covers the frequency error of the raw clock.
	return n.log.getLastEntry().LogTime + step*999/1000
}

// areRenewalsStalled reports whether this leader or a majority cannot answer renewals, because it lacks a
// quorum, a disk or the apply stage. Log time then stops, and each entry that is applied lets it advance again.
// An apply stage that keeps its recent lag still answers renewals, and so is not stalled.
func (n *Node) areRenewalsStalled() bool {
	if n.now.Raw < n.applyLag.endTime {
		return n.getLogTimeSpan(n.commitIndex, n.log.lastIndex) > n.getMaxUnappliedLogTime() ||
			n.getLogTimeSpan(n.appliedIndex, n.commitIndex) > n.applyLag.duration+n.getMaxUnappliedLogTime()
	}
	membership, workingCount := n.log.getMembership(), n.log.getMembership().CountVoters()
	for _, peer := range n.leader.peers {
		if peer.isApplyStalled && n.isResponsive(peer) && membership.IsVoter(peer.id) {
			workingCount--
		}
	}
	return workingCount < membership.GetQuorumSize() || n.isStalledBefore(n.log.lastIndex)
}

// isStalledBefore reports whether the unapplied entries up to index span over half an election timeout of log time.
func (n *Node) isStalledBefore(index uint64) bool {
	return n.getLogTimeSpan(n.appliedIndex, index) > n.getMaxUnappliedLogTime()
}

func (n *Node) getLogTimeSpan(startIndex, endIndex uint64) time.Duration {
	return n.log.getSlot(endIndex).entry.LogTime - n.log.getSlot(max(startIndex, n.log.baseIndex)).entry.LogTime
}

// applyLag measures the time from the commit of an entry until it is applied, for one entry at a time.
// See journal/expiry-under-apply-lag.md.
type applyLag struct {
	// sampleIndex is 0, or was committed at sampleTime and is not yet applied.
	sampleIndex uint64
	sampleTime  time.Duration
	// duration is the latest lag that has stopped log time. It counts as the usual lag until endTime.
	duration time.Duration
	endTime  time.Duration
}

func (n *Node) measureApplyLag() {
	lag := &n.applyLag
	if lag.sampleIndex != 0 && n.appliedIndex >= lag.sampleIndex {
		lag.sampleIndex = 0
		if duration := n.now.Raw - lag.sampleTime; duration > n.getMaxUnappliedLogTime() && duration <= maxChargedApplyLag {
			lag.duration = duration
			lag.endTime = n.now.Raw + 2*duration
		}
	}
	if lag.sampleIndex == 0 && n.commitIndex > n.appliedIndex {
		lag.sampleIndex = n.commitIndex
		lag.sampleTime = n.now.Raw
	}
}

func (n *Node) getMaxUnappliedLogTime() time.Duration {
	return max(n.config.ElectionTimeout/2, maxLogTimeStep)
}

// AdvanceLogTime appends a tick entry if this node leads and the state machine needs one to
// reach deadline, a log time. appliedIndex is the index at which deadline was computed.
func (n *Node) AdvanceLogTime(deadline time.Duration, appliedIndex uint64) {
	if n.role != roleLeader || n.leader.transferTarget != 0 {
		return
	}
	elapsed := n.now.Raw - n.lastEntryTime
	remaining := deadline - n.log.getLastEntry().LogTime
	isDue := remaining <= 0 || elapsed*999/1000 >= max(remaining, minTickInterval)
	if (isDue && appliedIndex == n.log.lastIndex) || elapsed >= TickInterval {
		n.appendOwnEntry(EntryTick, nil)
	}
}
