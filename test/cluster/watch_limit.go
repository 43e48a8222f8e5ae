package cluster

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
)

// FillWatchLimit creates watches until the server of client refuses one. They last until the test ends.
func FillWatchLimit(t testing.TB, client *clientv3.Client) {
	t.Helper()
	stream := testutil.RequireResult(pb.NewWatchClient(client.ActiveConnection()).Watch(t.Context()))(t)
	creation := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}
	for isRefused := false; !isRefused; {
		const batchSize = 512
		for range batchSize {
			testutil.RequireNoError(t, stream.Send(creation))
		}
		for range batchSize {
			isRefused = testutil.RequireResult(stream.Recv())(t).Canceled
		}
	}
}
