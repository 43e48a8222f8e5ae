package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"

	"golang.org/x/net/http2"

	"quorate/internal/transport/reactor"
)

const http1Protocol = "http/1.1"

// acceptTLS runs the handshake. It prefers HTTP/2, which carries both gRPC and plain requests.
// isGRPCOnly is true for a client that offers h2 but not http/1.1, as gRPC libraries do.
func acceptTLS(ctx context.Context, conn *reactor.Conn, pending *handshake, original *tls.Config) (isGRPCOnly bool, err error) {
	selectConfig := func(hello *tls.ClientHelloInfo) (config *tls.Config, err error) {
		isGRPCOnly = slices.Contains(hello.SupportedProtos, http2.NextProtoTLS) && !slices.Contains(hello.SupportedProtos, http1Protocol)
		if original.GetConfigForClient != nil {
			config, err = original.GetConfigForClient(hello)
		}
		config = cmp.Or(config, original).Clone()
		config.NextProtos = []string{http2.NextProtoTLS, http1Protocol}
		config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = true, true
		return config, err
	}
	err = pending.startTLS(ctx, conn, &tls.Config{GetConfigForClient: selectConfig})
	return isGRPCOnly, err
}

func (h *handshake) startTLS(ctx context.Context, conn *reactor.Conn, config *tls.Config) error {
	if err := h.waitForFirstTurn(ctx); err != nil {
		return err
	}
	queued := &queuedConn{conn.Conn, h}
	defer queued.endQueuing()
	conn.Conn = queued
	return conn.StartTLS(ctx, config, tls.Server)
}

// readPreface reads from a plaintext socket until the bytes equal or contradict the HTTP/2 preface.
func readPreface(ctx context.Context, socket net.Conn) (prefix []byte, err error) {
	stopClose := context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer stopClose()
	prefix = make([]byte, 0, len(http2.ClientPreface))
	for len(prefix) < cap(prefix) && string(prefix) == http2.ClientPreface[:len(prefix)] {
		byteCount, err := socket.Read(prefix[len(prefix):cap(prefix)])
		if err != nil {
			return nil, fmt.Errorf("read protocol preface: %w", err)
		}
		prefix = prefix[:len(prefix)+byteCount]
	}
	return prefix, nil
}

func isCompletePreface(prefix []byte) bool { return string(prefix) == http2.ClientPreface }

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

func (c *prefixedConn) NetConn() net.Conn { return c.Conn }
