package reactor

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
)

const (
	// From busyEventsPerSecond on, several requests arrive per clientPollInterval.
	busyEventsPerSecond = 10_000
	clientPollInterval  = eventloop.MaxOpenLoopInterval
	// pacingDecisionInterval bounds the rate of changes between the two kinds of iteration, which take system calls.
	pacingDecisionInterval = 20 * time.Millisecond
)

// parkedPoller runs a Poller that waits in the Go runtime's network poller, after every
// iteration. A waiting poller therefore holds no processor, and a saturated one alternates
// with all other goroutines, including those that wait for their own sockets.
//
// While it is busy with open-loop clients it is paced: it reads them once per clientPollInterval, so that their requests
// share a wake-up and a packet to the upstream. It still reads the upstream's responses at once (journal/one-core-rack.md).
type parkedPoller struct {
	*Poller
	group      *Group
	flushQueue FlushQueue
	pacer      eventloop.Pacer
	// isBusy and pacesClients are those of decisionTime.
	isBusy, pacesClients bool
	decisionTime         time.Duration
	// clientPollTime is when a paced poller next reads its clients.
	clientPollTime time.Duration
	spreadWrites   spreadWrites
}

func newParkedPoller(poller *Poller, group *Group) *parkedPoller {
	poller.tracksOverdueInput = true
	return &parkedPoller{
		Poller: poller, group: group, pacer: eventloop.Pacer{MinEventsPerSecond: busyEventsPerSecond},
		spreadWrites: spreadWrites{queue: FlushQueue{IsDelayed: true, poller: poller}},
	}
}

func (g *Group) runInScheduler(poller *Poller) {
	p := newParkedPoller(poller, g)
	for !g.isClosing.Load() {
		if p.pacesClients {
			p.setSpreadQueue(&p.spreadWrites.queue)
			p.priorityEpoll.RunInScheduler(p.runPacedIteration)
			p.endPacing()
		} else {
			p.epoll.RunInScheduler(p.runUnpacedIteration)
		}
	}
}

func (p *parkedPoller) setSpreadQueue(queue *FlushQueue) {
	p.flushQueue.SpreadQueue, p.lowPriorityQueue.SpreadQueue = queue, queue
}

func (p *parkedPoller) endPacing() {
	p.omitsClients = false
	p.setSpreadQueue(nil)
	p.spreadWrites.queue.Flush()
}

func (p *parkedPoller) runUnpacedIteration() (wakeTime time.Duration, isDone bool) {
	if !p.runIteration(p.epoll.Wait(p.events[:], 0)) {
		p.epoll.Interrupt()
	}
	// A busy poller would set its timer far more often than that wakes it.
	if !p.isBusy {
		p.removeObsoleteTimers()
	}
	return p.getNextTimerTime(), p.pacesClients || p.group.isClosing.Load()
}

func (p *parkedPoller) runPacedIteration() (wakeTime time.Duration, isDone bool) {
	epoll := p.priorityEpoll
	now := clock.ReadMonotonic()
	p.omitsClients = now < p.clientPollTime
	if !p.omitsClients {
		epoll = p.epoll
		p.clientPollTime = now + clientPollInterval
	}
	if !p.runIteration(epoll.Wait(p.events[:], 0)) {
		p.priorityEpoll.Interrupt()
	}
	if !p.omitsClients {
		p.spreadWrites.flushDueWrites(now)
	}
	return min(p.clientPollTime, p.getNextTimerTime()), !p.pacesClients || p.group.isClosing.Load()
}

// runIteration handles events, and all further ones until the end of any deferral. It reports whether no work remains.
func (p *parkedPoller) runIteration(events []unix.EpollEvent) (isIdle bool) {
	hasMoreWork := p.handleEvents(&p.flushQueue, events)
	for p.updateDeferral() && !p.group.isClosing.Load() {
		// The wait holds what may be the only processor.
		runtime.Gosched()
		var timeout time.Duration
		if p.prepareWait(hasMoreWork) {
			timeout = p.limitTimeout(NoDeadline)
		}
		hasMoreWork = p.handleEvents(&p.flushQueue, p.waitDuringDeferral(timeout))
		if !p.omitsClients {
			p.spreadWrites.flushDueWrites(p.now)
		}
	}
	if p.now-p.decisionTime >= pacingDecisionInterval {
		p.decisionTime = p.now
		p.isBusy = p.pacer.RecordEvents(p.now, p.eventCount)
		p.pacesClients = p.isBusy && p.openLoopDetector.isOpenLoop()
		p.eventCount = 0
	}
	return p.prepareWait(hasMoreWork)
}

// CancelableTask is a task of Executor.PostAt that is often obsolete before it is due.
type CancelableTask interface {
	Flusher
	// CancelIfObsolete reports whether the poller must drop the task, which saves it a wake-up.
	CancelIfObsolete() bool
}

func (p *Poller) removeObsoleteTimers() {
	for len(p.timedTasks) > 0 {
		task, isCancelable := p.timedTasks[0].value.(CancelableTask)
		if !isCancelable || !task.CancelIfObsolete() {
			return
		}
		p.timedTasks.popEntry()
	}
}
