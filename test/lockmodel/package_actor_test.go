package lockmodel

// packageActions is the protocol of Quorate's packages. Their watch may be stalled, so it delivers no mark and no deletion.
var packageActions = []action{
	{"send Acquire", func(_ *step, index int8, a *actor) bool {
		if !a.beginAttempt() {
			return false
		}
		a.phase = awaitingResponse
		a.sent = modelCommand{kind: acquireCommand, actor: index, epoch: a.epoch}
		return true
	}},
	{"send Release", func(_ *step, index int8, a *actor) bool {
		if a.phase != stopped {
			return false
		}
		release := modelCommand{kind: releaseCommand, actor: index, epoch: a.epoch, token: a.token}
		a.finishAttempt()
		a.phase = awaitingResponse
		a.sent = release
		return true
	}},
	{"apply command", applySentCommand},
	{"receive response", func(_ *step, _ int8, a *actor) bool {
		if a.phase != awaitingResponse || a.sent.kind != noCommand {
			return false
		}
		if a.token == 0 {
			a.finishAttempt()
		} else {
			a.phase = queued
		}
		return true
	}},
	{"time out", func(s *step, _ int8, a *actor) bool {
		if a.phase != awaitingResponse || a.late.kind != noCommand || !s.useFault() {
			return false
		}
		a.late = a.sent
		a.finishAttempt()
		a.phase = raisingEpoch
		return true
	}},
	{"apply late command", func(s *step, _ int8, a *actor) bool {
		if a.late.kind == noCommand {
			return false
		}
		s.applyCommand(a.late)
		a.late = modelCommand{}
		return true
	}},
	{"raise epoch", func(s *step, index int8, a *actor) bool {
		if a.phase != raisingEpoch {
			return false
		}
		a.epoch++
		a.phase = listing
		s.applyCommand(modelCommand{kind: raiseEpochCommand, actor: index, epoch: a.epoch})
		return true
	}},
	{"list contenders", func(s *step, index int8, a *actor) bool {
		if a.phase != listing {
			return false
		}
		a.token = s.server.contenders[index].token
		a.phase = stopped
		if a.token == 0 {
			a.finishAttempt()
		}
		return true
	}},
	{"receive grant", func(s *step, index int8, a *actor) bool {
		if s.scenario.omitted == ruleGrantDeadline {
			a.lockTicks = a.leaseTicks
		}
		if a.phase != queued || !a.hasGrantEvent || a.lockTicks == 0 {
			return false
		}
		s.startWork(index)
		return true
	}},
	{"send renewal", func(_ *step, _ int8, a *actor) bool {
		wasSent := a.renewal.isSent
		a.renewal.isSent = true
		return !wasSent
	}},
	{"apply renewal", func(s *step, index int8, a *actor) bool {
		if !a.renewal.isSent || a.renewal.isApplied {
			return false
		}
		if s.applyCommand(modelCommand{kind: renewCommand, actor: index}) {
			a.renewal.isApplied = true
			a.renewal.extensionTicks = s.server.leases[index].remainingTicks - ttlTicks
			a.renewal.lossRevision = s.server.leases[index].lossRevision
		} else {
			a.renewal = renewal{}
		}
		return true
	}},
	{"receive renewal", receiveRenewal},
}

func applySentCommand(s *step, index int8, a *actor) bool {
	if a.sent.kind == noCommand {
		return false
	}
	if s.applyCommand(a.sent) && a.sent.kind == acquireCommand {
		stored := s.server.contenders[index]
		a.token = stored.token
		a.verifiedRevision = stored.token
		a.hasGrantEvent = stored.state == granted
	}
	a.sent = modelCommand{}
	return true
}

func receiveRenewal(s *step, index int8, a *actor) bool {
	received := a.renewal
	if !received.isApplied {
		return false
	}
	a.renewal = renewal{}
	a.leaseTicks = max(a.leaseTicks, ttlTicks+received.extensionTicks-received.ageTicks)
	if a.phase != queued && a.phase != working {
		return true
	}
	if received.lossRevision > a.verifiedRevision && s.scenario.omitted != ruleLossRevision {
		if stored := s.server.contenders[index]; stored.token != a.token || stored.state == broken {
			// The holder may need all of its remaining time to stop.
			return true
		}
		a.verifiedRevision = s.server.revision
	}
	a.lockTicks = a.leaseTicks
	return true
}
