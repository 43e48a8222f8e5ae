package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"quorate/internal/fsm"
)

// timerStepsPerElectionTimeout sets the resolution of the consensus timers.
const timerStepsPerElectionTimeout = 100

// Run serves until ctx ends and leadership has been handed over, when it returns
// nil, or until a fatal error. It then fails all pending requests and closes the files.
func (r *Replica) Run(ctx context.Context) error {
	var stages sync.WaitGroup
	for stage := range StageCount {
		stages.Go(func() {
			for r.Step(stage) == nil {
				<-r.signals[stage]
			}
		})
	}
	stopWatching := context.AfterFunc(ctx, func() {
		r.HandOverLeadership()
		r.stop(ErrStopped)
	})
	defer stopWatching()
	ticker := time.NewTicker(min(r.config.ElectionTimeout, time.Second) / timerStepsPerElectionTimeout)
	defer ticker.Stop()
	for r.lifetime.Err() == nil {
		<-ticker.C
		r.signal(StageConsensus)
	}
	r.isAvailable.Store(false)
	for stage := range StageCount {
		r.signal(stage)
	}
	stages.Wait()
	closeErr := r.Close()
	if cause := context.Cause(r.lifetime); !errors.Is(cause, ErrStopped) {
		return cause
	}
	return closeErr
}

// Close fails all pending requests and closes the files. No Step may be running. Run calls it.
func (r *Replica) Close() error {
	r.stop(ErrStopped)
	r.failReads(ErrStopped)
	completeAll(r.proposals.close(), &fsm.Result{Err: ErrStopped})
	r.notifySubscribers()
	return r.log.Close()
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
