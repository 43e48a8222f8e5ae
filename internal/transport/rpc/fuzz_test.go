package rpc_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	h2 "golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"quorate/internal/testutil"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
	. "quorate/internal/transport/rpc"
)

// parseFuzzInput parses input in chunks, closes c, and checks that c wrote only valid frames.
func parseFuzzInput(t *testing.T, c FuzzConnection, poller *reactor.Poller, remote net.Conn, input []byte, chunkBytes uint8) {
	outputs := make(chan []byte)
	go func() {
		output, _ := io.ReadAll(remote)
		_ = remote.Close()
		outputs <- output
	}()
	var flushQueue FlushQueue
	poller.Poll(&flushQueue, 0)
	var rest []byte
	var err error
	for chunk := range slices.Chunk(slices.Concat(encodeFrame(h2.FrameSettings, 0, 0, nil), input), int(chunkBytes)+1) {
		if rest, err = c.HandleInput(&flushQueue, slices.Concat(rest, chunk)); err != nil {
			c.HandleError(&flushQueue, err)
		}
		if poller.Poll(&flushQueue, 0); c.IsClosed() {
			break
		}
	}
	poller.Close()
	testutil.RequireNoError(t, c.CheckReleased())
	framer := h2.NewFramer(nil, bytes.NewReader(bytes.TrimPrefix(<-outputs, []byte(h2.ClientPreface))))
	framer.ReadMetaHeaders = hpack.NewDecoder(http2.HeaderTableBytes, nil)
	for err = nil; err == nil; {
		_, err = framer.ReadFrame()
	}
	if err != io.EOF && err != io.ErrUnexpectedEOF { //nolint:errorlint // The framer does not wrap them.
		t.Fatalf("connection wrote an invalid frame: %v", err)
	}
}

func FuzzServerInput(f *testing.F) {
	for _, testCase := range listConnectionErrorCases() {
		f.Add(testCase.input[:min(len(testCase.input), 400)], uint8(255))
	}
	f.Add(slices.Concat(encodeCall(1, "/test/Echo", []byte("a"), "grpc-timeout", "1S"), encodeCall(3, "/test/Stream", []byte("b"), "grpc-encoding", "gzip"),
		encodeFrame(h2.FrameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 2}), encodeCall(5, "/test/Echo", []byte("c")),
		encodeFrame(h2.FrameWindowUpdate, 0, 5, encodeSize(2)), encodeCall(7, "/test/Fail", []byte("%"), "key-bin", "AA")), uint8(6))
	service, router := newTestService(), NewRouter()
	for _, method := range []string{"/test/Echo", "/test/Fail", "/test/FailWithDetails", "/test/Metadata"} {
		router.HandleUnary(method, testutil.RequireResult(service.router.FindRoute(method))(f).UnaryHandler)
	}
	router.HandleStream("/test/Stream", testutil.RequireResult(service.router.FindRoute("/test/Stream"))(f).StreamHandler)
	f.Fuzz(func(t *testing.T, input []byte, chunkBytes uint8) {
		sockets, poller := testutil.NewSocketPair(t), testutil.RequireResult(reactor.NewPoller())(t)
		server := NewServer(router, ServerOptions{MaxMessageBytes: 1 << 16, MaxConcurrentStreams: 4})
		parseFuzzInput(t, testutil.RequireResult(server.ServeFuzzConnection(sockets[0], poller))(t), poller, sockets[1], input, chunkBytes)
		for len(service.streams) > 0 {
			if receiver := <-service.streams; len(receiver.closeErrors) != 1 {
				t.Fatal("a stream did not receive HandleClose")
			}
		}
	})
}

func FuzzClientInput(f *testing.F) {
	for _, streamID := range []uint32{1, 3} {
		headers := encodeFrame(h2.FrameHeaders, h2.FlagHeadersEndHeaders, streamID, ResponseHeaderBlock)
		data := encodeFrame(h2.FrameData, 0, streamID, encodeMessage([]byte("response")))
		for _, trailers := range [][]byte{SuccessTrailerBlock, EncodeTrailers(ConvertToStatus(makeDetailedError("%")))} {
			f.Add(slices.Concat(headers, data, encodeFrame(h2.FrameHeaders, h2.FlagHeadersEndHeaders|h2.FlagHeadersEndStream, streamID, trailers)), uint8(9))
		}
		f.Add(slices.Concat(headers, data, data, encodeResetFrame(streamID), encodeFrame(h2.FrameGoAway, 0, 0, make([]byte, 8))), uint8(255))
	}
	f.Fuzz(func(t *testing.T, input []byte, chunkBytes uint8) {
		sockets, poller := testutil.NewSocketPair(t), testutil.RequireResult(reactor.NewPoller())(t)
		conn, err := NewClientConn(t.Context(), sockets[0], "localhost", ClientOptions{Poller: poller, MaxMessageBytes: 1 << 16})
		testutil.RequireNoError(t, err)
		completionCount := 0
		// A second HandleClose panics, because it closes done again.
		receiver, done := NewWaitingReceiver()
		runAndFlush(func(flushQueue *FlushQueue) {
			conn.Call(flushQueue, NewMethod("/test/Echo"), make([]byte, http2.DefaultWindowBytes), responseHandlerFunc(func(*FlushQueue, []byte, error) { completionCount++ }))
			conn.OpenStream(flushQueue, NewMethod("/test/Stream"), receiver)
		})
		parseFuzzInput(t, conn.GetFuzzConnection(), poller, sockets[1], input, chunkBytes)
		if receiveValue(t, done); completionCount != 1 {
			t.Fatalf("call completed %d times, expected 1", completionCount)
		}
	})
}
