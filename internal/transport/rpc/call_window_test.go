package rpc_test

import (
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// readStreamLimit acknowledges only the SETTINGS frames without a stream limit.
func (p *rawPeer) readStreamLimit() uint32 {
	for {
		settings := readFrameOfType[*h2.SettingsFrame](p)
		if limit, hasLimit := settings.Value(h2.SettingMaxConcurrentStreams); hasLimit {
			return limit
		} else if !settings.IsAck() {
			_ = p.framer.WriteSettingsAck()
		}
	}
}

func TestSlowConnectionWithRenewalsGetsTemporaryStreamLimit(t *testing.T) {
	t.Parallel()
	const fullLimit, callCount = 1 << 16, 200
	peer, acknowledgment := startRenewingPeer(t, callCount, 0)
	if probeLimit, overdueLimit := peer.readStreamLimit(), peer.readStreamLimit(); probeLimit != fullLimit || overdueLimit != 0 {
		t.Fatalf("the limits without an acknowledgment are %d and %d, expected %d and 0", probeLimit, overdueLimit, fullLimit)
	}
	peer.writeFrames(acknowledgment, acknowledgment)
	limit := peer.readStreamLimit()
	if limit < 2 || limit > callCount {
		t.Fatalf("the limit after the backlog is %d, expected 2 to %d", limit, callCount)
	}
	for ; limit != fullLimit; limit = peer.readStreamLimit() {
		peer.writeFrames(acknowledgment)
	}
}

// startRenewingPeer acknowledges the preface after prefaceDelay, opens a keepalive stream and makes callCount calls.
func startRenewingPeer(t *testing.T, callCount int, prefaceDelay time.Duration) (*rawPeer, []byte) {
	return connectRenewingPeer(t, startRenewalService(t).address, callCount, prefaceDelay)
}

func startRenewalService(t *testing.T) *testServer {
	service := newTestService()
	service.router.HandleUnary(etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, func(*FlushQueue, Call, []byte) {})
	socket := testutil.RequireResult(net.Listen("unix", ""))(t)
	return serveTestService(t, service, socket, listener.Options{})
}

func connectRenewingPeer(t *testing.T, address string, callCount int, prefaceDelay time.Duration, headerPairs ...string) (*rawPeer, []byte) {
	peer := newRawPeer(t, dialNetwork(t, "unix", address))
	acknowledgment := encodeFrame(h2.FrameSettings, h2.FlagSettingsAck, 0, nil)
	peer.readStreamLimit()
	time.Sleep(prefaceDelay)
	frames := [][]byte{acknowledgment, encodeHeadersFrame(1, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, headerPairs...)}
	for index := range uint32(callCount) {
		frames = append(frames, encodeCall(3+2*index, "/test/Generate", encodeSize(0)))
	}
	peer.writeFrames(frames...)
	return peer, acknowledgment
}

func TestProbeOfDistantConnectionIsOverdueLater(t *testing.T) {
	t.Parallel()
	const roundTripTime, overdueTime = 500 * time.Millisecond, 400 * time.Millisecond
	startTime := time.Now()
	peer, _ := startRenewingPeer(t, 200, roundTripTime)
	peer.readStreamLimit()
	if limit, elapsed := peer.readStreamLimit(), time.Since(startTime); limit != 0 || elapsed < 2*roundTripTime+overdueTime*3/4 {
		t.Fatalf("the limit became %d after %v, expected 0 after two round trips of %v and %v", limit, elapsed, roundTripTime, overdueTime)
	}
}

func TestCCoreClientGetsNoStreamLimit(t *testing.T) {
	t.Parallel()
	peer, _ := connectRenewingPeer(t, startRenewalService(t).address, 200, 0, "user-agent", "grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)")
	if probeLimit, overdueLimit := peer.readStreamLimit(), peer.readStreamLimit(); probeLimit != 1<<16 || overdueLimit != probeLimit {
		t.Fatalf("the limits without an acknowledgment are %d and %d, expected %d twice", probeLimit, overdueLimit, 1<<16)
	}
}

// A client without a free stream sends nothing, so it never learns that the server's kernel has aborted the connection.
func TestKnownIssueClosedCallWindowCanBlockClient(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	peer, _ := startRenewingPeer(t, 200, 0)
	peer.readStreamLimit()
	if limit := peer.readStreamLimit(); limit < 2 {
		t.Fatalf("the limit while a probe is overdue is %d, expected a stream beside that of the renewals", limit)
	}
}

func TestServerSurvivesProbeAfterRefusedRenewalStream(t *testing.T) {
	t.Parallel()
	const callCount = 64
	server := startRenewalService(t)
	peer := newRawPeer(t, dialNetwork(t, "unix", server.address))
	acknowledgment := encodeFrame(h2.FrameSettings, h2.FlagSettingsAck, 0, nil)
	peer.readStreamLimit()
	peer.writeFrames(acknowledgment, encodeCall(1, "/test/Hold", nil))
	heldCall, shutdownErrors := receiveValue(t, server.heldCalls), make(chan error, 1)
	go func() { shutdownErrors <- server.server.Shutdown(newTestContext(t)) }()
	readFrameOfType[*h2.GoAwayFrame](peer)
	frames := [][]byte{encodeHeadersFrame(3, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName)}
	for index := range uint32(callCount) {
		frames = append(frames, encodeHeadersFrame(5+2*index, "/test/Echo"))
	}
	peer.writeFrames(append(frames, acknowledgment)...)
	for range frames {
		peer.requireReset(h2.ErrCodeRefusedStream)
	}
	peer.waitForProcessing()
	runAndFlush(func(flushQueue *FlushQueue) { heldCall.Reply(flushQueue, nil) })
	peer.requireStatus(codes.OK)
	_ = peer.socket.Close()
	testutil.RequireNoError(t, receiveValue(t, shutdownErrors))
}

// hasDataBeforePingAck sends a PING, and reports whether a DATA frame of streamID precedes its ACK.
func (p *rawPeer) hasDataBeforePingAck(t *testing.T, streamID uint32) (hasData bool) {
	testutil.RequireNoError(t, p.framer.WritePing(false, [8]byte{}))
	for {
		switch frame := testutil.RequireResult(p.framer.ReadFrame())(t).(type) {
		case *h2.DataFrame:
			hasData = hasData || frame.StreamID == streamID
		case *h2.PingFrame:
			if frame.IsAck() {
				return hasData
			}
		}
	}
}

func TestResponsesWaitUntilFirstClosureOfWindowIsAcknowledged(t *testing.T) {
	t.Parallel()
	const method, callCount, heldStreamID, otherStreamID = "/test/Get", 200, 1001, 1003
	service := newTestService()
	service.router.HandleUnary(etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, func(*FlushQueue, Call, []byte) {})
	service.router.HandleUnary(method, func(queue *FlushQueue, call Call, _ []byte) { call.Reply(queue, nil) })
	service.router.RefuseUnderOverload(method, func(CallInfo, int) {})
	server := serveTestService(t, service, testutil.RequireResult(net.Listen("unix", ""))(t), listener.Options{})
	peer, acknowledgment := connectRenewingPeer(t, server.address, callCount, 0)
	for limit := peer.readStreamLimit(); limit != 0; {
		limit = peer.readStreamLimit()
	}
	peer.writeFrames(encodeCall(heldStreamID, method, nil))
	if peer.hasDataBeforePingAck(t, heldStreamID) {
		t.Fatal("a KV call was answered before the ACK of the stream limit 0, expected its response to wait")
	}
	peer.writeFrames(encodeCall(otherStreamID, "/test/Generate", encodeSize(0)))
	if !peer.hasDataBeforePingAck(t, otherStreamID) {
		t.Fatal("another call was not answered, expected only KV calls to wait")
	}
	peer.writeFrames(acknowledgment, acknowledgment)
	if streamID := readFrameOfType[*h2.DataFrame](peer).StreamID; streamID != heldStreamID {
		t.Fatalf("the next response is that of stream %d, expected %d", streamID, heldStreamID)
	}
}
