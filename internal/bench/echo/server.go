// Package echo is a bare TCP echo server and its client. The server's CPU time per request is the lower bound for any request-response protocol.
package echo

import (
	"context"
	"fmt"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// Each goroutine has a buffer of connectionBufferBytes, and each epoll loop one of receiveBufferBytes.
const (
	connectionBufferBytes = 4096
	receiveBufferBytes    = 64 << 10
)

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
			buffer := make([]byte, connectionBufferBytes)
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

// ServeEpoll echoes with loopCount epoll loops and one read and one write per request, until listener is closed.
func ServeEpoll(listener net.Listener, loopCount int) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	pollers := make([]int, loopCount)
	for index := range pollers {
		poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return fmt.Errorf("create epoll instance: %w", err)
		}
		pollers[index] = poller
		loops.Go(func() {
			runLoop(ctx, poller, func(socket int, buffer []byte) {
				if !copyBytes(socket, socket, buffer) {
					_ = unix.Close(socket)
				}
			})
		})
	}
	for count := 0; ; count++ {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		if err := addConnection(pollers[count%len(pollers)], connection, func(int) {}); err != nil {
			return err
		}
	}
}

func runLoop(ctx context.Context, poller int, handleReadable func(socket int, buffer []byte)) {
	const pollTimeoutMilliseconds = 100
	defer unix.Close(poller)
	events := make([]unix.EpollEvent, 256)
	buffer := make([]byte, receiveBufferBytes)
	for ctx.Err() == nil {
		eventCount, _ := unix.EpollWait(poller, events, pollTimeoutMilliseconds)
		for _, event := range events[:max(eventCount, 0)] {
			handleReadable(int(event.Fd), buffer)
		}
	}
}
