package peer

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/eventloop"
	"quorate/internal/transport/reactor"
)

const (
	// maxQueuedBytes bounds what waits for a slow peer. Past it the connection is closed,
	// so the frames of one connection never have a gap.
	maxQueuedBytes = 64 << 20
	// maxReadBytesPerPoll keeps one peer's entries from delaying the other peers.
	maxReadBytesPerPoll = 4 << 20
	readBufferBytes     = 256 << 10
	// maxPieceBytes is written at a time, so that its ciphertext is still in the cache and the peer starts to decrypt early.
	maxPieceBytes = 192 << 10
	// framePriority is TC_PRIO_INTERACTIVE, the highest SO_PRIORITY that needs no privilege.
	// The queuing disciplines fq and pfifo_fast send such packets before those of the clients.
	framePriority = 6
)

var errQueueFull = fmt.Errorf("send queue exceeds %d bytes", maxQueuedBytes)

// socket carries the frames of a connection without blocking. Any goroutine may write, and one may read.
type socket struct {
	stream reactor.Stream
	// closeMutex is held for reading while stream is in use, so that no operation reaches a reused descriptor.
	closeMutex sync.RWMutex
	isClosed   bool
	// hasReceived is set by every successful Read, and cleared by the liveness check.
	hasReceived atomic.Bool

	// Only the reader uses these fields. readBudget is the number of bytes that Read may still take from the kernel.
	readBudget                           int
	unread, readBuffer, ciphertextBuffer []byte

	writeMutex sync.Mutex
	// queue holds the plaintext that waits for the drainQueue goroutine, which runs while isDraining.
	queue      reactor.ByteQueue
	isDraining bool
	piece      [][]byte
}

// attachConn takes over conn, and closes the socket when ctx ends.
func (s *socket) attachConn(ctx context.Context, conn *reactor.Conn) (err error) {
	if s.stream, err = conn.Detach(); err != nil {
		s.isClosed = true
		return err
	}
	s.readBuffer, s.ciphertextBuffer = make([]byte, readBufferBytes), make([]byte, readBufferBytes)
	s.stream.ShortenRetransmissionTimeout()
	// The kernel would otherwise deliver a proposal minutes after its connection, or its process, has ended.
	s.stream.DiscardOnClose()
	err = unix.SetsockoptInt(s.stream.GetDescriptor(), unix.SOL_SOCKET, unix.SO_PRIORITY, framePriority)
	context.AfterFunc(ctx, func() {
		s.writeMutex.Lock()
		if !s.isDraining {
			s.stream.SendCloseNotify()
		}
		s.writeMutex.Unlock()
		s.shutDown()
		s.closeMutex.Lock()
		defer s.closeMutex.Unlock()
		s.isClosed = true
		s.stream.Close()
	})
	return err
}

// deliverAfterClose lets the kernel go on sending what was written before the socket is closed.
func (s *socket) deliverAfterClose() error {
	return s.runIfOpen(func() error {
		return unix.SetsockoptLinger(s.stream.GetDescriptor(), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{})
	})
}

// shutDown ends the wait of drainQueue, and makes the reader see the end of the input.
func (s *socket) shutDown() { _ = unix.Shutdown(s.stream.GetDescriptor(), unix.SHUT_RDWR) }

func (s *socket) runIfOpen(operation func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return operation()
}

func (s *socket) addToEpoll(epoll eventloop.Epoll, token int32) error {
	return s.runIfOpen(func() error { return epoll.Control(unix.EPOLL_CTL_ADD, s.stream.GetDescriptor(), unix.EPOLLIN, token) })
}

func (s *socket) allowReads() { s.readBudget = maxReadBytesPerPoll }

// Read returns reactor.ErrWouldBlock if no input is available or readBudget is used up.
func (s *socket) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.readBudget <= 0 {
			return 0, reactor.ErrWouldBlock
		}
		// The next read reports an error again that came with input.
		if err := s.runIfOpen(s.fillReadBuffer); err != nil && len(s.unread) == 0 {
			return 0, err
		}
	}
	byteCount := copy(buffer, s.unread)
	s.unread = s.unread[byteCount:]
	s.hasReceived.Store(true)
	return byteCount, nil
}

func (s *socket) fillReadBuffer() error {
	byteCount, isDrained, err := s.stream.ReadAvailable(s.readBuffer, s.ciphertextBuffer)
	s.unread = s.readBuffer[:byteCount]
	if s.readBudget -= byteCount; isDrained {
		s.readBudget = 0
	}
	return err
}

// writeParts writes on the calling goroutine, which saves the wake-up of a writer goroutine.
// One is started only for what the kernel does not accept at once. It may modify the slice parts.
func (s *socket) writeParts(parts [][]byte) error {
	return s.runIfOpen(func() error {
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		if s.queue.GetLength() > maxQueuedBytes {
			return errQueueFull
		}
		for len(parts) > 0 && !s.isDraining {
			s.piece, parts = cutPiece(s.piece[:0], parts)
			unsent, err := s.stream.WriteBuffers(s.piece)
			if clear(s.piece); err != nil {
				return err
			}
			if s.isDraining = unsent.GetLength() > 0; s.isDraining {
				go s.drainQueue(unsent)
			}
		}
		s.queue.AppendBuffers(parts)
		return nil
	})
}

// cutPiece moves the first maxPieceBytes of parts to piece.
func cutPiece(piece, parts [][]byte) (_, remainder [][]byte) {
	for freeBytes := maxPieceBytes; len(parts) > 0; parts = parts[1:] {
		if len(parts[0]) > freeBytes {
			piece, parts[0] = append(piece, parts[0][:freeBytes]), parts[0][freeBytes:]
			break
		}
		piece, freeBytes = append(piece, parts[0]), freeBytes-len(parts[0])
	}
	return piece, parts
}

// drainQueue writes unsent and then the queue, until that is empty.
// After an error isDraining stays true, because nothing may follow a partial frame, and the reader reports the end.
func (s *socket) drainQueue(unsent reactor.ByteQueue) {
	_ = s.runIfOpen(func() (err error) {
		for err == nil && unsent.GetLength() > 0 {
			// An interrupted wait only causes a write that sends nothing.
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.stream.GetDescriptor()), Events: unix.POLLOUT}}, -1)
			if _, err = s.stream.WriteQueue(&unsent, math.MaxInt); err == nil && unsent.GetLength() == 0 {
				if unsent = s.takeQueue(); unsent.GetLength() > 0 {
					err = s.stream.Encrypt(&unsent)
				}
			}
		}
		if err != nil {
			s.shutDown()
		}
		return err
	})
}

func (s *socket) takeQueue() reactor.ByteQueue {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isDraining = s.queue.GetLength() > 0
	return s.queue.TakeBytes()
}
