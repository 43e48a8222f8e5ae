package locks

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

const (
	maxDefaultClientCount = 1000
	maxDefaultHostCount   = 20
	maxContenderCount     = 10_000_000
	connectConcurrency    = 64
	// countInterval is the period of the reads that count the contenders, and so the resolution of the join time.
	countInterval = 20 * time.Millisecond
)

// ClientConfig describes the clients among which a workload divides its contenders, workers or participants.
type ClientConfig struct {
	Client ClientKind
	// A client is a connection with its leases and streams. Zero selects the default of either count.
	ClientCount, HostCount int
	TTL                    time.Duration
	// JoinTimeout limits the wait for the first queues. The measurement then starts with those that have joined.
	JoinTimeout time.Duration
}

func newClientConfig() ClientConfig {
	return ClientConfig{Client: LeanClient, TTL: 10 * time.Second, JoinTimeout: 70 * time.Second}
}

func (c *ClientConfig) countClients(contenderCount int) int {
	return cmp.Or(c.ClientCount, min(contenderCount, maxDefaultClientCount))
}

func (c *ClientConfig) countHosts(contenderCount int) int {
	return cmp.Or(c.HostCount, min(c.countClients(contenderCount), maxDefaultHostCount))
}

// validateClients checks the settings against options, and against a workload that supports kinds.
func (c *ClientConfig) validateClients(options *driver.Options, kinds []ClientKind, contenderCount int) error {
	isLeanStack := options.Client == driver.LeanClient || options.Client == driver.BatchClient
	clientCount := c.countClients(contenderCount)
	switch {
	case !slices.Contains(kinds, c.Client):
		return fmt.Errorf("--lock-client is %q, expected one of %v", c.Client, kinds)
	case c.Client == LeanClient && !isLeanStack, c.Client != LeanClient && options.Client != driver.StockClient:
		return fmt.Errorf("--lock-client %s does not support --client %s", c.Client, options.Client)
	case options.ProcessCount != 1:
		return fmt.Errorf("the process count is %d, expected 1: the checks must see every holder", options.ProcessCount)
	case c.ClientCount < 0 || c.ClientCount > contenderCount:
		return fmt.Errorf("--clients is %d, expected 1 to the %d contenders", c.ClientCount, contenderCount)
	case c.HostCount < 0 || c.HostCount > clientCount:
		return fmt.Errorf("--hosts is %d, expected 1 to the %d clients", c.HostCount, clientCount)
	case c.JoinTimeout <= 0:
		return fmt.Errorf("--join-timeout is %v, expected a positive duration", c.JoinTimeout)
	case c.TTL < time.Second || c.TTL%time.Second != 0:
		return fmt.Errorf("--ttl is %v, expected a positive number of whole seconds", c.TTL)
	}
	return nil
}

// lockClient is one process of an application: a connection with its leases and streams.
type lockClient interface {
	// connect waits until the client has an answer from its server.
	connect(ctx context.Context) error
	newLocker(c *contender) locker
	// close ends the client and returns the leases that remain to be revoked.
	close() (leaseIDs []int64)
}

// coordinationClient is a lockClient that has the calls of Quorate's Coordination service.
type coordinationClient interface {
	lockClient
	newWorker(queue *workQueue, shard *driver.Shard) worker
	// submitItems later passes the outcome to finish, in a callback of shard. ids is parallel to values.
	submitItems(queueName string, shard *driver.Shard, values [][]byte, finish func(ids [][]byte, err error))
	// startArrivals later calls round.recordPasses for each participant.
	startArrivals(round *barrierRound, shard *driver.Shard, participants []string)
}

// population is the clients of a workload, and what is measured of any workload's contenders.
type population struct {
	config ClientConfig
	run    *driver.Run
	// prefix is new in each run, so that no run queues behind the remains of another.
	prefix  string
	clients []lockClient
	costs   report.LockCosts
	// waitCtx ends when the waiters leave their queues. goroutines has the calls of the blocking clients.
	waitCtx     context.Context
	cancelWaits context.CancelFunc
	goroutines  sync.WaitGroup
}

// runPopulation connects the clients, calls execute, and closes them.
func runPopulation(
	ctx context.Context, config ClientConfig, run *driver.Run, contenderCount int, execute func(*population) error,
) error {
	p := &population{
		config: config, run: run,
		prefix: driver.KeyPrefix + "locks/" + strconv.FormatUint(uint64(rand.Uint32()), 36) + "/",
		costs:  report.LockCosts{ClientCount: config.countClients(contenderCount), ContenderCount: contenderCount},
	}
	finalCtx := context.WithoutCancel(ctx)
	p.waitCtx, p.cancelWaits = context.WithCancel(finalCtx)
	defer p.closeClients(finalCtx)
	defer p.cancelWaits()
	if err := p.connectClients(ctx); err != nil {
		return fmt.Errorf("connect --lock-client %s: %w", config.Client, err)
	}
	run.Options.Observers = append(run.Options.Observers, p.observeServers)
	run.Result.Locks = &p.costs
	return execute(p)
}

func (p *population) getShard(clientIndex int) *driver.Shard {
	return p.run.Shards[clientIndex%len(p.run.Shards)]
}

func (p *population) connectClients(ctx context.Context) error {
	hostCount := p.config.countHosts(p.costs.ContenderCount)
	for clientIndex := range p.costs.ClientCount {
		client, err := p.newClient(clientIndex*hostCount/p.costs.ClientCount, clientIndex)
		if err != nil {
			return err
		}
		p.clients = append(p.clients, client)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for _, client := range p.clients {
		group.Go(func() error { return driver.RetryTransientErrors(ctx, client.connect) })
	}
	return group.Wait()
}

func (p *population) newClient(hostIndex, clientIndex int) (lockClient, error) {
	switch p.config.Client {
	case LeanClient:
		return newLeanClient(p, hostIndex, clientIndex), nil
	case PackageClient:
		return newPackageClient(p, hostIndex)
	}
	return newStockClient(p, hostIndex)
}

// dealContenders deals the contenders to the clients in turn, so that neighbors are on different clients.
// It returns them by shard.
func dealContenders[Contender any](
	p *population, create func(index int, client lockClient, shard *driver.Shard) Contender,
) [][]Contender {
	contenders := make([][]Contender, len(p.run.Shards))
	for clientIndex, client := range p.clients {
		shard := p.getShard(clientIndex)
		for index := clientIndex; index < p.costs.ContenderCount; index += len(p.clients) {
			contenders[shard.Index] = append(contenders[shard.Index], create(index, client, shard))
		}
	}
	return contenders
}

// visitByShard runs visit for each element as a callback of its shard. The shards proceed in parallel.
func visitByShard[Element any](p *population, elements [][]Element, visit func(Element)) {
	var shards sync.WaitGroup
	for _, shard := range p.run.Shards {
		shards.Go(func() {
			for _, element := range elements[shard.Index] {
				shard.RunFunction(func() { visit(element) })
			}
		})
	}
	shards.Wait()
}

// joinedState describes the servers once all contenders have joined.
type joinedState struct {
	// keys has one key for each contender, and extraKeyCount further ones.
	keys          codec.Range
	extraKeyCount int
	watchCount    int
}

// measureJoin calls startAll. It measures the time until the servers are in the expected state, and then their memory.
func (p *population) measureJoin(ctx context.Context, expected joinedState, startAll func()) error {
	costs := &p.costs
	memoryBefore := p.readReplicaMemory(ctx)
	startTime := clock.ReadMonotonic()
	startAll()
	for {
		keyCount, err := p.countKeys(ctx, expected.keys)
		if err != nil {
			return err
		}
		costs.JoinedCount = min(keyCount-min(keyCount/2, expected.extraKeyCount), costs.ContenderCount)
		if costs.JoinedCount == costs.ContenderCount {
			costs.JoinedCount -= p.countMissingWatches(ctx, expected.watchCount)
		}
		elapsed := clock.ReadMonotonic() - startTime
		costs.JoinSeconds = elapsed.Seconds()
		if costs.JoinedCount == costs.ContenderCount || elapsed > p.config.JoinTimeout {
			break
		}
		clock.SleepUnlessDone(ctx, countInterval)
	}
	p.run.Logf("%d of %d contenders joined in %.2f s", costs.JoinedCount, costs.ContenderCount, costs.JoinSeconds)
	if costs.JoinedCount == 0 {
		return fmt.Errorf("no contender joined within %v; errors: %v",
			p.config.JoinTimeout, p.run.Findings.GetErrorCounts())
	}
	if memoryBefore == nil || costs.JoinedCount < costs.ContenderCount {
		return nil
	}
	for index, bytes := range p.readReplicaMemory(ctx) {
		growth := float64(bytes-memoryBefore[index]) / float64(costs.JoinedCount)
		costs.BytesPerContender = max(costs.BytesPerContender, growth)
	}
	return nil
}

// waitUntilZero is Run.WaitUntilZero for a count that belongs to no shard.
func (p *population) waitUntilZero(ctx context.Context, timeout time.Duration, getCount func() int) int {
	return p.run.WaitUntilZero(ctx, timeout, func(shard *driver.Shard) int {
		if shard.Index > 0 {
			return 0
		}
		return getCount()
	})
}

// checkKeyCount checks that at most maxCount of keys remain. It waits while the count falls, because the Lock service
// deletes a key after its canceled call has ended.
func (p *population) checkKeyCount(ctx context.Context, keys codec.Range, maxCount int) error {
	previousCount := 0
	progressTime := clock.ReadMonotonic()
	for {
		count, err := p.countKeys(ctx, keys)
		if err != nil || count <= maxCount {
			return err
		}
		if count != previousCount {
			previousCount = count
			progressTime = clock.ReadMonotonic()
		} else if clock.ReadMonotonic()-progressTime > p.run.Options.DrainTimeout {
			p.run.Findings.ReportViolation(report.OrphanedLock, "%d keys under %q remain after their contenders left",
				count-maxCount, keys.Key)
			return nil
		}
		clock.SleepUnlessDone(ctx, countInterval)
	}
}

func (p *population) countKeys(ctx context.Context, keys codec.Range) (int, error) {
	message, err := p.run.Control.CallMethod(ctx, driver.Range, codec.AppendCount(nil, keys))
	if err != nil {
		return 0, fmt.Errorf("count the keys under %q: %w", keys.Key, err)
	}
	response := &codec.Response{}
	if err := response.DecodeRange(message); err != nil {
		return 0, err
	}
	p.run.ObservedRevision.StoreIfGreater(response.Revision)
	return int(response.Count), nil
}

// deleteKeys deletes the keys that no lease removes, so that they do not burden a later run.
func (p *population) deleteKeys(ctx context.Context) error {
	request := codec.AppendTxnDeleteRange(nil, codec.Then, codec.NewPrefixRange(p.prefix))
	_, err := p.run.Control.CallMethod(ctx, driver.Txn, request)
	return err
}

func (p *population) closeClients(ctx context.Context) {
	leaseIDs := make(chan []int64, len(p.clients))
	var group errgroup.Group
	group.SetLimit(connectConcurrency)
	for _, client := range p.clients {
		group.Go(func() error {
			leaseIDs <- client.close()
			return nil
		})
	}
	_ = group.Wait()
	p.goroutines.Wait()
	var remaining []int64
	for range p.clients {
		remaining = append(remaining, <-leaseIDs...)
	}
	p.run.RevokeLeases(ctx, remaining)
}
