package fsm

import (
	"quorate/api/coordinationpb"
	"quorate/internal/state/coord"
)

// A contender is admitted once it and all earlier ones of its name fit. That is its grant, unless it is in a group.
// See journal/shares-and-groups.md.

var errOtherShare = newFailure(coordinationpb.Failure_REASON_DEFINITION_MISMATCH,
	"the lease already has a contender for this name, with another capacity or weight")

func describeShare(share coord.Share) *coordinationpb.Share {
	if share.IsExclusive() {
		return nil
	}
	return &coordinationpb.Share{Capacity: share.Capacity, Weight: share.Weight}
}

// checkDefinition refuses share if name is a work queue, or if its current shares have another capacity.
func (m *Machine) checkDefinition(name []byte, share coord.Share) error {
	if err := m.checkNotQueue(name); err != nil || share.IsExclusive() {
		return err
	}
	other := m.findInClass(name, coord.ClassShare)
	if other == nil || other.Share.Capacity == share.Capacity {
		return nil
	}
	failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_DEFINITION_MISMATCH}
	return failure.NewError("quorate: the name %.256q is in use with capacity %d, but the request has capacity %d "+
		"(0 is a shared lock)", name, other.Share.Capacity, share.Capacity)
}

// findFirstUnadmitted returns the oldest contender without an admission in the queue that starts with first, or nil.
func (m *Machine) findFirstUnadmitted(first *coord.Contender) *coord.Contender {
	for {
		waiter := first.FindFirstUnadmitted()
		if waiter == nil || !m.removeIfDeleted(waiter) {
			return waiter
		}
	}
}

// isFree reports whether a new contender with origin is admitted at once.
func (m *Machine) isFree(name []byte, origin *coord.Origin) bool {
	first := m.findFirstContender(name)
	if first == nil {
		return !m.isDelayedByTryLock(name, origin)
	}
	return first.HasRoomFor(origin.Share) && m.findFirstUnadmitted(first) == nil
}
