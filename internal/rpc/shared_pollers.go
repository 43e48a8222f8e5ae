package rpc

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/clock"
)

// sharedPollers serve all servers and clients of the process, and run until it exits.
var sharedPollers struct {
	mutex     sync.Mutex
	pollers   []*Poller
	nextIndex int
}

// selectSharedPoller assigns connections round-robin to at most GOMAXPROCS pollers.
func selectSharedPoller() (*Poller, error) {
	sharedPollers.mutex.Lock()
	defer sharedPollers.mutex.Unlock()
	index := sharedPollers.nextIndex % runtime.GOMAXPROCS(0)
	if index == len(sharedPollers.pollers) {
		poller, err := NewPoller()
		if err != nil {
			return nil, err
		}
		go poller.runForever()
		sharedPollers.pollers = append(sharedPollers.pollers, poller)
	}
	sharedPollers.nextIndex = index + 1
	return sharedPollers.pollers[index], nil
}

// runForever waits for the epoll descriptor in the Go runtime's network poller, after every
// iteration. A waiting poller therefore holds no processor, and a saturated one takes turns
// with all other goroutines, including those that wait for their own sockets.
func (p *Poller) runForever() {
	err := unix.SetNonblock(p.epollDescriptor, true)
	file := os.NewFile(uintptr(p.epollDescriptor), "epoll")
	rawConn, rawConnErr := file.SyscallConn()
	if err = errors.Join(err, rawConnErr); err != nil {
		panic(fmt.Sprintf("add epoll descriptor to the runtime's poller: %v", err))
	}
	var batch Batch
	armedScanTime := noDeadline
	runIteration := func(uintptr) (isDone bool) {
		p.handleEvents(&batch, p.waitForEvents(0))
		if scanTime := p.getNextScanTime(); scanTime < armedScanTime {
			armedScanTime = scanTime
			_ = file.SetReadDeadline(time.Now().Add(scanTime - clock.ReadMonotonic())) //nolint:forbidigo // Only the monotonic reading is used.
		}
		return false
	}
	for {
		if err := rawConn.Read(runIteration); !errors.Is(err, os.ErrDeadlineExceeded) {
			panic(fmt.Sprintf("wait for epoll descriptor: %v", err))
		}
		armedScanTime = noDeadline
		_ = file.SetReadDeadline(time.Time{})
	}
}
