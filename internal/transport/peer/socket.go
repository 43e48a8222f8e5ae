package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/eventloop"
	"quorate/internal/transport/reactor"
)

const (
	// maxQueuedBytes bounds what waits for a slow peer. Past it the connection is closed,
	// so the frames of one connection never have a gap.
	maxQueuedBytes = 64 << 20
	// maxRetainedBufferBytes bounds the buffers that an idle connection keeps.
	maxRetainedBufferBytes = 4 << 20
	// maxReadBytesPerPoll keeps one peer's entries from delaying the other peers.
	maxReadBytesPerPoll = 4 << 20
	// minVectoredBytes is the size from which a plaintext frame is sent without copying it.
	minVectoredBytes = 32 << 10
)

var errQueueFull = fmt.Errorf("send queue exceeds %d bytes", maxQueuedBytes)

// socket is a TCP connection whose reads and writes stop blocking after detachDescriptor. It
// lies below TLS, so encrypted connections get the same paths.
type socket struct {
	net.Conn
	// hasReceived is set by every successful Read, and cleared by the liveness check.
	hasReceived atomic.Bool
	// file replaces Conn after detachDescriptor. It is in blocking mode, so the runtime's poller does not watch it.
	file *os.File
	raw  syscall.RawConn

	// readBudget is the number of bytes that Read may still take. Only the reader uses it and receiving.
	readBudget int
	receiving  transfer

	mutex   sync.Mutex
	queue   []byte
	spare   []byte
	sending transfer
	// isDraining is true while the drainQueue goroutine owns the write side.
	isDraining bool
}

// transfer makes non-blocking system calls through a RawConn without allocating.
type transfer struct {
	buffer    []byte
	byteCount int
	errno     unix.Errno
	call      func(descriptor uintptr)
}

func (t *transfer) bindSystemCall(trap uintptr) {
	t.call = func(descriptor uintptr) {
		t.byteCount, t.errno = reactor.TransferBytes(trap, int(descriptor), t.buffer)
	}
}

func (t *transfer) runSystemCall(raw syscall.RawConn, buffer []byte) (int, error) {
	t.buffer = buffer
	err := raw.Control(t.call)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno == unix.EAGAIN:
		return 0, reactor.ErrWouldBlock
	case t.errno != 0:
		return 0, t.errno
	}
	return t.byteCount, nil
}

// detachDescriptor makes Read return reactor.ErrWouldBlock, and Write append to the queue that flushQueue
// sends. It must not overlap either. The socket is closed when ctx ends.
func (s *socket) detachDescriptor(ctx context.Context) error {
	descriptor, err := reactor.DetachSocket(s.Conn)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(descriptor, false)
	s.file = os.NewFile(uintptr(descriptor), "peer")
	s.raw, _ = s.file.SyscallConn() // It fails only for a nil file.
	s.receiving.bindSystemCall(unix.SYS_RECVFROM)
	s.sending.bindSystemCall(unix.SYS_SENDTO)
	context.AfterFunc(ctx, func() {
		s.shutDown()
		s.file.Close()
	})
	return err
}

// shutDown ends a blocked write, and makes the reader see the end of the input.
func (s *socket) shutDown() {
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
}

func (s *socket) addToEpoll(epoll eventloop.Epoll, token int32) (err error) {
	if s.raw == nil {
		return net.ErrClosed
	}
	controlErr := s.raw.Control(func(descriptor uintptr) {
		err = epoll.Control(unix.EPOLL_CTL_ADD, int(descriptor), unix.EPOLLIN, token)
	})
	return errors.Join(controlErr, err)
}

func (s *socket) allowReads() { s.readBudget = maxReadBytesPerPoll }

func (s *socket) Read(buffer []byte) (byteCount int, err error) {
	switch {
	case s.file == nil:
		return s.Conn.Read(buffer)
	case s.readBudget <= 0:
		return 0, reactor.ErrWouldBlock
	}
	if byteCount, err = s.receiving.runSystemCall(s.raw, buffer); byteCount == 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	s.hasReceived.Store(true)
	// After a short read the next call would fail, and epoll reports later input.
	if s.readBudget -= byteCount; byteCount < len(buffer) {
		s.readBudget = 0
	}
	return byteCount, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if s.file == nil {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, data...)
	return len(data), nil
}

// writeVectored is Write and flushQueue for a frame in parts. It queues only what the kernel does not accept at once.
func (s *socket) writeVectored(parts [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDraining && len(s.queue) == 0 {
		// After an error, drainQueue repeats the write and handles it.
		_ = s.raw.Control(func(descriptor uintptr) { parts, _ = reactor.SendBuffers(int(descriptor), parts) })
	}
	for _, part := range parts {
		s.queue = append(s.queue, part...)
	}
	if !s.isDraining && len(s.queue) > 0 {
		s.isDraining = true
		go s.drainQueue(0)
	}
}

// isQueueFull reports whether the queue has passed its limit.
func (s *socket) isQueueFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue) > maxQueuedBytes
}

// flushQueue writes the queue on the calling goroutine, which saves the wake-up of a
// writer goroutine. One is started only for what the kernel does not accept at once.
func (s *socket) flushQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// drainQueue may have emptied the queue and ended since the caller's Write.
	if s.isDraining || len(s.queue) == 0 {
		return
	}
	// After an error, drainQueue repeats the write and handles it.
	if byteCount, _ := s.sending.runSystemCall(s.raw, s.queue); byteCount == len(s.queue) {
		s.queue = recycleBuffer(s.queue)
	} else {
		s.isDraining = true
		go s.drainQueue(byteCount)
	}
}

// drainQueue writes the queue from offset on, until it is empty.
func (s *socket) drainQueue(offset int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.queue) > 0; offset = 0 {
		data := s.queue
		s.queue, s.spare = s.spare, nil
		s.mutex.Unlock()
		_, err := s.file.Write(data[offset:])
		s.mutex.Lock()
		if err != nil {
			// isDraining stays true: nothing may follow a partial frame.
			s.shutDown()
			return
		}
		s.spare = recycleBuffer(data)
	}
	s.isDraining = false
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferBytes {
		return nil
	}
	return buffer[:0]
}
