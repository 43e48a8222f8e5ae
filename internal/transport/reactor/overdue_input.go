package reactor

import "time"

// maxTurnWait is how long a socket may wait for its quantum before its input is overdue.
// Unread input can hold renewals, as does the first input of a client that has reconnected (journal/starved-proxy.md).
const maxTurnWait = 100 * time.Millisecond

// recordWait precedes the quantum of slot.
func (p *Poller) recordWait(slot *pollerSlot) {
	if p.tracksOverdueInput && p.now-max(slot.readyTime, slot.quantumTime) >= maxTurnWait {
		p.overdueEndTime = p.now + maxTurnWait
	}
}

func (p *Poller) hasOverdueInput() bool { return len(p.readySlots) > 0 && p.now < p.overdueEndTime }

// HasOverdueInput reports whether sockets wait so long for q's poller that work which can be postponed should be.
func (q *FlushQueue) HasOverdueInput() bool { return q.poller != nil && q.poller.hasOverdueInput() }
