package rpc

import "context"

// BurstMember is a call whose connection may have opened in a burst of TLS handshakes.
type BurstMember interface {
	// GetHandshakeBurst returns the connection's reactor.Conn.HandshakeBurst. Work that can wait should follow its end.
	GetHandshakeBurst() context.Context
}

// GetHandshakeBurst implements BurstMember.
func (s *stream) GetHandshakeBurst() context.Context { return s.connection.handshakeBurst }
