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
	// From version 4, such a late lease with keys of this cost, about 128, is queued again behind the due leases that cost less.
	minPostponedCost Cost = 512
	// Its new deadline is within postponedInterval before the log time, at 1 ns per unit of its cost, so it stays due.
	postponedInterval = time.Millisecond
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
		if m.postponeLargeLease(expired, logTime) {
			continue
		}
		if !isVersion1 && logTime-expired.Deadline > minBacklogDelay && m.leases.GetCount()%2 == 0 {
			expired = m.leases.FindExpired(logTime, true)
		}
		m.costBuckets.expiry += time.Duration(expiryCost+m.removeLease(expired)) * timePerCost
		if !m.IsReplaying {
			m.expiredCount.Add(1)
		}
	}
}

// postponeLargeLease keeps the leases with many keys from delaying those of locks. It reports whether it changed the deadline of expired.
func (m *Machine) postponeLargeLease(expired *lease.Lease, logTime time.Duration) bool {
	if logTime-expired.Deadline <= minBacklogDelay || m.GetVersion() < Version4 {
		return false
	}
	m.detachHiddenKeys(expired)
	cost := getLeaseKeysCost(expired.GetKeyCount(), expired.GetKeyBytes())
	if cost < minPostponedCost {
		return false
	}
	m.leases.PostponeDeadline(expired, logTime-max(postponedInterval-time.Duration(cost), 0))
	return true
}

// GetExpiryDeadline returns a lower bound of the log time at which the next lease
// expires or a count of a quota continues. needsLogTime tells the leader to keep log time advancing. It is true
// while either exists, and while auth is enabled, because tokens expire on log time.
func (m *Machine) GetExpiryDeadline() (logTime time.Duration, needsLogTime bool) {
	countDeadline := time.Duration(math.MaxInt64)
	if m.quotas.IsCounting() {
		countDeadline = m.GetLogTime() + maxCountSteps*countStepInterval
	}
	deadline, hasLeases := m.leases.GetEarliestDeadline()
	if !hasLeases {
		return countDeadline, m.GetAuthState().IsEnabled || m.quotas.IsCounting()
	}
	if delay := m.costBuckets.expiry - maxExpiryLevel; delay > 0 {
		deadline = max(deadline, m.GetLogTime()+delay)
	}
	return min(deadline, countDeadline), true
}
