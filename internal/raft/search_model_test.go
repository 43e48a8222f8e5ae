package raft

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxSearchNodes = 5
	// searchElectionTimeout never expires. The search starts every campaign and heartbeat itself.
	searchElectionTimeout = 100 * time.Hour
	// searchInflightBytes makes a leader send one entry per round trip, so a catch-up can be interrupted at any entry.
	searchInflightBytes = entryOverheadBytes
)

// nodeSet has bit i set for the node with the member ID i+1.
type nodeSet uint8

func newNodeSet(id MemberID) nodeSet { return 1 << (id - 1) }

func (s nodeSet) hasNode(id MemberID) bool { return s&newNodeSet(id) != 0 }

func (s nodeSet) listIDs() (ids []MemberID) {
	for id := MemberID(1); id <= maxSearchNodes; id++ {
		if s.hasNode(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func collectVoters(membership Membership) (voters nodeSet) {
	for _, member := range membership {
		if !member.IsLearner {
			voters |= newNodeSet(member.ID)
		}
	}
	return voters
}

// constantSource makes runs deterministic. Nonces need not differ, because no message outlives a step of the search.
type constantSource struct{}

func (constantSource) Uint64() uint64 { return math.MaxUint64 }

// searchMachine is a production Node with its disk. The slices of disk and oldDisks are never modified.
type searchMachine struct {
	Node
	// disk.IsVerified stands for the witness.
	disk        RecoveredState
	oldDisks    []RecoveredState
	hasLostData bool
}

type searchState struct {
	now      time.Duration
	machines []searchMachine
	// unreachable is empty, or holds a second running machine of the last member. A step may exchange the two first.
	unreachable []searchMachine
	// replacedIncarnation, if not zero, is a process whose replacement all nodes know to be verified.
	replacedIncarnation Incarnation
	// messages were sent in the latest exchange. The next exchange of the same step delivers those to connected nodes.
	messages []Message
	// committedTerms holds the term of each entry that any node has committed, and membership is the one after them.
	committedTerms []uint64
	membership     Membership
	// earlierVoters holds the voters of every committed membership.
	earlierVoters []nodeSet
	// leaders is indexed by term.
	leaders    []Incarnation
	startCount byte

	// blocks backs the logs of machines after copyFrom.
	blocks *[maxSearchNodes + 1][logBlockLength]logSlot
}

func describeSearchMember(id MemberID) Member {
	return Member{ID: id, Name: fmt.Sprint(id), PeerAddress: fmt.Sprint(id)}
}

func newSearchState(voterCount int, useLeaderLease bool) *searchState {
	s := &searchState{now: time.Hour}
	for id := range MemberID(voterCount) {
		s.membership = append(s.membership, describeSearchMember(id+1))
	}
	for range voterCount {
		s.addMachine(useLeaderLease)
	}
	return s
}

func (s *searchState) addMachine(useLeaderLease bool) {
	s.machines = append(s.machines, searchMachine{disk: RecoveredState{Membership: s.membership}})
	m := &s.machines[len(s.machines)-1]
	m.config = Config{
		ID: MemberID(len(s.machines)), ElectionTimeout: searchElectionTimeout, UseLeaderLease: useLeaderLease,
		RetainedLogBytes: 1 << 30, MaxInflightBytes: searchInflightBytes, Random: rand.New(constantSource{}),
	}
	s.restartProcess(m)
}

func (s *searchState) getMachine(id MemberID) *searchMachine { return &s.machines[id-1] }

func (s *searchState) getAllNodes() nodeSet { return 1<<len(s.machines) - 1 }

func (s *searchState) restartProcess(m *searchMachine) {
	s.startCount++
	config := m.config
	config.Incarnation = Incarnation{s.startCount}
	m.Node = *NewNode(config, m.disk, Time{Boot: s.now, Raw: s.now})
	m.probes.nextProbeTime = math.MaxInt64
}

// copyFrom shares the unused capacity of source's append-only slices, so source must not change while s is in use.
func (s *searchState) copyFrom(source *searchState) {
	machines := append(append(s.machines[:0], source.machines...), source.unreachable...)
	messages, blocks := s.messages[:0], s.blocks
	if blocks == nil {
		blocks = new([maxSearchNodes + 1][logBlockLength]logSlot)
	}
	*s = *source
	s.machines, s.unreachable = machines[:len(source.machines)], machines[len(source.machines):]
	s.messages, s.blocks, s.leaders = messages, blocks, slices.Clone(source.leaders)
	for index := range machines {
		n := &machines[index].Node
		copy(blocks[index][:], n.log.blocks[0][:n.log.lastIndex+1])
		n.log.blocks, n.log.memberships = []*[logBlockLength]logSlot{&blocks[index]}, slices.Clone(n.log.memberships)
		n.storage.nextMessages, n.proposals.unaccepted = slices.Clone(n.storage.nextMessages), slices.Clone(n.proposals.unaccepted)
		n.proposals.proposeTimes, n.queuedProposalLeaders = slices.Clone(n.proposals.proposeTimes), maps.Clone(n.queuedProposalLeaders)
		n.election.ballots, n.leader.acceptedSequences = maps.Clone(n.election.ballots), maps.Clone(n.leader.acceptedSequences)
		n.messages, n.entryBuffer, n.probes.links = nil, nil, slices.Clone(n.probes.links)
		reads := &n.follower.reads
		reads.offers, reads.answers = slices.Clone(reads.offers), slices.Clone(reads.answers)
		n.leader.peers, n.leader.ownReads.pending = slices.Clone(n.leader.peers), slices.Clone(n.leader.ownReads.pending)
		for peerIndex, peer := range n.leader.peers {
			n.leader.peers[peerIndex] = new(*peer)
			n.leader.peers[peerIndex].reads.pending = slices.Clone(peer.reads.pending)
		}
	}
}

// exchangeMessages delivers the messages in flight, and steps the connected nodes once. The disk
// of slowID, if that is not zero, completes no write. It reports whether another call would do anything.
func (s *searchState) exchangeMessages(connected nodeSet, slowID MemberID) (isBusy bool) {
	for index := range s.messages {
		if message := &s.messages[index]; connected.hasNode(message.To) {
			s.getMachine(message.To).HandleMessage(message)
		}
	}
	s.messages = s.messages[:0]
	for index := range s.machines {
		m := &s.machines[index]
		if !connected.hasNode(m.config.ID) {
			continue
		}
		m.SetTime(Time{Boot: s.now, Raw: s.now})
		for hasWritten := true; hasWritten; hasWritten = m.config.ID != slowID && m.saveWrite() {
			m.election.deadline = math.MaxInt64
			m.Flush()
			s.checkSafety(m)
		}
		for _, message := range m.TakeMessages() {
			message.Entries = slices.Clone(message.Entries)
			s.messages, isBusy = append(s.messages, message), isBusy || connected.hasNode(message.To)
		}
	}
	return isBusy
}

func (s *searchState) runUntilIdle(connected nodeSet) {
	for s.exchangeMessages(connected, 0) {
	}
}

func (m *searchMachine) saveWrite() bool {
	write, hasWrite := m.TakeWrite(nil)
	if !hasWrite {
		return false
	}
	m.disk.HardState, m.disk.CommitBound, m.disk.IsVerified = write.HardState, m.disk.CommitBound.MergeWith(write.CommitBound), write.IsVerified
	m.disk.Verifications = write.Verifications
	if len(write.Entries) > 0 {
		m.disk.Entries = slices.Concat(m.disk.Entries[:write.Entries[0].Index-1], write.Entries)
	}
	m.hasLostData = m.hasLostData && !write.IsVerified
	m.ReportSaved()
	return true
}

// checkSafety requires one leader per term, and one entry per committed index.
func (s *searchState) checkSafety(m *searchMachine) {
	s.checkReplacedProcess(m)
	if m.role == roleLeader {
		for uint64(len(s.leaders)) <= m.term {
			s.leaders = append(s.leaders, Incarnation{})
		}
		if leader := s.leaders[m.term]; leader != (Incarnation{}) && leader != m.config.Incarnation {
			panic(fmt.Sprintf("single leader violated at term %d", m.term))
		}
		s.leaders[m.term] = m.config.Incarnation
	}
	for _, entry := range m.TakeCommittedEntries(nil) {
		if entry.Index > uint64(len(s.committedTerms)) {
			s.committedTerms, s.membership = append(s.committedTerms, entry.Term), m.log.getMembershipAt(entry.Index)
			if voters := collectVoters(s.membership); !slices.Contains(s.earlierVoters, voters) {
				s.earlierVoters = append(s.earlierVoters, voters)
			}
		}
		if expected := s.committedTerms[entry.Index-1]; entry.Term != expected {
			panic(fmt.Sprintf("durability violated at index %d: node %d committed term %d, expected %d", entry.Index, m.config.ID, entry.Term, expected))
		}
	}
	m.ReportApplied(m.commitIndex)
}

// stateEncoder builds the input of a state's fingerprint.
type stateEncoder []byte

func (e *stateEncoder) addNumbers(numbers ...uint64) {
	for _, number := range numbers {
		*e = binary.AppendUvarint(*e, number)
	}
}

func (e *stateEncoder) addFlags(flags ...bool) {
	var bits uint64
	for index, flag := range flags {
		if flag {
			bits |= 1 << index
		}
	}
	e.addNumbers(bits)
}

func (e *stateEncoder) addMachine(s *searchState, m *searchMachine) {
	disk, f, l := &m.disk, &m.follower, &m.leader
	e.addNumbers(m.term, uint64(m.vote), uint64(m.leaderID), m.commitIndex, m.commitBound.Index, m.commitBound.CommitIndex, m.log.lastIndex, m.storage.savedIndex,
		disk.HardState.Term, uint64(disk.HardState.Vote), disk.HardState.Commit, disk.CommitBound.Index, uint64(len(disk.Entries)),
		f.matchIndex, f.verificationIndex, uint64(l.transferTarget), uint64(len(m.proposals.unaccepted)), uint64(len(l.peers)), uint64(len(m.log.memberships)))
	e.addNumbers(m.verifiedGeneration.term, m.verifiedGeneration.index)
	e.addFlags(m.isReplaced, m.config.Incarnation == s.replacedIncarnation, m.isVerified, m.reliesOnWitness, disk.IsVerified, m.hasLostData, f.isUnanimous, f.hasLeaderResigned, f.round == 0, l.isLeaseDisabled, l.hasSentTimeout,
		s.now < m.election.promisedUntil, s.now < m.election.restartHoldUntil)
	for index := range m.log.lastIndex {
		entry := &m.log.getSlot(index + 1).entry
		e.addNumbers(entry.Term, uint64(entry.Type))
	}
	for _, record := range m.log.memberships {
		e.addNumbers(record.index, uint64(collectVoters(record.membership)), uint64(len(record.membership)))
	}
	e.addSpares(m)
	for _, verification := range m.verifications {
		e.addNumbers(uint64(verification.ID), verification.Term, verification.Index, verification.CampaignTerm, verification.VerificationCount)
	}
	for _, link := range m.probes.links {
		if isSuspected, isReady := link.isSlow && link.id == f.leaderID, link.probe.AbandonedTerm >= m.term; isSuspected || isReady {
			e.addNumbers(uint64(link.id))
			e.addFlags(isSuspected, isReady)
		}
	}
	for _, peer := range l.peers {
		e.addNumbers(uint64(peer.id), peer.matchIndex, peer.verificationIndex)
		e.addFlags(peer.isVerified, peer.isUnanimous, s.now < peer.leaseEndTime, peer.incarnation == s.getMachine(peer.id).config.Incarnation)
	}
}

var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint merges states that differ only in flow control, message counters, and campaigns whose messages are lost.
func (s *searchState) computeFingerprint() uint64 {
	e := make(stateEncoder, 0, 1024)
	e.addNumbers(uint64(len(s.committedTerms)), uint64(len(s.leaders)))
	e.addNumbers(s.committedTerms...)
	for index := range s.machines {
		e.addMachine(s, &s.machines[index])
	}
	for index := range s.unreachable {
		e.addMachine(s, &s.unreachable[index])
	}
	return maphash.Bytes(fingerprintSeed, e)
}
