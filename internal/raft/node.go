package raft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Time has the fields of clock.Sample. Log time uses Raw, and everything else uses Boot.
type Time struct {
	Boot time.Duration
	Raw  time.Duration
}

// Config holds the constant parameters of a Node.
type Config struct {
	ID              MemberID
	Incarnation     Incarnation
	ElectionTimeout time.Duration
	// UseLeaderLease lets the leader confirm reads without a quorum round while it holds vote promises.
	UseLeaderLease bool
	// IsPreferredLeader makes a leader without it hand over to this member.
	IsPreferredLeader bool
	// RetainedLogBytes is the size of the applied entries that stay in memory. Older ones need a LogRead.
	RetainedLogBytes int64
	// MaxInflightBytes limits the entries sent to one follower and not yet saved by it. From cluster
	// version 2 it excludes those that the follower knows to be committed: see backlogFactor.
	MaxInflightBytes int64
	Random           *rand.Rand
}

// RecoveredState is what a replica found on its disk.
type RecoveredState struct {
	HardState HardState
	// Base and Membership come from the snapshot. Without one, Membership is the initial membership.
	Base          Position
	Membership    Membership
	Entries       []Entry
	CommitBound   CommitBound
	Verifications []Verification
	// DataLoss must have been saved. It is zero if IsVerified.
	DataLoss DataLoss
	// IsVerified means that the witness matches the disk.
	IsVerified bool
	// IsTrusted means that the operator wrote the witness, and implies IsVerified. See Node.TrustDisk.
	IsTrusted bool
}

type role uint8

const (
	roleFollower role = iota
	rolePreCandidate
	roleCandidate
	roleLeader
)

// Node is one member's consensus state. It is not safe for concurrent use.
type Node struct {
	config Config
	now    Time

	term       uint64
	vote       MemberID
	role       role
	leaderID   MemberID
	isVerified bool
	// reliesOnWitness means that nothing but the witness has verified this incarnation, and any change of its saved Verification revokes that.
	reliesOnWitness bool
	dataLoss        DataLoss
	// Invariant: while isVerified, findLatestGeneration is not after verifiedGeneration.
	verifiedGeneration generation
	isReplaced         bool
	isShuttingDown     bool
	isUpgrading        bool
	applyLag           applyLag

	log         memoryLog
	commitBound CommitBound
	// verifications is replaced and never modified, because messages and writes share it.
	verifications         []Verification
	verificationsSendTime time.Duration
	// Invariant: log.baseIndex <= deliveredIndex <= commitIndex <= log.lastIndex.
	commitIndex, deliveredIndex uint64
	appliedIndex                uint64
	// lastEntryTime is a raw clock reading that is not earlier than the stamping of the log's last entry, by whichever leader.
	lastEntryTime time.Duration

	storage   storageState
	election  electionState
	follower  followerState
	leader    leaderState
	proposals proposalState
	reads     readState
	probes    probeState
	backoff   backoffState

	// queuedProposalLeaders holds, for earlier terms, the leader whose connection may still hold a payload.
	queuedProposalLeaders map[uint64]MemberID

	// flushTime is when the earliest deferred message may be sent.
	flushTime time.Duration
	messages  []Message
	// entryBuffer backs the Entries of messages.
	entryBuffer []Entry
}

// NewNode returns a follower.
func NewNode(config Config, state RecoveredState, now Time) *Node {
	copy(config.Incarnation[len(Incarnation{})-len(incarnationMarker):], incarnationMarker)
	n := &Node{config: config, now: now, term: state.HardState.Term, vote: state.HardState.Vote, isVerified: state.IsVerified}
	n.log.arena, n.proposals.arena = newDataArena(config.RetainedLogBytes), newDataArena(config.RetainedLogBytes)
	n.log.resetLog(state.Base, state.Membership)
	for _, entry := range state.Entries {
		n.log.appendEntry(entry)
	}
	n.commitBound, n.verifications, n.reliesOnWitness, n.lastEntryTime = state.CommitBound, state.Verifications, state.IsVerified, now.Raw
	n.verifiedGeneration = n.findLatestGeneration()
	if _, position := findVerification(n.verifications, config.ID); state.IsTrusted || state.IsVerified && position == len(n.verifications) {
		// Release 0.1 saves no Verification. Those up to the end of the log preceded the last run on this disk.
		n.reliesOnWitness, n.verifiedGeneration = false, n.findCoveredGeneration()
	}
	// A snapshot, a commit bound or a verification can be saved before the WAL has recorded its term.
	if lastTerm := max(n.log.getLastEntry().Term, n.commitBound.Term, n.verifiedGeneration.term); lastTerm > n.term {
		n.term, n.vote = lastTerm, 0
		n.storage.markDirty()
	}
	n.deliveredIndex, n.appliedIndex = state.Base.Index, state.Base.Index
	n.commitIndex = max(state.Base.Index, min(state.HardState.Commit, n.log.lastIndex))
	n.storage.issuedIndex, n.storage.savedIndex = n.log.lastIndex, n.log.lastIndex
	n.commitThroughCommitBound()
	n.raiseCommitBoundFromLog()
	n.verificationsSendTime, n.storage.savedVerifications = now.Boot, state.Verifications
	n.dataLoss, n.storage.savedDataLoss = state.DataLoss, state.DataLoss
	n.startElectionTimer()
	return n
}

// SetTime sets the time of the inputs that follow.
func (n *Node) SetTime(now Time) {
	elapsed := now.Boot - n.now.Boot
	n.now = now
	n.probes.runTime += min(elapsed, n.getProbeInterval())
	n.tolerateStall(n.config.ID, elapsed)
	if pause := elapsed - n.config.ElectionTimeout/5; pause > 0 {
		n.extendTimeouts(pause)
	}
}

// HandleMessage processes m. The node keeps the data of its entries, but not m or its slices.
func (n *Node) HandleMessage(m *Message) {
	n.learnFromPeer(m)
	if n.isReplaced {
		return
	}
	switch m.Type {
	case MessageCommitBound:
		return
	case MessageProbe:
		n.handleProbe(m)
		return
	case MessagePreVote, MessageVote:
		n.handleVoteRequest(m)
		return
	case MessagePreVoteResponse:
		n.handlePreVoteResponse(m)
		return
	default:
	}
	if !n.acceptTerm(m) {
		return
	}
	switch m.Type {
	case MessageAppend, MessageHeartbeat:
		n.handleAppend(m)
	case MessageAppendResponse:
		n.handleAppendResponse(m)
	case MessageVoteResponse:
		n.handleVoteResponse(m)
	case MessageTermQuery:
		n.handleTermQuery(m)
	case MessageTermAnswer:
		n.handleTermAnswer(m)
	case MessageTimeoutNow:
		n.handleTimeoutNow()
	case MessageResign:
		n.handleResign()
	default:
	}
}

// acceptTerm adopts a higher term and reports whether m belongs to the current one.
func (n *Node) acceptTerm(m *Message) bool {
	if m.Term > n.term {
		n.adoptTerm(m.Term)
	}
	if m.Term < n.term && m.Type == MessageAppend {
		n.queueMessage(Message{Type: MessageAppendResponse, To: m.From})
	}
	return m.Term == n.term
}

// adoptTerm enters term as a follower without a leader.
func (n *Node) adoptTerm(term uint64) {
	if term <= n.term {
		panic(fmt.Sprintf("adopt term %d: current term is %d", term, n.term))
	}
	n.recordReplacement()
	n.recordQueuedProposals()
	n.term, n.vote = term, 0
	n.storage.markDirty()
	n.follower = followerState{}
	n.proposals = proposalState{arena: newDataArena(n.config.RetainedLogBytes)}
	n.becomeFollower()
}

func (n *Node) becomeFollower() {
	if n.role == roleLeader {
		n.leader = leaderState{}
		n.scheduleElection(n.config.ElectionTimeout)
	}
	n.role, n.leaderID = roleFollower, 0
}

// markVerified ignores a verification that a later one has superseded.
func (n *Node) markVerified(verified generation) {
	if !n.isVerified && !n.findLatestGeneration().isAfter(verified) {
		n.isVerified, n.verifiedGeneration = true, verified
		n.countOwnVerification()
		n.clearDataLoss()
		// The forced write creates the witness.
		n.storage.markDirty()
	}
}

// Flush acts on expired timers and turns the accumulated inputs into messages.
func (n *Node) Flush() {
	if n.isReplaced {
		return
	}
	n.shareVerifications()
	n.raiseCommitBoundFromLog()
	n.flushProbes()
	if n.election.failedCampaignCount > 0 && n.log.getTerm(n.commitIndex) == n.term {
		n.election.failedCampaignCount = 0
	}
	// The timeout of a vote starts when it is saved.
	if n.role != roleLeader && n.now.Boot >= n.election.deadline && (n.leaderID != 0 || !n.storage.hasUnsavedVote()) {
		n.startPreVote()
	}
	if n.role == roleLeader {
		n.flushLeader()
	} else if n.leaderID != 0 {
		n.flushFollower()
	}
}

func (n *Node) addSender(m Message) Message {
	m.From, m.Incarnation, m.IsVerified = n.config.ID, n.config.Incarnation, n.isVerified
	m.MayOvertake = m.MayOvertake || (m.Type != MessageAppend && m.Type != MessageAppendResponse)
	if m.Type != MessageAppendResponse {
		m.CommitBound = CommitBound{Index: n.commitBound.Index, Term: n.commitBound.Term}
	}
	switch m.Type {
	case MessagePreVote, MessagePreVoteResponse, MessageCommitBound:
		// An unsaved verification backs no vote or acknowledgement, and after a power loss would exist only in this message.
		m.Verifications = n.storage.savedVerifications
	case MessageVote, MessageVoteResponse, MessageSnapshot:
		// Votes wait for the write that saves these.
		if m.Verifications = n.verifications; m.Type == MessageSnapshot {
			m.Verifications = n.getAnnouncedVerifications()
		}
	default:
	}
	if m.Term == 0 && m.Type != MessageCommitBound {
		m.Term = n.term
	}
	return m
}

func (n *Node) queueMessage(m Message) { n.messages = append(n.messages, n.addSender(m)) }

// TakeMessages returns the messages to send. They are valid until the next call of another method.
func (n *Node) TakeMessages() []Message {
	messages := n.messages
	n.messages, n.entryBuffer = n.messages[:0], n.entryBuffer[:0]
	return messages
}

// RetainMessage returns a copy of m, from TakeMessages, that stays valid indefinitely. It copies no entry data.
func (n *Node) RetainMessage(m *Message) *Message {
	if len(m.Entries) > 0 {
		n.log.arena.shareFrom(m.Entries[0].Index)
	}
	if len(m.Proposals) > 0 {
		n.proposals.arena.shareFrom(m.Proposals[0].Index)
	}
	retained := *m
	retained.Entries, retained.Proposals = slices.Clone(m.Entries), slices.Clone(m.Proposals)
	return &retained
}

// TakeCommittedEntries appends the newly committed entries to entries. They may be
// applied before this node has saved them, since a majority has. Their data is valid until ReportApplied covers them.
func (n *Node) TakeCommittedEntries(entries []Entry) []Entry {
	entries = n.log.copyEntries(entries, n.deliveredIndex, n.commitIndex)
	n.deliveredIndex = n.commitIndex
	return entries
}

// ReportApplied records the applied index and discards entries that are no longer needed.
// The driver must call it in every step: log time stops while the applied index does.
func (n *Node) ReportApplied(index uint64) {
	n.appliedIndex = max(n.appliedIndex, index)
	n.measureApplyLag()
	discardableIndex := min(n.appliedIndex, n.storage.issuedIndex)
	retainedBytes := n.config.RetainedLogBytes
	// Discard in steps, so that most calls do nothing.
	if excessBytes := n.log.countBytes(0, discardableIndex) - retainedBytes; excessBytes > retainedBytes/discardStepCount {
		n.log.discardThrough(min(discardableIndex, n.log.findIndexWithinBytes(n.log.baseIndex, excessBytes)))
	}
	// The outstanding write and the queued messages may refer to discarded entries.
	if len(n.entryBuffer) == 0 {
		n.log.arena.releaseThrough(min(n.log.baseIndex, n.storage.savedIndex))
	}
}

func (n *Node) getHeartbeatInterval() time.Duration { return n.config.ElectionTimeout / 10 }
