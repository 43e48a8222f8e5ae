package driver

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"quorate/internal/rpc"
)

var jsonRoutes = map[Method]struct {
	path              string
	request, response proto.Message
}{
	Range: {"/v3/kv/range", &etcdserverpb.RangeRequest{}, &etcdserverpb.RangeResponse{}},
	Put:   {"/v3/kv/put", &etcdserverpb.PutRequest{}, &etcdserverpb.PutResponse{}},
	Txn:   {"/v3/kv/txn", &etcdserverpb.TxnRequest{}, &etcdserverpb.TxnResponse{}},
}

// jsonTransport translates the calls in jsonRoutes. HTTP/1.1 needs one connection per concurrent call.
type jsonTransport struct {
	dialer *dialer
	pool   *httpPool
	cancel context.CancelFunc
}

func newJSONTransport(dialer *dialer, address string) *jsonTransport {
	ctx, cancel := context.WithCancel(context.Background())
	return &jsonTransport{dialer: dialer, pool: &httpPool{address: address, tlsConfig: dialer.options.TLSConfig, ctx: ctx}, cancel: cancel}
}

func (t *jsonTransport) sendCall(_ *rpc.Batch, method Method, request []byte, handler rpc.ResponseHandler) {
	go func() {
		response, err := t.postRequest(method, request)
		deliverResponse(handler, response, err)
	}()
}

func (t *jsonTransport) postRequest(method Method, encodedRequest []byte) ([]byte, error) {
	route := jsonRoutes[method]
	request, response := route.request.ProtoReflect().New().Interface(), route.response.ProtoReflect().New().Interface()
	if err := proto.Unmarshal(encodedRequest, request); err != nil {
		return nil, err
	}
	body, err := protojson.Marshal(request)
	if err != nil {
		return nil, err
	}
	if body, err = t.pool.postJSON(route.path, t.dialer.credentials.Load().token, body); err != nil {
		return nil, err
	}
	if err := protojson.Unmarshal(body, response); err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

func (t *jsonTransport) openStream(*rpc.Batch, Method, rpc.Receiver) rpc.ClientStream {
	panic("workloads with streams must reject the JSON client")
}

func (t *jsonTransport) getDone() <-chan struct{} { return nil }

func (t *jsonTransport) closeConnection() { t.cancel() }
