package rpc

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/cacheline"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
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
	// maxTasksPerFlush bounds how long a finished response waits for its socket write.
	maxTasksPerFlush = 256
)

// pollerSlot keeps wakeTime outside the connection, so that the timer scan reads contiguous memory.
type pollerSlot struct {
	connection *connection
	wakeTime   time.Duration
}

type postedTask struct {
	Flusher
	isLowPriority bool
}

// Poller reads a set of connections with epoll and runs their callbacks.
//
// By default connections use shared pollers that run by themselves. A program that
// needs the callbacks on a goroutine of its own creates a Poller, names it in
// ClientOptions, and calls Poll continuously.
type Poller struct {
	epoll eventloop.Epoll
	// index is the position among the shared pollers.
	index int

	mutex sync.Mutex
	// notified lists the connections that have work for the polling goroutine.
	notified []*connection
	// tasks holds the work of Executor.Post. Its producers bound it.
	tasks []postedTask
	// needsWake is true while a notification or task must also interrupt epoll.
	needsWake bool

	// The polling goroutine owns the remaining fields.
	now time.Duration
	// isPaced means that the caller of handleEvents flushes lowPriorityBatch.
	isPaced bool
	// earliestWakeTime is a lower bound of the slots' wakeTime, except during a scan.
	earliestWakeTime time.Duration
	admission        admissionController
	lastScanTime     time.Duration
	timerScanIndex   int
	slots            []pollerSlot
	freeSlotIndexes  []int32
	spareNotified    []*connection
	spareTasks       []postedTask
	// lowPriorityBatch holds the socket writes of low-priority tasks, also between iterations.
	lowPriorityBatch Batch
	events           [maxEventsPerPoll]unix.EpollEvent
	// priorityConnections and bytesSincePriorityRead are the state of readPriorityConnections.
	priorityConnections    []*connection
	bytesSincePriorityRead int
	// readBuffer has room for a connection's incomplete frame followed by new input.
	readBuffer       []byte
	ciphertextBuffer []byte
	headers          headerList
	decompressor     decompressor
	// vectoredFrameCount is the size of the iteration's vectored responses, in DATA frames of the default size.
	vectoredFrameCount int
}

// NewPoller returns a Poller without connections.
func NewPoller() (*Poller, error) {
	epoll, err := eventloop.NewEpoll()
	if err != nil {
		return nil, err
	}
	return &Poller{
		epoll:            epoll,
		needsWake:        true,
		readBuffer:       make([]byte, frameHeaderBytes+defaultMaxFrameBytes+readBytesPerPoll),
		ciphertextBuffer: make([]byte, readBytesPerPoll),
	}, nil
}

// Poll waits up to timeout for events, runs their callbacks and flushes batch.
// It may return early. Calls of Poll and Close must not overlap.
func (p *Poller) Poll(batch *Batch, timeout time.Duration) {
	p.prepareWait(p.handleEvents(batch, p.waitForEvents(timeout)))
}

// Close ends the poller's connections, runs their last callbacks and releases its descriptors.
// Afterwards neither the poller nor its connections may be used.
func (p *Poller) Close() {
	var batch Batch
	p.handleNotifications(&batch)
	for _, slot := range p.slots {
		if slot.connection != nil {
			slot.connection.closeConnection(&batch, errClosedLocally)
		}
	}
	p.handleNotifications(&batch)
	batch.Flush()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.needsWake = false
	p.epoll.Close()
}

func (p *Poller) waitForEvents(timeout time.Duration) []unix.EpollEvent {
	if timeout > 0 {
		timeout = min(timeout, p.getNextScanTime()-clock.ReadMonotonic())
	}
	return p.epoll.Wait(p.events[:], timeout)
}

// handleEvents runs one iteration, and reports whether input or timers remain.
func (p *Poller) handleEvents(batch *Batch, events []unix.EpollEvent) (hasMoreWork bool) {
	batch.poller, p.lowPriorityBatch.poller = p, p
	p.now = clock.ReadMonotonic()
	p.mutex.Lock()
	tasks := p.tasks
	p.tasks, p.needsWake = p.spareTasks, false
	p.mutex.Unlock()
	p.runTasks(batch, tasks, false)
	batch.Flush()
	p.runTasks(&p.lowPriorityBatch, tasks, true)
	if !p.isPaced {
		p.lowPriorityBatch.Flush()
	}
	clear(tasks)
	p.spareTasks = tasks[:0]

	hasMoreWork = len(events) == maxEventsPerPoll
	for index, event := range events {
		if index%cacheline.GroupLength == 0 {
			p.prefetchConnections(events[index:min(index+cacheline.GroupLength, len(events))])
		}
		if event.Fd == eventloop.InterruptToken {
			continue
		}
		// Slots are assigned only in handleNotifications, so an event never reaches a slot's next user.
		if c := p.slots[event.Fd].connection; c != nil && c.handleEvent(batch, event.Events) {
			hasMoreWork = true
		}
		if p.readPriorityConnections(batch) {
			hasMoreWork = true
		}
	}
	if (p.timerScanIndex > 0 || p.now >= p.getNextScanTime()) && p.runTimers(batch) {
		hasMoreWork = true
	}
	p.handleNotifications(batch)
	batch.Flush()
	return hasMoreWork
}

func (p *Poller) runTasks(batch *Batch, tasks []postedTask, isLowPriority bool) {
	taskCount := 0
	for _, task := range tasks {
		if task.isLowPriority != isLowPriority {
			continue
		}
		task.FlushBatch(batch)
		if taskCount++; taskCount%maxTasksPerFlush == 0 {
			batch.Flush()
		}
	}
}

// prepareWait ensures that epoll has an event whenever there is work.
func (p *Poller) prepareWait(hasMoreWork bool) {
	p.mutex.Lock()
	hasMoreWork = hasMoreWork || len(p.notified) > 0 || len(p.tasks) > 0
	p.needsWake = !hasMoreWork
	p.mutex.Unlock()
	if hasMoreWork {
		p.epoll.Interrupt()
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

// notifyConnection schedules c.handleNotification. Any goroutine may call it.
func (p *Poller) notifyConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.notified = append(p.notified, c)
	p.wakeLocked()
}

func (p *Poller) wakeLocked() {
	if p.needsWake {
		p.needsWake = false
		p.epoll.Interrupt()
	}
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

// registerConnection starts to watch c. The caller holds c.mutex.
func (p *Poller) registerConnection(c *connection) error {
	if freeCount := len(p.freeSlotIndexes); freeCount > 0 {
		c.slotIndex, p.freeSlotIndexes = p.freeSlotIndexes[freeCount-1], p.freeSlotIndexes[:freeCount-1]
	} else {
		c.slotIndex, p.slots = int32(len(p.slots)), append(p.slots, pollerSlot{})
	}
	p.slots[c.slotIndex] = pollerSlot{connection: c, wakeTime: noDeadline}
	c.isRegistered = true
	if c.limits.hasReadPriority {
		p.priorityConnections = append(p.priorityConnections, c)
	}
	return p.controlEpoll(unix.EPOLL_CTL_ADD, c)
}

// modifyEvents applies c.epollEvents. The caller holds c.mutex.
func (p *Poller) modifyEvents(c *connection) error {
	err := p.controlEpoll(unix.EPOLL_CTL_MOD, c)
	// If the socket is still on epoll's ready list from its last event, the kernel
	// reports no new edge for the epoll descriptor, on which a shared poller waits.
	p.epoll.Interrupt()
	return err
}

// unregisterConnection stops watching c. The caller holds c.mutex.
func (p *Poller) unregisterConnection(c *connection) {
	if err := p.controlEpoll(unix.EPOLL_CTL_DEL, c); err != nil && !errors.Is(err, unix.ENOENT) {
		panic(fmt.Sprintf("remove descriptor %d from epoll: %v", c.descriptor, err))
	}
	p.slots[c.slotIndex] = pollerSlot{wakeTime: noDeadline}
	p.freeSlotIndexes = append(p.freeSlotIndexes, c.slotIndex)
	c.isRegistered = false
	p.priorityConnections = slices.DeleteFunc(p.priorityConnections, func(other *connection) bool { return other == c })
}

func (p *Poller) controlEpoll(operation int, c *connection) error {
	return p.epoll.Control(operation, c.descriptor, c.epollEvents, c.slotIndex)
}
