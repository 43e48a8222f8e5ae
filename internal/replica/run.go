package replica

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
	"quorate/internal/state/fsm"
)

// LoopCount is the number of goroutines of Run that keep a processor: see package eventloop.
const LoopCount = int(StageSnapshot) + 1

// timerStepsPerElectionTimeout sets the resolution of the consensus timers.
const timerStepsPerElectionTimeout = 100

// An idle replica waits for up to maxIdleStepCount of those steps at once. It cannot measure a stall that ends
// within such a wait, so it returns to single steps for stallObservationTime after each stall that it does notice.
const (
	maxIdleStepCount     = 4
	stallObservationTime = time.Second
)

const (
	// minPacedInterval is the leader's cycle under high load. Each cycle costs every replica a wake-up and a WAL sync.
	minPacedInterval = 240 * time.Microsecond
	// pacedCommandsPerSecond is the load at which a cycle holds enough commands to be worth waiting for.
	pacedCommandsPerSecond = 20_000
	// openLoopWriteSpacing lets about two cycles share a WAL sync under such a load, if it is open-loop. Reads wait for
	// no sync, but for the core that it uses (journal/where-the-time-goes-one-machine.md).
	openLoopWriteSpacing = time.Millisecond
	// congestedWriteSpacing is the spacing at the highest congestion of stepLoad.
	congestedWriteSpacing = 1500 * time.Microsecond
)

// minStall exceeds a consensus step with its paced sleep, and a time slice of another thread.
const minStall = 5 * time.Millisecond

// Poller is the receiving side of a Transport.
type Poller interface {
	// WaitForFrames blocks loop for up to timeout.
	WaitForFrames(loop *eventloop.Loop, timeout time.Duration)
	// DeliverFrames passes the frames that WaitForFrames found to ReceiveFrame.
	DeliverFrames()
	// Interrupt makes the current or next WaitForFrames return.
	Interrupt()
}

// Run serves until ctx ends and leadership has been handed over, when it returns
// nil, or until a fatal error. It then fails all pending requests and closes the files.
func (r *Replica) Run(ctx context.Context, poller Poller, threads *eventloop.Threads) error {
	r.signals[StageConsensus].Interrupt = poller.Interrupt
	var stages sync.WaitGroup
	for _, stage := range []Stage{StageStorage, StageApply, StageSnapshot, StageLogRead} {
		stages.Go(func() {
			loop := &eventloop.Loop{}
			if stage == StageStorage || stage == StageApply {
				loop = threads.BindService()
			}
			load := stepLoad{getTotals: func() loadTotals { return loadTotals{loop.GetCPUTimes(), r.barrierCount.Load()} }}
			for startTime := clock.ReadMonotonic(); r.Step(stage) == nil; startTime = clock.ReadMonotonic() {
				now := clock.ReadMonotonic()
				if stage == StageApply && load.recordStep(startTime, now) {
					r.isApplyBusy.Store(load.isBusy)
					r.congestionPercent.Store(load.congestionPercent)
				}
				loop.YieldIfDue(now)
				loop.SetPlacement(r.selectPlacement(stage))
				loop.WaitForSignal(&r.signals[stage])
			}
		})
	}
	stopWatching := context.AfterFunc(ctx, func() {
		r.HandOverLeadership()
		r.stop(ErrStopped)
	})
	defer stopWatching()
	stages.Go(func() { r.runConsensus(poller, threads) })
	<-r.lifetime.Done()
	for stage := range StageCount {
		r.signalStage(stage)
	}
	stages.Wait()
	r.isAvailable.Store(false)
	closeErr := r.Close()
	if errors.Is(context.Cause(r.lifetime), ErrRemoved) {
		return errors.Join(ErrRemoved, saveRemoval(&r.config))
	}
	if cause := context.Cause(r.lifetime); !errors.Is(cause, ErrStopped) {
		return cause
	}
	return closeErr
}

// runConsensus wakes for each input while the load is low. Under load the leader runs at a fixed
// interval and followers wake for its messages only, so that local inputs wake nobody.
func (r *Replica) runConsensus(poller Poller, threads *eventloop.Threads) {
	loop := threads.BindService()
	defer loop.Close()
	signal := &r.signals[StageConsensus]
	timerResolution := min(r.config.ElectionTimeout, time.Second) / timerStepsPerElectionTimeout
	pacer := eventloop.Pacer{MinEventsPerSecond: pacedCommandsPerSecond, Threads: threads}
	var stallTime time.Duration
	for wakeTime := clock.ReadMonotonic(); r.Step(StageConsensus) == nil; {
		now := clock.ReadMonotonic()
		loop.YieldIfDue(now)
		commandCount := int(r.commandCount.Swap(0))
		loop.SetPlacement(r.selectPlacement(StageConsensus))
		isPaced := pacer.RecordEvents(now, commandCount)
		schedule := ScheduleImmediate
		if isPaced {
			schedule = SchedulePaced
		}
		r.SetSchedule(schedule)
		interval := pacer.GetInterval(minPacedInterval)
		var readSpacing, writeSpacing time.Duration
		switch congestionPercent := r.congestionPercent.Load(); {
		case isPaced && pacer.IsOpenLoop():
			// A longer cycle costs these clients no throughput (journal/replica-cpu.md).
			interval = eventloop.MaxOpenLoopInterval
			readSpacing = computeReadSpacing(interval)
			if pacer.GetEventsPerSecond() >= pacedCommandsPerSecond {
				writeSpacing = openLoopWriteSpacing
			}
		case isPaced && congestionPercent > 0:
			// Fewer messages and syncs leave apply more of the core (journal/shared-service-core.md).
			interval += (eventloop.MaxOpenLoopInterval - interval) * time.Duration(congestionPercent) / 100
			readSpacing, writeSpacing = computeReadSpacing(interval), congestedWriteSpacing*time.Duration(congestionPercent)/100
		}
		r.setSpacing(&r.readSpacing, readSpacing)
		r.setSpacing(&r.writeSpacing, writeSpacing)
		var timeout time.Duration
		switch {
		case isPaced && r.isLeader():
			pacer.Sleep(interval)
		case isPaced:
			timeout = 2 * interval
		case !signal.PrepareWait():
		case now < stallTime+stallObservationTime:
			timeout = timerResolution
		default:
			timeout = min(cmp.Or(time.Duration(r.consensus.idleDelay.Load()), timerResolution), maxIdleStepCount*timerResolution)
		}
		if delay := r.GetConsensusDelay(); delay != 0 {
			timeout = min(timeout, delay)
		}
		poller.WaitForFrames(loop, timeout)
		// Otherwise the first frame would interrupt the next wait.
		signal.Take()
		poller.DeliverFrames()
		previousWakeTime := wakeTime
		if wakeTime = clock.ReadMonotonic(); wakeTime-previousWakeTime > timeout+minStall {
			stallTime = wakeTime
			r.ReportStall(wakeTime - previousWakeTime - timeout)
		}
		signal.Take()
	}
}

// computeReadSpacing has a margin that lets each of the leader's messages start a request, although they arrive unevenly.
func computeReadSpacing(interval time.Duration) time.Duration { return interval * 3 / 4 }

func (r *Replica) selectPlacement(stage Stage) eventloop.Placement {
	switch {
	case !r.isApplyBusy.Load():
		return eventloop.OnServiceCores
	case stage == StageApply:
		return eventloop.OnExclusiveCore
	}
	return eventloop.OffExclusiveCore
}

// Close fails all pending requests and closes the files. No Step may be running. Run calls it.
func (r *Replica) Close() error {
	r.stop(ErrStopped)
	r.consensus.failReads(ErrStopped)
	r.consensus.proposer.failAll()
	r.consensus.releaseLongGroups(math.MaxInt64, 0)
	r.apply.failOwnGroups()
	r.apply.notifySubscribers()
	r.transfers.snapshots.Close()
	return r.storage.log.Close()
}

// DropState empties the state machine of a closed replica, to which timers and goroutines may refer for much longer.
// No client may be connected any more.
func (r *Replica) DropState() error {
	r.apply.checkpoints = nil
	r.apply.loggedValues = nil
	return r.apply.machine.Restore(fsm.New().Capture().BuildImage())
}

// waitUntil polls isDone for the rare operations that no stage reports on.
func (r *Replica) waitUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		select {
		case <-time.After(time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		case <-r.lifetime.Done():
			return ErrStopped
		}
	}
	return nil
}
