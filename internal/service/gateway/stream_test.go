package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/rpc"
)

const testBudgetBytes = 24 << 20

// streamFixture is a gateway whose streams answer each request with fixed responses.
type streamFixture struct {
	t            *testing.T
	address      string
	budget       *budget.Budget
	requestCount atomic.Int64
}

type fixedReceiver struct {
	fixture   *streamFixture
	stream    rpc.ServerStream
	responses [][]byte
}

func (r *fixedReceiver) HandleMessage(flushQueue *rpc.FlushQueue, _ []byte) {
	for _, response := range r.responses {
		r.stream.SendPart(flushQueue, 0, response)
	}
	r.fixture.requestCount.Add(1)
}
func (*fixedReceiver) HandleHalfClose(*rpc.FlushQueue)    {}
func (*fixedReceiver) HandleWritable(*rpc.FlushQueue)     {}
func (*fixedReceiver) HandleClose(*rpc.FlushQueue, error) {}

// partsReceiver sends its responses in parts, as a watch does.
type partsReceiver struct{ fixedReceiver }

func (r *partsReceiver) HandleMessage(flushQueue *rpc.FlushQueue, _ []byte) {
	for _, response := range r.responses {
		for len(response) > 0 {
			byteCount := min(len(response), segmentBytes)
			r.stream.SendPart(flushQueue, len(response)-byteCount, response[:byteCount])
			response = response[byteCount:]
		}
	}
	r.fixture.requestCount.Add(1)
}

// startStreamFixture answers each request with responseCount values of valueBytes.
func startStreamFixture(t *testing.T, responseCount, valueBytes int) *streamFixture {
	f := &streamFixture{t: t, budget: budget.New(testBudgetBytes)}
	keyValue := &mvccpb.KeyValue{Key: []byte("key"), Value: make([]byte, valueBytes)}
	repeatResponse := func(response proto.Message) (responses [][]byte) {
		for encoded := testutil.RequireResult(proto.Marshal(response))(t); len(responses) < responseCount; {
			responses = append(responses, encoded)
		}
		return responses
	}
	router, mux := rpc.NewRouter(), http.NewServeMux()
	events, leaders := repeatResponse(&etcdserverpb.WatchResponse{Events: []*mvccpb.Event{{Kv: keyValue}}}), repeatResponse(&v3electionpb.LeaderResponse{Kv: keyValue})
	router.HandleStream(etcdserverpb.Watch_Watch_FullMethodName, func(_ *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
		return &partsReceiver{fixedReceiver{f, stream, events}}
	})
	router.HandleStream(v3electionpb.Election_Observe_FullMethodName, func(_ *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
		return &fixedReceiver{f, stream, leaders}
	})
	router.HandleStream(etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, func(_ *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
		return &fixedReceiver{fixture: f, stream: stream}
	})
	for _, method := range []string{etcdserverpb.KV_Put_FullMethodName, etcdserverpb.KV_Txn_FullMethodName} {
		router.HandleUnary(method, func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) { call.Reply(flushQueue, nil) })
	}
	// A Lock call waits until its client leaves.
	router.HandleUnary(v3lockpb.Lock_Lock_FullMethodName, func(*rpc.FlushQueue, rpc.Call, []byte) { f.requestCount.Add(1) })
	Register(mux, grpcbridge.NewLocalConn(router), f.budget, 2, nil)
	server := httptest.NewUnstartedServer(mux)
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		testutil.RequireNoError(t, conn.(*net.TCPConn).SetWriteBuffer(64<<10))
		return rpc.WithCallInfo(ctx, rpc.NewCallInfo(nil, nil))
	}
	server.Start()
	t.Cleanup(func() {
		server.Close()
		testutil.WaitUntil(t, "the budget is released", func() bool { return f.budget.GetReservedBytes() == 0 })
	})
	f.address = server.Listener.Addr().String()
	return f
}

// sendRequest uses the chunked encoding, and leaves the body open, if isChunked.
func (f *streamFixture) sendRequest(path, body string, isChunked bool, headers ...string) net.Conn {
	conn := testutil.RequireResult(new(net.Dialer).DialContext(f.t.Context(), "tcp", f.address))(f.t)
	f.t.Cleanup(func() { _ = conn.Close() })
	testutil.RequireNoError(f.t, conn.SetDeadline(time.Now().Add(testutil.Timeout)))
	framing := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)
	if isChunked {
		framing = fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(body), body)
	}
	// The server may refuse the request before it has read it.
	go func() {
		_, _ = io.WriteString(conn, "POST "+path+" HTTP/1.1\r\nHost: localhost\r\n"+strings.Join(headers, "")+framing)
	}()
	return conn
}

func (f *streamFixture) requireResponse(conn net.Conn, expectedStatus int, expectedText string) {
	f.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testutil.RequireNoError(f.t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
		f.t.Errorf("the response has status %d and the body %.200q, expected %d and %q", response.StatusCode, body, expectedStatus, expectedText)
	}
}

func TestInvalidRequestsGetTheirReason(t *testing.T) {
	t.Parallel()
	f := startStreamFixture(t, 0, 0)
	manyObjects := `{"compare":[` + strings.Repeat("{},", 100_000) + "{}]}"
	f.requireResponse(f.sendRequest("/v3/kv/txn", manyObjects, false), http.StatusBadRequest, "100002 objects")
	f.requireResponse(f.sendRequest("/v3/watch", manyObjects, true), http.StatusBadRequest, "100002 objects")
	f.requireResponse(f.sendRequest("/v3/lease/keepalive", `{"ID":6.68191396216e+18}`, true), http.StatusBadRequest, "omits digits")
	f.requireResponse(f.sendRequest("/v3/watch", "{}", false, "Grpc-Timeout: 30s\r\n"), http.StatusBadRequest, "grpc-timeout")
}

func TestChunkedStreamReservesEachLargeRequest(t *testing.T) {
	t.Parallel()
	f := startStreamFixture(t, 0, 0)
	// The body exceeds the limit of one request. Those with many objects make the reader replace its decoder.
	const groupCount = 5
	group := `{"ID":1` + strings.Repeat(" ", 2<<20) + "}" + strings.Repeat(`{"unknown":[`+strings.Repeat("{},", 1100)+`{}]}{"ID":2}`, 3)
	conn := f.sendRequest("/v3/lease/keepalive", strings.Repeat(group, groupCount), true)
	testutil.WaitUntil(t, "all requests have arrived, and hold no memory", func() bool {
		return f.requestCount.Load() == 7*groupCount && f.budget.GetReservedBytes() == 0
	})
	incomplete := `{"ID":1` + strings.Repeat(" ", 100<<10)
	testutil.RequireResult(fmt.Fprintf(conn, "%x\r\n%s\r\n", len(incomplete), incomplete))(t)
	testutil.WaitUntil(t, "the incomplete request is reserved", func() bool { return f.budget.GetReservedBytes() > len(incomplete) })
}

func TestOpenWatchDoesNotHoldMemoryOfItsBody(t *testing.T) {
	t.Parallel()
	f := startStreamFixture(t, 0, 0)
	f.sendRequest("/v3/watch", "{}"+strings.Repeat(" ", 1<<20), false)
	testutil.WaitUntil(t, "the request has arrived, and holds no memory", func() bool { return f.requestCount.Load() == 1 && f.budget.GetReservedBytes() == 0 })
}

func TestStalledStreamsLeaveBudgetToOtherCalls(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/v3/watch", "/v3/election/observe"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			const streamCount = 30
			f := startStreamFixture(t, 3, 500<<10)
			for range streamCount {
				conn := f.sendRequest(path, "{}", false)
				testutil.RequireResult(conn.Read(make([]byte, 1)))(t)
			}
			if reservedBytes := f.budget.GetReservedBytes(); reservedBytes == 0 || reservedBytes > testBudgetBytes/4 {
				t.Errorf("the stalled streams hold %d bytes, expected 1 to %d", reservedBytes, testBudgetBytes/4)
			}
			f.requireResponse(f.sendRequest("/v3/kv/put", `{"value":"`+strings.Repeat("A", 1<<20)+`"}`, false), http.StatusOK, "{}")
		})
	}
}

func TestLargestValueIsOneChunkUnderSmallBudget(t *testing.T) {
	t.Parallel()
	const valueBytes = 3 << 19
	reader := bufio.NewReader(startStreamFixture(t, 1, valueBytes).sendRequest("/v3/watch", "{}", false))
	for testutil.RequireResult(reader.ReadString('\n'))(t) != "\r\n" {
		continue
	}
	sizeLine := strings.TrimSpace(testutil.RequireResult(reader.ReadString('\n'))(t))
	chunk := make([]byte, testutil.RequireResult(strconv.ParseInt(sizeLine, 16, 32))(t))
	if testutil.RequireResult(io.ReadFull(reader, chunk))(t); !strings.HasSuffix(string(chunk), "}\n") {
		t.Errorf("the first chunk has %d bytes, and is not the whole document", len(chunk))
	}
}

func TestWaitingChunkedCallHoldsMemoryOfItsOwnLength(t *testing.T) {
	t.Parallel()
	body := "{}" + strings.Repeat(" ", maxSmallBodyBytes)
	for path, maxBytes := range map[string]int{"/v3/lock/lock": len(body) * memoryPerBodyByte, "/v3/election/observe": 0} {
		f := startStreamFixture(t, 0, 0)
		conn := testutil.RequireResult(new(net.Dialer).DialContext(t.Context(), "tcp", f.address))(t)
		t.Cleanup(func() { _ = conn.Close() })
		testutil.RequireResult(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", path, len(body), body))(t)
		testutil.WaitUntil(t, fmt.Sprintf("%s waits, and holds at most %d bytes", path, maxBytes), func() bool {
			return f.requestCount.Load() == 1 && f.budget.GetReservedBytes() <= maxBytes
		})
	}
}
