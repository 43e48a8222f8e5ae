package raft

import (
	"fmt"
	"strings"
	"time"
)

// maxPromise bounds every vote promise. It is a constant so that a restarted
// node can wait for the end of a promise that it made under any configuration.
const maxPromise = time.Second

// ballot is one voter's response to a campaign.
type ballot struct {
	incarnation                    Incarnation
	isGranted, isVerified, isEmpty bool
}

type electionState struct {
	deadline time.Duration
	// leaderAliveUntil protects a working leader from disruption. It is not needed for safety.
	leaderAliveUntil time.Duration
	// promisedUntil backs the leader's lease. restartHoldUntil stands for the promises of the previous incarnation.
	promisedUntil, restartHoldUntil time.Duration
	// failedCampaignCount lengthens the retry delay, so that slow disks cannot prevent an election. It counts this node's votes since an entry of its term committed.
	failedCampaignCount int
	// voteTimeout is the time for the other votes and the winner's first message, apart from the voters' saves.
	voteTimeout time.Duration
	nonce       uint64
	// preVoteTime is the start of the current PreVote, whose requests are repeated for an election timeout.
	preVoteTime time.Duration
	// roundTripTime is that of the latest PreVote response.
	roundTripTime time.Duration
	ballots       map[MemberID]ballot
	// waitReason explains why the last PreVote failed.
	waitReason string
}

// startElectionTimer starts the restart hold. Even a unanimous election can lack the holder of a lease: a leader
// that is removing itself. The hold also gives the current members time to connect and send their commit bound.
func (n *Node) startElectionTimer() {
	// A leader resigns when its removal commits, and a cluster of one member cannot grow.
	if committed := n.log.getMembershipAt(n.commitIndex); len(committed) == 1 && committed.IsVoter(n.config.ID) {
		return
	}
	n.election.restartHoldUntil = n.now.Boot + maxPromise
	n.scheduleElection(n.getHeartbeatInterval())
}

// scheduleElection sets the deadline to minDelay plus up to 30%.
func (n *Node) scheduleElection(minDelay time.Duration) {
	n.election.deadline = n.now.Boot + minDelay + n.drawDelay(minDelay*3/10)
}

// extendTimeouts keeps a pause of this process from counting as the silence of its peers or its disk. Promises and leases are not extended.
func (n *Node) extendTimeouts(pause time.Duration) {
	if n.leaderID == 0 {
		return
	}
	n.election.deadline += pause
	n.leader.electionTime += pause
	n.storage.writeStartTime += pause
	for _, peer := range n.leader.peers {
		if peer.responseTime != 0 {
			peer.responseTime += pause
		}
	}
}

func (n *Node) drawDelay(maxDelay time.Duration) time.Duration {
	return time.Duration(n.config.Random.Int64N(int64(maxDelay) + 1))
}

// isBoundByPromise exempts a new cluster from the restart hold: a candidate without a log wins only if no voter has one.
func (n *Node) isBoundByPromise(candidateLastIndex uint64) bool {
	return n.now.Boot < n.election.promisedUntil || (n.now.Boot < n.election.restartHoldUntil && candidateLastIndex > 0)
}

// mayCampaign includes a voter whose removal is uncommitted: its log may be the only one that can win.
func (n *Node) mayCampaign() bool {
	id := n.config.ID
	return !n.isWriteOlderThan(n.config.ElectionTimeout) && !n.IsBelowCommitBound() &&
		(n.log.getMembership().IsVoter(id) || n.log.getMembershipAt(n.commitIndex).IsVoter(id))
}

// ReportPeerDown reports evidence that the process of id has ended. If id is the leader, an election starts early.
func (n *Node) ReportPeerDown(id MemberID) {
	if peer := n.leader.findPeer(id); peer != nil {
		peer.isDown = true
	}
	if id == n.leaderID && n.role == roleFollower {
		n.abandonLeader()
	}
}

func (n *Node) handleResign() {
	n.election.promisedUntil = 0
	n.follower.hasLeaderResigned = true
	if n.role == roleFollower {
		n.abandonLeader()
	}
}

func (n *Node) abandonLeader() {
	n.leaderID, n.election.leaderAliveUntil = 0, 0
	n.election.deadline = max(n.now.Boot, n.election.promisedUntil, n.follower.postponedUntil) + n.getCampaignDelay()
	n.deferUntil(n.election.deadline)
}

func (n *Node) handleTimeoutNow() {
	if n.role != roleLeader && n.isVerified && n.mayCampaign() {
		n.startCampaign(true)
	}
}

func (n *Node) startPreVote() {
	// A repetition keeps the nonce and the ballots, so that a round trip may take longer than the retry interval.
	isRepetition := n.role == rolePreCandidate && n.now.Boot-n.election.preVoteTime < n.config.ElectionTimeout
	if n.role == rolePreCandidate || n.IsBelowCommitBound() {
		n.election.waitReason = n.appendDataLoss(n.explainFailedPreVote())
	}
	n.becomeFollower()
	interval := n.getHeartbeatInterval()
	n.election.deadline = n.now.Boot + interval/2 + n.drawDelay(interval/2)
	if n.isBoundByPromise(n.log.lastIndex) || !n.mayCampaign() {
		return
	}
	n.role = rolePreCandidate
	if !isRepetition {
		n.election.nonce, n.election.preVoteTime = n.config.Random.Uint64(), n.now.Boot
		n.election.ballots = map[MemberID]ballot{n.config.ID: {
			incarnation: n.config.Incarnation, isGranted: true, isVerified: n.isVerified, isEmpty: n.isDiskEmpty(),
		}}
	}
	for _, member := range n.log.getMembership() {
		if !member.IsLearner && member.ID != n.config.ID {
			request := n.buildVoteRequest(MessagePreVote, member.ID)
			request.Term = n.term + 1
			n.queueMessage(request)
		}
	}
	n.concludePreVote()
}

func (n *Node) buildVoteRequest(messageType MessageType, to MemberID) Message {
	last := n.log.getLastEntry()
	return Message{Type: messageType, To: to, Index: last.Index, LogTerm: last.Term, Nonce: n.election.nonce, SendTime: n.now.Boot}
}

func (n *Node) handlePreVoteResponse(m *Message) {
	if m.IsRejected && m.Term > n.term {
		n.adoptTerm(m.Term)
		// The candidate of that term may still be saving its vote.
		n.election.deadline += n.getHeartbeatInterval() + 2*n.storage.saveDuration
	} else if n.role == rolePreCandidate && m.Nonce == n.election.nonce {
		n.election.roundTripTime = min(n.now.Boot-m.SendTime, n.config.ElectionTimeout)
		n.recordBallot(m)
		n.concludePreVote()
	}
}

func (n *Node) concludePreVote() {
	if hasWon, _ := n.countBallots(); hasWon {
		n.startCampaign(false)
	}
}

func (n *Node) startCampaign(isTransfer bool) {
	preVotes := n.election.ballots
	n.adoptTerm(n.term + 1)
	n.role, n.vote = roleCandidate, n.config.ID
	n.election.nonce = n.config.Random.Uint64()
	n.election.ballots = map[MemberID]ballot{}
	// The PreVote has measured the round trip. A transfer has none, and no rival.
	minTimeout := 2 * n.election.roundTripTime
	if isTransfer {
		minTimeout = n.config.ElectionTimeout
	}
	n.startVoteTimer(minTimeout)
	for _, member := range n.log.getMembership() {
		if preVote, hasResponded := preVotes[member.ID]; hasResponded && !preVote.isVerified && !isTransfer {
			n.recordVerification(Verification{ID: member.ID, CampaignTerm: n.term})
		}
	}
	for _, member := range n.log.getMembership() {
		if !member.IsLearner && member.ID != n.config.ID {
			request := n.buildVoteRequest(MessageVote, member.ID)
			request.Target, request.IsTransfer = preVotes[member.ID].incarnation, isTransfer
			n.sendAfterSave(request)
		}
	}
	n.sendAfterSave(Message{Type: MessageVoteResponse, To: n.config.ID, Nonce: n.election.nonce, IsEmpty: n.isDiskEmpty()})
}

// startVoteTimer follows a vote for any candidate, this node included.
func (n *Node) startVoteTimer(minTimeout time.Duration) {
	e := &n.election
	e.voteTimeout = max(minTimeout, n.getHeartbeatInterval()<<min(e.failedCampaignCount, 5))
	e.failedCampaignCount++
	n.restartVoteTimer()
}

// restartVoteTimer runs again when the vote is saved. Another voter may have to finish one write before that of its vote.
func (n *Node) restartVoteTimer() {
	if n.leaderID != 0 {
		return
	}
	n.scheduleElection(n.election.voteTimeout)
	// Rivals that retry within a round trip and a save of each other split the votes again.
	n.election.deadline += 2*n.storage.saveDuration + n.drawDelay(4*n.election.roundTripTime+n.storage.saveDuration)
}

func (n *Node) handleVoteRequest(m *Message) {
	// The leader that started a transfer gave up its lease, which releases the promises.
	isLeaderProtected := !m.IsTransfer &&
		(n.role == roleLeader || (n.now.Boot < n.election.leaderAliveUntil && n.follower.suspicion == "") || n.isBoundByPromise(m.Index))
	last := n.log.getLastEntry()
	isLogCurrent := m.LogTerm > last.Term || (m.LogTerm == last.Term && m.Index >= last.Index)
	isLogCurrent = isLogCurrent && !n.commitBound.IsAbove(m.Index, m.LogTerm)
	response := Message{To: m.From, Nonce: m.Nonce, SendTime: m.SendTime, IsEmpty: n.isDiskEmpty()}

	if m.Type == MessagePreVote {
		response.Type = MessagePreVoteResponse
		isRival := (n.now.Boot < n.follower.postponedUntil && m.From != n.follower.postponedForID) || (n.storage.hasUnsavedVote() && m.From != n.vote)
		response.IsRejected = isRival || n.isDiskStalled() || isLeaderProtected || !isLogCurrent || m.Term <= n.term
		if !response.IsRejected {
			response.Term = m.Term
			n.postponeCampaign(m.From)
		}
		n.queueMessage(response)
		return
	}
	if isLeaderProtected || !n.acceptTerm(m) {
		return
	}
	// A request that does not name this incarnation may predate a vote that the disk has lost.
	isRequestFresh := n.isVerified || m.Target == n.config.Incarnation
	// A candidate asks once per term. A second request with its member ID may be that of another process.
	if isRequestFresh && isLogCurrent && n.vote == 0 {
		n.vote = m.From
		n.becomeFollower()
		n.startVoteTimer(3 * n.getHeartbeatInterval())
		response.Type = MessageVoteResponse
		n.sendAfterSave(response)
	}
}

// postponeCampaign gives a pre-candidate the time to save its vote, however slow its disk is compared with getCampaignDelay.
// It applies once per term, because one that receives no responses repeats its request.
func (n *Node) postponeCampaign(preCandidateID MemberID) {
	if f := &n.follower; n.role != rolePreCandidate && f.postponedUntil == 0 {
		f.postponedUntil, f.postponedForID = n.now.Boot+n.getHeartbeatInterval()+n.storage.saveDuration, preCandidateID
		n.election.deadline = max(n.election.deadline, f.postponedUntil+n.getCampaignDelay())
	}
}

func (n *Node) handleVoteResponse(m *Message) {
	if n.role != roleCandidate || m.Nonce != n.election.nonce {
		return
	}
	// The other voters must have saved the verification of an unverified one with their votes.
	if verification, _ := findVerification(n.verifications, m.From); !m.IsVerified && verification.CampaignTerm < n.term {
		return
	}
	n.recordBallot(m)
	if hasWon, isUnanimous := n.countBallots(); hasWon {
		n.becomeLeader(isUnanimous)
	}
}

func (n *Node) recordBallot(m *Message) {
	n.election.ballots[m.From] = ballot{
		incarnation: m.Incarnation, isGranted: !m.IsRejected, isVerified: m.IsVerified, isEmpty: m.IsEmpty,
	}
}

// countBallots reports a win by a verified majority or by every voter.
func (n *Node) countBallots() (hasWon, isUnanimous bool) {
	membership, ballots := n.log.getMembership(), n.election.ballots
	grantCount := membership.countVotersWhere(func(id MemberID) bool { return ballots[id].isGranted })
	if grantCount == membership.CountVoters() && !n.hasMajorityLostData() {
		return true, true
	}
	return n.isVerified && n.hasQuorumWhere(func(id MemberID) bool {
		return ballots[id].isGranted && ballots[id].isVerified
	}), false
}

// hasMajorityLostData reports whether committed entries may be gone from every disk.
func (n *Node) hasMajorityLostData() bool {
	isEmpty := func(id MemberID) bool { return n.election.ballots[id].isEmpty }
	return n.log.getMembership().hasQuorumWhere(isEmpty) && n.log.hasProposals()
}

func (n *Node) explainFailedPreVote() string {
	membership, ballots := n.log.getMembership(), n.election.ballots
	if n.IsBelowCommitBound() {
		return fmt.Sprintf("this member's log lacks committed entries up to index %d; waiting for a member that has them. "+
			"If none has, %s", max(n.commitBound.Index, n.commitBound.CommitIndex), LostEntriesAdvice)
	}
	if n.hasMajorityLostData() {
		return "a majority of the members have empty disks while this one has data, so acknowledged writes may be lost; " + LostEntriesAdvice
	}
	var silentNames []string
	for _, member := range membership {
		if _, hasResponded := ballots[member.ID]; !hasResponded && !member.IsLearner {
			silentNames = append(silentNames, fmt.Sprintf("%s (%s)", member.Name, member.PeerAddress))
		}
	}
	silentList := strings.Join(silentNames, ", ")
	verifiedCount := membership.countVotersWhere(func(id MemberID) bool { return ballots[id].isVerified })
	switch {
	case len(silentNames) == 0:
		return ""
	case membership.CountVoters()-len(silentNames) < membership.GetQuorumSize():
		return "a majority of the voters is unreachable; waiting for " + silentList
	case verifiedCount < membership.GetQuorumSize():
		return fmt.Sprintf("only %d of %d voters are known to have current disks, so an election needs every voter; "+
			"waiting for %s. If a replica's disk is known to be current, run `quorate recover trust-disk` on its machine",
			verifiedCount, membership.CountVoters(), silentList)
	case !n.hasQuorumWhere(func(id MemberID) bool { return ballots[id].isVerified }):
		promoted, _ := membership.FindMember(n.log.findProvisionalVoter(n.commitIndex))
		return fmt.Sprintf("the promotion of %s was interrupted, so its vote does not count yet; waiting for %s", promoted.Name, silentList)
	}
	return ""
}
