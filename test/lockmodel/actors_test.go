package lockmodel

import "fmt"

// form is the protocol of an actor.
type form int8

const (
	// packageForm is package client or the Python package, and the only form whose messages can be lost or late.
	packageForm form = iota
	// promptPackageForm is the same with every message delivered at once, which has far fewer states.
	promptPackageForm
	serviceForm
	mutexForm
	tryLockForm
	version4PackageForm
	formCount
)

func (f form) String() string {
	return [...]string{"package", "prompt package", "service", "mutex", "try-lock", "package of 0.4"}[f]
}

// excludesForm reports whether holders of both forms never overlap. etcd's own forms ignore try-locks.
func (f form) excludesForm(other form) bool {
	ignoresName := func(f form) bool { return f == serviceForm || f == mutexForm }
	return (f != tryLockForm || !ignoresName(other)) && (other != tryLockForm || !ignoresName(f))
}

type phase int8

const (
	idle phase = iota
	// awaitingResponse has a command that is in flight, or a response.
	awaitingResponse
	queued
	working
	// stopped must release its contender.
	stopped
	raisingEpoch
	listing
)

// renewal is a package's request in flight. Its result is set once it has been applied.
type renewal struct {
	isSent, isApplied bool
	ageTicks          int8
	extensionTicks    int8
	lossRevision      revision
}

type actor struct {
	phase             phase
	remainingAttempts int8
	token             revision
	// lastToken is that of the actor's last period of work.
	lastToken revision
	// leaseTicks and lockTicks are the times until the local deadlines of the lease and of the contender.
	leaseTicks, lockTicks int8

	// isOvertaken means that a package of 0.4 has seen a try-lock since it queued.
	isOvertaken bool

	epoch int8

	// The remaining fields belong to packageForm.

	// sent has no kind once it has been applied. late has timed out, and can still be applied.
	sent, late modelCommand
	// verifiedRevision is one at which the contender was intact and unmarked.
	verifiedRevision revision
	// hasGrantEvent means that the watch can deliver the grant of token, however late.
	hasGrantEvent bool
	renewal       renewal
}

// world is a state of the search.
type world struct {
	server server
	actors [actorCount]actor
	// remainingFaults limits the timeouts, the breaks and the writes of the key NAME.
	remainingFaults int8
}

// step is one transition under construction.
type step struct {
	world
	scenario  *scenario
	violation string
	// applied is the command of the transition. Each has at most one.
	applied    modelCommand
	isAccepted bool
}

func (s *step) applyCommand(c modelCommand) bool {
	s.applied = c
	s.isAccepted = s.server.applyCommand(c, s.scenario.omitted)
	for index := range s.actors {
		a, stored := &s.actors[index], s.server.contenders[index]
		if s.scenario.forms[index] == packageForm && stored.token == a.token && stored.state == granted {
			a.hasGrantEvent = true
		}
		if s.scenario.forms[index] == version4PackageForm && a.phase == queued && c.kind == tryLockCommand && s.isAccepted {
			a.isOvertaken = true
		}
	}
	return s.isAccepted
}

// action is a transition of one actor. It returns false if it is not enabled.
type action struct {
	name string
	run  func(s *step, index int8, a *actor) bool
}

func (s *step) startWork(index int8) {
	a := &s.actors[index]
	for otherIndex, other := range s.actors {
		switch {
		case !s.scenario.forms[index].excludesForm(s.scenario.forms[otherIndex]):
		case other.phase == working:
			s.violation = fmt.Sprintf("actors %d and %d both hold the lock", index, otherIndex)
		case other.lastToken >= a.token:
			s.violation = fmt.Sprintf("the token of actor %d is not above that of the earlier holder %d", index, otherIndex)
		}
	}
	a.phase = working
	a.lastToken = a.token
}

func stopWork(_ *step, _ int8, a *actor) bool {
	if a.phase != working && a.phase != queued {
		return false
	}
	a.phase = stopped
	return true
}

func (a *actor) beginAttempt() bool {
	if a.phase != idle || a.remainingAttempts == 0 || a.leaseTicks == 0 {
		return false
	}
	a.remainingAttempts--
	a.lockTicks = a.leaseTicks
	return true
}

func (a *actor) finishAttempt() {
	*a = actor{
		remainingAttempts: a.remainingAttempts, lastToken: a.lastToken, leaseTicks: a.leaseTicks,
		epoch: a.epoch, late: a.late, renewal: a.renewal,
	}
}

func (s *step) useFault() bool {
	s.remainingFaults--
	return s.remainingFaults >= 0
}

func (s *step) advanceClocks(kind commandKind) bool {
	for index := range s.actors {
		a := &s.actors[index]
		a.leaseTicks = max(a.leaseTicks-1, 0)
		a.lockTicks = max(a.lockTicks-1, 0)
		if a.phase == working && a.lockTicks == 0 {
			a.phase = stopped
		}
		if a.renewal.isSent {
			a.renewal.ageTicks++
		}
		if a.renewal.ageTicks == ttlTicks+a.renewal.extensionTicks {
			a.renewal = renewal{}
		}
	}
	return s.applyCommand(modelCommand{kind: kind})
}

// environmentActions run once per state, as actor 0.
var environmentActions = []action{
	{"tick", func(s *step, _ int8, _ *actor) bool { return s.advanceClocks(tickCommand) }},
	{"report overload", func(s *step, _ int8, _ *actor) bool {
		return s.scenario.hasOverload && !s.server.isOverloaded && s.applyCommand(modelCommand{kind: reportOverloadCommand})
	}},
	{"tick under overload", func(s *step, _ int8, _ *actor) bool {
		return s.server.isOverloaded && s.advanceClocks(overloadedTickCommand)
	}},
	// A write of a try-lock's key or of a 0.4 guard is an immediate break, which excludes nothing.
	{"put data", func(s *step, _ int8, _ *actor) bool {
		isPermitted := s.server.name.kind == noKey || s.server.name.kind == guard
		return s.scenario.writesName && isPermitted && s.useFault() && s.applyCommand(modelCommand{kind: putDataCommand})
	}},
	{"delete NAME", func(s *step, _ int8, _ *actor) bool {
		isPermitted := s.server.name.kind == data || s.server.name.kind == guard
		return s.scenario.writesName && isPermitted && s.useFault() && s.applyCommand(modelCommand{kind: deleteNameCommand})
	}},
}

// commonActions apply to every form.
var commonActions = []action{
	{"stop", stopWork},
	{"break", func(s *step, index int8, a *actor) bool {
		if a.token == 0 || !s.useFault() {
			return false
		}
		s.applyCommand(modelCommand{kind: breakCommand, actor: index, token: a.token})
		return true
	}},
}

var actionsByForm = [formCount][]action{
	packageForm:       packageActions,
	promptPackageForm: {renewAtOnce, newEnqueue(acquireCommand), newRelease(releaseCommand), newStart(isContenderGranted)},
	serviceForm:       {renewAtOnce, newEnqueue(serviceLockCommand), newRelease(deleteKeyCommand), newStart(isContenderGranted)},
	mutexForm: {renewAtOnce, newEnqueue(putKeyCommand), newRelease(deleteKeyCommand),
		newStart(func(s *step, index int8) bool { return s.server.findOldest() == index })},
	tryLockForm: {renewAtOnce, newEnqueue(tryLockCommand), newRelease(tryUnlockCommand),
		newStart(func(*step, int8) bool { return true })},
	version4PackageForm: {renewAtOnce, newEnqueue(version4EnqueueCommand), newRelease(version4ReleaseCommand),
		{"create guard", func(s *step, index int8, a *actor) bool {
			return a.phase == queued && s.server.findOldest() == index && s.applyCommand(modelCommand{kind: version4GuardCommand, actor: index})
		}},
		{"delete wait marker", func(s *step, index int8, a *actor) bool {
			hasGuard := s.server.name.kind == version4Guard && s.server.name.owner == index
			return a.phase == queued && hasGuard && !a.isOvertaken && s.server.contenders[index].state == foreignWaiting &&
				s.applyCommand(modelCommand{kind: version4UnmarkCommand, actor: index})
		}},
		newStart(func(s *step, index int8) bool { return s.server.contenders[index].state == foreign })},
}

func isContenderGranted(s *step, index int8) bool { return s.server.contenders[index].state == granted }

// renewAtOnce has no delay, which gives the holder the longest time to work.
var renewAtOnce = action{"renew", func(s *step, index int8, a *actor) bool {
	if s.applyCommand(modelCommand{kind: renewCommand, actor: index}) {
		a.leaseTicks = s.server.leases[index].remainingTicks
		isLost := s.scenario.forms[index] == promptPackageForm && s.server.leases[index].lossRevision > a.token
		if a.phase != idle && !isLost {
			a.lockTicks = a.leaseTicks
		}
	}
	return true
}}

func newEnqueue(kind commandKind) action {
	return action{"enqueue", func(s *step, index int8, a *actor) bool {
		if !a.beginAttempt() {
			return false
		}
		switch {
		case !s.applyCommand(modelCommand{kind: kind, actor: index, epoch: a.epoch}):
			a.finishAttempt()
			return true
		case kind == tryLockCommand:
			a.token = s.server.name.token
		default:
			a.token = s.server.contenders[index].token
		}
		a.phase = queued
		return true
	}}
}

func newStart(isGranted func(s *step, index int8) bool) action {
	return action{"start", func(s *step, index int8, a *actor) bool {
		if a.phase != queued || a.lockTicks == 0 || !isGranted(s, index) {
			return false
		}
		s.startWork(index)
		return true
	}}
}

func newRelease(kind commandKind) action {
	return action{"release", func(s *step, index int8, a *actor) bool {
		if a.phase != stopped {
			return false
		}
		s.applyCommand(modelCommand{kind: kind, actor: index, epoch: a.epoch, token: a.token})
		a.finishAttempt()
		return true
	}}
}
