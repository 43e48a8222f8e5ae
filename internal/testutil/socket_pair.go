package testutil

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// NewSocketPair returns the two ends of a Unix stream socket.
func NewSocketPair(t *testing.T) (sockets [2]net.Conn) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	RequireNoError(t, err)
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		sockets[index], err = net.FileConn(file)
		RequireNoError(t, err)
		RequireNoError(t, file.Close())
	}
	return sockets
}
