package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"
)

// ClientOptions configures Dial. A zero field selects its default.
type ClientOptions struct {
	TLSConfig         *tls.Config
	LocalAddress      net.Addr
	MaxMessageBytes   int
	StreamWindowBytes int
	KeepaliveInterval time.Duration
	KeepaliveTimeout  time.Duration
}

// Method holds the request headers of a method.
type Method struct{}

// NewMethod returns the method with the given path and alternating metadata keys and values.
func NewMethod(path string, metadataPairs ...string) *Method { return &Method{} }

// WithTimeout returns a copy whose calls fail with DeadlineExceeded after timeout.
func (m *Method) WithTimeout(timeout time.Duration) *Method { return m }

// ClientConn is one connection to a server.
type ClientConn struct{}

// Dial connects to "host:port" or "unix:path".
func Dial(ctx context.Context, address string, options ClientOptions) (*ClientConn, error) {
	return nil, errors.ErrUnsupported
}

// Call starts a unary call.
func (c *ClientConn) Call(batch *Batch, method *Method, request []byte, handler ResponseHandler) {}

// CallAndWait is the blocking form of Call.
func (c *ClientConn) CallAndWait(ctx context.Context, method *Method, request []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// OpenStream starts a streaming call.
func (c *ClientConn) OpenStream(batch *Batch, method *Method, receiver Receiver) ClientStream {
	return nil
}

// Close ends all calls with Unavailable.
func (c *ClientConn) Close() {}

// Done is closed when the connection accepts no more calls.
func (c *ClientConn) Done() <-chan struct{} { return nil }
