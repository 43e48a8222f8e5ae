package rpc

import "time"

// A saturated poller reads its sockets in turn, so requests wait in the kernel, where no queue limit
// sees them, and lease renewals wait with them. The poller therefore measures how long a turn
// takes, and refuses a share of the calls that grows with it (journal/overload.md).
const (
	minRefusalDelay = 250 * time.Millisecond
	maxRefusalDelay = time.Second
	// maxRefusedShare keeps some calls served when refusing alone saturates the poller.
	maxRefusedShare = 0.9
)

// admissionController belongs to the polling goroutine.
type admissionController struct {
	// markerTime is when an interrupt was put at the end of epoll's ready list, or 0 if there is none.
	markerTime   time.Duration
	lastTurnTime time.Duration
	refusedShare float64
	// refusalCredit spreads the refusals evenly over the calls.
	refusalCredit float64
}

// recordPoll reports whether the poller must now interrupt itself, to time the next turn.
func (a *admissionController) recordPoll(now time.Duration, isSaturated, isInterrupted bool) (needsMarker bool) {
	if !isSaturated {
		*a = admissionController{}
		return false
	}
	if isInterrupted && a.markerTime != 0 {
		a.lastTurnTime, a.markerTime = now-a.markerTime, 0
	}
	if needsMarker = a.markerTime == 0; needsMarker {
		a.markerTime = now
	}
	delay := max(a.lastTurnTime, now-a.markerTime)
	a.refusedShare = min(max(float64(delay-minRefusalDelay)/float64(maxRefusalDelay-minRefusalDelay), 0), maxRefusedShare)
	return needsMarker
}

func (a *admissionController) shouldRefuseCall() bool {
	if a.refusalCredit += a.refusedShare; a.refusalCredit < 1 {
		return false
	}
	a.refusalCredit--
	return true
}

// ShouldRefuseCall reports whether the current call should be refused to relieve an overloaded
// poller. A handler asks once, and only for calls that may be refused.
func (b *Batch) ShouldRefuseCall() bool {
	return b.poller != nil && b.poller.admission.shouldRefuseCall()
}
