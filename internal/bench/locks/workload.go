package locks

import (
	"context"
	"fmt"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/sample"
)

// workload is a run of queued locks.
type workload struct {
	Config
	*population
	locks    []lockState
	lockZipf sample.Zipf
	// With TakesAny, names holds the names of all locks in order, and setID identifies them.
	names []string
	setID []byte
	// contenders is indexed by shard.
	contenders [][]*contender
}

// Execute implements driver.Workload.
func (c *Config) Execute(ctx context.Context, run *driver.Run) error {
	if err := c.Validate(&run.Options); err != nil {
		return err
	}
	return runPopulation(ctx, c.ClientConfig, run, c.countContenders(), func(p *population) error {
		w := newWorkload(*c, p)
		if err := w.joinQueues(ctx); err != nil {
			return err
		}
		if err := run.MeasureLoad(ctx, w.startLoad); err != nil {
			return err
		}
		finalCtx := context.WithoutCancel(ctx)
		run.CountFailure(w.checkHolders(finalCtx))
		w.cancelWaits()
		run.CountFailure(w.leaveQueues(finalCtx))
		return nil
	})
}

func newWorkload(config Config, p *population) *workload {
	w := &workload{
		Config: config, population: p,
		locks:    make([]lockState, config.LockCount),
		lockZipf: sample.NewZipfWithExponent(config.LockCount, config.Skew),
	}
	for index := range w.locks {
		lock := &w.locks[index]
		lock.name = string(codec.AppendKey(nil, w.prefix, index))
		lock.queue = &waitQueue{name: lock.name, capacity: config.Capacity}
		lock.holders = map[*contender]grant{}
	}
	if config.TakesAny {
		w.mergeQueues()
	}
	w.contenders = dealContenders(p, func(index int, client lockClient, shard *driver.Shard) *contender {
		c := &contender{workload: w, shard: shard, lock: &w.locks[index*config.LockCount/config.countContenders()]}
		c.locker = client.newLocker(c)
		return c
	})
	return w
}

// mergeQueues gives all locks the queue of AcquireAny.
func (w *workload) mergeQueues() {
	const nameIDBytes = 16
	for index := range w.locks {
		w.names = append(w.names, w.locks[index].name)
	}
	w.setID = codec.ComputeSetID(w.names)
	queue := &waitQueue{name: fmt.Sprintf("%s/any-%x", w.names[0], w.setID[:nameIDBytes]), capacity: len(w.locks)}
	for index := range w.locks {
		w.locks[index].queue = queue
	}
}

// countHolderKeys counts the second key that each holder has with TakesAny: the one by which it waited.
func (w *workload) countHolderKeys(holderCount int) int {
	if w.TakesAny {
		return 2 * holderCount
	}
	return holderCount
}

// joinQueues starts all contenders at once. With TakesAny one goes first, so that only it must send all names.
func (w *workload) joinQueues(ctx context.Context) error {
	holderCount := w.LockCount * w.Capacity
	expected := joinedState{
		keys:          codec.NewPrefixRange(w.prefix),
		extraKeyCount: w.countHolderKeys(holderCount) - holderCount,
		watchCount:    w.countWaiters(),
	}
	return w.measureJoin(ctx, expected, func() {
		first := w.contenders[0][0]
		first.shard.RunFunction(first.startAcquire)
		if w.TakesAny {
			w.waitUntilZero(ctx, w.JoinTimeout, func() int { return int(first.lock.queue.waiterCount.Load()) })
		}
		visitByShard(w.population, w.contenders, func(c *contender) {
			if c != first {
				c.startAcquire()
			}
		})
	})
}

// startLoad spreads the first releases over one hold time, so that the locks do not change hands in step.
func (w *workload) startLoad(shard *driver.Shard) {
	for _, c := range w.contenders[shard.Index] {
		if c.state == holding {
			shard.ScheduleTimer(shard.Now+time.Duration(shard.Random.Float64()*float64(w.HoldTime)), c)
		}
	}
}
