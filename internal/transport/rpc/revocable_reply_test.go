package rpc_test

import (
	"slices"
	"sync/atomic"
	"testing"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

type countingCanceler struct{ callCount atomic.Int64 }

func (c *countingCanceler) Cancel() { c.callCount.Add(1) }

func TestOnlyCancellationOfGoInvocationRevokesReply(t *testing.T) {
	t.Parallel()
	const goAgent, javaAgent = "grpc-go/1.83.2", "grpc-java-netty/1.70.0"
	goCall := encodeCall(1, "/test/Hold", nil, "user-agent", goAgent)
	javaCall := encodeCall(1, "/test/Hold", nil, "user-agent", javaAgent)
	streamedCall := slices.Concat(encodeHeadersFrame(1, "/test/Hold", "user-agent", goAgent),
		encodeFrame(h2.FrameData, 0, 1, encodeMessage(nil)), encodeLastDataFrame(1, nil))
	reset := encodeResetFrame(1)
	for name, test := range map[string]struct {
		settings                      []h2.Setting
		call, beforeReply, afterReply []byte
		expectedCount                 int64
	}{
		"grpc-go":            {call: goCall, afterReply: slices.Concat(reset, reset), expectedCount: 1},
		"reset before reply": {call: javaCall, beforeReply: reset, afterReply: reset, expectedCount: 1},
		"no reset":           {call: goCall},
		"other code":         {call: goCall, afterReply: encodeFrame(h2.FrameRSTStream, 0, 1, encodeSize(int(h2.ErrCodeNo)))},
		"other library":      {call: javaCall, afterReply: reset},
		"streamed request":   {call: streamedCall, afterReply: reset},
		"HTTP/2 proxy":       {settings: []h2.Setting{{ID: h2.SettingEnablePush}}, call: goCall, afterReply: reset},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t, listener.Options{})
			peer := server.dialRaw(t, test.settings...)
			peer.writeFrames(test.call)
			call := receiveValue(t, server.heldCalls)
			peer.writeFrames(test.beforeReply)
			peer.waitForProcessing()
			var canceler countingCanceler
			runAndFlush(func(flushQueue *FlushQueue) { ReplyRevocably(flushQueue, call, nil, &canceler) })
			if test.beforeReply == nil {
				peer.requireStatus(codes.OK)
			}
			peer.writeFrames(test.afterReply)
			peer.waitForProcessing()
			if callCount := canceler.callCount.Load(); callCount != test.expectedCount {
				t.Errorf("the reply was revoked %d times, expected %d", callCount, test.expectedCount)
			}
		})
	}
}
