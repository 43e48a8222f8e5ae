package raft

import (
	"slices"
	"time"
)

// All members probe each other, so that each can compare its delay to one peer with its delay to a
// majority. No estimate is needed for safety. journal/slow-leader.md has the measurements behind the thresholds.

// Probe is the body of a MessageProbe.
type Probe struct {
	// EchoTime is the SendTime of the recipient's latest probe, which arrived HoldDuration before this one left.
	EchoTime, HoldDuration time.Duration
	// Delay is the sender's own estimate for the pair. Only the sender sees its retransmissions and the whole of its stalls.
	Delay time.Duration
	// AbandonedTerm is the highest term whose leader the sender is ready to replace.
	AbandonedTerm   uint64
	IsRecipientSlow bool
	// IsPreferredLeader asks for the leadership: see shouldLead.
	IsPreferredLeader bool
	// IsDiskStalled and HasSavingMajority describe the sender.
	IsDiskStalled, HasSavingMajority bool
}

// The delay of a pair is the largest of its round trip time and two penalties. Their sum would exceed getSlowMargin on a merely busy machine.
const (
	// lossPenalty times the loss ratio reaches the threshold at about 1.5%. Retransmission timeouts then set the p99.
	lossPenalty = 2 * time.Second
	// stallPenalty times the share of the time in which a process is stalled reaches it at about 45%. A hypervisor
	// takes up to 25% from a busy leader. Round trips are no measure of that: a request waits at each stage, and a probe once.
	stallPenalty = 75 * time.Millisecond
)

// A process that is stalled for minSustainedStallShare of the time during sustainedStallFactor times getTimeScale gets a penalty just above
// getSlowMargin. It is then slow only to a majority that hardly stalls, so a machine on which every process lacks CPU keeps its leader.
const minSustainedStallShare, sustainedStallFactor = 0.2, 5

// These factors of noiseDelay take effect once this process is stalled for about 5% of the time.
const slowNoiseFactor, silenceNoiseFactor = 8, 56

// minSurgeBytes per probe interval is a rise of the load that can saturate a leader.
const minSurgeBytes = 32 << 10

// peerLink is this node's estimate of its delay to another member.
type peerLink struct {
	id          MemberID
	incarnation Incarnation
	isVerified  bool
	// probe is the latest one, which left at sendTime on the peer's clock and arrived at receiveTime.
	probe                 Probe
	sendTime, receiveTime time.Duration
	// These are the probeState.runTime of the latest probe, and of the latest evidence that probes pass in both directions.
	receiveRunTime, contactTime time.Duration
	// connectRunTime is the probeState.runTime of the first probe after a restart of the peer or a silence of getTimeScale.
	connectRunTime time.Duration
	// roundTripTime rises like a moving average and falls at once, so it follows a standing queue and not a burst.
	roundTripTime, lossDelay time.Duration
	// baseRoundTripTime falls at once too, but needs seconds to rise, so it follows the path and not the load. It is zero without a sample.
	baseRoundTripTime time.Duration
	// excessDuration grows while the delay is above the threshold. isSlow is true from its maximum until it is zero again.
	excessDuration time.Duration
	isSlow         bool
	// healthyDuration is the time since the peer was last silent, slow or not preferred. A transfer to a preferred peer waits for returnPenalty more.
	healthyDuration, returnPenalty time.Duration
}

type probeState struct {
	// links holds the other members, in the order of the membership.
	links []peerLink
	// runTime omits this node's own pauses, so that a stall of all processes is not taken for the silence of one.
	runTime       time.Duration
	nextProbeTime time.Duration
	// stalledDuration is the sum of the stalls since stallSampleTime. stallDelay is a moving average of their penalty.
	stalledDuration, stallSampleTime, stallDelay time.Duration
	// longStallDelay weights each sample by its duration, so that it stays high between stalls that are longer than a probe interval.
	longStallDelay time.Duration
	// sustainedStallDuration is the time since longStallDelay was last below that of minSustainedStallShare.
	sustainedStallDuration time.Duration
	// noiseDelay is the average of stallDelay over seconds. Where every process lacks CPU, the leader stalls
	// several times as much as a follower because it has more work, and so would its successor.
	noiseDelay time.Duration
	// recentBytes and usualBytes are a fast and a slow average of the entries received per probe interval. receivedBytes is the next sample.
	receivedBytes, recentBytes, usualBytes int64
	// quorumDelay is the delay to the nearest majority, which a commit would take if this node led.
	quorumDelay time.Duration
}

// getTimeScale is the unit of all thresholds. The stalls of a healthy machine do not shrink with the election timeout.
func (n *Node) getTimeScale() time.Duration { return max(n.config.ElectionTimeout, time.Second) }

func (n *Node) getProbeInterval() time.Duration { return n.getTimeScale() / 25 }

// getSlowMargin is above the differences between healthy machines of one region.
func (n *Node) getSlowMargin() time.Duration { return n.getTimeScale() / 40 }

func (p *probeState) findLink(id MemberID) *peerLink {
	for index := range p.links {
		if p.links[index].id == id {
			return &p.links[index]
		}
	}
	return nil
}

func (n *Node) getOwnEstimate(l *peerLink) time.Duration {
	estimate := max(l.roundTripTime, l.lossDelay, n.probes.stallDelay, n.probes.longStallDelay)
	if n.probes.sustainedStallDuration >= sustainedStallFactor*n.getTimeScale() {
		return max(estimate, n.getSlowMargin()*5/4)
	}
	return estimate
}

func (n *Node) getDelay(l *peerLink) time.Duration { return max(n.getOwnEstimate(l), l.probe.Delay) }

func (n *Node) getSilence(link *peerLink) time.Duration { return n.probes.runTime - link.contactTime }

// isOverdue reports whether a gap between probes is longer than timer jitter explains.
func (n *Node) isOverdue(gap time.Duration) bool { return gap > 3*n.getProbeInterval() }

// isPeerDelayed reports whether id is silent or above the threshold now, or was a moment ago.
func (n *Node) isPeerDelayed(id MemberID) bool {
	link := n.probes.findLink(id)
	return link != nil && (link.excessDuration > 0 || n.exceedsThreshold(link) || n.isOverdue(n.getSilence(link)))
}

// ReportPeerLoss reports the share of the recent packets to id that were lost.
func (n *Node) ReportPeerLoss(id MemberID, lossRatio float64) {
	if link := n.probes.findLink(id); link != nil {
		link.lossDelay = time.Duration(lossRatio * float64(lossPenalty))
	}
}

// ReportStall reports time in which the driver was due to run, and did not.
func (n *Node) ReportStall(duration time.Duration) { n.probes.stalledDuration += duration }

func (n *Node) handleProbe(m *Message) {
	link := n.probes.findLink(m.From)
	if link == nil {
		return
	}
	if m.Incarnation != link.incarnation {
		*link = peerLink{id: m.From, incarnation: m.Incarnation, contactTime: link.contactTime, connectRunTime: n.probes.runTime}
	}
	if m.SendTime >= link.sendTime {
		if n.probes.runTime-link.receiveRunTime >= n.getTimeScale() {
			link.connectRunTime = n.probes.runTime
		}
		link.probe, link.isVerified, link.sendTime, link.receiveTime = m.Probe, m.IsVerified, m.SendTime, n.now.Boot
		link.receiveRunTime = n.probes.runTime
	}
	if m.Target != n.config.Incarnation {
		return
	}
	if m.From == n.backoff.formerLeaderID || m.From == n.follower.leaderID {
		n.tolerateStall(m.From, n.getSilence(link))
	}
	if m.From == n.backoff.formerLeaderID {
		n.backoff.formerLeaderID = 0
	}
	if m.From == n.leaderID {
		n.alignProbes()
	}
	link.contactTime = n.probes.runTime
	sample := n.now.Boot - m.Probe.EchoTime - m.Probe.HoldDuration
	link.updateBaseRoundTripTime(sample)
	if f := &n.follower; m.From == f.leaderID && m.Term == n.term && f.appendSendTime != 0 && !f.hasLeaderResigned {
		// Probes overtake a queue of appends. The allowance covers the heartbeat interval, and the queue that large writes keep.
		sample = max(sample, m.SendTime-f.appendSendTime-n.getTimeScale()/4)
	}
	link.roundTripTime = min(n.updateAverage(link.roundTripTime, sample), max(sample, 0))
}

func (l *peerLink) updateBaseRoundTripTime(sample time.Duration) {
	const minSample, growthDivisor = 10 * time.Microsecond, 64
	sample = max(sample, minSample)
	if l.baseRoundTripTime != 0 {
		sample = min(sample, l.baseRoundTripTime+l.baseRoundTripTime/growthDivisor)
	}
	l.baseRoundTripTime = sample
}

// alignProbes advances this node's probes, in small steps, until they leave when the leader's arrives.
// All members then send and receive at the same time, and an idle one wakes less often.
func (n *Node) alignProbes() {
	p, step := &n.probes, n.getProbeInterval()/8
	if remaining := p.nextProbeTime - n.now.Boot; remaining > 0 && remaining < n.getProbeInterval()-step {
		p.nextProbeTime -= min(remaining, step)
	}
}

// GetIdleDelay returns the time until the next probe while the leadership is stable, because the other timers may then be that late. Otherwise it returns zero.
func (n *Node) GetIdleDelay() time.Duration {
	if n.leaderID == 0 || n.leader.transferTarget != 0 || n.isPeerDelayed(n.leaderID) {
		return 0
	}
	dueTime := n.probes.nextProbeTime
	if n.role != roleLeader {
		dueTime = min(dueTime, n.election.deadline)
	}
	return max(dueTime-n.now.Boot, 0)
}

// updateAverage bounds the sample, so that one stall is forgotten before a peer can become slow.
func (n *Node) updateAverage(average, sample time.Duration) time.Duration {
	return average + (min(max(sample, 0), n.getTimeScale())-average)/4
}

func (n *Node) flushProbes() {
	p := &n.probes
	isDue := n.now.Boot >= p.nextProbeTime
	if isDue {
		n.updateOwnAverages()
		p.nextProbeTime = max(p.nextProbeTime, n.now.Boot-n.getProbeInterval()/2) + n.getProbeInterval()
		n.updateLinks()
		n.classifyLinks()
		n.advanceBackoff()
	}
	if hasChanged := n.updateSuspicion(); !isDue && !hasChanged {
		return
	}
	for index := range p.links {
		link := &p.links[index]
		// A probe without a Target is no answer, so a node that receives nothing counts as silent.
		var target Incarnation
		if !n.isOverdue(p.runTime - link.receiveRunTime) {
			target = link.incarnation
		}
		n.queueMessage(Message{Type: MessageProbe, To: link.id, Target: target, SendTime: n.now.Boot, Probe: Probe{
			EchoTime: link.sendTime, HoldDuration: n.now.Boot - link.receiveTime, Delay: n.getOwnEstimate(link),
			AbandonedTerm: n.getAbandonedTerm(), IsRecipientSlow: link.isSlow, IsPreferredLeader: n.shouldLead(),
			IsDiskStalled: n.isDiskStalled(), HasSavingMajority: n.hasSavingMajority(),
		}})
	}
}

func (n *Node) updateOwnAverages() {
	p := &n.probes
	stalledShare := min(float64(p.stalledDuration)/float64(n.now.Boot-p.stallSampleTime+1), 1)
	p.stallDelay = n.updateAverage(p.stallDelay, time.Duration(stalledShare*float64(stallPenalty)))
	// One stall of any length keeps this average above the threshold for less than the time in which a peer becomes slow.
	sampleDuration := min(n.now.Boot-p.stallSampleTime, n.getTimeScale())
	weight := float64(sampleDuration) / float64(sampleDuration+n.getTimeScale())
	p.longStallDelay += time.Duration(weight * (stalledShare*float64(stallPenalty) - float64(p.longStallDelay)))
	if p.sustainedStallDuration += sampleDuration; float64(p.longStallDelay) < minSustainedStallShare*float64(stallPenalty) {
		p.sustainedStallDuration = 0
	}
	p.noiseDelay += (p.stallDelay - p.noiseDelay) / 64
	p.stalledDuration, p.stallSampleTime = 0, n.now.Boot
	p.recentBytes += (p.receivedBytes - p.recentBytes) / 4
	p.usualBytes += (p.receivedBytes - p.usualBytes) / 128
	p.receivedBytes = 0
}

func (n *Node) updateLinks() {
	var buffer [MaxMembers]peerLink
	p, links := &n.probes, buffer[:0]
	for _, member := range n.log.getMembership() {
		if link := p.findLink(member.ID); link != nil {
			links = append(links, *link)
		} else if member.ID != n.config.ID {
			links = append(links, peerLink{id: member.ID, contactTime: p.runTime})
		}
	}
	p.links = append(p.links[:0], links...)
}

// computeQuorumDelay returns at least getTimeScale if no majority answers, and then no peer is slow.
func (n *Node) computeQuorumDelay() time.Duration {
	var buffer [MaxMembers]time.Duration
	membership, delays := n.log.getMembership(), buffer[:0]
	for _, member := range membership {
		switch link := n.probes.findLink(member.ID); {
		case member.IsLearner:
		case link == nil:
			delays = append(delays, 0)
		case n.isOverdue(n.getSilence(link)):
			delays = append(delays, max(n.getTimeScale(), n.getDelay(link)))
		default:
			delays = append(delays, n.getDelay(link))
		}
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

// exceedsThreshold has a factor of 2 to exclude cycles among fixed delays: majorities intersect,
// so by the triangle inequality a node finds another slow only if that one has the higher quorumDelay.
func (n *Node) exceedsThreshold(link *peerLink) bool {
	return n.getDelay(link) > max(2*n.probes.quorumDelay+n.getSlowMargin(), slowNoiseFactor*n.probes.noiseDelay)
}

// classifyLinks runs once per probe interval.
func (n *Node) classifyLinks() {
	p, interval := &n.probes, n.getProbeInterval()
	p.quorumDelay = n.computeQuorumDelay()
	// A fault does not double the throughput. The proxies need a few seconds to move reads off a leader that a new load saturates.
	isLoadSurging := p.recentBytes > 2*p.usualBytes+minSurgeBytes
	for index := range p.links {
		link := &p.links[index]
		silence := n.getSilence(link)
		if !n.exceedsThreshold(link) || silence >= n.getTimeScale() {
			link.excessDuration = max(link.excessDuration-2*interval, 0)
		} else if !isLoadSurging {
			link.excessDuration = min(link.excessDuration+interval, n.getTimeScale())
		}
		link.isSlow = link.excessDuration == n.getTimeScale() || (link.isSlow && link.excessDuration > 0)
		if link.healthyDuration += interval; link.isSlow || silence >= n.getTimeScale() || !link.probe.IsPreferredLeader {
			link.healthyDuration = 0
		}
		link.returnPenalty = max(link.returnPenalty-interval/returnPenaltyDecayDivisor, 0)
	}
}

// isSlowToMajority reports whether a majority of the voters finds this node slow.
func (n *Node) isSlowToMajority() bool {
	return n.log.getMembership().hasQuorumWhere(func(id MemberID) bool {
		link := n.probes.findLink(id)
		return link != nil && link.probe.IsRecipientSlow && n.getSilence(link) < n.getTimeScale()
	})
}
