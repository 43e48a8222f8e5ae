package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/storage/objectstore"
)

const (
	// retryInterval is the pause after each endpoint has failed once.
	retryInterval = 100 * time.Millisecond
	// failureLogInterval limits the log lines of a lasting failure.
	failureLogInterval = 5 * time.Second
)

// ArchiverOptions configures an Archiver.
type ArchiverOptions struct {
	Store     objectstore.Store
	Endpoints []string
	// Connect returns an authenticated connection to one endpoint, whose calls fail at once if it is down.
	Connect func(ctx context.Context, endpoint string) (*grpc.ClientConn, error)
	// Timeout is the silence of a replica after which the log continues from another.
	Timeout      time.Duration
	BaseInterval time.Duration
	// Retention is the age up to which every state stays restorable.
	Retention time.Duration
	Logger    *slog.Logger
}

// Archiver copies the log and the bases of a cluster to an archive. It keeps no state of its own.
type Archiver struct {
	options ArchiverOptions
	// archive is set, and logStarted is closed, once a replica has continued the archived log.
	archive    *Archive
	logStarted chan struct{}
	markStart  func()
	// minBaseIndex is that of the last segment, and newestBase is nil until one is known.
	minBaseIndex atomic.Uint64
	newestBase   atomic.Pointer[Base]
	// nextListingTime is monotonic, and belongs to archiveBases.
	nextListingTime time.Duration
	metrics         archiverMetrics
}

// NewArchiver returns an Archiver that has not started.
func NewArchiver(options ArchiverOptions) *Archiver {
	a := &Archiver{options: options, logStarted: make(chan struct{})}
	a.markStart = sync.OnceFunc(func() { close(a.logStarted) })
	a.metrics.currentTime.Store(new(clock.ReadWallTime()))
	return a
}

// Run archives until ctx ends. It returns early only with an error that no retry can resolve.
func (a *Archiver) Run(ctx context.Context) (err error) {
	if a.archive, err = Open(ctx, a.options.Store); err != nil && !errors.Is(err, ErrNoArchive) {
		return fmt.Errorf("open the archive: %w", err)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return a.archiveLog(ctx) })
	tasks.Go(func() error { return a.archiveBases(ctx) })
	return tasks.Wait()
}

// hasUsableBase reports whether a restore can reach the end of the archived log.
func (a *Archiver) hasUsableBase() bool {
	base := a.newestBase.Load()
	return base != nil && base.Index >= a.minBaseIndex.Load()
}

// endpointRotation selects the endpoint of each attempt, and reports the failures.
type endpointRotation struct {
	*Archiver
	activity      string
	endpointIndex int
	logLimiter    rate.Sometimes
	// failureCount counts the attempts since the last success, and refusal is the latest of their errors that no retry resolves.
	failureCount int
	refusal      error
}

// newRotation starts at random, so that several archivers do not all load one replica.
func (a *Archiver) newRotation(activity string) *endpointRotation {
	return &endpointRotation{
		Archiver: a, activity: activity, endpointIndex: rand.IntN(len(a.options.Endpoints)),
		logLimiter: rate.Sometimes{First: len(a.options.Endpoints), Interval: failureLogInterval},
	}
}

func (r *endpointRotation) getEndpoint() string { return r.options.Endpoints[r.endpointIndex] }

func (r *endpointRotation) recordSuccess() {
	r.failureCount = 0
	r.refusal = nil
}

// hasTriedAll reports whether each endpoint has failed since the last success.
func (r *endpointRotation) hasTriedAll() bool { return r.failureCount >= len(r.options.Endpoints) }

// handleFailure selects the next endpoint, or returns a permanent error.
// One endpoint may lead to another cluster, so a refusal is permanent only if no other endpoint works.
func (r *endpointRotation) handleFailure(err error) error {
	if errors.Is(err, errUnconditionalStore) || errors.Is(err, errArchiveReplaced) {
		return err
	}
	switch status.Code(err) {
	case codes.FailedPrecondition, codes.PermissionDenied, codes.InvalidArgument:
		r.refusal = fmt.Errorf("%s from %s: %w", r.activity, r.getEndpoint(), err)
	default:
	}
	r.failureCount++
	if r.refusal != nil && r.hasTriedAll() {
		return r.refusal
	}
	r.metrics.failureCount.Add(1)
	r.logLimiter.Do(func() { r.options.Logger.Warn("cannot "+r.activity, "endpoint", r.getEndpoint(), "error", err) })
	r.endpointIndex = (r.endpointIndex + 1) % len(r.options.Endpoints)
	return nil
}

// silenceTimer cancels a context when the peer of a stream has sent nothing for timeout.
type silenceTimer struct {
	timer   *time.Timer
	timeout time.Duration
	ctx     context.Context
	cancel  context.CancelCauseFunc
}

func startSilenceTimer(ctx context.Context, timeout time.Duration) *silenceTimer {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress within %v", timeout)) })
	return &silenceTimer{timer: timer, timeout: timeout, ctx: ctx, cancel: cancel}
}

func (s *silenceTimer) restartTimer() { s.timer.Reset(s.timeout) }

// finishStream cancels the context. It returns the timeout if that has caused err, and otherwise err.
func (s *silenceTimer) finishStream(err error) error {
	s.timer.Stop()
	s.cancel(err)
	if err == nil {
		return nil
	}
	return context.Cause(s.ctx)
}
