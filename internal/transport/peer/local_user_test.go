package peer

import (
	"net"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

// denyNetlinkSockets makes socket(AF_NETLINK, ...) fail on the calling thread, as on a kernel without sock_diag.
func denyNetlinkSockets(t *testing.T) {
	// The thread ends with the goroutine, because it stays locked.
	runtime.LockOSThread()
	const syscallNumberOffset, firstArgumentOffset = 0, 16
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: syscallNumberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SOCKET, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: firstArgumentOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.AF_NETLINK, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EAFNOSUPPORT)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	testutil.RequireNoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Fatalf("install the seccomp filter: %v", errno)
	}
}

func TestPeerOfUnknownUserIsRefused(t *testing.T) {
	t.Parallel()
	nodes, _ := newNodes(t, 1)
	nodes[0].options.RequiresSameUser = true
	denyNetlinkSockets(t)
	nodes[0].openTransport(t)
	conn, err := net.Dial("tcp", nodes[0].member.PeerAddress)
	testutil.RequireNoError(t, err)
	defer conn.Close()
	for side, check := range map[string]func(net.Conn) error{"dialing": nodes[0].checkDialingUser, "listening": nodes[0].checkListeningUser} {
		if err := check(conn); err == nil || !strings.Contains(err.Error(), "peer TLS") {
			t.Errorf("check of the %s user: error is %v, expected a refusal that names the remedy", side, err)
		}
	}
}
