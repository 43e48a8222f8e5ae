package upgrade

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startMixedCluster returns a cluster whose leader runs release 0.5, and its followers, which run this release.
func startMixedCluster(t *testing.T) (*cluster.Cluster, []*cluster.Replica) {
	c := coordinationRelease.startCluster(t, cluster.Options{})
	for _, replica := range c.Replicas[1:] {
		replica.Stop()
		replica.CommandPrefix = nil
		replica.Start()
		c.WaitUntilReady()
	}
	cluster.WaitUntil(t, "the replica of release 0.5 leads", func() error {
		_, err := c.RunQuorate("member", "move-leader", c.Replicas[0].Name)
		return err
	})
	return c, c.Replicas[1:]
}

func TestConcurrentUpdatesUnderLeaderOfCoordinationReleaseKeepQuorum(t *testing.T) {
	t.Parallel()
	c, followers := startMixedCluster(t)
	ctx := testutil.NewContext(t)
	var calls []func()
	var deadURLs []string
	for _, replica := range followers {
		client, id := replica.NewClient(), testutil.RequireResult(replica.GetStatus())(t).Header.MemberId
		testutil.RequireResult(client.MemberList(ctx))(t)
		// Each check waits for this listener, which never answers, so the checks overlap.
		listener := testutil.RequireResult(net.Listen("tcp", net.JoinHostPort(replica.Host, fmt.Sprint(cluster.PeerPort+1))))(t)
		defer listener.Close()
		deadURL := "http://" + listener.Addr().String()
		deadURLs = append(deadURLs, deadURL)
		calls = append(calls, func() {
			if _, err := client.MemberUpdate(ctx, id, []string{deadURL}); err != nil && !strings.Contains(err.Error(), "leaves no quorum") {
				t.Errorf("the update of %s failed with %v, expected a refusal for the quorum", replica.Name, err)
			}
		})
	}
	var updates sync.WaitGroup
	for _, call := range calls {
		updates.Go(call)
	}
	updates.Wait()
	deadCount := 0
	for _, member := range testutil.RequireResult(c.NewClient().MemberList(ctx))(t).Members {
		if slices.Contains(deadURLs, member.PeerURLs[0]) {
			deadCount++
		}
	}
	if deadCount > 1 {
		t.Errorf("%d of 3 voters have a dead address, expected at most 1", deadCount)
	}
}

// checkConcurrentRemovals holds each command's removal until both commands have read the members.
func checkConcurrentRemovals(t *testing.T, leader *cluster.Replica, followers []*cluster.Replica) {
	var arrivals, commands sync.WaitGroup
	var successCount atomic.Int32
	arrivals.Add(len(followers))
	for _, follower := range followers {
		recordArrival := sync.OnceFunc(arrivals.Done)
		address := startRemovalRelay(t, leader, func() {
			recordArrival()
			arrivals.Wait()
		})
		commands.Go(func() {
			defer recordArrival()
			_, err := cluster.RunQuorate("member", "remove", follower.Name, "--endpoints", address, "--timeout", "30s")
			if err == nil {
				successCount.Add(1)
			} else if !strings.Contains(err.Error(), "would leave one voter") {
				t.Errorf("the removal of %s failed with %v, expected a refusal for the last voter", follower.Name, err)
			}
		})
	}
	commands.Wait()
	if successCount.Load() != 1 {
		t.Errorf("%d removals succeeded, expected 1", successCount.Load())
	}
}

// removalRelay forwards the calls of `member remove`, except Status. It calls waitForTurn before a removal.
type removalRelay struct {
	pb.UnimplementedClusterServer
	upstream    pb.ClusterClient
	waitForTurn func()
}

func (r *removalRelay) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return r.upstream.MemberList(ctx, request)
}

func (r *removalRelay) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	r.waitForTurn()
	return r.upstream.MemberRemove(ctx, request)
}

func startRemovalRelay(t *testing.T, upstream *cluster.Replica, waitForTurn func()) (address string) {
	listener := testutil.RequireResult(net.Listen("tcp", net.JoinHostPort(upstream.Host, "0")))(t)
	server := grpc.NewServer()
	pb.RegisterClusterServer(server, &removalRelay{upstream: pb.NewClusterClient(upstream.NewClient().ActiveConnection()), waitForTurn: waitForTurn})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestConcurrentRemovalsKeepTwoVoters(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	checkConcurrentRemovals(t, leader, slices.DeleteFunc(slices.Clone(c.Replicas), func(replica *cluster.Replica) bool { return replica == leader }))
}

// Only the leader orders the removals, and a removal cannot be reverted.
func TestKnownIssueConcurrentRemovalsUnderLeaderOfCoordinationReleaseLeaveOneVoter(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, followers := startMixedCluster(t)
	checkConcurrentRemovals(t, c.Replicas[0], followers)
}
