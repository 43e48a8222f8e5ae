package rpc

import "time"

// At first a jump of the latency looks like a queue that fills. The probes that all connections get at the start of a congestion tell the two apart:
// a longer path delays them equally, and a full link spreads them by its backlogs and retransmissions (journal/link-congestion.md).
const (
	minOnsetProbeCount = 4
	// equalProbeRatio of the probes must be delayed by at most maxDelaySpreadFactor times the least delay.
	equalProbeRatio      = 0.5
	maxDelaySpreadFactor = 1.25
)

// onsetProbes describes the probes at the start of a congestion.
type onsetProbes struct {
	sentCount, acknowledgedCount int
	startTime, minDelay          time.Duration
	// isPending ends with the verdict.
	isPending bool
}

// addOnsetProbe returns the group that has counted the probe, or nil.
func (l *linkCongestion) addOnsetProbe(now time.Duration) *linkCongestion {
	for l != nil && !l.onsetTime.isAfter(now-targetRoundTripTime) {
		l = l.wider
	}
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.onsetTime.isAfter(l.onset.startTime) {
			l.onset = onsetProbes{startTime: time.Duration(l.onsetTime.nanoseconds.Load()), minDelay: maxRoundDelay, isPending: true}
		}
		l.onset.sentCount++
	}
	return l
}

// reportOnsetProbe takes the excess of a probe over its base round trip. If the path has become longer, it ends the limits of l.
func (server *Server) reportOnsetProbe(l *linkCongestion, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	o := &l.onset
	o.acknowledgedCount, o.minDelay = o.acknowledgedCount+1, min(o.minDelay, delay)
	if o.minDelay < minRaisedDelay || delay > maxRoundDelay || delay.Seconds() > maxDelaySpreadFactor*o.minDelay.Seconds() {
		o.isPending = false
	}
	if !o.isPending || o.sentCount < minOnsetProbeCount || float64(o.acknowledgedCount) < equalProbeRatio*float64(o.sentCount) {
		return
	}
	o.isPending = false
	server.notifyLink(l, o.minDelay)
}

// adoptLongerPathLocked ends the limits of a connection whose round trip has risen to roundTripTime.
func (c *connection) adoptLongerPathLocked(flushQueue *FlushQueue, roundTripTime time.Duration) {
	// The rise has caused the retransmissions too.
	c.callWindow.baseRoundTripTime, c.linkState.lossyCount = roundTripTime, 0
	c.setByteLimitLocked(flushQueue, 0)
	c.exemptFromPacingLocked(flushQueue)
}
