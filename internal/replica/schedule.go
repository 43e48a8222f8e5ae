package replica

import (
	"sync/atomic"
	"time"
)

// Schedule tells the stages how their driver steps StageConsensus. It affects latency and CPU, never results.
type Schedule uint32

const (
	// ScheduleSignaled is the initial schedule: the driver takes every consensus step, after a signal.
	ScheduleSignaled Schedule = iota
	// ScheduleImmediate is Run's schedule at low load. The storage stage also takes a consensus step after each write.
	ScheduleImmediate
	// SchedulePaced is Run's schedule under load. The driver ignores the signals of StageConsensus, and steps it
	// at a short interval and, on a follower, for each message. A follower's storage stage steps it after each write.
	SchedulePaced
)

// SetSchedule may be called at any time by the driver that calls Step.
func (r *Replica) SetSchedule(schedule Schedule) {
	if r.getSchedule() != schedule {
		r.schedule.Store(uint32(schedule))
	}
}

func (p *pipeline) getSchedule() Schedule { return Schedule(p.schedule.Load()) }

func (p *pipeline) isPaced() bool { return p.getSchedule() == SchedulePaced }

// GetConsensusDelay returns the time after which the driver must step StageConsensus even without a signal, or zero.
func (r *Replica) GetConsensusDelay() time.Duration {
	return time.Duration(r.consensus.flushDelay.Load())
}

// setSpacing sets spacing, which is readSpacing or writeSpacing. The driver must step StageConsensus at short
// intervals while one of them is not zero.
func (p *pipeline) setSpacing(spacing *atomic.Int64, duration time.Duration) {
	if time.Duration(spacing.Load()) == duration {
		return
	}
	spacing.Store(int64(duration))
	if duration == 0 {
		p.signalStage(StageConsensus)
	}
}
