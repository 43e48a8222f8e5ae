package clients

import (
	"strconv"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"quorate/client"
	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestServersRefuseCallForOtherCluster(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"native", "grpc-go"} {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--transport", transport}})
		for _, stock := range []*clientv3.Client{c.NewClient(), c.StartProxy().NewClient()} {
			ctx, kv := testutil.NewContext(t), etcdserverpb.NewKVClient(stock.ActiveConnection())
			clusterID := testutil.RequireResult(stock.Get(ctx, "key"))(t).Header.ClusterId
			putKey := func(key, expectedID string) error {
				_, err := kv.Put(metadata.AppendToOutgoingContext(ctx, outcome.ClusterIDMetadataKey, expectedID), &etcdserverpb.PutRequest{Key: []byte(key)})
				return err
			}
			testutil.RequireNoError(t, putKey("own", strconv.FormatUint(clusterID, 16)))
			for _, expectedID := range []string{strconv.FormatUint(clusterID+1, 16), "not-hexadecimal"} {
				if err := putKey("foreign", expectedID); !outcome.IsOtherCluster(err) || outcome.Classify(err) != outcome.NotExecuted {
					t.Fatalf("error of a put for cluster %s is %v, expected a refusal", expectedID, err)
				}
			}
			requireKeyCount(t, ctx, stock, "foreign", 0)
		}
	}
}

// The proxy keeps the connection of the idle client while it moves to the other cluster.
func TestBoundWriteDoesNotFollowProxyToOtherCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.StartProxy().ClientAddress)
	formerID := testutil.RequireResult(f.store.Get(f.ctx, "key"))(t).Header.ClusterId
	boundCtx := f.store.BindToCluster(f.ctx)
	c.Replicas[0].Kill()
	startOtherCluster(t, c.Replicas[0], formerID)
	testutil.WaitUntil(t, "the proxy uses the other cluster", func() bool {
		response, err := f.stock.Get(f.ctx, "key")
		return err == nil && response.Header.ClusterId != formerID
	})
	_, err := f.store.Put(boundCtx, "bound", "")
	requireKeyCount(t, f.ctx, f.stock, "bound", 0)
	requireErrorIs(t, err, client.ErrClusterChanged)
}
