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
	// A probe's response of the first release has only a header and the log time.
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

func TestLoneHostStaysOnItsRack(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	host := c.StartProxyTo([]string{c.StartProxy().ClientAddress, c.StartProxy().ClientAddress}, "--rebalance-interval", "20ms")
	time.Sleep(time.Second)
	if count := strings.Count(host.ReadLog(), "previousWasUnresponsive=false"); count != 1 {
		t.Errorf("the host selected a rack proxy %d times, expected 1", count)
	}
}
