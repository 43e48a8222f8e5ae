package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// connectTimeout covers a connection attempt and its first probe.
	connectTimeout = 3 * time.Second
	// keepaliveInterval and keepaliveTimeout end the remaining calls on a former link if its upstream freezes.
	keepaliveInterval = 5 * time.Second
	keepaliveTimeout  = 10 * time.Second
	// streamWindowBytes bounds the unread bytes of one upstream stream.
	streamWindowBytes = 1 << 20
	// maxUpstreamTier ends a cycle of proxies, whose tiers would grow without bound.
	maxUpstreamTier = 4
	replicaTier     = 1
)

var (
	probeMethod        = rpc.NewMethod(wire.ProbeMethod)
	errOutdatedReplica = errors.New("the upstream's release has no batch protocol; upgrade the replicas first, then rack proxies, then host proxies")
	errLinkAbandoned   = status.Error(codes.Unavailable, "quorate proxy: the upstream is unresponsive")
	errOtherCluster    = errors.New("the advertised address does not lead to a replica of this cluster")
)

// endpoint is one address of an upstream.
type endpoint struct {
	// name is the HOST:PORT that the upstream's certificate must match, and address is one of its resolutions.
	name, address string
	// isDiscovered marks an address that a member advertises. On this machine it may lead elsewhere.
	isDiscovered bool
}

// link is one connection to an upstream. It is closed when its last reference is released.
type link struct {
	conn     *rpc.ClientConn
	endpoint endpoint
	// status is that of the last successful probe.
	status         atomic.Pointer[batchrpc.Status]
	referenceCount atomic.Int64
	isAbandoned    atomic.Bool

	mutex        sync.Mutex
	movableCalls map[movableCall]struct{}
}

// movableCall is a call that another upstream may be able to complete.
type movableCall interface {
	// leaveAbandonedLink runs on a goroutine of its own.
	leaveAbandonedLink()
}

func (l *link) addMovableCall(call movableCall) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.movableCalls[call] = struct{}{}; l.isAbandoned.Load() {
		go call.leaveAbandonedLink()
	}
}

func (l *link) removeMovableCall(call movableCall) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.movableCalls, call)
}

// acquireReference returns l, or nil if l is nil or accepts no more calls.
func (l *link) acquireReference() *link {
	if l == nil || l.isDone() {
		return nil
	}
	l.referenceCount.Add(1)
	return l
}

func (l *link) releaseReference() {
	switch {
	case l.referenceCount.Add(-1) > 0:
	case l.isAbandoned.Load():
		l.conn.Abort()
	default:
		l.conn.Close()
	}
}

// isSameProcess compares members, because a replica can have several addresses, and a load balancer several replicas. A proxy reports its upstream's member.
func (l *link) isSameProcess(other *link) bool {
	own, others := l.status.Load(), other.status.Load()
	return own.Header.MemberID == others.Header.MemberID && own.Tier == others.Tier && (own.Tier == replicaTier || l.endpoint.address == other.endpoint.address)
}

// abandonLink follows a failover. The upstream may only be slow, so the calls that cannot be repeated stay.
// If it is frozen, it must find the cancellation of the others together with their requests, or else a reset.
func (l *link) abandonLink() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isAbandoned.Store(true)
	for call := range l.movableCalls {
		go call.leaveAbandonedLink()
	}
	go func() {
		for sampler := newBacklogSampler(l.conn); !l.isDone(); {
			time.Sleep(stalledTransferTimeout)
			if hasBacklog := sampler.hasBacklog(); sampler.previous.UnsentBytes == 0 {
				return
			} else if !hasBacklog {
				l.conn.Abort()
			}
		}
	}()
}

// convertCallError distinguishes a call that abandonLink has ended from one that its client has canceled.
func (l *link) convertCallError(err error) error {
	if status.Code(err) == codes.Canceled && l.isAbandoned.Load() {
		return errLinkAbandoned
	}
	return err
}

// isLinkFailure reports whether err comes from a connection or a proxy, and is not a replica's answer.
func isLinkFailure(err error) bool {
	return status.Code(err) == codes.Unavailable && !strings.HasPrefix(status.Convert(err).Message(), "etcdserver: ")
}

func (l *link) isDone() bool {
	select {
	case <-l.conn.Done():
		return true
	default:
		return false
	}
}

// openStream starts a call that holds a reference until it ends. The caller holds another.
func (l *link) openStream(batch *rpc.Batch, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	l.referenceCount.Add(1)
	return l.conn.OpenStream(batch, method, linkReceiver{receiver, l})
}

type linkReceiver struct {
	rpc.Receiver
	link *link
}

func (r linkReceiver) HandleClose(batch *rpc.Batch, err error) {
	r.Receiver.HandleClose(batch, err)
	r.link.releaseReference()
}

// OpenStream implements batchrpc.Upstream.
func (l *link) OpenStream(batch *rpc.Batch, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	call := &batchCall{Receiver: receiver, link: l}
	call.stream = l.openStream(batch, method, call)
	l.addMovableCall(call)
	return call.stream
}

// batchCall is the stream of a batchrpc.Channel. Its failure closes the link, so that its owner connects again.
type batchCall struct {
	rpc.Receiver
	link   *link
	stream rpc.ClientStream
}

func (c *batchCall) leaveAbandonedLink() { cancelStream(c.stream) }

func (c *batchCall) HandleClose(batch *rpc.Batch, err error) {
	if c.link.removeMovableCall(c); err != nil && !c.link.isAbandoned.Load() && !c.link.isDone() {
		c.link.conn.Close()
	}
	c.Receiver.HandleClose(batch, err)
}

func cancelStream(stream rpc.ClientStream) {
	var batch rpc.Batch
	stream.Cancel(&batch)
	batch.Flush()
}

// resolveEndpoints returns every address of names.
func resolveEndpoints(ctx context.Context, names []string, isDiscovered bool) (endpoints []endpoint) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, name := range names {
		var addresses []string
		host, port, _ := net.SplitHostPort(name)
		if host != "unix" {
			addresses, _ = net.DefaultResolver.LookupHost(ctx, host)
		}
		if len(addresses) == 0 {
			// Dialing the name reports the cause.
			endpoints = append(endpoints, endpoint{name, name, isDiscovered})
		}
		for _, address := range addresses {
			endpoints = append(endpoints, endpoint{name, net.JoinHostPort(address, port), isDiscovered})
		}
	}
	return endpoints
}

// refreshEndpoints resolves the configured endpoints and, unless the upstream is a proxy, the members.
// A failover uses the stored result, so that it does not wait for a name server.
func (p *Proxy) refreshEndpoints(ctx context.Context) {
	endpoints := resolveEndpoints(ctx, p.options.Endpoints, false)
	if status := p.status.Load(); status.Tier == replicaTier {
		for _, member := range resolveEndpoints(ctx, status.MemberAddresses, true) {
			if !slices.ContainsFunc(endpoints, func(known endpoint) bool { return known.address == member.address }) {
				endpoints = append(endpoints, member)
			}
		}
	}
	if ctx.Err() == nil {
		p.endpoints.Store(&endpoints)
	}
}

// listEndpoints returns the endpoints without that of excluded, which may be nil. Those that the fewest routes
// use come first, in random order, so that selectReadRoute has a choice.
func (p *Proxy) listEndpoints(excluded *link) []endpoint {
	endpoints := slices.DeleteFunc(slices.Clone(*p.endpoints.Load()), func(candidate endpoint) bool {
		return excluded != nil && candidate.address == excluded.endpoint.address
	})
	routeCounts := map[string]int{}
	for _, route := range p.readRoutes {
		if l := route.acquireLink(); l != nil {
			routeCounts[l.endpoint.address]++
			l.releaseReference()
		}
	}
	shuffleEndpoints(endpoints)
	slices.SortStableFunc(endpoints, func(left, right endpoint) int { return routeCounts[left.address] - routeCounts[right.address] })
	return endpoints
}

func shuffleEndpoints(endpoints []endpoint) {
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
}

// connectLink returns a link on the given poller whose upstream has passed a probe.
func (p *Proxy) connectLink(ctx context.Context, target endpoint, pollerIndex int) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var tlsConfig *tls.Config
	if p.options.BuildTLSConfig != nil {
		tlsConfig = p.options.BuildTLSConfig(target.name)
	}
	conn, err := rpc.Dial(ctx, target.address, rpc.ClientOptions{
		TLSConfig:         tlsConfig,
		Poller:            p.options.Pollers.GetPollers()[pollerIndex],
		MaxMessageBytes:   math.MaxInt32,
		StreamWindowBytes: streamWindowBytes,
		KeepaliveInterval: keepaliveInterval,
		KeepaliveTimeout:  keepaliveTimeout,
		HasReadPriority:   true,
	})
	if err != nil {
		return nil, err
	}
	l := &link{conn: conn, endpoint: target, movableCalls: map[movableCall]struct{}{}}
	l.referenceCount.Store(1)
	if err := p.probeLink(ctx, l); err != nil {
		l.releaseReference()
		return nil, fmt.Errorf("probe %s: %w", target.address, err)
	}
	return l, nil
}

// probeLink returns nil if the upstream of l can serve linearizable reads.
func (p *Proxy) probeLink(ctx context.Context, l *link) error {
	response, err := l.callWithinStreamLimit(ctx, probeMethod)
	if err != nil {
		return err
	}
	status, err := batchrpc.DecodeStatus(response)
	switch {
	case err != nil:
		return err
	case status.Tier == 0:
		return errOutdatedReplica
	case status.Tier > maxUpstreamTier:
		return fmt.Errorf("upstream is behind %d proxies; check --endpoints for a cycle", status.Tier-replicaTier)
	case l.endpoint.isDiscovered && (status.Tier != replicaTier || status.Header.ClusterID != p.status.Load().Header.ClusterID):
		return errOtherCluster
	}
	l.status.Store(status)
	return nil
}

const (
	// candidateDelay separates the first two connection attempts. It doubles up to maxCandidateDelay.
	candidateDelay    = 200 * time.Millisecond
	maxCandidateDelay = time.Second
)

// findLink returns a link to the first endpoint that passes a probe, or nil. An
// attempt starts when the previous one has failed or has been pending for a delay.
func (p *Proxy) findLink(ctx context.Context, endpoints []endpoint, pollerIndex int) *link {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *link)
	connect := func(target endpoint) {
		l, err := p.connectLink(ctx, target, pollerIndex)
		if err != nil && ctx.Err() == nil {
			p.recordFailure(target, err)
		}
		deliverLink(ctx, results, l)
	}
	for pendingCount, delay := 0, candidateDelay; len(endpoints) > 0 || pendingCount > 0; {
		if len(endpoints) > 0 {
			go connect(endpoints[0])
			endpoints, pendingCount = endpoints[1:], pendingCount+1
		}
		select {
		case found := <-results:
			if pendingCount--; found != nil {
				return found
			}
		case <-time.After(delay):
			delay = min(2*delay, maxCandidateDelay)
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// deliverLink sends l, which may be nil, or releases it if ctx ends first.
func deliverLink(ctx context.Context, results chan<- *link, l *link) {
	select {
	case results <- l:
	case <-ctx.Done():
		if l != nil {
			l.releaseReference()
		}
	}
}
