package fsm

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
)

// groupReference states the rules of shares, groups and AcquireAny by scans of all contenders, which are in the order
// of their creation. A method that can fail returns the name of the reason, or "".
type groupReference struct{ contenders []*referenceContender }

type referenceContender struct {
	name    string
	key     string
	leaseID int64
	share   coord.Share
	// state is 0 for a client's key.
	state kv.ContenderState
	// groupID is shared by the contenders that end together.
	groupID *int
	// setNames is nil except for a waiter of AcquireAny.
	setNames []string
}

func newReferenceContender(name string, leaseID int64, share *coordinationpb.Share) *referenceContender {
	contender := &referenceContender{
		name: name, key: fmt.Sprintf("%s/%x", name, leaseID), leaseID: leaseID, state: kv.ContenderWaiting,
		groupID: new(int),
	}
	if share != nil {
		contender.share = coord.Share{Capacity: share.Capacity, Weight: max(share.Weight, 1)}
	}
	return contender
}

func (r *groupReference) selectContenders(isSelected func(*referenceContender) bool) []*referenceContender {
	return slices.DeleteFunc(slices.Clone(r.contenders), func(c *referenceContender) bool { return !isSelected(c) })
}

func (r *groupReference) listQueue(name string) []*referenceContender {
	return r.selectContenders(func(c *referenceContender) bool { return c.name == name })
}

func (r *groupReference) listGroup(member *referenceContender) []*referenceContender {
	return r.selectContenders(func(c *referenceContender) bool { return c.groupID == member.groupID })
}

// isFitting reports whether contender and all earlier ones of its name fit.
func (r *groupReference) isFitting(contender *referenceContender) bool {
	queue := r.listQueue(contender.name)
	prefix := queue[:slices.Index(queue, contender)+1]
	var sum int64
	for _, earlier := range prefix {
		if earlier.share.IsExclusive() {
			return len(prefix) == 1
		}
		sum += earlier.share.Weight
	}
	return sum <= cmp.Or(contender.share.Capacity, sum)
}

func (r *groupReference) isDue(contender *referenceContender) bool {
	return !slices.ContainsFunc(r.listGroup(contender), func(c *referenceContender) bool { return !r.isFitting(c) })
}

// isDeadlocked reports whether waiter waits for one name, whose first contender is a later key of a client.
func (r *groupReference) isDeadlocked(waiter *referenceContender) bool {
	if len(waiter.setNames) != 1 || waiter.state != kv.ContenderWaiting {
		return false
	}
	queue := r.listQueue(waiter.setNames[0])
	return len(queue) > 0 && queue[0].state == 0 && slices.Index(r.contenders, waiter) < slices.Index(r.contenders, queue[0])
}

func (r *groupReference) grantWaiters() {
	r.deleteContenders(r.isDeadlocked)
	for _, contender := range r.contenders {
		if contender.state == kv.ContenderWaiting && contender.setNames == nil && r.isDue(contender) {
			contender.state = kv.ContenderGranted
		}
	}
}

// addContenders creates one contender or the members of a group, none of whose keys may exist.
func (r *groupReference) addContenders(added []*referenceContender, isOnlyIfFree bool) string {
	for _, contender := range added {
		contender.groupID = added[0].groupID
		for _, other := range r.listQueue(contender.name) {
			if !other.share.IsExclusive() && !contender.share.IsExclusive() &&
				other.share.Capacity != contender.share.Capacity {
				return "REASON_DEFINITION_MISMATCH"
			}
		}
	}
	r.contenders = append(r.contenders, added...)
	if isOnlyIfFree && !r.isDue(added[0]) {
		r.deleteContenders(func(c *referenceContender) bool { return c == added[0] })
	}
	return ""
}

// deleteContenders deletes the selected contenders with their groups.
func (r *groupReference) deleteContenders(isSelected func(*referenceContender) bool) {
	for _, deleted := range r.selectContenders(isSelected) {
		r.contenders = slices.DeleteFunc(r.contenders, func(c *referenceContender) bool {
			return c.groupID == deleted.groupID
		})
	}
}

func (r *groupReference) listUnusedNames(waiter *referenceContender) []string {
	return slices.DeleteFunc(slices.Clone(waiter.setNames), func(name string) bool { return len(r.listQueue(name)) > 0 })
}

// grantName reports whether waiter may get name, which the state machine has selected.
func (r *groupReference) grantName(waiter *referenceContender, name string) bool {
	isWaiting := func(c *referenceContender) bool { return c.state == kv.ContenderWaiting }
	queue := r.listQueue(waiter.name)
	if queue[slices.IndexFunc(queue, isWaiting)] != waiter || !slices.Contains(r.listUnusedNames(waiter), name) {
		return false
	}
	holder := newReferenceContender(name, waiter.leaseID, nil)
	holder.groupID = waiter.groupID
	holder.state = kv.ContenderGranted
	waiter.state = kv.ContenderGranted
	r.contenders = append(r.contenders, holder)
	return true
}
