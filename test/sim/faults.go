package sim

import (
	"slices"
	"syscall"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/test/memfs"
)

// faultKind is one way to disturb a cluster. target is the node that it affects most.
type faultKind struct {
	name   string
	inject func(f *faultInjector, target *node)
}

var faultKinds = []faultKind{
	{"kill", (*faultInjector).killProcess},
	{"shutdown", (*faultInjector).shutDownProcess},
	{"reboot", func(_ *faultInjector, target *node) { target.rebootMachine() }},
	{"power loss", (*faultInjector).cutPower},
	{"crash during I/O", (*faultInjector).armCrash},
	{"I/O error", (*faultInjector).armIOError},
	{"pause", (*faultInjector).pauseProcess},
	{"stage stall", (*faultInjector).stallStage},
	{"slow machine", (*faultInjector).slowDownMachine},
	{"partition", (*faultInjector).partitionNetwork},
	{"one-way partition", (*faultInjector).cutOneWay},
	{"link failures", (*faultInjector).cutRandomLinks},
	{"false peer-down report", func(f *faultInjector, target *node) { f.network.reportPeerDown(target) }},
	{"empty disk", (*faultInjector).wipeDisk},
	{"old disk", (*faultInjector).restoreDisk},
	{"move to another machine", (*faultInjector).moveMember},
	{"disk damage", (*faultInjector).damageDisk},
	{"leadership transfer", (*faultInjector).transferLeadership},
	{"membership change", (*faultInjector).changeMembership},
	{"version switch", (*faultInjector).raiseVersion},
}

// faultInjector draws faults until endTime. Each run enables a random subset of the kinds,
// which reaches rare states more often than enabling all of them does.
type faultInjector struct {
	*cluster
	endTime time.Duration
	kinds   []faultKind
	// maxInterval bounds the time between faults, and maxDuration the time that one lasts.
	maxInterval, maxDuration time.Duration
	// diskImages holds earlier copies of each node's disk.
	diskImages [maxNodeCount][]*memfs.FS
	// pendingRemovalCount counts the removals of voters that may still take effect.
	pendingRemovalCount int
}

func (f *faultInjector) startFaults(duration time.Duration) {
	c, timeout := f.cluster, f.config.electionTimeout
	f.endTime = c.now + duration
	f.maxInterval, f.maxDuration = drawElement(c.random, timeout/4, timeout, 3*timeout), drawElement(c.random, timeout/2, 2*timeout, 5*timeout)
	for enabledShare := drawElement(c.random, 0.15, 0.4, 1); len(f.kinds) == 0; {
		f.kinds = slices.DeleteFunc(slices.Clone(faultKinds), func(faultKind) bool { return !c.drawChance(enabledShare) })
	}
	// Copies make up to three kinds dominate the run.
	for range c.random.IntN(4) {
		f.kinds = append(f.kinds, slices.Repeat([]faultKind{drawElement(c.random, faultKinds...)}, 1+len(f.kinds)/2)...)
	}
	if c.config.hasReplacements {
		f.kinds = append(f.kinds, slices.Repeat([]faultKind{{"second process", (*faultInjector).duplicateMember}}, 1+len(f.kinds)/2)...)
	}
	if c.config.hasSpares {
		f.kinds = append(f.kinds, slices.Repeat([]faultKind{{"long outage", (*faultInjector).startOutage}}, 1+len(f.kinds)/8)...)
	}
	w := &c.network
	w.maxDelay, w.isOrdered = drawElement(c.random, time.Millisecond, timeout/100, timeout/20), c.drawChance(0.5)
	w.lossRate, w.duplicationRate = drawElement(c.random, 0, 0, 0.01, 0.15), drawElement(c.random, 0, 0.05)
	w.longDelayRate = drawElement(c.random, 0, 0.01, 0.1)
	switch c.random.IntN(12) {
	case 0:
		w.minDelay = c.drawDuration(timeout * 4 / 10)
	case 1:
		c.config.maxSyncDelay = timeout
	}
	// Faults during elections and transfers are the most revealing, and too brief to hit by chance.
	triggerRate := drawElement(c.random, 0, 0.05, 0.2)
	w.intercept = func(m *raft.Message) linkAction {
		if m.Type >= raft.MessageVote && m.Type <= raft.MessageResign && c.drawChance(triggerRate) {
			target := c.getNode(drawElement(c.random, m.From, m.To))
			c.scheduleAfter(c.drawDuration(2*w.maxDelay), func() { f.injectFault(target) })
		}
		return actionDeliver
	}
	f.scheduleFault()
	if c.config.hasSpares {
		f.interruptReplacements()
	}
}

func (f *faultInjector) drawFaultDuration() time.Duration {
	if f.now >= f.endTime {
		return 0
	}
	return min(f.drawDuration(drawElement(f.random, f.maxDuration/20, f.maxDuration)), f.endTime-f.now)
}

// superviseProcess restarts the process of n some time after each stop.
func (f *faultInjector) superviseProcess(n *node) {
	n.onStop = func() { f.scheduleAfter(time.Millisecond+f.drawFaultDuration(), n.startProcess) }
}

func (f *faultInjector) scheduleFault() {
	f.scheduleAfter(f.drawDuration(f.maxInterval), func() {
		if f.now >= f.endTime {
			return
		}
		target := f.findLeader()
		if target == nil || f.drawChance(0.6) {
			target = drawElement(f.random, f.nodes...)
		}
		f.injectFault(target)
		f.scheduleFault()
	})
}

func (f *faultInjector) injectFault(target *node) {
	if f.now < f.endTime && !target.isRetired {
		kind := drawElement(f.random, f.kinds...)
		target = target.drawMachine()
		f.tracef("FAULT %s on n%d", kind.name, target.id)
		f.counters[kind.name]++
		kind.inject(f, target)
	}
}

// stopFaults ends the faults that have no end of their own.
func (f *faultInjector) stopFaults() {
	w := &f.network
	w.lossRate, w.duplicationRate, w.longDelayRate, w.minDelay, w.intercept = 0, 0, 0, 0, nil
	// Syncs of up to an election timeout are a fault. The slowest disk of drawConfig and reordering are not, and continue.
	f.config.maxSyncDelay = min(f.config.maxSyncDelay, f.config.electionTimeout/10)
	f.retireFormerMachines()
	w.healLinks()
	w.releaseHeld()
	for _, n := range f.nodes {
		n.interceptIO, n.slowdown = nil, slowdown{}
	}
}

func (f *faultInjector) killProcess(target *node) {
	target.killProcess()
	f.network.reportPeerDown(target)
}

func (f *faultInjector) shutDownProcess(target *node) {
	if target.isRunning() {
		_ = target.replica.StartTransfer(0) // Only a leader with a healthy follower hands over.
		target.scheduleSignaledStages()
		target.scheduleInProcess(f.drawDuration(10*f.network.maxDelay), target.closeProcess)
	}
}

// cutPower reboots all machines, or a random subset, at the same instant.
func (f *faultInjector) cutPower(*node) {
	share := drawElement(f.random, 0.6, 1)
	for _, n := range f.nodes {
		if f.drawChance(share) {
			n.rebootMachine()
		}
	}
}

// failLaterOperation calls fail for one of the next I/O operations of target, even after a restart.
func (f *faultInjector) failLaterOperation(target *node, fail func() error) {
	remainingCount := f.random.IntN(12)
	// Half of the faults skip the appends, to reach the rarer operations of snapshots and recovery.
	waitsForRareOperation := f.drawChance(0.5)
	target.interceptIO = func(operation memfs.Operation) error {
		isAppend := operation == memfs.OperationWrite || operation == memfs.OperationSync || operation == operationWitness
		if waitsForRareOperation = waitsForRareOperation && isAppend; waitsForRareOperation {
			return nil
		}
		if remainingCount--; remainingCount >= 0 {
			return nil
		}
		f.tracef("n%d fails at operation %q", target.id, operation)
		f.counters["failure at "+string(operation)]++
		if f.drawChance(0.3) {
			f.saveDiskImage(target)
		}
		target.interceptIO = nil
		return fail()
	}
}

func (f *faultInjector) armCrash(target *node) {
	f.failLaterOperation(target, func() error {
		switch f.random.IntN(3) {
		case 0:
			f.scheduleAfter(0, target.rebootMachine)
		case 1:
			f.scheduleAfter(0, func() { f.cutPower(target) })
		}
		return errProcessDied
	})
}

func (f *faultInjector) armIOError(target *node) {
	f.failLaterOperation(target, func() error { return drawElement(f.random, syscall.EIO, syscall.ENOSPC) })
}

func (f *faultInjector) pauseProcess(target *node) {
	if duration := f.drawFaultDuration(); target.isRunning() && target.pausedUntil <= f.now {
		target.pausedUntil = f.now + duration
		if f.drawChance(0.3) { // A suspended host's raw clock stops. The process reads it only after the pause.
			target.clock.origin.Raw -= time.Duration(float64(duration) * target.clock.rawRate)
		}
	}
}

func (f *faultInjector) stallStage(target *node) {
	if target.isRunning() {
		stage := drawElement(f.random, replica.StageStorage, replica.StageStorage, replica.StageApply, replica.StageSnapshot)
		target.stalledUntil[stage] = f.now + f.drawFaultDuration()
		if stage == replica.StageApply {
			f.checker.logTime.exemptUntil = max(f.checker.logTime.exemptUntil, target.stalledUntil[stage])
		}
	}
}

// drawCut returns the action for messages on a failed link, and schedules the repair of all links.
func (f *faultInjector) drawCut() linkAction {
	f.scheduleAfter(f.drawFaultDuration(), func() {
		f.network.healLinks()
		if f.drawChance(0.7) {
			f.network.releaseHeld()
		}
	})
	return drawElement(f.random, actionDrop, actionHold)
}

func (f *faultInjector) drawSide(target *node) []*node {
	return slices.Compact([]*node{target, drawElement(f.random, target, drawElement(f.random, f.nodes...))})
}

func (f *faultInjector) partitionNetwork(target *node) {
	f.network.isolateNodes(f.drawCut(), f.drawSide(target)...)
}

func (f *faultInjector) cutOneWay(target *node) {
	senders := f.drawSide(target)
	recipients := f.listNodesExcept(senders...)
	if f.drawChance(0.5) {
		senders, recipients = recipients, senders
	}
	f.network.cutLinks(senders, recipients, f.drawCut())
}

func (f *faultInjector) cutRandomLinks(*node) {
	action := f.drawCut()
	for range 2 * len(f.nodes) {
		f.network.links[f.random.IntN(len(f.nodes))][f.random.IntN(len(f.nodes))] = action
	}
}

func (f *faultInjector) transferLeadership(target *node) {
	if leader := f.findLeader(); leader != nil {
		_ = leader.replica.StartTransfer(target.id) // An unhealthy target is refused.
		leader.scheduleSignaledStages()
	}
}

func (f *faultInjector) raiseVersion(target *node) {
	if target.isRunning() && f.checker.version < fsm.NewestVersion {
		_ = target.replica.Propose(fsm.BuildVersionCommand(fsm.NewestVersion), replica.PriorityNormal, changeWaiter(func(err error) {
			if err == nil {
				f.counters["committed version switch"]++
			}
		}))
		target.scheduleSignaledStages()
	}
}
