package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"golang.org/x/net/http2"
)

// handshakenSocket is a socket whose TLS handshake and protocol selection are complete.
type handshakenSocket struct {
	socket net.Conn
	// tlsSession and tlsState are nil for plaintext.
	tlsSession *tlsSession
	tlsState   *tls.ConnectionState
	// prefix holds the bytes that protocol selection read from a plaintext socket.
	prefix []byte
	// isGRPCOnly is true for a client that speaks only HTTP/2, as gRPC libraries do.
	isGRPCOnly bool
}

// performTLSHandshake runs the handshake of newConn, which is tls.Server or tls.Client.
func performTLSHandshake(ctx context.Context, socket net.Conn, config *tls.Config, newConn func(net.Conn, *tls.Config) *tls.Conn) (*handshakenSocket, error) {
	session := &tlsSession{Conn: socket}
	session.tlsConn = newConn(session, config)
	if err := session.tlsConn.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	state := session.tlsConn.ConnectionState()
	return &handshakenSocket{socket: socket, tlsSession: session, tlsState: &state, isGRPCOnly: state.NegotiatedProtocol == http2.NextProtoTLS && !session.offersHTTP1}, nil
}

// detectProtocol reads from a plaintext socket until the bytes equal or contradict the HTTP/2 preface.
func detectProtocol(ctx context.Context, socket net.Conn) (*handshakenSocket, error) {
	stopClose := context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer stopClose()
	prefix := make([]byte, 0, len(http2.ClientPreface))
	for len(prefix) < cap(prefix) && string(prefix) == http2.ClientPreface[:len(prefix)] {
		byteCount, err := socket.Read(prefix[len(prefix):cap(prefix)])
		if err != nil {
			return nil, fmt.Errorf("read protocol preface: %w", err)
		}
		prefix = prefix[:len(prefix)+byteCount]
	}
	return &handshakenSocket{socket: socket, prefix: prefix, isGRPCOnly: string(prefix) == http2.ClientPreface}, nil
}

// getBlockingConn returns the plaintext byte stream from its start.
func (h *handshakenSocket) getBlockingConn() net.Conn {
	if h.tlsSession != nil {
		return h.tlsSession.tlsConn
	}
	return &prefixedConn{Conn: h.socket, prefix: h.prefix}
}

type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}
