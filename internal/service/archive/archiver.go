package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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
	// minGapDelay and maxGapDelay bound the search for a replica that has the next entry.
	minGapDelay = time.Second
	maxGapDelay = 10 * time.Second
	// finalWriteTimeout bounds the writes of an archiver that is being stopped.
	finalWriteTimeout = 10 * time.Second
	// failureLogInterval limits the log lines of a lasting failure.
	failureLogInterval = 5 * time.Second
)

// ArchiverOptions configures an Archiver.
type ArchiverOptions struct {
	Store     objectstore.Store
	Endpoints []string
	// Connect returns an authenticated connection to one endpoint, whose calls fail at once if it is down.
	// It calls observeBytes with the size of each read from the network.
	Connect func(ctx context.Context, endpoint string, observeBytes func(byteCount int)) (*grpc.ClientConn, error)
	// HasPassword means that Connect logs in whenever auth is enabled.
	HasPassword bool
	// ReadWallTime is the clock of this machine.
	ReadWallTime func() time.Time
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
	// archive is set before opened is closed. logStarted is closed once a replica has continued the archived log.
	archive            *Archive
	opened, logStarted chan struct{}
	markStart          func()
	labelClock         *labelClock
	timeline           timeline
	// logEnd is nil until the first flush. headRequests has room for one request.
	logEnd       atomic.Pointer[logEnd]
	headRequests chan struct{}
	// minBaseIndex is that of the last segment, lostIndex is at or above the latest entry that the store has lost,
	// and newestBase is nil until one is known.
	minBaseIndex, lostIndex atomic.Uint64
	newestBase              atomic.Pointer[Base]
	// lastSegment is the tail of the logWriter.
	lastSegment atomic.Pointer[segment]
	// hasOverlap asks the logWriter to continue from the last segment of the archive, which may be of another chain.
	hasOverlap atomic.Bool
	metrics    archiverMetrics
}

// NewArchiver returns an Archiver that has not started.
func NewArchiver(options ArchiverOptions) *Archiver {
	a := &Archiver{options: options, opened: make(chan struct{}), logStarted: make(chan struct{}), headRequests: make(chan struct{}, 1)}
	a.markStart = sync.OnceFunc(func() { close(a.logStarted) })
	return a
}

// Run archives until ctx ends. It returns early only with an error that no retry can resolve.
func (a *Archiver) Run(ctx context.Context) (err error) {
	var head Head
	switch a.archive, err = Open(ctx, a.options.Store); {
	case err == nil:
		close(a.opened)
		// Without a head, this archiver has no evidence of an earlier time.
		head, _ = a.archive.ReadHead(ctx)
	case !errors.Is(err, ErrNoArchive):
		return fmt.Errorf("open the archive: %w", err)
	}
	a.labelClock = newLabelClock(a.options.ReadWallTime, head.CurrentTime, a.options.Logger)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return a.archiveLog(ctx) })
	tasks.Go(func() error { return a.archiveBases(ctx) })
	select {
	case <-a.opened:
	case <-ctx.Done():
		return tasks.Wait()
	}
	var others sync.WaitGroup
	heads := &headWriter{Archiver: a}
	others.Go(func() { heads.writeHeads(ctx) })
	others.Go(func() { a.maintainArchive(ctx, head.CurrentTime) })
	for _, endpoint := range a.listDistinctEndpoints() {
		others.Go(func() { a.probeEndpoint(ctx, endpoint) })
	}
	err = tasks.Wait()
	others.Wait()
	if err == nil {
		heads.writeFinalHead(ctx)
	}
	return err
}

// newWriteContext returns a context that ends finalWriteTimeout after ctx. A canceled write could take effect after the next.
func newWriteContext(ctx context.Context) (context.Context, context.CancelFunc) {
	writeCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stopWatching := context.AfterFunc(ctx, func() { time.AfterFunc(finalWriteTimeout, cancel) })
	return writeCtx, func() {
		stopWatching()
		cancel()
	}
}

func (a *Archiver) listDistinctEndpoints() []string {
	return slices.Compact(slices.Sorted(slices.Values(a.options.Endpoints)))
}

// hasUsableBase reports whether a restore can reach the end of the archived log.
func (a *Archiver) hasUsableBase() bool {
	base := a.newestBase.Load()
	return base != nil && base.Index >= max(a.minBaseIndex.Load(), a.lostIndex.Load())
}

// replicaError marks the failure of an endpoint. Every other error is the store's, and says nothing about a replica.
type replicaError struct {
	error
}

func (e replicaError) Unwrap() error { return e.error }

// endpointRotation selects the endpoint of each attempt, and reports the failures.
type endpointRotation struct {
	*Archiver
	activity      string
	endpointIndex int
	logLimiter    rate.Sometimes
	// failureCodes has the latest error of each endpoint that has failed since the last success or error of the store.
	// failureTime is that of the first, and refusal is the latest of their errors that no retry resolves.
	failureCodes map[int]codes.Code
	failureTime  time.Duration
	refusal      error
}

// newRotation starts at random, so that several archivers do not all load one replica.
func (a *Archiver) newRotation(activity string) *endpointRotation {
	return &endpointRotation{
		Archiver: a, activity: activity, endpointIndex: rand.IntN(len(a.options.Endpoints)),
		failureCodes: map[int]codes.Code{},
		logLimiter:   rate.Sometimes{First: len(a.options.Endpoints), Interval: failureLogInterval},
	}
}

func (r *endpointRotation) getEndpoint() string { return r.options.Endpoints[r.endpointIndex] }

func (r *endpointRotation) recordSuccess() {
	clear(r.failureCodes)
	r.refusal = nil
}

// hasTriedAll reports whether each endpoint has failed since the last success.
func (r *endpointRotation) hasTriedAll() bool { return len(r.failureCodes) == len(r.options.Endpoints) }

// isEntryLost reports whether each endpoint has failed, and at least one because it lacks the next entry.
// The attempts last a while, because an endpoint may be a load balancer, and a replica that is down may be restarting.
func (r *endpointRotation) isEntryLost() bool {
	lackingCount := 0
	for _, code := range r.failureCodes {
		if code == codes.OutOfRange {
			lackingCount++
		}
	}
	delay := maxGapDelay
	if lackingCount == len(r.options.Endpoints) {
		delay = minGapDelay
	}
	return lackingCount > 0 && r.hasTriedAll() && clock.ReadMonotonic()-r.failureTime >= delay
}

// handleFailure selects the next endpoint, or returns a permanent error.
// One endpoint may lead to another cluster, so a refusal is permanent only if no other endpoint works.
func (r *endpointRotation) handleFailure(err error) error {
	if errors.Is(err, errUnconditionalStore) || errors.Is(err, errArchiveReplaced) {
		return err
	}
	r.metrics.failureCount.Add(1)
	if _, isOfReplica := errors.AsType[replicaError](err); !isOfReplica {
		// What the replicas answered before may be outdated when the store works again.
		r.recordSuccess()
		r.logLimiter.Do(func() { r.options.Logger.Warn("cannot "+r.activity, "error", err) })
		return nil
	}
	if len(r.failureCodes) == 0 {
		r.failureTime = clock.ReadMonotonic()
	}
	r.failureCodes[r.endpointIndex] = status.Code(err)
	if isRefusal(err) && (!r.options.HasPassword || !isOutdatedLogin(err)) {
		r.refusal = fmt.Errorf("%s from %s: %w", r.activity, r.getEndpoint(), err)
	}
	if r.refusal != nil && r.hasTriedAll() {
		return r.refusal
	}
	r.logLimiter.Do(func() { r.options.Logger.Warn("cannot "+r.activity, "endpoint", r.getEndpoint(), "error", err) })
	r.endpointIndex = (r.endpointIndex + 1) % len(r.options.Endpoints)
	return nil
}

func isRefusal(err error) bool {
	return slices.Contains([]codes.Code{codes.FailedPrecondition, codes.PermissionDenied, codes.InvalidArgument}, status.Code(err))
}

// isOutdatedLogin reports whether err can mean that the auth settings have changed since a connection's login.
func isOutdatedLogin(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCUserEmpty) || errors.Is(err, rpctypes.ErrGRPCAuthOldRevision)
}

// minProgressBytes exceeds the pings of a replica that sends no data.
const minProgressBytes = 256

// connectWithTimer returns a connection on which the bytes of an incomplete message count as progress.
func (a *Archiver) connectWithTimer(ctx context.Context, endpoint string, timer *clock.ProgressTimer) (*grpc.ClientConn, error) {
	var receivedBytes atomic.Int64
	return a.options.Connect(ctx, endpoint, func(byteCount int) {
		if receivedBytes.Add(int64(byteCount)) >= minProgressBytes {
			receivedBytes.Store(0)
			timer.RecordProgress()
		}
	})
}
