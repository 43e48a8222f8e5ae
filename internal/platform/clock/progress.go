package clock

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// StallError is the cause with which a ProgressTimer cancels its context.
type StallError struct {
	Timeout time.Duration
}

func (e *StallError) Error() string { return fmt.Sprintf("no progress within %v", e.Timeout) }

// ProgressTimer cancels a context when an operation of any length has made no progress for a timeout.
// It is safe for concurrent use.
type ProgressTimer struct {
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	timer *time.Timer
	// timeout is 0 while the timer is stopped.
	timeout time.Duration
}

// StartProgressTimer returns a running timer, and the context that it cancels. The caller must call FinishOperation.
func StartProgressTimer(ctx context.Context, timeout time.Duration) (*ProgressTimer, context.Context) {
	p := &ProgressTimer{timeout: timeout}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	p.timer = time.AfterFunc(timeout, p.handleExpiry)
	return p, p.ctx
}

func (p *ProgressTimer) handleExpiry() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timeout != 0 {
		p.cancel(&StallError{Timeout: p.timeout})
	}
}

// RestartTimer starts a wait of timeout.
func (p *ProgressTimer) RestartTimer(timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timeout = timeout
	p.timer.Reset(timeout)
}

// RecordProgress repeats the current wait, unless the timer is stopped.
func (p *ProgressTimer) RecordProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timeout != 0 {
		p.timer.Reset(p.timeout)
	}
}

// StopTimer exempts the time until RestartTimer, in which the operation waits for its own caller.
func (p *ProgressTimer) StopTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timeout = 0
	p.timer.Stop()
}

// FinishOperation cancels the context. If that had ended before and err is not nil, it returns the cause, and otherwise err.
func (p *ProgressTimer) FinishOperation(err error) error {
	p.StopTimer()
	p.cancel(err)
	if err == nil {
		return nil
	}
	return context.Cause(p.ctx)
}
