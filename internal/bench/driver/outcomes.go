package driver

import (
	"time"

	"quorate/internal/bench/report"
)

// CountDrop counts a request that was due at scheduledTime, but is not sent.
func (s *Shard) CountDrop(scheduledTime time.Duration) {
	s.AddCount(report.Dropped, 1)
	s.recordOutcome(scheduledTime, true)
}

// recordOutcome counts a request that ends now in the second of its scheduledTime, if the result has such counts.
func (s *Shard) recordOutcome(scheduledTime time.Duration, hasFailed bool) {
	if s.outcomeStartTime != 0 && (s.loadEndTime == 0 || scheduledTime <= s.loadEndTime) {
		s.outcomes.RecordRequest(scheduledTime-s.outcomeStartTime, s.Now-scheduledTime, hasFailed)
	}
}

// collectOutcomes stores the shards' counts for each second of the measurement in the result.
func (r *Run) collectOutcomes() {
	if r.Result.Endurance == nil {
		return
	}
	secondCount := len(r.Result.Timeline)
	outcomes := make(report.Outcomes, secondCount)
	r.VisitShards(func(shard *Shard) { outcomes.AddOutcomes(shard.outcomes) })
	if secondCount > 0 {
		// The driver does not know when these were scheduled.
		outcomes[secondCount-1].Requests += r.unansweredCount
		outcomes[secondCount-1].Failed += r.unansweredCount
	}
	r.Result.Endurance.Seconds = outcomes[:secondCount]
}
