package watch

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// npm's etcd3 and etcd's grpc-proxy continue a watch after the header revision of its last response, `created` included.
func TestResumingAfterHeaderRevisionSkipsNoEvent(t *testing.T) {
	runDirectAndProxied(t, nil, func(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint) {
		client := endpoint.NewClient()
		nextRevision := putKey(t, client, "other", "") + 1
		var lastRevision int64
		for index := range 200 {
			lastRevision = putKey(t, client, fmt.Sprint(loadPrefix, index), strings.Repeat("v", 4<<10))
		}
		receiveResponse := func(stream pb.Watch_WatchClient) *pb.WatchResponse {
			response := testutil.RequireResult(stream.Recv())(t)
			for _, event := range response.Events {
				if event.Kv.ModRevision != nextRevision {
					t.Fatalf("received revision %d, expected %d", event.Kv.ModRevision, nextRevision)
				}
				nextRevision++
			}
			if response.Header.Revision != nextRevision-1 {
				t.Fatalf("header revision is %d, expected %d, the last delivered revision", response.Header.Revision, nextRevision-1)
			}
			return response
		}
		streamCount := 0
		for startRevision := nextRevision; startRevision <= lastRevision; streamCount++ {
			stream := testutil.RequireResult(pb.NewWatchClient(client.ActiveConnection()).Watch(newContext(t)))(t)
			create := &pb.WatchCreateRequest{Key: []byte(loadPrefix), RangeEnd: []byte("load0"), StartRevision: startRevision}
			testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
			receiveResponse(stream)
			startRevision = receiveResponse(stream).Header.Revision + 1
		}
		if streamCount < 2 {
			t.Fatal("one response had all events, so no watch resumed")
		}
	})
}
