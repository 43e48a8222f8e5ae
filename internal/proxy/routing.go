package proxy

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/proxy/route"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// moveDelay is the time that the movable calls of a stalled or disconnected upstream have to end.
const moveDelay = 500 * time.Millisecond

// routing runs a route.Router on the first poller, and connects the lanes to the upstreams that it selects.
type routing struct {
	proxy    *Proxy
	executor rpc.Executor
	// active carries the dedicated streams, and feed the watch feed. Any goroutine may load them. They may be nil.
	active, feed atomic.Pointer[upstreamLinks]

	// Only tasks of executor use the remaining fields.
	router *route.Router
	// flushQueue is that of the running task.
	flushQueue      *rpc.FlushQueue
	linksByUpstream map[*route.Upstream]*upstreamLinks
	// startConnection calls done on executor. It may first call isNeeded there, and then fails if that returns false.
	startConnection func(target route.Endpoint, isNeeded statusFilter, done func(*rpc.FlushQueue, *upstreamLinks, time.Duration, error))
	// stepTime is that of the earliest pending timer.
	stepTime        time.Duration
	silenceBackoff  silenceBackoff
	readsFromLeader bool
}

func (p *Proxy) newRouting(ctx context.Context, executor rpc.Executor, now time.Duration, seed uint64) *routing {
	r := &routing{proxy: p, executor: executor, linksByUpstream: map[*route.Upstream]*upstreamLinks{}}
	saved := p.memory.current.Load()
	r.router = route.New(now, r, route.Options{
		Zone: p.options.Zone, RebalanceInterval: p.options.RebalanceInterval, ReadStreamCount: p.options.CoreCount,
		Random: rand.New(rand.NewPCG(seed, 0)), ClusterID: cmp.Or(saved.ClusterID, p.options.ClusterID),
		FormerClusterID: saved.FormerClusterID, ConfiguredClusterID: p.options.ClusterID, IsAtStandbySite: saved.IsAtStandbySite,
	})
	r.startConnection = func(
		target route.Endpoint, isNeeded statusFilter, done func(*rpc.FlushQueue, *upstreamLinks, time.Duration, error),
	) {
		go func() {
			links, latency, err := p.connectLinks(ctx, target, r.adaptFilter(ctx, isNeeded))
			if r.postInput(func(flushQueue *rpc.FlushQueue) { done(flushQueue, links, latency, err) }); err != nil {
				return
			}
			for _, l := range links.listLinks() {
				go func() {
					<-l.conn.Done()
					r.postInput(func(flushQueue *rpc.FlushQueue) { r.handleClose(flushQueue, links) })
				}()
			}
		}()
	}
	return r
}

// statusFilter judges an upstream by the status of its first probe.
type statusFilter func(status *batchrpc.Status) bool

// adaptFilter returns a filter for other goroutines, which waits until filter has run on the executor.
func (r *routing) adaptFilter(ctx context.Context, filter statusFilter) statusFilter {
	return func(status *batchrpc.Status) bool {
		results := make(chan bool, 1)
		r.postInput(func(*rpc.FlushQueue) { results <- filter(status) })
		select {
		case result := <-results:
			return result
		case <-ctx.Done():
			return false
		}
	}
}

// addJitter returns a uniformly distributed duration between 0.5 and 1.5 times mean.
func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean+1) }

// postInput runs input, which may use the router, and then a step. Any goroutine may call it.
func (r *routing) postInput(input func(*rpc.FlushQueue)) {
	r.executor.Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		r.flushQueue = flushQueue
		input(flushQueue)
		r.runStep(flushQueue)
	}))
}

// RunFlush is the batchrpc.Channel.OnLateRequests of the lanes.
func (r *routing) RunFlush(*rpc.FlushQueue) { r.executor.Post(rpc.FlusherFunc(r.runStep)) }

func (r *routing) runStep(flushQueue *rpc.FlushQueue) {
	now := flushQueue.ReadClock()
	r.flushQueue = flushQueue
	nextTime := r.router.Step(now, r.proxy.measureTraffic())
	r.proxy.recordAvailability(flushQueue, r.router)
	r.connectLanes(flushQueue)
	if r.stepTime > now && r.stepTime <= nextTime {
		return
	}
	r.stepTime = nextTime
	r.executor.PostAt(nextTime, rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		if r.stepTime == nextTime {
			r.runStep(flushQueue)
		}
	}))
}

func (p *Proxy) measureTraffic() route.Traffic {
	writes := p.writes.channel.GetStatistics()
	traffic := route.Traffic{WriteCount: writes.StartedCount, WriteLatency: writes.OldestAge, AreWritesStalled: writes.IsStalled || p.renewals.GetStatistics().IsStalled}
	traffic.MoveDuration = p.watches.EstimateReconnectDuration()
	for _, l := range p.reads {
		reads := l.channel.GetStatistics()
		traffic.ReadCount += reads.StartedCount
		traffic.LateReadCount += reads.LateCount
		traffic.AreReadsStalled = traffic.AreReadsStalled || reads.IsStalled
	}
	return traffic
}

// convertLink keeps a nil link nil.
func convertLink(l *link) batchrpc.Upstream {
	if l == nil {
		return nil
	}
	return l
}

func (r *routing) connectLanes(flushQueue *rpc.FlushQueue) {
	p, routes := r.proxy, r.router.Routes
	active, standby, writes := r.linksByUpstream[routes.Active], r.linksByUpstream[routes.Standby], r.linksByUpstream[routes.Writes]
	if previous := r.active.Swap(active); active != previous && active != nil {
		p.options.Logger.Info("using upstream", "endpoint", routes.Active.Address, "reason", routes.Reason)
		p.connectionCount.Add(1)
	}
	feed := r.linksByUpstream[routes.Feed]
	if previous := r.feed.Swap(feed); feed != previous && feed != nil {
		if p.watches.EstimateReconnectDuration() > 0 {
			p.options.Logger.Info("moving the watches", "endpoint", routes.Feed.Address)
		}
		p.watches.Reconnect(flushQueue)
	}
	r.connectReadLanes(flushQueue)
	var renewalStandby *link
	if standby != nil && routes.Standby.Status.Tier != batchrpc.ReplicaTier {
		renewalStandby = standby.control
	}
	p.renewals.SetStandby(flushQueue, convertLink(renewalStandby), routes.LateThreshold)
	p.renewals.Connect(flushQueue, convertLink(writes.getControlLink()))
	p.writes.channel.SetStandby(flushQueue, nil, routes.LateThreshold)
	p.writes.channel.Connect(flushQueue, convertLink(p.getWriteLink(writes)))
	for _, u := range r.router.GetUpstreams() {
		if !u.IsStalled {
			continue
		}
		links, probeTime := r.linksByUpstream[u], u.GetPendingProbeTime()
		p.writes.channel.RetryWrites(flushQueue, p.getWriteLink(links))
		// After earlier stalls, the verdict that u has failed takes seconds.
		if links != active && links.movedProbeTime != probeTime && flushQueue.ReadClock()-probeTime >= moveDelay {
			links.movedProbeTime = probeTime
			for _, l := range links.data {
				l.moveCalls()
			}
		}
	}
}

func (r *routing) connectReadLanes(flushQueue *rpc.FlushQueue) {
	routes := &r.router.Routes
	reads, standby := r.linksByUpstream[routes.Reads], r.linksByUpstream[routes.ReadStandby]
	if readsFromLeader := len(routes.Voters) > 0; readsFromLeader != r.readsFromLeader {
		r.readsFromLeader = readsFromLeader
		r.proxy.options.Logger.Info("changed the route of reads", "usesLeader", readsFromLeader)
	}
	for index, l := range r.proxy.reads {
		l.channel.SetStandby(flushQueue, convertLink(standby.getDataLink(index)), routes.LateThreshold)
		l.channel.Connect(flushQueue, convertLink(reads.getDataLink(index)))
		if reads == nil {
			continue
		}
		var voters []batchrpc.TermSource
		for _, voter := range routes.Voters {
			voters = append(voters, r.linksByUpstream[voter].getDataLink(index).conn)
		}
		l.channel.SetVoters(reads.getDataLink(index).conn, voters)
	}
}

// getWriteLink selects the last poller, because the first has the feed and the renewals.
func (p *Proxy) getWriteLink(links *upstreamLinks) *link {
	return links.getDataLink(p.options.CoreCount - 1)
}

// acquireActiveLink returns a link that the caller must release, or nil.
func (p *Proxy) acquireActiveLink(pollerIndex int) *link {
	return p.routing.active.Load().getDataLink(pollerIndex % p.options.CoreCount).acquireReference()
}

// acquireBulkLink is acquireActiveLink for a response that no window limits. All later responses of its connection wait behind it.
func (p *Proxy) acquireBulkLink(pollerIndex int) *link {
	return p.routing.active.Load().getDataLink(p.options.CoreCount + pollerIndex%p.options.CoreCount).acquireReference()
}

// acquireFeedLink is acquireActiveLink for the feed. Its link carries no call, because the events can exceed the path's
// capacity for any length of time (journal/calls-behind-events.md).
func (p *Proxy) acquireFeedLink() *link {
	return p.routing.feed.Load().getDataLink(2 * p.options.CoreCount).acquireReference()
}

// Connect implements route.Network.
func (r *routing) Connect(u *route.Upstream) {
	isNeeded := func(status *batchrpc.Status) bool { return r.router.HandleFirstStatus(u, status) }
	r.startConnection(u.Endpoint, isNeeded, func(flushQueue *rpc.FlushQueue, links *upstreamLinks, latency time.Duration, err error) {
		var status *batchrpc.Status
		if err == nil {
			r.linksByUpstream[u], status = links, links.control.status
		}
		r.handleProbe(flushQueue, u, status, latency, err)
	})
}

// Probe implements route.Network.
func (r *routing) Probe(u *route.Upstream) {
	r.linksByUpstream[u].control.conn.Call(r.flushQueue, probeMethod, nil, &probe{r, u, r.flushQueue.ReadClock()})
}

// probe is answered on the first poller, which has every control link.
type probe struct {
	routing   *routing
	upstream  *route.Upstream
	startTime time.Duration
}

func (p *probe) HandleResponse(flushQueue *rpc.FlushQueue, response []byte, err error) {
	var status *batchrpc.Status
	if err == nil {
		status, err = batchrpc.DecodeStatus(response)
	}
	p.routing.flushQueue = flushQueue
	p.routing.handleProbe(flushQueue, p.upstream, status, flushQueue.ReadClock()-p.startTime, err)
	p.routing.runStep(flushQueue)
}

func (r *routing) handleProbe(flushQueue *rpc.FlushQueue, u *route.Upstream, status *batchrpc.Status, latency time.Duration, err error) {
	if err = r.router.HandleProbe(flushQueue.ReadClock(), u, status, latency, err); err != nil {
		r.proxy.recordFailure(u.Address, err)
	} else {
		r.checkDataLinks(flushQueue, u, latency)
	}
}

func (r *routing) handleClose(flushQueue *rpc.FlushQueue, links *upstreamLinks) {
	for _, u := range slices.Collect(maps.Keys(r.linksByUpstream)) {
		if r.linksByUpstream[u] == links {
			r.proxy.options.Logger.Warn("connection to the upstream ended", "endpoint", u.Address)
			r.router.HandleClose(flushQueue.ReadClock(), u)
		}
	}
}

// Disconnect implements route.Network.
func (r *routing) Disconnect(u *route.Upstream, hasFailed bool) {
	if links := r.linksByUpstream[u]; links != nil {
		delete(r.linksByUpstream, u)
		// The lanes leave the links first.
		r.flushQueue.Defer(rpc.FlusherFunc(func(*rpc.FlushQueue) { links.releaseLinks(hasFailed) }))
		// No probe would notice any more if the upstream froze with calls.
		r.flushQueue.RunAfter(moveDelay, func(*rpc.FlushQueue) {
			for _, l := range links.listLinks() {
				l.abandonLink()
			}
		})
	}
}
