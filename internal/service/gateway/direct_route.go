package gateway

import (
	"context"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// directRoute is a frequent unary method that bypasses the generated mux, whose
// route matching and header translation cost more than the call (journal/single-operations.md).
type directRoute struct {
	method            string
	request, response proto.Message
}

const rangePath = "/v3/kv/range"

var directRoutes = map[string]directRoute{
	rangePath:            {etcdserverpb.KV_Range_FullMethodName, &etcdserverpb.RangeRequest{}, &etcdserverpb.RangeResponse{}},
	"/v3/kv/put":         {etcdserverpb.KV_Put_FullMethodName, &etcdserverpb.PutRequest{}, &etcdserverpb.PutResponse{}},
	"/v3/kv/deleterange": {etcdserverpb.KV_DeleteRange_FullMethodName, &etcdserverpb.DeleteRangeRequest{}, &etcdserverpb.DeleteRangeResponse{}},
	"/v3/kv/txn":         {etcdserverpb.KV_Txn_FullMethodName, &etcdserverpb.TxnRequest{}, &etcdserverpb.TxnResponse{}},
}

// serveDirectly answers a plain request of directRoutes. For any other, including one with an
// invalid body or with gRPC metadata in its headers, it does nothing and returns false.
func (a *jsonAPI) serveDirectly(ctx context.Context, writer *messageWriter, request *http.Request, path string, body []byte) bool {
	route, hasRoute := directRoutes[path]
	if !hasRoute || request.Method != http.MethodPost {
		return false
	}
	for name := range request.Header {
		if strings.HasPrefix(name, "Grpc-") {
			return false
		}
	}
	message := route.request.ProtoReflect().New().Interface()
	if marshaler.decodeMessage(body, message) != nil {
		return false
	}
	if err := a.conn.ClientConnInterface.Invoke(ctx, route.method, message, a.conn.newReceiver(ctx, route.response)); err != nil {
		runtime.HTTPError(runtime.NewServerMetadataContext(ctx, runtime.ServerMetadata{}), a.mux, marshaler, writer, request, err)
	}
	return true
}
