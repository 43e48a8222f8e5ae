package rpc_test

import (
	"bytes"
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	h2 "golang.org/x/net/http2"

	"quorate/internal/testutil"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

const renewalStreamID, transferStreamID, firstRoundLimitBytes = 1, 5, 4 << 10

// startProbedPeer returns the payload of a probe that it has not acknowledged.
func startProbedPeer(t *testing.T, network, address string) (peer *rawPeer, probePayload [8]byte) {
	service := newTestService()
	service.router.HandleStream(etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, func(_ *FlushQueue, stream ServerStream) Receiver {
		return &echoReceiver{stream: stream, closeErrors: make(chan error, 1)}
	})
	socket := testutil.RequireResult(net.Listen(network, address))(t)
	serveTestService(t, service, socket, listener.Options{})
	peer = newRawPeer(t, dialNetwork(t, network, socket.Addr().String()), h2.Setting{ID: h2.SettingInitialWindowSize, Val: 1 << 30})
	_ = peer.framer.WriteWindowUpdate(0, 1<<30)
	peer.readStreamLimit()
	_ = peer.framer.WriteSettingsAck()
	peer.writeFrames(encodeHeadersFrame(renewalStreamID, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName), encodeCall(3, "/test/Generate", encodeSize(20_000)))
	return peer, readFrameOfType[*h2.PingFrame](peer).Data
}

// holdPartialFrame sends half of a frame, as a slow link does, and the rest in finish.
func (p *rawPeer) holdPartialFrame() (finish func()) {
	frame := encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(1))
	p.writeFrames(frame[:len(frame)/2])
	return func() { p.writeFrames(frame[len(frame)/2:]) }
}

// startLimitedPeer delays the ACK of a probe until the server lowers the stream window, which it returns.
func startLimitedPeer(t *testing.T) (peer *rawPeer, windowBytes int) {
	peer, probePayload := startProbedPeer(t, "unix", "")
	finishFrame := peer.holdPartialFrame()
	window, hasWindow := readFrameOfType[*h2.SettingsFrame](peer).Value(h2.SettingInitialWindowSize)
	finishFrame()
	if !hasWindow || window > firstRoundLimitBytes {
		t.Fatalf("the stream window after an overdue probe is %d (present: %t), expected at most %d", window, hasWindow, firstRoundLimitBytes)
	}
	_ = peer.framer.WritePing(true, probePayload)
	_ = peer.framer.WriteSettingsAck()
	return peer, int(window)
}

func TestRenewalOvertakesLargeResponseOfSlowConnection(t *testing.T) {
	t.Parallel()
	peer, _ := startLimitedPeer(t)
	peer.writeFrames(encodeCall(transferStreamID, "/test/Generate", encodeSize(100_000)))
	for precedingBytes := 0; precedingBytes <= firstRoundLimitBytes; {
		switch frame := testutil.RequireResult(peer.framer.ReadFrame())(t).(type) {
		case *h2.PingFrame:
			_ = peer.framer.WriteData(renewalStreamID, false, encodeMessage([]byte("renewal")))
		case *h2.DataFrame:
			if frame.StreamID == renewalStreamID {
				return
			}
			precedingBytes += len(frame.Data())
		}
	}
	t.Fatalf("over %d bytes precede the renewal's response", firstRoundLimitBytes)
}

func TestLargeCallOfSlowConnectionCompletesAndLimitEnds(t *testing.T) {
	t.Parallel()
	peer, initialWindowBytes := startLimitedPeer(t)
	expected := encodeMessage(makePayload(300_000))
	unsent, windowBytes, isLimited := expected, initialWindowBytes, true
	peer.writeFrames(encodeHeadersFrame(transferStreamID, "/test/Echo"))
	var response []byte
	for len(response) < len(expected) || isLimited {
		for len(unsent) > 0 && windowBytes > 0 {
			byteCount := min(len(unsent), windowBytes, http2.DefaultMaxFrameBytes)
			_ = peer.framer.WriteData(transferStreamID, byteCount == len(unsent), unsent[:byteCount])
			unsent, windowBytes = unsent[byteCount:], windowBytes-byteCount
		}
		switch frame := testutil.RequireResult(peer.framer.ReadFrame())(t).(type) {
		case *h2.PingFrame:
			_ = peer.framer.WritePing(true, frame.Data)
		case *h2.SettingsFrame:
			window, _ := frame.Value(h2.SettingInitialWindowSize)
			windowBytes, isLimited = windowBytes+int(window)-initialWindowBytes, window <= firstRoundLimitBytes
		case *h2.WindowUpdateFrame:
			if frame.StreamID == transferStreamID {
				windowBytes += int(frame.Increment)
			}
		case *h2.DataFrame:
			response = append(response, frame.Data()...)
		}
	}
	if !bytes.Equal(response, expected) {
		t.Fatalf("the response of %d bytes differs from the request of %d", len(response), len(expected))
	}
}

// requireResponseWithinRounds acknowledges each probe after delayProbe.
func (p *rawPeer) requireResponseWithinRounds(t *testing.T, maxRoundCount int, delayProbe func()) {
	const responseBytes = 100_000
	p.writeFrames(encodeCall(transferStreamID, "/test/Generate", encodeSize(responseBytes)))
	for receivedBytes, roundCount := 0, 1; receivedBytes < responseBytes; {
		switch frame := testutil.RequireResult(p.framer.ReadFrame())(t).(type) {
		case *h2.PingFrame:
			if roundCount++; roundCount > maxRoundCount {
				t.Fatalf("%d of %d bytes arrived in %d rounds, expected all", receivedBytes, responseBytes, maxRoundCount)
			}
			delayProbe()
			_ = p.framer.WritePing(true, frame.Data)
		case *h2.DataFrame:
			if frame.StreamID == transferStreamID {
				receivedBytes += len(frame.Data())
			}
		}
	}
}

// runLongTasks sends frames without reading, as an event loop does between its tasks.
func (p *rawPeer) runLongTasks() {
	for range 6 {
		time.Sleep(100 * time.Millisecond)
		_ = p.framer.WriteWindowUpdate(0, 1)
	}
}

func TestBusyClientOnIdleLinkIsNotLimited(t *testing.T) {
	t.Parallel()
	peer, probePayload := startProbedPeer(t, "tcp", "127.0.0.1:0")
	peer.runLongTasks()
	_ = peer.framer.WritePing(true, probePayload)
	// The response contains one probe.
	peer.requireResponseWithinRounds(t, 2, peer.runLongTasks)
}

func TestRoundsGrowWhenOnlyClientDelaysThem(t *testing.T) {
	t.Parallel()
	peer, _ := startLimitedPeer(t)
	peer.requireResponseWithinRounds(t, 15, peer.runLongTasks)
}

// runSilentTask neither sends nor reads, as a blocked event loop does.
func runSilentTask() { time.Sleep(600 * time.Millisecond) }

func TestSilentClientOnIdleLinkIsNotLimited(t *testing.T) {
	t.Parallel()
	peer, probePayload := startProbedPeer(t, "tcp", "127.0.0.1:0")
	time.Sleep(time.Second)
	_ = peer.framer.WritePing(true, probePayload)
	peer.requireResponseWithinRounds(t, 2, runSilentTask)
}

func TestRoundsGrowWhenOnlySilentClientDelaysThem(t *testing.T) {
	t.Parallel()
	peer, _ := startLimitedPeer(t)
	peer.requireResponseWithinRounds(t, 15, runSilentTask)
}

// delayFrame sends a frame that takes as long as a round trip of a distant client.
func (p *rawPeer) delayFrame() {
	defer p.holdPartialFrame()()
	time.Sleep(600 * time.Millisecond)
}

func TestRoundsGrowAfterLastingRiseOfLatency(t *testing.T) {
	t.Parallel()
	peer, _ := startLimitedPeer(t)
	peer.requireResponseWithinRounds(t, 30, peer.delayFrame)
}

func TestRiseOfLatencyDoesNotSlowLargeResponses(t *testing.T) {
	t.Parallel()
	peer, _ := startLimitedPeer(t)
	// Rounds that double from the start carry the response in six.
	peer.requireResponseWithinRounds(t, 7, peer.delayFrame)
}
