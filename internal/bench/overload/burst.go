package overload

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

const (
	// These times count from the start of the measurement.
	peakEnd, burstStart = 3 * time.Second, 6 * time.Second
	// normalFactor is the multiple of the peak that is offered before and after the burst.
	normalFactor = 0.5
)

// BurstConfig is a workload that measures the peak rate, and then offers a multiple of it for a time.
type BurstConfig struct {
	WorkerConfig
	// PeakRate, if positive, is offered instead of the closed loop, in which each worker has PeakConcurrency outstanding requests.
	PeakRate        float64
	PeakConcurrency int
	BurstFactor     float64
	BurstDuration   time.Duration
}

func isValidRate(rate float64) bool { return rate >= 0 && !math.IsInf(rate, 0) }

// GetBurstEnd returns the time from the start of the measurement to the end of the burst.
func (c *BurstConfig) GetBurstEnd() time.Duration { return burstStart + c.BurstDuration }

// Execute implements driver.Workload.
func (c *BurstConfig) Execute(ctx context.Context, run *driver.Run) error {
	burstEnd := c.GetBurstEnd()
	switch {
	case c.BurstDuration < time.Second || c.BurstDuration%time.Second != 0:
		return fmt.Errorf("--burst-duration is %v, expected a positive number of whole seconds", c.BurstDuration)
	case run.Options.Duration <= burstEnd:
		return fmt.Errorf("--duration is %v, expected more than %v, when the burst ends", run.Options.Duration, burstEnd)
	case !isValidRate(c.PeakRate) || !isValidRate(c.BurstFactor) || c.BurstFactor == 0 || c.PeakConcurrency < 1:
		return fmt.Errorf("--peak %v, --peak-concurrency %d and --burst-factor %v must be positive and finite", c.PeakRate, c.PeakConcurrency, c.BurstFactor)
	}
	run.Result.Burst = &report.BurstSchedule{PeakEnd: int(peakEnd.Seconds()), Start: int(burstStart.Seconds()), End: int(burstEnd.Seconds())}
	return runWorkers(ctx, run, c.WorkerConfig, func(p *population) error {
		return run.MeasureLoad(ctx, (&burst{config: c, population: p}).startLoad)
	})
}

type burst struct {
	*population
	config *BurstConfig
	// peakCount counts the successful requests of the closed loop after the warm-up.
	peakCount atomic.Int64
}

func (b *burst) startLoad(shard *driver.Shard) {
	startTime := shard.Now + b.run.Options.Warmup
	scheduleRate := func(dueTime time.Duration, factor float64) {
		shard.ScheduleTimer(dueTime, driver.TimerFunc(func(time.Duration) { b.startArrivals(shard, factor*b.getProcessPeak()) }))
	}
	scheduleRate(startTime+peakEnd, normalFactor)
	scheduleRate(startTime+burstStart, b.config.BurstFactor)
	scheduleRate(startTime+b.config.GetBurstEnd(), normalFactor)
	if b.config.PeakRate > 0 {
		scheduleRate(shard.Now, 1)
		return
	}
	for _, w := range b.shardWorkers[shard.Index] {
		for range b.config.PeakConcurrency {
			b.runClosedLoop(w, startTime)
		}
	}
}

func (b *burst) runClosedLoop(w *worker, startTime time.Duration) {
	w.sendRequest(w.shard.Now, w.shard.Random, func(isSuccessful bool) {
		if w.shard.Now >= startTime+peakEnd || !w.shard.IsLoading {
			return
		}
		if isSuccessful && w.shard.Now >= startTime {
			b.peakCount.Add(1)
		}
		b.runClosedLoop(w, startTime)
	})
}

// getProcessPeak returns this process's part of the peak rate.
func (b *burst) getProcessPeak() float64 {
	if b.config.PeakRate > 0 {
		return b.config.PeakRate * b.getProcessShare()
	}
	return float64(b.peakCount.Load()) / peakEnd.Seconds()
}
