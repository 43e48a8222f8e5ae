package reactor

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// A few busy connections, as of rack proxies, rarely divide evenly among the pollers. After each
// balanceInterval, a poller that was much busier than the idlest one gives it sockets (journal/poller-scheduling.md).
const (
	balanceInterval = 250 * time.Millisecond
	// Below minBalancedBusyTime per interval a poller delays nobody, and keeps its sockets.
	minBalancedBusyTime = balanceInterval / 2
	// A difference below minBusyTimeDifference is noise.
	minBusyTimeDifference = balanceInterval / 6
	maxMovesPerInterval   = 64
)

type loadMeter struct {
	// startTime is the start of the current interval. Other pollers read it, and add to lastBusyTime.
	startTime, lastBusyTime atomic.Int64
	busyTime                time.Duration
}

// getLastBusyTime returns 0 for a poller that has slept through an interval.
func (m *loadMeter) getLastBusyTime(now time.Duration) time.Duration {
	if now-time.Duration(m.startTime.Load()) > 2*balanceInterval {
		return 0
	}
	return time.Duration(m.lastBusyTime.Load())
}

// balanceLoad runs on p at the end of each iteration.
func (g *Group) balanceLoad(p *Poller, now time.Duration) {
	p.load.busyTime += now - p.iterationStartTime
	elapsed := now - time.Duration(p.load.startTime.Load())
	if elapsed < balanceInterval {
		return
	}
	busyTime := time.Duration(float64(p.load.busyTime) / float64(elapsed) * float64(balanceInterval))
	// A single busy interval may be a stall of the thread.
	sustainedBusyTime := min(busyTime, time.Duration(p.load.lastBusyTime.Swap(int64(busyTime))))
	p.load.startTime.Store(int64(now))
	p.load.busyTime = 0
	if busyTime < minBalancedBusyTime {
		return
	}
	target := slices.MinFunc(g.pollers, func(first, second *Poller) int {
		return cmp.Compare(first.load.getLastBusyTime(now), second.load.getLastBusyTime(now))
	})
	if difference := sustainedBusyTime - target.load.getLastBusyTime(now); difference >= minBusyTimeDifference {
		// Slightly more than half of the difference, so that one of two equal sockets fits.
		movedShare := p.moveSockets(target, 0.6*float64(difference)/float64(busyTime))
		target.load.lastBusyTime.Add(int64(movedShare * float64(busyTime)))
	}
	for index := range p.slots {
		p.slots[index].costBytes = 0
	}
}

// moveSockets gives target the costliest sockets that together have at most maxShare of p's cost.
func (p *Poller) moveSockets(target *Poller, maxShare float64) (movedShare float64) {
	// Deferred work of earlier input must precede the socket's next input.
	p.lowPriorityQueue.Flush()
	var candidates priorityQueue[*Socket]
	var totalBytes int64
	for index := range p.slots {
		slot := &p.slots[index]
		if totalBytes += slot.costBytes; slot.costBytes > 0 && slot.socket != nil {
			candidates.pushEntry(-slot.costBytes, slot.socket)
		}
	}
	for moveCount := 0; len(candidates) > 0 && moveCount < maxMovesPerInterval; {
		next := candidates.popEntry()
		if share := float64(-next.key) / float64(totalBytes); movedShare+share <= maxShare && next.value.IsMovable {
			next.value.moveToPoller(target)
			movedShare += share
			moveCount++
		}
	}
	return movedShare
}
