package rpc_test

import (
	"bytes"
	"compress/gzip"
	"net"
	"testing"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func encodeCompressedZeros(t *testing.T, byteCount int) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	testutil.RequireResult(writer.Write(make([]byte, byteCount)))(t)
	testutil.RequireNoError(t, writer.Close())
	message := encodeMessage(compressed.Bytes())
	message[0] = 1
	return message
}

func TestCompressedRequestsOfOneReadAreInflatedInTurns(t *testing.T) {
	t.Parallel()
	const callCount, requestBytes = 20, 1 << 20
	// Only the poller uses the counters.
	var unflushedCount, handledCount int
	service := newTestService()
	service.router.HandleUnary("/test/Count", func(flushQueue *FlushQueue, call Call, request []byte) {
		if unflushedCount, handledCount = unflushedCount+1, handledCount+1; unflushedCount > 1 || len(request) != requestBytes {
			t.Errorf("request %d has %d bytes and is number %d since the last flush, expected %d bytes and number 1", handledCount, len(request), unflushedCount, requestBytes)
		}
		flushQueue.Defer(FlusherFunc(func(*FlushQueue) { unflushedCount = 0 }))
		call.Reply(flushQueue, nil)
	})
	socket := testutil.RequireResult(net.Listen("unix", ""))(t)
	serveTestService(t, service, socket, listener.Options{})
	peer, message := newRawPeer(t, dialNetwork(t, "unix", socket.Addr().String())), encodeCompressedZeros(t, requestBytes)
	var frames [][]byte
	for streamID := uint32(1); streamID < 2*callCount; streamID += 2 {
		frames = append(frames, encodeHeadersFrame(streamID, "/test/Count", "grpc-encoding", "gzip"), encodeLastDataFrame(streamID, message))
	}
	// The first call is canceled, and the uncompressed one overtakes the others.
	peer.writeFrames(append(frames, encodeResetFrame(1), encodeCall(2*callCount+1, "/test/Fail", nil))...)
	peer.requireStatus(codes.NotFound)
	for range callCount - 1 {
		peer.requireStatus(codes.OK)
	}
}

func TestCompressedStreamMessagesOfOneReadAreLimited(t *testing.T) {
	t.Parallel()
	service := newTestService()
	service.router.HandleStream("/test/Discard", func(*FlushQueue, ServerStream) Receiver {
		receiver, _ := NewWaitingReceiver()
		return receiver
	})
	socket := testutil.RequireResult(net.Listen("unix", ""))(t)
	serveTestService(t, service, socket, listener.Options{})
	peer := newRawPeer(t, dialNetwork(t, "unix", socket.Addr().String()))
	messages := bytes.Repeat(encodeCompressedZeros(t, 3<<20), 4)
	peer.writeFrames(encodeHeadersFrame(1, "/test/Discard", "grpc-encoding", "gzip"), encodeFrame(h2.FrameData, 0, 1, messages))
	peer.requireStatus(codes.ResourceExhausted)
}
