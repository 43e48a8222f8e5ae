package upgrade

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Release 5c152d4 answers every serializable read without a barrier, also one that is too large for a batch.
func TestLargeSerializableReadOfEarlierReplicaSeesOwnWrite(t *testing.T) {
	t.Parallel()
	c, ctx := releases[1].startCluster(t, cluster.Options{}), testutil.NewContext(t)
	c.ProxyCommandPrefix = nil
	followers := c.ListReplicasExcept(c.WaitForLeader())
	kv := pb.NewKVClient(c.StartProxyTo([]string{followers[0].ClientAddress}).NewClient().ActiveConnection())
	var workers errgroup.Group
	for index := range 4 {
		put := &pb.PutRequest{Key: fmt.Append(nil, "key", index), Value: make([]byte, 140<<10)}
		read := &pb.RangeRequest{Key: put.Key, Serializable: true}
		txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}
		workers.Go(func() error {
			for range 300 {
				written, err := kv.Put(ctx, put)
				if err != nil {
					return err
				}
				var response interface{ GetHeader() *pb.ResponseHeader }
				if index%2 == 0 {
					response, err = kv.Range(ctx, read)
				} else {
					response, err = kv.Txn(ctx, txn)
				}
				if revision := response.GetHeader().GetRevision(); revision < written.Header.Revision {
					return errors.Join(err, fmt.Errorf("%T has revision %d, expected at least %d", response, revision, written.Header.Revision))
				}
			}
			return nil
		})
	}
	testutil.RequireNoError(t, workers.Wait())
}

func TestWriteWithoutSessionDoesNotFollowProxyToOtherCluster(t *testing.T) {
	t.Parallel()
	checkWriteStaysInItsCluster(t, false)
}

func TestWriteWithoutSessionDoesNotFollowRackProxyToOtherCluster(t *testing.T) {
	t.Parallel()
	checkWriteStaysInItsCluster(t, true)
}

func checkWriteStaysInItsCluster(t *testing.T, hasRack bool) {
	former, putKey := startSessionlessProxy(t, hasRack)
	former.Kill()
	time.Sleep(100 * time.Millisecond)
	result := make(chan error)
	go func() { result <- putKey() }()
	other := cluster.New(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--listen-client", former.ClientAddress}})
	other.Replicas[0].ClientAddress = former.ClientAddress
	other.StartAll()
	if err := <-result; testutil.RequireResult(other.NewClient().Get(testutil.NewContext(t), "key"))(t).Count != 0 {
		t.Errorf("the other cluster has executed the put, which returned %v", err)
	}
}

// startSessionlessProxy runs this release on the data of cluster version 1. putKey names that cluster.
func startSessionlessProxy(t *testing.T, hasRack bool) (replica *cluster.Replica, putKey func() error) {
	c, ctx := releases[0].startCluster(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	replica = c.Replicas[0]
	replica.Kill()
	replica.CommandPrefix, c.ProxyCommandPrefix = nil, nil
	c.StartAll()
	proxy := c.StartProxy()
	if hasRack {
		proxy = c.StartProxyTo([]string{proxy.ClientAddress})
	}
	kv := pb.NewKVClient(proxy.NewClient().ActiveConnection())
	clusterID := testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t).Header.ClusterId
	return replica, func() error {
		_, err := kv.Put(metadata.AppendToOutgoingContext(ctx, outcome.ClusterIDMetadataKey, strconv.FormatUint(clusterID, 16)), &pb.PutRequest{Key: []byte("key")})
		return err
	}
}

func TestProxyWithoutSessionAcceptsWriteThatNamesItsCluster(t *testing.T) {
	t.Parallel()
	_, putKey := startSessionlessProxy(t, false)
	testutil.RequireNoError(t, putKey())
}
