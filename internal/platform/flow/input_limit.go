package flow

import "time"

const (
	// maxInputDelay is how long calls may wait in a socket once that has lasted for detectionPeriod.
	maxInputDelay = 100 * time.Millisecond
	// The admitted share of the calls falls linearly from maxInputDelay to fullRefusalDelay. A call takes about three such delays.
	fullRefusalDelay = 500 * time.Millisecond
	// Most of the cost of a call of bytesPerAllowance has been paid when it is received, so a refusal would save little.
	bytesPerAllowance = 4 << 10
)

// InputLimit selects the calls that a saturated poller refuses. It serves clients without a window, whose calls wait in
// socket buffers together with their renewals. The poller reads light connections first, so only the heavy ones are delayed.
// The zero value is ready for use.
type InputLimit struct {
	// Some input was delayed, with no gap of minOutage, from firstDelayTime to lastDelayTime.
	firstDelayTime, lastDelayTime time.Duration
	// allowance is the number of further calls to admit from the current input, if isLimiting. Each call adds admittedShare.
	allowance, admittedShare float64
	isLimiting               bool
}

// StartInput precedes the calls of one socket read. The first is always admitted: the system calls
// cost more than its answer.
func (l *InputLimit) StartInput(now, delay time.Duration, byteCount int) {
	if l.isLimiting = false; delay <= maxInputDelay {
		return
	}
	if now-delay-l.lastDelayTime > minOutage {
		l.firstDelayTime = now - delay
	}
	l.lastDelayTime = now
	l.allowance, l.isLimiting = float64(1+byteCount/bytesPerAllowance), l.HasLastingDelay(now)
	l.admittedShare = float64(max(fullRefusalDelay-delay, 0)) / float64(fullRefusalDelay-maxInputDelay)
}

// HasLastingDelay reports whether some input has been delayed for long enough to limit it.
func (l *InputLimit) HasLastingDelay(now time.Duration) bool {
	return now-l.lastDelayTime <= minOutage && now-l.firstDelayTime >= detectionPeriod
}

// IsLimiting is false while ShouldRefuseCall has no effect.
func (l *InputLimit) IsLimiting() bool { return l.isLimiting }

// ShouldRefuseCall is asked once for each call that may be refused.
func (l *InputLimit) ShouldRefuseCall() bool {
	if l.allowance += l.admittedShare; l.allowance < 1 {
		return l.isLimiting
	}
	l.allowance--
	return false
}
