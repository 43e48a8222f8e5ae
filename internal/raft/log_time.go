package raft

import "time"

const (
	// TickInterval is the longest gap between entries while the state machine has deadlines.
	TickInterval = 100 * time.Millisecond
	// minTickInterval lets one entry serve deadlines that are close together.
	minTickInterval = 20 * time.Millisecond
	// maxLogTimeStep bounds the log time that one entry can add, so that a pause is not charged to leases.
	maxLogTimeStep = 250 * time.Millisecond
)

// stampLogTime returns the log time of a new entry. Each step is at most the real time since
// the previous sample, so log time between two entries never exceeds the real time between them.
func (n *Node) stampLogTime() time.Duration {
	step := min(n.now.Raw-n.leader.stampSampleTime, maxLogTimeStep)
	n.leader.stampSampleTime = n.now.Raw
	// Time in which no renewal can commit is not charged. Followers with stalled disks still answer heartbeats.
	uncommittedTime := n.log.getLastEntry().LogTime - n.log.getSlot(n.commitIndex).entry.LogTime
	if max(n.now.Boot-n.getQuorumContactTime(), uncommittedTime) > n.config.ElectionTimeout/2 {
		step = 0
	}
	// The 0.1% margin covers the frequency error of the raw clock.
	return n.log.getLastEntry().LogTime + step*999/1000
}

// AdvanceLogTime appends a tick entry if this node leads and the state machine needs one to
// reach deadline, a log time. appliedIndex is the index at which deadline was computed.
func (n *Node) AdvanceLogTime(deadline time.Duration, appliedIndex uint64) {
	if n.role != roleLeader || n.leader.transferTarget != 0 {
		return
	}
	elapsed := n.now.Raw - n.leader.stampSampleTime
	remaining := deadline - n.log.getLastEntry().LogTime
	isDue := remaining <= 0 || elapsed*999/1000 >= max(remaining, minTickInterval)
	if (isDue && appliedIndex == n.log.lastIndex) || elapsed >= TickInterval {
		n.appendOwnEntry(EntryTick, nil)
	}
}
