package proxy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestRevokedViewEndsListWithErrorThatNamesLimit(t *testing.T) {
	t.Parallel()
	// The output budget is 32 MiB, of which views may retain half.
	const keyCount, overwriteCount, expectedText = 24, 32, "retaining it exceeds the output memory limit"
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=512MiB"}})
	host, _ := startTiers(c)
	client, ctx, value := c.NewClient(), newContext(t), strings.Repeat("v", 1<<20)
	for index := range keyCount {
		testutil.RequireResult(client.Put(ctx, fmt.Sprint("a", index), value))(t)
	}
	var lists []grpc.ClientStream
	var bodies []io.Reader
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, host} {
		list := testutil.RequireResult(dialWithSmallWindow(t, endpoint.ClientAddress).NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName,
			grpc.MaxCallRecvMsgSize(2*keyCount<<20)))(t)
		testutil.RequireNoError(t, list.SendMsg(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}))
		testutil.RequireResult(list.Header())(t)
		request := testutil.RequireResult(http.NewRequestWithContext(ctx, http.MethodPost, endpoint.GetURL("/v3/kv/range"), strings.NewReader(`{"key":"YQ==","range_end":"Yg=="}`)))(t)
		response, err := c.NewHTTPClient().Do(request)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		lists, bodies = append(lists, list), append(bodies, response.Body)
	}
	for range overwriteCount {
		testutil.RequireResult(client.Compact(ctx, testutil.RequireResult(client.Put(ctx, "a0", value))(t).Header.Revision))(t)
	}
	for index, list := range lists {
		if err := list.RecvMsg(new(pb.RangeResponse)); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("gRPC list %d returned %v, expected ResourceExhausted with %q", index, err, expectedText)
		}
		if body, err := io.ReadAll(bodies[index]); err == nil || json.Valid(body) || !bytes.Contains(body, []byte(expectedText)) {
			t.Errorf("JSON list %d ends with %q and error %v, expected a truncated body with %q", index, body[max(len(body)-200, 0):], err, expectedText)
		}
	}
}
