package peer

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

// blackHoleListener never reads from a connection with large segments while isDropping, as if its hello were lost.
type blackHoleListener struct {
	net.Listener
	t          *testing.T
	isDropping atomic.Bool
}

func (l *blackHoleListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !l.isDropping.Load() {
			return conn, err
		}
		rawConn, err := conn.(*net.TCPConn).SyscallConn()
		var segmentBytes int
		if err == nil {
			err = rawConn.Control(func(descriptor uintptr) {
				segmentBytes, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
			})
		}
		if err != nil || segmentBytes <= smallSegmentBytes {
			return conn, err
		}
		l.t.Cleanup(func() { conn.Close() })
	}
}

func TestLinkUsesSmallSegmentsWhenHelloIsDropped(t *testing.T) {
	t.Parallel()
	nodes, membership := newNodes(t, 2)
	first, second := nodes[0], nodes[1]
	listener := &blackHoleListener{Listener: second.listener, t: t}
	second.listener = listener
	for _, node := range nodes {
		node.options.Timeout = time.Second
	}
	// Only the first node dials.
	second.startMember(t, testClusterID, membership[1:])
	first.startMember(t, testClusterID, membership)
	testutil.WaitUntil(t, "the control connection is open", func() bool { return (*first.links.Load())[2].control.active.Load() != nil })
	listener.isDropping.Store(true)
	first.ResetConnection(2)
	first.waitForDelivery(t, second, "after the reset")
}

func TestResetOfBothConnectionsIsOneFailure(t *testing.T) {
	var detector blackHoleDetector
	control := &connection{}
	for _, now := range []time.Duration{time.Minute, time.Minute + time.Millisecond, time.Minute + time.Second} {
		if detector.recordFailure(control, now, time.Second); detector.hasRepeated != (now == time.Minute+time.Second) {
			t.Errorf("after the failure at %v, hasRepeated is %t", now, detector.hasRepeated)
		}
	}
}

func TestFailureJustAfterNewControlConnectionIsIgnored(t *testing.T) {
	var detector blackHoleDetector
	control := &connection{startTime: time.Minute}
	detector.recordFailure(control, time.Minute+time.Millisecond, time.Second)
	if detector.recordFailure(control, time.Minute+time.Second, time.Second); detector.hasRepeated {
		t.Error("hasRepeated is true, although the control connection has outlasted only one stall")
	}
}

func TestFailuresDuringPartitionAreIgnored(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	nodes, membership := newNodes(t, 2)
	for _, node := range nodes {
		node.options.Timeout = timeout
	}
	// Only the first node dials.
	nodes[1].startMember(t, testClusterID, membership[1:])
	nodes[0].startMember(t, testClusterID, membership)
	l := (*nodes[0].links.Load())[2]
	testutil.WaitUntil(t, "the control connection is open", func() bool { return l.control.active.Load() != nil })
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	descriptor := l.control.active.Load().socket.stream.GetDescriptor()
	testutil.RequireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	var detector blackHoleDetector
	testutil.WaitUntil(t, "the partition is recorded", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		detector = l.blackHole
		return detector.partitionTime != 0
	})
	control := &connection{}
	for _, delay := range []time.Duration{0, timeout / 2, timeout, 2 * timeout} {
		if detector.recordFailure(control, detector.partitionTime+delay, timeout); detector.hasRepeated != (delay == 2*timeout) {
			t.Errorf("after the failure %v after the partition, hasRepeated is %t", delay, detector.hasRepeated)
		}
	}
}
