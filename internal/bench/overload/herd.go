package overload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// HerdConfig is a workload in which all workers list the same keys at once, and each retries until it has the list.
// They also get and put those keys at LightRate. The latency report.Scenario is the time until a worker has its list.
type HerdConfig struct {
	WorkerConfig
	LightRate float64
	KeyCount  int
}

// Execute implements driver.Workload.
func (c *HerdConfig) Execute(ctx context.Context, run *driver.Run) error {
	switch {
	case c.KeyCount < 1 || c.KeyCount > codec.MaxKeyCount:
		return fmt.Errorf("--keys is %d, expected 1 to %d", c.KeyCount, codec.MaxKeyCount)
	case !isValidRate(c.LightRate):
		return fmt.Errorf("--requests-per-second is %v, expected a finite rate of at least 0", c.LightRate)
	}
	workers := c.WorkerConfig
	workers.keyCount = c.KeyCount
	return runWorkers(ctx, run, workers, func(p *population) error {
		var finishedCount atomic.Int64
		err := run.MeasureLoad(ctx, func(shard *driver.Shard) {
			p.startArrivals(shard, c.LightRate*p.getProcessShare())
			startTime := shard.Now + run.Options.Warmup
			for _, w := range p.shardWorkers[shard.Index] {
				l := &list{worker: w, startTime: startTime, finishedCount: &finishedCount}
				shard.ScheduleTimer(startTime, driver.TimerFunc(l.startAttempt))
			}
		})
		if missingCount := len(p.workers) - int(finishedCount.Load()); err == nil && missingCount > 0 {
			run.CountFailure(fmt.Errorf("%d of %d workers did not get their list", missingCount, len(p.workers)))
		}
		return err
	})
}

// list is one worker's read of all keys. Its methods run as callbacks of the worker's shard.
type list struct {
	*worker
	startTime     time.Duration
	finishedCount *atomic.Int64
}

func (l *list) startAttempt(time.Duration) {
	if !l.shard.IsLoading {
		return
	}
	l.shard.AddOutstanding(1)
	minRevision := l.run.ObservedRevision.Load()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), l.Timeout)
		response, err := l.client.Get(ctx, l.keys.Prefix, clientv3.WithPrefix())
		cancel()
		l.shard.RunFunction(func() {
			l.shard.AddOutstanding(-1)
			if err != nil {
				l.shard.CountError(err)
				l.shard.ScheduleRetry(driver.TimerFunc(l.startAttempt))
				return
			}
			l.shard.RecordLatency(report.Scenario, l.startTime, 1)
			l.finishedCount.Add(1)
			l.checkRange(response, 0, l.keyCount, minRevision, 0)
		})
	}()
}
