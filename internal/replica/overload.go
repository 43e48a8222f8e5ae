package replica

// HasRenewalBacklog reports whether thousands of renewals wait for their commit or for apply.
func (r *Replica) HasRenewalBacklog() bool {
	return r.admission.pendingCosts[PriorityHigh].Load() > capacities[PriorityHigh]/chargingDivisor
}

// ReportOverload tells the cluster that renewals may be waiting unread, so that it defers expiry and extends leases
// for fsm.OverloadDuration. It does not block, and proposes nothing while a report is pending or recent.
func (r *Replica) ReportOverload() {
	data, waiter := r.GetMachine().BuildOverloadCommand(), &r.overloadReport
	if data == nil || !waiter.isPending.CompareAndSwap(false, true) {
		return
	}
	if !r.GetMachine().IsOverloaded() {
		r.config.Logger.Warn("clients wait for an overloaded server, so leases are extended and expire later")
	}
	if r.Propose(data, PriorityHigh, waiter) != nil {
		waiter.isPending.Store(false)
	}
}
