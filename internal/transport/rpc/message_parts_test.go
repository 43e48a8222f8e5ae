package rpc_test

import (
	"math"
	"testing"

	h2 "golang.org/x/net/http2"

	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// A stream that sends parts holds little, but any number of connections can have one.
func TestExhaustedOutputBudgetClosesFullSocketOfStreamInParts(t *testing.T) {
	outputBudget := budget.New(16 << 10)
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{OutputBudget: outputBudget}})
	peer := server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: math.MaxInt32})
	peer.writeFrames(encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(1<<30)), encodeHeadersFrame(1, "/test/Stream"))
	stream := receiveValue(t, server.streams).stream
	testutil.WaitUntil(t, "the connection is closed", func() bool {
		runAndFlush(func(flushQueue *FlushQueue) {
			for stream.GetWritableBytes() > 0 {
				stream.SendPart(flushQueue, 0, make([]byte, 32<<10))
			}
		})
		return stream.IsAbandoned() && outputBudget.GetReservedBytes() == 0
	})
}
