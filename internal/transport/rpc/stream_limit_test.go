package rpc_test

import (
	"net"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func TestIdleStreamsAreLimitedToTheirShare(t *testing.T) {
	t.Parallel()
	// One connection's share covers 512 streams.
	const streamCount, limitBytes = 600, 1 << 20
	service := newTestService()
	service.router.HandleStream(etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, NewRefusingHandler(status.Error(codes.Aborted, "the handler has run")))
	socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := serveTestService(t, service, socket, listener.Options{ServerOptions: ServerOptions{MaxBufferedRequestBytes: limitBytes}})
	peer := server.dialRaw(t)
	var frames, resets [][]byte
	for index := range uint32(streamCount) {
		frames, resets = append(frames, encodeHeadersFrame(1+2*index, "/test/Stream")), append(resets, encodeResetFrame(1+2*index))
	}
	peer.writeFrames(append(frames, encodeCall(2*streamCount+1, "/test/Fail", nil))...)
	peer.requireStatus(codes.ResourceExhausted)
	testutil.RequireNoError(t, receiveValue(t, startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Echo"), makePayload(100<<10))).err)
	peer.writeFrames(encodeHeadersFrame(2*streamCount+3, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName))
	for peer.readStatus() != codes.Aborted {
		continue
	}
	peer.writeFrames(append(resets, encodeCall(2*streamCount+5, "/test/Fail", nil))...)
	peer.requireStatus(codes.NotFound)
}

func TestIncompleteRequestsOfOthersGetNoStreamRefused(t *testing.T) {
	t.Parallel()
	const limitBytes, requestBytes, uploadCount, streamCount = 1 << 20, 100 << 10, 10, 100
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxBufferedRequestBytes: limitBytes}})
	for range uploadCount {
		uploader := server.dialRaw(t)
		uploader.writeFrames(encodeHeadersFrame(1, "/test/Echo"), encodeFrame(h2.FrameData, 0, 1, encodeMessage(make([]byte, requestBytes))[:1000]))
		uploader.waitForProcessing()
	}
	peer := server.dialRaw(t)
	for index := range uint32(streamCount) {
		peer.writeFrames(encodeHeadersFrame(1+2*index, "/test/Stream"))
	}
	peer.writeFrames(encodeCall(2*streamCount+1, "/test/Fail", nil))
	peer.requireStatus(codes.NotFound)
}

func TestLongErrorFailsOnlyItsCall(t *testing.T) {
	t.Parallel()
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		conn := server.dialNative(t, ClientOptions{})
		for _, method := range []string{"/test/Fail", "/test/FailWithDetails"} {
			for _, message := range []string{strings.Repeat("9", 120_000), strings.Repeat("é", 10_000)} {
				_, err := conn.CallAndWait(newTestContext(t), NewMethod(method), []byte(message))
				if !strings.Contains(err.Error(), message[:100]) {
					t.Fatalf("%s returned %.200v, expected the start of its message", method, err)
				}
			}
		}
	})
}
