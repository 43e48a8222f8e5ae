package peer

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxQueuedBytes bounds what waits for a slow peer. Past it the connection is closed,
	// so the frames of one connection never have a gap.
	maxQueuedBytes = 64 << 20
	// maxRetainedBufferBytes bounds the buffers that an idle connection keeps.
	maxRetainedBufferBytes = 4 << 20
)

var errQueueFull = fmt.Errorf("send queue exceeds %d bytes", maxQueuedBytes)

// socket is a TCP connection whose writes stop blocking after enableQueue. It lies
// below TLS, so encrypted connections get the same write path.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// hasReceived is set by every successful Read, and cleared by the liveness check.
	hasReceived atomic.Bool

	mutex     sync.Mutex
	isQueuing bool
	queue     []byte
	spare     []byte
	// isDraining is true while the drainQueue goroutine owns the write side.
	isDraining bool
	// writeQueueOnce is tryWrite, bound once so that flush does not allocate.
	writeQueueOnce func(descriptor uintptr) bool
	writtenBytes   int
}

func newSocket(conn net.Conn) (*socket, error) {
	syscallConn, ok := conn.(syscall.Conn)
	if !ok {
		return nil, errors.New("connection has no file descriptor")
	}
	raw, err := syscallConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, raw: raw}
	s.writeQueueOnce = s.tryWrite
	return s, nil
}

func (s *socket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if byteCount > 0 {
		s.hasReceived.Store(true)
	}
	return byteCount, err
}

// enableQueue makes Write append to the queue, which flush sends.
func (s *socket) enableQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isQueuing = true
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isQueuing {
		s.mutex.Unlock()
		return s.Conn.Write(data)
	}
	defer s.mutex.Unlock()
	s.queue = append(s.queue, data...)
	return len(data), nil
}

// isQueueFull reports whether the queue has passed its limit.
func (s *socket) isQueueFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue) > maxQueuedBytes
}

// flush writes the queue on the calling goroutine, which saves the wake-up of a
// writer goroutine. One is started only for what the kernel does not accept at once.
func (s *socket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining {
		return nil
	}
	if err := s.raw.Write(s.writeQueueOnce); err != nil {
		return err
	}
	if s.writtenBytes == len(s.queue) {
		s.queue = recycleBuffer(s.queue)
		return nil
	}
	s.isDraining = true
	go s.drainQueue(s.writtenBytes)
	return nil
}

// tryWrite makes one non-blocking write. After an error, drainQueue repeats the write and handles it.
func (s *socket) tryWrite(descriptor uintptr) bool {
	byteCount, _ := unix.Write(int(descriptor), s.queue)
	s.writtenBytes = max(byteCount, 0)
	return true
}

// drainQueue writes the queue from offset on, until it is empty.
func (s *socket) drainQueue(offset int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.queue) > 0; offset = 0 {
		data := s.queue
		s.queue, s.spare = s.spare, nil
		s.mutex.Unlock()
		_, err := s.Conn.Write(data[offset:])
		s.mutex.Lock()
		if err != nil {
			// isDraining stays true: nothing may follow a partial frame.
			s.Close()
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
