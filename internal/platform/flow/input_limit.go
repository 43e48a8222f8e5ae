package flow

import "time"

const (
	// maxInputDelay is how long calls may wait in a socket once that has lasted for detectionPeriod.
	maxInputDelay = 250 * time.Millisecond
	// The admitted share of the input falls linearly from maxInputDelay to fullRefusalDelay.
	fullRefusalDelay = time.Second
	// The answers to tailAllowance small calls cost less than the system calls of their socket. They are taken from the last tailBytes.
	tailAllowance, tailBytes = 3, 400
	// Most of the cost of a call of bytesPerAllowance has been paid when it is received, so a refusal would save little.
	bytesPerAllowance = 4 << 10
)

// InputLimit selects the calls that a saturated poller refuses. It serves clients without a window, whose calls wait in
// socket buffers together with their renewals. The poller reads light connections first, so only the heavy ones are delayed.
// The zero value is ready for use.
type InputLimit struct {
	// Some input was delayed, with no gap of minOutage, from firstDelayTime to lastDelayTime.
	firstDelayTime, lastDelayTime time.Duration
	// If isLimiting, the calls that start in the last admittedBytes of the current input are admitted, and allowance others.
	allowance, admittedBytes int
	isLimiting               bool
}

// StartInput precedes the calls of one socket read. The first is always admitted.
func (l *InputLimit) StartInput(now, delay time.Duration, byteCount int) {
	if l.isLimiting = false; delay <= maxInputDelay {
		return
	}
	if now-delay-l.lastDelayTime > minOutage {
		l.firstDelayTime = now - delay
	}
	l.lastDelayTime = now
	l.allowance, l.isLimiting = 1+byteCount/bytesPerAllowance, l.HasLastingDelay(now)
	l.admittedBytes = int(time.Duration(byteCount) * (fullRefusalDelay - delay) / (fullRefusalDelay - maxInputDelay))
}

// HasLastingDelay reports whether some input has been delayed for long enough to limit it.
func (l *InputLimit) HasLastingDelay(now time.Duration) bool {
	return now-l.lastDelayTime <= minOutage && now-l.firstDelayTime >= detectionPeriod
}

// IsLimiting is false while ShouldRefuseCall has no effect.
func (l *InputLimit) IsLimiting() bool { return l.isLimiting }

// ShouldRefuseCall is asked once for each call that may be refused, which starts remainingBytes before the end
// of the input. It prefers the newest calls, because the oldest are close to their deadlines.
func (l *InputLimit) ShouldRefuseCall(remainingBytes int) bool {
	if !l.isLimiting || remainingBytes <= l.admittedBytes {
		return false
	}
	if l.allowance <= 0 && (remainingBytes > tailBytes || l.allowance <= -tailAllowance) {
		return true
	}
	l.allowance--
	return false
}
