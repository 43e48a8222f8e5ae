package client

import (
	"context"

	"golang.org/x/sync/semaphore"

	"quorate/internal/service/lock/layout"
)

// A shared lease stays below half of a server's limits, because a try-lock can add a key for each lock.
const (
	maxSharedLockCount = 20_000
	maxSharedKeyBytes  = 6 << 20
)

// leasePool assigns leases to locks. A lease has only one key for each name, so concurrent acquisitions of one name
// take different slots, and all locks in one slot share its lease. The client's mutex guards it.
type leasePool struct {
	slots       []*leaseSlot
	usageByName map[string]*slotUsage
}

type leaseSlot struct {
	// session is nil before the first grant, and is replaced when it takes no more locks.
	session *Session
	// grantSlot admits one grant at a time.
	grantSlot *semaphore.Weighted
}

// slotUsage says that a name occupies the first slotCount slots, except freeSlots.
type slotUsage struct {
	slotCount int
	freeSlots []*leaseSlot
}

func (p *leasePool) reserveSlot(name string) *leaseSlot {
	usage := p.usageByName[name]
	if usage == nil {
		usage = &slotUsage{}
		p.usageByName[name] = usage
	}
	if lastIndex := len(usage.freeSlots) - 1; lastIndex >= 0 {
		slot := usage.freeSlots[lastIndex]
		usage.freeSlots = usage.freeSlots[:lastIndex]
		return slot
	}
	if usage.slotCount == len(p.slots) {
		p.slots = append(p.slots, &leaseSlot{grantSlot: semaphore.NewWeighted(1)})
	}
	usage.slotCount++
	return p.slots[usage.slotCount-1]
}

func (p *leasePool) freeSlot(name string, slot *leaseSlot) {
	usage := p.usageByName[name]
	usage.freeSlots = append(usage.freeSlots, slot)
	if len(usage.freeSlots) == usage.slotCount {
		delete(p.usageByName, name)
	}
}

// newLock returns a lock that has a shared lease, but no contender yet. The caller must release it.
func (c *Client) newLock(ctx context.Context, name string) (*Lock, error) {
	l := &Lock{Name: name, client: c, granted: make(chan struct{}), released: make(chan struct{})}
	c.mutex.Lock()
	l.slot = c.leases.reserveSlot(name)
	hasLease := l.joinSharedLeaseLocked()
	c.mutex.Unlock()
	if hasLease {
		return l, nil
	}
	if err := l.grantSharedLease(ctx); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.leases.freeSlot(name, l.slot)
		return nil, err
	}
	return l, nil
}

// grantSharedLease gives the lock's slot a new lease, unless a concurrent call has done so, and joins it.
func (l *Lock) grantSharedLease(ctx context.Context) error {
	if l.slot.grantSlot.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer l.slot.grantSlot.Release(1)
	for granted := (*Session)(nil); ; {
		l.client.mutex.Lock()
		if granted != nil {
			granted.state = leaseShared
			l.slot.session = granted
		}
		hasLease := l.joinSharedLeaseLocked()
		l.client.mutex.Unlock()
		if hasLease {
			return nil
		}
		var err error
		granted, err = l.client.NewSession(ctx)
		if err != nil {
			return err
		}
	}
}

func (l *Lock) joinSharedLeaseLocked() (hasLease bool) {
	s := l.slot.session
	if s == nil || s.state != leaseShared || s.ctx.Err() != nil || s.getTimeUntil(stopFraction) <= 0 {
		return false
	}
	if len(s.locks) >= maxSharedLockCount || s.keyBytes >= maxSharedKeyBytes {
		s.retireLeaseLocked()
		return false
	}
	l.Key = string(layout.Name(l.Name).FormatKey(s.leaseID))
	l.ctx, l.cancel = context.WithCancelCause(s.cluster.ctx)
	l.sharedSession = s
	l.session.Store(s)
	s.locks[l] = struct{}{}
	s.keyBytes += len(l.Key)
	return true
}

func (s *Session) retireLeaseLocked() {
	if s.state == leaseShared {
		s.state = leaseRetired
	}
}

// leaveSharedLeaseLocked follows the deletion of the lock's key, and frees its name for later locks.
func (l *Lock) leaveSharedLeaseLocked() {
	l.client.leases.freeSlot(l.Name, l.slot)
	s := l.sharedSession
	if s == l.ownSession {
		return
	}
	delete(s.locks, l)
	s.keyBytes -= len(l.Key)
	if len(s.locks) == 0 && s.ctx.Err() != nil {
		s.release()
	}
}
