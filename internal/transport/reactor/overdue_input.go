package reactor

import "time"

// maxTurnWait is how long a socket may wait for its quantum before its input is overdue.
// Unread input can hold renewals, as does the first input of a client that has reconnected (journal/starved-proxy.md).
const maxTurnWait = 100 * time.Millisecond

// recordWait precedes the quantum of slot.
func (p *Poller) recordWait(slot *pollerSlot) {
	if p.now-max(slot.readyTime, slot.quantumTime) < maxTurnWait {
		return
	}
	if p.tracksOverdueInput {
		p.overdueEndTime = p.now + maxTurnWait
	}
	p.delayedSocketCount.Store(max(p.delayedSocketCount.Load(), int32(len(p.readySlots)+1)))
}

// TakeDelayedSocketCount returns the most sockets that have had unread input at one time since the last call, while
// one of them was overdue. It is the sum over the pollers.
func (g *Group) TakeDelayedSocketCount() (socketCount int) {
	for _, poller := range g.pollers {
		socketCount += int(poller.delayedSocketCount.Swap(0))
	}
	return socketCount
}

func (p *Poller) hasOverdueInput() bool { return len(p.readySlots) > 0 && p.now < p.overdueEndTime }

// HasOverdueInput reports whether sockets wait so long for q's poller that work which can be postponed should be.
func (q *FlushQueue) HasOverdueInput() bool { return q.poller != nil && q.poller.hasOverdueInput() }
