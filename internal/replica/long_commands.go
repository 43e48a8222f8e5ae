package replica

import (
	"slices"
	"time"
)

const (
	// minLongCost is the fsm.Cost above which a command takes milliseconds to apply.
	minLongCost = 4096
	// A long command's completion is delayed by at most maxDelayFactor times its apply step, and at most maxCompletionDelay.
	// The factor lets five replicas with one long command each leave half of the time free.
	maxDelayFactor     = 9
	maxCompletionDelay = 250 * time.Millisecond
)

// applyDutyCycle is a leaky bucket that empties while apply is at most half busy.
type applyDutyCycle struct{ emptyTime time.Duration }

// recordStep returns the delay of the long commands that a step has applied.
func (d *applyDutyCycle) recordStep(startTime, endTime time.Duration) (delay time.Duration) {
	duration := endTime - startTime
	d.emptyTime = min(max(d.emptyTime, startTime)+2*duration, endTime+maxCompletionDelay)
	return min(d.emptyTime-endTime, maxDelayFactor*duration)
}

// buildApplyStep returns stepApply with delayed completions of long commands, which keep their capacity meanwhile.
// Admission knows only this replica's backlog. Without the delay, the fastest replica would propose
// long commands back to back, and the apply of every slower one would fall behind without bound.
func (a *applyStage) buildApplyStep() func() error {
	var dutyCycle applyDutyCycle
	return func() error {
		var startTime, endTime, delay time.Duration
		// Reading this clock takes system calls.
		mayHaveLongGroup := a.admission.pendingCosts[PriorityNormal].Load() > minLongCost*bytesPerApplyCost
		if mayHaveLongGroup {
			startTime = a.config.Clock.ReadSample().Boot
		}
		err := a.stepApply()
		if mayHaveLongGroup {
			endTime = a.config.Clock.ReadSample().Boot
			delay = dutyCycle.recordStep(startTime, endTime)
		}
		for _, group := range a.admission.appliedLongGroups {
			if delay > 0 {
				group.deadline = endTime + delay
				a.delayedGroups.pushTasks(group)
				a.signalStage(StageConsensus)
			} else {
				a.admission.releaseGroup(group)
			}
		}
		a.admission.appliedLongGroups = nil
		return err
	}
}

// releaseLongGroups completes the delayed groups that are due at now. It returns
// the time until the next one or flushDelay, whichever is shorter. Zero means neither.
func (c *consensusStage) releaseLongGroups(now, flushDelay time.Duration) time.Duration {
	arrivals := c.delayedGroups.takeAll()
	c.longGroups = slices.DeleteFunc(append(c.longGroups, arrivals...), func(group *ProposalGroup) bool {
		remaining := group.deadline - now
		if remaining <= 0 {
			c.admission.releaseGroup(group)
		} else if flushDelay == 0 || remaining < flushDelay {
			flushDelay = remaining
		}
		return remaining <= 0
	})
	clear(arrivals)
	return flushDelay
}
