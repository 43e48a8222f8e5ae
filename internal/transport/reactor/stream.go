package reactor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is a TCP or Unix connection while it still blocks.
type Conn struct {
	// Conn carries plaintext: it is the TLS connection after StartTLS.
	net.Conn
	// TLSState is nil without TLS.
	TLSState *tls.ConnectionState
	session  *tlsSession
}

// StartTLS runs the handshake of newConn, which is tls.Server or tls.Client.
func (c *Conn) StartTLS(ctx context.Context, config *tls.Config, newConn func(net.Conn, *tls.Config) *tls.Conn) error {
	session := &tlsSession{Conn: c.Conn}
	session.tlsConn = newConn(session, config)
	if err := session.tlsConn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	c.Conn, c.session, c.TLSState = session.tlsConn, session, new(session.tlsConn.ConnectionState())
	return nil
}

// Detach closes c, and returns its continuation on a descriptor that the Go runtime's poller does not watch.
func (c *Conn) Detach() (stream Stream, err error) {
	socket := c.Conn
	if c.session != nil {
		socket, c.session.isDetached = c.session.Conn, true
		stream = Stream{session: c.session, footprint: c.session.findFootprint()}
	}
	stream.descriptor, err = detachDescriptor(socket)
	return stream, err
}

// Stream is a connection, with or without TLS, whose operations never block.
// One read and one write may run at the same time. Close must not overlap any method.
type Stream struct {
	descriptor int
	session    *tlsSession
	footprint  tlsFootprint
}

// GetDescriptor returns the socket's file descriptor.
func (s *Stream) GetDescriptor() int { return s.descriptor }

// IsEncrypted reports whether the connection uses TLS.
func (s *Stream) IsEncrypted() bool { return s.session != nil }

// ReadAvailable makes one system call and stores plaintext in buffer, also if it returns an error. isDrained means that
// epoll reports any further input. With TLS, buffer and scratch must be equally long, and longer than maxHeldBytes.
func (s *Stream) ReadAvailable(buffer, scratch []byte) (byteCount int, isDrained bool, err error) {
	target := buffer
	if s.session != nil {
		target = scratch[:len(buffer)-maxHeldBytes]
	}
	byteCount, errno := transferBytes(unix.SYS_RECVFROM, s.descriptor, target)
	isDrained = byteCount < len(target)
	if errno == 0 && byteCount == 0 {
		err = io.EOF
	} else if errno != 0 && errno != unix.EAGAIN {
		err = errno
	}
	if s.session != nil {
		var decryptErr error
		if byteCount, decryptErr = s.session.decryptRecords(buffer, target[:byteCount]); decryptErr != nil {
			err = decryptErr
		}
	}
	return byteCount, isDrained, err
}

// Encrypt replaces the plaintext in queue by the bytes for WriteQueue. Without TLS they are the same.
func (s *Stream) Encrypt(queue *ByteQueue) error {
	if s.session == nil {
		return nil
	}
	return s.session.encryptQueue(ByteQueue{}, queue)
}

// AppendCiphertext encrypts buffers, and appends the result to queue, which holds bytes for WriteQueue. It requires TLS.
func (s *Stream) AppendCiphertext(queue *ByteQueue, buffers [][]byte) error {
	return s.session.encryptQueue(queue.TakeBytes(), queue, buffers...)
}

// WriteQueue sends up to maxBytes of queue, which must not be empty, and removes what the socket accepted.
func (s *Stream) WriteQueue(queue *ByteQueue, maxBytes int) (isSocketFull bool, err error) {
	data := queue.GetBytes()
	data = data[:min(len(data), maxBytes)]
	byteCount, errno := transferBytes(unix.SYS_SENDTO, s.descriptor, data)
	if errno != 0 && errno != unix.EAGAIN {
		return false, errno
	}
	queue.ConsumeBytes(byteCount)
	return byteCount < len(data), nil
}

// WriteBuffers sends plaintext with one system call, and without TLS copies only what the
// socket does not accept. It returns that rest for WriteQueue, and may modify the slice buffers.
func (s *Stream) WriteBuffers(buffers [][]byte) (unsent ByteQueue, err error) {
	if s.session != nil {
		if err = s.AppendCiphertext(&unsent, buffers); err == nil {
			_, err = s.WriteQueue(&unsent, math.MaxInt)
		}
		return unsent, err
	}
	buffers, errno := sendBuffers(s.descriptor, buffers)
	unsent.AppendBuffers(buffers)
	if errno != 0 && !errors.Is(errno, unix.EAGAIN) {
		err = errno
	}
	return unsent, err
}

// SetAcknowledgmentTimeout ends the connection when the peer accepts none of its output for timeout. A Unix socket ignores it.
func (s *Stream) SetAcknowledgmentTimeout(timeout time.Duration) {
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// ShortenRetransmissionTimeout lowers TCP's minimum of 200 ms, which a lost packet otherwise costs. Both ends must call it, because it also
// bounds their delayed acknowledgments. A Unix socket and Linux before 6.15 ignore it.
func (s *Stream) ShortenRetransmissionTimeout() {
	const minTimeout = 20 * time.Millisecond
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minTimeout.Microseconds()))
}

// SendCloseNotify sends TLS's close_notify alert once, and returns the part that the socket did not accept, for WriteQueue.
// It counts as a write, and all earlier ciphertext must have been sent. Errors mean that the connection has ended, which reads report.
func (s *Stream) SendCloseNotify() (unsent ByteQueue) {
	if s.session == nil || s.session.tlsConn.CloseWrite() != nil {
		return unsent
	}
	s.session.outputMutex.Lock()
	unsent = s.session.output.TakeBytes()
	s.session.outputMutex.Unlock()
	if unsent.GetLength() > 0 {
		if _, err := s.WriteQueue(&unsent, math.MaxInt); err != nil {
			unsent.ClearBytes()
		}
	}
	return unsent
}

// CloseWrite shuts the sending half down. It fails only if the connection has ended, which reads report.
func (s *Stream) CloseWrite() { _ = unix.Shutdown(s.descriptor, unix.SHUT_WR) }

// DiscardOnClose makes Close drop the unsent bytes and reset the connection. It fails only for a closed descriptor.
func (s *Stream) DiscardOnClose() {
	_ = unix.SetsockoptLinger(s.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

// Close releases the descriptor.
func (s *Stream) Close() { _ = unix.Close(s.descriptor) }
