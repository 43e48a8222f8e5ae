package fsm

import "quorate/internal/wire"

// writePlan holds the puts of a transaction. From cluster version 4 the limits of leases and prefixes apply to their sum, whatever their order.
type writePlan struct {
	// isOpen is true while such a transaction is planned.
	isOpen bool
	puts   []*wire.PutRequest
}

// closePlan returns planErr, or else the limit that the planned puts exceed.
func (e *executor) closePlan(planErr error) (err error) {
	if err = planErr; err == nil && len(e.plan.puts) > 1 {
		err = e.checkPlannedAttachments()
	}
	if err == nil && !e.machine.quotas.IsEmpty() {
		err = e.checkPlannedGrowth()
	}
	clear(e.plan.puts)
	e.plan = writePlan{puts: e.plan.puts[:0]}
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
	for index := 0; mayExceed && index < len(e.plan.puts); index++ {
		if err := e.checkQuotas(e.plan.puts[index].Key); err != nil {
			return err
		}
	}
	return nil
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
