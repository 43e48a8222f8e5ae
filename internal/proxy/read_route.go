package proxy

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

const (
	// 1.5 × probeInterval + suspicionTimeout + switchDelay bounds the time on a frozen or cut-off upstream.
	probeInterval    = 200 * time.Millisecond
	suspicionTimeout = 300 * time.Millisecond
	// statusInterval is the time between probes while answered requests prove that the upstream works.
	statusInterval = 2 * time.Second
	// switchDelay lets the current upstream answer after another one has. When an election ends, all of
	// them answer at about the same time, and no proxy should move.
	switchDelay    = 100 * time.Millisecond
	sampleInterval = 10 * time.Millisecond
	// brokenConnectionTimeout replaces switchDelay if the other link leads to the same process, which therefore works.
	brokenConnectionTimeout = 2 * time.Second
	// minReconnectDelay is the first delay between searches, and the shortest life of a link.
	minReconnectDelay = 50 * time.Millisecond
	// A route with busyRequestRate requests per second rebalances busyRebalanceFactor times as often.
	busyRequestRate     = 2000
	busyRebalanceFactor = 5
)

// addJitter returns a uniformly distributed duration between 0.5 and 1.5 times mean.
func addJitter(mean time.Duration) time.Duration {
	return mean/2 + rand.N(mean+1)
}

// readRoute carries the reads of one poller to one upstream.
type readRoute struct {
	pollerIndex int
	channel     batchrpc.Channel
	// The times are of clock.ReadMonotonic. progressTime is that of a response that needed a quorum, at
	// most probeInterval/2 before the last one. statusTime is that of the last probe, or 0 if it failed.
	progressTime, statusTime atomic.Int64
	probeTimer               *eventloop.Timer

	mutex sync.Mutex
	link  *link
}

// selectReadRoute returns the route of batch's poller, unless another one is over twice as fast. A replica that
// pauses or lags then delays only the requests that it already has, and no request is duplicated.
func (p *Proxy) selectReadRoute(batch *rpc.Batch) *readRoute {
	const minGain = 2 * time.Millisecond
	selected := p.readRoutes[batch.GetShardIndex()%len(p.readRoutes)]
	if len(p.readRoutes) == 1 {
		return selected
	}
	now := clock.ReadMonotonic()
	ownLatency, isMeasuring := selected.channel.EstimateLatency(now)
	if limit := (ownLatency - minGain) / 2; isMeasuring && limit > 0 {
		for _, route := range p.readRoutes {
			if latency, _ := route.channel.EstimateLatency(now); latency < limit {
				selected, limit = route, latency
			}
		}
	}
	return selected
}

// recordProgress postpones the probe of route, because a response has proved that its upstream has a quorum. route may be nil.
func (p *Proxy) recordProgress(batch *rpc.Batch, route *readRoute) {
	if route == nil {
		return
	}
	now := int64(batch.GetPollTime())
	if now-route.progressTime.Load() < int64(probeInterval/2) {
		return
	}
	route.progressTime.Store(now)
	if p.recordSuccess(); now-route.statusTime.Load() < int64(statusInterval) {
		route.probeTimer.Reset(probeInterval * 3 / 2)
	}
}

// acquireLink returns the current link, which the caller must release, or nil.
func (r *readRoute) acquireLink() *link {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.link.acquireReference()
}

// replaceLink takes over the caller's reference to next, which may be nil.
func (r *readRoute) replaceLink(next *link) {
	r.mutex.Lock()
	previous := r.link
	r.link = next
	r.mutex.Unlock()
	connectChannel(&r.channel, next)
	if previous != nil {
		previous.releaseReference()
	}
}

// connectChannel makes channel use l, or queue its requests if l is nil.
func connectChannel(channel *batchrpc.Channel, l *link) {
	var batch rpc.Batch
	defer batch.Flush()
	if l == nil {
		channel.Disconnect(&batch)
	} else {
		channel.Connect(&batch, l)
	}
}

// connectionManager keeps a readRoute on a working upstream with a low load.
// It connects before it disconnects: a link is given up only for one that works.
type connectionManager struct {
	*Proxy
	route   *readRoute
	current *link
	// candidates receives the result of the search, which cancelSearch ends. Both are nil without a search.
	candidates   chan *link
	cancelSearch context.CancelFunc
	// probe is zero between the probes of current.
	probe pendingProbe
	// isSuspect is set from a failed or late probe until a successful one.
	isSuspect bool
	// readRate is that of the route and writeRate that of the proxy, between the last two rebalancing attempts.
	readRate, writeRate rateMeter
}

// rateMeter measures the requests per second of a Channel.
type rateMeter struct {
	perSecond    float64
	sampleTime   time.Duration
	startedCount uint64
}

func (r *rateMeter) measureRate(channel *batchrpc.Channel) {
	now, startedCount := clock.ReadMonotonic(), channel.GetCounters().Started
	*r = rateMeter{float64(startedCount-r.startedCount) / (now - r.sampleTime).Seconds(), now, startedCount}
}

func (m *connectionManager) maintainLink(ctx context.Context) {
	defer m.stopSearch()
	defer m.route.replaceLink(nil)
	// Routes start in turn, so that each avoids the upstreams of the earlier ones.
	for m.connectionCount.Load() < uint64(m.route.pollerIndex) && ctx.Err() == nil {
		clock.SleepUnlessDone(ctx, sampleInterval)
	}
	for ctx.Err() == nil {
		m.isSuspect = true
		m.startSearch(ctx)
		select {
		case candidate := <-m.candidates:
			m.switchLink(ctx, candidate, nil)
		case <-ctx.Done():
		}
		startTime := clock.ReadMonotonic()
		for m.current != nil && ctx.Err() == nil {
			m.monitorLink(ctx)
		}
		clock.SleepUnlessDone(ctx, startTime+minReconnectDelay-clock.ReadMonotonic())
	}
}

// monitorLink probes the current link until it has been replaced or has closed.
func (m *connectionManager) monitorLink(ctx context.Context) {
	probeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	current, probeTimer := m.current, m.route.probeTimer
	m.probe = pendingProbe{}
	probeTimer.Reset(rand.N(probeInterval))
	suspicionTimer, rebalanceTimer := time.NewTimer(math.MaxInt64), time.NewTimer(m.selectRebalanceDelay())
	for m.current == current {
		select {
		case <-probeTimer.Expirations:
			if m.probe.results == nil {
				suspicionTimer.Reset(suspicionTimeout)
				m.probe = m.startProbe(probeCtx, current)
			}
		case err := <-m.probe.results:
			m.probe = pendingProbe{}
			suspicionTimer.Stop()
			probeTimer.Reset(probeInterval)
			m.route.statusTime.Store(0)
			if m.setSuspect(ctx, err != nil); err == nil {
				m.route.statusTime.Store(int64(clock.ReadMonotonic()))
				m.recordStatus(ctx, m.route, current.status.Load())
			}
		case <-suspicionTimer.C:
			// On a congested network the probe is late although responses arrive. A search would only add load.
			isBusy := m.probe.isBehindBacklog(probeCtx)
			if isBusy {
				m.recordSuccess()
			}
			m.setSuspect(ctx, !isBusy && clock.ReadMonotonic()-time.Duration(m.route.progressTime.Load()) > suspicionTimeout+probeInterval/2)
			suspicionTimer.Reset(suspicionTimeout)
		case <-rebalanceTimer.C:
			m.readRate.measureRate(&m.route.channel)
			m.writeRate.measureRate(&m.writeRoute.channel)
			if rebalanceTimer.Reset(m.selectRebalanceDelay()); m.candidates == nil {
				m.startSearch(ctx)
			}
		case candidate := <-m.candidates:
			m.stopSearch()
			if m.isSuspect {
				if m.probe.results == nil {
					m.probe = m.startProbe(probeCtx, current)
				}
				m.considerFailover(ctx, candidate)
			} else if candidate != nil {
				m.considerRebalancing(ctx, candidate)
			}
		case <-current.conn.Done():
			m.options.Logger.Warn("connection to the replica ended", "endpoint", current.endpoint.address)
			m.current = nil
		case <-ctx.Done():
			return
		}
	}
}

func (m *connectionManager) setSuspect(ctx context.Context, isSuspect bool) {
	if isSuspect == m.isSuspect {
		return
	}
	if m.isSuspect = isSuspect; isSuspect {
		m.startSearch(ctx)
	} else {
		m.stopSearch()
	}
}

// getOwnLoad returns the load that moves with the route. Without a link to the leader, the writes follow the primary route.
func (m *connectionManager) getOwnLoad() float64 {
	load := m.readRate.perSecond + batchrpc.StreamLoad
	if m.writeRoute.usesLink(m.current) {
		load += batchrpc.WriteLoad*m.writeRate.perSecond + batchrpc.StreamLoad
	}
	return load
}

func (m *connectionManager) selectRebalanceDelay() time.Duration {
	if m.readRate.perSecond >= busyRequestRate {
		return addJitter(m.options.RebalanceInterval / busyRebalanceFactor)
	}
	return addJitter(m.options.RebalanceInterval)
}

// considerRebalancing moves only if the candidate, with this route's load and a margin, is still less loaded than the current upstream.
func (m *connectionManager) considerRebalancing(ctx context.Context, candidate *link) {
	const margin = 1.08
	current, other := m.current.status.Load(), candidate.status.Load()
	if other.Tier <= current.Tier && margin*(float64(other.Load)+m.getOwnLoad()) < float64(current.Load) {
		// The former link stays open until its calls have ended.
		m.switchLink(ctx, candidate, nil)
	} else {
		candidate.releaseReference()
	}
}

func (m *connectionManager) considerFailover(ctx context.Context, candidate *link) {
	if m.waitForProbe(ctx, m.current.isSameProcess(candidate)) {
		m.probe.results <- nil
		candidate.releaseReference()
	} else {
		m.switchLink(ctx, candidate, m.current)
	}
}

// waitForProbe reports whether the pending probe succeeds before the upstream has shown that it is frozen, by an idle
// connection, or that it has no quorum, by answering echoes instead. Neither happens however long a backlog takes.
// It counts samples instead of reading a clock, so time in which this process did not run is not charged to the upstream.
func (m *connectionManager) waitForProbe(ctx context.Context, isUpstreamWorking bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	timeout := switchDelay
	if isUpstreamWorking {
		timeout = brokenConnectionTimeout
	}
	sampler, echo := newBacklogSampler(m.current.conn), m.current.startEcho(ctx)
	for idleTime, responsiveTime := time.Duration(0), time.Duration(0); max(idleTime, responsiveTime) < timeout; {
		select {
		case err := <-m.probe.results:
			return err == nil
		case <-ticker.C:
		case <-ctx.Done():
			return false
		}
		// The candidate works, so the waiting calls will be answered.
		m.recordSuccess()
		if idleTime += sampleInterval; sampler.hasBacklog() {
			idleTime = 0
		}
		if echo.Err() != nil {
			responsiveTime, echo = responsiveTime+sampleInterval, m.current.startEcho(ctx)
		}
	}
	return false
}

// switchLink makes next the current link, and abandons failed, which may be nil.
func (m *connectionManager) switchLink(ctx context.Context, next, failed *link) {
	m.stopSearch()
	m.options.Logger.Info("using replica", "endpoint", next.endpoint.address, "poller", m.route.pollerIndex, "previousWasUnresponsive", failed != nil)
	if failed.acquireReference() != nil {
		defer failed.releaseReference()
	}
	if failed != nil {
		defer failed.abandonLink()
	}
	m.current, m.isSuspect = next, false
	m.recordStatus(ctx, m.route, next.status.Load())
	m.route.replaceLink(next)
	m.connectionCount.Add(1)
	if m.route == m.getPrimaryRoute() {
		m.followPrimaryLink()
	}
}

// startSearch looks for another upstream. A search for a suspect link does not end without a result;
// any other samples one endpoint.
func (m *connectionManager) startSearch(ctx context.Context) {
	m.stopSearch()
	ctx, m.cancelSearch = context.WithCancel(ctx)
	m.candidates = make(chan *link)
	search, candidates, current := m.sampleEndpoint, m.candidates, m.current
	if m.isSuspect {
		search = m.findReplacement
	}
	go func() {
		if found := search(ctx, current); found != nil || ctx.Err() == nil {
			deliverLink(ctx, candidates, found)
		}
	}()
}

func (m *connectionManager) stopSearch() {
	if m.cancelSearch != nil {
		m.cancelSearch()
	}
	m.candidates, m.cancelSearch = nil, nil
}

// sampleEndpoint returns a link to a random other endpoint, or nil. It refreshes the status of current, so that the loads are comparable.
func (m *connectionManager) sampleEndpoint(ctx context.Context, current *link) *link {
	m.refreshEndpoints(ctx)
	endpoints := m.listEndpoints(current)
	if len(endpoints) == 0 || m.probeLink(ctx, current) != nil {
		return nil
	}
	return m.findLink(ctx, endpoints[:1], m.route.pollerIndex)
}

func (m *connectionManager) findReplacement(ctx context.Context, current *link) *link {
	for delay := minReconnectDelay; ; delay = min(2*delay, maxCandidateDelay) {
		endpoints := m.listEndpoints(current)
		if current != nil {
			// The connection itself may be at fault, so its endpoint is the last resort.
			endpoints = append(endpoints, current.endpoint)
		}
		if found := m.findLink(ctx, endpoints, m.route.pollerIndex); found != nil || !clock.SleepUnlessDone(ctx, addJitter(delay)) {
			return found
		}
		m.refreshEndpoints(ctx)
	}
}
