package raft

import (
	"sort"
	"time"
)

// A read waits for every committed entry. After a slow sync, committing the whole backlog at once would make reads wait for all of it,
// although no write is answered before it is applied. So the leader commits only a window beyond its applied index (journal/apply-time.md).
const (
	// The window is the larger of commitWindowBytes and commitWindowSpan of log time. The span
	// exceeds the time between two steps, so the window does not limit the throughput.
	commitWindowBytes = 64 << 10
	commitWindowSpan  = 5 * time.Millisecond
	// commitRetryInterval is the time after which a leader that withholds entries checks its applied index again.
	commitRetryInterval = 250 * time.Microsecond
	// maxWithheldSpan is the longest backlog to which the window applies, so that a leader whose apply stage stalls does not stop the others.
	// It is below maxLogTimeStep, after which log time may stop.
	maxWithheldSpan = 200 * time.Millisecond
)

// limitToCommitWindow returns the index to commit if a quorum has saved savedIndex.
func (n *Node) limitToCommitWindow(savedIndex uint64) uint64 {
	appliedIndex := max(n.appliedIndex, n.log.baseIndex)
	getLogTime := func(index uint64) time.Duration { return n.log.getSlot(index).entry.LogTime }
	// Log time advances only with entries, so an idle leader adds the time since its last one.
	idleTime := n.now.Raw - n.lastEntryTime
	if savedIndex <= max(n.commitIndex, appliedIndex) || getLogTime(savedIndex)-getLogTime(appliedIndex)+idleTime > maxWithheldSpan {
		return savedIndex
	}
	endTime := getLogTime(appliedIndex+1) + commitWindowSpan
	entryCount := sort.Search(int(savedIndex-appliedIndex), func(offset int) bool { return getLogTime(appliedIndex+1+uint64(offset)) > endTime })
	endIndex := max(appliedIndex+uint64(entryCount), n.log.findIndexWithinBytes(appliedIndex, commitWindowBytes), n.leader.termStartIndex)
	if endIndex >= savedIndex {
		return savedIndex
	}
	n.deferUntil(n.now.Boot + commitRetryInterval)
	return endIndex
}
