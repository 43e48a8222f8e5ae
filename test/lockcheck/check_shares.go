package lockcheck

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	pb "quorate/api/coordinationpb"
)

// anyInfix follows the lowest name of a set in the name of its waiters.
const anyInfix = "/any-"

// member is a contender, with its last put.
type member struct {
	Event
	name string
	// weight is 0 for an exclusive contender.
	weight int64
	group  *group
}

// group holds the contenders that are granted together. A contender without a group has one of its own.
type group struct {
	members []*member
	hasHeld bool
	// deletion is nil while the group exists.
	deletion *Event
}

func (g *group) isHeld() bool { return g != nil && g.hasHeld && g.deletion == nil }

func (m *member) isAnyWaiter() bool { return strings.Contains(m.name, anyInfix) }

func (r *replay) isWorker(m *member) bool { return slices.Contains(r.Names.listQueues(), m.name) }

// listNameSet returns the names for which a contender of AcquireAny waits.
func (r *replay) listNameSet(waiter *member) []string {
	return r.Names.ListNameSet(r.Names.parseName(waiter.Key))
}

// canHoldTogether reports whether members, which are of one name, fit its capacity.
func (r *replay) canHoldTogether(members []*member) bool {
	if len(members) < 2 {
		return true
	}
	var weightSum int64
	for _, m := range members {
		if m.weight == 0 || m.name == r.Names.GetExclusiveName() {
			return false
		}
		weightSum += m.weight
	}
	capacity := r.Names.GetCapacity(members[0].name)
	return capacity == 0 || weightSum <= capacity
}

// isAdmitted reports whether m and all earlier contenders of its name fit.
func (r *replay) isAdmitted(m *member) bool {
	queue := r.contenders[m.name]
	return r.canHoldTogether(queue[:slices.Index(queue, m)+1])
}

func (r *replay) applyContenderEvents(events []Event) {
	var changedGroups []*group
	var granted []*member
	for _, event := range events {
		m := r.members[event.Key]
		previousState := stateWaiting
		switch {
		case m == nil && event.Token == event.Revision:
			m = r.createMember(event)
		case m != nil && event.Token == 0:
			r.deleteMember(m, event)
		case m != nil && event.Token == m.Token && (event.State == m.State || event.State == m.State+1):
			previousState = m.State
			m.Event = event
		default:
			r.report(checkerGrants, "%+v cannot follow %+v", event, m)
			continue
		}
		if previousState == stateWaiting && event.State == stateGranted {
			granted = append(granted, m)
		}
		if previousState == stateGranted && event.State == stateBroken && len(m.group.members) > 1 {
			r.caseCounts[caseMarkedGroup]++
		}
		changedGroups = append(changedGroups, m.group)
	}
	for _, m := range granted {
		r.checkGrant(m)
	}
	for _, changed := range changedGroups {
		first := changed.members[0]
		for _, other := range changed.members[1:] {
			if other.State != first.State {
				r.report(checkerGroups, "%+v and %+v are of one group", first.Event, other.Event)
			}
		}
	}
}

func (r *replay) createMember(event Event) *member {
	if r.groups[event.Token] == nil {
		r.groups[event.Token] = &group{}
	}
	created := &member{
		Event: event, name: event.Key[:strings.LastIndexByte(event.Key, '/')],
		weight: parseLabel(event.Value, weightLabel), group: r.groups[event.Token],
	}
	created.group.members = append(created.group.members, created)
	r.members[event.Key] = created
	r.contenders[created.name] = append(r.contenders[created.name], created)
	return created
}

func (r *replay) deleteMember(deleted *member, event Event) {
	deleted.Event = event
	deleted.group.deletion = cmp.Or(deleted.group.deletion, &event)
	delete(r.members, event.Key)
	r.contenders[deleted.name] = slices.DeleteFunc(r.contenders[deleted.name], func(m *member) bool {
		return m == deleted
	})
}

func (r *replay) checkGrant(granted *member) {
	granted.group.hasHeld = true
	hasWaited := granted.Token != granted.Revision
	switch {
	case granted.isAnyWaiter():
		r.checkAnyGrant(granted)
		if hasWaited {
			r.caseCounts[caseDelayedAnyLock]++
		}
	case r.isWorker(granted):
		r.applyClaim(granted)
		if hasWaited {
			r.caseCounts[caseDelayedClaim]++
		}
	case hasWaited && len(granted.group.members) > 1:
		r.caseCounts[caseDelayedGroup]++
	case r.contenders[granted.name][0] != granted:
		r.caseCounts[caseSharedHolders]++
	}
}

// checkAnyGrant joins waiter and the contender that its grant has created.
func (r *replay) checkAnyGrant(waiter *member) {
	name := waiter.Value
	queue := r.contenders[name]
	if !slices.Contains(r.listNameSet(waiter), name) || len(queue) != 1 || queue[0].Token != waiter.Revision ||
		queue[0].Lease != waiter.Lease || r.hasTryLock[name] {
		r.report(checkerAnyLock, "%+v got no free name of its set; that name has %d contenders",
			waiter.Event, len(queue))
		return
	}
	holder := queue[0]
	holder.weight = 0
	if holder.group != waiter.group {
		holder.group = waiter.group
		waiter.group.members = append(waiter.group.members, holder)
		r.groups[holder.Token] = waiter.group
	}
	for _, other := range r.listWaiters() {
		if other.isAnyWaiter() && other.Token < waiter.Token && slices.Contains(r.listNameSet(other), name) {
			r.report(checkerArrivalOrder, "%+v was granted before %+v", waiter.Event, other.Event)
		}
	}
}

// listWaiters returns the waiting contenders of all names, in the order of their keys.
func (r *replay) listWaiters() (waiters []*member) {
	for _, m := range r.members {
		if m.State == stateWaiting {
			waiters = append(waiters, m)
		}
	}
	slices.SortFunc(waiters, func(left, right *member) int { return cmp.Compare(left.Key, right.Key) })
	return waiters
}

// checkHolders checks the capacity and the order of grants at one revision.
func (r *replay) checkHolders(revision int64) {
	for _, name := range slices.Sorted(maps.Keys(r.contenders)) {
		holders := slices.DeleteFunc(slices.Clone(r.contenders[name]), func(m *member) bool {
			return m.State < stateGranted || m.isAnyWaiter() || r.isWorker(m)
		})
		if len(holders) == 0 {
			continue
		}
		switch last := holders[len(holders)-1]; {
		case !r.canHoldTogether(holders):
			r.report(checkerCapacity, "%+v is one of %d holders at revision %d", last.Event, len(holders), revision)
		case !r.isAdmitted(last):
			r.report(checkerArrivalOrder, "%+v has passed a contender that does not fit beside it", last.Event)
		case r.hasTryLock[name] && name != r.Names.GetUnprotected():
			// On the unprotected name, a put can move a holder and NAME to one lease.
			r.report(checkerExclusion, "%+v holds the name beside a try-lock at revision %d", last.Event, revision)
		}
	}
}

func (r *replay) checkNoGrantIsDue(revision int64) {
	isUnused := func(name string) bool { return len(r.contenders[name]) == 0 && !r.hasTryLock[name] }
	isDelayed := func(m *member) bool { return !r.isAdmitted(m) || r.hasTryLock[m.name] }
	for _, waiter := range r.listWaiters() {
		var isDue bool
		switch {
		case waiter.isAnyWaiter():
			isDue = slices.ContainsFunc(r.listNameSet(waiter), isUnused)
		case r.isWorker(waiter):
			// The unprotected queue may be waiting for the sweep after a large delete.
			isDue = waiter.name == r.Names.GetQueue() && r.findFirstFreeItem(waiter.name) != nil
		default:
			isDue = !slices.ContainsFunc(waiter.group.members, isDelayed)
		}
		if isDue {
			r.report(checkerGrants, "%+v still waits at revision %d, although its grant is due", waiter.Event, revision)
		}
	}
}

// areCurrent reports whether each of described is nil, or has the current token and state of its key.
func (r *replay) areCurrent(described ...*pb.Contender) bool {
	return !slices.ContainsFunc(described, func(c *pb.Contender) bool {
		if c == nil {
			return false
		}
		m := r.members[string(c.Key)]
		return m == nil || m.Token != c.Token || (m.State != c.State && c.Form != FormClientKey)
	})
}

func (r *replay) isListingValid(request *pb.ListContendersRequest, listed []*pb.Contender) bool {
	listed = slices.DeleteFunc(slices.Clone(listed), func(c *pb.Contender) bool { return c.Form == FormTryLock })
	expectedCount := 0
	for _, m := range r.members {
		if m.name == string(request.Name) || m.Lease == request.Lease {
			expectedCount++
		}
	}
	return len(listed) == expectedCount && r.areCurrent(listed...)
}

// checkHolds checks in real time that no holder works beyond the deletion of its key, or beside one that excludes it.
func (r *replay) checkHolds() {
	isUnprotected := func(m *member) bool {
		name := r.Names.parseName(m.Key)
		return name == r.Names.GetUnprotected() || name == r.Names.getUnprotectedQueue()
	}
	endTimes := map[*member]time.Duration{}
	holders := map[string][]*member{}
	byStart := func(left, right Hold) int { return cmp.Compare(left.Start, right.Start) }
	for _, hold := range slices.SortedStableFunc(slices.Values(r.Holds), byStart) {
		held := r.groups[hold.Token]
		switch {
		case hold.Form == FormTryLock:
			continue
		case held == nil || !held.hasHeld:
			r.report(checkerExclusion, "%+v held its lock at no revision", hold)
			continue
		case hold.Start >= hold.End || slices.ContainsFunc(held.members, isUnprotected):
			continue
		case held.deletion != nil && held.deletion.Time < hold.End:
			r.report(checkerExclusion, "%+v lost its key without notice, by %+v", hold, *held.deletion)
		}
		r.caseCounts[caseHold]++
		for _, m := range held.members {
			if m.isAnyWaiter() || r.isWorker(m) {
				continue
			}
			hasEnded := func(other *member) bool { return endTimes[other] <= hold.Start }
			holders[m.name] = append(slices.DeleteFunc(holders[m.name], hasEnded), m)
			endTimes[m] = hold.End
			if !r.canHoldTogether(holders[m.name]) {
				r.report(checkerCapacity, "%+v is one of %d holders of %s at its start",
					hold, len(holders[m.name]), m.name)
			}
		}
	}
}
