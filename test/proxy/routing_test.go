package proxy

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestProxiesDiscoverMembersAndSpreadOverThem(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	seed := c.Replicas[0]
	var proxies []*cluster.Endpoint
	for range 6 {
		proxies = append(proxies, c.StartProxyTo([]string{seed.ClientAddress}, "--rebalance-interval", "200ms"))
	}
	waitUntilSpread := func() {
		cluster.WaitUntil(t, "each follower serves the reads of at least two proxies", func() error {
			counts := map[string]int{}
			for _, proxy := range proxies {
				counts[getUpstreamAddress(proxy)]++
			}
			if slices.ContainsFunc(c.ListReplicasExcept(c.WaitForLeader()), func(follower *cluster.Replica) bool { return counts[follower.ClientAddress] < 2 }) {
				return fmt.Errorf("the counts are %v", counts)
			}
			return nil
		})
	}
	waitUntilSpread()
	client, ctx := proxies[0].NewClient(), newContext(t)
	testutil.WaitUntil(t, "the leader answers the writes", func() bool {
		leaderID := testutil.RequireResult(c.WaitForLeader().GetStatus())(t).Header.MemberId
		return testutil.RequireResult(client.Put(ctx, "a", ""))(t).Header.MemberId == leaderID
	})
	seed.Kill()
	for _, proxy := range proxies {
		testutil.RequireResult(proxy.NewClient().Put(ctx, "a", ""))(t)
	}
	c.StartAll()
	waitUntilSpread()
}

func TestOutdatedUpstreamIsNamed(t *testing.T) {
	t.Parallel()
	// A probe's response of release 0.1 has only a header and the log time.
	outdated := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(&pb.PutResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: 1}})
	}))
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = outdated.Serve(listener) }()
	defer outdated.Stop()
	address := "unix:" + filepath.Join(t.TempDir(), "socket")
	proxy := cluster.NewProcess(t, "proxy", "proxy", "--listen", address, "--endpoints", listener.Addr().String())
	proxy.Start()
	const expected = "upgrade the replicas first"
	proxy.WaitForLog(expected)
	if _, err := pb.NewKVClient(dialWithoutRetries(t, address)).Range(newContext(t), &pb.RangeRequest{Key: []byte("a")}); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestOtherClusterAtAddressOfDeadReplicaIsRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	proxy, ctx := c.StartProxy("--rebalance-interval", "20ms"), newContext(t)
	kv, put := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress)), &pb.PutRequest{Key: []byte("a")}
	clusterID := testutil.RequireResult(kv.Put(ctx, put))(t).Header.ClusterId
	dead := c.ListReplicasExcept(c.WaitForLeader())[0]
	dead.Kill()
	other := cluster.New(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--listen-client", dead.ClientAddress}})
	other.Replicas[0].ClientAddress = dead.ClientAddress
	other.StartAll()
	for range 100 {
		time.Sleep(10 * time.Millisecond)
		if header := testutil.RequireResult(kv.Put(ctx, put))(t).Header; header.ClusterId != clusterID {
			t.Fatalf("cluster %x answered, expected %x", header.ClusterId, clusterID)
		}
	}
	for _, replica := range c.ListReplicasExcept(dead) {
		replica.Kill()
	}
	proxy.WaitForLog("belongs to cluster")
	if _, err := kv.Put(ctx, put); err == nil || testutil.RequireResult(other.NewClient().Get(ctx, "a"))(t).Count != 0 {
		t.Errorf("the other cluster has received a put; the last one returned %v", err)
	}
}

func TestOtherClusterAtOnlyEndpointIsRefusedDuringLossOfQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	dead, paused := c.Replicas[0], c.Replicas[1]
	proxy, ctx := c.StartProxyTo([]string{dead.ClientAddress}), newContext(t)
	kv, read := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress)), &pb.RangeRequest{Key: []byte("a")}
	dead.Kill()
	clusterID := testutil.RequireResult(kv.Range(ctx, read))(t).Header.ClusterId
	other := cluster.New(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--listen-client", dead.ClientAddress}})
	other.Replicas[0].ClientAddress = dead.ClientAddress
	other.StartAll()
	paused.Pause()
	if response, err := kv.Range(ctx, read); err == nil {
		t.Errorf("cluster %x answered, expected an error while cluster %x has no quorum", response.Header.ClusterId, clusterID)
	}
	paused.Resume()
	proxy.WaitUntilReady()
	testutil.WaitUntil(t, "the proxy's own cluster answers", func() bool {
		response, _ := kv.Range(ctx, read)
		return response.GetHeader().GetClusterId() == clusterID
	})
}

func TestOwnPauseIsNoOutage(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	host, _ := startTiers(c)
	kv, ctx := pb.NewKVClient(dialWithoutRetries(t, host.ClientAddress)), newContext(t)
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("a")}))(t)
	host.Pause()
	defer time.AfterFunc(6*time.Second, host.Resume).Stop()
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("a")}))(t)
}

func TestReadsStayInZoneWhileItHasAReplica(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	for _, replica := range c.Replicas {
		replica.Arguments = append(replica.Arguments, "--zone", replica.Name)
	}
	c.StartAll()
	local := c.ListReplicasExcept(c.WaitForLeader())[0]
	localID := testutil.RequireResult(local.GetStatus())(t).Header.MemberId
	client, ctx := c.StartProxy("--zone", local.Name, "--rebalance-interval", "500ms").NewClient(), newContext(t)
	isReadLocal := func() bool { return testutil.RequireResult(client.Get(ctx, "a"))(t).Header.MemberId == localID }
	testutil.WaitUntil(t, "the replica in the zone answers", isReadLocal)
	local.Pause()
	testutil.WaitUntil(t, "another replica answers", func() bool { return !isReadLocal() })
	local.Resume()
	testutil.WaitUntil(t, "the replica in the zone answers again", isReadLocal)
}

func TestLoneHostStaysOnItsRack(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	host := c.StartProxyTo([]string{c.StartProxy().ClientAddress, c.StartProxy().ClientAddress}, "--rebalance-interval", "20ms")
	time.Sleep(time.Second)
	if count := strings.Count(host.ReadLog(), "using upstream"); count != 1 {
		t.Errorf("the host selected a rack proxy %d times, expected 1", count)
	}
}
