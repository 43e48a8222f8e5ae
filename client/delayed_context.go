package client

import (
	"cmp"
	"context"
	"time"
)

// delayCancellation returns a context that has the values of parent, and ends with it. If isDelayed is true for the
// cause, it ends only delay later.
func delayCancellation(
	parent context.Context, delay time.Duration, isDelayed func(cause error) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	if parent.Err() != nil && !isDelayed(context.Cause(parent)) {
		cancel(context.Cause(parent))
	}
	stop := context.AfterFunc(parent, func() {
		if isDelayed(context.Cause(parent)) {
			sleepUnlessDone(ctx, delay)
		}
		cancel(context.Cause(parent))
	})
	doneCtx, cancelDone := context.WithCancel(ctx)
	return delayedContext{Context: ctx, parent: parent, doneCtx: doneCtx}, func() {
		stop()
		cancel(nil)
		cancelDone()
	}
}

// delayedContext keeps the difference between a deadline and a cancellation of parent.
type delayedContext struct {
	context.Context
	parent context.Context
	// doneCtx ends with Context. Package context bypasses Err for the children of a context that has the Done channel
	// of Context itself.
	doneCtx context.Context
}

func (c delayedContext) Done() <-chan struct{} { return c.doneCtx.Done() }

// AfterFunc saves each child a goroutine.
func (c delayedContext) AfterFunc(run func()) (stop func() bool) {
	return context.AfterFunc(c.doneCtx, run)
}

func (c delayedContext) Err() error {
	if err := c.Context.Err(); err != nil {
		return cmp.Or(c.parent.Err(), err)
	}
	return nil
}
