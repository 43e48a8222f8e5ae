package batchrpc

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/transport/rpc"
)

// fakeTermSource holds the term queries that a replica has not answered.
type fakeTermSource struct {
	report   raft.TermReport
	handlers []rpc.ResponseHandler
}

func (s *fakeTermSource) Call(_ *rpc.FlushQueue, _ *rpc.Method, _ []byte, handler rpc.ResponseHandler) {
	s.handlers = append(s.handlers, handler)
}

func (s *fakeTermSource) answerQueries(flushQueue *rpc.FlushQueue, quorum *raft.ReadQuorum, err error) {
	handlers := s.handlers
	s.handlers = nil
	for _, handler := range handlers {
		handler.HandleResponse(flushQueue, EncodeTermAnswer(s.report, quorum), err)
	}
}

// speculationFixture is a Channel to the leader of five voters, two of which it asks.
type speculationFixture struct {
	*channelFixture
	upstream *fakeUpstream
	leader   *fakeTermSource
	voters   [2]*fakeTermSource
	quorum   *raft.ReadQuorum
}

// newSpeculationFixture returns once the voters have answered before a barrier.
func newSpeculationFixture(t *testing.T) *speculationFixture {
	newSource := func(id byte) *fakeTermSource {
		return &fakeTermSource{report: raft.TermReport{Incarnation: raft.Incarnation{id}, Term: 1}}
	}
	f := &speculationFixture{
		channelFixture: newChannelFixture(t), leader: newSource(1), voters: [2]*fakeTermSource{newSource(2), newSource(3)},
		quorum: &raft.ReadQuorum{
			Term: 1, Leader: raft.Incarnation{1}, Voters: []raft.Incarnation{{2}, {3}, {4}, {5}}, RequiredCount: 2,
		},
	}
	f.upstream = f.connectUpstream()
	f.SetVoters(f.leader, []TermSource{f.voters[0], f.voters[1]})
	f.exchangeRead(false)
	f.answerAllQueries()
	clear(f.countsByForm)
	return f
}

func (f *speculationFixture) answerAllQueries() {
	for _, voter := range f.voters {
		voter.answerQueries(f.flushQueue, nil, nil)
	}
	f.leader.answerQueries(f.flushQueue, f.quorum, nil)
}

// exchangeRead sends a read, and lets the leader answer it with an error, which needs confirmation like any response.
func (f *speculationFixture) exchangeRead(expectsSpeculation bool) {
	f.t.Helper()
	u := f.upstream
	f.sendRequests(KindRange, 1)
	var message []byte
	if isAllowed := u.listUnanswered(f.flushQueue)[0].AllowsSpeculation; isAllowed != expectsSpeculation {
		f.t.Fatalf("AllowsSpeculation is %t, expected %t", isAllowed, expectsSpeculation)
	} else if isAllowed {
		message = u.encoder.appendQuorum(message, f.quorum)
	} else {
		message = u.encoder.appendQuorum(message, nil)
	}
	message = u.encoder.appendResponse(message, uint64(u.answeredCount), new(NewErrorResponse(ErrRevokedProxy)))
	u.answeredCount++
	u.stream.HandleMessage(f.flushQueue, message)
}

func (f *speculationFixture) requireResponses(state string, expectedCount, expectedRetryCount int) {
	f.t.Helper()
	if count, retryCount := f.countsByForm[FormError], f.countsByForm[FormRetry]; count != expectedCount || retryCount != expectedRetryCount {
		f.t.Fatalf("%s, there are %d responses and %d retries, expected %d and %d", state, count, retryCount, expectedCount, expectedRetryCount)
	}
}

func TestSpeculativeResponseWaitsForLaterAnswersOfQuorum(t *testing.T) {
	f := newSpeculationFixture(t)
	f.exchangeRead(true)
	f.requireResponses("with only earlier answers", 0, 0)
	f.voters[0].answerQueries(f.flushQueue, nil, nil)
	f.requireResponses("with one of two answers", 0, 0)
	f.voters[1].answerQueries(f.flushQueue, nil, nil)
	f.requireResponses("with both answers", 1, 0)
	if f.advanceClock(time.Second); len(f.leader.handlers) != 0 {
		t.Errorf("the leader has %d barrier queries, expected none", len(f.leader.handlers))
	}
}

func TestBarrierDecidesSpeculativeResponseThatVotersDoNotConfirm(t *testing.T) {
	for name, report := range map[string]raft.TermReport{
		"later term":      {Incarnation: raft.Incarnation{3}, Term: 2},
		"unverified":      {Incarnation: raft.Incarnation{3}},
		"another process": {Incarnation: raft.Incarnation{6}, Term: 1},
		"the other voter": {Incarnation: raft.Incarnation{2}, Term: 1},
		"the leader":      {Incarnation: raft.Incarnation{1}, Term: 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, barrier := range []struct {
				term          uint64
				err           error
				expectedCount int
			}{{1, nil, 1}, {2, nil, 0}, {1, errors.New("timeout"), 0}} {
				f := newSpeculationFixture(t)
				f.voters[1].report = report
				f.exchangeRead(true)
				f.answerAllQueries()
				f.advanceClock(time.Millisecond)
				f.requireResponses("before the barrier", 0, 0)
				f.leader.report.Term = barrier.term
				f.leader.answerQueries(f.flushQueue, f.quorum, barrier.err)
				f.requireResponses("after the barrier", barrier.expectedCount, 1-barrier.expectedCount)
				f.exchangeRead(false)
			}
		})
	}
}

func TestSpeculativeReadMovesToNextUpstreamWhileItIsHeld(t *testing.T) {
	f := newSpeculationFixture(t)
	f.exchangeRead(true)
	f.connectUpstream().answerRequests(f.flushQueue)
	f.answerAllQueries()
	if f.requireResponses("after the move", 0, 0); f.countsByForm[FormMessage] != 1 {
		t.Errorf("the next upstream has answered %d reads, expected 1", f.countsByForm[FormMessage])
	}
}

func TestHeldSpeculativeResponsesCountAsStall(t *testing.T) {
	const lateThreshold = 10 * time.Millisecond
	f := newSpeculationFixture(t)
	f.SetStandby(f.flushQueue, nil, lateThreshold)
	for range 8 {
		f.exchangeRead(true)
		f.advanceClock(lateThreshold / 4)
	}
	if !f.GetStatistics().IsStalled {
		t.Errorf("IsStalled is false after %v without a confirmed response", 2*lateThreshold)
	}
}

func TestSpeculativeQuorumThatTooFewCouldConfirmIsMalformed(t *testing.T) {
	for name, quorum := range map[string]*raft.ReadQuorum{
		"no term":        {Voters: []raft.Incarnation{{2}}, RequiredCount: 1},
		"no voter":       {Term: 1},
		"repeated voter": {Term: 1, Voters: []raft.Incarnation{{2}, {2}}, RequiredCount: 2},
	} {
		if _, _, err := decodeTermAnswer(EncodeTermAnswer(raft.TermReport{}, quorum)); err == nil {
			t.Errorf("a quorum with %s was accepted", name)
		}
	}
}
