package proxy

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/proxy/route"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

const (
	// unavailableTimeout is how long calls and streams wait for a working upstream before they fail.
	unavailableTimeout = 5 * time.Second
	// unhealthyTimeout without a working upstream makes downstream proxies look for another one.
	// It outlasts a failover and an election, so that neither moves them.
	unhealthyTimeout = 2 * time.Second
	// failureInterval separates the searches for calls to fail.
	failureInterval = 200 * time.Millisecond
)

const noReplicaText = "quorate proxy: no replica is available"

// upstreamState is what the routes have learned about the cluster.
type upstreamState struct {
	status  atomic.Pointer[batchrpc.Status]
	term    latestTerm
	history seenHistory
	// outage is route.Router.Outage. probeTime is the start of the active upstream's pending probe, or 0.
	outage, probeTime atomic.Int64
	// lateThreshold is route.Routes.LateThreshold.
	lateThreshold atomic.Int64
	// clockOffset is route.Router.ClockOffset.
	clockOffset atomic.Int64
	// formerClusterID is route.Router.FormerClusterID.
	formerClusterID atomic.Uint64
	// isRolledBack is route.Router.IsRolledBack.
	isRolledBack atomic.Bool
	// isSiteLost is route.Router.IsSiteLost.
	isSiteLost atomic.Bool
	// failureTime is that of the latest failCalls. Only the routing uses it.
	failureTime time.Duration
	// unavailableError means that the call was not sent. It names the last failure.
	unavailableError atomic.Pointer[error]
}

func (s *upstreamState) initializeState() {
	s.status.Store(&batchrpc.Status{AuthEpoch: -1})
	s.unavailableError.Store(new(status.Error(codes.Unavailable, noReplicaText)))
}

func (s *upstreamState) isAvailable() bool {
	return time.Duration(s.outage.Load()) < unavailableTimeout
}

func (s *upstreamState) checkAvailability(requiresLeader bool) error {
	if s.isAvailable() {
		return nil
	}
	return s.getUnavailableError(requiresLeader)
}

// getUnavailableError uses "no leader" only on request, because etcd's Go client does not resume watches after it.
func (s *upstreamState) getUnavailableError(requiresLeader bool) error {
	if requiresLeader {
		return rpctypes.ErrGRPCNoLeader
	}
	return *s.unavailableError.Load()
}

func (p *Proxy) recordFailure(address string, err error) {
	p.resolutionRequests.NotifyWaiter()
	p.unavailableError.Store(new(status.Errorf(codes.Unavailable, "%s: %v", noReplicaText, err)))
	if !p.isAvailable() {
		p.options.Logger.Warn("replica is not available", "endpoint", address, "error", err)
	}
}

func (p *Proxy) recordRefusal() error {
	p.refusalCount.Add(1)
	return rpctypes.ErrGRPCRequestTooManyRequests
}

// getRefusal returns the error of a call that a lane has not started.
func (p *Proxy) getRefusal(requiresLeader bool) error {
	if err := p.checkAvailability(requiresLeader); err != nil {
		return err
	}
	return p.recordRefusal()
}

// recordAvailability publishes the results of a step of router.
func (p *Proxy) recordAvailability(flushQueue *rpc.FlushQueue, router *route.Router) {
	p.outage.Store(int64(router.Outage))
	p.lateThreshold.Store(int64(router.LateThreshold))
	p.isRolledBack.Store(router.IsRolledBack())
	p.isSiteLost.Store(router.IsSiteLost())
	if router.Outage == 0 {
		p.staleReads.closeLink()
	}
	p.formerClusterID.Store(router.FormerClusterID)
	p.probeTime.Store(int64(router.Active.GetPendingProbeTime()))
	if p.clockOffset.Swap(int64(router.ClockOffset)) != int64(router.ClockOffset) {
		for _, l := range p.listLanes() {
			l.setClockOffset(router.ClockOffset)
		}
	}
	p.memory.recordRouter(router)
	if router.Status != nil {
		p.recordStatus(flushQueue, router.Status)
	}
	if now := flushQueue.GetPollTime(); !p.isAvailable() && now-p.failureTime >= failureInterval {
		p.failureTime = now
		p.failCalls(flushQueue)
	}
}

func (p *Proxy) recordStatus(flushQueue *rpc.FlushQueue, latest *batchrpc.Status) {
	previous := p.status.Swap(latest)
	p.history.selectCluster(latest.Header.ClusterID)
	p.history.recordHeader(&latest.Header)
	if latest.Header.ClusterID != previous.Header.ClusterID {
		p.endStreamsOfOtherClusters(flushQueue)
	}
	if !slices.Equal(latest.MemberAddresses, previous.MemberAddresses) {
		p.resolutionRequests.NotifyWaiter()
	}
	if p.identity != nil && (latest.AuthEpoch != previous.AuthEpoch || latest.Header.ClusterID != previous.Header.ClusterID) {
		p.identity.refreshRequests.NotifyWaiter()
	}
}

// failCalls ends the waiting calls and the streams, because no upstream is available.
func (p *Proxy) failCalls(flushQueue *rpc.FlushQueue) {
	p.session.FailCalls(flushQueue, rpctypes.ErrGRPCTimeout)
	for _, l := range p.listLanes() {
		l.failWaiting(flushQueue)
	}
	p.renewals.FailWaiting(flushQueue)
	p.renewalRetries.restartCalls(flushQueue, math.MaxInt)
	// A frozen upstream would keep the dedicated streams until its connection ends. They fail after maxAttempts.
	if links, probeTime := p.routing.active.Load(), time.Duration(p.probeTime.Load()); links != nil && probeTime != 0 && flushQueue.GetPollTime()-probeTime >= unavailableTimeout {
		for _, l := range links.data {
			l.moveCalls()
		}
	}
	p.keepAlives.failAll(flushQueue, p.getUnavailableError)
	p.watches.Hub.CheckAvailability()
}

// waitForLink returns any open link, which the caller must release.
func (p *Proxy) waitForLink(info rpc.CallInfo) (*link, error) {
	for ; ; time.Sleep(retryDelay) {
		if l := p.acquireBulkLink(int(uint16(info.GetConnectionID()))); l != nil {
			return l, nil
		}
		if err := p.checkAvailability(rpc.RequiresLeader(info)); err != nil {
			return nil, err
		}
	}
}

// CheckReady returns nil if a read barrier succeeds on a replica, a lent identity is usable, and the revocations are current.
func (p *Proxy) CheckReady(ctx context.Context) error {
	if p.isDraining.Load() {
		return rpc.ErrShuttingDown
	}
	if _, err := p.callControlLink(ctx, barrierProbeMethod, nil); err != nil {
		return err
	}
	return cmp.Or(p.identity.checkReady(), p.revocations.checkReady())
}

// callControlLink makes a call of the proxy itself, which is subject to none of the limits that its clients share.
func (p *Proxy) callControlLink(ctx context.Context, method *rpc.Method, request []byte) ([]byte, error) {
	l := p.routing.active.Load().getControlLink().acquireReference()
	if l == nil {
		return nil, p.getUnavailableError(false)
	}
	defer l.releaseReference()
	return l.conn.CallAndWait(ctx, method, request)
}

// handleProbe answers a downstream proxy from this one's own probes, unless it asks for a barrier or has a claim.
func (p *Proxy) handleProbe(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
	switch own := *p.status.Load(); {
	case call.GetMetadata(separateMetadataKey) != "" || len(request) > 0:
		p.acceptCall(flushQueue, call, forwardedProbeMethod, request)
	case own.Tier == 0 || time.Duration(p.outage.Load()) > unhealthyTimeout:
		call.Fail(flushQueue, p.buildProbeRefusal())
	default:
		now := flushQueue.ReadClock()
		own.Tier, own.Zone, own.ProxyID, own.Clock = own.Tier+1, p.options.Zone, p.id, now+time.Duration(p.clockOffset.Load())
		own.FormerClusterID = p.formerClusterID.Load()
		own.Load, own.ReadLatency = p.load.MeasureLoad(now)
		// During an election no read completes, and the downstream proxy must not take this one for a faster alternative.
		own.ReadLatency = max(own.ReadLatency, now-cmp.Or(time.Duration(p.probeTime.Load()), now))
		call.Reply(flushQueue, own.Encode())
	}
}
