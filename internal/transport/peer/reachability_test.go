package peer

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

func disableLivenessChecks(first, second *testNode) {
	first.options.Timeout, second.options.Timeout = time.Hour, time.Hour
}

func TestPeerThatDropsPacketsIsUnreachable(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, false, disableLivenessChecks)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	descriptor := second.findActiveConnection(1).socket.stream.GetDescriptor()
	testutil.RequireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	first.Send(2, []byte("dropped"))
	testutil.WaitUntil(t, "the peer is unreachable", func() bool { return first.IsUnreachable(2) })
	first.ResetConnection(2)
	if first.waitForDelivery(t, second, "after the reset"); second.hasFrame("dropped") {
		t.Fatal("the frame from before the reset arrived")
	}
}

func TestPeerWithoutRouteIsUnreachable(t *testing.T) {
	t.Parallel()
	first, _ := startPair(t, false, disableLivenessChecks)
	const missingInterfaceIndex = 1 << 30
	descriptor := first.findActiveConnection(2).socket.stream.GetDescriptor()
	testutil.WaitUntil(t, "the peer has acknowledged all data", func() bool {
		info, err := first.findActiveConnection(2).readTCPInfo()
		return err == nil && info.Unacked == 0
	})
	testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, missingInterfaceIndex))
	first.Send(2, []byte("unsent"))
	testutil.WaitUntil(t, "the peer is unreachable", func() bool { return first.IsUnreachable(2) })
}

func TestPeerThatDoesNotReadIsReachable(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, false, disableLivenessChecks)
	receiver := &second.findActiveConnection(1).socket
	receiver.closeMutex.Lock()
	defer receiver.closeMutex.Unlock()
	// The small frames get delayed acknowledgements, and the large ones close the receive window.
	for _, frameBytes := range []int{1, 128 << 10} {
		for range 60 {
			if first.Send(2, make([]byte, frameBytes)); first.IsUnreachable(2) {
				t.Fatalf("with frames of %d bytes, the peer is unreachable", frameBytes)
			}
			time.Sleep(minUnreachableDuration / 10)
		}
	}
}
