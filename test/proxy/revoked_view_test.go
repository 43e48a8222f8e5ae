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
	// The output budget is 16 MiB, of which views may retain half.
	const listMiB, overwrittenMiB, expectedText = 20, 12, "retaining it exceeds the output memory limit"
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=256MiB"}})
	client, value := c.NewClient(), strings.Repeat("v", 1<<20)
	for index := range listMiB {
		testutil.RequireResult(client.Put(t.Context(), fmt.Sprint("a", index), value))(t)
	}
	revokeViews := func() {
		for range overwrittenMiB {
			testutil.RequireResult(client.Compact(t.Context(), testutil.RequireResult(client.Put(t.Context(), "a0", value))(t).Header.Revision))(t)
		}
	}
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		conn := dialWithSmallWindow(t, endpoint.ClientAddress)
		list := testutil.RequireResult(conn.NewStream(t.Context(), &grpc.StreamDesc{}, pb.KV_Range_FullMethodName, grpc.MaxCallRecvMsgSize(2*listMiB<<20)))(t)
		testutil.RequireNoError(t, list.SendMsg(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}))
		testutil.RequireResult(list.Header())(t)
		revokeViews()
		if err := list.RecvMsg(new(pb.RangeResponse)); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the gRPC list of %s returned %v, expected ResourceExhausted with %q", endpoint.Name, err, expectedText)
		}

		request := strings.NewReader(`{"key":"YQ==","range_end":"Yg=="}`)
		response, err := c.NewHTTPClient().Do(testutil.RequireResult(http.NewRequestWithContext(t.Context(), http.MethodPost, endpoint.GetURL("/v3/kv/range"), request))(t))
		testutil.RequireNoError(t, err)
		revokeViews()
		body, err := io.ReadAll(response.Body)
		if response.Body.Close(); err == nil || json.Valid(body) || !bytes.Contains(body, []byte(expectedText)) {
			t.Errorf("the JSON list of %s ends with %q and error %v, expected a truncated body with %q", endpoint.Name, body[max(len(body)-200, 0):], err, expectedText)
		}
	}
}
