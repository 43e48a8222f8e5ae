package fsm

import (
	"bytes"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// writePlan holds the puts of a transaction. From cluster version 4 the limits of leases and prefixes apply to their sum, whatever their order.
type writePlan struct {
	// isOpen is true while such a transaction is planned.
	isOpen bool
	puts   []*wire.PutRequest
	// deletions make room for the puts in the quotas of prefixes, from VersionTenures.
	deletions []wire.DeleteRequest
	// completedWorkerKey is nil, or is the key of the worker whose completion is planned.
	completedWorkerKey []byte
}

// planDeletion adds a range that the write will delete.
func (e *executor) planDeletion(key, end []byte) {
	if e.transaction != nil && !e.machine.quotas.IsEmpty() && e.machine.GetVersion() >= VersionTenures {
		e.plan.deletions = append(e.plan.deletions, wire.DeleteRequest{Key: key, End: end})
	}
}

func (e *executor) clearPlan() {
	clear(e.plan.puts)
	clear(e.plan.deletions)
	e.plan = writePlan{puts: e.plan.puts[:0], deletions: e.plan.deletions[:0]}
}

// closePlan returns planErr, or else the limit that the planned puts exceed.
func (e *executor) closePlan(planErr error) (err error) {
	if err = planErr; err == nil && len(e.plan.puts) > 1 {
		err = e.checkPlannedAttachments()
	}
	if err == nil && !e.machine.quotas.IsEmpty() {
		err = e.checkPlannedGrowth()
	}
	e.clearPlan()
	return err
}

// checkPlannedAttachments counts exactly only for a lease that all puts together could fill.
func (e *executor) checkPlannedAttachments() error {
	var upperBound attachments
	for _, put := range e.plan.puts {
		upperBound = upperBound.addKey(put.Key)
	}
	addedByLease := map[int64]attachments{}
	for _, put := range e.plan.puts {
		if put.Lease == 0 {
			continue
		}
		target := e.machine.leases.Find(put.Lease)
		if !isLeaseFull(target, upperBound) {
			continue
		}
		if previous, _ := e.transaction.Get(put.Key); previous.Lease == put.Lease {
			continue
		}
		if e.machine.detachHiddenKeys(target); isLeaseFull(target, addedByLease[put.Lease]) {
			return ErrLeaseFull
		}
		addedByLease[put.Lease] = addedByLease[put.Lease].addKey(put.Key)
	}
	return nil
}

func (e *executor) checkPlannedGrowth() error {
	mayExceed := false
	for _, put := range e.plan.puts {
		mayExceed = e.reserveQuota(put) || mayExceed
	}
	if mayExceed && len(e.plan.deletions) > 0 {
		e.reserveDeletions()
	}
	for index := 0; mayExceed && index < len(e.plan.puts); index++ {
		if err := e.checkQuotas(e.plan.puts[index].Key); err != nil {
			return err
		}
	}
	return nil
}

// reserveDeletions deducts the keys of the planned deletions, as far as their cost has been charged.
func (e *executor) reserveDeletions() {
	// Deletions may overlap, and the growth of a put excludes its previous value already.
	isDeducted := map[string]bool{}
	for _, put := range e.plan.puts {
		isDeducted[string(put.Key)] = true
	}
	for _, deletion := range e.plan.deletions {
		remainingCount := maxChargedDeleteCount
		e.transaction.Scan(deletion.Key, deletion.End, func(deleted kv.KeyValue) bool {
			isFreed := !isJobCopy(&deleted) || bytes.Equal(deleted.Key, e.plan.completedWorkerKey)
			if isFreed && !isDeducted[string(deleted.Key)] {
				isDeducted[string(deleted.Key)] = true
				e.machine.quotas.ReserveGrowth(deleted.Key, -mvcc.GetLiveBytes(&deleted))
			}
			remainingCount--
			return remainingCount > 0
		})
	}
}

// checkQuotas may continue a count. That leaves enough of the budget for overruns to let any other write reach MaxWriteCost.
func (e *executor) checkQuotas(key []byte) error {
	m := e.machine
	if m.GetVersion() >= VersionContenders {
		maxCost := min(countStepKeyCount, m.costBuckets.getFreeOverrunCost()-MaxWriteCost) - e.quotaCountCost
		keyCount, err := m.quotas.ResolveReservations(e.transaction, key, int(min(maxCost, e.remainingCost)))
		e.quotaCountCost += Cost(keyCount)
		if e.chargeCost(Cost(keyCount)); err != nil {
			return err
		}
	}
	return m.quotas.CheckReservations(key)
}
