package replica

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

// orderCheckingTransport looks at what a poller would see at the moment at which each message leaves.
type orderCheckingTransport struct {
	Transport
	t        *testing.T
	id       raft.MemberID
	replicas map[raft.MemberID]steppedReplica
	// isCutOff drops the messages from and to this member.
	isCutOff               bool
	voteCount, commitCount int
}

func (*orderCheckingTransport) SetMembership(raft.Membership)    {}
func (*orderCheckingTransport) ResetConnection(raft.MemberID)    {}
func (*orderCheckingTransport) IsUnreachable(raft.MemberID) bool { return false }

func (o *orderCheckingTransport) SendControl(to raft.MemberID, frame []byte) { o.Send(to, frame) }

func (o *orderCheckingTransport) Send(to raft.MemberID, frame []byte) {
	var message raft.Message
	testutil.RequireNoError(o.t, message.Decode(frame))
	sender := o.replicas[o.id]
	if term := sender.GetTermReport().Term; term != 0 && (message.Type == raft.MessageVote || message.Type == raft.MessageVoteResponse) {
		if o.voteCount++; term < message.Term {
			o.t.Errorf("member %d reports term %d while it sends a message of term %d", o.id, term, message.Term)
		}
	}
	if index := sender.speculation.commitIndex.Load(); message.Type == raft.MessageAppend && sender.GetReadQuorum() != nil {
		if o.commitCount++; index < message.Commit {
			o.t.Errorf("member %d reads at index %d while it sends commit index %d", o.id, index, message.Commit)
		}
	}
	if recipient := o.replicas[to]; !o.isCutOff && !recipient.config.Transport.(*orderCheckingTransport).isCutOff {
		recipient.ReceiveFrame(o.id, bytes.Clone(frame))
	}
}

// The safety of speculative reads rests on this order, which the simulator's atomic steps hide.
func TestTermAndCommitIndexArePublishedBeforeMessagesLeave(t *testing.T) {
	membership := raft.Membership{
		{ID: 1, Name: "n1", InitialVersion: 5}, {ID: 2, Name: "n2", InitialVersion: 5}, {ID: 3, Name: "n3", InitialVersion: 5},
	}
	replicas := map[raft.MemberID]steppedReplica{}
	var transports []*orderCheckingTransport
	for _, member := range membership {
		transport := &orderCheckingTransport{t: t, id: member.ID, replicas: replicas}
		config := newTestConfig()
		config.MemberID, config.InitialMembership, config.Transport = member.ID, membership, transport
		config.Random = rand.New(rand.NewPCG(uint64(member.ID), 0))
		replicas[member.ID] = steppedReplica{testutil.RequireResult(Open(config))(t), t}
		transports = append(transports, transport)
	}
	// Each member is cut off in turn, so at least one leader is replaced.
	for _, cutOff := range append([]*orderCheckingTransport{{}}, transports...) {
		cutOff.isCutOff = true
		for range 500 {
			for _, member := range membership {
				r := replicas[member.ID]
				if r.GetReadQuorum() != nil {
					r.proposePuts(1, PriorityNormal, 1, 1)
				}
				r.advanceClock(10 * time.Millisecond)
				r.stepUntilIdle()
			}
		}
		cutOff.isCutOff = false
	}
	var voteCount, commitCount int
	for _, transport := range transports {
		voteCount, commitCount = voteCount+transport.voteCount, commitCount+transport.commitCount
	}
	if voteCount == 0 || commitCount == 0 {
		t.Errorf("%d votes and %d appends were checked, expected some of each", voteCount, commitCount)
	}
}
