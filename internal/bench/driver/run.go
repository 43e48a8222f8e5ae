package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/bench/procfs"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// Workload sets up its clients, calls Run.MeasureLoad once and makes its final checks.
type Workload interface {
	Execute(ctx context.Context, run *Run) error
	// GetHostCount returns the number of host indexes that all processes pass to NewLink.
	GetHostCount() int
}

// Run is one execution of a workload in one process.
type Run struct {
	Options  Options
	Shards   []*Shard
	Findings report.Findings
	// Result is completed after the workload returns. A workload may set HasObjective.
	Result report.Result
	// Control serves setup and final checks.
	Control *Control
	// AllocatedBytesPerSecond is the workload's upper estimate for its load in this process. It may be 0.
	AllocatedBytesPerSecond float64
	// MeasurementStartTime is the end of the warm-up. It is set before the load starts.
	MeasurementStartTime time.Duration
	// ExtendsMeasurement continues the measurement beyond Options.Duration for as long as a workload sets it.
	ExtendsMeasurement atomic.Bool
	// NeedsOnlyShards means that the other threads have little work during the load, and can leave the shards' cores.
	NeedsOnlyShards bool

	_ [cacheLineBytes]byte
	// ObservedRevision is the highest revision in any answer or event so far.
	ObservedRevision Maximum
	_                [cacheLineBytes]byte
	writeGaps        writeGapTracker

	// ctx ends when the workload has returned; goroutines then exit.
	ctx        context.Context
	goroutines sync.WaitGroup
	endpoints  *endpointSet
	// hostDialers is parallel to Options.Hosts. dialer serves everything else.
	hostDialers []*dialer
	dialer      *dialer
	total       *report.Recorder
	// unansweredCount counts the requests that outlasted the drain.
	unansweredCount int64
	// spare is swapped with each shard's recorder in turn.
	spare *report.Recorder
}

const (
	cacheLineBytes = 64
	pollInterval   = 5 * time.Millisecond
)

// RunWorkload runs workload and returns its result. If ctx ends during the measurement, the result covers the time until then.
func RunWorkload(ctx context.Context, name string, options Options, workload Workload) (*report.Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	run := &Run{Options: options, ctx: lifetime, total: report.NewRecorder(), spare: report.NewRecorder()}
	// The pacers own the pollers, which must outlive every connection.
	var pacers sync.WaitGroup
	pacerLifetime, stopPacers := context.WithCancel(context.WithoutCancel(ctx))
	defer pacers.Wait()
	defer stopPacers()
	defer run.goroutines.Wait()
	defer cancel()
	run.Result.Workload, run.Result.Topology = name, options.Topology
	run.Result.ProcessIndex = options.ProcessIndex
	if err := run.total.AddDistribution(report.IdleEcho, options.IdleEcho); err != nil {
		return nil, err
	}
	run.endpoints = newEndpointSet(options.Endpoints)
	run.createDialers()
	run.Control = &Control{run: run}
	defer run.Control.closeConnection()
	for index := range options.ShardCount {
		poller, err := newPoller(options.Client)
		if err != nil {
			return nil, err
		}
		shard := &Shard{Index: index, Run: run, Random: run.newRandom(index, shardStream), recorder: report.NewRecorder(), poller: poller}
		run.Shards = append(run.Shards, shard)
		pacers.Go(func() { shard.runPacer(pacerLifetime) })
	}
	if err := run.startAuthentication(ctx); err != nil {
		return nil, err
	}
	if err := workload.Execute(ctx, run); err != nil {
		return nil, err
	}
	run.addLateMeasurements()
	run.collectOutcomes()
	if err := run.Result.SetMeasurements(run.total, &run.Findings); err != nil || !options.MergesResults {
		return &run.Result, err
	}
	merged, err := run.exchangeResults(lifetime)
	if err != nil {
		return nil, fmt.Errorf("merge the results: %w; that of this process is\n%s", err, run.Result.FormatSummary())
	}
	return merged, nil
}

// The random streams of a shard.
const (
	shardStream = iota
	arrivalStream
)

func (r *Run) newRandom(shardIndex, stream int) *rand.Rand {
	// The sources of different shards would otherwise share a cache line.
	source := &struct {
		rand.PCG
		_ [cacheLineBytes]byte
	}{}
	source.Seed(r.Options.Seed, uint64(r.Options.ProcessIndex<<32|shardIndex<<1|stream))
	return rand.New(&source.PCG)
}

// Logf prints a line of progress.
func (r *Run) Logf(format string, arguments ...any) {
	if r.Options.Progress != nil {
		fmt.Fprintf(r.Options.Progress, format+"\n", arguments...)
	}
}

// GetShare returns the part [first, end) of count items that belongs to shard, among all shards of all processes.
func (r *Run) GetShare(shard *Shard, count int) (first, end int) {
	processFirst, processEnd := GetProcessShare(count, r.Options.ProcessIndex, r.Options.ProcessCount)
	processSize := processEnd - processFirst
	return processFirst + processSize*shard.Index/len(r.Shards), processFirst + processSize*(shard.Index+1)/len(r.Shards)
}

// VisitShards runs visit as a callback of each shard in turn.
func (r *Run) VisitShards(visit func(*Shard)) {
	for _, shard := range r.Shards {
		shard.RunFunction(func() { visit(shard) })
	}
}

// WaitUntilZero polls the sum of getCount over the shards. It returns the last sum
// when that is zero, when it has not reached a new minimum for timeout, or when ctx ends.
func (r *Run) WaitUntilZero(ctx context.Context, timeout time.Duration, getCount func(*Shard) int) int {
	minSum, progressTime := -1, time.Duration(0)
	for {
		sum := 0
		r.VisitShards(func(shard *Shard) { sum += getCount(shard) })
		now := clock.ReadMonotonic()
		if minSum < 0 || sum < minSum {
			minSum, progressTime = sum, now
		}
		if sum == 0 || now-progressTime > timeout || !clock.SleepUnlessDone(ctx, pollInterval) {
			return sum
		}
	}
}

// SetupTimeout is how long setup may make no progress.
const SetupTimeout = 30 * time.Second

// WaitForSetup is WaitUntilZero for a step of setup that must complete. subject names what getCount counts.
func (r *Run) WaitForSetup(ctx context.Context, subject string, getCount func(*Shard) int) error {
	if count := r.WaitUntilZero(ctx, SetupTimeout, getCount); count > 0 {
		return fmt.Errorf("setup ended with %d %s not ready; errors: %v", count, subject, r.Findings.GetErrorCounts())
	}
	return nil
}

// MeasureLoad runs the warm-up and the measurement, and then waits for outstanding requests.
// It calls startLoad for each shard at the start. Latencies and errors during the
// drain are part of the result, but only the measurement counts toward rates.
func (r *Run) MeasureLoad(ctx context.Context, startLoad func(*Shard)) error {
	r.prepareHeap()
	if r.NeedsOnlyShards {
		r.Options.Threads.SetPollerCoresExclusive(true)
		defer r.Options.Threads.SetPollerCoresExclusive(false)
	}
	if err := r.waitForStart(ctx); err != nil {
		return err
	}
	r.collectMeasurements(report.NewRecorder())
	r.MeasurementStartTime = clock.ReadMonotonic() + r.Options.Warmup
	r.VisitShards(func(shard *Shard) {
		if r.Result.Endurance != nil {
			shard.outcomeStartTime = r.MeasurementStartTime
		}
		shard.IsLoading = true
		startLoad(shard)
	})
	r.runIntervals(ctx, -r.Options.Warmup, 0, func(*report.Recorder, report.Interval) {})
	if err := ctx.Err(); err != nil {
		return err
	}

	r.writeGaps.longestGap.value.Store(0)
	r.Result.StartTime = time.Now()
	startStealSeconds := procfs.ReadStealSeconds()
	generator := procfs.StartMeter([]int{os.Getpid()})
	servers, proxies, hostProxies := procfs.StartMeter(r.Options.ServerPIDs), procfs.StartMeter(r.Options.ProxyPIDs), procfs.StartMeter(r.Options.HostProxyPIDs)
	var observers sync.WaitGroup
	observerCtx, stopObservers := context.WithCancel(ctx)
	for _, observe := range r.Options.Observers {
		observers.Go(func() {
			if err := observe(observerCtx, &r.Result); err != nil {
				r.Findings.ReportError(err)
			}
		})
	}
	r.runIntervals(ctx, 0, r.Options.Duration, func(recorder *report.Recorder, interval report.Interval) {
		generator.SampleUsage()
		servers.SampleUsage()
		proxies.SampleUsage()
		hostProxies.SampleUsage()
		r.total.Add(recorder)
		r.Result.Timeline = append(r.Result.Timeline, interval)
		r.Result.DurationSeconds = interval.EndSeconds
	})
	r.VisitShards(func(shard *Shard) { shard.IsLoading, shard.loadEndTime = false, shard.Now })
	stopObservers()
	r.Result.StealSeconds = procfs.ReadStealSeconds() - startStealSeconds
	r.Result.Generators, r.Result.Proxies, r.Result.HostProxies = convertUsages(generator), convertUsages(proxies), convertUsages(hostProxies)
	if r.writeGaps.lastWriteTime.Load() != 0 {
		r.writeGaps.recordWrite(clock.ReadMonotonic())
	}
	r.Result.WriteGapMilliseconds = time.Duration(r.writeGaps.longestGap.Load()).Seconds() * 1000
	observers.Wait()
	r.Result.Servers = append(r.Result.Servers, convertUsages(servers)...)

	unansweredCount := r.WaitUntilZero(r.ctx, r.Options.DrainTimeout, func(shard *Shard) int { return shard.outstandingCount })
	if unansweredCount > 0 {
		r.unansweredCount = int64(unansweredCount)
		r.total.Counters[report.Errors] += int64(unansweredCount)
		r.Findings.ReportError(fmt.Errorf("%d requests were unanswered after the drain timeout", unansweredCount))
	}
	return nil
}

// runIntervals collects and prints one interval per second. start and end count from the start of the measurement.
func (r *Run) runIntervals(ctx context.Context, start, end time.Duration, visit func(*report.Recorder, report.Interval)) {
	origin := clock.ReadMonotonic() - start
	recorder := report.NewRecorder()
	previousEnd := start
	for deadline := start; deadline < end && ctx.Err() == nil; {
		deadline = min(deadline+time.Second, end)
		clock.SleepUnlessDone(ctx, origin+deadline-clock.ReadMonotonic())
		intervalEnd := clock.ReadMonotonic() - origin
		outstandingCount := r.collectMeasurements(recorder)
		interval := recorder.BuildInterval(intervalEnd.Seconds())
		visit(recorder, interval)
		r.Logf("%s", interval.FormatProgress((intervalEnd-previousEnd).Seconds(), outstandingCount, r.Findings.GetViolationCount()))
		previousEnd = intervalEnd
		if deadline == end && end > 0 && r.ExtendsMeasurement.Load() {
			end = end.Truncate(time.Second) + time.Second
		}
	}
}

// collectMeasurements replaces the content of recorder with what the shards recorded since the last call.
func (r *Run) collectMeasurements(recorder *report.Recorder) (outstandingCount int) {
	recorder.Reset()
	for _, shard := range r.Shards {
		shard.RunFunction(func() {
			shard.recorder, r.spare = r.spare, shard.recorder
			outstandingCount += shard.outstandingCount
		})
		recorder.Add(r.spare)
		r.spare.Reset()
	}
	return outstandingCount
}

// addLateMeasurements adds the latencies and failures since the end of the measurement to the total.
func (r *Run) addLateMeasurements() {
	recorder := report.NewRecorder()
	r.collectMeasurements(recorder)
	recorder.ResetThroughput()
	r.total.Add(recorder)
}

func convertUsages(meter *procfs.Meter) (usages []report.ProcessUsage) {
	hostName, _ := os.Hostname()
	for _, usage := range meter.GetUsages() {
		usages = append(usages, report.ProcessUsage{ID: hostName + "/" + usage.ID, CPUSeconds: usage.CPUTime.Seconds(), ResidentBytes: usage.ResidentBytes})
	}
	return usages
}
