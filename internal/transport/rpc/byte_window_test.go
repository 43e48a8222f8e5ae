package rpc_test

import (
	"bytes"
	"net"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	h2 "golang.org/x/net/http2"

	"quorate/internal/testutil"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

const renewalStreamID, transferStreamID, firstRoundLimitBytes = 1, 5, 4 << 10

// startLimitedPeer delays the ACK of a probe until the server lowers the stream window, which it returns.
func startLimitedPeer(t *testing.T) (peer *rawPeer, windowBytes int) {
	service := newTestService()
	service.router.HandleStream(etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, func(_ *FlushQueue, stream ServerStream) Receiver {
		return &echoReceiver{stream: stream, closeErrors: make(chan error, 1)}
	})
	socket := testutil.RequireResult(net.Listen("unix", ""))(t)
	serveTestService(t, service, socket, listener.Options{})
	peer = newRawPeer(t, dialNetwork(t, "unix", socket.Addr().String()), h2.Setting{ID: h2.SettingInitialWindowSize, Val: 1 << 30})
	_ = peer.framer.WriteWindowUpdate(0, 1<<30)
	peer.readStreamLimit()
	_ = peer.framer.WriteSettingsAck()
	peer.writeFrames(encodeHeadersFrame(renewalStreamID, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName), encodeCall(3, "/test/Generate", encodeSize(20_000)))
	probePayload := readFrameOfType[*h2.PingFrame](peer).Data
	window, hasWindow := readFrameOfType[*h2.SettingsFrame](peer).Value(h2.SettingInitialWindowSize)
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
