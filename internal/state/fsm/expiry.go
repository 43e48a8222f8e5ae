package fsm

import (
	"math"
	"time"

	"quorate/internal/state/lease"
)

// All constants of this file determine how entries apply. See journal/lease-expiry.md.
const (
	// Expiry is paced by its cost, so that it takes about half of the apply loop and at most about 5 ms plus one lease at a time.
	expiryCost        Cost = 4
	expiryTimePerCost      = 400 * time.Nanosecond
	maxExpiryLevel         = 10 * time.Millisecond
	// Once a lease is this late, every second expiry is that of a short TTL, for which a delay matters most.
	minBacklogDelay = 500 * time.Millisecond
	// From version 4, a lease is large once its keys have had this cost, as 128 have. If it is that late, it waits for all other due leases.
	minLargeLeaseCost Cost = 512
	// largeExpiryTimePerCost applies to a large lease from version 6. Its keys share one revision, and are deleted in order.
	largeExpiryTimePerCost = expiryTimePerCost / 2
)

func (m *Machine) expireLeases(previousTime, logTime time.Duration) {
	if deadline, hasLeases := m.leases.GetEarliestDeadline(); !hasLeases || deadline > logTime {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	if m.GetVersion() == VersionInitial {
		m.expireLeasesAtVersion1(previousTime, logTime)
		return
	}
	for m.costBuckets.expiry <= maxExpiryLevel {
		expired := m.findExpiredLease(logTime)
		if expired == nil {
			return
		}
		timePerCost := expiryTimePerCost
		if m.GetVersion() >= VersionTenures && m.leases.IsLarge(expired) {
			timePerCost = largeExpiryTimePerCost
		}
		m.costBuckets.expiry += time.Duration(m.expireLease(expired)) * timePerCost
		if m.expiryObserver != nil && !m.expiryObserver() {
			return
		}
	}
}

// findExpiredLease returns the lease that expires next, or nil.
func (m *Machine) findExpiredLease(logTime time.Duration) *lease.Lease {
	dueTime := logTime - m.getExpiryDeferral()
	expired := m.leases.FindExpired(dueTime, false)
	if expired == nil {
		// No renewal could save this lease, and a break has stated its end.
		if id, deadline, isFound := m.leases.GetEarliestUnrenewable(); isFound && deadline <= logTime {
			return m.leases.Find(id)
		}
		return nil
	}
	if dueTime-expired.Deadline > minBacklogDelay && (m.leases.GetCount()%2 == 0 || m.leases.IsLarge(expired)) {
		return m.leases.FindExpired(dueTime, true)
	}
	return expired
}

// ObserveExpiries makes BeginEntry call observer after each expiry of a lease. Its result false leaves the other due
// leases in place, so the machine must then apply nothing more.
func (m *Machine) ObserveExpiries(observer func() (continues bool)) { m.expiryObserver = observer }

// expireLease returns the cost of the expiry. The caller holds leaseMutex.
func (m *Machine) expireLease(expired *lease.Lease) Cost {
	cost := expiryCost + m.removeLease(expired)
	cost += m.grantTouchedNames()
	if !m.IsReplaying {
		m.expiredCount.Add(1)
	}
	return cost
}

// markLeaseIfLarge follows the attachment of a key. The mark spares expiry the reads that an exact key count needs during a range delete.
func (m *Machine) markLeaseIfLarge(target *lease.Lease) {
	if getPublishedCost(target) < minLargeLeaseCost || m.GetVersion() < VersionContenders || m.leases.IsLarge(target) {
		return
	}
	if m.detachHiddenKeys(target); getPublishedCost(target) >= minLargeLeaseCost {
		m.leases.MarkLarge(target)
	}
}

// GetExpiryDeadline returns a lower bound of the log time at which the next lease or marked contender expires, or a
// count of a quota or the backlog of grants continues. needsLogTime tells the leader to keep log time advancing.
// It is true while any of these exists, during an overload and the restore delay, and while auth is enabled,
// because tokens expire on log time.
func (m *Machine) GetExpiryDeadline() (logTime time.Duration, needsLogTime bool) {
	workDeadline := m.getLockDeadline()
	if m.quotas.IsCounting() {
		workDeadline = min(workDeadline, m.GetLogTime()+maxCountSteps*countStepInterval)
	}
	if m.IsOverloaded() {
		workDeadline = min(workDeadline, m.getOverloadEnd())
	}
	deadline, hasLeases := m.leases.GetEarliestDeadline()
	if !hasLeases {
		return workDeadline, m.GetAuthState().IsEnabled || workDeadline != math.MaxInt64 || m.GetRestoreDelay() > 0
	}
	deadline += min(m.getExpiryDeferral(), math.MaxInt64-deadline)
	if _, unrenewableDeadline, isFound := m.leases.GetEarliestUnrenewable(); isFound {
		deadline = min(deadline, unrenewableDeadline)
	}
	if delay := m.costBuckets.expiry - maxExpiryLevel; delay > 0 {
		deadline = max(deadline, m.GetLogTime()+delay)
	}
	return min(deadline, workDeadline), true
}
