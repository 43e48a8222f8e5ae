package rpc_test

import (
	"testing"
	"time"

	h2 "golang.org/x/net/http2"
)

const fullStreamLimit = 1 << 16

// pacedPeer has received a closed window and a probe, and acknowledged neither.
type pacedPeer struct {
	*rawPeer
	probePayload [8]byte
}

func startPacedPeers(t *testing.T, peerCount int) []pacedPeer {
	server := startRenewalService(t)
	peers := make([]pacedPeer, peerCount)
	for index := range peers {
		peers[index].rawPeer, _ = connectRenewingPeer(t, server.address, 1, 0)
		_ = peers[index].socket.SetReadDeadline(time.Now().Add(20 * time.Second))
		readFrameOfType[*h2.MetaHeadersFrame](peers[index].rawPeer)
	}
	server.server.GetRPCServer().ReportCongestion()
	for index := range peers {
		peers[index].probePayload = readFrameOfType[*h2.PingFrame](peers[index].rawPeer).Data
	}
	return peers
}

func TestEquallyDelayedProbesEndPacing(t *testing.T) {
	t.Parallel()
	peers := startPacedPeers(t, 4)
	time.Sleep(600 * time.Millisecond)
	for _, peer := range peers {
		_ = peer.framer.WritePing(true, peer.probePayload)
	}
	for _, peer := range peers {
		if limit := peer.readStreamLimit(); limit != fullStreamLimit {
			t.Fatalf("the limit after one round trip is %d, expected %d", limit, fullStreamLimit)
		}
	}
}
