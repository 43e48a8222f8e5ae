package raft

import (
	"fmt"
	"time"
)

// backlogFactor times Config.MaxInflightBytes limits the committed entries that wait to be applied or saved.
const backlogFactor = 8

// followerState is valid for one term.
type followerState struct {
	// leaderID outlasts Node.leaderID. startTime is the probeState.runTime of that leader's first message.
	leaderID  MemberID
	startTime time.Duration
	// promise is what this node promised on the leader's latest message.
	promise time.Duration
	// appendSendTime is like sendTime, but omits the heartbeats that overtake entries.
	appendSendTime time.Duration
	// leaderLogTime is the highest Message.LeaderLogTime received.
	leaderLogTime time.Duration
	// updateSuspicion sets these three. isReadyToReplace waits for the end of this node's promises.
	suspicion                           Suspicion
	isReadyToReplace, isLeaderAbandoned bool
	// abandonmentTime is the start of the latest attempt to replace the leader, or zero.
	abandonmentTime time.Duration

	// matchIndex is the highest index known to match the leader's log, saved or not.
	matchIndex uint64
	round      uint64
	sendTime   time.Duration
	// verificationIndex is zero until the leader has named this incarnation.
	verificationIndex uint64
	isUnanimous       bool
	// completedVerificationIndex is verificationIndex once that catch-up, and not the operator, has verified this process.
	completedVerificationIndex uint64
	hasLeaderResigned          bool
	// Until postponedUntil, the node neither campaigns nor grants a PreVote to a rival of postponedForID.
	postponedUntil time.Duration
	postponedForID MemberID
	isThrottled    bool
	reads          overlappedReads

	// rejection, if its IsRejected is set, holds the fields of the next response.
	rejection    Message
	lastResponse responseSummary
	// reportedCommitIndex is the Commit of the latest response.
	reportedCommitIndex uint64
}

// responseSummary holds the values whose change is worth a response.
type responseSummary struct {
	matchIndex, round, readSequence          uint64
	isVerified, isBacklogged, isApplyStalled bool
	hasApplyLag, isDiskStalled               bool
}

// followLeader records contact with the leader of the current term, and reports whether it still leads.
func (n *Node) followLeader(m *Message) bool {
	if n.role == roleLeader {
		panic(fmt.Sprintf("members %x and %x both lead term %d", n.config.ID, m.From, n.term))
	}
	f := &n.follower
	if f.leaderID == 0 {
		f.leaderID, f.startTime = m.From, n.probes.runTime
		n.concludeAutomaticTransfer(m.From)
	}
	if m.Type == MessageAppend {
		f.appendSendTime = max(f.appendSendTime, m.SendTime)
	}
	if f.hasLeaderResigned || f.isLeaderAbandoned {
		return false
	}
	n.role, n.leaderID = roleFollower, m.From
	e := &n.election
	e.waitReason = ""
	// Followers hear the last heartbeat at different times; the margin lets the first PreVote succeed.
	e.leaderAliveUntil = n.now.Boot + n.config.ElectionTimeout - n.getHeartbeatInterval()
	f.promise = n.getPromise()
	e.promisedUntil = max(e.promisedUntil, n.now.Boot+f.promise)
	n.scheduleElection(n.config.ElectionTimeout)
	return true
}

func (n *Node) getPromise() time.Duration {
	if !n.config.UseLeaderLease || n.follower.suspicion != "" {
		return 0
	}
	return min(n.config.ElectionTimeout, maxPromise)
}

func (n *Node) handleAppend(m *Message) {
	if n.contradictsCommitBound(m) || !n.followLeader(m) {
		return
	}
	f := &n.follower
	if !n.isVerified && f.round == 0 {
		n.raiseCommitBound(CommitBound{CommitIndex: m.Commit})
	}
	f.round, f.sendTime = max(f.round, m.Round), max(f.sendTime, m.SendTime)
	f.isThrottled = m.NeedsThrottling
	f.leaderLogTime = max(f.leaderLogTime, time.Duration(m.LeaderLogTime))
	if m.Target == n.config.Incarnation {
		n.handleReadProgress(m)
		n.acknowledgeProposals(m.AcceptedSequence)
		if m.VerificationIndex > f.verificationIndex {
			f.verificationIndex, f.isUnanimous = m.VerificationIndex, m.IsUnanimous
		}
	}
	if m.Index > n.commitIndex && !n.log.hasEntry(m.Index, m.LogTerm) {
		hintIndex := max(n.log.findPossibleMatch(m.Index, m.LogTerm), n.commitIndex)
		f.rejection = Message{IsRejected: true, Epoch: m.Epoch, Index: hintIndex, LogTerm: n.log.getTerm(hintIndex)}
		return
	}
	for _, entry := range m.Entries {
		n.acceptEntry(entry)
	}
	f.matchIndex = max(f.matchIndex, m.Index+uint64(len(m.Entries)))
	n.commitIndex = max(n.commitIndex, min(m.Commit, f.matchIndex))
}

func (n *Node) acceptEntry(entry Entry) {
	if entry.Index <= n.log.baseIndex || n.log.hasEntry(entry.Index, entry.Term) {
		return
	}
	if entry.Index <= n.commitIndex {
		panic(fmt.Sprintf("entry %d of term %d conflicts with the committed entry of term %d",
			entry.Index, entry.Term, n.log.getTerm(entry.Index)))
	}
	if entry.Index <= n.log.lastIndex {
		n.log.truncateAfter(entry.Index - 1)
		n.storage.forgetAfter(entry.Index - 1)
	}
	n.log.appendEntry(entry)
	n.lastEntryTime = n.now.Raw
	n.probes.receivedBytes += int64(len(entry.Data))
}

// HandleSnapshot processes a received snapshot with its header. If it returns true, the
// driver must restore the state machine from the snapshot, and a later Write names it.
func (n *Node) HandleSnapshot(header *Message, position Position, membership Membership) (isAccepted bool) {
	n.learnFromPeer(header)
	if n.isReplaced || !n.acceptTerm(header) || !n.followLeader(header) {
		return false
	}
	n.follower.matchIndex = max(n.follower.matchIndex, position.Index)
	if position.Index <= n.commitIndex || n.log.hasEntry(position.Index, position.Term) {
		n.commitIndex = max(n.commitIndex, position.Index)
		return false
	}
	n.storage.forgetAfter(n.commitIndex)
	n.storage.issuedIndex, n.storage.pendingSnapshot = position.Index, position
	n.storage.markDirty()
	n.log.resetLog(position, membership)
	n.lastEntryTime = n.now.Raw
	n.commitIndex, n.deliveredIndex = position.Index, position.Index
	return true
}

func (n *Node) flushFollower() {
	f := &n.follower
	savedMatchIndex := min(f.matchIndex, n.storage.savedIndex)
	if f.verificationIndex != 0 && savedMatchIndex >= f.verificationIndex && (f.isUnanimous || n.commitIndex >= f.verificationIndex) && n.clearDataLoss() {
		if !n.isVerified {
			f.completedVerificationIndex = f.verificationIndex
		}
		n.markVerified(generation{term: n.term, index: f.verificationIndex})
	}
	summary := responseSummary{
		matchIndex: savedMatchIndex, round: f.round, readSequence: n.reads.requestedSequence, isVerified: n.isVerified,
		isBacklogged:   n.log.countBytes(min(n.appliedIndex, n.storage.savedIndex), n.commitIndex) > backlogFactor*n.config.MaxInflightBytes,
		isApplyStalled: n.isStalledBefore(n.commitIndex), isDiskStalled: n.isDiskStalled(),
		hasApplyLag: n.exceedsLag(n.appliedIndex, n.commitIndex, applyLagFactor),
	}
	proposals := n.takeProposalsToForward()
	if summary == f.lastResponse && n.log.countBytes(f.reportedCommitIndex, n.commitIndex) <= n.config.MaxInflightBytes/4 && !f.rejection.IsRejected && len(proposals) == 0 {
		return
	}
	response := f.rejection
	f.rejection, f.lastResponse, f.reportedCommitIndex = Message{}, summary, n.commitIndex
	response.Type, response.To = MessageAppendResponse, n.leaderID
	response.MatchIndex, response.IsBacklogged = summary.matchIndex, summary.isBacklogged
	response.Commit, response.IsApplyStalled, response.IsDiskStalled = n.commitIndex, summary.isApplyStalled, summary.isDiskStalled
	response.VerificationIndex = f.completedVerificationIndex
	response.Round, response.SendTime, response.Promise = f.round, f.sendTime, f.promise
	response.ReadSequence, response.NeedsThrottling = summary.readSequence, summary.hasApplyLag
	if response.MayOvertake = n.hasProposalQueue(); response.MayOvertake {
		n.queueMessage(response)
	}
	if !response.MayOvertake || len(proposals) > 0 {
		response.Proposals, response.MayOvertake = proposals, false
		n.queueMessage(response)
	}
	n.queryVoters()
}
