package audit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// expiryTolerance is how much available time may pass between a lease's deadline and its expiry.
	expiryTolerance = 2 * time.Second
	// These are the bounds of docs/leases.md under overload.
	maxExtendedTTL    = 30 * time.Second
	extensionFactor   = 3
	maxExpiryDeferral = 20 * time.Second
	// maxAvailableGap bounds both the latency and the spacing of writes that show that the cluster is available.
	maxAvailableGap = 100 * time.Millisecond
	// maxSlowWriteCredit is the most available time that a slower write shows.
	maxSlowWriteCredit = 200 * time.Millisecond
)

// findEndTime returns the earliest time at which a client knew that the lease had ended.
func (l *Lease) findEndTime(changes keyChanges) (endTime time.Duration, hasEnded bool) {
	endTime = cmp.Or(l.NotFoundTime, math.MaxInt64)
	if deletion := changes.findFinalDeletion(l.Key); deletion != nil {
		endTime = min(endTime, deletion.ReceiveTime)
	}
	return endTime, endTime != math.MaxInt64
}

// checkEarlyExpiry checks that no lease ended before its TTL had passed since its last acknowledged renewal was sent.
func checkEarlyExpiry(history *History, changes keyChanges, report reportFunc) {
	for _, lease := range history.Leases {
		endTime, _ := lease.findEndTime(changes)
		isRevoked := lease.RevokeTime != 0 && lease.RevokeTime <= endTime
		if !isRevoked && endTime < max(lease.RenewalStart+lease.TTL, lease.ExtendedUntil) {
			report("lease %+v had ended at %v", lease, endTime)
		}
	}
}

// listAvailabilityWrites returns, by start time, the prompt writes and each slow one that began after the previous
// slow one ended. Writes that waited through the same outage show only one commit.
func listAvailabilityWrites(history *History) (selected []*Operation) {
	var writes []*Operation
	for index := range history.Operations {
		if operation := &history.Operations[index]; operation.HasChanged {
			writes = append(writes, operation)
		}
	}
	slices.SortFunc(writes, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	var slowWriteEnd time.Duration
	for _, write := range writes {
		if write.End-write.Start <= maxAvailableGap {
			selected = append(selected, write)
		} else if write.Start >= slowWriteEnd {
			selected, slowWriteEnd = append(selected, write), write.End
		}
	}
	return selected
}

// measureAvailableTime returns the time from startTime to endRevision in which the writes of listAvailabilityWrites committed.
func measureAvailableTime(writes []*Operation, startTime time.Duration, endRevision int64) (availableTime time.Duration) {
	first, _ := slices.BinarySearchFunc(writes, startTime, func(write *Operation, target time.Duration) int {
		return cmp.Compare(write.Start, target)
	})
	for index := first + 1; index < len(writes) && writes[index].Revision < endRevision; index++ {
		previous := writes[index-1]
		latencyCredit := max(previous.End-previous.Start, maxAvailableGap)
		availableTime += min(writes[index].Start-previous.Start, latencyCredit, maxSlowWriteCredit)
	}
	return availableTime
}

// checkLateExpiry checks that no lease outlived its TTL by more than expiryTolerance. Downtime is not charged to
// a lease, so only time in which writes committed counts. A slow machine therefore cannot fail the check.
func checkLateExpiry(history *History, changes keyChanges, report reportFunc) {
	writes := listAvailabilityWrites(history)
	for _, lease := range history.Leases {
		if maxTTL := max(min(extensionFactor*lease.TTL, maxExtendedTTL), lease.TTL); lease.ExtendedUntil > lease.RenewalStart+maxTTL {
			report("lease %+v was extended beyond %v", lease, maxTTL)
		}
		if lease.HasUnknownRenewal || changes[lease.Key] == nil {
			continue
		}
		endRevision := history.FinalRevision
		if deletion := changes.findFinalDeletion(lease.Key); deletion != nil {
			endRevision = deletion.Revision
		}
		availableTime := measureAvailableTime(writes, lease.RenewalEnd, endRevision)
		maxLifetime := lease.TTL
		if lease.IsProxied {
			// The copy that a proxy left on a cut-off replica can commit at any time before the lease expires.
			maxLifetime += lease.TTL
		}
		maxLifetime += lease.computeOverloadAllowance(history, changes)
		if availableTime > maxLifetime+expiryTolerance {
			report("lease %+v existed until revision %d, for %v of available time after its last renewal", lease, endRevision, availableTime)
		}
	}
}

// computeOverloadAllowance returns the extension of the lease's own last renewal, up to its bound, plus the deferral
// if some lease was extended between the deadline and the end of this one.
func (l *Lease) computeOverloadAllowance(history *History, changes keyChanges) time.Duration {
	promisedTTL := max(min(l.ExtendedUntil-l.RenewalStart, extensionFactor*l.TTL, maxExtendedTTL), l.TTL)
	endTime, _ := l.findEndTime(changes)
	showsOverload := func(other Lease) bool {
		return other.ExtendedUntil > l.RenewalStart+promisedTTL && other.FirstExtensionTime < endTime
	}
	if slices.ContainsFunc(history.Leases, showsOverload) {
		return promisedTTL - l.TTL + maxExpiryDeferral
	}
	return promisedTTL - l.TTL
}

// checkLiveLeases checks that workers that kept renewing, and could reach a live replica, lost no lease.
func checkLiveLeases(history *History, changes keyChanges, report reportFunc) {
	for _, lease := range history.Leases {
		if endTime, hasEnded := lease.findEndTime(changes); lease.IsLive && hasEnded && endTime <= lease.StopTime {
			report("live lease %+v had ended at %v", lease, endTime)
		}
	}
}
