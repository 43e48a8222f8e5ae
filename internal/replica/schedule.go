package replica

import "time"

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

// setReadSpacing makes a follower request at most one read index per spacing. A paced leader answers only once per
// cycle, and each further request would wake a voter, whose step would start its own next request. The driver must
// step StageConsensus at short intervals while spacing is not zero.
func (p *pipeline) setReadSpacing(spacing time.Duration) {
	if time.Duration(p.readSpacing.Load()) == spacing {
		return
	}
	p.readSpacing.Store(int64(spacing))
	if spacing == 0 {
		p.signalStage(StageConsensus)
	}
}
