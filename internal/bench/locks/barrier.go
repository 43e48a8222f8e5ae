package locks

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// roundPause separates two generations, so that the cleanup of one does not count for the next.
const roundPause = 100 * time.Millisecond

// BarrierConfig describes a run of one barrier, at which all participants arrive at once, generation after generation.
type BarrierConfig struct {
	ClientConfig
	ParticipantCount int
}

// NewBarrierConfig returns 1,000 participants.
func NewBarrierConfig() BarrierConfig {
	return BarrierConfig{ClientConfig: newClientConfig(), ParticipantCount: 1000}
}

// GetHostCount implements driver.Workload.
func (c *BarrierConfig) GetHostCount() int { return c.countHosts(c.ParticipantCount) }

// Validate checks the settings against each other and against options.
func (c *BarrierConfig) Validate(options *driver.Options) error {
	if c.ParticipantCount < 2 || c.ParticipantCount > maxContenderCount {
		return fmt.Errorf("--participants is %d, expected 2 to %d", c.ParticipantCount, maxContenderCount)
	}
	return c.validateClients(options, CoordinationClientKinds, c.ParticipantCount)
}

// barrier is a run of BarrierConfig.
type barrier struct {
	*population
	name string
	// groups is indexed by shard.
	groups [][]*participantGroup
}

// participantGroup is the participants of one client.
type participantGroup struct {
	client       coordinationClient
	shard        *driver.Shard
	participants []string
}

// barrierRound is one generation.
type barrierRound struct {
	name             string
	generation       int64
	participantCount int
	startTime        time.Duration
	// startedCount grows before an arrival is sent, and passedCount after a participant knows of the opening.
	startedCount, passedCount atomic.Int64
	// arrivedCount is the highest count in an answer.
	arrivedCount driver.Maximum
}

// Execute implements driver.Workload.
func (c *BarrierConfig) Execute(ctx context.Context, run *driver.Run) error {
	if err := c.Validate(&run.Options); err != nil {
		return err
	}
	return runPopulation(ctx, c.ClientConfig, run, c.ParticipantCount, func(p *population) error {
		b := newBarrier(p)
		finalCtx := context.WithoutCancel(ctx)
		defer func() { run.CountFailure(b.deleteKeys(finalCtx)) }()
		isOpen, err := b.runFirstRound(ctx)
		if err != nil {
			return err
		}
		var rounds sync.WaitGroup
		loadCtx, stopRounds := context.WithCancel(ctx)
		err = run.MeasureLoad(ctx, func(shard *driver.Shard) {
			if shard.Index == 0 && isOpen {
				rounds.Go(func() { isOpen = b.runRounds(loadCtx) })
			}
		})
		stopRounds()
		rounds.Wait()
		if err == nil && isOpen {
			// An opening deletes its arrivals, so only the key NAME/open remains.
			run.CountFailure(b.checkKeyCount(finalCtx, codec.NewPrefixRange(b.name+"/"), 1))
		}
		return err
	})
}

func newBarrier(p *population) *barrier {
	b := &barrier{population: p, name: p.prefix + "barrier", groups: make([][]*participantGroup, len(p.run.Shards))}
	for clientIndex, client := range p.clients {
		group := &participantGroup{client: client.(coordinationClient), shard: p.getShard(clientIndex)}
		for index := clientIndex; index < p.costs.ContenderCount; index += len(p.clients) {
			group.participants = append(group.participants, "participant-"+strconv.Itoa(index))
		}
		b.groups[group.shard.Index] = append(b.groups[group.shard.Index], group)
	}
	p.costs.JoinedCount = p.costs.ContenderCount
	return b
}

func (b *barrier) newRound(generation int64) *barrierRound {
	return &barrierRound{
		name: b.name, generation: generation, participantCount: b.costs.ContenderCount,
		startTime: clock.ReadMonotonic(),
	}
}

func (g *participantGroup) startArrivals(round *barrierRound, participants []string) {
	round.startedCount.Add(int64(len(participants)))
	g.client.startArrivals(round, g.shard, participants)
}

// runFirstRound withholds one arrival until the cluster has all others, which exposes a barrier that opens too early.
func (b *barrier) runFirstRound(ctx context.Context) (isOpen bool, err error) {
	round := b.newRound(0)
	first := b.groups[0][0]
	visitByShard(b.population, b.groups, func(group *participantGroup) {
		if group == first {
			group.startArrivals(round, group.participants[1:])
		} else {
			group.startArrivals(round, group.participants)
		}
	})
	for keyCount := 0; keyCount < round.participantCount-1 && round.passedCount.Load() == 0; {
		if clock.ReadMonotonic()-round.startTime > b.config.JoinTimeout {
			return false, fmt.Errorf("%d of %d participants arrived within %v; errors: %v",
				keyCount, round.participantCount-1, b.config.JoinTimeout, b.run.Findings.GetErrorCounts())
		}
		if keyCount, err = b.countKeys(ctx, codec.NewPrefixRange(b.name+"/")); err != nil {
			return false, err
		}
		clock.SleepUnlessDone(ctx, countInterval)
	}
	first.shard.RunFunction(func() { first.startArrivals(round, first.participants[:1]) })
	return b.waitForOpening(ctx, round), nil
}

// runRounds finishes the round during which ctx ends, and reports whether all have opened.
func (b *barrier) runRounds(ctx context.Context) (isOpen bool) {
	for generation := int64(1); clock.SleepUnlessDone(ctx, roundPause); generation++ {
		round := b.newRound(generation)
		visitByShard(b.population, b.groups, func(group *participantGroup) {
			group.startArrivals(round, group.participants)
		})
		if !b.waitForOpening(ctx, round) {
			return false
		}
	}
	return true
}

func (b *barrier) waitForOpening(ctx context.Context, round *barrierRound) (isOpen bool) {
	countWaiters := func() int { return round.participantCount - int(round.passedCount.Load()) }
	waiterCount := b.waitUntilZero(context.WithoutCancel(ctx), b.run.Options.DrainTimeout, countWaiters)
	if waiterCount > 0 {
		b.run.Findings.ReportViolation(report.StuckBarrier, "%d participants still waited for generation %d after %v",
			waiterCount, round.generation, b.run.Options.DrainTimeout)
	}
	return waiterCount == 0
}

// recordPasses notes that count participants of shard have learned of the opening.
func (r *barrierRound) recordPasses(shard *driver.Shard, count int) {
	if startedCount := r.startedCount.Load(); startedCount < int64(r.participantCount) {
		shard.ReportViolation(report.EarlyBarrier, "generation %d opened after %d of %d arrivals",
			r.generation, startedCount, r.participantCount)
	}
	shard.AddCount(report.Requests, int64(count))
	shard.AddCount(report.Acquisitions, int64(count))
	if r.passedCount.Add(int64(count)) == int64(r.participantCount) {
		shard.RecordLatency(report.Barrier, r.startTime, 1)
	}
}

func (p packageClient) startArrivals(round *barrierRound, shard *driver.Shard, participants []string) {
	barrier := p.client.Barrier(round.name, int64(round.participantCount))
	for _, participant := range participants {
		p.goroutines.Go(func() {
			for p.waitCtx.Err() == nil {
				err := barrier.Wait(p.waitCtx, participant, uint64(round.generation))
				if err == nil {
					shard.RunFunction(func() { round.recordPasses(shard, 1) })
					return
				}
				shard.RunFunction(func() { shard.CountError(err) })
				clock.SleepUnlessDone(p.waitCtx, lockRetryDelay)
			}
		})
	}
}
