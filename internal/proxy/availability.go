package proxy

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

const (
	// unavailableTimeout is how long calls and streams wait for a working upstream before they fail.
	unavailableTimeout = 5 * time.Second
	// unhealthyTimeout without a working upstream makes downstream proxies look for another one.
	// It outlasts a failover and an election, so that neither moves them.
	unhealthyTimeout = 2 * time.Second
)

const noReplicaText = "quorate proxy: no replica is available"

// upstreamState is what the routes have learned about the cluster.
type upstreamState struct {
	// status is that of the primary route's last probe.
	status    atomic.Pointer[batchrpc.Status]
	endpoints atomic.Pointer[[]endpoint]
	// successTime is the clock.ReadMonotonic at which an upstream last proved to work, or that of the start.
	successTime atomic.Int64
	// unavailableError means that the call was not sent. It names the last failure.
	unavailableError atomic.Pointer[error]
}

func (s *upstreamState) initializeState() {
	s.status.Store(&batchrpc.Status{AuthEpoch: -1})
	s.unavailableError.Store(new(status.Error(codes.Unavailable, noReplicaText)))
	s.recordSuccess()
}

func (s *upstreamState) recordSuccess() { s.successTime.Store(int64(clock.ReadMonotonic())) }

func (s *upstreamState) getTimeSinceSuccess() time.Duration {
	return clock.ReadMonotonic() - time.Duration(s.successTime.Load())
}

func (s *upstreamState) isAvailable() bool { return s.getTimeSinceSuccess() < unavailableTimeout }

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

func (p *Proxy) recordFailure(target endpoint, err error) {
	p.unavailableError.Store(new(status.Errorf(codes.Unavailable, "%s: %v", noReplicaText, err)))
	if !p.isAvailable() {
		p.options.Logger.Warn("replica is not available", "endpoint", target.address, "error", err)
	}
}

func (p *Proxy) recordRefusal() error {
	p.refusalCount.Add(1)
	return rpctypes.ErrGRPCRequestTooManyRequests
}

func (p *Proxy) recordStatus(ctx context.Context, route *readRoute, latest *batchrpc.Status) {
	if p.recordSuccess(); route != p.getPrimaryRoute() {
		return
	}
	previous := p.status.Swap(latest)
	if latest.LeaderAddress != previous.LeaderAddress {
		p.writeRoute.leaderChanges.NotifyWaiter()
	}
	if !slices.Equal(latest.MemberAddresses, previous.MemberAddresses) {
		go p.refreshEndpoints(ctx)
	}
	if p.identity != nil && (latest.AuthEpoch != previous.AuthEpoch || latest.Header.ClusterID != previous.Header.ClusterID) {
		p.identity.refreshRequests.NotifyWaiter()
	}
}

// monitorAvailability fails the waiting calls and the streams while no upstream is available.
func (p *Proxy) monitorAvailability(ctx context.Context) {
	for clock.SleepUnlessDone(ctx, max(unavailableTimeout-p.getTimeSinceSuccess(), probeInterval)) {
		if p.isAvailable() {
			continue
		}
		var batch rpc.Batch
		p.session.FailCalls(&batch, rpctypes.ErrGRPCTimeout)
		for _, route := range p.readRoutes {
			route.channel.FailWaiting(&batch)
		}
		p.writeRoute.channel.FailWaiting(&batch)
		p.keepAlives.failAll(&batch, p.getUnavailableError)
		batch.Flush()
		p.watches.Hub.CheckAvailability()
	}
}

// waitForLink returns any open link, which the caller must release.
func (p *Proxy) waitForLink(info rpc.CallInfo) (*link, error) {
	for route := p.readRoutes[info.GetConnectionID()%uint64(len(p.readRoutes))]; ; time.Sleep(retryDelay) {
		if l := route.acquireLink(); l != nil {
			return l, nil
		}
		if err := p.checkAvailability(requiresLeader(info)); err != nil {
			return nil, err
		}
	}
}

// CheckReady returns nil if a read barrier succeeds on a replica.
func (p *Proxy) CheckReady(ctx context.Context) error {
	l := p.getPrimaryRoute().acquireLink()
	if l == nil {
		return p.getUnavailableError(false)
	}
	defer l.releaseReference()
	_, err := l.conn.CallAndWait(ctx, barrierProbeMethod, nil)
	return err
}

// handleProbe answers a downstream proxy from this one's own probes, unless it asks for a barrier.
func (p *Proxy) handleProbe(batch *rpc.Batch, call rpc.Call, request []byte) {
	switch own := *p.status.Load(); {
	case call.GetMetadata(separateMetadataKey) != "":
		p.acceptCall(batch, call, forwardedProbeMethod, request)
	case own.Tier == 0 || p.getTimeSinceSuccess() > unhealthyTimeout:
		call.Fail(batch, p.getUnavailableError(false))
	default:
		own.Tier++
		own.Load, own.ReadLatency = p.load.MeasureLoad(clock.ReadMonotonic())
		call.Reply(batch, own.Encode())
	}
}
