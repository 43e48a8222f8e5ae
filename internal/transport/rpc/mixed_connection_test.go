package rpc_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

const mixedBudgetBytes = 16 << 20

// mixedClient offers both h2 and http/1.1, and has small flow-control windows.
type mixedClient struct {
	*testServer
	transport *http.Transport
}

func startMixedClient(t *testing.T, service *testService, options listener.Options) *mixedClient {
	options.TLSConfig, _ = getTestTLSConfigs()
	options.OutputBudget = budget.New(mixedBudgetBytes)
	service.router.SetOutputBudget(options.OutputBudget)
	t.Cleanup(func() {
		testutil.WaitUntil(t, "the output budget is released", func() bool { return options.OutputBudget.GetReservedBytes() == 0 })
	})
	return newMixedClient(t, serveTestService(t, service, testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t), options))
}

func newMixedClient(t *testing.T, server *testServer) *mixedClient {
	transport := &http.Transport{
		TLSClientConfig: server.clientTLS.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10, StrictMaxConcurrentRequests: true},
	}
	t.Cleanup(transport.CloseIdleConnections)
	return &mixedClient{server, transport}
}

func (c *mixedClient) sendRequest(ctx context.Context, method, path, contentType string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.address+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	return c.transport.RoundTrip(request)
}

func TestUnreadUnaryResponsesOfMixedConnectionStayWithinBudget(t *testing.T) {
	t.Parallel()
	const callCount, responseBytes, partBytes = 12, 6 << 20, 64 << 10
	var producedBytes atomic.Int64
	service := newTestService()
	service.router.HandleUnary("/test/Parts", func(_ *FlushQueue, call Call, _ []byte) {
		go call.ReplyInParts(PartialResponse{TotalBytes: responseBytes, Timeout: testTimeout, WritePart: func(write func([]byte)) error {
			producedBytes.Add(partBytes)
			write(makePayload(partBytes))
			return nil
		}})
	})
	client := startMixedClient(t, service, listener.Options{})
	var responses []*http.Response
	for range callCount {
		response, err := client.sendRequest(newTestContext(t), http.MethodPost, "/test/Parts", GRPCContentType, bytes.NewReader(encodeMessage(nil)))
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		responses = append(responses, response) //nolint:bodyclose // It is closed above.
	}
	if byteCount := producedBytes.Load(); byteCount > mixedBudgetBytes/2 {
		t.Errorf("%d bytes were built for a client that reads nothing, expected at most %d", byteCount, mixedBudgetBytes/2)
	}
	for index, response := range responses {
		byteCount := testutil.RequireResult(io.Copy(io.Discard, response.Body))(t)
		isComplete := byteCount == MessageHeaderBytes+responseBytes && response.Trailer.Get("Grpc-Status") == "0"
		if !isComplete {
			t.Errorf("response %d has %d bytes and the trailers %v", index, byteCount, response.Trailer)
		}
	}
}

// partsReceiver sends one message in parts, as fast as GetWritableBytes allows.
type partsReceiver struct {
	floodReceiver
	missingBytes int
}

func (r *partsReceiver) HandleMessage(flushQueue *FlushQueue, _ []byte) { r.HandleWritable(flushQueue) }

func (r *partsReceiver) HandleWritable(flushQueue *FlushQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.missingBytes > 0 {
		byteCount := min(r.stream.GetWritableBytes(), r.missingBytes)
		if byteCount == 0 {
			return
		}
		r.missingBytes -= byteCount
		r.service.floodedBytes.Add(int64(byteCount))
		r.stream.SendPart(flushQueue, r.missingBytes, makePayload(byteCount))
	}
	r.stream.Finish(flushQueue, nil)
}

func TestStreamedMessagesOfMixedConnectionStayWithinBudget(t *testing.T) {
	t.Parallel()
	const streamCount, messageBytes = 12, 3 << 20
	service := newTestService()
	service.router.HandleStream("/test/Parts", func(_ *FlushQueue, stream ServerStream) Receiver {
		return &partsReceiver{floodReceiver{stream: stream, service: service}, messageBytes}
	})
	client := startMixedClient(t, service, listener.Options{})
	startReading, results := make(chan struct{}), make(chan error, streamCount)
	for range streamCount {
		go func() {
			response, err := client.sendRequest(newTestContext(t), http.MethodPost, "/test/Parts", GRPCContentType, bytes.NewReader(encodeMessage(nil)))
			if err == nil {
				defer response.Body.Close()
				<-startReading
				if byteCount, _ := io.Copy(io.Discard, response.Body); byteCount != MessageHeaderBytes+messageBytes {
					err = fmt.Errorf("a stream ended after %d bytes with the trailers %v", byteCount, response.Trailer)
				}
			}
			results <- err
		}()
	}
	testutil.WaitUntil(t, "the server has started to send", func() bool { return service.floodedBytes.Load() > 0 })
	// A longer wait could only reveal more.
	time.Sleep(300 * time.Millisecond)
	if byteCount := service.floodedBytes.Load(); byteCount > mixedBudgetBytes/2 {
		t.Errorf("%d bytes were built for a client that reads nothing, expected at most %d", byteCount, mixedBudgetBytes/2)
	}
	close(startReading)
	for range streamCount {
		testutil.RequireNoError(t, receiveValue(t, results))
	}
}

func TestIncompleteRequestsOfMixedConnectionAreRefused(t *testing.T) {
	t.Parallel()
	const callCount, requestBytes = 20, 1 << 20
	client := startMixedClient(t, newTestService(), listener.Options{})
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	statuses := make(chan string, callCount)
	for range callCount {
		reader, writer := io.Pipe()
		defer writer.Close()
		go func() {
			prefix := binary.BigEndian.AppendUint32([]byte{0}, requestBytes)
			if response, err := client.sendRequest(ctx, http.MethodPost, "/test/Echo", GRPCContentType, io.MultiReader(bytes.NewReader(prefix), reader)); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				statuses <- response.Header.Get("Grpc-Status") + response.Trailer.Get("Grpc-Status")
				response.Body.Close()
			}
		}()
	}
	for range callCount - mixedBudgetBytes/2/requestBytes {
		if status, expected := receiveValue(t, statuses), fmt.Sprint(int(codes.ResourceExhausted)); status != expected {
			t.Fatalf("grpc-status is %q, expected %s", status, expected)
		}
	}
}

func forEachHTTPServer(t *testing.T, test func(t *testing.T, startClient func(http.Handler) *mixedClient)) {
	t.Run("native", func(t *testing.T) {
		test(t, func(handler http.Handler) *mixedClient {
			return startMixedClient(t, newTestService(), listener.Options{HTTPHandler: handler})
		})
	})
	t.Run("net-http", func(t *testing.T) {
		test(t, func(handler http.Handler) *mixedClient { return newMixedClient(t, serveWithNetHTTP(t, handler)) })
	})
}

func TestPlainRequestsAgreeWithNetHTTP(t *testing.T) {
	t.Parallel()
	forEachHTTPServer(t, func(t *testing.T, startClient func(http.Handler) *mixedClient) {
		mux, handlerErrors := http.NewServeMux(), make(chan error, 1)
		mux.HandleFunc("/echo", func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Transfer-Encoding", "chunked")
			writer.Header().Set("Request", fmt.Sprint(request.Method, " ", request.URL.Query(), " ", request.ContentLength, " ", request.TLS != nil, " ", GetCallInfo(request.Context()).GetRemoteHost()))
			writer.WriteHeader(http.StatusAccepted)
			_, _ = io.Copy(writer, io.MultiReader(request.Body, strings.NewReader("end")))
		})
		mux.HandleFunc("/abort", func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write([]byte("start"))
			_ = http.NewResponseController(writer).Flush()
			panic(http.ErrAbortHandler)
		})
		mux.HandleFunc("/wait", func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
			handlerErrors <- request.Context().Err()
		})
		mux.HandleFunc("/read-deadline", func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(time.Millisecond))
			_, err := io.ReadAll(request.Body)
			handlerErrors <- err
		})
		mux.HandleFunc("/write-deadline", func(writer http.ResponseWriter, _ *http.Request) {
			controller := http.NewResponseController(writer)
			_ = errors.Join(controller.Flush(), controller.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			_, err := writer.Write(makePayload(3 << 20))
			handlerErrors <- err
		})
		client := startClient(mux)
		send := func(method, path string, body io.Reader) *http.Response {
			response, err := client.sendRequest(newTestContext(t), method, path, "application/json", body)
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			return response
		}

		for _, size := range boundarySizes {
			response := send(http.MethodPost, "/echo?a=b", bytes.NewReader(makePayload(size))) //nolint:bodyclose // send closes it.
			requireBytes(t, testutil.RequireResult(io.ReadAll(response.Body))(t), append(makePayload(size), "end"...))
			if expected := fmt.Sprint("POST map[a:[b]] ", size, " true 127.0.0.1"); response.StatusCode != http.StatusAccepted || response.Header.Get("Request") != expected {
				t.Errorf("the response has status %d and header %v, expected the request %q", response.StatusCode, response.Header, expected)
			}
		}
		requireBytes(t, testutil.RequireResult(io.ReadAll(send(http.MethodHead, "/echo", nil).Body))(t), nil) //nolint:bodyclose // As above.
		if body, err := io.ReadAll(send(http.MethodGet, "/abort", nil).Body); err == nil {                    //nolint:bodyclose // As above.
			t.Errorf("an aborted response ended normally with %q", body)
		}
		send(http.MethodGet, "/wait", nil).Body.Close()
		if err := receiveValue(t, handlerErrors); !errors.Is(err, context.Canceled) {
			t.Errorf("the context of a canceled request ended with %v", err)
		}
		reader, writer := io.Pipe()
		defer writer.Close()
		send(http.MethodPost, "/read-deadline", reader) //nolint:bodyclose // As above.
		if err := receiveValue(t, handlerErrors); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the read of a silent body returned %v, expected os.ErrDeadlineExceeded", err)
		}
		response := send(http.MethodGet, "/write-deadline", nil) //nolint:bodyclose // As above.
		if err := receiveValue(t, handlerErrors); err == nil {
			t.Error("the write of an unread response succeeded")
		}
		if _, err := io.ReadAll(response.Body); err == nil {
			t.Error("a response that missed its deadline ended normally")
		}
	})
}
