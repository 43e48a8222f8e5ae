package fsm

import (
	"math"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// All constants of this file determine how entries apply. See journal/coordination-state.md.
const (
	// contenderCost is that of a change of the table of contenders, besides that of the key's put or delete.
	contenderCost Cost = 8
	// grantStepCost allows 128 grants. That is the limit for those of one command or expiry,
	// and for those of the backlog per grantStepInterval of log time, which take about a quarter of the apply loop.
	grantStepCost     Cost = 2048
	grantStepInterval      = time.Millisecond
	// maxGrantSteps bounds the backlog's part of one entry.
	maxGrantSteps = 16
	// maxBrokenPerEntry bounds the marked contenders that one entry deletes.
	maxBrokenPerEntry = 128
)

// touchName makes grantTouchedNames inspect name, which must stay valid until then.
func (m *Machine) touchName(name []byte) {
	if m.GetVersion() >= VersionCoordination {
		m.touchedNames = append(m.touchedNames, name)
		m.locks.NameSets.MarkName(name)
	}
}

// touchIfProtected follows the end of a lease of key, which may be a try-lock that delays a grant.
func (m *Machine) touchIfProtected(key []byte) {
	if !m.locks.NameSets.IsEmpty() {
		m.touchIfInSet(key)
	}
	if !m.locks.HasAcquired() {
		return
	}
	if contender := m.findAcquired(key); contender != nil {
		m.touchName(contender.GetName())
	}
}

// isDelayedByTryLock reports whether the key NAME delays the grant of the first contender of name, which has origin.
func (m *Machine) isDelayedByTryLock(name []byte, origin *coord.Origin) bool {
	return origin.Form == coord.FormCoordination && m.store.GetUncommitted(name).Lease != 0
}

// findDueWaiter returns the contender whose admission to name is due, or nil.
func (m *Machine) findDueWaiter(name []byte) *coord.Contender {
	first := m.findFirstContender(name)
	switch {
	case first == nil && (m.locks.NameSets.IsEmpty() || !m.isUnused(name)):
		return nil
	case first == nil:
		return m.findDueAnyWaiter(m.findLongestAnyWaiter(name))
	case first.Set != nil:
		return m.findDueAnyWaiter(m.findSetWaiter(first.Set))
	}
	switch waiter := m.findFirstUnadmitted(first); {
	case waiter == nil || waiter.State != kv.ContenderWaiting || waiter.Form == coord.FormWorker:
	case waiter == first && !m.isDelayedByTryLock(name, &first.Origin):
		return waiter
	case waiter != first && first.HasRoomFor(waiter.Share):
		// No try-lock can take a name that has an admitted contender of Acquire.
		return waiter
	}
	return nil
}

// grantTouchedNames follows the commit of a write. It makes the grants that are now due, each at a revision of its
// own, and adds those beyond grantStepCost to the backlog. It returns their cost.
func (m *Machine) grantTouchedNames() Cost { return m.grantWithin(grantStepCost) }

func (m *Machine) grantWithin(maxCost Cost) (cost Cost) {
	//nolint:intrange // A grant or the deletion of a waiter may append names.
	for index := 0; index < len(m.touchedNames); index++ {
		name := m.touchedNames[index]
		if m.hasReachedCopyLimit(maxGrantedBytesPerEntry) {
			maxCost = 0
		}
		cost += m.advanceQueue(name, maxCost-cost)
		deadlocked := m.findDeadlockedWaiter(name)
		switch waiter := m.findDueWaiter(name); {
		case waiter == nil && deadlocked == nil:
		case cost < maxCost && waiter == nil:
			cost += m.deleteContender(deadlocked)
			m.touchName(name)
		case cost < maxCost:
			cost += m.grantWaiter(waiter)
			if waiter.Set != nil || !waiter.Share.IsExclusive() {
				m.touchName(name)
			}
		default:
			m.locks.Backlog.Push(name)
		}
	}
	clear(m.touchedNames)
	m.touchedNames = m.touchedNames[:0]
	m.totalCost += cost
	m.finishCopyStep()
	return cost
}

// grantWaiter grants waiter, or deletes it if its user has lost a permission that it needed to enter the queue.
func (m *Machine) grantWaiter(waiter *coord.Contender) Cost {
	switch {
	case !m.isStillPermitted(waiter):
		return m.deleteContender(waiter)
	case waiter.Form == coord.FormAnyWaiter:
		return m.grantAnyWaiter(waiter)
	case waiter.Group != nil:
		return m.admitMember(waiter)
	}
	m.countGrant(waiter)
	return m.putContenderStates(kv.ContenderGranted, waiter)
}

// deleteContender commits the deletion of contender and its group, and returns the cost.
func (m *Machine) deleteContender(contender *coord.Contender) Cost {
	transaction := m.store.Begin()
	m.deleteKey(transaction, contender.Key)
	m.commitWrite(transaction)
	return Cost(contender.GetGroupSize()) * (contenderCost + operationCost)
}

// resolveCreator ignores the credential of the waiter's command, which its client may have replaced since.
func (m *Machine) resolveCreator(waiter *coord.Contender) (*auth.User, error) {
	return m.GetAuthState().ResolveUser(auth.Identity{Name: waiter.User})
}

// isExemptFromPermissions reports whether waiter arrived without a user, and so before auth was enabled. Like a holder
// of that time, it stays only while a permitted user renews its lease. A queue's worker claims again instead.
func (m *Machine) isExemptFromPermissions(waiter *coord.Contender) bool {
	return waiter.User == "" && waiter.Form != coord.FormWorker && m.GetVersion() >= VersionTenures
}

func (m *Machine) isStillPermitted(waiter *coord.Contender) bool {
	user, err := m.resolveCreator(waiter)
	switch {
	case m.isExemptFromPermissions(waiter):
		return true
	case waiter.Form == coord.FormServiceCall && waiter.IsShared:
		// Other users may wait on the key, and a stock client needs no grant. The confirming read of each call decides.
		return true
	case err != nil:
		return false
	case waiter.Form == coord.FormCoordination:
		return coord.CanUseLock(user.Access, waiter.GetName())
	}
	return coord.CanUseQueue(user.Access, waiter.GetName())
}

func (m *Machine) countGrant(contender *coord.Contender) {
	if !m.IsReplaying {
		m.locks.CountGrant(m.GetLogTime() - contender.CreateTime)
	}
}

// putContenderStates commits a put of each contender with state that keeps its value and lease, and returns the cost.
func (m *Machine) putContenderStates(state kv.ContenderState, contenders ...*coord.Contender) (cost Cost) {
	transaction := m.store.Begin()
	for _, contender := range contenders {
		record, _ := transaction.Get(contender.Key)
		request := wire.PutRequest{Key: contender.Key, Value: record.Value, Lease: record.Lease}
		m.putContender(transaction, &request, state)
		m.locks.SetState(contender, state)
		cost += contenderCost + getPutCost(&request)
	}
	transaction.Commit()
	return cost
}

// advanceLocks deletes the marked contenders that are due at logTime, and continues the sweep of groups and the
// backlog of grants.
func (m *Machine) advanceLocks(previousTime, logTime time.Duration) {
	if !m.hasLockBacklog() && m.getLockDeadline() > logTime {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	m.deleteBrokenContenders(logTime)
	stepCount := min(logTime/grantStepInterval-previousTime/grantStepInterval, maxGrantSteps)
	m.sweepGroups(Cost(stepCount) * grantStepCost)
	for remainingCost := Cost(stepCount) * grantStepCost; remainingCost > 0 && !m.locks.Backlog.IsEmpty(); {
		m.touchName(m.locks.Backlog.Pop())
		remainingCost -= max(m.grantWithin(remainingCost), contenderCost)
	}
}

func (m *Machine) hasLockBacklog() bool {
	return !m.locks.Backlog.IsEmpty() || m.locks.Groups.NeedsSweep() || m.queues.IsSweeping()
}

func (m *Machine) deleteBrokenContenders(logTime time.Duration) {
	for deletedCount := 0; deletedCount < maxBrokenPerEntry; {
		contender := m.locks.FindFirstMarked()
		if contender == nil || contender.BreakDeadline > logTime {
			return
		}
		if m.removeIfDeleted(contender) {
			continue
		}
		m.deleteContender(contender)
		m.grantTouchedNames()
		deletedCount += contender.GetGroupSize()
	}
}

// getLockDeadline returns a lower bound of the log time at which advanceLocks or advanceLockCalls has work,
// or math.MaxInt64.
func (m *Machine) getLockDeadline() time.Duration {
	deadline := time.Duration(math.MaxInt64)
	if first := m.locks.FindFirstMarked(); first != nil {
		deadline = first.BreakDeadline
	}
	if m.hasLockBacklog() || m.lockCalls.HasBacklog() {
		deadline = min(deadline, m.GetLogTime()+grantStepInterval)
	}
	return deadline
}
