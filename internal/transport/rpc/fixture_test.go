package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/reactor/reactortest"
	. "quorate/internal/transport/rpc"
)

const testTimeout = testutil.Timeout

// testService holds the handlers that most tests call.
type testService struct {
	router *Router
	// heldCalls receives the calls of /test/Hold, which the test completes.
	heldCalls chan Call
	// streams receives the streams of /test/Stream.
	streams      chan *echoReceiver
	replyCount   atomic.Int64
	floodedBytes atomic.Int64
}

// encodeSize builds the request of /test/Generate and /test/Flood.
func encodeSize(byteCount int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(byteCount)) }

// payloadSource has no period, so that a misplaced fragment changes a payload.
var payloadSource = func() []byte {
	source := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	return source
}()

func makePayload(byteCount int) []byte { return payloadSource[byteCount%1000:][:byteCount:byteCount] }

func makeDetailedError(message string) error {
	detailed, err := status.New(codes.FailedPrecondition, message).WithDetails(wrapperspb.String("detail"))
	if err != nil {
		panic(err)
	}
	return detailed.Err()
}

func formatMetadata(info CallInfo) string {
	var pairs []string
	info.VisitMetadata(func(key, value string) { pairs = append(pairs, fmt.Sprintf("%s=%q", key, value)) })
	slices.Sort(pairs)
	return strings.Join(pairs, ",")
}

func newTestService() *testService {
	service := &testService{router: NewRouter(), heldCalls: make(chan Call, 1024), streams: make(chan *echoReceiver, 1024)}
	router := service.router
	router.HandleUnary("/test/Echo", func(flushQueue *FlushQueue, call Call, request []byte) { call.Reply(flushQueue, request) })
	router.HandleUnary("/test/AsyncEcho", func(_ *FlushQueue, call Call, request []byte) {
		response := bytes.Clone(request)
		go runAndFlush(func(flushQueue *FlushQueue) { call.Reply(flushQueue, response) })
	})
	router.HandleUnary("/test/Generate", func(flushQueue *FlushQueue, call Call, request []byte) {
		service.replyCount.Add(1)
		call.Reply(flushQueue, make([]byte, binary.BigEndian.Uint32(request)))
	})
	router.HandleUnary("/test/Fail", func(flushQueue *FlushQueue, call Call, request []byte) {
		call.Fail(flushQueue, status.Error(codes.NotFound, string(request)))
	})
	router.HandleUnary("/test/FailWithDetails", func(flushQueue *FlushQueue, call Call, request []byte) {
		call.Fail(flushQueue, makeDetailedError(string(request)))
	})
	router.HandleUnary("/test/Metadata", func(flushQueue *FlushQueue, call Call, _ []byte) {
		call.Reply(flushQueue, []byte(formatMetadata(call)))
	})
	router.HandleUnary("/test/Hold", func(_ *FlushQueue, call Call, _ []byte) { service.heldCalls <- call })
	router.HandleStream("/test/Stream", func(_ *FlushQueue, stream ServerStream) Receiver {
		receiver := &echoReceiver{stream: stream, closeErrors: make(chan error, 1)}
		select {
		case service.streams <- receiver:
		default:
		}
		return receiver
	})
	router.HandleStream("/test/Flood", func(_ *FlushQueue, stream ServerStream) Receiver {
		return &floodReceiver{stream: stream, service: service}
	})
	return service
}

func runAndFlush(operation func(flushQueue *FlushQueue)) {
	var flushQueue FlushQueue
	operation(&flushQueue)
	flushQueue.Flush()
}

// echoReceiver returns each message in two parts, and ends with OK after the client's last.
type echoReceiver struct {
	stream      ServerStream
	closeErrors chan error
}

func (r *echoReceiver) HandleMessage(flushQueue *FlushQueue, message []byte) {
	r.stream.Send(flushQueue, message[:len(message)/2], message[len(message)/2:])
}
func (r *echoReceiver) HandleHalfClose(flushQueue *FlushQueue) { r.stream.Finish(flushQueue, nil) }
func (r *echoReceiver) HandleWritable(*FlushQueue)             {}
func (r *echoReceiver) HandleClose(_ *FlushQueue, err error)   { r.closeErrors <- err }

const floodMessageBytes = 1000

// floodReceiver sends the requested number of sequence-numbered messages, as fast as IsWritable allows.
type floodReceiver struct {
	stream  ServerStream
	service *testService

	mutex                   sync.Mutex
	sentCount, messageCount uint32
}

func (r *floodReceiver) HandleMessage(flushQueue *FlushQueue, message []byte) {
	r.mutex.Lock()
	r.messageCount = binary.BigEndian.Uint32(message)
	r.mutex.Unlock()
	r.HandleWritable(flushQueue)
}

func (r *floodReceiver) HandleWritable(flushQueue *FlushQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; r.sentCount < r.messageCount && r.stream.IsWritable(); r.sentCount++ {
		r.stream.Send(flushQueue, encodeSize(int(r.sentCount)), make([]byte, floodMessageBytes-4))
		r.service.floodedBytes.Add(floodMessageBytes)
	}
	if r.sentCount == r.messageCount {
		r.stream.Finish(flushQueue, nil)
	}
}
func (r *floodReceiver) HandleHalfClose(*FlushQueue)    {}
func (r *floodReceiver) HandleClose(*FlushQueue, error) {}

// getTestTLSConfigs returns a server's and a client's configuration for 127.0.0.1.
var getTestTLSConfigs = sync.OnceValues(func() (*tls.Config, *tls.Config) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return &tls.Config{Certificates: server.TLS.Certificates}, &tls.Config{RootCAs: roots}
})

type testServer struct {
	*testService
	server    *listener.Server
	address   string
	clientTLS *tls.Config
}

func startTestServer(t testing.TB, options listener.Options) *testServer {
	t.Helper()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	return serveTestService(t, newTestService(), socket, options)
}

func serveTestService(t testing.TB, service *testService, socket net.Listener, options listener.Options) *testServer {
	options.Pollers = reactortest.StartGroup(t)
	server := &testServer{testService: service, server: listener.NewServer(service.router, options), address: socket.Addr().String()}
	if options.TLSConfig != nil {
		_, server.clientTLS = getTestTLSConfigs()
	}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.server.Serve(socket) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = server.server.Shutdown(ctx)
		testutil.RequireNoError(t, receiveValue(t, serveErrors))
		testutil.WaitUntil(t, "the input budget is released", func() bool { return server.server.GetRPCServer().GetBufferedInputBytes() == 0 })
	})
	return server
}

// forEachNativeServer runs test with and without TLS.
func forEachNativeServer(t *testing.T, options listener.Options, test func(t *testing.T, server *testServer)) {
	runWithAndWithoutTLS(t, "native", options, startTestServer, test)
}

// forEachServer also runs test against the server of grpc-go.
func forEachServer(t *testing.T, options listener.Options, test func(t *testing.T, server *testServer)) {
	forEachNativeServer(t, options, test)
	runWithAndWithoutTLS(t, "grpc-go", options, startReferenceServer, test)
}

func runWithAndWithoutTLS(t *testing.T, name string, options listener.Options, startServer func(testing.TB, listener.Options) *testServer, test func(*testing.T, *testServer)) {
	serverTLS, _ := getTestTLSConfigs()
	for _, options.TLSConfig = range []*tls.Config{nil, serverTLS} {
		t.Run(fmt.Sprintf("%s,TLS=%t", name, options.TLSConfig != nil), func(t *testing.T) { test(t, startServer(t, options)) })
	}
}

func (s *testServer) dialNative(t testing.TB, options ClientOptions) *ClientConn {
	t.Helper()
	options.TLSConfig, options.Poller = s.clientTLS, reactortest.StartGroup(t).SelectPoller()
	conn, err := Dial(newTestContext(t), s.address, options)
	testutil.RequireNoError(t, err)
	t.Cleanup(conn.Close)
	return conn
}

func (s *testServer) dialGRPCGo(t testing.TB) *grpc.ClientConn {
	t.Helper()
	transportCredentials := insecure.NewCredentials()
	if s.clientTLS != nil {
		transportCredentials = credentials.NewTLS(s.clientTLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+s.address, grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(grpcbridge.RawCodec{}), grpc.MaxCallRecvMsgSize(1<<30)))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

type callResult struct {
	response []byte
	err      error
}

func startCall(conn *ClientConn, method *Method, request []byte) <-chan callResult {
	results := make(chan callResult, 1)
	runAndFlush(func(flushQueue *FlushQueue) {
		conn.Call(flushQueue, method, request, responseHandlerFunc(func(_ *FlushQueue, response []byte, err error) {
			results <- callResult{bytes.Clone(response), err}
		}))
	})
	return results
}

// queueReceiver lets a test read a client stream with blocking calls.
type queueReceiver struct{ *MessageQueue }

func (r queueReceiver) HandleMessage(flushQueue *FlushQueue, message []byte) {
	r.PushMessage(flushQueue, bytes.Clone(message))
}
func (r queueReceiver) HandleHalfClose(*FlushQueue)          {}
func (r queueReceiver) HandleWritable(*FlushQueue)           {}
func (r queueReceiver) HandleClose(_ *FlushQueue, err error) { r.CloseQueue(err) }

// openTestStream returns a stream that pauses while its unread messages fill the queue.
func openTestStream(conn *ClientConn, method *Method) (stream ClientStream, responses *MessageQueue) {
	opened := make(chan struct{})
	defer close(opened)
	responses = NewMessageQueue(func(flushQueue *FlushQueue, isFull bool) {
		<-opened
		stream.SetReceivePaused(flushQueue, isFull)
	})
	runAndFlush(func(flushQueue *FlushQueue) { stream = conn.OpenStream(flushQueue, method, queueReceiver{responses}) })
	return stream, responses
}

var newTestContext = testutil.NewContext

func receiveValue[Value any](t testing.TB, values <-chan Value) Value {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value was received within %v", testTimeout)
		panic("unreachable")
	}
}

func requireCode(t testing.TB, err error, expected codes.Code) {
	t.Helper()
	if status.Code(err) != expected {
		t.Fatalf("error is %v, expected code %v", err, expected)
	}
}

func requireBytes(t testing.TB, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("message is %.60q (%d bytes), expected %.60q (%d bytes)", actual, len(actual), expected, len(expected))
	}
}

// responseHandlerFunc adapts a function to a ResponseHandler.
type responseHandlerFunc func(flushQueue *FlushQueue, response []byte, err error)

func (f responseHandlerFunc) HandleResponse(flushQueue *FlushQueue, response []byte, err error) {
	f(flushQueue, response, err)
}
