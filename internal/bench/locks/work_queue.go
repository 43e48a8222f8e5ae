package locks

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

const (
	maxItemBytes = 64 << 10
	// A submission before the load has at most the service's limit of items, and about maxSubmissionBytes.
	maxSubmittedItemCount = 128
	maxSubmissionBytes    = 256 << 10
	// maxPageBytes bounds a page of the final listing.
	maxPageBytes = 1 << 20
)

// QueueConfig describes a run of one work queue, whose workers claim and complete one job after another.
type QueueConfig struct {
	ClientConfig
	// ItemCount items are submitted before the workers join.
	WorkerCount, ItemCount int
	// JobsPerSecond is the rate of submissions, which arrive as a Poisson process. With 0, each completion causes one.
	JobsPerSecond float64
	// HoldTime is the time from a claim to its completion.
	HoldTime   time.Duration
	ValueBytes int
}

// NewQueueConfig returns 1,000 workers for 100 items.
func NewQueueConfig() QueueConfig {
	return QueueConfig{ClientConfig: newClientConfig(), WorkerCount: 1000, ItemCount: 100, ValueBytes: 64}
}

// GetHostCount implements driver.Workload.
func (c *QueueConfig) GetHostCount() int { return c.countHosts(c.WorkerCount) }

// Validate checks the settings against each other and against options.
func (c *QueueConfig) Validate(options *driver.Options) error {
	switch {
	case c.WorkerCount < 1 || c.WorkerCount > maxContenderCount:
		return fmt.Errorf("--workers is %d, expected 1 to %d", c.WorkerCount, maxContenderCount)
	case c.ItemCount < 0 || c.ItemCount > codec.MaxKeyCount:
		return fmt.Errorf("--items is %d, expected 0 to %d", c.ItemCount, codec.MaxKeyCount)
	case !(c.JobsPerSecond >= 0) || math.IsInf(c.JobsPerSecond, 0) || (c.JobsPerSecond == 0 && c.ItemCount == 0):
		return fmt.Errorf("--jobs-per-second is %g, expected a positive rate, or 0 with some --items", c.JobsPerSecond)
	case c.ValueBytes < MinItemBytes || c.ValueBytes > maxItemBytes:
		return fmt.Errorf("--value-size is %d, expected %d to %d", c.ValueBytes, MinItemBytes, maxItemBytes)
	case c.HoldTime < 0:
		return fmt.Errorf("--hold %v must not be negative", c.HoldTime)
	}
	return c.validateClients(options, CoordinationClientKinds, c.WorkerCount)
}

// worker makes the calls of one worker. Its methods run as callbacks of its shard, and do not block.
//
// A worker keeps a job that it gets before the load until startLoad. One that it completes after the load is its
// last. It then decrements workQueue.activeCount, as it does when it has left the queue after cancelWait.
type worker interface {
	startWork()
	startLoad()
	// cancelWait follows the end of waitCtx.
	cancelWait()
}

// workQueue is a run of QueueConfig.
type workQueue struct {
	QueueConfig
	*population
	name  string
	items itemTable
	// workers, submitters and hasLoadStarted are indexed by shard.
	workers        [][]worker
	submitters     [][]coordinationClient
	hasLoadStarted []bool
	activeCount    atomic.Int64
}

// Execute implements driver.Workload.
func (c *QueueConfig) Execute(ctx context.Context, run *driver.Run) error {
	if err := c.Validate(&run.Options); err != nil {
		return err
	}
	return runPopulation(ctx, c.ClientConfig, run, c.WorkerCount, func(p *population) error {
		q := newWorkQueue(*c, p)
		finalCtx := context.WithoutCancel(ctx)
		defer func() { run.CountFailure(q.deleteKeys(finalCtx)) }()
		if err := q.submitInitialItems(ctx); err != nil {
			return err
		}
		expected := joinedState{keys: q.getWorkerKeys(), watchCount: c.WorkerCount - c.ItemCount}
		if err := q.measureJoin(ctx, expected, func() { visitByShard(p, q.workers, worker.startWork) }); err != nil {
			return err
		}
		if err := run.MeasureLoad(ctx, q.startLoad); err != nil {
			return err
		}
		run.CountFailure(q.checkFinalState(finalCtx))
		return nil
	})
}

func newWorkQueue(config QueueConfig, p *population) *workQueue {
	q := &workQueue{
		QueueConfig: config, population: p, name: p.prefix + "queue",
		submitters: make([][]coordinationClient, len(p.run.Shards)), hasLoadStarted: make([]bool, len(p.run.Shards)),
	}
	q.activeCount.Store(int64(config.WorkerCount))
	q.workers = dealContenders(p, func(_ int, client lockClient, shard *driver.Shard) worker {
		return client.(coordinationClient).newWorker(q, shard)
	})
	for clientIndex, client := range p.clients {
		shardIndex := p.getShard(clientIndex).Index
		q.submitters[shardIndex] = append(q.submitters[shardIndex], client.(coordinationClient))
	}
	return q
}

// getWorkerKeys relies on "items" sorting after every lease ID in hex.
func (q *workQueue) getWorkerKeys() codec.Range {
	return codec.Range{Key: []byte(q.name + "/"), End: []byte(q.name + "/g")}
}

func (q *workQueue) submitInitialItems(ctx context.Context) error {
	// The first since_revision must not be 0, which would add a repeated submission twice.
	if _, err := q.countKeys(ctx, q.getWorkerKeys()); err != nil {
		return err
	}
	batchSize := min(maxSubmittedItemCount, maxSubmissionBytes/q.ValueBytes)
	shardCount := min(len(q.run.Shards), len(q.clients))
	countItems := func(shard *driver.Shard) int {
		first, end := driver.GetProcessShare(q.ItemCount, shard.Index, shardCount)
		return min(end, q.ItemCount) - min(first, q.ItemCount)
	}
	countBatches := func(shard *driver.Shard) int { return (countItems(shard) + batchSize - 1) / batchSize }
	return q.run.RunSetup(ctx, "submissions", countBatches, func(shard *driver.Shard, index int, finish func()) {
		q.submitItems(shard, shard.Random, min(batchSize, countItems(shard)-index*batchSize), 0, finish)
	})
}

// submitItems submits count items from a random client of shard. scheduledTime is 0 before the load.
func (q *workQueue) submitItems(
	shard *driver.Shard, random *rand.Rand, count int, scheduledTime time.Duration, finish func(),
) {
	values := make([][]byte, count)
	for index := range values {
		values[index] = q.items.addItem(q.ValueBytes, scheduledTime)
	}
	submitters := q.submitters[shard.Index]
	shard.AddOutstanding(1)
	submitters[random.IntN(len(submitters))].submitItems(q.name, shard, values, func(ids [][]byte, err error) {
		shard.AddOutstanding(-1)
		if err != nil {
			ids = make([][]byte, count)
		} else if scheduledTime != 0 {
			shard.RecordRequest(report.Write, scheduledTime)
		}
		for index, value := range values {
			q.items.recordSubmission(shard, value, ids[index])
		}
		finish()
	})
}

func (q *workQueue) startLoad(shard *driver.Shard) {
	q.hasLoadStarted[shard.Index] = true
	for _, w := range q.workers[shard.Index] {
		w.startLoad()
	}
	share := float64(len(q.submitters[shard.Index])) / float64(len(q.clients))
	shard.StartArrivals(q.JobsPerSecond*share, func(scheduledTime time.Duration, random *rand.Rand) {
		q.submitItems(shard, random, 1, scheduledTime, func() {})
	})
}

// recordOutcome ends the claim with token, whose completion was first sent at startTime.
func (q *workQueue) recordOutcome(
	shard *driver.Shard, serial uint64, token int64, outcome claimOutcome, startTime time.Duration,
) {
	q.items.recordOutcome(shard, serial, token, outcome)
	if outcome != itemCompleted {
		return
	}
	shard.AddCount(report.Acquisitions, 1)
	shard.RecordRequest(report.Write, startTime)
	if q.JobsPerSecond == 0 && shard.IsLoading {
		q.submitItems(shard, shard.Random, 1, shard.Now, func() {})
	}
}

// checkFinalState waits until no item or no worker is left. Each item must then be completed or in the queue.
func (q *workQueue) checkFinalState(ctx context.Context) error {
	timeout := q.run.Options.DrainTimeout + q.HoldTime
	countPairs := func() int { return int(min(q.items.certainCount.Load(), q.activeCount.Load())) }
	if count := q.waitUntilZero(ctx, timeout, countPairs); count > 0 {
		q.run.Findings.ReportViolation(report.OrphanedJob, "%d items and as many workers waited for %v", count, timeout)
	}
	q.cancelWaits()
	visitByShard(q.population, q.workers, worker.cancelWait)
	if count := q.waitUntilZero(ctx, timeout, func() int { return int(q.activeCount.Load()) }); count > 0 {
		return fmt.Errorf("%d workers did not leave their queue within the drain timeout", count)
	}
	if err := q.checkKeyCount(ctx, q.getWorkerKeys(), 0); err != nil {
		return err
	}
	if err := q.checkRemainingItems(ctx); err != nil {
		return err
	}
	if count := q.items.certainCount.Load(); count > 0 {
		q.run.Findings.ReportViolation(report.OrphanedJob, "%d items are neither completed nor in the queue", count)
	}
	return nil
}

func (q *workQueue) checkRemainingItems(ctx context.Context) error {
	prefix := q.name + "/items/"
	keys := codec.NewPrefixRange(prefix)
	shard := q.run.Shards[0]
	var page codec.Response
	for {
		request := codec.AppendPage(nil, keys, maxPageBytes/q.ValueBytes)
		message, err := q.run.Control.CallMethod(ctx, driver.Range, request)
		if err != nil {
			return fmt.Errorf("list the keys under %q: %w", prefix, err)
		}
		if err := page.DecodeRange(message); err != nil || len(page.KeyValues) == 0 {
			return err
		}
		for _, keyValue := range page.KeyValues {
			id := bytes.TrimPrefix(keyValue.Key, []byte(prefix))
			shard.RunFunction(func() { q.items.checkRemainingItem(shard, id, keyValue.Value) })
		}
		keys.Key = append(bytes.Clone(page.KeyValues[len(page.KeyValues)-1].Key), 0)
	}
}
