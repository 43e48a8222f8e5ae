// Package echo is a bare TCP echo server. Its CPU time per request is the floor of any request-response protocol.
package echo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

const bufferBytes = 4096

// ServeGoroutines echoes with one goroutine per connection, as a plain Go server would, until listener is closed.
func ServeGoroutines(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			// io.Copy would use splice(2), which costs more for small messages.
			buffer := make([]byte, bufferBytes)
			for {
				length, err := connection.Read(buffer)
				if err != nil {
					return
				}
				if _, err := connection.Write(buffer[:length]); err != nil {
					return
				}
			}
		}()
	}
}

// ServeEpoll echoes with one epoll loop per core and one read and one write per request, until listener is closed.
func ServeEpoll(listener *net.TCPListener) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	pollers := make([]int, runtime.GOMAXPROCS(0))
	for index := range pollers {
		poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return fmt.Errorf("create epoll instance: %w", err)
		}
		pollers[index] = poller
		loops.Go(func() { runLoop(ctx, poller) })
	}
	for count := 0; ; count++ {
		connection, err := listener.AcceptTCP()
		if err != nil {
			return err
		}
		if err := addConnection(pollers[count%len(pollers)], connection); err != nil {
			return err
		}
	}
}

// addConnection moves the socket of connection from Go's poller to poller.
func addConnection(poller int, connection *net.TCPConn) error {
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	var socket int
	var duplicateErr error
	if err := raw.Control(func(descriptor uintptr) { socket, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); err != nil || duplicateErr != nil {
		return errors.Join(err, duplicateErr)
	}
	// A blocking write is the backpressure for a client that pipelines more than the socket buffers hold.
	if err := unix.SetNonblock(socket, false); err != nil {
		return err
	}
	return unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)})
}

func runLoop(ctx context.Context, poller int) {
	const pollTimeoutMilliseconds = 100
	defer unix.Close(poller)
	events := make([]unix.EpollEvent, 256)
	buffer := make([]byte, 16*bufferBytes)
	for ctx.Err() == nil {
		eventCount, _ := unix.EpollWait(poller, events, pollTimeoutMilliseconds)
		for _, event := range events[:max(eventCount, 0)] {
			if socket := int(event.Fd); !echoBytes(socket, buffer) {
				_ = unix.Close(socket)
			}
		}
	}
}

// echoBytes returns false if the connection has ended.
func echoBytes(socket int, buffer []byte) bool {
	length, err := unix.Read(socket, buffer)
	if length <= 0 {
		return errors.Is(err, unix.EINTR)
	}
	for unsent := buffer[:length]; len(unsent) > 0; {
		written, err := unix.Write(socket, unsent)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return false
		}
		unsent = unsent[max(written, 0):]
	}
	return true
}
