package lock

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
)

const (
	// shutdownTimeout covers an election. Only a process without a quorum waits that long for its next withdrawal.
	shutdownTimeout = 3 * time.Second
	// maxShutdownDuration is within the default grace period of Kubernetes.
	maxShutdownDuration = 20 * time.Second
	// maxDrainedCallAge is the age at which a call fails after BeginDrain.
	maxDrainedCallAge = time.Second
	// maxDrainWait bounds the wait of BeginDrain.
	maxDrainWait = sharedKeyDelay + maxWithdrawalWait
)

// blockedCall is a call that may wait for any time.
type blockedCall interface {
	// abortCall does not block, and does nothing once the call has its outcome.
	abortCall(err error)
}

type servicePhase uint8

const (
	serviceRunning servicePhase = iota
	serviceDraining
	serviceStopping
)

// blockedCalls ends the Lock, Campaign and Wait calls when their process stops.
type blockedCalls struct {
	// stoppedCtx ends when Shutdown returns, or with StopRetries.
	stoppedCtx     context.Context
	finishShutdown context.CancelFunc
	// callGroup counts the elements of drainDeadlines.
	callGroup sync.WaitGroup

	callMutex sync.Mutex
	phase     servicePhase
	// drainDeadlines has the monotonic time at which each call reaches maxDrainedCallAge. A failed call stays until
	// its key is deleted.
	drainDeadlines map[blockedCall]time.Duration
	// shutdownTimer calls finishShutdown. It is nil before Shutdown.
	shutdownTimer *time.Timer
}

func (b *blockedCalls) initializeCalls() {
	b.stoppedCtx, b.finishShutdown = context.WithCancel(context.Background())
	b.drainDeadlines = map[blockedCall]time.Duration{}
}

// BeginDrain fails each call with Unavailable once it has lasted for maxDrainedCallAge. Shutdown must follow.
// It waits for the withdrawals of the calls that fail at once, which a leadership transfer would delay.
func (b *blockedCalls) BeginDrain() {
	startTime := clock.ReadMonotonic()
	b.callMutex.Lock()
	b.phase = serviceDraining
	for call, deadline := range b.drainDeadlines {
		abortCallAfter(call, deadline-startTime)
	}
	b.callMutex.Unlock()
	for b.hasCallDueBy(startTime) && clock.ReadMonotonic()-startTime < maxDrainWait {
		time.Sleep(time.Millisecond)
	}
}

func abortCallAfter(call blockedCall, delay time.Duration) {
	if delay <= 0 {
		call.abortCall(rpctypes.ErrGRPCStopped)
	} else {
		time.AfterFunc(delay, func() { call.abortCall(rpctypes.ErrGRPCStopped) })
	}
}

func (b *blockedCalls) hasCallDueBy(monotonicTime time.Duration) bool {
	b.callMutex.Lock()
	defer b.callMutex.Unlock()
	for _, deadline := range b.drainDeadlines {
		if deadline <= monotonicTime {
			return true
		}
	}
	return false
}

// Shutdown fails the waiting calls and refuses new ones with Unavailable. It returns when their keys are deleted,
// none has been for shutdownTimeout, or maxShutdownDuration has passed. The process's handlers must work until then.
// It reports whether all calls have ended.
func (b *blockedCalls) Shutdown() (isComplete bool) {
	b.callMutex.Lock()
	b.phase = serviceStopping
	b.shutdownTimer = time.AfterFunc(shutdownTimeout, b.finishShutdown)
	for call := range b.drainDeadlines {
		abortCallAfter(call, 0)
	}
	b.callMutex.Unlock()
	defer b.finishShutdown()
	hasEnded := make(chan struct{})
	go func() {
		b.callGroup.Wait()
		close(hasEnded)
	}()
	select {
	case <-hasEnded:
		return b.stoppedCtx.Err() == nil
	case <-b.stoppedCtx.Done():
	case <-time.After(maxShutdownDuration):
	}
	return false
}

// StopRetries is for a process that can no longer write. BeginDrain and Shutdown then do not wait for withdrawals.
func (b *blockedCalls) StopRetries() { b.finishShutdown() }

// admitCall returns false after Shutdown. Otherwise finishCall must follow.
func (b *blockedCalls) admitCall(call blockedCall) bool {
	b.callMutex.Lock()
	defer b.callMutex.Unlock()
	if b.phase == serviceStopping {
		return false
	}
	if b.phase == serviceDraining {
		abortCallAfter(call, maxDrainedCallAge)
	}
	b.callGroup.Add(1)
	b.drainDeadlines[call] = clock.ReadMonotonic() + maxDrainedCallAge
	return true
}

func (b *blockedCalls) finishCall(call blockedCall) {
	b.callMutex.Lock()
	defer b.callMutex.Unlock()
	delete(b.drainDeadlines, call)
	if b.shutdownTimer != nil {
		b.shutdownTimer.Reset(shutdownTimeout)
	}
	b.callGroup.Done()
}
