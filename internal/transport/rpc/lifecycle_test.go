package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/reactor"
	. "quorate/internal/transport/rpc"
)

func TestCancellationReachesReceiver(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		stream, responses := openTestStream(server.dialNative(t, ClientOptions{}), NewMethod("/test/Stream"))
		receiver := receiveValue(t, server.streams)
		runAndFlush(stream.Cancel)
		requireCode(t, receiveValue(t, receiver.closeErrors), codes.Canceled)
		_, err := responses.PopMessage(newTestContext(t))
		requireCode(t, err, codes.Canceled)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err = server.dialGRPCGo(t).NewStream(ctx, bidirectionalStream, "/test/Stream")
		testutil.RequireNoError(t, err)
		receiver = receiveValue(t, server.streams)
		cancel()
		requireCode(t, receiveValue(t, receiver.closeErrors), codes.Canceled)
	})
}

func TestDeadlineEndsCallAndLateReplyIsIgnored(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		conn := server.dialNative(t, ClientOptions{})
		results := startCall(conn, NewMethod("/test/Hold").WithTimeout(300*time.Millisecond), nil)
		requireCode(t, receiveValue(t, results).err, codes.DeadlineExceeded)
		for len(server.heldCalls) > 0 {
			runAndFlush(func(flushQueue *FlushQueue) { (<-server.heldCalls).Reply(flushQueue, []byte("late")) })
		}
		response, err := conn.CallAndWait(newTestContext(t), NewMethod("/test/Echo"), []byte("next"))
		testutil.RequireNoError(t, err)
		requireBytes(t, response, []byte("next"))
	})
}

func TestShutdownCompletesUnaryCallsAndEndsStreams(t *testing.T) {
	forEachNativeServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		conn := server.dialNative(t, ClientOptions{})
		results := startCall(conn, NewMethod("/test/Hold"), nil)
		heldCall := receiveValue(t, server.heldCalls)
		stream, err := server.dialGRPCGo(t).NewStream(newTestContext(t), bidirectionalStream, "/test/Stream")
		testutil.RequireNoError(t, err)
		receiver := receiveValue(t, server.streams)

		shutdownErrors := make(chan error, 1)
		go func() { shutdownErrors <- server.server.Shutdown(newTestContext(t)) }()
		requireCode(t, stream.RecvMsg(new([]byte)), codes.Unavailable)
		requireCode(t, receiveValue(t, receiver.closeErrors), codes.Unavailable)
		receiveValue(t, conn.Done())
		if err := receiveValue(t, startCall(conn, NewMethod("/test/Echo"), nil)).err; !errors.Is(err, ErrNotProcessed) {
			t.Fatalf("call after GOAWAY returned %v, expected ErrNotProcessed", err)
		}
		runAndFlush(func(flushQueue *FlushQueue) { heldCall.Reply(flushQueue, makePayload(2<<20)) })
		result := receiveValue(t, results)
		testutil.RequireNoError(t, result.err)
		requireBytes(t, result.response, makePayload(2<<20))
		testutil.RequireNoError(t, receiveValue(t, shutdownErrors))
	})
}

func TestShutdownTimeoutClosesConnections(t *testing.T) {
	forEachNativeServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		results := startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Hold"), nil)
		heldCall := receiveValue(t, server.heldCalls)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		if err := server.server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Shutdown returned %v, expected context.DeadlineExceeded", err)
		}
		err := receiveValue(t, results).err
		if requireCode(t, err, codes.Unavailable); errors.Is(err, ErrNotProcessed) {
			t.Fatal("a started call was reported as not processed")
		}
		runAndFlush(func(flushQueue *FlushQueue) { heldCall.Reply(flushQueue, nil) })
	})
}

func TestCloseEndsEveryCallExactlyOnce(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	for range 20 {
		conn := server.dialNative(t, ClientOptions{})
		var allResults []<-chan callResult
		for index := range 100 {
			if index == 50 {
				go conn.Close()
			}
			allResults = append(allResults, startCall(conn, NewMethod("/test/AsyncEcho"), makePayload(index*500)))
		}
		for _, results := range allResults {
			if err := receiveValue(t, results).err; err != nil {
				requireCode(t, err, codes.Unavailable)
			}
		}
		receiveValue(t, conn.Done())
		for index, results := range allResults {
			if len(results) > 0 {
				t.Fatalf("call %d completed twice", index)
			}
		}
	}
}

func TestHTTPSharesThePort(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, request.Proto, " ", request.TLS != nil)
	})
	forEachNativeServer(t, listener.Options{HTTPHandler: handler}, func(t *testing.T, server *testServer) {
		transport := &http.Transport{TLSClientConfig: server.clientTLS.Clone(), ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		scheme := map[bool]string{false: "http://", true: "https://"}[server.clientTLS != nil]
		response, err := (&http.Client{Transport: transport}).Post(scheme+server.address, "text/plain", nil)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		testutil.RequireNoError(t, err)
		requireBytes(t, body, []byte(map[bool]string{false: "HTTP/1.1 false", true: "HTTP/2.0 true"}[server.clientTLS != nil]))
	})
}

func TestClientThatOffersBothProtocolsReachesGRPCAndHTTP(t *testing.T) {
	serverTLS, clientTLS := getTestTLSConfigs()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.Proto) })
	server := startTestServer(t, listener.Options{TLSConfig: serverTLS, HTTPHandler: handler})
	message := encodeMessage([]byte("request"))
	postMessage := func(transport *http.Transport, contentType string) []byte {
		t.Cleanup(transport.CloseIdleConnections)
		response, err := (&http.Client{Transport: transport}).Post("https://"+server.address+"/test/Echo", contentType, bytes.NewReader(message))
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		testutil.RequireNoError(t, err)
		return body
	}
	transport := &http.Transport{TLSClientConfig: clientTLS.Clone(), ForceAttemptHTTP2: true}
	requireBytes(t, postMessage(transport, GRPCContentType), message)
	requireBytes(t, postMessage(transport, "application/json"), []byte("HTTP/2.0"))
	http1Config := clientTLS.Clone()
	http1Config.NextProtos = []string{"http/1.1"}
	requireBytes(t, postMessage(&http.Transport{TLSClientConfig: http1Config}, "application/json"), []byte("HTTP/1.1"))
}

// etcd's Go client repeats a write after Canceled or DeadlineExceeded while its own context is live.
func TestDispatchedCallNeverFailsWithContextCode(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		for _, cause := range []error{context.Canceled, context.DeadlineExceeded, ErrCanceled, ErrDeadlineExceeded} {
			results := startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Hold"), nil)
			runAndFlush(func(flushQueue *FlushQueue) { receiveValue(t, server.heldCalls).Fail(flushQueue, cause) })
			requireCode(t, receiveValue(t, results).err, codes.Unavailable)
		}
	})
}

func TestSilentConnectionIsClosedAfterHandshakeTimeout(t *testing.T) {
	forEachNativeServer(t, listener.Options{HandshakeTimeout: 20 * time.Millisecond}, func(t *testing.T, server *testServer) {
		if _, err := dialSocket(t, server.address).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("read returned %v, expected io.EOF", err)
		}
	})
}

func TestUnixSocketServesCalls(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rpc.sock")
	socket, err := net.Listen("unix", path)
	testutil.RequireNoError(t, err)
	server := serveTestService(t, newTestService(), socket, listener.Options{})
	server.address = "unix://" + path
	forEachClient(t, server, checkUnaryOutcomes)
}

func TestOwnPollerRunsCallbacksWithoutAllocation(t *testing.T) {
	poller, err := reactor.NewPoller()
	testutil.RequireNoError(t, err)
	conn, err := Dial(newTestContext(t), startTestServer(t, listener.Options{}).address, ClientOptions{Poller: poller})
	testutil.RequireNoError(t, err)
	var flushQueue FlushQueue
	var isCompleted bool
	var callErr error
	handler := responseHandlerFunc(func(_ *FlushQueue, _ []byte, err error) { isCompleted, callErr = true, err })
	method, request := NewMethod("/test/Echo", "token", "value").WithTimeout(testTimeout), makePayload(100)
	allocationCount := testing.AllocsPerRun(500, func() {
		isCompleted = false
		conn.Call(&flushQueue, method, request, handler)
		for flushQueue.Flush(); !isCompleted; {
			poller.Poll(&flushQueue, time.Second)
		}
		testutil.RequireNoError(t, callErr)
	})
	// The race detector makes sync.Pool discard items at random.
	if allocationCount > 0 && !isRaceBuild() {
		t.Errorf("client and server allocate %v times per call, expected 0", allocationCount)
	}
	conn.Call(&flushQueue, NewMethod("/test/Echo"), nil, handler)
	poller.Close()
	requireCode(t, callErr, codes.Unavailable)
}

func TestClientRespectsStreamLimit(t *testing.T) {
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxConcurrentStreams: 1}})
	conn := server.dialNative(t, ClientOptions{})
	testutil.RequireNoError(t, receiveValue(t, startCall(conn, NewMethod("/test/Echo"), nil)).err)
	openTestStream(conn, NewMethod("/test/Stream"))
	if err := receiveValue(t, startCall(conn, NewMethod("/test/Echo"), nil)).err; !errors.Is(err, ErrTooManyCalls) {
		t.Fatalf("second call returned %v, expected ErrTooManyCalls", err)
	}
}

func TestClientDrainsAfterLastStreamID(t *testing.T) {
	conn := startTestServer(t, listener.Options{}).dialNative(t, ClientOptions{})
	conn.SetLastStreamID(http2.MaxStreamID - 2)
	testutil.RequireNoError(t, receiveValue(t, startCall(conn, NewMethod("/test/Echo"), nil)).err)
	receiveValue(t, conn.Done())
	requireCode(t, receiveValue(t, startCall(conn, NewMethod("/test/Echo"), nil)).err, codes.Unavailable)
}

func TestClientKeepaliveDetectsSilentServer(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer socket.Close()
	server := &testServer{address: socket.Addr().String()}
	conn := server.dialNative(t, ClientOptions{KeepaliveInterval: time.Millisecond, KeepaliveTimeout: time.Millisecond})
	requireCode(t, receiveValue(t, startCall(conn, NewMethod("/test/Echo"), nil)).err, codes.Unavailable)
	receiveValue(t, conn.Done())
}

func TestStalledStreamBoundsSenderAndSparesOtherCalls(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	conn := server.dialNative(t, ClientOptions{StreamWindowBytes: 64 << 10})
	stream, _ := openTestStream(conn, NewMethod("/test/Flood"))
	runAndFlush(func(flushQueue *FlushQueue) { stream.Send(flushQueue, encodeSize(1<<20)) })
	testutil.WaitUntil(t, "the client's queue is full", func() bool { return server.floodedBytes.Load() >= MessageQueueLimitBytes })
	for range 100 {
		testutil.RequireNoError(t, receiveValue(t, startCall(conn, NewMethod("/test/Echo"), makePayload(1000))).err)
	}
	if sentBytes, limit := server.floodedBytes.Load(), int64(MessageQueueLimitBytes+64<<10+2*WritablePendingBytes); sentBytes > limit {
		t.Fatalf("server queued %d bytes for a paused stream, expected at most %d", sentBytes, limit)
	}
}
