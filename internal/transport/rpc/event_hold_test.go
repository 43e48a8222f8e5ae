package rpc_test

import (
	"math"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	h2 "golang.org/x/net/http2"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// eventSource keeps its stream full.
type eventSource struct{ stream ServerStream }

func (s eventSource) HandleWritable(flushQueue *FlushQueue) {
	for byteCount := s.stream.GetWritableBytes(); byteCount > 0; byteCount = s.stream.GetWritableBytes() {
		s.stream.SendPart(flushQueue, 0, make([]byte, byteCount))
	}
}

func (eventSource) HandleMessage(*FlushQueue, []byte) {}
func (eventSource) HandleHalfClose(*FlushQueue)       {}
func (eventSource) HandleClose(*FlushQueue, error)    {}

// startLaggingWatcher returns a client whose socket is full of events, and that must answer confirmationCount consecutive confirmations.
func startLaggingWatcher(t *testing.T, confirmationCount int) *rawPeer {
	service := newTestService()
	service.router.HandleStream(etcdserverpb.Watch_Watch_FullMethodName, func(flushQueue *FlushQueue, stream ServerStream) Receiver {
		eventSource{stream}.HandleWritable(flushQueue)
		return eventSource{stream}
	})
	confirmationStarts := make(chan struct{}, 1)
	service.router.HandleUnary("/test/Confirm", func(flushQueue *FlushQueue, call Call, _ []byte) {
		var confirmCall FlusherFunc
		confirmCall = func(flushQueue *FlushQueue) {
			if confirmationCount > 0 {
				confirmationCount--
				ConfirmClient(flushQueue, call, confirmCall)
			}
		}
		confirmCall(flushQueue)
		flushQueue.Defer(FlusherFunc(func(*FlushQueue) { confirmationStarts <- struct{}{} }))
	})
	server := serveTestService(t, service, listenOnUnixSocket(t), listener.Options{})
	peer := newRawPeer(t, dialNetwork(t, "unix", server.address), h2.Setting{ID: h2.SettingInitialWindowSize, Val: math.MaxInt32})
	peer.writeFrames(
		encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(1<<30)),
		encodeHeadersFrame(1, etcdserverpb.Watch_Watch_FullMethodName),
		encodeCall(3, "/test/Confirm", nil))
	receiveValue(t, confirmationStarts)
	return peer
}

// answerNextPing returns the DATA bytes that precede the PING.
func (p *rawPeer) answerNextPing(t *testing.T) (dataBytes int) {
	for {
		switch frame := testutil.RequireResult(p.framer.ReadFrame())(t).(type) {
		case *h2.DataFrame:
			dataBytes += len(frame.Data())
		case *h2.PingFrame:
			testutil.RequireNoError(t, p.framer.WritePing(true, frame.Data))
			return dataBytes
		}
	}
}

func TestOnlyFirstPingOfTwoConfirmationsWaitsBehindEvents(t *testing.T) {
	t.Parallel()
	peer := startLaggingWatcher(t, 2)
	peer.answerNextPing(t)
	for pingNumber := 2; pingNumber <= 4; pingNumber++ {
		if dataBytes := peer.answerNextPing(t); dataBytes != 0 {
			t.Errorf("%d bytes of events preceded PING %d, expected 0", dataBytes, pingNumber)
		}
	}
	readFrameOfType[*h2.DataFrame](peer)
}

func TestConstantConfirmationsStarveNoWatch(t *testing.T) {
	t.Parallel()
	const pingCount = 10
	peer := startLaggingWatcher(t, math.MaxInt)
	peer.answerNextPing(t)
	for range pingCount {
		if peer.answerNextPing(t) > 0 {
			return
		}
	}
	t.Errorf("no event arrived during %d PINGs, expected at least one", pingCount)
}
