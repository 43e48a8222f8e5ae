package locks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/bench/sample"
	"quorate/internal/platform/clock"
)

const (
	connectConcurrency = 64
	// countInterval is the period of the reads that count the contenders, and so the resolution of the join time.
	countInterval = 20 * time.Millisecond
)

// lockClient is one process of an application: a connection with its leases and streams.
type lockClient interface {
	// connect waits until the client has an answer from its server.
	connect(ctx context.Context) error
	newLocker(c *contender) locker
	// close ends the client and returns the leases that remain to be revoked.
	close() (leaseIDs []int64)
}

type workload struct {
	Config
	run *driver.Run
	// prefix is new in each run, so that no run queues behind the remains of another.
	prefix   string
	locks    []lockState
	lockZipf sample.Zipf
	clients  []lockClient
	// contenders is indexed by shard.
	contenders [][]*contender
	costs      report.LockCosts
	// waitCtx ends when the waiters leave their queues. goroutines has the calls of the blocking clients.
	waitCtx    context.Context
	goroutines sync.WaitGroup
}

// Execute implements driver.Workload.
func (c *Config) Execute(ctx context.Context, run *driver.Run) error {
	if err := c.Validate(&run.Options); err != nil {
		return err
	}
	finalCtx := context.WithoutCancel(ctx)
	waitCtx, cancelWaits := context.WithCancel(finalCtx)
	w := newWorkload(waitCtx, *c, run)
	defer w.closeClients(finalCtx)
	defer cancelWaits()
	if err := w.connectClients(ctx); err != nil {
		return fmt.Errorf("connect --lock-client %s: %w", c.Client, err)
	}
	if err := w.joinQueues(ctx); err != nil {
		return err
	}
	run.Options.Observers = append(run.Options.Observers, w.observeServers)
	if err := run.MeasureLoad(ctx, w.startLoad); err != nil {
		return err
	}
	run.Result.Locks = &w.costs
	run.CountFailure(w.checkHolders(finalCtx))
	cancelWaits()
	run.CountFailure(w.leaveQueues(finalCtx))
	return nil
}

func newWorkload(waitCtx context.Context, config Config, run *driver.Run) *workload {
	w := &workload{
		Config: config, run: run, waitCtx: waitCtx,
		prefix:     driver.KeyPrefix + "locks/" + strconv.FormatUint(uint64(rand.Uint32()), 36) + "/",
		locks:      make([]lockState, config.LockCount),
		lockZipf:   sample.NewZipfWithExponent(config.LockCount, config.Skew),
		contenders: make([][]*contender, len(run.Shards)),
		costs:      report.LockCosts{ClientCount: config.getClientCount(), ContenderCount: config.getContenderCount()},
	}
	for index := range w.locks {
		w.locks[index].name = string(codec.AppendKey(nil, w.prefix, index))
	}
	return w
}

// connectClients deals the contenders to the clients in turn, so that those of one lock are on different clients.
func (w *workload) connectClients(ctx context.Context) error {
	clientCount := w.getClientCount()
	for clientIndex := range clientCount {
		shard := w.run.Shards[clientIndex%len(w.run.Shards)]
		client, err := w.newClient(shard, clientIndex*w.GetHostCount()/clientCount, clientIndex)
		if err != nil {
			return err
		}
		w.clients = append(w.clients, client)
		for index := clientIndex; index < w.getContenderCount(); index += clientCount {
			c := &contender{workload: w, shard: shard, lock: &w.locks[index/(w.WaiterCount+1)]}
			c.locker = client.newLocker(c)
			w.contenders[shard.Index] = append(w.contenders[shard.Index], c)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for _, client := range w.clients {
		group.Go(func() error { return driver.RetryTransientErrors(ctx, client.connect) })
	}
	return group.Wait()
}

func (w *workload) newClient(shard *driver.Shard, hostIndex, clientIndex int) (lockClient, error) {
	switch w.Client {
	case LeanClient:
		return newLeanClient(w, shard, hostIndex, clientIndex), nil
	case PackageClient:
		return newPackageClient(w, hostIndex)
	}
	return newStockClient(w, hostIndex)
}

func (w *workload) visitContenders(visit func(*contender)) {
	var shards sync.WaitGroup
	for _, shard := range w.run.Shards {
		shards.Go(func() {
			for _, c := range w.contenders[shard.Index] {
				shard.RunFunction(func() { visit(c) })
			}
		})
	}
	shards.Wait()
}

// joinQueues starts all contenders at once. It measures the time until they have their keys and the waiters their
// watches, and then their memory.
func (w *workload) joinQueues(ctx context.Context) error {
	memoryBefore := w.readReplicaMemory(ctx)
	startTime := clock.ReadMonotonic()
	w.visitContenders((*contender).startAcquire)
	for {
		response, err := w.countKeys(ctx)
		if err != nil {
			return err
		}
		keyCount := min(int(response.Count), w.costs.ContenderCount)
		w.costs.JoinedCount = keyCount
		if keyCount == w.costs.ContenderCount {
			w.costs.JoinedCount -= w.countUnwatchedWaiters(ctx)
		}
		elapsed := clock.ReadMonotonic() - startTime
		w.costs.JoinSeconds = elapsed.Seconds()
		if w.costs.JoinedCount == w.costs.ContenderCount || elapsed > w.JoinTimeout {
			break
		}
		clock.SleepUnlessDone(ctx, countInterval)
	}
	w.run.Logf("%d of %d contenders joined in %.2f s", w.costs.JoinedCount, w.costs.ContenderCount, w.costs.JoinSeconds)
	if w.costs.JoinedCount == 0 {
		return fmt.Errorf("no contender joined within %v; errors: %v", w.JoinTimeout, w.run.Findings.GetErrorCounts())
	}
	if memoryBefore == nil || w.costs.JoinedCount < w.costs.ContenderCount {
		return nil
	}
	for index, bytes := range w.readReplicaMemory(ctx) {
		growth := float64(bytes-memoryBefore[index]) / float64(w.costs.JoinedCount)
		w.costs.BytesPerContender = max(w.costs.BytesPerContender, growth)
	}
	return nil
}

// startLoad spreads the first releases over one hold time, so that the locks do not change hands in step.
func (w *workload) startLoad(shard *driver.Shard) {
	for _, c := range w.contenders[shard.Index] {
		if c.state == holding {
			shard.ScheduleTimer(shard.Now+time.Duration(shard.Random.Float64()*float64(w.HoldTime)), c)
		}
	}
}

func (w *workload) closeClients(ctx context.Context) {
	leaseIDs := make(chan []int64, len(w.clients))
	var group errgroup.Group
	group.SetLimit(connectConcurrency)
	for _, client := range w.clients {
		group.Go(func() error {
			leaseIDs <- client.close()
			return nil
		})
	}
	_ = group.Wait()
	w.goroutines.Wait()
	var remaining []int64
	for range w.clients {
		remaining = append(remaining, <-leaseIDs...)
	}
	w.run.RevokeLeases(ctx, remaining)
}
