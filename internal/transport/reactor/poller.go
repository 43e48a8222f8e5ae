// Package reactor runs non-blocking sockets, with or without TLS, on epoll loops.
//
// A Poller reads its sockets and runs their callbacks, which must not block. Callbacks
// defer their socket writes to a FlushQueue, so that one write carries many messages.
package reactor

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
	"quorate/internal/platform/flow"
)

const (
	// NoDeadline is a time that is never reached.
	NoDeadline       = time.Duration(math.MaxInt64)
	maxEventsPerPoll = 1024
	// timerResolution is the precision of Socket.ScheduleTimer.
	timerResolution  = 50 * time.Millisecond
	maxTimersPerPoll = 32
	// maxTasksPerFlush bounds how long a finished response waits for its socket write.
	maxTasksPerFlush = 256
)

// pollerSlot keeps scheduling state outside the socket, so that scans and the ready queue read contiguous memory.
type pollerSlot struct {
	socket   *Socket
	wakeTime time.Duration
	readyState
}

type postedTask struct {
	Flusher
	dueTime       time.Duration
	isLowPriority bool
}

// Poller reads a set of sockets with epoll and runs their callbacks. The pollers of a Group run by themselves.
// A program that needs the callbacks on a goroutine of its own calls NewPoller, and then Poll continuously.
type Poller struct {
	epoll eventloop.Epoll
	// priorityEpoll has the sockets of epoll that have HasReadPriority.
	priorityEpoll eventloop.Epoll
	// index is the position in the Group.
	index int
	// offloadTarget is set while the poller is behind with many sockets.
	offloadTarget atomic.Pointer[writerLoop]
	// delayedSocketCount is this poller's part of Group.TakeDelayedSocketCount.
	delayedSocketCount atomic.Int32

	mutex sync.Mutex
	// notified lists the sockets that have work for the polling goroutine.
	notified []*Socket
	// tasks holds the work of Executor.Post. Its producers bound it.
	tasks []postedTask
	// needsWake is true while a notification or task must also interrupt epoll, or priorityEpoll if waitsForPriority.
	needsWake, waitsForPriority bool
	// interrupts counts the interruptions in progress, which Close waits for.
	interrupts sync.WaitGroup
	_          cacheline.Padding

	// The polling goroutine owns the remaining fields.
	loop *eventloop.Loop
	// now is iterationStartTime, or the end of a later long quantum.
	now, iterationStartTime time.Duration
	// isPaced means that the caller of handleEvents flushes lowPriorityQueue.
	isPaced bool
	// sharesWrites overrides that: the tasks of both priorities share one write of each socket, before new input is read.
	sharesWrites bool
	// eventCount is the number of socket events that the pacer has not seen.
	eventCount int
	// omitsClients means that the events of this iteration are those of priorityEpoll.
	omitsClients bool
	deferral     inputDeferral
	scheduler
	inputLimit flow.InputLimit
	// earliestWakeTime is a lower bound of the slots' wakeTime, except during a scan.
	earliestWakeTime time.Duration
	lastScanTime     time.Duration
	timerScanIndex   int
	timedTasks       priorityQueue[Flusher]
	slots            []pollerSlot
	freeSlotIndexes  []int32
	spareNotified    []*Socket
	spareTasks       []postedTask
	// lowPriorityQueue holds the socket writes of low-priority tasks, also between iterations.
	lowPriorityQueue FlushQueue
	// postponedTasks are those of FlushQueue.TryPostpone.
	postponedTasks []Flusher
	// readBuffer has room for a socket's unconsumed input followed by new input.
	readBuffer       []byte
	ciphertextBuffer []byte
	events           [maxEventsPerPoll]unix.EpollEvent
}

// NewPoller returns a Poller without sockets.
func NewPoller() (*Poller, error) {
	epoll, err := eventloop.NewEpoll()
	if err != nil {
		return nil, err
	}
	priorityEpoll, err := eventloop.NewEpoll()
	if err != nil {
		epoll.Close()
		return nil, err
	}
	return &Poller{
		priorityEpoll:    priorityEpoll,
		epoll:            epoll,
		needsWake:        true,
		loop:             &eventloop.Loop{},
		readBuffer:       make([]byte, MaxUnconsumedBytes+maxReadBytes),
		ciphertextBuffer: make([]byte, maxReadBytes),
	}, nil
}

// GetExecutor returns the Executor that runs tasks on p.
func (p *Poller) GetExecutor() Executor { return Executor{poller: p} }

// Poll waits up to timeout for events, runs their callbacks and flushes flushQueue.
// It may return early. Calls of Poll and Close must not overlap.
func (p *Poller) Poll(flushQueue *FlushQueue, timeout time.Duration) {
	if !p.prepareWait(p.handleEvents(flushQueue, p.epoll.Wait(p.events[:], p.limitTimeout(timeout)))) {
		p.epoll.Interrupt()
	}
}

// Close ends the poller's sockets, runs their last callbacks and releases its descriptors.
// Tasks that are posted afterwards never run.
func (p *Poller) Close() {
	var flushQueue FlushQueue
	p.handleNotifications(&flushQueue)
	for _, slot := range p.slots {
		if slot.socket != nil {
			slot.socket.handler.HandleError(&flushQueue, ErrClosedLocally)
		}
	}
	p.handleNotifications(&flushQueue)
	flushQueue.Flush()
	p.mutex.Lock()
	p.needsWake = false
	p.mutex.Unlock()
	p.interrupts.Wait()
	p.epoll.Close()
	p.priorityEpoll.Close()
}

func (p *Poller) limitTimeout(timeout time.Duration) time.Duration {
	if timeout <= 0 {
		return 0
	}
	return min(timeout, p.getNextTimerTime()-clock.ReadMonotonic())
}

// handleEvents runs one iteration, and reports whether input or timers remain.
func (p *Poller) handleEvents(flushQueue *FlushQueue, events []unix.EpollEvent) (hasMoreWork bool) {
	flushQueue.poller, p.lowPriorityQueue.poller = p, p
	p.now = clock.ReadMonotonic()
	for _, event := range events {
		if event.Fd != eventloop.InterruptToken {
			p.markReady(event.Fd, event.Events)
		}
	}
	p.iterationStartTime = p.now
	p.mutex.Lock()
	tasks := p.tasks
	p.tasks, p.needsWake = p.spareTasks, false
	p.mutex.Unlock()
	for len(p.timedTasks) > 0 && p.timedTasks[0].key <= int64(p.now) {
		tasks = append(tasks, postedTask{Flusher: p.timedTasks.popEntry().value, isLowPriority: true})
	}
	if p.runTasks(flushQueue, tasks, false); !p.sharesWrites {
		flushQueue.Flush()
	}
	p.runTasks(&p.lowPriorityQueue, tasks, true)
	if flushQueue.Flush(); !p.isPaced || p.sharesWrites {
		p.lowPriorityQueue.Flush()
	}
	clear(tasks)
	p.spareTasks = tasks[:0]

	p.serveReadySockets(flushQueue)
	hasMoreWork = (p.timerScanIndex > 0 || p.now >= p.getNextScanTime()) && p.runTimers(flushQueue)
	p.handleNotifications(flushQueue)
	flushQueue.Flush()
	if len(p.postponedTasks) > 0 {
		flushQueue.flushers, p.postponedTasks = p.postponedTasks, flushQueue.flushers
		flushQueue.Flush()
	}
	return hasMoreWork || len(p.readySlots) > 0
}

func (p *Poller) runTasks(flushQueue *FlushQueue, tasks []postedTask, isLowPriority bool) {
	taskCount := 0
	for _, task := range tasks {
		switch {
		case task.isLowPriority != isLowPriority:
		case task.dueTime > p.now:
			p.timedTasks.pushEntry(int64(task.dueTime), task.Flusher)
		default:
			p.loop.YieldAfterPause()
			task.RunFlush(flushQueue)
			if taskCount++; taskCount%maxTasksPerFlush == 0 {
				flushQueue.Flush()
			}
		}
	}
}

// prepareWait reports whether the poller has no work. New work then interrupts epoll.
func (p *Poller) prepareWait(hasMoreWork bool) (isIdle bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A timer that the iteration has set must not cause another one.
	p.tasks = slices.DeleteFunc(p.tasks, func(task postedTask) bool {
		if task.dueTime > p.now {
			p.timedTasks.pushEntry(int64(task.dueTime), task.Flusher)
		}
		return task.dueTime > p.now
	})
	p.needsWake = !hasMoreWork && len(p.notified) == 0 && len(p.tasks) == 0
	p.waitsForPriority = p.deferral.resumeTime != 0
	return p.needsWake
}

// unlockAndWake interrupts epoll outside the mutex, for which the woken poller would otherwise wait at once.
func (p *Poller) unlockAndWake() {
	if !p.needsWake {
		p.mutex.Unlock()
		return
	}
	p.needsWake = false
	epoll := p.epoll
	if p.waitsForPriority {
		epoll = p.priorityEpoll
	}
	p.interrupts.Add(1)
	p.mutex.Unlock()
	epoll.Interrupt()
	p.interrupts.Done()
}

func (p *Poller) getNextScanTime() time.Duration {
	return max(p.earliestWakeTime, p.lastScanTime+timerResolution)
}

func (p *Poller) getNextTimerTime() time.Duration {
	if len(p.timedTasks) > 0 {
		return min(p.getNextScanTime(), time.Duration(p.timedTasks[0].key))
	}
	return p.getNextScanTime()
}

// runTimers continues the scan for expired timers, and reports whether it is incomplete.
func (p *Poller) runTimers(flushQueue *FlushQueue) bool {
	if p.timerScanIndex == 0 {
		p.earliestWakeTime = NoDeadline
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
		slot.wakeTime = NoDeadline
		slot.socket.handler.HandleTimer(flushQueue, p.now)
	}
	p.timerScanIndex, p.lastScanTime = 0, p.now
	return false
}

func (p *Poller) handleNotifications(flushQueue *FlushQueue) {
	p.mutex.Lock()
	notified := p.notified
	p.notified = p.spareNotified
	p.mutex.Unlock()
	for _, socket := range notified {
		if err := socket.register(p); err != nil {
			socket.handler.HandleError(flushQueue, err)
			socket.handler.HandleNotification(flushQueue)
		} else {
			socket.handler.HandleNotification(flushQueue)
		}
	}
	clear(notified)
	p.spareNotified = notified[:0]
}

func (p *Poller) getSocketCount() int { return len(p.slots) - len(p.freeSlotIndexes) }

func (p *Poller) allocateSlot(socket *Socket) (slotIndex int32) {
	if freeCount := len(p.freeSlotIndexes); freeCount > 0 {
		slotIndex, p.freeSlotIndexes = p.freeSlotIndexes[freeCount-1], p.freeSlotIndexes[:freeCount-1]
	} else {
		slotIndex, p.slots = int32(len(p.slots)), append(p.slots, pollerSlot{})
	}
	p.slots[slotIndex] = pollerSlot{socket: socket, wakeTime: NoDeadline}
	return slotIndex
}

// releaseSlot leaves a slot that is in the ready queue to serveReadySockets, so that no event reaches its next user.
func (p *Poller) releaseSlot(slotIndex int32) {
	slot := &p.slots[slotIndex]
	slot.socket, slot.wakeTime = nil, NoDeadline
	if slot.readyEvents == 0 {
		p.freeSlotIndexes = append(p.freeSlotIndexes, slotIndex)
	}
}
