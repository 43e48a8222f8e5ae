package driver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"quorate/internal/transport/rpc"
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
	dialer  *dialer
	baseURL string
	pool    *http.Transport
	ctx     context.Context
	cancel  context.CancelFunc
}

func newJSONTransport(dialer *dialer, address string) *jsonTransport {
	scheme := "http://"
	if dialer.tlsConfig != nil {
		scheme = "https://"
	}
	ctx, cancel := context.WithCancel(context.Background())
	pool := &http.Transport{TLSClientConfig: dialer.tlsConfig, MaxIdleConnsPerHost: math.MaxInt, DisableCompression: true}
	return &jsonTransport{dialer: dialer, baseURL: scheme + address, pool: pool, ctx: ctx, cancel: cancel}
}

func (t *jsonTransport) sendCall(_ *rpc.FlushQueue, call *Call) {
	go func() {
		response, err := t.postRequest(call.method, call.Request)
		deliverResponse(call, response, err)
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
	httpRequest, err := http.NewRequestWithContext(t.ctx, http.MethodPost, t.baseURL+route.path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if token := t.dialer.credentials.Load().caller.Token; token != "" {
		httpRequest.Header.Set("Authorization", token)
	}
	httpResponse, err := t.pool.RoundTrip(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return nil, err
	}
	if httpResponse.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("POST %s: %s: %s", route.path, httpResponse.Status, body)
	}
	if err := protojson.Unmarshal(body, response); err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

func (t *jsonTransport) openStream(*rpc.FlushQueue, Method, rpc.Receiver) rpc.ClientStream {
	panic("workloads with streams must reject the JSON client")
}

func (t *jsonTransport) getDone() <-chan struct{} { return nil }

func (t *jsonTransport) closeConnection() {
	t.cancel()
	t.pool.CloseIdleConnections()
}
