package overload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/bench/sample"
	"quorate/internal/platform/clock"
)

const (
	defaultKeyCount, valueBytes = 1000, 100
	setupConcurrency            = 64
	maxGrantRetryDelay          = 500 * time.Millisecond
	// maxOutstanding bounds the goroutines of one process. The driver's default would drop the requests that follow a burst.
	maxOutstanding = 500_000
)

// WorkerConfig describes the workers of all processes.
type WorkerConfig struct {
	HostCount, WorkersPerHost int
	// Timeout is the deadline of one attempt.
	TTL, Timeout time.Duration
	RetryCount   int
	PutFraction  float64
	// keyCount is the number of keys that the workers get and put, or 0 for defaultKeyCount.
	keyCount int
}

// GetHostCount implements driver.Workload.
func (c *WorkerConfig) GetHostCount() int { return c.HostCount }

func (c *WorkerConfig) validateWorkers(options *driver.Options) error {
	switch {
	case options.Client != driver.StockClient:
		return fmt.Errorf("--client is %s, expected %s", options.Client, driver.StockClient)
	case c.HostCount < options.ProcessCount || c.WorkersPerHost < 1:
		return fmt.Errorf("--hosts is %d and --workers-per-host is %d, expected at least %d and 1", c.HostCount, c.WorkersPerHost, options.ProcessCount)
	case c.TTL < time.Second || c.TTL%time.Second != 0:
		return fmt.Errorf("--ttl is %v, expected a positive number of whole seconds", c.TTL)
	case c.Timeout <= 0 || c.RetryCount < 0:
		return fmt.Errorf("--timeout %v must be positive and --retries %d must not be negative", c.Timeout, c.RetryCount)
	case !(c.PutFraction >= 0 && c.PutFraction <= 1):
		return fmt.Errorf("--put-fraction is %v, expected 0 to 1", c.PutFraction)
	}
	return nil
}

// population is the workers of one process.
type population struct {
	WorkerConfig
	run     *driver.Run
	keys    *driver.KeySet
	keyZipf sample.Zipf
	workers []*worker
	// shardWorkers holds the same workers by shard index.
	shardWorkers [][]*worker
	// ctx ends after the measurement. goroutines then exit.
	ctx        context.Context
	goroutines sync.WaitGroup
}

type worker struct {
	*population
	shard  *driver.Shard
	client *clientv3.Client
	// leaseID is zero while the worker has no session.
	leaseID atomic.Int64
}

// runWorkers starts this process's workers, calls measure, and then counts the leases that ended unnoticed.
func runWorkers(ctx context.Context, run *driver.Run, config WorkerConfig, measure func(*population) error) error {
	if err := config.validateWorkers(&run.Options); err != nil {
		return err
	}
	if err := run.CheckConnectionCount(config.HostCount * config.WorkersPerHost * run.GetHostEndpointCount()); err != nil {
		return err
	}
	run.Options.MaxOutstanding = cmp.Or(run.Options.MaxOutstanding, maxOutstanding)
	config.keyCount = cmp.Or(config.keyCount, defaultKeyCount)
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	p := &population{
		WorkerConfig: config, run: run, ctx: lifetime, shardWorkers: make([][]*worker, len(run.Shards)),
		keys:    driver.NewKeySet(driver.KeyPrefix+"workers/", config.keyCount, func(int) int { return valueBytes }),
		keyZipf: sample.NewZipf(config.keyCount),
	}
	defer p.stopWorkers()
	defer cancel()
	if err := run.Control.PreloadDataset(ctx, p.keys.Dataset); err != nil {
		return err
	}
	if err := p.startWorkers(ctx); err != nil {
		return fmt.Errorf("start sessions: %w", err)
	}
	if err := measure(p); err != nil {
		return err
	}
	run.CountFailure(p.checkLeases())
	return nil
}

// visitHosts calls visit countPerHost times for each host of this process, with the shards in turn. index is unique among all processes.
func (p *population) visitHosts(countPerHost int, visit func(index, hostIndex int, shard *driver.Shard) error) error {
	first, end := driver.GetProcessShare(p.HostCount, p.run.Options.ProcessIndex, p.run.Options.ProcessCount)
	for index := first * countPerHost; index < end*countPerHost; index++ {
		if err := visit(index, index/countPerHost, p.run.Shards[index%len(p.run.Shards)]); err != nil {
			return err
		}
	}
	return nil
}

func (p *population) startWorkers(ctx context.Context) error {
	err := p.visitHosts(p.WorkersPerHost, func(_, hostIndex int, shard *driver.Shard) error {
		client, err := p.run.NewHostClient(hostIndex)
		if err == nil {
			w := &worker{population: p, shard: shard, client: client}
			p.workers, p.shardWorkers[shard.Index] = append(p.workers, w), append(p.shardWorkers[shard.Index], w)
		}
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for _, w := range p.workers {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, driver.SetupTimeout)
			defer cancel()
			session, err := w.openSession(ctx)
			if err == nil {
				p.goroutines.Go(func() { w.maintainSession(session) })
			}
			return err
		})
	}
	return group.Wait()
}

// openSession retries until it has a session or ctx ends.
func (w *worker) openSession(ctx context.Context) (*concurrency.Session, error) {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, w.Timeout)
		lease, err := w.client.Grant(attemptCtx, int64(w.TTL.Seconds()))
		cancel()
		if err == nil {
			w.leaseID.Store(int64(lease.ID))
			return concurrency.NewSession(w.client, concurrency.WithLease(lease.ID), concurrency.WithContext(w.ctx))
		}
		if !clock.SleepUnlessDone(ctx, rand.N(maxGrantRetryDelay)) {
			return nil, err
		}
	}
}

// maintainSession replaces each session that ends, as a restarted job would.
func (w *worker) maintainSession(session *concurrency.Session) {
	for err := error(nil); err == nil; session, err = w.openSession(w.ctx) {
		if <-session.Done(); w.ctx.Err() != nil {
			return
		}
		w.countLostLease(int64(session.Lease()))
	}
}

// countLostLease counts leaseID once, whether the client or the final check notices its end first.
func (w *worker) countLostLease(leaseID int64) {
	if w.leaseID.CompareAndSwap(leaseID, 0) {
		w.shard.RunFunction(func() { w.shard.AddCount(report.LeasesLost, 1) })
	}
}

func (p *population) checkLeases() error {
	ctx, connection, err := p.run.Control.Connect(p.ctx)
	if err != nil {
		return err
	}
	leases := etcdserverpb.NewLeaseClient(connection)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for _, w := range p.workers {
		leaseID := w.leaseID.Load()
		if leaseID == 0 {
			continue
		}
		group.Go(func() error {
			return driver.RetryTransientErrors(ctx, func(ctx context.Context) error {
				response, err := leases.LeaseTimeToLive(ctx, &etcdserverpb.LeaseTimeToLiveRequest{ID: leaseID})
				if err == nil && response.TTL < 0 {
					w.countLostLease(leaseID)
				}
				return err
			})
		})
	}
	return group.Wait()
}

// stopWorkers must follow the end of p.ctx.
func (p *population) stopWorkers() {
	p.goroutines.Wait()
	var leaseIDs []int64
	for _, w := range p.workers {
		_ = w.client.Close()
		if leaseID := w.leaseID.Load(); leaseID != 0 {
			leaseIDs = append(leaseIDs, leaseID)
		}
	}
	p.run.RevokeLeases(context.WithoutCancel(p.ctx), leaseIDs)
}
