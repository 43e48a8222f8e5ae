package upgrade

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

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
