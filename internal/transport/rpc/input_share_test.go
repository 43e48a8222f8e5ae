package rpc_test

import (
	"testing"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func TestIncompleteRequestsOfTwoConnectionsLeaveRoomForOthers(t *testing.T) {
	const limitBytes, requestCount, prefixBytes = 1 << 20, 16, 5
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxBufferedRequestBytes: limitBytes}})
	for _, streamCount := range []uint32{requestCount + 1, requestCount} {
		peer := server.dialRaw(t)
		for index := range streamCount {
			prefix := append([]byte{0}, encodeSize(limitBytes/2/requestCount-prefixBytes)...)
			peer.writeFrames(encodeHeadersFrame(2*index+1, "/test/Echo"), encodeFrame(h2.FrameData, 0, 2*index+1, prefix))
		}
		peer.requireStatus(codes.ResourceExhausted)
	}
	testutil.RequireNoError(t, receiveValue(t, startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Echo"), makePayload(100_000))).err)
}
