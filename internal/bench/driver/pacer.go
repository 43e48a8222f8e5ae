package driver

import (
	"context"
	"time"

	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

const (
	// maxSendsPerPoll lets the sends catch up after a burst of responses, but does not starve the responses.
	// They share one flush, so a pacer that is behind makes fewer socket writes per request.
	maxSendsPerPoll = 128
	// minPacerSleep is the shortest wait worth a sleep. A shorter one is spent polling: on a virtual machine
	// a wake-up costs tens of microseconds, and on loopback the server pays for it (journal/load-generator.md).
	minPacerSleep = 200 * time.Microsecond
	// timerSlack is what Linux adds to a sleep by default. On shared cores a shard polls only for shorter waits.
	timerSlack = 50 * time.Microsecond
	// maxPacerSleep bounds the lateness of a timer that is scheduled while the pacer sleeps.
	maxPacerSleep = time.Millisecond
)

// runPacer sends the shard's requests at their scheduled times, and reads its connections in between, until
// ctx ends. It waits in epoll with a timeout in nanoseconds: Go's own timers round up to a millisecond when idle.
func (s *Shard) runPacer(ctx context.Context) {
	loop := s.Run.Options.Threads.BindPoller(s.Index)
	var flushQueue rpc.FlushQueue
	var flushTime time.Duration
	for ctx.Err() == nil {
		s.lockShard(&flushQueue)
		for _, scheduledTime := range s.sentTimes {
			s.recorder.RecordLatency(report.SendLag, flushTime-scheduledTime, 1)
		}
		s.sentTimes = s.sentTimes[:0]
		wakeTime := s.runDueWork()
		s.unlockShard()
		flushQueue.Flush()
		flushTime = clock.ReadMonotonic()
		loop.YieldIfDue(flushTime)
		s.poller.Poll(&flushQueue, s.getPollTimeout(wakeTime-flushTime))
	}
	// If it were deferred, a callback's panic would become a deadlock on the shard's mutex.
	s.poller.Close()
}

// getPollTimeout returns 0 for a wait that is spent polling.
func (s *Shard) getPollTimeout(wait time.Duration) time.Duration {
	switch {
	case s.Run.Options.SharesCores:
		return max(wait-timerSlack, 0)
	case wait < minPacerSleep:
		return 0
	}
	return wait
}

// runDueWork runs the timers and arrivals that are due, and returns when to run it again. Timers go first:
// they renew leases and reopen streams, which no real client delays for the backlog of other clients.
func (s *Shard) runDueWork() time.Duration {
	for range maxSendsPerPoll {
		dueTime, isTimer := s.Now+maxPacerSleep, false
		if s.IsLoading && s.arrivals.send != nil {
			dueTime = min(dueTime, s.arrivals.nextTime)
		}
		if len(s.timers) > 0 && s.timers[0].dueTime <= max(dueTime, s.Now) {
			dueTime, isTimer = s.timers[0].dueTime, true
		}
		switch {
		case dueTime > s.Now:
			return dueTime
		case isTimer:
			s.timers.removeFirst().timer.HandleTimer(dueTime)
		case s.outstandingCount >= s.arrivals.maxOutstanding:
			s.CountDrop(dueTime)
			s.arrivals.drawNextArrival()
		default:
			s.arrivals.send(dueTime, s.arrivals.random)
			s.sentTimes = append(s.sentTimes, dueTime)
			s.arrivals.drawNextArrival()
		}
	}
	return s.Now
}
