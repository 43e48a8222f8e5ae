package watch

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// LowLatencyMetadataKey with the value "true" exempts a stream from the pacing of rounds.
const LowLatencyMetadataKey = "quorate-low-latency"

// Defaults of Options.
const (
	DefaultStallTimeout     = 30 * time.Second
	DefaultProgressInterval = 10 * time.Second
)

// Options configures a Hub. A zero field selects its default.
type Options struct {
	// StallTimeout is the delay at which a watcher is cut off, whether or not its stream accepts data.
	StallTimeout time.Duration
	// ProgressInterval is the period of notices for idle watchers with progress_notify.
	ProgressInterval time.Duration
	// Budget is charged for the events that the Hub holds for its streams, and for its cache.
	Budget    *budget.Budget
	Limits    Limits
	Scheduler Scheduler
	Logger    *slog.Logger
	// ForwardsSubscriptions means that the Backend authorizes nothing itself, so the requests of feeds are cheap.
	ForwardsSubscriptions bool
}

// SetDefaults replaces the zero fields.
func (o *Options) SetDefaults() {
	o.StallTimeout = cmp.Or(o.StallTimeout, DefaultStallTimeout)
	o.ProgressInterval = cmp.Or(o.ProgressInterval, DefaultProgressInterval)
	o.Budget = cmp.Or(o.Budget, budget.New(budget.DefaultLimitBytes))
	o.Limits = cmp.Or(o.Limits, GetDefaultLimits(o.Budget.GetLimitBytes()))
	o.Scheduler = cmp.Or[Scheduler](o.Scheduler, PollerScheduler{})
	o.Logger = cmp.Or(o.Logger, slog.Default())
}

// Hub serves Watch streams and feeds. It has no goroutine, and is safe for concurrent use.
type Hub struct {
	backend   Backend
	options   Options
	limiter   watchLimiter
	isStopped atomic.Bool
	// changeCount counts the calls of NotifyChange.
	changeCount atomic.Uint64
	// grantCount counts the calls of NotifyGrant.
	grantCount atomic.Uint64
	// hasMixedEncodings is set for good by NotifyMissingStates.
	hasMixedEncodings atomic.Bool

	// storePages is shared by the readers of OpenStoreReader.
	storePages *PageCache
	// oversizedPool limits the oversized pages of all shards; see holdTransferPage.
	oversizedPool *budget.Budget

	// shards is copied on write, under shardMutex.
	shards     atomic.Pointer[[]*shard]
	shardMutex sync.Mutex
}

// NewHub returns a Hub without streams.
func NewHub(backend Backend, options Options) *Hub {
	options.SetDefaults()
	h := &Hub{backend: backend, options: options}
	h.limiter.limits, h.limiter.countByConnection = &h.options.Limits, map[uint64]int{}
	h.storePages = NewPageCache(options.Limits.HeldBytes, &h.options)
	h.oversizedPool = budget.New(oversizedPoolFactor * options.Limits.HeldBytes)
	h.shards.Store(&[]*shard{})
	return h
}

// Register serves the Watch method and the feed method.
func (h *Hub) Register(router *rpc.Router) {
	router.HandleStream(pb.Watch_Watch_FullMethodName, h.AcceptWatchStream)
	router.HandleStream(wire.FeedMethod, h.AcceptFeed)
}

// NotifyChange reports a new revision, compaction or permission version. flushQueue is the caller's, or nil.
// Its cost does not depend on the watchers, and it wakes no shard that is pacing its rounds.
func (h *Hub) NotifyChange(flushQueue *rpc.FlushQueue) {
	h.changeCount.Add(1)
	for _, s := range *h.shards.Load() {
		if s.isListening.Load() && s.isListening.Swap(false) {
			s.postTask(flushQueue, nil)
		}
	}
}

// CheckAvailability ends the streams for which Backend.CheckAvailability returns an error.
func (h *Hub) CheckAvailability() {
	for _, s := range *h.shards.Load() {
		s.postTask(nil, func() {
			for _, open := range slices.Backward(s.streams) {
				open.checkAvailability()
			}
		})
	}
}

// HandOverStreams ends the watch streams that isSelected selects with Unavailable. A progress
// notice comes first, so that their idle watches do not resume at a compacted revision.
func (h *Hub) HandOverStreams(isSelected func(rpc.CallInfo) bool) {
	for _, s := range *h.shards.Load() {
		s.postTask(nil, func() {
			for _, open := range slices.Clone(s.streams) {
				if open.feed == nil && isSelected(open.transport) {
					open.handOverStream()
				}
			}
		})
	}
}

// Stop ends all streams with Unavailable, and refuses new ones.
func (h *Hub) Stop() {
	h.isStopped.Store(true)
	h.CheckAvailability()
}

func (s *stream) checkAvailability() {
	if h := s.shard.hub; h.isStopped.Load() {
		s.finishStream(rpctypes.ErrGRPCStopped)
	} else if err := h.backend.CheckAvailability(s.transport); err != nil {
		outage, isOutage := errors.AsType[OutageError](err)
		if isOutage {
			observer, canObserve := s.transport.(rpc.OutageObserver)
			if err = outage.Cause; canObserve && len(s.watchers) > 0 && !rpc.RequiresLeader(s.transport) && observer.ReportOutage(s.shard.flushQueue, err) {
				return
			}
		}
		if isOutage || errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			s.finishAfterResponse(err)
		} else {
			s.finishStream(err)
		}
	}
}

// findShard creates the shard on first use.
func (h *Hub) findShard(executor Executor, isPaced bool) *shard {
	h.shardMutex.Lock()
	defer h.shardMutex.Unlock()
	shards := *h.shards.Load()
	for _, s := range shards {
		if s.executor == executor && s.isPaced == isPaced {
			return s
		}
	}
	created := &shard{hub: h, limits: &h.options.Limits, executor: executor, isPaced: isPaced, oversizedPages: map[*Page]int{}}
	shards = append(slices.Clone(shards), created)
	h.shards.Store(&shards)
	return created
}

// reserveFeedShard returns the shard for a feed that arrived on the executor of local. Each shard with a feed
// scans all events, so a few feeds share one. More would delay each other's subscriptions and fetches.
func (h *Hub) reserveFeedShard(local *shard) *shard {
	const minFeedsPerShard = 4
	h.shardMutex.Lock()
	defer h.shardMutex.Unlock()
	selected := local
	for _, s := range *h.shards.Load() {
		if count := s.feedCount.Load(); local.statistics.streamCount.Load() == 0 && s.isPaced == local.isPaced && count > selected.feedCount.Load() && count < minFeedsPerShard {
			selected = s
		}
	}
	selected.feedCount.Add(1)
	return selected
}
