package client

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/testutil"
)

func buildMember(memberID uint64, isLearner bool, addresses ...string) *etcdserverpb.Member {
	return &etcdserverpb.Member{ID: memberID, IsLearner: isLearner, ClientURLs: addresses}
}

func TestClientLearnsOnlyMembersThatItsEndpointsCouldNotList(t *testing.T) {
	first, second, spare := buildMember(1, false, "a"), buildMember(2, false, "b"), buildMember(3, true, "c")
	initial := []*etcdserverpb.Member{first, buildMember(2, false), spare}
	for name, test := range map[string]struct {
		endpoint string
		members  []*etcdserverpb.Member
		expected []string
	}{
		"published address": {"a", []*etcdserverpb.Member{first, second, spare}, []string{"a"}},
		"new learner":       {"a", []*etcdserverpb.Member{first, second, buildMember(4, true, "d")}, []string{"a", "d"}},
		"promoted spare":    {"a", []*etcdserverpb.Member{first, buildMember(3, false, "c")}, []string{"a", "c"}},
		"load balancer":     {"balancer", []*etcdserverpb.Member{first, buildMember(4, false, "d")}, []string{"balancer"}},
	} {
		tracker := memberTracker{endpoints: []string{test.endpoint}}
		tracker.recordMembers(test.endpoint, initial)
		tracker.recordMembers(test.endpoint, test.members)
		if actual := tracker.listAddresses(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the addresses are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestSparesOfDepartedEndpointsComeLast(t *testing.T) {
	s := &selector{members: memberTracker{endpoints: []string{"a"}}, spares: []*spare{{address: "a"}}}
	s.members.recordMembers("a", []*etcdserverpb.Member{buildMember(1, false, "a")})
	for index, address := range []string{"b", "c"} {
		s.members.recordMembers(address, []*etcdserverpb.Member{buildMember(uint64(index+2), false, address)})
		s.updateSpares()
		if len(s.spares) != 2 || s.spares[0].address != address || s.spares[1].address != "a" {
			t.Errorf("the first of %d spares is %q, expected %q and then the endpoint", len(s.spares), s.spares[0].address, address)
		}
	}
}

// The server reports a new member and its own removal, and ends the stream.
func TestIdleClientFollowsMembersAfterItsReplicaHasLeft(t *testing.T) {
	t.Parallel()
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	address := listener.Addr().String()
	members := []*etcdserverpb.Member{buildMember(1, false, address), buildMember(2, false, "joined")}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) (err error) {
		for _, listed := range [][]*etcdserverpb.Member{members[:1], members, members[1:]} {
			err = errors.Join(err, stream.SendMsg(&etcdserverpb.MemberListResponse{Members: listed}))
		}
		return err
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	l := testutil.RequireResult(newLink(address, insecure.NewCredentials()))(t)
	defer l.channel.Close()
	l.ctx = t.Context()
	var identity serverIdentity
	identity.AcceptsWriteNumbers = true
	l.identity.Store(&identity)
	s := &selector{searchRequests: make(chan struct{}, 1), members: memberTracker{endpoints: []string{address}}}
	go s.members.followMembers(l, s.requestSearch)
	select {
	case <-s.searchRequests:
	case <-time.After(time.Minute):
		t.Fatal("the end of the stream has started no search")
	}
	if addresses := s.members.listAddresses(); !slices.Contains(addresses, "joined") {
		t.Errorf("the search has the addresses %q, expected that of the joined member", addresses)
	}
}
