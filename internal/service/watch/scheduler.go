package watch

import (
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

// Scheduler is the only source of time and concurrency, so that a simulation can replace both.
type Scheduler interface {
	// GetTime returns a positive monotonic time.
	GetTime() time.Duration
	// GetExecutor returns a comparable value for the thread that owns flushQueue.
	GetExecutor(flushQueue *rpc.FlushQueue) Executor
}

// Executor runs tasks, and flushes the flush queue that each receives. Any goroutine may call its methods.
type Executor interface {
	// PostTask runs task soon, but not during the call. flushQueue is the caller's, or nil.
	PostTask(flushQueue *rpc.FlushQueue, task rpc.Flusher)
	PostTaskAfter(delay time.Duration, task rpc.Flusher)
}

// PollerScheduler runs tasks on the pollers of package rpc.
type PollerScheduler struct{}

// GetTime implements Scheduler.
func (PollerScheduler) GetTime() time.Duration { return clock.ReadMonotonic() }

// GetExecutor implements Scheduler.
func (PollerScheduler) GetExecutor(flushQueue *rpc.FlushQueue) Executor {
	return pollerExecutor{flushQueue.GetExecutor()}
}

type pollerExecutor struct{ executor rpc.Executor }

func (e pollerExecutor) PostTask(flushQueue *rpc.FlushQueue, task rpc.Flusher) {
	if flushQueue != nil && flushQueue.GetExecutor() == e.executor {
		flushQueue.Defer(task)
	} else {
		e.executor.PostAtLowPriority(task)
	}
}

func (e pollerExecutor) PostTaskAfter(delay time.Duration, task rpc.Flusher) {
	e.executor.PostAt(clock.ReadMonotonic()+delay, task)
}
