package rpc

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/clock"
)

const (
	// maxEventsPerPoll and readBytesPerPoll bound the work between two flushes.
	// A connection with more input is read again after all others had their turn.
	maxEventsPerPoll = 64
	readBytesPerPoll = 128 << 10
	// timerResolution is the precision of deadlines and keepalive.
	timerResolution  = 50 * time.Millisecond
	maxTimersPerPoll = 32
	noDeadline       = time.Duration(math.MaxInt64)
	wakeSlotIndex    = -1
)

// pollerSlot keeps wakeTime outside the connection, so that the timer scan reads contiguous memory.
type pollerSlot struct {
	connection *connection
	wakeTime   time.Duration
}

// Poller reads a set of connections with epoll and runs their callbacks.
//
// By default connections use shared pollers that run by themselves. A program that
// needs the callbacks on a goroutine of its own creates a Poller, names it in
// ClientOptions, and calls Poll continuously.
type Poller struct {
	epollDescriptor int
	wakeDescriptor  int

	mutex sync.Mutex
	// notified lists the connections that have work for the polling goroutine.
	notified []*connection
	// needsWake is true while a notification must also write to wakeDescriptor.
	needsWake bool

	// The polling goroutine owns the remaining fields.
	now time.Duration
	// earliestWakeTime is a lower bound of the slots' wakeTime, except during a scan.
	earliestWakeTime time.Duration
	lastScanTime     time.Duration
	timerScanIndex   int
	slots            []pollerSlot
	freeSlotIndexes  []int32
	spareNotified    []*connection
	events           [maxEventsPerPoll]unix.EpollEvent
	// readBuffer has room for a connection's incomplete frame followed by new input.
	readBuffer       []byte
	ciphertextBuffer []byte
	headers          headerList
	decompressor     decompressor
}

// NewPoller returns a Poller without connections.
func NewPoller() (*Poller, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	poller := &Poller{
		epollDescriptor:  epollDescriptor,
		needsWake:        true,
		readBuffer:       make([]byte, frameHeaderBytes+defaultMaxFrameBytes+readBytesPerPoll),
		ciphertextBuffer: make([]byte, readBytesPerPoll),
	}
	if poller.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		// Each write to an edge-triggered eventfd is an event, so it never has to be read.
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeSlotIndex}
		if err = unix.EpollCtl(epollDescriptor, unix.EPOLL_CTL_ADD, poller.wakeDescriptor, &event); err == nil {
			return poller, nil
		}
		_ = unix.Close(poller.wakeDescriptor)
	}
	_ = unix.Close(epollDescriptor)
	return nil, fmt.Errorf("create eventfd: %w", err)
}

// Poll waits up to timeout for events, runs their callbacks and flushes batch.
// It may return early. Calls of Poll and Close must not overlap.
func (p *Poller) Poll(batch *Batch, timeout time.Duration) {
	if timeout > 0 {
		timeout = min(timeout, p.getNextScanTime()-clock.ReadMonotonic())
	}
	p.handleEvents(batch, p.waitForEvents(timeout))
}

// Close ends the poller's connections, runs their last callbacks and releases its descriptors.
// Afterwards neither the poller nor its connections may be used.
func (p *Poller) Close() {
	var batch Batch
	p.handleNotifications(&batch)
	for _, slot := range p.slots {
		if slot.connection != nil {
			slot.connection.close(&batch, errClosedLocally)
		}
	}
	p.handleNotifications(&batch)
	batch.Flush()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.needsWake = false
	_ = unix.Close(p.wakeDescriptor)
	_ = unix.Close(p.epollDescriptor)
}

func (p *Poller) waitForEvents(timeout time.Duration) []unix.EpollEvent {
	var eventCount uintptr
	var errno unix.Errno
	if timeout <= 0 {
		eventCount, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.events)), maxEventsPerPoll, 0, 0, 0)
	} else {
		timespec := unix.NsecToTimespec(int64(timeout))
		eventCount, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.events)), maxEventsPerPoll, uintptr(unsafe.Pointer(&timespec)), 0, 0)
		if errno == unix.ENOSYS { // Linux before 5.11 has only millisecond timeouts.
			eventCount, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.events)), maxEventsPerPoll, uintptr(timeout.Milliseconds()), 0, 0)
		}
	}
	switch errno {
	case 0:
		return p.events[:eventCount]
	case unix.EINTR:
		p.wake()
		return nil
	}
	panic(fmt.Sprintf("wait on epoll descriptor %d: %v", p.epollDescriptor, errno))
}

// handleEvents runs one iteration. If work remains, it leaves a new event behind.
func (p *Poller) handleEvents(batch *Batch, events []unix.EpollEvent) {
	p.now = clock.ReadMonotonic()
	p.mutex.Lock()
	p.needsWake = false
	p.mutex.Unlock()

	hasMoreWork := len(events) == maxEventsPerPoll
	for _, event := range events {
		if event.Fd == wakeSlotIndex {
			continue
		}
		// Slots are assigned only in handleNotifications, so an event never reaches a slot's next user.
		if c := p.slots[event.Fd].connection; c != nil && c.handleEvent(batch, event.Events) {
			hasMoreWork = true
		}
	}
	if (p.timerScanIndex > 0 || p.now >= p.getNextScanTime()) && p.runTimers(batch) {
		hasMoreWork = true
	}
	p.handleNotifications(batch)
	batch.Flush()

	p.mutex.Lock()
	hasMoreWork = hasMoreWork || len(p.notified) > 0
	p.needsWake = !hasMoreWork
	p.mutex.Unlock()
	if hasMoreWork {
		p.wake()
	}
}

func (p *Poller) getNextScanTime() time.Duration {
	return max(p.earliestWakeTime, p.lastScanTime+timerResolution)
}

// runTimers continues the scan for expired timers, and reports whether it is incomplete.
func (p *Poller) runTimers(batch *Batch) bool {
	if p.timerScanIndex == 0 {
		p.earliestWakeTime = noDeadline
	}
	for timerCount := 0; p.timerScanIndex < len(p.slots); p.timerScanIndex++ {
		slot := &p.slots[p.timerScanIndex]
		if slot.wakeTime > p.now {
			p.earliestWakeTime = min(p.earliestWakeTime, slot.wakeTime)
			continue
		}
		if timerCount++; timerCount > maxTimersPerPoll {
			return true
		}
		slot.wakeTime = noDeadline
		slot.connection.handleTimer(batch, p.now)
	}
	p.timerScanIndex, p.lastScanTime = 0, p.now
	return false
}

// scheduleTimer ensures that c.handleTimer runs by wakeTime. Only the polling goroutine calls it.
func (p *Poller) scheduleTimer(c *connection, wakeTime time.Duration) {
	if c.isRegistered {
		slot := &p.slots[c.slotIndex]
		slot.wakeTime, p.earliestWakeTime = min(slot.wakeTime, wakeTime), min(p.earliestWakeTime, wakeTime)
	}
}

// notify schedules c.handleNotification. Any goroutine may call it.
func (p *Poller) notify(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.notified = append(p.notified, c)
	if p.needsWake {
		p.needsWake = false
		p.wake()
	}
}

func (p *Poller) wake() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func (p *Poller) handleNotifications(batch *Batch) {
	p.mutex.Lock()
	notified := p.notified
	p.notified = p.spareNotified
	p.mutex.Unlock()
	for _, c := range notified {
		c.handleNotification(batch)
	}
	clear(notified)
	p.spareNotified = notified[:0]
}

// register starts to watch c. The caller holds c.mutex.
func (p *Poller) register(c *connection) error {
	if freeCount := len(p.freeSlotIndexes); freeCount > 0 {
		c.slotIndex, p.freeSlotIndexes = p.freeSlotIndexes[freeCount-1], p.freeSlotIndexes[:freeCount-1]
	} else {
		c.slotIndex, p.slots = int32(len(p.slots)), append(p.slots, pollerSlot{})
	}
	p.slots[c.slotIndex] = pollerSlot{connection: c, wakeTime: noDeadline}
	c.isRegistered = true
	return p.controlEpoll(unix.EPOLL_CTL_ADD, c)
}

// modifyEvents applies c.epollEvents. The caller holds c.mutex.
func (p *Poller) modifyEvents(c *connection) error {
	err := p.controlEpoll(unix.EPOLL_CTL_MOD, c)
	// If the socket is still on epoll's ready list from its last event, the kernel
	// reports no new edge for the epoll descriptor, on which a shared poller waits.
	p.wake()
	return err
}

// unregister stops watching c. The caller holds c.mutex.
func (p *Poller) unregister(c *connection) {
	if err := p.controlEpoll(unix.EPOLL_CTL_DEL, c); err != nil && !errors.Is(err, unix.ENOENT) {
		panic(fmt.Sprintf("remove descriptor %d from epoll: %v", c.descriptor, err))
	}
	p.slots[c.slotIndex] = pollerSlot{wakeTime: noDeadline}
	p.freeSlotIndexes = append(p.freeSlotIndexes, c.slotIndex)
	c.isRegistered = false
}

func (p *Poller) controlEpoll(operation int, c *connection) error {
	return unix.EpollCtl(p.epollDescriptor, operation, c.descriptor, &unix.EpollEvent{Events: c.epollEvents, Fd: c.slotIndex})
}
