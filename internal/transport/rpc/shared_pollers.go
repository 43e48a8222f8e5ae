package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
)

// sharedPollers serve all servers and clients of the process, and run until it exits.
var sharedPollers struct {
	mutex     sync.Mutex
	pollers   []*Poller
	nextIndex int
	// dedicatedCount is the argument of DedicatePollers.
	dedicatedCount int
}

// DedicatePollers gives the process count shared pollers that each keep a thread and a processor
// (see package eventloop), and are paced under load. It must precede the first connection.
func DedicatePollers(count int) {
	sharedPollers.mutex.Lock()
	defer sharedPollers.mutex.Unlock()
	sharedPollers.dedicatedCount = count
}

// selectSharedPoller assigns connections round-robin to the dedicated pollers, or to at most GOMAXPROCS others.
func selectSharedPoller() (*Poller, error) {
	sharedPollers.mutex.Lock()
	defer sharedPollers.mutex.Unlock()
	index := sharedPollers.nextIndex % cmp.Or(sharedPollers.dedicatedCount, runtime.GOMAXPROCS(0))
	if index == len(sharedPollers.pollers) {
		poller, err := NewPoller()
		if err != nil {
			return nil, err
		}
		poller.index = index
		if sharedPollers.dedicatedCount > 0 {
			go poller.runDedicated(sharedPollers.dedicatedCount)
		} else {
			go poller.runInScheduler()
		}
		sharedPollers.pollers = append(sharedPollers.pollers, poller)
	}
	sharedPollers.nextIndex = index + 1
	return sharedPollers.pollers[index], nil
}

// runInScheduler waits for the epoll descriptor in the Go runtime's network poller, after every
// iteration. A waiting poller therefore holds no processor, and a saturated one takes turns
// with all other goroutines, including those that wait for their own sockets.
func (p *Poller) runInScheduler() {
	err := unix.SetNonblock(p.epoll.Descriptor, true)
	file := os.NewFile(uintptr(p.epoll.Descriptor), "epoll")
	rawConn, rawConnErr := file.SyscallConn()
	if err = errors.Join(err, rawConnErr); err != nil {
		panic(fmt.Sprintf("add epoll descriptor to the runtime's poller: %v", err))
	}
	var batch Batch
	armedScanTime, hasMoreWork := noDeadline, false
	runIteration := func(uintptr) (isDone bool) {
		events := p.waitForEvents(0)
		p.recordEvents(events, hasMoreWork)
		hasMoreWork = p.handleEvents(&batch, events)
		p.prepareWait(hasMoreWork)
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

const (
	// Pacing starts at pacedEventsPerSecond for all pollers together, but not below minPacedEventsPerSecond for one.
	pacedEventsPerSecond    = 24_000
	minPacedEventsPerSecond = 5_000
	// Within these bounds, the interval is the time in which eventsPerInterval events arrive.
	minPacedInterval  = 150 * time.Microsecond
	maxPacedInterval  = 400 * time.Microsecond
	eventsPerInterval = 3
	// Between two polls, a paced poller makes 1/lowPriorityDivisor of its waiting low-priority socket writes, and at
	// least minLowPriorityWrites. So a burst of read responses delays neither the requests nor the responses of writes.
	lowPriorityDivisor   = 4
	minLowPriorityWrites = 6
)

func (p *Poller) runDedicated(pollerCount int) {
	var loop eventloop.Loop
	loop.BindPoller(p.index)
	pacer := eventloop.Pacer{MinEventsPerSecond: max(pacedEventsPerSecond/max(pollerCount, 2), minPacedEventsPerSecond)}
	var batch Batch
	hasMoreWork := false
	for timeout := noDeadline; ; {
		events := p.waitForEvents(timeout)
		socketCount := p.recordEvents(events, hasMoreWork)
		hasMoreWork = p.handleEvents(&batch, events)
		loop.RenewTurn(p.now)
		// Pacing saves a wake-up per event, which is little beside the cost of a large response, and idles its clients.
		socketCount, p.vectoredFrameCount = socketCount-p.vectoredFrameCount, 0
		if p.isPaced = pacer.RecordEvents(p.now, socketCount); !p.isPaced {
			p.lowPriorityBatch.Flush()
			p.prepareWait(hasMoreWork)
			timeout = noDeadline
			continue
		}
		p.lowPriorityBatch.flushOldest(max(minLowPriorityWrites, len(p.lowPriorityBatch.flushers)/lowPriorityDivisor))
		if timeout = 0; !hasMoreWork && len(p.lowPriorityBatch.flushers) == 0 {
			pacer.Sleep(min(max(eventsPerInterval*pacer.GetEventInterval(), minPacedInterval), maxPacedInterval))
		}
	}
}

// recordEvents updates the admission controller, and returns the number of events that belong to sockets.
func (p *Poller) recordEvents(events []unix.EpollEvent, isSaturated bool) (socketCount int) {
	socketCount = len(events)
	if slices.ContainsFunc(events, func(event unix.EpollEvent) bool { return event.Fd == eventloop.InterruptToken }) {
		socketCount--
	}
	if p.admission.recordPoll(clock.ReadMonotonic(), isSaturated, socketCount < len(events)) {
		p.epoll.Interrupt()
	}
	return socketCount
}
