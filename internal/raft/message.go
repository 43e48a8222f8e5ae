package raft

import "time"

// Incarnation identifies one run of a replica's process. It is drawn at random, and NewNode ends it with incarnationMarker.
type Incarnation [16]byte

// incarnationMarker tells a peer of release 0.4 that the process gives up its verification when it is replaced.
const incarnationMarker = "\xc7\x1e\x5a\x04"

// MessageType selects the meaning of a Message.
type MessageType uint8

// The values are part of the peer format.
const (
	// MessageAppend carries everything that a leader tells a follower; without entries it is a heartbeat.
	MessageAppend MessageType = iota + 1
	// MessageAppendResponse carries everything that a follower tells its leader.
	MessageAppendResponse
	MessagePreVote
	MessagePreVoteResponse
	MessageVote
	MessageVoteResponse
	// MessageSnapshot is the header of a snapshot transfer.
	MessageSnapshot
	// MessageTimeoutNow asks the target of a leadership transfer to campaign.
	MessageTimeoutNow
	// MessageResign announces that the leader of Term has stepped down.
	MessageResign
	// MessageCommitBound tells a newly connected peer the CommitBound. Its Term is zero.
	MessageCommitBound
	// MessageTermQuery asks a voter whether it is still in Term.
	// LogTerm, Index and Epoch hold the Term, Index and CampaignTerm of the voter's Verification.
	MessageTermQuery
	MessageTermAnswer
	// MessageProbe holds a Probe, and does not affect the recipient's term.
	MessageProbe
	// MessageHeartbeat is an append without a log position, which overtakes a queue of entries.
	MessageHeartbeat
)

// Message is the unit of communication between nodes. The counters in appends and
// their responses are cumulative, so the next heartbeat repairs any loss.
type Message struct {
	Type     MessageType
	From, To MemberID
	// Term is the sender's term; in a PreVote and its grant, the proposed term.
	Term        uint64
	Incarnation Incarnation
	IsVerified  bool
	// Target is the recipient's incarnation as the sender knows it. VerificationIndex,
	// AcceptedSequence and a confirmed read are valid for that incarnation alone.
	Target Incarnation
	// CommitBound is the sender's, in every type but MessageAppendResponse.
	CommitBound CommitBound
	// Verifications is the sender's whole list, which is immutable. Frequent messages omit it.
	Verifications []Verification

	// Index and LogTerm are the position before Entries in an append, the last position
	// in a vote request, and the highest position that may match in a rejection.
	Index, LogTerm uint64
	Entries        []Entry
	Commit         uint64
	// MatchIndex is the highest index that the follower has saved and knows to match the leader's.
	MatchIndex uint64
	IsRejected bool
	// Epoch is echoed by a rejected append, and changes whenever the leader rewinds.
	Epoch uint64
	// IsBacklogged asks the leader to withhold entries until the follower has applied and saved more.
	IsBacklogged bool
	// IsApplyStalled reports that the follower cannot answer renewals.
	IsApplyStalled bool
	// IsDiskStalled reports that the follower saves nothing. It is sent in the position of IsEmpty.
	IsDiskStalled bool
	// NeedsThrottling reports that the follower's apply lags, or asks a follower to delay its large proposals.
	NeedsThrottling bool

	// Round and SendTime are set by the leader and echoed by followers. Voters echo a candidate's SendTime.
	Round    uint64
	SendTime time.Duration
	// LeaderLogTime is the result of the leader's EstimateLogTime, in appends and heartbeats.
	// It is sent in the position of Nonce.
	LeaderLogTime uint64
	// Promise is how long after the echoed message the follower refuses to vote.
	Promise time.Duration
	// ReadSequence is a follower's latest read request, or the latest that the leader confirmed at ReadIndex.
	ReadSequence, ReadIndex uint64
	// OfferedSequence is a later request, which the follower may confirm at OfferedIndex by itself.
	OfferedSequence, OfferedIndex uint64

	// Proposals are forwarded entries; their Index is the proposal's sequence number.
	Proposals        []Entry
	AcceptedSequence uint64

	// VerificationIndex is an entry that was created after the Target incarnation started. A response echoes it after that catch-up.
	// One of a trusted disk does not, because its own count of verifications would be below getLeaderCount.
	VerificationIndex uint64
	// IsUnanimous means that Target voted in a unanimous election, so VerificationIndex need not commit.
	IsUnanimous bool

	// Nonce ties a vote to one campaign.
	Nonce      uint64
	IsTransfer bool
	// IsEmpty reports that the voter has no log.
	IsEmpty bool

	// MayOvertake asks the driver not to queue the message behind entries or proposals. It is not encoded.
	MayOvertake bool
	// MayCompress tells the driver that the path to the recipient is slower than compression. It is not encoded.
	MayCompress bool
	Probe       Probe
}

// CountDataBytes returns the size of the data of m's entries and proposals.
func (m *Message) CountDataBytes() (byteCount int) {
	for _, entries := range [...][]Entry{m.Entries, m.Proposals} {
		for index := range entries {
			byteCount += len(entries[index].Data)
		}
	}
	return byteCount
}
