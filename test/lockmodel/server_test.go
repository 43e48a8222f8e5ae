package lockmodel

const (
	// actorCount is also the number of leases: actor i has lease i, and the contender key of that lease.
	actorCount = 3
	noActor    = -1
	// ttlTicks is the TTL of every lease. Log time advances as fast as real time, which is the worst case.
	ttlTicks = 2
	// extendedTicks is the TTL of a renewal under overload, and maxDeferredTicks the longest deferral of an expiry.
	extendedTicks    = 3
	maxDeferredTicks = 2
)

// revision is 0 for a key that does not exist.
type revision int8

type contenderState int8

const (
	absent contenderState = iota
	// foreign is a key that its client wrote. foreignWaiting also has the wait marker of release 0.4.
	foreign
	foreignWaiting
	waiting
	granted
	broken
)

type contender struct {
	token revision
	state contenderState
	// isServiceCall selects etcd's Lock service, whose contenders ignore the key NAME.
	isServiceCall bool
	// noticeTicks is the time until a broken contender is deleted.
	noticeTicks int8
}

func (c contender) isFromAcquire() bool { return c.state >= waiting && !c.isServiceCall }

type lease struct {
	// remainingTicks is 0 once the lease has ended.
	remainingTicks int8
	// deferredTicks counts the ticks at which an overload has deferred the expiry. remainingTicks stays 1 meanwhile.
	deferredTicks int8
	isUnrenewable bool
	epoch         int8
	lossRevision  revision
}

func (l lease) isRenewable() bool { return l.remainingTicks > 0 && !l.isUnrenewable }

type nameKind int8

const (
	noKey nameKind = iota
	data
	tryLock
	// guard is created by apply, and version4Guard by a package of release 0.4.
	guard
	version4Guard
)

// nameKey is the key NAME. owner is valid for the kinds that have a lease.
type nameKey struct {
	kind  nameKind
	owner int8
	token revision
}

// rule names a part of the design. The search must find a violation without each of them.
type rule string

const (
	ruleGuard             rule = "a try-lock meets a guard or a refusal while the lock is held"
	ruleNoOvertaking      rule = "a try-lock cannot overtake a waiter"
	ruleTryLockDelays     rule = "a try-lock that was first delays the grant"
	ruleEpoch             rule = "apply rejects an older epoch"
	ruleReleaseNamesToken rule = "a release names its token and its epoch"
	ruleNotice            rule = "a broken lock lasts for one TTL"
	ruleExtendedNotice    rule = "a broken lock also lasts until an earlier extension ends"
	ruleUnrenewable       rule = "a break makes another client's lease unrenewable instead of marking its key"
	ruleLossRevision      rule = "a renewal extends a lock only if the loss revision shows it intact"
	ruleGrantDeadline     rule = "a waiter accepts a grant only within its own deadline"
)

// server is the state of the state machine.
type server struct {
	revision   revision
	leases     [actorCount]lease
	contenders [actorCount]contender
	name       nameKey
	// isOverloaded lasts until a tickCommand.
	isOverloaded bool
}

type commandKind int8

const (
	noCommand commandKind = iota
	acquireCommand
	releaseCommand
	raiseEpochCommand
	renewCommand
	breakCommand
	serviceLockCommand
	putKeyCommand
	deleteKeyCommand
	tryLockCommand
	tryUnlockCommand
	version4EnqueueCommand
	version4GuardCommand
	version4UnmarkCommand
	version4ReleaseCommand
	putDataCommand
	deleteNameCommand
	tickCommand
	reportOverloadCommand
	// overloadedTickCommand is a tick during which the reports of overload continue.
	overloadedTickCommand
)

type modelCommand struct {
	kind  commandKind
	actor int8
	epoch int8
	token revision
}

// findOldest returns the actor whose contender is first in the queue.
func (s *server) findOldest() int8 {
	oldest := int8(noActor)
	for actor, c := range s.contenders {
		if c.state != absent && (oldest == noActor || c.token < s.contenders[oldest].token) {
			oldest = int8(actor)
		}
	}
	return oldest
}

func (s *server) createRevision() revision {
	s.revision++
	return s.revision
}

// applyCommand executes c without the rule omitted, and reports whether it had its intended effect.
func (s *server) applyCommand(c modelCommand, omitted rule) bool {
	isAccepted := s.executeCommand(c, omitted)
	if oldest := s.findOldest(); oldest != noActor && s.contenders[oldest].state == waiting && s.canGrant(oldest, omitted) {
		s.createRevision()
		s.contenders[oldest].state = granted
	}
	return isAccepted
}

func (s *server) canGrant(actor int8, omitted rule) bool {
	isNameTaken := s.name.kind == tryLock || s.name.kind == version4Guard
	return !isNameTaken || s.contenders[actor].isServiceCall || omitted == ruleTryLockDelays
}

func (s *server) executeCommand(c modelCommand, omitted rule) bool {
	switch c.kind {
	case acquireCommand, releaseCommand, raiseEpochCommand:
		return s.executeWithEpoch(c, omitted)
	case renewCommand:
		return s.renewLease(&s.leases[c.actor])
	case reportOverloadCommand:
		s.isOverloaded = true
	case breakCommand:
		return s.breakLock(c, omitted)
	case serviceLockCommand:
		return s.leases[c.actor].isRenewable() && s.createContender(c.actor, contender{state: waiting, isServiceCall: true})
	case putKeyCommand:
		return s.createContender(c.actor, contender{state: foreign})
	case deleteKeyCommand, version4ReleaseCommand:
		s.createRevision()
		s.removeContender(c.actor)
		if s.name.kind == version4Guard && s.name.owner == c.actor {
			s.name = nameKey{}
		}
	case tryLockCommand:
		return s.executeTryLock(c.actor, omitted)
	case tryUnlockCommand, deleteNameCommand:
		if s.name.kind == noKey || (c.kind == tryUnlockCommand && s.name.token != c.token) {
			return false
		}
		s.createRevision()
		s.name = nameKey{}
	case putDataCommand:
		if created := s.createRevision(); s.name.kind == noKey {
			s.name.token = created
		}
		s.name = nameKey{kind: data, token: s.name.token}
	case tickCommand, overloadedTickCommand:
		s.isOverloaded = c.kind == overloadedTickCommand
		s.advanceTime()
	default:
		return s.executeVersion4Command(c)
	}
	return true
}

func (s *server) renewLease(l *lease) bool {
	if !l.isRenewable() {
		return false
	}
	l.deferredTicks = 0
	l.remainingTicks = max(l.remainingTicks, ttlTicks)
	if s.isOverloaded {
		l.remainingTicks = extendedTicks
	}
	return true
}

func (s *server) executeWithEpoch(c modelCommand, omitted rule) bool {
	l := &s.leases[c.actor]
	isUnchecked := omitted == ruleEpoch || (omitted == ruleReleaseNamesToken && c.kind == releaseCommand)
	if l.remainingTicks == 0 || (c.epoch < l.epoch && !isUnchecked) {
		return false
	}
	if c.kind == acquireCommand && l.isUnrenewable {
		return false
	}
	l.epoch = max(l.epoch, c.epoch)
	switch own := s.contenders[c.actor]; {
	case c.kind == acquireCommand && own.state == absent:
		return s.createContender(c.actor, contender{state: waiting})
	case c.kind == releaseCommand && own.state != absent && (own.token == c.token || omitted == ruleReleaseNamesToken):
		s.createRevision()
		s.removeContender(c.actor)
	}
	return true
}

func (s *server) createContender(actor int8, created contender) bool {
	if s.leases[actor].remainingTicks == 0 {
		return false
	}
	created.token = s.createRevision()
	s.contenders[actor] = created
	return true
}

func (s *server) removeContender(actor int8) {
	s.contenders[actor] = contender{}
	if s.name.kind == guard && s.name.owner == actor {
		s.name = nameKey{}
	}
}

func (s *server) executeTryLock(actor int8, omitted rule) bool {
	if s.name.kind != noKey || s.leases[actor].remainingTicks == 0 {
		return false
	}
	for other, c := range s.contenders {
		if c.isFromAcquire() && c.state != waiting {
			if omitted == ruleGuard {
				break
			}
			s.name = nameKey{kind: guard, owner: int8(other), token: s.createRevision()}
			return false
		}
	}
	for _, c := range s.contenders {
		if c.isFromAcquire() && c.state == waiting && omitted != ruleNoOvertaking {
			return false
		}
	}
	s.name = nameKey{kind: tryLock, owner: actor, token: s.createRevision()}
	return true
}

// executeVersion4Command executes the transactions of the packages of release 0.4, which write their own guard.
func (s *server) executeVersion4Command(c modelCommand) bool {
	own := &s.contenders[c.actor]
	switch {
	case c.kind == version4EnqueueCommand && (s.name.kind != noKey || s.findOldest() != noActor):
		return s.createContender(c.actor, contender{state: foreignWaiting})
	case c.kind == version4EnqueueCommand:
		if !s.createContender(c.actor, contender{state: foreign}) {
			return false
		}
		s.name = nameKey{kind: version4Guard, owner: c.actor, token: own.token}
	case own.state == absent:
		return false
	case c.kind == version4GuardCommand:
		if s.name.kind != noKey {
			return false
		}
		s.name = nameKey{kind: version4Guard, owner: c.actor, token: s.createRevision()}
	default:
		s.createRevision()
		own.state = foreign
	}
	return true
}

func (s *server) breakLock(c modelCommand, omitted rule) bool {
	holder := &s.contenders[c.actor]
	isQueueHolder := s.findOldest() == c.actor && holder.token == c.token && (holder.state == foreign || holder.state >= granted)
	isTryLockHolder := s.name == nameKey{kind: tryLock, owner: c.actor, token: c.token}
	switch {
	case !isQueueHolder && !isTryLockHolder:
		return false
	case isTryLockHolder || (!holder.isFromAcquire() && omitted != ruleUnrenewable):
		s.leases[c.actor].isUnrenewable = true
	case holder.state != broken:
		s.leases[c.actor].lossRevision = s.createRevision()
		holder.state = broken
		holder.noticeTicks = ttlTicks
		if omitted != ruleExtendedNotice {
			holder.noticeTicks = max(ttlTicks, s.leases[c.actor].remainingTicks)
		}
		if omitted == ruleNotice {
			holder.noticeTicks--
		}
	}
	return true
}

func (s *server) advanceTime() {
	for actor := range int8(actorCount) {
		l, c := &s.leases[actor], &s.contenders[actor]
		if c.state == broken {
			c.noticeTicks--
			if c.noticeTicks == 0 {
				l.lossRevision = s.createRevision()
				s.removeContender(actor)
			}
		}
		if l.remainingTicks == 0 {
			continue
		}
		if s.isOverloaded && l.remainingTicks == 1 && !l.isUnrenewable && l.deferredTicks < maxDeferredTicks {
			l.deferredTicks++
			continue
		}
		l.remainingTicks--
		if l.remainingTicks == 0 {
			*l = lease{}
			s.createRevision()
			s.removeContender(actor)
			if s.name.kind >= tryLock && s.name.owner == actor {
				s.name = nameKey{}
			}
		}
	}
}
