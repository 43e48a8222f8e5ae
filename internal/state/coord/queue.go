package coord

import "quorate/internal/kv"

// MaxAdmittedShares limits the holders of one name, all of which a range delete that splits the name must visit.
// It determines how entries apply.
const MaxAdmittedShares = 100_000

// Share is the part of a name that a contender takes. The zero value takes all of it.
type Share struct {
	// Capacity is 0 for a shared lock.
	Capacity int64
	Weight   int64
}

// IsExclusive reports whether s is the zero value.
func (s Share) IsExclusive() bool { return s.Weight == 0 }

// Class selects the contenders of a name that Table.FindInClass searches.
type Class uint8

// ClassExclusive and ClassShare together are the contenders of FormCoordination.
const (
	ClassExclusive Class = iota
	ClassShare
	ClassAnyWaiter
	classNone
)

func (c *Contender) getClass() Class {
	switch {
	case c.Form == FormAnyWaiter:
		return ClassAnyWaiter
	case c.Form != FormCoordination:
		return classNone
	case c.Share.IsExclusive():
		return ClassExclusive
	}
	return ClassShare
}

// hasAdmission reports whether c has its part of the name: it holds that, or only waits for the rest of its group.
// Client keys and workers never have one.
func (c *Contender) hasAdmission() bool {
	return c.IsAdmitted || (c.State > kv.ContenderWaiting && c.Form != FormWorker)
}

// queue holds the contenders of one name, of which it has at least one. Those with an admission precede all others.
type queue struct {
	list
	name string
	// heads has the start of the links of each Class, or nil.
	heads [classNone]*Contender
	// firstUnadmitted is the oldest contender without an admission, or nil.
	firstUnadmitted *Contender
	// deletionRevision is 0, or that of Table.RecordRecreation.
	deletionRevision int64
	admittedWeight   int64
	admittedCount    int32
	// isRetired means that a range delete has deleted all contenders. See Table.RetireQueue.
	isRetired bool
}

// linkContender follows the insertion of contender into the list, and unlinkContender precedes its removal.
func (q *queue) linkContender(contender *Contender) {
	contender.queue = q
	q.enterAdmission(contender)
	if class := contender.getClass(); class != classNone {
		contender.next = q.heads[class]
		if contender.next != nil {
			contender.next.previous = contender
		}
		q.heads[class] = contender
	}
}

func (q *queue) unlinkContender(contender *Contender) {
	q.leaveAdmission(contender)
	if contender.next != nil {
		contender.next.previous = contender.previous
	}
	if contender.previous != nil {
		contender.previous.next = contender.next
	} else if class := contender.getClass(); class != classNone {
		q.heads[class] = contender.next
	}
	contender.queue = nil
	contender.previous = nil
	contender.next = nil
}

// enterAdmission adds contender to the sums or to the cursor, and leaveAdmission undoes that.
func (q *queue) enterAdmission(contender *Contender) {
	switch {
	case contender.hasAdmission():
		q.countAdmission(contender, 1)
	case q.firstUnadmitted == nil || CompareContenders(contender, q.firstUnadmitted) < 0:
		q.firstUnadmitted = contender
	}
}

func (q *queue) leaveAdmission(contender *Contender) {
	if contender.hasAdmission() {
		q.countAdmission(contender, -1)
	} else if q.firstUnadmitted == contender {
		q.firstUnadmitted = q.findNext(contender.GetPosition())
	}
}

func (q *queue) countAdmission(contender *Contender, change int32) {
	q.admittedCount += change
	q.admittedWeight += int64(change) * contender.Share.Weight
	if contender.Group != nil && contender.IsAdmitted {
		contender.Group.admittedCount += int(change)
	}
}

// FindFirstUnadmitted returns the oldest contender in the queue of c that has no admission, or nil.
func (c *Contender) FindFirstUnadmitted() *Contender { return c.queue.firstUnadmitted }

// HasRoomFor reports whether share fits beside the admitted contenders, of which c must be the first.
// They must have the capacity of share, unless they are exclusive.
func (c *Contender) HasRoomFor(share Share) bool {
	if share.IsExclusive() || c.Share.IsExclusive() || c.queue.admittedCount >= MaxAdmittedShares {
		return false
	}
	return share.Capacity == 0 || share.Weight <= share.Capacity-c.queue.admittedWeight
}

// ListAdmittedInRange returns those contenders in the queue of c that have an admission and a key in the range.
func (c *Contender) ListAdmittedInRange(key, end []byte) (selected []*Contender) {
	for _, entry := range c.queue.entries {
		if entry.contender == c.queue.firstUnadmitted {
			break
		}
		if !entry.isRemoved && kv.IsKeyInRange(entry.contender.Key, key, end) {
			selected = append(selected, entry.contender)
		}
	}
	return selected
}
