package rpc_test

import (
	"bytes"
	"testing"
	"time"

	h2 "golang.org/x/net/http2"
)

// startPausedPeer returns a connection that shares a congestion with others, and has exceeded its rate. Only the frame that closes its window is unacknowledged.
func startPausedPeer(t *testing.T) (peer *rawPeer, acknowledgment []byte) {
	const peerCount, callCount = 6, 4
	address := startRenewalService(t)
	var peers []*rawPeer
	var stoppers []func()
	for range peerCount {
		peer, acknowledgment = connectRenewingPeer(t, address, 2*callCount, 0)
		peers, stoppers = append(peers, peer), append(stoppers, peer.simulateBacklog())
	}
	for _, slowPeer := range peers {
		for isClosed, hasByteLimit := false, false; !isClosed || !hasByteLimit; {
			settings := readFrameOfType[*h2.SettingsFrame](slowPeer)
			if limit, hasLimit := settings.Value(h2.SettingMaxConcurrentStreams); hasLimit {
				isClosed = limit == 0
			} else if !settings.IsAck() {
				hasByteLimit = true
			}
		}
	}
	for _, stopBacklog := range stoppers {
		stopBacklog()
	}
	// A prompt acknowledgment would show that the connection does not share the congestion.
	time.Sleep(200 * time.Millisecond)
	// The probe, the closed window, the byte limit and perhaps a tentative limit are unacknowledged. Surplus acknowledgments are ignored.
	peer.writeFrames(bytes.Repeat(acknowledgment, 5))
	for peer.readStreamLimit() == 0 {
	}
	// The window is announced twice.
	peer.readStreamLimit()
	frames := [][]byte{acknowledgment, acknowledgment}
	for index := range uint32(callCount) {
		frames = append(frames, encodeCall(101+2*index, "/test/Generate", encodeSize(0)))
	}
	peer.writeFrames(frames...)
	if limit := peer.readStreamLimit(); limit != 0 {
		t.Fatalf("the limit after %d calls with prompt acknowledgments is %d, expected 0", callCount, limit)
	}
	return peer, acknowledgment
}

func TestPacingEndsWhenCallsStop(t *testing.T) {
	t.Parallel()
	peer, acknowledgment := startPausedPeer(t)
	pauseTime := time.Now()
	peer.writeFrames(acknowledgment)
	limit := peer.readStreamLimit()
	if elapsed := time.Since(pauseTime); limit == 0 || elapsed < 500*time.Millisecond {
		t.Fatalf("the limit is %d after %v, expected a pause and then an open window", limit, elapsed)
	}
	for ; limit != 1<<16; limit = peer.readStreamLimit() {
		peer.writeFrames(acknowledgment)
	}
}

func TestPacingEndsWithKeepAliveStream(t *testing.T) {
	t.Parallel()
	peer, _ := startPausedPeer(t)
	// Without the acknowledgment, no timer opens the window.
	peer.writeFrames(encodeResetFrame(renewalStreamID))
	if limit := peer.readStreamLimit(); limit != 1<<16 {
		t.Fatalf("the limit without a keepalive stream is %d, expected none", limit)
	}
}
