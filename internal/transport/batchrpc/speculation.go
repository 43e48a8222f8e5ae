package batchrpc

import (
	"slices"

	"quorate/internal/raft"
	"quorate/internal/transport/rpc"
)

// A Channel whose upstream leads can let it answer reads without a barrier. With each message the channel asks other
// voters for their term, and it holds a speculative response until its raft.ReadQuorum has answered. A held response
// counts as unanswered, so it is hedged and moved like any other. If the voters are late, a barrier on the leader
// confirms it instead, and the reads take barriers until the voters are faster again. See journal/speculative-reads.md.

// maxPendingQueries bounds the term queries that wait for one voter.
const maxPendingQueries = 64

// TermSource is a connection to a replica. It never calls handler itself.
type TermSource interface {
	Call(flushQueue *rpc.FlushQueue, method *rpc.Method, request []byte, handler rpc.ResponseHandler)
}

// termAnswer is a report that was requested after the requests below endID had arrived.
type termAnswer struct {
	report raft.TermReport
	endID  uint64
}

type queriedVoter struct {
	source       TermSource
	pendingCount int
	latest       termAnswer
}

// heldGroup holds the responses of one message that await the same quorum. endID follows their highest request ID.
type heldGroup struct {
	responseGroup
	quorum *raft.ReadQuorum
	endID  uint64
}

// speculationState is the part of a channelStream that confirms speculative responses.
type speculationState struct {
	// leader is the connection of the stream. It is nil until the first SetVoters.
	leader TermSource
	voters []*queriedVoter
	// areVotersPrompt means that the voters answered before the latest barrier did. Only then do messages allow speculation.
	areVotersPrompt bool
	// barrier is the leader's answer after the latest successful barrier.
	barrier                              termAnswer
	isBarrierPending, isBarrierScheduled bool
	held                                 []*heldGroup
}

// SetVoters lets the current upstream, whose connection is leader, answer reads speculatively until the next Connect.
// It must state a Status.ReadCapacity. Without voters, further reads take a barrier. The choice affects only latency.
func (c *Channel) SetVoters(leader TermSource, voters []TermSource) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		return
	}
	s := &c.current.speculation
	previous := s.voters
	s.leader = leader
	s.voters = nil
	for _, source := range voters {
		index := slices.IndexFunc(previous, func(voter *queriedVoter) bool { return voter.source == source })
		if index >= 0 {
			s.voters = append(s.voters, previous[index])
		} else {
			s.voters = append(s.voters, &queriedVoter{source: source})
		}
	}
}

// prepareSpeculationLocked precedes the sending of a message.
func (s *channelStream) prepareSpeculationLocked(flushQueue *rpc.FlushQueue) {
	switch {
	case len(s.speculation.voters) == 0 || s != s.channel.current:
	case s.speculation.areVotersPrompt:
		s.encoder.allowSpeculation()
		s.queryVotersLocked(flushQueue)
	default:
		s.queryBarrierLocked(flushQueue)
	}
}

func (s *channelStream) queryVotersLocked(flushQueue *rpc.FlushQueue) {
	for _, voter := range s.speculation.voters {
		if voter.pendingCount < maxPendingQueries {
			voter.pendingCount++
			voter.source.Call(flushQueue, termQueryMethod, nil, &termQuery{stream: s, voter: voter, endID: s.getEndID()})
		}
	}
}

// queryBarrierLocked starts a race between the voters and a barrier on the leader, unless one is in progress.
func (s *channelStream) queryBarrierLocked(flushQueue *rpc.FlushQueue) {
	if s.speculation.isBarrierPending {
		return
	}
	s.speculation.isBarrierPending = true
	s.queryVotersLocked(flushQueue)
	s.speculation.leader.Call(flushQueue, termQueryMethod, barrierQueryRequest, &termQuery{stream: s, endID: s.getEndID()})
}

// haveVotersConfirmed reports whether quorum was in its term after the requests below endID had arrived.
func (s *speculationState) haveVotersConfirmed(quorum *raft.ReadQuorum, endID uint64) bool {
	return quorum.IsConfirmedBy(func(report raft.TermReport) bool {
		return slices.ContainsFunc(s.voters, func(voter *queriedVoter) bool { return voter.latest.covers(report, endID) })
	})
}

func (a *termAnswer) covers(report raft.TermReport, endID uint64) bool {
	return a.report == report && a.endID >= endID
}

func (s *speculationState) isConfirmed(quorum *raft.ReadQuorum, endID uint64) bool {
	return s.haveVotersConfirmed(quorum, endID) ||
		s.barrier.covers(raft.TermReport{Incarnation: quorum.Leader, Term: quorum.Term}, endID)
}

// holdUnconfirmedLocked copies the speculative responses of answered that are not confirmed yet, and returns the rest.
func (s *channelStream) holdUnconfirmedLocked(
	flushQueue *rpc.FlushQueue, answered []answeredExchange,
) []answeredExchange {
	state := &s.speculation
	var group *heldGroup
	// The requests below confirmedEndID are known to be confirmed for confirmedQuorum.
	var confirmedQuorum *raft.ReadQuorum
	var confirmedEndID uint64
	remaining := answered[:0]
	// Most messages need only the check of their last response.
	if last := len(answered) - 1; last >= 0 && answered[last].quorum != nil &&
		state.isConfirmed(answered[last].quorum, answered[last].requestID+1) {
		confirmedQuorum = answered[last].quorum
		confirmedEndID = answered[last].requestID + 1
	}
	for _, answer := range answered {
		endID := answer.requestID + 1
		if answer.quorum == nil || (answer.quorum == confirmedQuorum && endID <= confirmedEndID) ||
			state.isConfirmed(answer.quorum, endID) {
			remaining = append(remaining, answer)
			continue
		}
		if group == nil || group.quorum != answer.quorum {
			group = &heldGroup{quorum: answer.quorum}
			state.held = append(state.held, group)
		}
		group.addResponse(answer)
		group.endID = max(group.endID, endID)
	}
	s.scheduleBarrierLocked(flushQueue)
	return remaining
}

// scheduleBarrierLocked gives the voters half of the stream's latency to confirm the oldest held responses.
func (s *channelStream) scheduleBarrierLocked(flushQueue *rpc.FlushQueue) {
	state := &s.speculation
	if len(state.held) == 0 || state.isBarrierScheduled || state.isBarrierPending || state.leader == nil {
		return
	}
	state.isBarrierScheduled = true
	oldest := state.held[0]
	flushQueue.RunAfter(s.pacer.interval*messagesPerLatency/2, func(flushQueue *rpc.FlushQueue) {
		s.channel.mutex.Lock()
		defer s.channel.mutex.Unlock()
		state.isBarrierScheduled = false
		switch {
		case s != s.channel.current:
			// The channel has sent those requests elsewhere.
			state.held = nil
		case slices.Contains(state.held, oldest):
			s.queryBarrierLocked(flushQueue)
		default:
			s.scheduleBarrierLocked(flushQueue)
		}
	})
}

// termQuery is a call of TermQueryMethod. voter is nil if it asks the leader for a barrier.
type termQuery struct {
	stream *channelStream
	voter  *queriedVoter
	endID  uint64
}

// HandleResponse implements rpc.ResponseHandler.
func (q *termQuery) HandleResponse(flushQueue *rpc.FlushQueue, response []byte, err error) {
	var quorum *raft.ReadQuorum
	answer := termAnswer{endID: q.endID}
	if err == nil {
		answer.report, quorum, err = decodeTermAnswer(response)
	}
	s, c := q.stream, q.stream.channel
	c.mutex.Lock()
	if q.voter != nil {
		q.voter.recordAnswer(answer, err)
	} else {
		s.speculation.recordBarrier(answer, quorum, err)
	}
	released := s.releaseResponsesLocked(flushQueue, q)
	c.mutex.Unlock()
	deliverResponses(flushQueue, c.distributeResponses(flushQueue, released))
}

func (v *queriedVoter) recordAnswer(answer termAnswer, err error) {
	v.pendingCount--
	if err == nil && answer.endID >= v.latest.endID {
		v.latest = answer
	}
}

func (s *speculationState) recordBarrier(answer termAnswer, quorum *raft.ReadQuorum, err error) {
	s.isBarrierPending = false
	s.areVotersPrompt = err == nil && quorum != nil && s.haveVotersConfirmed(quorum, answer.endID)
	if err == nil {
		s.barrier = answer
	}
}

// releaseResponsesLocked returns the held responses that are confirmed after the answer to query. Those that its
// barrier has failed to confirm become FormRetry.
func (s *channelStream) releaseResponsesLocked(flushQueue *rpc.FlushQueue, query *termQuery) []answeredExchange {
	state := &s.speculation
	var released []answeredExchange
	state.held = slices.DeleteFunc(state.held, func(group *heldGroup) bool {
		switch {
		case state.isConfirmed(group.quorum, group.endID):
		case query.voter == nil && group.endID <= query.endID:
			for index := range group.answered {
				group.answered[index].response = Response{Form: FormRetry}
				group.answered[index].quorum = nil
			}
		default:
			return false
		}
		if released == nil {
			released = group.answered
		} else {
			released = append(released, group.answered...)
		}
		return true
	})
	s.scheduleBarrierLocked(flushQueue)
	if len(released) == 0 {
		return nil
	}
	return s.acceptResponsesLocked(flushQueue, released, nil)
}
