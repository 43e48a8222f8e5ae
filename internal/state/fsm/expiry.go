package fsm

import (
	"math"
	"time"

	"quorate/internal/state/lease"
)

// All constants of this file determine how entries apply. See journal/lease-expiry.md.
const (
	// Version 1 expires one lease per timePerExpiry of log time, but 1 to MaxExpiriesPerEntry in an entry.
	MaxExpiriesPerEntry = 512
	timePerExpiry       = 18 * time.Microsecond

	// Version 2 paces expiry by its cost, so that it takes about half of the apply loop and at most about 5 ms plus one lease at a time.
	expiryCost        Cost = 4
	expiryTimePerCost      = 400 * time.Nanosecond
	maxExpiryLevel         = 10 * time.Millisecond
	// Once a lease is this late, every second expiry is that of a short TTL, for which a delay matters most.
	minBacklogDelay = 500 * time.Millisecond
	// From version 4, a lease is large once its keys have had this cost, as 128 have. If it is that late, it waits for all other due leases.
	minLargeLeaseCost Cost = 512
)

func (m *Machine) expireLeases(previousTime, logTime time.Duration) {
	if deadline, hasLeases := m.leases.GetEarliestDeadline(); !hasLeases || deadline > logTime {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	maxCount, timePerCost := int64(math.MaxInt64), expiryTimePerCost
	isVersion1 := m.GetVersion() == Version1
	if isVersion1 {
		maxCount, timePerCost = int64(min(max(logTime/timePerExpiry-previousTime/timePerExpiry, 1), MaxExpiriesPerEntry)), 0
	}
	for ; maxCount > 0 && m.costBuckets.expiry <= maxExpiryLevel; maxCount-- {
		expired := m.leases.FindExpired(logTime, false)
		if expired == nil {
			return
		}
		if !isVersion1 && logTime-expired.Deadline > minBacklogDelay && (m.leases.GetCount()%2 == 0 || m.leases.IsLarge(expired)) {
			expired = m.leases.FindExpired(logTime, true)
		}
		cost := expiryCost + m.removeLease(expired)
		cost += m.grantTouchedNames()
		m.costBuckets.expiry += time.Duration(cost) * timePerCost
		if !m.IsReplaying {
			m.expiredCount.Add(1)
		}
	}
}

// markLeaseIfLarge follows the attachment of a key. The mark spares expiry the reads that an exact key count needs during a range delete.
func (m *Machine) markLeaseIfLarge(target *lease.Lease) {
	if getPublishedCost(target) < minLargeLeaseCost || m.GetVersion() < Version4 || m.leases.IsLarge(target) {
		return
	}
	if m.detachHiddenKeys(target); getPublishedCost(target) >= minLargeLeaseCost {
		m.leases.MarkLarge(target)
	}
}

// markLargeLeases covers the keys that were attached before Version4. The caller holds leaseMutex.
func (m *Machine) markLargeLeases() {
	var ids []int64
	for target := range m.leases.VisitLeases {
		if getPublishedCost(target) >= minLargeLeaseCost {
			ids = append(ids, target.ID)
		}
	}
	for _, id := range ids {
		m.markLeaseIfLarge(m.leases.Find(id))
	}
}

// GetExpiryDeadline returns a lower bound of the log time at which the next lease or marked contender expires, or a
// count of a quota or the backlog of grants continues. needsLogTime tells the leader to keep log time advancing.
// It is true while any of these exists, during the restore delay, and while auth is enabled,
// because tokens expire on log time.
func (m *Machine) GetExpiryDeadline() (logTime time.Duration, needsLogTime bool) {
	workDeadline := m.getLockDeadline()
	if m.quotas.IsCounting() {
		workDeadline = min(workDeadline, m.GetLogTime()+maxCountSteps*countStepInterval)
	}
	deadline, hasLeases := m.leases.GetEarliestDeadline()
	if !hasLeases {
		return workDeadline, m.GetAuthState().IsEnabled || workDeadline != math.MaxInt64 || m.GetRestoreDelay() > 0
	}
	if delay := m.costBuckets.expiry - maxExpiryLevel; delay > 0 {
		deadline = max(deadline, m.GetLogTime()+delay)
	}
	return min(deadline, workDeadline), true
}
