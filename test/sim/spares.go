package sim

import (
	"fmt"
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

const (
	checkerSpares = "spares"
	// spareDelayFactor times the election timeout is the delay of the spares in random runs.
	spareDelayFactor = 3
)

// commitSetupChange repeats change through the leader until isDone holds for the member in the applied membership.
func (c *cluster) commitSetupChange(change raft.MembershipChange, isDone func(raft.Member) bool) {
	for deadline := c.now + livenessTimeout; ; c.runFor(pollInterval) {
		if member, isMember := c.checker.membership.FindMember(change.Member.ID); isMember && isDone(member) {
			return
		}
		if c.now > deadline {
			reportViolation(checkerLiveness, "change %+v did not commit within %v\n%s", change, livenessTimeout, c.describeNodes())
		}
		if leader := c.findLeader(); leader != nil {
			_ = leader.replica.ProposeChange(change, changeWaiter(func(error) {})) // The next iteration retries.
			leader.scheduleSignaledStages()
		}
	}
}

// publishSettings does what a server does after its start.
func (c *cluster) publishSettings(id raft.MemberID, spareDelay time.Duration) {
	settings := raft.Member{ID: id, Zone: fmt.Sprint(id % 3), SpareDelay: spareDelay}
	c.commitSetupChange(raft.MembershipChange{Kind: raft.ChangeSettings, Member: settings},
		func(member raft.Member) bool { return member.ApplySettings(settings) == member })
}

// addSpares starts the cluster, and adds one or two spares.
func (f *faultInjector) addSpares() {
	f.startProcesses()
	for _, n := range f.nodes {
		f.publishSettings(n.id, 0)
	}
	for range 1 + f.random.IntN(2) {
		spare := f.addJoiner()
		spare.IsLearner = true
		f.commitSetupChange(raft.MembershipChange{Kind: raft.ChangeAdd, Member: spare}, func(raft.Member) bool { return true })
		f.publishSettings(spare.ID, spareDelayFactor*f.config.electionTimeout)
	}
	// With an even number of voters, the removal precedes the promotion.
	f.checker.minVoterCount -= 1 - f.config.replicaCount%2
}

// startOutage stops target for about the delay of a spare, unless another member is in an outage.
func (f *faultInjector) startOutage(target *node) {
	if slices.ContainsFunc(f.nodes, func(n *node) bool { return f.now < n.outageEndTime }) {
		return
	}
	delay := spareDelayFactor * f.config.electionTimeout
	target.outageEndTime = min(f.now+delay+f.drawDuration(drawElement(f.random, delay/4, 3*delay)), f.endTime)
	f.killProcess(target)
	f.scheduleAfter(target.outageEndTime-f.now, target.startProcess)
}

// interruptReplacements adds faults between the steps of replacements, which are too brief to hit by chance.
func (f *faultInjector) interruptReplacements() {
	intercept := f.network.intercept
	rate := drawElement(f.random, 0, 0.1, 0.5)
	f.network.intercept = func(m *raft.Message) linkAction {
		isChange := func(entry raft.Entry) bool { return entry.Type == raft.EntryMembership }
		if m.Type == raft.MessageAppend && slices.ContainsFunc(m.Entries, isChange) && f.drawChance(rate) {
			target := f.getNode(drawElement(f.random, m.From, m.From, m.To))
			f.scheduleAfter(f.drawDuration(2*f.network.maxDelay), func() { f.injectFault(target) })
		}
		return intercept(m)
	}
}

func isReplacing(member raft.Member) bool {
	return member.ReplacedID != 0 || (member.IsPromotionPending && member.ReplacedName != "")
}

func (c *cluster) isReplacedBySpare(id raft.MemberID) bool {
	return c.checker.replacedNames[describeMember(id).Name]
}

// checkReplacements requires that replacements begin only outside an upgrade, and each of another voter.
func (k *checker) checkReplacements(membership raft.Membership) {
	markedCount := 0
	for _, member := range membership {
		if member.ReplacedID != 0 {
			markedCount++
		}
		previous, _ := k.membership.FindMember(member.ID)
		if member.ReplacedName == "" || member.ReplacedName == previous.ReplacedName {
			continue
		}
		if !previous.IsSpare() || k.replacedNames[member.ReplacedName] || k.version < fsm.NewestVersion {
			reportViolation(checkerSpares, "%+v replaces %s at cluster version %d, after %v", previous, member.ReplacedName, k.version, k.replacedNames)
		}
		k.replacedNames[member.ReplacedName] = true
		k.cluster.counters["replacement by a spare"]++
	}
	if markedCount > 1 {
		reportViolation(checkerSpares, "%d replacements are in progress, expected at most 1: %+v", markedCount, membership)
	}
}

// checkReplacementsComplete requires that no replacement stays incomplete once the faults have ended.
func (c *cluster) checkReplacementsComplete() {
	if !c.runUntil(livenessTimeout, func() bool { return !slices.ContainsFunc(c.checker.membership, isReplacing) }) {
		reportViolation(checkerSpares, "a replacement is incomplete after %v: %+v\n%s", livenessTimeout, c.checker.membership, c.describeNodes())
	}
}
