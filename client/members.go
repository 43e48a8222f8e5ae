package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/wire"
)

// memberRetryInterval spreads the searches of the idle clients of a replica that has stopped. It is also the least time
// between the later attempts on one link.
const memberRetryInterval = 5 * time.Second

// memberRole identifies a member until its promotion, and after it.
type memberRole struct {
	memberID  uint64
	isLearner bool
}

// memberTracker learns the replicas that join the cluster, or become voters, while the client runs. It listens only to
// a replica whose endpoint is its advertised address, so the clients of a proxy or a load balancer dial nothing else.
// It adds no member that the endpoints could have listed (journal/moved-members.md).
type memberTracker struct {
	endpoints []string

	mutex sync.Mutex
	// initialAddresses has the members of the first response. An address is empty until its member has published one.
	initialAddresses map[memberRole]string
	// joinedAddresses are those of the other current members, except for endpoints.
	joinedAddresses []string
	// departedAddresses are the endpoints that were initial members, and are no longer.
	departedAddresses []string
}

// followMembers returns when the client leaves l, or its server turns out to have no members for it.
// It calls requestSearch after the end of a stream, because an idle client has no request that would leave a broken link.
func (m *memberTracker) followMembers(l *link, requestSearch func()) {
	// Only a replica accepts numbered writes.
	if !l.identity.Load().AcceptsWriteNumbers {
		return
	}
	for minDelay := time.Duration(0); l.isBroken.Load() || m.receiveMembers(l); minDelay = memberRetryInterval {
		if !sleepUnlessDone(l.ctx, minDelay+rand.N(memberRetryInterval)) {
			return
		}
		requestSearch()
	}
}

// receiveMembers bypasses link.NewStream, so that the stream does not count as a call.
func (m *memberTracker) receiveMembers(l *link) (shouldRetry bool) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	stream, err := l.channel.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, wire.WatchMembersMethod)
	for err == nil {
		var response etcdserverpb.MemberListResponse
		if err = stream.RecvMsg(&response); err == nil && !m.recordMembers(l.address, response.Members) {
			return false
		}
	}
	return status.Code(err) != codes.Unimplemented
}

// recordMembers takes a response from sourceAddress, and returns false if the client dials no member directly.
func (m *memberTracker) recordMembers(sourceAddress string, members []*etcdserverpb.Member) bool {
	addresses := map[memberRole]string{}
	var listed []string
	for _, member := range members {
		address := ""
		if len(member.ClientURLs) > 0 {
			address = member.ClientURLs[0]
		}
		addresses[memberRole{member.ID, member.IsLearner}] = address
		listed = append(listed, address)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !slices.Contains(listed, sourceAddress) {
		// The replica may not have published its address yet, or may have been removed.
		return slices.Contains(listed, "") || m.initialAddresses != nil
	}
	if m.initialAddresses == nil {
		m.initialAddresses = addresses
	}
	m.joinedAddresses, m.departedAddresses = nil, nil
	for role, address := range addresses {
		switch initial, isInitial := m.initialAddresses[role]; {
		case isInitial && initial == "":
			m.initialAddresses[role] = address
		case address != "" && address != initial && !slices.Contains(m.endpoints, address):
			m.joinedAddresses = append(m.joinedAddresses, address)
		}
	}
	for _, address := range m.initialAddresses {
		if slices.Contains(m.endpoints, address) && !slices.Contains(listed, address) {
			m.departedAddresses = append(m.departedAddresses, address)
		}
	}
	return true
}

// getChanges returns slices that never change.
func (m *memberTracker) getChanges() (joinedAddresses, departedAddresses []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.joinedAddresses, m.departedAddresses
}

// listAddresses returns the addresses at which the client expects a server.
func (m *memberTracker) listAddresses() []string {
	joined, departed := m.getChanges()
	isDeparted := func(address string) bool { return slices.Contains(departed, address) }
	if addresses := slices.DeleteFunc(slices.Concat(m.endpoints, joined), isDeparted); len(addresses) > 0 {
		return addresses
	}
	return m.endpoints
}

func (s *spare) getVoteCount() int {
	if s.isLearned {
		return 0
	}
	return 1
}

// updateSpares gives each joined member a spare. Departed endpoints stay, because a restored cluster may use them, but
// come last.
func (s *selector) updateSpares() {
	joined, departed := s.members.getChanges()
	var current, last []*spare
	for _, target := range s.spares {
		switch {
		case target.isLearned && !slices.Contains(joined, target.address):
			go target.closeLink()
		case slices.Contains(departed, target.address):
			last = append(last, target)
		default:
			current = append(current, target)
		}
	}
	for _, address := range joined {
		if !slices.ContainsFunc(current, func(target *spare) bool { return target.address == address }) {
			current = append(current, &spare{address: address, isLearned: true})
		}
	}
	s.spares = slices.Concat(current, last)
}
