package rpc_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func TestIdleStreamsDrawOnInputBudget(t *testing.T) {
	t.Parallel()
	// One connection's share covers 512 streams.
	const streamCount, limitBytes = 600, 1 << 20
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxBufferedRequestBytes: limitBytes}})
	peer := server.dialRaw(t)
	var frames, resets [][]byte
	for index := range uint32(streamCount) {
		frames, resets = append(frames, encodeHeadersFrame(1+2*index, "/test/Stream")), append(resets, encodeResetFrame(1+2*index))
	}
	peer.writeFrames(append(frames, encodeCall(2*streamCount+1, "/test/Fail", nil))...)
	peer.requireStatus(codes.ResourceExhausted)
	testutil.RequireNoError(t, receiveValue(t, startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Echo"), makePayload(100<<10))).err)
	peer.writeFrames(resets...)
	peer.waitForProcessing()
	testutil.WaitUntil(t, "the streams' memory is released", func() bool { return server.server.GetRPCServer().GetBufferedInputBytes() == 0 })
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
