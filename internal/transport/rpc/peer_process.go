package rpc

import (
	"net"

	"golang.org/x/sys/unix"

	"quorate/internal/transport/reactor"
)

// DescribeConnection is NewPeer for an open connection.
func DescribeConnection(conn *reactor.Conn) Peer {
	described := NewPeer(conn.RemoteAddr(), conn.TLSState)
	described.processID = readPeerProcessID(conn.Conn)
	return described
}

func readPeerProcessID(conn net.Conn) (processID int32) {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return readPeerProcessID(wrapper.NetConn())
	}
	socket, isUnix := conn.(*net.UnixConn)
	if !isUnix {
		return 0
	}
	// These calls fail only for a closed socket, which serves no call.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				processID = credentials.Pid
			}
		})
	}
	return processID
}

// GetProcessID returns the process that has opened a call's Unix socket, as this PID namespace names it.
// It returns 0 for a TCP connection, and for a process that is outside this namespace and its descendants.
func GetProcessID(info CallInfo) int32 {
	if described, hasPeer := info.(interface{ getProcessID() int32 }); hasPeer {
		return described.getProcessID()
	}
	return 0
}

func (p *Peer) getProcessID() int32 { return p.processID }

func (s *stream) getProcessID() int32 { return s.connection.processID }
