package reactor

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"time"
)

// WrapConn returns the Conn whose plaintext conn carries. conn is a socket, or the TLS connection of StartTLS or Reattach.
func WrapConn(conn net.Conn) *Conn {
	tlsConn, isTLS := conn.(*tls.Conn)
	if !isTLS {
		return &Conn{Conn: conn}
	}
	return &Conn{Conn: conn, TLSState: new(tlsConn.ConnectionState()), session: tlsConn.NetConn().(*tlsSession)}
}

// Reattach reverses Conn.Detach, and closes s. It returns the blocking connection that carries plaintext, and its
// socket. It first waits up to timeout until the socket has accepted unsent, which are bytes for WriteQueue.
func (s *Stream) Reattach(unsent []byte, timeout time.Duration) (conn, socket net.Conn, err error) {
	file := os.NewFile(uintptr(s.descriptor), "socket")
	socket, err = net.FileConn(file)
	_ = file.Close()
	if err != nil {
		return nil, nil, fmt.Errorf("duplicate socket descriptor: %w", err)
	}
	conn = socket
	output := net.Buffers{unsent}
	if session := s.session; session != nil {
		conn = session.tlsConn
		session.Conn = socket
		session.isDetached = false
		// Reading may have produced replies to key updates.
		replies := session.output.TakeBytes()
		output = append(output, replies.GetBytes())
	}
	err = socket.SetWriteDeadline(time.Now().Add(timeout)) //nolint:forbidigo // The deadline has a monotonic reading.
	if err == nil {
		_, err = output.WriteTo(socket)
	}
	if err = cmp.Or(err, socket.SetWriteDeadline(time.Time{})); err != nil {
		_ = socket.Close()
		return nil, nil, err
	}
	return conn, socket, nil
}
