package rpc

import "time"

const (
	// maxAckLatency lets the up to three PINGs of a confirmation end within the 30 ms for which a proxy holds other calls.
	maxAckLatency = 10 * time.Millisecond
	// If the first two PINGs fit in maxMeasurementDuration, for which a proxy holds other calls, the first write is still confirmed by PINGs.
	maxMeasurementDuration = 4 * maxAckLatency
	// ackVerdictCount consecutive ACKs change the verdict. A pause or an outage delays only one.
	ackVerdictCount = 2
	// slowVerdictLifetime keeps an idle connection from staying slow because of a past congestion.
	slowVerdictLifetime = 10 * time.Second
)

// ackLatency decides whether a connection is slow, from the latencies of its PINGs.
type ackLatency struct {
	pingTime, slowEndTime time.Duration
	// One of the counts of consecutive ACKs is 0.
	lateCount, promptCount int
	// Without a prompt ACK the path itself is probably long, so the verdict has no lifetime.
	hasPromptAck bool
}

func (a *ackLatency) isSlow(now time.Duration) bool {
	return now < a.slowEndTime || (a.slowEndTime != 0 && !a.hasPromptAck)
}

// startSeries precedes a PING that does not directly follow an ACK.
func (a *ackLatency) startSeries() { a.lateCount, a.promptCount = 0, 0 }

// markSlow sets a verdict that outlasts the next PING.
func (a *ackLatency) markSlow(now time.Duration) {
	a.slowEndTime = now + slowVerdictLifetime + 2*(now-a.pingTime)
}

func (a *ackLatency) recordAck(now time.Duration) {
	if now-a.pingTime > maxAckLatency {
		if a.lateCount, a.promptCount = a.lateCount+1, 0; a.lateCount >= ackVerdictCount || a.isSlow(a.pingTime) {
			a.markSlow(now)
		}
	} else if a.lateCount, a.promptCount, a.hasPromptAck = 0, a.promptCount+1, true; a.promptCount >= ackVerdictCount {
		a.slowEndTime = 0
	}
}
