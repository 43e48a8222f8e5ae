package proxy

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestRevokedViewReportsWriteAsApplied(t *testing.T) {
	t.Parallel()
	// The output budget is 16 MiB, of which views may retain half.
	const listMiB, overwrittenMiB = 20, 12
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
	putAndList := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("z")}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}}},
	}}
	const putAndListJSON = `{"success":[{"request_put":{"key":"eg=="}},{"request_range":{"key":"YQ==","range_end":"Yg=="}}]}`
	rackProxy := c.StartProxy()
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxyTo([]string{rackProxy.ClientAddress})} {
		conn := dialWithSmallWindow(t, endpoint.ClientAddress)
		txn := testutil.RequireResult(conn.NewStream(t.Context(), &grpc.StreamDesc{}, pb.KV_Txn_FullMethodName, grpc.MaxCallRecvMsgSize(2*listMiB<<20)))(t)
		testutil.RequireNoError(t, txn.SendMsg(putAndList))
		testutil.RequireResult(txn.Header())(t)
		revokeViews()
		if err := txn.RecvMsg(new(pb.TxnResponse)); status.Code(err) != codes.Unavailable || outcome.Classify(err) != outcome.Applied {
			t.Errorf("the gRPC transaction of %s returned %v, expected Unavailable for an applied write", endpoint.Name, err)
		}

		request := testutil.RequireResult(http.NewRequestWithContext(t.Context(), http.MethodPost, endpoint.GetURL("/v3/kv/txn"), strings.NewReader(putAndListJSON)))(t)
		response, err := c.NewHTTPClient().Do(request)
		testutil.RequireNoError(t, err)
		revokeViews()
		body, err := io.ReadAll(response.Body)
		if response.Body.Close(); err == nil || !bytes.Contains(body, []byte("the request was applied")) {
			t.Errorf("the JSON transaction of %s ends with %q and error %v, expected the error of an applied write", endpoint.Name, body[max(len(body)-200, 0):], err)
		}
	}
}
