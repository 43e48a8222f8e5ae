package api

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/rpc"
)

// memberPollInterval is below the time from the start of a new member to the removal of the one that it replaces.
const memberPollInterval = 20 * time.Millisecond

// memberStreams serves wire.WatchMembersMethod.
type memberStreams struct {
	getMembers func() (raft.Membership, raft.MemberID)

	mutex sync.Mutex
	// receivers is nil unless pollMembers runs.
	receivers map[*memberReceiver]struct{}
	// response is the latest that receivers have been sent.
	response []byte
}

type memberReceiver struct {
	owner  *memberStreams
	stream rpc.ServerStream
}

func encodeMembers(membership raft.Membership) []byte {
	var response pb.MemberListResponse
	for _, member := range membership {
		listed := &pb.Member{ID: uint64(member.ID), IsLearner: member.IsLearner}
		if address := netaddr.StripScheme(member.ClientAddress); address != "" {
			listed.ClientURLs = []string{address}
		}
		response.Members = append(response.Members, listed)
	}
	encoded, _ := proto.Marshal(&response)
	return encoded
}

func (m *memberStreams) handleStream(flushQueue *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.receivers == nil {
		membership, _ := m.getMembers()
		m.receivers = map[*memberReceiver]struct{}{}
		m.response = encodeMembers(membership)
		go m.pollMembers(membership)
	}
	receiver := &memberReceiver{m, stream}
	m.receivers[receiver] = struct{}{}
	stream.Send(flushQueue, m.response)
	return receiver
}

// pollMembers returns after the last stream has ended.
func (m *memberStreams) pollMembers(previous raft.Membership) {
	for !m.stopIfIdle() {
		time.Sleep(memberPollInterval)
		if membership, _ := m.getMembers(); !slices.Equal(membership, previous) {
			previous = membership
			m.publishResponse(encodeMembers(membership))
		}
	}
}

func (m *memberStreams) stopIfIdle() (isIdle bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.receivers) == 0 {
		m.receivers = nil
	}
	return m.receivers == nil
}

// publishResponse sends without the mutex, for which the pollers would otherwise wait. A stream that starts meanwhile
// gets response from handleStream.
func (m *memberStreams) publishResponse(response []byte) {
	m.mutex.Lock()
	var receivers []*memberReceiver
	if !bytes.Equal(response, m.response) {
		m.response = response
		receivers = slices.Collect(maps.Keys(m.receivers))
	}
	m.mutex.Unlock()
	var flushQueue rpc.FlushQueue
	for _, receiver := range receivers {
		receiver.stream.Send(&flushQueue, response)
		flushQueue.Flush()
	}
}

func (*memberReceiver) HandleMessage(*rpc.FlushQueue, []byte) {}
func (*memberReceiver) HandleHalfClose(*rpc.FlushQueue)       {}
func (*memberReceiver) HandleWritable(*rpc.FlushQueue)        {}

func (r *memberReceiver) HandleClose(*rpc.FlushQueue, error) {
	r.owner.mutex.Lock()
	defer r.owner.mutex.Unlock()
	delete(r.owner.receivers, r)
}
