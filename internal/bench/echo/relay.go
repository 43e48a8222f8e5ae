package echo

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ServeRelay copies bytes between each accepted connection and a connection of its own to a random one of endpoints, until
// listener is closed. One epoll loop makes one read and one write per message, which is the lower bound for a proxy that does not batch.
func ServeRelay(listener net.Listener, endpoints []string) error {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	var loop sync.WaitGroup
	defer loop.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	// mutex keeps the loop from seeing one socket of a pair without the other.
	var mutex sync.Mutex
	peers := map[int]int{}
	loop.Go(func() {
		runIdleLoop(ctx, poller, func(socket int, buffer []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			peer, isKnown := peers[socket]
			if isKnown && !copyBytes(socket, peer, buffer) {
				delete(peers, socket)
				delete(peers, peer)
				_, _ = unix.Close(socket), unix.Close(peer)
			}
		})
	})
	for {
		downstream, err := listener.Accept()
		if err != nil {
			return err
		}
		upstream, err := net.Dial("tcp", endpoints[rand.IntN(len(endpoints))])
		if err != nil {
			_ = downstream.Close()
			continue
		}
		var first, second int
		mutex.Lock()
		err = errors.Join(addConnection(poller, downstream, func(socket int) { first = socket }), addConnection(poller, upstream, func(socket int) { second = socket }))
		peers[first], peers[second] = second, first
		mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// runIdleLoop is runLoop for a process that is mostly idle. It waits in the runtime's network poller, because each
// return from a blocking system call would wake the runtime's monitor thread, which costs more than the copy.
func runIdleLoop(ctx context.Context, poller int, handleReadable func(socket int, buffer []byte)) {
	_ = unix.SetNonblock(poller, true) // It fails only for a closed descriptor.
	file := os.NewFile(uintptr(poller), "epoll")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	rawConn, _ := file.SyscallConn() // It fails only for a nil file.
	events, buffer := make([]unix.EpollEvent, 256), make([]byte, receiveBufferBytes)
	// Read returns when the file is closed.
	_ = rawConn.Read(func(descriptor uintptr) (isDone bool) {
		for ctx.Err() == nil {
			eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
			if errno != 0 || eventCount == 0 {
				break
			}
			for _, event := range events[:eventCount] {
				handleReadable(int(event.Fd), buffer)
			}
		}
		return false
	})
}
