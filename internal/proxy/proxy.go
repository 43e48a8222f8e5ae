// Package proxy is the per-host tier between workers and replicas. It serves the
// same API over one upstream connection, fans each upstream watch out to all local
// watchers of its range, batches renewals, and fails over between replicas.
// It keeps no durable state and never answers a read itself.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// Defaults of Options.
const (
	DefaultHistoryBytes      = 4 << 20
	DefaultRebalanceInterval = 10 * time.Second
)

const (
	// taskInterval is the period of upstream progress requests, and of retries of failed upstream streams.
	taskInterval = time.Second
	// intervalPerWatcher limits one range to 1,000 local sends a second, about 1% of a core.
	intervalPerWatcher = time.Millisecond
	maxSendInterval    = 50 * time.Millisecond
)

// Options configures a Proxy. A zero field, except Endpoints, selects its default.
type Options struct {
	// Endpoints lists the replicas in order of preference. Proxies spread evenly if each has its own random order.
	Endpoints []string
	// BuildTLSConfig returns the configuration for one connection. The default is plaintext.
	BuildTLSConfig func(endpoint string) *tls.Config
	// DisablesCompression saves the proxy the decompression of events. It is off because the replicas then send
	// several times the bytes. Turn it on for incompressible values. See journal/proxy-fan-out.md.
	DisablesCompression bool
	// HistoryBytes of recent events are kept for watchers that lag or resume. Older ones are fetched again.
	HistoryBytes int
	// RebalanceInterval is the mean time between attempts to return to a more preferred replica.
	RebalanceInterval time.Duration
	// StallTimeout and ProgressInterval are those of watch.Options.
	StallTimeout, ProgressInterval time.Duration
	Logger                         *slog.Logger
}

// Proxy forwards the calls of a Router to a cluster.
type Proxy struct {
	options         Options
	upstream        upstream
	methods         methodCache
	calls           callBudget
	hub             *watch.Hub
	watches         *watchService
	renewals        *renewalService
	connectionCount atomic.Uint64
	refusalCount    atomic.Uint64
}

// New returns a Proxy that handles every method of router. Calls make progress while Run is running.
func New(router *rpc.Router, options Options) *Proxy {
	options.HistoryBytes = cmp.Or(options.HistoryBytes, DefaultHistoryBytes)
	options.RebalanceInterval = cmp.Or(options.RebalanceInterval, DefaultRebalanceInterval)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	p := &Proxy{options: options}
	p.upstream.header.Store(&wire.Header{})
	p.upstream.lastProbeTime.Store(int64(clock.ReadMonotonic()))
	p.renewals = &renewalService{proxy: p, renewers: map[identity]*renewer{}}
	p.watches = &watchService{
		proxy:         p,
		subscriptions: map[identity]*subscription{},
		history:       historyBudget{maxBytes: options.HistoryBytes},
		backfills:     backfillPool{proxy: p, waitingSources: map[*rangeSource]struct{}{}},
	}
	p.hub = watch.NewHub(p.watches, watch.Options{
		StallTimeout:       options.StallTimeout,
		ProgressInterval:   options.ProgressInterval,
		IntervalPerWatcher: intervalPerWatcher,
		MaxInterval:        maxSendInterval,
		SharesProcessor:    true,
		CheckInterval:      taskInterval,
		Logger:             options.Logger,
	})
	for path, isRead := range isReadByMethod {
		router.HandleUnary(path, p.newUnaryHandler(path, isRead))
	}
	router.HandleStream(pb.Watch_Watch_FullMethodName, p.hub.AcceptStream)
	router.HandleStream(pb.Lease_LeaseKeepAlive_FullMethodName, p.renewals.acceptStream)
	router.HandleUnknown(p.newRelayHandler)
	return p
}

// Run keeps the upstream connection and serves watches until ctx ends.
func (p *Proxy) Run(ctx context.Context) {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	waitGroup.Go(func() { p.hub.Run(ctx) })
	waitGroup.Go(func() { (&linkKeeper{Proxy: p}).maintainLink(ctx) })
	ticker := time.NewTicker(taskInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			p.hub.Post(p.watches.runPeriodicTasks)
			p.renewals.retryRenewals()
		case <-ctx.Done():
			return
		}
	}
}

// CheckReady returns nil if a read barrier succeeds on the current replica.
func (p *Proxy) CheckReady(ctx context.Context) error {
	l := p.upstream.acquireLink()
	if l == nil {
		return errNoReplica
	}
	defer l.releaseReference()
	return p.upstream.probeReplica(ctx, l)
}

func (p *Proxy) checkAvailability(requiresLeader bool) error {
	if p.upstream.isAvailable() {
		return nil
	}
	return getUnavailableError(requiresLeader)
}

// getUnavailableError uses "no leader" only on request, because etcd's Go client does not resume watches after it.
func getUnavailableError(requiresLeader bool) error {
	if requiresLeader {
		return rpctypes.ErrGRPCNoLeader
	}
	return errNoReplica
}
