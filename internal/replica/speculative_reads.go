package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/raft"
)

// speculationState lets pollers serve speculative reads and term queries without a consensus step.
type speculationState struct {
	report      atomic.Pointer[raft.TermReport]
	quorum      atomic.Pointer[raft.ReadQuorum]
	commitIndex atomic.Uint64
	// baseRoundTripTime is that of the latest housekeeping.
	baseRoundTripTime atomic.Int64

	mutex sync.Mutex
	// pending waits for the apply stage. Its indexes never decrease.
	pending  []pendingRead
	closeErr error
}

// publishSpeculation must precede the messages, writes and committed entries of its step. Otherwise a vote or a commit
// could take effect elsewhere while pollers still saw the state before it.
func (c *consensusStage) publishSpeculation() {
	s := &c.speculation
	if report, previous := c.node.GetTermReport(), s.report.Load(); previous == nil || report != *previous {
		s.report.Store(new(report))
	}
	previous := s.quorum.Load()
	quorum, index := c.node.GetSpeculativeRead(previous)
	// A poller that loads a quorum then finds at least its index.
	if quorum != nil && index != s.commitIndex.Load() {
		s.commitIndex.Store(index)
	}
	if quorum != previous {
		s.quorum.Store(quorum)
	}
}

// GetBaseRoundTripTime returns raft.DelayStatus.BaseRoundTripTime, which a speculative read saves. It takes no lock.
func (r *Replica) GetBaseRoundTripTime() time.Duration {
	return time.Duration(r.speculation.baseRoundTripTime.Load())
}

// GetTermReport returns the answer to a term query that arrived before the call.
func (r *Replica) GetTermReport() raft.TermReport {
	if report := r.speculation.report.Load(); report != nil {
		return *report
	}
	return raft.TermReport{}
}

// GetReadQuorum returns the condition under which the reads that arrived before the call may be answered after
// AwaitCommitIndex. If it returns nil, they need RequestRead.
func (r *Replica) GetReadQuorum() *raft.ReadQuorum { return r.speculation.quorum.Load() }

// AwaitCommitIndex follows GetReadQuorum. It reports whether the leader's commit index is applied already. Otherwise
// waiter is called once it is, or with an error.
func (r *Replica) AwaitCommitIndex(waiter ReadWaiter) (isApplied bool) {
	s := &r.speculation
	if s.commitIndex.Load() <= r.appliedIndex.Load() {
		return true
	}
	deadline := r.config.Clock.ReadBoot() + r.config.getRequestTimeout()
	s.mutex.Lock()
	index, closeErr := s.commitIndex.Load(), s.closeErr
	// The apply stage stores its index before it takes the mutex.
	isApplied = index <= r.appliedIndex.Load()
	if !isApplied && closeErr == nil {
		s.pending = append(s.pending, pendingRead{waiter: waiter, deadline: deadline, position: index})
	}
	s.mutex.Unlock()
	if !isApplied && closeErr != nil {
		waiter.CompleteRead(closeErr)
	}
	return isApplied
}

// completeReadsWhile completes the longest prefix of the pending reads that satisfies isDone. It uses buffer as
// scratch space and returns it.
func (s *speculationState) completeReadsWhile(
	buffer []pendingRead, err error, isDone func(*pendingRead) bool,
) []pendingRead {
	s.mutex.Lock()
	buffer = takeReadsWhile(&s.pending, buffer, isDone)
	s.mutex.Unlock()
	completeReads(buffer, err)
	return buffer
}

// refuseReads makes AwaitCommitIndex fail with err instead of waiting.
func (s *speculationState) refuseReads(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeErr = err
}
