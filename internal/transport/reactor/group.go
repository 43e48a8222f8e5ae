package reactor

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
)

// Group runs the pollers of a process.
type Group struct {
	pollers       []*Poller
	threads       *eventloop.Threads
	assignedCount atomic.Uint64
	writerLoop    writerLoop
	// getWriterLoop starts writerLoop at its first call.
	getWriterLoop func() *writerLoop
	isClosing     atomic.Bool
	waitGroup     sync.WaitGroup
}

// StartGroup starts the pollers of threads, each on a thread of its own. If threads is nil,
// it starts one poller that waits in the Go scheduler, which is the cheapest form for a mostly idle process.
func StartGroup(threads *eventloop.Threads) (*Group, error) {
	g := &Group{threads: threads}
	g.getWriterLoop = sync.OnceValue(func() *writerLoop { return g.startWriterLoop(threads) })
	for index := range threads.GetPollerCount() {
		poller, err := NewPoller()
		if err != nil {
			g.Close()
			return nil, err
		}
		poller.index = index
		g.pollers = append(g.pollers, poller)
	}
	for _, poller := range g.pollers {
		if threads == nil {
			g.waitGroup.Go(func() { g.runInScheduler(poller) })
		} else {
			g.waitGroup.Go(func() { g.runOnThread(poller, threads) })
		}
	}
	return g, nil
}

// GetThreads returns the argument of StartGroup.
func (g *Group) GetThreads() *eventloop.Threads { return g.threads }

// GetPollers returns the pollers in the order of FlushQueue.GetShardIndex. The caller must not modify the slice.
func (g *Group) GetPollers() []*Poller { return g.pollers }

// SelectPoller returns the poller for a new socket, which stays there. Each round over the pollers starts at
// the next one, so that clients that alternate between busy and idle connections do not leave some pollers idle.
// Each cycle of such rounds does so too, because a host proxy opens four connections, and its upstream often has two pollers.
func (g *Group) SelectPoller() *Poller {
	count, pollerCount := g.assignedCount.Add(1)-1, uint64(len(g.pollers))
	return g.pollers[(count+count/pollerCount+count/(pollerCount*pollerCount))%pollerCount]
}

// Close stops the pollers and ends their sockets.
func (g *Group) Close() {
	g.isClosing.Store(true)
	g.writerLoop.signal.Notify()
	for _, poller := range g.pollers {
		poller.epoll.Interrupt()
	}
	g.waitGroup.Wait()
	for _, poller := range g.pollers {
		poller.Close()
	}
}

const (
	// Pacing starts at pacedEventsPerSecond for all pollers together, but not below minPacedEventsPerSecond for one.
	pacedEventsPerSecond    = 24_000
	minPacedEventsPerSecond = 5_000
	minPacedInterval        = 150 * time.Microsecond
	// A paced poller spreads its low-priority socket writes over about lowPrioritySpreadTime, within these bounds
	// between two polls. So a burst of read responses delays neither the requests nor the responses of writes.
	lowPrioritySpreadTime = eventloop.MaxOpenLoopInterval
	minLowPriorityWrites  = 6
	maxLowPriorityWrites  = 2 * maxQuantaPerPoll
	// Up to maxSharingSocketCount sockets, no such burst is long, and most sockets have responses of both priorities.
	// Spreading would write them twice, and delay the reads (journal/poller-work.md).
	maxSharingSocketCount = 64
)

// countDueWrites returns how many of waitingCount low-priority writes follow an iteration that began elapsed after the previous one.
// A fixed share would hold them for several iterations, however long those take (journal/where-the-time-goes-one-machine.md).
func countDueWrites(waitingCount int, elapsed time.Duration) int {
	elapsed = min(max(elapsed, minPacedInterval), lowPrioritySpreadTime)
	dueCount := int(time.Duration(waitingCount) * elapsed / lowPrioritySpreadTime)
	return min(max(dueCount, minLowPriorityWrites), maxLowPriorityWrites)
}

func (g *Group) runOnThread(p *Poller, threads *eventloop.Threads) {
	loop := threads.BindPoller(p.index)
	defer loop.Close()
	p.loop = loop
	pacer := eventloop.Pacer{MinEventsPerSecond: max(pacedEventsPerSecond/max(len(g.pollers), 2), minPacedEventsPerSecond), Threads: threads}
	var flushQueue FlushQueue
	for timeout := NoDeadline; !g.isClosing.Load(); {
		previousTime := p.now
		var events []unix.EpollEvent
		if timeout = p.limitTimeout(timeout); p.deferral.resumeTime != 0 {
			events = p.waitDuringDeferral(timeout)
		} else {
			events = loop.WaitForEvents(p.epoll, p.events[:], timeout)
		}
		hasMoreWork := p.handleEvents(&flushQueue, events)
		// A lasting backlog on a shared core that is not full means a CPU quota. On separate cores the pollers would take all of it from consensus.
		if p.hasBurst() && !p.inputLimit.HasLastingDelay(p.now) {
			threads.SpreadLoops(p.now)
		}
		if p.eventCount != 0 {
			threads.RecordLoadKind(p.now, p.openLoopDetector.isOpenLoop())
		}
		p.isPaced, p.eventCount, timeout = pacer.RecordEvents(p.now, p.eventCount), 0, 0
		if p.isPaced = !p.updateDeferral() && p.isPaced; !p.isPaced {
			p.lowPriorityQueue.Flush()
		}
		p.sharesWrites = p.isPaced && p.getSocketCount() <= maxSharingSocketCount
		p.lowPriorityQueue.flushOldest(countDueWrites(len(p.lowPriorityQueue.flushers), p.now-previousTime))
		g.updateOffloading(p, clock.ReadMonotonic())
		loop.YieldIfDue(p.now)
		if !p.isPaced && p.prepareWait(hasMoreWork) {
			timeout = NoDeadline
		} else if p.isPaced && !hasMoreWork && len(p.lowPriorityQueue.flushers) == 0 {
			pacer.Sleep(pacer.GetInterval(minPacedInterval))
		}
	}
}
