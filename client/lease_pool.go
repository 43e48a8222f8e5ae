package client

import (
	"context"
	"math/big"

	"golang.org/x/sync/semaphore"

	"quorate/api/coordinationpb"
	"quorate/internal/service/lock/layout"
)

// A shared lease stays below half of a server's limits, because a try-lock can add a key for each lock.
const (
	maxSharedKeyCount = 20_000
	maxSharedKeyBytes = 6 << 20
)

// leasePool assigns leases to locks. A lease has only one key for each name, so concurrent acquisitions of one name
// take different slots, and all locks in one slot share its lease. The client's mutex guards it.
type leasePool struct {
	slots []*leaseSlot
	// occupiedSlots has a bit for each slot in which a name has a lock.
	occupiedSlots map[string]*big.Int
}

type leaseSlot struct {
	index int
	// session is nil before the first grant, and is replaced when it takes no more locks.
	session *Session
	// grantSlot admits one grant at a time.
	grantSlot *semaphore.Weighted
}

// reserveSlot returns the first slot in which none of names has a lock.
func (p *leasePool) reserveSlot(names []string) *leaseSlot {
	var occupied big.Int
	for _, name := range names {
		if p.occupiedSlots[name] == nil {
			p.occupiedSlots[name] = &big.Int{}
		}
		occupied.Or(&occupied, p.occupiedSlots[name])
	}
	// Adding 1 turns the trailing ones into zeros.
	index := int(occupied.Add(&occupied, big.NewInt(1)).TrailingZeroBits())
	if index == len(p.slots) {
		p.slots = append(p.slots, &leaseSlot{index: index, grantSlot: semaphore.NewWeighted(1)})
	}
	for _, name := range names {
		p.occupiedSlots[name].SetBit(p.occupiedSlots[name], index, 1)
	}
	return p.slots[index]
}

func (p *leasePool) freeSlot(names []string, slot *leaseSlot) {
	for _, name := range names {
		if occupied := p.occupiedSlots[name]; occupied != nil && occupied.SetBit(occupied, slot.index, 0).Sign() == 0 {
			delete(p.occupiedSlots, name)
		}
	}
}

func (c *Client) allocateLock(names []string, form coordinationpb.ContenderForm) *Lock {
	return &Lock{names: names, form: form, client: c, granted: make(chan struct{}), released: make(chan struct{})}
}

// newLock returns a lock that has a shared lease, but no contender yet. The caller must release it.
func (c *Client) newLock(ctx context.Context, request acquisition) (*Lock, error) {
	l := c.allocateLock(request.names, request.form)
	l.isRunByWork = request.isRunByWork
	c.mutex.Lock()
	l.slot = c.leases.reserveSlot(l.names)
	hasLease := l.joinSharedLeaseLocked()
	c.mutex.Unlock()
	if hasLease {
		return l, nil
	}
	if err := l.grantSharedLease(ctx); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.leases.freeSlot(l.names, l.slot)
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
		granted, err = l.client.openSession(ctx, l.client.releasesAtExit || l.client.bindsSharedLeases)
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
	if s.keyCount >= maxSharedKeyCount || s.keyBytes >= maxSharedKeyBytes {
		s.retireLeaseLocked()
		return false
	}
	keys := make([]string, len(l.names))
	for index, name := range l.names {
		keys[index] = string(layout.Name(name).FormatKey(s.leaseID))
	}
	l.attachLocked(s, keys)
	return true
}

// attachLocked makes s the lease of the lock, whose contenders have or will have keys.
func (l *Lock) attachLocked(s *Session, keys []string) {
	l.Keys = keys
	l.id.key = keys[0]
	l.ctx, l.cancel = context.WithCancelCause(s.cluster.ctx)
	l.sharedSession = s
	l.session.Store(s)
	for _, key := range keys {
		l.keyBytes += len(key)
	}
	s.locks[l] = struct{}{}
	s.keyCount += l.countKeys()
	s.keyBytes += l.keyBytes
}

func (l *Lock) detachLocked() {
	s := l.sharedSession
	delete(s.locks, l)
	s.keyCount -= l.countKeys()
	s.keyBytes -= l.keyBytes
}

func (l *Lock) countKeys() int {
	if l.form == formAnyWaiter {
		return 2
	}
	return len(l.names)
}

func (s *Session) retireLeaseLocked() {
	if s.state == leaseShared {
		s.state = leaseRetired
	}
}

// leaveSharedLeaseLocked follows the deletion of the lock's key, and frees its name for later locks.
func (l *Lock) leaveSharedLeaseLocked() {
	if l.slot != nil {
		l.client.leases.freeSlot(l.names, l.slot)
	}
	s := l.sharedSession
	if s == l.ownSession {
		return
	}
	l.detachLocked()
	if len(s.locks) == 0 && s.ctx.Err() != nil {
		s.release()
	}
}
