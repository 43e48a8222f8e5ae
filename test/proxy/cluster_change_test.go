package proxy

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWaitingWriteDoesNotFollowProxyToOtherCluster(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	former := c.Replicas[0]
	kv := pb.NewKVClient(dialWithoutRetries(t, c.StartProxy().ClientAddress))
	putKey := func(key string, clusterID uint64) error {
		_, err := kv.Put(metadata.AppendToOutgoingContext(ctx, outcome.ClusterIDMetadataKey, strconv.FormatUint(clusterID, 16)), &pb.PutRequest{Key: []byte(key)})
		return err
	}
	formerID := testutil.RequireResult(kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")}))(t).Header.ClusterId
	former.Kill()
	result := make(chan error)
	other := cluster.New(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--listen-client", former.ClientAddress}})
	other.Replicas[0].ClientAddress = former.ClientAddress
	other.RestoreEmpty(formerID)
	go func() { result <- putKey("former", formerID) }()
	waitForTransmission()
	other.StartAll()
	err := <-result
	response := testutil.RequireResult(other.NewClient().Get(ctx, "former"))(t)
	if err == nil || response.Count != 0 {
		t.Fatalf("the put returned %v, and the other cluster has %d keys; expected an error and 0", err, response.Count)
	}
	testutil.WaitUntil(t, "a put for the other cluster succeeds", func() bool { return putKey("other", response.Header.ClusterId) == nil })
}

func TestReplicaRefusesJSONWriteForOtherCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	request := testutil.RequireResult(http.NewRequestWithContext(newContext(t), http.MethodPost, c.Replicas[0].GetURL("/v3/kv/put"), strings.NewReader(`{"key":"a2V5"}`)))(t)
	request.Header.Set("Grpc-Metadata-"+outcome.ClusterIDMetadataKey, "1234")
	response, err := c.NewHTTPClient().Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the status is %d, expected 503", response.StatusCode)
	}
}
