package reactor

import (
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
)

const (
	// A deferral below minInputDeferral saves nothing beside the pacing of the poller.
	minInputDeferral = 500 * time.Microsecond
	// MaxInputDeferral bounds the time for which DeferInput leaves a socket unread.
	MaxInputDeferral = 5 * time.Millisecond
	// catchUpSmoothing is the number of deferrals over which catchUpDuration is averaged.
	catchUpSmoothing = 8
)

// inputDeferral decides when a poller reads only its sockets with HasReadPriority. One
// system call then finds several requests of a client, and fewer wake-ups are needed (journal/proxy-cpu.md).
type inputDeferral struct {
	// getNeededTime is the argument of DeferInput, or nil. neededTime is its latest result.
	getNeededTime func(now time.Duration) time.Duration
	neededTime    time.Duration
	// resumeTime ends the deferral. It is 0 once the deferred input has been handled.
	resumeTime time.Duration
	// deadline is the neededTime of the start of the deferral.
	deadline time.Duration
	// catchUpDuration is the mean time from resumeTime until then.
	catchUpDuration time.Duration
}

// DeferInput makes q's poller leave its clients' sockets unread until shortly before
// getNeededTime, which returns the earliest time at which a new request can proceed.
func (q *FlushQueue) DeferInput(getNeededTime func(now time.Duration) time.Duration) {
	if q.poller != nil {
		q.poller.deferral.getNeededTime = getNeededTime
	}
}

// setNeededTime lets catchUpDuration decay, because one that prevents all deferrals gets no further samples.
func (d *inputDeferral) setNeededTime(neededTime time.Duration) {
	const decayDivisor = 256
	if neededTime != d.neededTime {
		d.neededTime, d.catchUpDuration = neededTime, d.catchUpDuration-d.catchUpDuration/decayDivisor
	}
}

// HasLateInput reports whether q's poller is handling deferred input after the time at which it was needed.
func (q *FlushQueue) HasLateInput() bool {
	p := q.poller
	return p != nil && p.deferral.resumeTime != 0 && clock.ReadMonotonic() >= p.deferral.deadline
}

// updateResumeTime follows each iteration. readTime is when the input that has been handled was polled, or 0 if some remains.
func (d *inputDeferral) updateResumeTime(now, readTime time.Duration) {
	if d.resumeTime != 0 && readTime >= d.resumeTime {
		d.catchUpDuration += (min(now-d.resumeTime, MaxInputDeferral) - d.catchUpDuration) / catchUpSmoothing
		d.resumeTime = 0
	}
	latestTime := d.neededTime - d.catchUpDuration*5/4
	if d.resumeTime != 0 {
		d.resumeTime = min(d.resumeTime, max(latestTime, now))
	} else if readTime != 0 && latestTime-now >= minInputDeferral {
		d.resumeTime, d.deadline = min(latestTime, readTime+MaxInputDeferral), d.neededTime
	}
}

// updateDeferral reports whether the next wait must be waitDuringDeferral.
func (p *Poller) updateDeferral() (isDeferred bool) {
	d := &p.deferral
	if d.getNeededTime == nil {
		return false
	}
	if d.setNeededTime(d.getNeededTime(p.now)); d.resumeTime != 0 || d.neededTime-p.now >= minInputDeferral {
		var readTime time.Duration
		// A saturated poller always has ready sockets.
		if !p.omitsClients && (len(p.readySlots) == 0 || (d.resumeTime != 0 && p.now-d.resumeTime >= MaxInputDeferral)) {
			readTime = p.iterationStartTime
		}
		d.updateResumeTime(clock.ReadMonotonic(), readTime)
	}
	return d.resumeTime != 0
}

func (p *Poller) waitDuringDeferral(timeout time.Duration) []unix.EpollEvent {
	events := p.priorityEpoll.WaitBriefly(p.events[:], min(timeout, p.deferral.resumeTime-clock.ReadMonotonic()))
	if p.omitsClients = clock.ReadMonotonic() < p.deferral.resumeTime; p.omitsClients {
		return events
	}
	// It reports the sockets of events again.
	return p.epoll.Wait(p.events[:], 0)
}
