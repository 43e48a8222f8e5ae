package batchrpc

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/raft"
	"quorate/internal/wire"
)

// ReplicaTier is the Status.Tier of a replica.
const ReplicaTier = 1

// Status is the response of wire.ProbeMethod.
type Status struct {
	Header wire.Header
	// LogTime is the applied log time of the replica.
	LogTime time.Duration
	// Tier is 1 for a replica, and one more than its upstream's for a proxy.
	Tier int64
	// Load and ReadLatency are those of a LoadMeter.
	Load        int64
	ReadLatency time.Duration
	// AuthEpoch changes whenever all tokens become invalid. It is 0 while auth is disabled.
	AuthEpoch int64
	// LeaderAddress is the client address of the leader, if that is known.
	LeaderAddress string
	// MemberAddresses holds the client address of each replica.
	MemberAddresses []string
	// Version is the newest that both the upstream and this program support. Encode ignores it, and states CurrentVersion.
	Version Version
	// Zone is the --zone of the answering process.
	Zone string
	// ProxyID tells apart the proxies behind one address. It is 0 for a replica, which has a member ID.
	ProxyID int64
	// Clock is the monotonic time of a replica. It only aligns the phases of the proxies' flow control.
	Clock time.Duration
	// FormerClusterID is the cluster that a proxy has left for its current one, or 0.
	FormerClusterID uint64
	// AncestorIDs lists the clusters from which that of Header was restored.
	AncestorIDs []uint64
	// IsVoter is set by a replica whose answers to TermQueryMethod can confirm reads.
	IsVoter bool
	// ReadCapacity is the Load up to which a leader invites speculative reads. It is 0 for any other upstream.
	ReadCapacity int64
	// A speculative read needs the answers of RequiredVoterCount other voters, and saves at least PeerRoundTrip.
	RequiredVoterCount int
	PeerRoundTrip      time.Duration
}

const (
	statusLogTimeField = iota + 2
	statusTierField
	statusLoadField
	statusAuthEpochField
	statusLeaderField
	statusMemberField
	statusVersionField
	statusReadLatencyField
	statusZoneField
	statusProxyIDField
	statusClockField
	statusFormerClusterField
	_ // wire.ProbeAncestorField
	// statusSpeculationField is a message, because package wire writes no field number above 15.
	statusSpeculationField
	_ // wire.Lineage.AcceptsWriteNumbers
)

const (
	speculationVoterField = iota + 1
	speculationCapacityField
	speculationVoterCountField
	speculationRoundTripField
)

// Fields of the response of IssueTokenMethod. The TTL is in nanoseconds.
const (
	TokenField    = 1
	TokenTTLField = 2
)

// Encode returns the protobuf encoding of s.
func (s *Status) Encode() []byte {
	message := wire.AppendInt(wire.AppendHeader(nil, s.Header), statusLogTimeField, int64(s.LogTime))
	message = wire.AppendInt(wire.AppendInt(message, statusTierField, s.Tier), statusLoadField, s.Load)
	message = wire.AppendBytes(wire.AppendInt(message, statusAuthEpochField, s.AuthEpoch), statusLeaderField, []byte(s.LeaderAddress))
	message = wire.AppendInt(message, statusVersionField, int64(CurrentVersion))
	for _, address := range s.MemberAddresses {
		message = wire.AppendBytes(message, statusMemberField, []byte(address))
	}
	message = wire.AppendInt(wire.AppendInt(message, statusReadLatencyField, int64(s.ReadLatency)), statusClockField, int64(s.Clock))
	message = wire.AppendInt(message, statusFormerClusterField, int64(s.FormerClusterID))
	message = wire.AppendBytes(message, statusSpeculationField, s.encodeSpeculation())
	for _, id := range s.AncestorIDs {
		message = wire.AppendInt(message, wire.ProbeAncestorField, int64(id))
	}
	return wire.AppendInt(wire.AppendBytes(message, statusZoneField, []byte(s.Zone)), statusProxyIDField, s.ProxyID)
}

// DecodeStatus is the inverse of Encode.
func DecodeStatus(message []byte) (*Status, error) {
	s := new(Status)
	reader := wire.NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | wire.BytesType:
			if err := s.Header.Decode(reader.Bytes); err != nil {
				return nil, err
			}
		case statusLogTimeField<<3 | wire.VarintType:
			s.LogTime = time.Duration(reader.Varint)
		case statusTierField<<3 | wire.VarintType:
			s.Tier = int64(reader.Varint)
		case statusLoadField<<3 | wire.VarintType:
			s.Load = int64(reader.Varint)
		case statusAuthEpochField<<3 | wire.VarintType:
			s.AuthEpoch = int64(reader.Varint)
		case statusLeaderField<<3 | wire.BytesType:
			s.LeaderAddress = string(reader.Bytes)
		case statusVersionField<<3 | wire.VarintType:
			s.Version = negotiateVersion(reader.Varint)
		case statusMemberField<<3 | wire.BytesType:
			s.MemberAddresses = append(s.MemberAddresses, string(reader.Bytes))
		case statusReadLatencyField<<3 | wire.VarintType:
			s.ReadLatency = time.Duration(min(reader.Varint, uint64(time.Hour)))
		case statusClockField<<3 | wire.VarintType:
			s.Clock = time.Duration(reader.Varint)
		case statusFormerClusterField<<3 | wire.VarintType:
			s.FormerClusterID = reader.Varint
		case wire.ProbeAncestorField<<3 | wire.VarintType:
			s.AncestorIDs = append(s.AncestorIDs, reader.Varint)
		case statusSpeculationField<<3 | wire.BytesType:
			if err := s.decodeSpeculation(reader.Bytes); err != nil {
				return nil, err
			}
		case statusZoneField<<3 | wire.BytesType:
			s.Zone = string(reader.Bytes)
		case statusProxyIDField<<3 | wire.VarintType:
			s.ProxyID = int64(reader.Varint)
		}
	}
	return s, reader.GetError()
}

// encodeSpeculation returns nil for a proxy, whose Status starts as a copy of its upstream's.
func (s *Status) encodeSpeculation() []byte {
	if s.Tier != ReplicaTier {
		return nil
	}
	message := wire.AppendBool(nil, speculationVoterField, s.IsVoter)
	message = wire.AppendInt(message, speculationCapacityField, s.ReadCapacity)
	message = wire.AppendInt(message, speculationVoterCountField, int64(s.RequiredVoterCount))
	return wire.AppendInt(message, speculationRoundTripField, int64(s.PeerRoundTrip))
}

func (s *Status) decodeSpeculation(message []byte) error {
	reader := wire.NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case speculationVoterField<<3 | wire.VarintType:
			s.IsVoter = reader.Varint != 0
		case speculationCapacityField<<3 | wire.VarintType:
			s.ReadCapacity = int64(reader.Varint)
		case speculationVoterCountField<<3 | wire.VarintType:
			s.RequiredVoterCount = int(min(reader.Varint, raft.MaxMembers))
		case speculationRoundTripField<<3 | wire.VarintType:
			s.PeerRoundTrip = time.Duration(min(reader.Varint, uint64(time.Hour)))
		}
	}
	return reader.GetError()
}

// Load is measured in reads per second.
const (
	// StreamLoad is the load of an idle stream. It spreads proxies evenly before they carry requests.
	StreamLoad = 100
	// WriteLoad is the cost of a write to the replica that proposes it, relative to a read. It keeps reads off a busy leader.
	WriteLoad = 6
	// speculativeMessageLoad is the cost of a message of speculative reads, of which a leader gets those of all proxies.
	speculativeMessageLoad = 10
	// loadInterval is the shortest time over which a rate is measured.
	loadInterval = 250 * time.Millisecond
)

// LoadMeter measures the load that all batch streams put on a process. The zero value is ready for use.
type LoadMeter struct {
	streamCount, cost atomic.Int64
	// indexCount is the number of streams with a dictionaryIndex.
	indexCount atomic.Int64

	mutex      sync.Mutex
	sampleTime time.Duration
	rate       int64
	// The sums cover the reads that were timed since sampleTime. readLatency is the result of the previous interval.
	latencySum, squaredLatencySum float64
	readLatency                   time.Duration
}

// recordReadLatency weights each sample by its length, because a stream times one read at a time.
func (m *LoadMeter) recordReadLatency(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latencySum, m.squaredLatencySum = m.latencySum+float64(latency), m.squaredLatencySum+float64(latency)*float64(latency)
}

func (m *LoadMeter) recordRequests(requests []Request) {
	cost := len(requests)
	for index := range requests {
		if requests[index].Kind.IsWrite() {
			cost += WriteLoad - 1
		}
	}
	if cost > 0 && requests[0].AllowsSpeculation {
		cost += speculativeMessageLoad
	}
	m.cost.Add(int64(cost))
}

// MeasureLoad returns the recent load, and the mean time that reads spent in this process and its upstreams. now is a monotonic time.
func (m *LoadMeter) MeasureLoad(now time.Duration) (load int64, readLatency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now - m.sampleTime; elapsed >= loadInterval {
		m.rate, m.sampleTime = int64(float64(m.cost.Swap(0))/elapsed.Seconds()), now
		m.readLatency, m.latencySum, m.squaredLatencySum = time.Duration(m.squaredLatencySum/max(m.latencySum, 1)), 0, 0
	}
	return m.rate + StreamLoad*m.streamCount.Load(), m.readLatency
}
