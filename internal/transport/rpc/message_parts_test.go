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

// The client returns credit only for what it has read, so the connection's window is the bottleneck.
func TestStreamInPartsKeepsItsShareBesideBlockedResponses(t *testing.T) {
	t.Parallel()
	const callCount, responseBytes, windowBytes, roundCount = 40, 100_000, 65535, 20
	server := startTestServer(t, listener.Options{})
	peer := server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: math.MaxInt32})
	peer.writeFrames(encodeHeadersFrame(1, "/test/Stream"))
	stream := receiveValue(t, server.streams).stream
	for index := range uint32(callCount) {
		peer.writeFrames(encodeCall(3+2*index, "/test/Hold", nil))
		runAndFlush(func(flushQueue *FlushQueue) {
			receiveValue(t, server.heldCalls).Reply(flushQueue, make([]byte, responseBytes))
		})
	}
	partBytes := 0
	for range roundCount {
		for receivedBytes := 0; receivedBytes < windowBytes; {
			frame := readFrameOfType[*h2.DataFrame](peer)
			if receivedBytes += len(frame.Data()); frame.StreamID == 1 {
				partBytes += len(frame.Data())
			}
		}
		runAndFlush(func(flushQueue *FlushQueue) {
			for byteCount := stream.GetWritableBytes(); byteCount > 0; byteCount = stream.GetWritableBytes() {
				stream.SendPart(flushQueue, 0, make([]byte, byteCount))
			}
		})
		peer.writeFrames(encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(windowBytes)))
	}
	if share := float64(partBytes) / (roundCount * windowBytes); share < 0.2 || share > 0.3 {
		t.Errorf("the parts had %.3f of the bytes, expected 0.2 to 0.3", share)
	}
}
