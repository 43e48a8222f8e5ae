package eventloop

import (
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
)

const (
	// Below minUnpacedQuota cores, a concurrency limit has one slot, which can exhaust the quota.
	minUnpacedQuota = 2
	// Paced work waits while the process uses over maxProcessShare of the quota, and the work itself over minWorkShare.
	maxProcessShare, minWorkShare = 0.8, 1.0 / 3
	// quotaPeriod is the default of Linux. Each share of one period is available without a delay.
	quotaPeriod = 100 * time.Millisecond
	// minIdleDuration combines shorter delays, because each wakeup costs CPU time.
	minIdleDuration = 10 * time.Millisecond
)

// QuotaPacer delays the work of one slot, so that it does not exhaust a small CPU quota. The kernel would
// stop all threads until the next period, including consensus. The caller serializes the calls.
type QuotaPacer struct {
	sampleTime, processCPUTime time.Duration
	// These are the durations after which maxProcessShare and minWorkShare cover the CPU time used so far.
	processBacklog, workBacklog time.Duration
}

// StartWork records that the slot is assigned.
func (p *QuotaPacer) StartWork() { p.sampleUsage(false) }

// FinishWork returns the duration for which the slot must stay unused, at most quotaPeriod.
func (p *QuotaPacer) FinishWork() (idleDuration time.Duration) { return p.sampleUsage(true) }

func (p *QuotaPacer) sampleUsage(wasWorking bool) (idleDuration time.Duration) {
	quota := cores.GetQuota()
	if quota == 0 || quota >= minUnpacedQuota {
		return 0
	}
	return p.recordUsage(quota, clock.ReadMonotonic(), clock.ReadProcessCPUTime(), wasWorking)
}

func (p *QuotaPacer) recordUsage(quota float64, now, processCPUTime time.Duration, wasWorking bool) (idleDuration time.Duration) {
	elapsed, processUsage := now-p.sampleTime, processCPUTime-p.processCPUTime
	p.sampleTime, p.processCPUTime = now, processCPUTime
	var workUsage time.Duration
	if wasWorking {
		// elapsed includes throttled time, and processUsage includes other threads.
		workUsage = min(elapsed, processUsage)
	}
	updateBacklog := func(backlog, usage time.Duration, share float64) time.Duration {
		return time.Duration(min(max(float64(backlog-elapsed)+float64(usage)/(share*quota), 0), float64(2*quotaPeriod)))
	}
	p.processBacklog = updateBacklog(p.processBacklog, processUsage, maxProcessShare)
	p.workBacklog = updateBacklog(p.workBacklog, workUsage, minWorkShare)
	if idleDuration = min(p.processBacklog, p.workBacklog) - quotaPeriod; idleDuration < minIdleDuration {
		return 0
	}
	return idleDuration
}
