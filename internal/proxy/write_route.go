package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

const (
	// stalledSampleCount × probeInterval without a response or a backlog ends the link to the leader.
	stalledSampleCount = 3
	// The delay after a failed link to the leader doubles from minLeaderDelay to maxLeaderDelay.
	minLeaderDelay = 500 * time.Millisecond
	maxLeaderDelay = 30 * time.Second
)

// writeRoute carries all writes of the proxy, in order. It uses a link to the leader, which saves a round trip.
// Every upstream accepts writes, so whenever that link is in doubt it uses the link of the primary readRoute.
type writeRoute struct {
	proxy   *Proxy
	channel batchrpc.Channel
	// leaderChanges is signaled when the proxy's status names another leader.
	leaderChanges rpc.WakeSignal
	hasLeader     atomic.Bool

	mutex sync.Mutex
	// leader and connected, the link of channel, may be nil.
	leader, connected *link
}

// selectRenewalChannel returns the channel of the writes if it leads to the leader, which saves a round trip.
// A renewal must not wait behind writes, so while they are slow it returns the channel of a readRoute, and that route.
func (p *Proxy) selectRenewalChannel(batch *rpc.Batch) (*batchrpc.Channel, *readRoute) {
	route, writes := p.selectReadRoute(batch), &p.writeRoute.channel
	if p.writeRoute.hasLeader.Load() {
		// A follower takes about twice as long for a renewal as for a read.
		const maxLatencyRatio = 3
		now := clock.ReadMonotonic()
		if readLatency, _ := route.channel.EstimateLatency(now); !writes.IsCongested(now, maxLatencyRatio*readLatency) {
			return writes, nil
		}
	}
	return &route.channel, route
}

// selectLink connects the channel to the best link.
func (r *writeRoute) selectLink() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	selected := r.leader
	if selected == nil {
		if selected = r.proxy.getPrimaryRoute().acquireLink(); selected != nil {
			defer selected.releaseReference()
		}
	}
	if selected != r.connected {
		r.connected = selected
		connectChannel(&r.channel, selected)
	}
}

// acquireLink returns the link of the channel, which the caller must release, or nil.
func (r *writeRoute) acquireLink() *link {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.connected.acquireReference()
}

func (r *writeRoute) usesLink(l *link) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.connected == l
}

func (r *writeRoute) setLeader(leader *link) {
	r.mutex.Lock()
	r.leader = leader
	r.hasLeader.Store(leader != nil)
	r.mutex.Unlock()
	r.selectLink()
}

// getLeaderAddress returns "" if the upstream is a proxy, which finds the leader itself.
func (r *writeRoute) getLeaderAddress() string {
	if status := r.proxy.status.Load(); status.Tier == replicaTier && len(status.MemberAddresses) > 1 {
		return status.LeaderAddress
	}
	return ""
}

func (r *writeRoute) followLeader(ctx context.Context) {
	for delay := minLeaderDelay; ; delay = min(2*delay, maxLeaderDelay) {
		if address := r.getLeaderAddress(); address != "" {
			endpoints := resolveEndpoints(ctx, []string{address}, true)
			if leader := r.proxy.findLink(ctx, endpoints, len(r.proxy.readRoutes)-1); leader != nil {
				r.setLeader(leader)
				r.monitorLeader(ctx, leader)
				r.setLeader(nil)
				// The writes are numbered, so those in flight are simply sent again.
				leader.abandonLink()
				leader.releaseReference()
				delay = minLeaderDelay
			}
		}
		select {
		case <-r.leaderChanges:
			delay = minLeaderDelay
		case <-time.After(addJitter(delay)):
		case <-ctx.Done():
			return
		}
	}
}

// monitorLeader returns when leader has closed, has stopped answering, or no longer leads.
func (r *writeRoute) monitorLeader(ctx context.Context, leader *link) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	sampler, previous := newBacklogSampler(leader.conn), r.channel.GetCounters()
	for stalledCount := 0; stalledCount < stalledSampleCount; {
		select {
		case <-ticker.C:
			counters := r.channel.GetCounters()
			if stalledCount++; sampler.hasBacklog() || counters.Finished != previous.Finished || counters.Finished == counters.Started {
				stalledCount = 0
			}
			previous = counters
		case <-r.leaderChanges:
			if r.getLeaderAddress() != leader.endpoint.name {
				r.leaderChanges.NotifyWaiter()
				return
			}
		case <-leader.conn.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}
