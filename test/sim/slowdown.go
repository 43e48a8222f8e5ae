package sim

import "time"

const (
	// retransmissionTimeout is Linux's minimum.
	retransmissionTimeout = 200 * time.Millisecond
	// timeoutShare of the lost packets wait for retransmissionTimeout. A later packet reveals the others within a round trip.
	timeoutShare = 0.1
	// defaultQuotaPeriod is that of a cgroup's cpu.max.
	defaultQuotaPeriod = 100 * time.Millisecond
)

// slowdown is the state of a machine that works, but slowly. The zero value is a healthy machine.
type slowdown struct {
	// sendDelay, lossRatio and bytesPerSecond apply to what the machine sends.
	sendDelay      time.Duration
	lossRatio      float64
	bytesPerSecond int
	// hasFairQueue lets the control lane pass the queue of a narrow link.
	hasFairQueue bool
	// throttledDuration is the part of each quotaPeriod in which the process does not run.
	throttledDuration, quotaPeriod time.Duration
}

func (n *node) setSlowdown(s slowdown) {
	n.cluster.tracef("n%d has the slowdown %+v", n.id, s)
	n.slowdown = s
	n.throttleProcess(s)
}

func (n *node) throttleProcess(s slowdown) {
	if c := n.cluster; n.slowdown == s && s.throttledDuration > 0 {
		if n.isRunning() {
			n.pausedUntil = max(n.pausedUntil, c.now+s.throttledDuration)
			n.replica.ReportStall(s.throttledDuration)
		}
		c.scheduleAfter(s.quotaPeriod, func() { n.throttleProcess(s) })
	}
}

// drawSendDelay returns the time that the slowdown adds to e.
func (n *node) drawSendDelay(e *envelope) time.Duration {
	c, s := n.cluster, &n.slowdown
	delay := s.sendDelay
	if c.drawChance(s.lossRatio) {
		if delay += 2 * c.network.maxDelay; c.drawChance(timeoutShare) {
			delay += retransmissionTimeout
		}
	}
	if s.bytesPerSecond > 0 {
		n.linkIdleTime = max(n.linkIdleTime, c.now) + time.Duration(len(e.frame))*time.Second/time.Duration(s.bytesPerSecond)
		if e.lane == laneEntries || !s.hasFairQueue {
			delay += n.linkIdleTime - c.now
		}
	}
	return delay
}

// reportLoss stands for the kernel's counters, which the peer transport reads.
func (n *node) reportLoss() {
	if n.reportedLossRatio != n.slowdown.lossRatio {
		n.reportedLossRatio = n.slowdown.lossRatio
		for _, peer := range n.cluster.nodes {
			n.replica.ReportPeerLoss(peer.id, n.reportedLossRatio)
		}
	}
}

func (f *faultInjector) slowDownMachine(target *node) {
	narrowLink := slowdown{bytesPerSecond: drawElement(f.random, 5_000, 20_000), hasFairQueue: f.drawChance(0.5)}
	if f.config.hasLargeValues {
		narrowLink.bytesPerSecond *= 100
	}
	target.setSlowdown(drawElement(f.random, narrowLink, slowdown{lossRatio: 0.03},
		slowdown{sendDelay: f.drawDuration(f.config.electionTimeout / 2)},
		slowdown{throttledDuration: f.drawDuration(defaultQuotaPeriod), quotaPeriod: defaultQuotaPeriod}))
	f.scheduleAfter(f.drawFaultDuration(), func() { target.setSlowdown(slowdown{}) })
}
