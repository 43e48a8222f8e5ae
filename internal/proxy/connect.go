package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/proxy/route"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// connectTimeout covers a connection attempt and its first probe.
	connectTimeout = 3 * time.Second
	// keepaliveInterval and keepaliveTimeout end the remaining calls on a former link if its upstream freezes.
	keepaliveInterval = 5 * time.Second
	keepaliveTimeout  = 10 * time.Second
	// acknowledgmentTimeout ends a link whose packets alone are dropped, which the probes on another link cannot notice.
	acknowledgmentTimeout = 4 * time.Second
	// streamWindowBytes bounds the unread bytes of one upstream stream.
	streamWindowBytes = 1 << 20
	// maxBalancedAttempts bounds the connections that a load balancer may lead to another server than the control link's.
	maxBalancedAttempts = 8
)

var errUpstreamNotNeeded = errors.New("the upstream is no longer needed")

var probeMethod = rpc.NewMethod(wire.ProbeMethod)

// upstreamLinks are the connections to one process. Socket buffers and retransmission belong
// to a connection, so only a link of their own keeps renewals and probes from waiting behind a backlog.
type upstreamLinks struct {
	control *link
	// data has one link for each poller, and then a second one for each, which carries the large responses of reads.
	// The last one carries the feed, on the first poller.
	data []*link
	// movedProbeTime is the start of the latest probe during which the routing moved the calls.
	movedProbeTime time.Duration
	// monitors has one for each data link with a connection of its own. checkTime is that of their latest check.
	monitors  []*linkMonitor
	checkTime time.Duration
}

// getDataLink returns nil for a nil receiver.
func (u *upstreamLinks) getDataLink(pollerIndex int) *link {
	if u == nil {
		return nil
	}
	return u.data[pollerIndex%len(u.data)]
}

// getControlLink returns nil for a nil receiver.
func (u *upstreamLinks) getControlLink() *link {
	if u == nil {
		return nil
	}
	return u.control
}

func (u *upstreamLinks) listLinks() []*link { return append([]*link{u.control}, u.data...) }

func (u *upstreamLinks) releaseLinks(hasFailed bool) {
	for _, l := range u.listLinks() {
		if hasFailed {
			l.abandonLink()
		}
		l.releaseReference()
	}
}

// connectLinks also returns the latency of the first probe. It opens the data links only if isNeeded accepts that probe.
func (p *Proxy) connectLinks(
	ctx context.Context, target route.Endpoint, isNeeded statusFilter,
) (*upstreamLinks, time.Duration, error) {
	control, latency, err := p.connectLink(ctx, target, 0)
	if err != nil {
		return nil, 0, err
	}
	err = p.presentHistory(ctx, control)
	if err == nil && !isNeeded(control.status) {
		err = errUpstreamNotNeeded
	}
	if err != nil {
		control.releaseReference()
		return nil, 0, err
	}
	data := make([]*link, 2*p.options.CoreCount+1)
	errs := make([]error, len(data))
	// An upstream that cannot accept one data link gets no burst of handshakes.
	if data[0], errs[0] = p.connectDataLink(ctx, target, 0, control); errs[0] == nil {
		var attempts sync.WaitGroup
		for index := 1; index < len(data); index++ {
			attempts.Go(func() { data[index], errs[index] = p.connectDataLink(ctx, target, index%p.options.CoreCount, control) })
		}
		attempts.Wait()
	}
	links := &upstreamLinks{control: control, data: slices.DeleteFunc(data, func(l *link) bool { return l == nil })}
	if err := cmp.Or(errs...); err != nil {
		links.releaseLinks(false)
		return nil, 0, err
	}
	for _, l := range links.data {
		if l != control {
			links.monitors = append(links.monitors, &linkMonitor{conn: l.conn.(*rpc.ClientConn), executor: control.executor})
		}
	}
	return links, latency, nil
}

// connectDataLink returns a link to the process of control, which the probes describe, or else another reference to control.
func (p *Proxy) connectDataLink(ctx context.Context, target route.Endpoint, pollerIndex int, control *link) (*link, error) {
	for range maxBalancedAttempts {
		l, _, err := p.connectLink(ctx, target, pollerIndex)
		if err != nil {
			return nil, err
		}
		if l.status.Header.ClusterID == control.status.Header.ClusterID && l.status.ProxyID == control.status.ProxyID &&
			(l.status.Tier != batchrpc.ReplicaTier || l.status.Header.MemberID == control.status.Header.MemberID) {
			return l, nil
		}
		l.releaseReference()
	}
	control.referenceCount.Add(1)
	return control, nil
}

// connectLink returns a link on the given poller whose upstream has passed a probe, and the latency of that probe.
func (p *Proxy) connectLink(ctx context.Context, target route.Endpoint, pollerIndex int) (*link, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	l, err := p.dialLink(ctx, target, pollerIndex, math.MaxInt32)
	if err != nil {
		return nil, 0, err
	}
	startTime := clock.ReadMonotonic()
	response, err := l.conn.CallAndWait(ctx, probeMethod, nil)
	switch {
	case err == nil:
		l.status, err = batchrpc.DecodeStatus(response)
	case isWaitingToJoin(ctx, l, err):
		err = route.ErrNoCluster
	case isSiteLostRefusal(err):
		err = fmt.Errorf("%w: %w", route.ErrNoCluster, err)
	}
	latency := clock.ReadMonotonic() - startTime
	if err == nil {
		err = checkUpstreamRelease(ctx, l)
	}
	if err != nil {
		l.releaseReference()
		return nil, 0, fmt.Errorf("probe %s: %w", target.Address, err)
	}
	return l, latency, nil
}

// dialLink returns a link without a status.
func (p *Proxy) dialLink(
	ctx context.Context, target route.Endpoint, pollerIndex, maxMessageBytes int,
) (*link, error) {
	var tlsConfig *tls.Config
	if p.options.BuildTLSConfig != nil {
		tlsConfig = p.options.BuildTLSConfig(target.Name)
	}
	conn, err := rpc.Dial(ctx, target.Address, rpc.ClientOptions{
		TLSConfig:             tlsConfig,
		Poller:                p.options.Pollers.GetPollers()[pollerIndex],
		MaxMessageBytes:       maxMessageBytes,
		StreamWindowBytes:     streamWindowBytes,
		KeepaliveInterval:     keepaliveInterval,
		KeepaliveTimeout:      keepaliveTimeout,
		AcknowledgmentTimeout: acknowledgmentTimeout,
		PingIntervalBytes:     pingIntervalBytes,
		HasReadPriority:       true,
	})
	if err != nil {
		return nil, err
	}
	return newLink(conn, p.options.Pollers.GetPollers()[pollerIndex].GetExecutor()), nil
}

// findReplica returns a new link to the first of endpoints that proves to be a replica of the proxy's
// cluster, or nil. An attempt starts when the previous one has failed or has been pending for a while.
func (p *Proxy) findReplica(ctx context.Context, endpoints []route.Endpoint) *link {
	const attemptDelay = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *link)
	connect := func(target route.Endpoint) {
		l, _, _ := p.connectLink(ctx, target, 0)
		if l != nil && (l.status.Tier != batchrpc.ReplicaTier || l.status.Header.ClusterID != p.status.Load().Header.ClusterID) {
			l.releaseReference()
			l = nil
		}
		select {
		case results <- l:
		case <-ctx.Done():
			if l != nil {
				l.releaseReference()
			}
		}
	}
	for pendingCount := 0; len(endpoints) > 0 || pendingCount > 0; {
		if len(endpoints) > 0 {
			go connect(endpoints[0])
			endpoints, pendingCount = endpoints[1:], pendingCount+1
		}
		select {
		case found := <-results:
			if pendingCount--; found != nil {
				return found
			}
		case <-time.After(attemptDelay):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
