package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/sample"
)

const fleetPrefix = driver.KeyPrefix + "fleet/"

// The configuration classes. Each is also the ID of a worker's watch on it.
const (
	globalClass = iota
	poolClass
	hostClass
	configClassCount
)

// fleet is the state that all shards of a process share.
type fleet struct {
	Config
	run          *driver.Run
	shards       []*fleetShard
	hostCount    int
	hotLockCount int
	// leaseTTL and renewalInterval follow from Config.TTL and Config.Rate.
	leaseTTL, renewalInterval time.Duration

	configs  [configClassCount]*driver.KeySet
	records  *driver.KeySet
	lockKeys *driver.KeySet
	locks    []lockState

	lockZipf, configZipf, recordZipf sample.Zipf
	// operations holds each kind of arrival with its rate for the whole fleet. The most frequent is first.
	operations []operation
	totalRate  float64
}

type operation struct {
	ratePerSecond float64
	send          func(shard *fleetShard, scheduledTime time.Duration, random *rand.Rand)
}

// GetHostCount implements driver.Workload.
func (c *Config) GetHostCount() int { return c.scaleCount(c.HostCount) }

// Execute implements driver.Workload.
func (c *Config) Execute(ctx context.Context, run *driver.Run) error {
	if err := c.validateConfig(); err != nil {
		return err
	}
	if run.Options.Client == driver.JSONClient {
		return errors.New("fleet needs streams, which the JSON client lacks")
	}
	run.Result.HasObjective = true
	run.Result.AllowanceMilliseconds = c.LatencyAllowance.Seconds() * 1000
	f := newFleet(*c, run)
	if err := run.CheckConnectionCount(f.getConnectionCount()); err != nil {
		return err
	}
	if run.Options.Client == driver.BatchClient {
		run.NeedsOnlyShards = c.Scenario == ""
		run.AllocatedBytesPerSecond = driver.BatchBytesPerRequest * f.totalRate / float64(run.Options.ProcessCount)
	}
	if err := f.setUp(ctx); err != nil {
		return err
	}
	defer f.revokeLeases(context.WithoutCancel(ctx))

	scenario := scenarios[c.Scenario]
	if scenario.prepare != nil {
		if err := scenario.prepare(ctx, f); err != nil {
			return fmt.Errorf("prepare scenario %s: %w", c.Scenario, err)
		}
	}
	var scenarioGroup sync.WaitGroup
	var scenarioError error
	scenarioCtx, cancelScenario := context.WithCancel(ctx)
	err := run.MeasureLoad(ctx, func(shard *driver.Shard) {
		f.shards[shard.Index].startLoad()
		if shard.Index == 0 && scenario.execute != nil {
			scenarioGroup.Go(func() { scenarioError = f.runScenario(scenarioCtx, scenario) })
		}
		if shard.Index == 0 && c.InjectFaults != nil {
			scenarioGroup.Go(func() { c.InjectFaults(scenarioCtx, f.loseHosts) })
		}
	})
	cancelScenario()
	scenarioGroup.Wait()
	if err != nil {
		return err
	}
	run.CountFailure(scenarioError)
	run.CountFailure(f.checkFinalState(context.WithoutCancel(ctx)))
	return nil
}

func newFleet(config Config, run *driver.Run) *fleet {
	f := &fleet{
		Config: config, run: run,
		hostCount: config.GetHostCount(), hotLockCount: config.scaleCount(baseHotLockCount),
		leaseTTL: config.getLeaseTTL(), renewalInterval: config.getRenewalInterval(),
	}
	f.ConnectionPerWorker = f.ConnectionPerWorker || run.Options.HasHostProxies()
	poolCount := (f.hostCount + hostsPerPool - 1) / hostsPerPool
	f.configs = [configClassCount]*driver.KeySet{
		globalClass: driver.NewKeySet(config.getPrefix("global"), keysPerPrefix, getConfigSize),
		poolClass:   driver.NewKeySet(config.getPrefix("pool"), poolCount*keysPerPrefix, getConfigSize),
		hostClass:   driver.NewKeySet(config.getPrefix("host"), f.hostCount*keysPerPrefix, getConfigSize),
	}
	f.records = config.newRecordSet()
	f.lockKeys = driver.NewKeySet(config.getPrefix("lock"), max(config.scaleCount(baseLockCount), f.hotLockCount+1), nil)
	f.locks = newLockStates(f.lockKeys.Count, f.hotLockCount)
	f.lockZipf = sample.NewZipfWithExponent(f.lockKeys.Count, config.Skew)
	f.configZipf = sample.NewZipfWithExponent((1+poolCount+f.hostCount)*keysPerPrefix, config.Skew)
	f.recordZipf = sample.NewZipfWithExponent(f.records.Count, config.Skew)

	load := config.Scale * config.Rate
	f.operations = []operation{
		{baseReadRate * load * config.ReadFactor, (*fleetShard).sendRead},
		{(baseColdLockRate + baseHotLockRate) * load, (*fleetShard).sendLockAttempt},
		{baseHostPutRate * load, newConfigPutSender(f.configs[hostClass])},
		{baseRecordPutRate * load * config.RewriteFactor, (*fleetShard).sendRecordPut},
		{basePoolPutRate * load, newConfigPutSender(f.configs[poolClass])},
		{config.ChurnRate * config.Scale, (*fleetShard).replaceWorker},
		// The fan-out of a global put grows with the scale, so its rate does not.
		{baseGlobalPutRate * config.Rate, newConfigPutSender(f.configs[globalClass])},
	}
	for _, operation := range f.operations {
		f.totalRate += operation.ratePerSecond
	}
	return f
}

// getConnectionCount omits the few connections that belong to no host, and those of the batch client.
func (f *fleet) getConnectionCount() int {
	switch {
	case f.run.Options.Client == driver.BatchClient:
		return 0
	case f.ConnectionPerWorker:
		return f.hostCount * f.WorkersPerHost
	}
	return f.hostCount
}

func (f *fleet) setUp(ctx context.Context) error {
	for _, keys := range append(f.configs[:], f.records) {
		if err := f.run.Control.PreloadDataset(ctx, keys.Dataset); err != nil {
			return err
		}
	}
	startTime := time.Now()
	f.shards = make([]*fleetShard, len(f.run.Shards))
	f.run.VisitShards(func(shard *driver.Shard) { f.shards[shard.Index] = newFleetShard(f, shard) })
	getWorkerCount := func(shard *driver.Shard) int { return len(f.shards[shard.Index].workers) }
	// Watches come first, while nothing is written: etcd admits only about 5,000 watches a second that start in the past.
	err := f.run.RunSetup(ctx, "watch streams", getWorkerCount, func(shard *driver.Shard, index int, finish func()) {
		f.shards[shard.Index].startWatcher(index, finish)
	})
	if err != nil {
		return err
	}
	err = f.run.RunSetup(ctx, "leases", getWorkerCount, func(shard *driver.Shard, index int, finish func()) {
		f.shards[shard.Index].startWorkerLease(index, finish)
	})
	if err != nil {
		return err
	}
	f.run.Logf("fleet of %d hosts, %d workers, %d locks and %d records; this process's share started in %.1f s",
		f.hostCount, f.hostCount*f.WorkersPerHost, f.lockKeys.Count, f.records.Count, time.Since(startTime).Seconds())
	return nil
}

func (f *fleet) visitShards(visit func(*fleetShard)) {
	f.run.VisitShards(func(shard *driver.Shard) { visit(f.shards[shard.Index]) })
}

func (f *fleet) revokeLeases(ctx context.Context) {
	var leaseIDs []int64
	f.visitShards(func(shard *fleetShard) {
		for index := range shard.workers {
			shard.workers[index].watcher.stopWatches()
		}
		leaseIDs = shard.registry.endLeases(leaseIDs)
	})
	f.run.RevokeLeases(ctx, leaseIDs)
}
