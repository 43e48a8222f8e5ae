package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// shutdownTimeout is how long the completion of a finished job outlasts the context of Work.
const shutdownTimeout = 5 * time.Second

// lockEndCauses are the causes with which the context of a lock or a session can end.
var lockEndCauses = []error{
	ErrLockLost, ErrLeaseUnconfirmed, ErrLeaseEnded, ErrClusterChanged, ErrHistoryRolledBack, ErrClosed,
}

// Handler runs one job under a context that ends with the job's and with that of Work.
// Its call of Complete also claims the next job, so it should return soon afterwards.
type Handler func(ctx context.Context, job *Job) error

// Work claims one job after another and calls handle for each, at one request per job. Call it from several goroutines
// for parallel jobs. handle may call Complete. Otherwise nil completes the job, and an error releases it for another
// attempt. Work returns the cause of ctx's end, or an error that further jobs would get too: one for which
// IsWorkerRejection is true, whether a completion or handle has returned it.
//
// A job that ctx or Close interrupts, or whose completion gets such a rejection, is released without using an attempt.
// But the deadline of ctx uses an attempt of a job that has run longer than all earlier ones of the call, since it may
// hang. A job that has finished is still completed: a call of Complete in handle outlasts the end of ctx by 5 s, unless
// ctx is that of a lock which has ended.
func (q *Queue) Work(ctx context.Context, handle Handler) error {
	return q.runJobs(ctx, func(job *Job) error {
		jobCtx, cancel := joinWorkContext(ctx, job.Context())
		defer cancel(nil)
		if err := handle(jobCtx, job); err != nil || job.isCompletionRequested.Load() {
			return err
		}
		return job.completeWithoutOperations()
	})
}

// WorkSuspendable is Work that calls handle as RunSuspendable does, and so again for the same job after an outage.
func (q *Queue) WorkSuspendable(ctx context.Context, handle Handler) error {
	return q.runJobs(ctx, func(job *Job) error {
		err := job.RunSuspendable(ctx, func(ctx context.Context) error { return handle(ctx, job) })
		if err != nil || job.isCompletionRequested.Load() {
			return err
		}
		completionCtx, cancel := delayCancellation(ctx, shutdownTimeout, func(error) bool { return true })
		defer cancel()
		return job.RunSuspendable(completionCtx, func(context.Context) error { return job.completeWithoutOperations() })
	})
}

// completeWithoutOperations records any rejection, because none can be the fault of the item.
func (j *Job) completeWithoutOperations() error {
	err := j.Complete(j.Context())
	if err != nil && j.Context().Err() == nil && !errors.Is(err, ErrOutcomeUnknown) && isDefinite(err) {
		j.rejection.Store(&err)
	}
	return err
}

// runJobs releases each job that runJob has not completed.
func (q *Queue) runJobs(ctx context.Context, runJob func(*Job) error) error {
	request := q.buildClaim(true)
	request.isRunByWork = true
	var queued *Lock
	var maxRunTime time.Duration
	for {
		job, err := q.claimJob(ctx, request, queued)
		if err != nil {
			return err
		}
		runTime, err := runAndReleaseJob(ctx, job, maxRunTime, runJob)
		if err != nil {
			return fmt.Errorf("item %q of queue %q: %w", job.ID, q.name, err)
		}
		maxRunTime = max(maxRunTime, runTime)
		queued = job.nextClaim
	}
}

// runAndReleaseJob returns an error only if the worker must stop. It then also releases the next claim, which the
// client would otherwise renew for ever, and so it does after a panic or runtime.Goexit in runJob.
// maxRunTime is the longest runTime of the worker's earlier jobs.
func runAndReleaseJob(
	ctx context.Context, job *Job, maxRunTime time.Duration, runJob func(*Job) error,
) (runTime time.Duration, err error) {
	isContinuing := false
	defer func() {
		// After an error, a release continues in the background.
		_ = job.Release()
		if !isContinuing && job.nextClaim != nil {
			_ = job.nextClaim.Unlock()
		}
	}()
	job.workerCtx = ctx
	startTime := readClock()
	isStartedInTime := ctx.Err() == nil
	err = runJob(job)
	runTime = readClock() - startTime
	rejection := job.rejection.Load()
	isTimedOut := isStartedInTime && errors.Is(ctx.Err(), context.DeadlineExceeded) && runTime >= maxRunTime
	if rejection != nil || ctx.Err() != nil && job.ctx.Err() == nil && !isTimedOut {
		job.isUnused.Store(true)
	}
	switch {
	case rejection != nil:
		return runTime, *rejection
	case IsWorkerRejection(err):
		// The item's content may have caused the handler's request, so the attempt counts.
		return runTime, err
	}
	isContinuing = true
	return runTime, nil
}

// isShutdown reports whether the context of a completion has ended with cause only because Work is stopping.
// If Work runs under a lock that has ended, the handler must not write any more.
func (j *Job) isShutdown(cause error) bool {
	if j.workerCtx == nil || j.workerCtx.Err() == nil {
		return false
	}
	return !slices.ContainsFunc(lockEndCauses, func(lockCause error) bool { return errors.Is(cause, lockCause) })
}
