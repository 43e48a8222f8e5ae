package watch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
	"quorate/internal/transport/wire"
)

// LowLatencyMetadataKey with the value "true" exempts a stream from Options.FlushDelay.
const LowLatencyMetadataKey = "quorate-low-latency"

// Defaults of Options.
const (
	DefaultStallTimeout         = 30 * time.Second
	DefaultProgressInterval     = 10 * time.Second
	DefaultMaxWatchersPerStream = 1 << 16
	DefaultCheckInterval        = 250 * time.Millisecond
)

const (
	// catchUpSlice is the time spent on lagging watchers before live ones are served again.
	catchUpSlice = 500 * time.Microsecond
	// loadedRoundInterval spaces rounds while flushes are deferred anyway, which saves wake-ups.
	loadedRoundInterval = time.Millisecond
)

// errPermissionsChanged is retried by clients: each watch is then authorized again, and only the forbidden ones fail.
var errPermissionsChanged = status.Error(codes.Unavailable, "quorate: permissions changed; create the watches again")

// Options configures a Hub. The zero value is valid.
type Options struct {
	// StallTimeout is how long a stream may accept nothing before the watchers that wait for it are cut off.
	StallTimeout time.Duration
	// ProgressInterval is the period of notices for idle watchers with progress_notify.
	ProgressInterval     time.Duration
	MaxWatchersPerStream int
	// IntervalPerWatcher, times a group's watcher count, is the least time between two sends of the group.
	// MaxInterval bounds that time, and so the delay of a busy group's events.
	IntervalPerWatcher, MaxInterval time.Duration
	// SweepTimePerWatcher, times a group's watcher count, is the time over which one send is spread, up to MaxInterval.
	SweepTimePerWatcher time.Duration
	// SharesProcessor makes long rounds yield to other goroutines. With idle processors a yield only wakes a thread.
	SharesProcessor bool
	// CheckInterval is the period of availability and stall checks.
	CheckInterval time.Duration
	// FlushDelay is how long a small response may wait for another write on its connection, under load only.
	FlushDelay time.Duration
	Logger     *slog.Logger
}

// Statistics holds a Hub's gauges and counters.
type Statistics struct {
	StreamCount, WatcherCount int64
	// EventCount counts each delivery of an event to a watcher.
	EventCount, ResponseCount uint64
	// CompactedCount and ResyncCount count the watchers that were cut off.
	CompactedCount, ResyncCount uint64
}

// Hub serves Watch streams. Run must be running for any stream to make progress.
type Hub struct {
	backend Backend
	options Options

	inboxMutex sync.Mutex
	// inbox is bounded by its producers: maxQueuedRequestBytes for each stream.
	inbox     []func()
	isStopped bool
	wakeup    chan struct{}

	statistics struct {
		streamCount, watcherCount                              atomic.Int64
		eventCount, responseCount, compactedCount, resyncCount atomic.Uint64
	}

	// The remaining fields belong to the goroutine of Run.

	now               time.Duration
	header            wire.Header
	permissionVersion uint64
	nextTickTime      time.Duration
	nextNoticeTime    time.Duration

	feeds map[Source]*feed
	// activeFeeds may have unread events or lagging cohorts.
	activeFeeds           map[*feed]struct{}
	streams               map[*stream]struct{}
	blockedStreams        map[*stream]struct{}
	progressStreams       map[*stream]struct{}
	notifiedWatchers      map[*watcher]struct{}
	lowLatencyStreamCount int
	// heldGroups are the live groups with pending events.
	heldGroups []*group

	scanner scanner
	payload payloadCache
	parts   [2][]byte
	writer  socketWriter
}

// NewHub returns a Hub without streams.
func NewHub(backend Backend, options Options) *Hub {
	options.StallTimeout = cmp.Or(options.StallTimeout, DefaultStallTimeout)
	options.ProgressInterval = cmp.Or(options.ProgressInterval, DefaultProgressInterval)
	options.MaxWatchersPerStream = cmp.Or(options.MaxWatchersPerStream, DefaultMaxWatchersPerStream)
	options.CheckInterval = cmp.Or(options.CheckInterval, DefaultCheckInterval)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	h := &Hub{
		backend:          backend,
		options:          options,
		wakeup:           make(chan struct{}, 1),
		feeds:            map[Source]*feed{},
		activeFeeds:      map[*feed]struct{}{},
		streams:          map[*stream]struct{}{},
		blockedStreams:   map[*stream]struct{}{},
		progressStreams:  map[*stream]struct{}{},
		notifiedWatchers: map[*watcher]struct{}{},
		writer:           socketWriter{flushDelay: options.FlushDelay, shouldYield: options.SharesProcessor},
	}
	h.scanner.visit, h.scanner.filter = h.scanner.visitEvent, h.scanner.isRangeWatched
	return h
}

// GetStatistics is safe for concurrent use.
func (h *Hub) GetStatistics() Statistics {
	s := &h.statistics
	return Statistics{
		StreamCount: s.streamCount.Load(), WatcherCount: s.watcherCount.Load(),
		EventCount: s.eventCount.Load(), ResponseCount: s.responseCount.Load(),
		CompactedCount: s.compactedCount.Load(), ResyncCount: s.resyncCount.Load(),
	}
}

// Post runs task on the Hub's goroutine, after the tasks posted earlier.
// It never blocks, and returns false if the Hub has stopped.
func (h *Hub) Post(task func()) bool {
	h.inboxMutex.Lock()
	isAccepted, wasEmpty := !h.isStopped, len(h.inbox) == 0
	if isAccepted {
		h.inbox = append(h.inbox, task)
	}
	h.inboxMutex.Unlock()
	if wasEmpty {
		select {
		case h.wakeup <- struct{}{}:
		default:
		}
	}
	return isAccepted
}

// AdvanceSource reports that source has grown or has loaded older events. It must run on the Hub's goroutine.
func (h *Hub) AdvanceSource(source Source) {
	f := h.feeds[source]
	if f == nil {
		return
	}
	h.advanceLiveCohort(f)
	for _, c := range f.lagging {
		c.isLoading = false
	}
	if len(f.lagging) > 0 {
		h.activeFeeds[f] = struct{}{}
	}
}

// EndSource cuts off every watcher of source with reason, after the events that it can accept at once.
// compactRevision is 0 unless the history was compacted. It must run on the Hub's goroutine.
func (h *Hub) EndSource(source Source, compactRevision int64, reason string) {
	f := h.feeds[source]
	if f == nil {
		return
	}
	h.advanceLiveCohort(f)
	for s := range h.streams {
		for _, w := range s.watchers {
			if w.feed == f {
				h.sendPendingEvents(w)
				h.statistics.resyncCount.Add(1)
				h.cutOffWatcher(w, max(compactRevision, w.getCursor()), reason)
			}
		}
	}
}

// EndStreams ends each stream for whose Session getError returns an error. It must run on the Hub's goroutine.
func (h *Hub) EndStreams(getError func(Session) error) {
	for s := range h.streams {
		if err := getError(s.session); err != nil {
			h.finishStream(s, err)
		}
	}
}

// Run serves streams until ctx ends, and then ends them with Unavailable.
func (h *Hub) Run(ctx context.Context) {
	timer := time.NewTimer(math.MaxInt64)
	defer timer.Stop()
	var loop eventloop.Loop
	var pacer eventloop.Pacer
	var tasks []func()
	for isStopped := false; !isStopped; {
		h.inboxMutex.Lock()
		isStopped = ctx.Err() != nil
		tasks, h.inbox, h.isStopped = h.inbox, tasks[:0], isStopped
		h.inboxMutex.Unlock()
		wakeTime := h.runRound(clock.ReadMonotonic(), tasks)
		clear(tasks)
		loop.YieldIfDue(h.now)
		switch {
		case len(h.activeFeeds) > 0:
			h.writer.yieldProcessor()
		case len(h.writer.deferred) > 0 && h.lowLatencyStreamCount == 0:
			pacer.Sleep(loadedRoundInterval)
		default:
			timer.Reset(wakeTime - clock.ReadMonotonic())
			select {
			case <-h.wakeup:
			case <-timer.C:
			case <-ctx.Done():
			}
		}
	}
	h.EndStreams(func(Session) error { return rpctypes.ErrGRPCStopped })
	h.writer.flushBatches(math.MaxInt64)
}

// runRound runs tasks, serves live watchers, does a slice of catch-up and flushes. It returns when the next round is due.
func (h *Hub) runRound(now time.Duration, tasks []func()) (wakeTime time.Duration) {
	h.now, h.header = now, h.backend.GetHeader()
	for _, task := range tasks {
		task()
	}
	h.advanceActiveFeeds()
	nextSendTime := h.sendHeldGroups()
	for s := range h.progressStreams {
		if h.answerProgress(s) {
			delete(h.progressStreams, s)
		}
	}
	if now >= h.nextTickTime {
		h.runPeriodicChecks()
	}
	nextFlushTime := h.writer.flushBatches(now)
	if wakeTime = h.nextTickTime; len(h.streams) == 0 {
		wakeTime = now + time.Hour
	}
	return min(wakeTime, cmp.Or(nextSendTime, wakeTime), cmp.Or(nextFlushTime, wakeTime))
}

func (h *Hub) advanceActiveFeeds() {
	if len(h.activeFeeds) == 0 {
		return
	}
	deadline := clock.ReadMonotonic() + catchUpSlice
	for f := range h.activeFeeds {
		h.advanceLiveCohort(f)
		canContinue := h.advanceLaggingCohort(f)
		for canContinue && clock.ReadMonotonic() < deadline {
			canContinue = h.advanceLaggingCohort(f)
		}
		if f.watcherCount == 0 || (!canContinue && f.getRevision() >= f.source.GetRevision()) {
			delete(h.activeFeeds, f)
		}
	}
}

func (h *Hub) runPeriodicChecks() {
	h.nextTickTime = h.now + min(h.options.CheckInterval, h.options.StallTimeout/4, h.options.ProgressInterval/2)
	if !h.backend.IsAvailable() {
		h.EndStreams(Session.CheckAvailability)
	}
	h.checkPermissions()
	for s := range h.blockedStreams {
		if h.now-s.blockTime >= h.options.StallTimeout {
			h.cutOffStalledStream(s)
		}
	}
	if h.now >= h.nextNoticeTime {
		if h.nextNoticeTime != 0 {
			h.sendProgressNotices()
		}
		h.nextNoticeTime = h.now + h.options.ProgressInterval
	}
}

func (h *Hub) cutOffStalledStream(s *stream) {
	delete(h.blockedStreams, s)
	if len(s.blockedWatchers) == 0 {
		return
	}
	h.options.Logger.Warn("cutting off stalled watchers", "connection", s.transport.GetConnectionID(), "watchers", len(s.blockedWatchers))
	reason := fmt.Sprintf("quorate: resync required: the watch stream accepted nothing for %v", h.options.StallTimeout)
	for w := range s.blockedWatchers {
		h.statistics.resyncCount.Add(1)
		h.cutOffWatcher(w, w.getCursor(), reason)
	}
}

// checkPermissions ends the streams that have a watcher whose permission was revoked.
func (h *Hub) checkPermissions() {
	version := h.backend.GetPermissionVersion()
	if version == h.permissionVersion {
		return
	}
	h.permissionVersion = version
	for s := range h.streams {
		for _, w := range s.watchers {
			if s.session.Authorize([]byte(w.key), []byte(w.end)) != nil {
				h.finishStream(s, errPermissionsChanged)
				break
			}
		}
	}
}
