package proxy

import (
	"crypto/rand"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestSerializableReadNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{}), newContext(t)
	rack := c.StartProxy("--rebalance-interval", "1h")
	// The key has the form of a contender.
	testutil.RequireResult(c.NewClient().Put(ctx, "hosts/12", ""))(t)
	var clients []pb.KVClient
	for _, proxy := range []*cluster.Endpoint{rack, c.StartProxyTo([]string{rack.ClientAddress})} {
		kv := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress))
		testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
		clients = append(clients, kv)
	}
	// The survivor is not the upstream of the reads, which the proxy would keep.
	var survivor *cluster.Replica
	for _, replica := range c.Replicas {
		if replica.ClientAddress != getUpstreamAddress(rack) {
			survivor = replica
		}
	}
	cluster.WaitForKeyCount(t, survivor.NewClient(), "key", 1)
	for _, replica := range c.ListReplicasExcept(survivor) {
		replica.Kill()
	}
	// The put returns once the proxy counts as unavailable. It can still take effect.
	if _, err := clients[1].Put(ctx, &pb.PutRequest{Key: []byte("undecided")}); status.Code(err) != codes.Unavailable {
		t.Fatalf("the put returned %v, expected Unavailable", err)
	}
	for index, kv := range clients {
		response, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("key"), Serializable: true})
		if err != nil || response.Count != 1 {
			t.Errorf("through %d proxies, the read returned %v and %v, expected the key", index+1, response, err)
		}
	}
	for _, list := range []*pb.RangeRequest{
		{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 1}, {Key: []byte("k"), RangeEnd: []byte("l"), CountOnly: true},
		{Key: []byte("hosts/"), RangeEnd: []byte("hosts0")},
	} {
		list.Serializable = true
		if response, err := clients[1].Range(ctx, list); err != nil || response.Count != 1 {
			t.Errorf("%v returned %v and %v, expected one key", list, response, err)
		}
	}
	undecidedList := &pb.RangeRequest{Key: []byte("u"), RangeEnd: []byte("v"), Limit: 1, Serializable: true}
	for _, read := range []*pb.RangeRequest{{Key: []byte("key")}, {Key: []byte("undecided"), Serializable: true}, undecidedList} {
		if _, err := clients[1].Range(ctx, read); status.Code(err) != codes.Unavailable {
			t.Errorf("%v returned %v, expected Unavailable", read, err)
		}
	}
}

func TestSerializableReadWithoutQuorumMissesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{}), newContext(t)
	kv := pb.NewKVClient(dialWithoutRetries(t, c.StartProxy().ClientAddress))
	read := &pb.RangeRequest{Key: []byte("key"), Serializable: true}
	testutil.RequireResult(kv.Range(ctx, read))(t)
	survivor := c.ListReplicasExcept(c.WaitForLeader())[0]
	survivor.Pause()
	// The incompressible values fill the survivor's socket, so it never receives the key.
	for range 16 {
		filler := make([]byte, 1<<20)
		testutil.RequireResult(rand.Read(filler))(t)
		testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("filler"), Value: filler}))(t)
	}
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: read.Key}))(t)
	for _, replica := range c.ListReplicasExcept(survivor) {
		replica.Kill()
	}
	survivor.Resume()
	time.Sleep(3 * time.Second)
	if response, err := kv.Range(ctx, read); err == nil && response.Count != 1 {
		t.Errorf("the read returned %v, expected the acknowledged key or an error", response)
	}
}

// etcd ignores the cluster and the revision that a read names.
func TestSerializableReadWithoutQuorumUsesNoOtherCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	other := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	endpoints := append(c.GetEndpoints(), cluster.StartEtcd(t), other.Replicas[0].ClientAddress)
	clusterID := testutil.RequireResult(c.Replicas[0].GetStatus())(t).Header.ClusterId
	proxy := c.StartProxyTo(endpoints, "--cluster-id", strconv.FormatUint(clusterID, 16))
	ctx := newContext(t)
	kv := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress))
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
	c.Replicas[0].Kill()
	response, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("key"), Serializable: true})
	if status.Code(err) != codes.Unavailable {
		t.Errorf("the read returned %v and %v, expected Unavailable", response, err)
	}
}
