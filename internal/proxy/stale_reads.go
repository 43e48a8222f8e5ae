package proxy

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/proxy/route"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// The responses of stale reads are held whole, so maxStaleReads of up to maxStaleResponseBytes run at a time.
	maxStaleReads         = 8
	maxStaleResponseBytes = 4 << 20
	// staleReadTimeout ends the attempt on an upstream that is frozen, or that needs a quorum for the read.
	staleReadTimeout = time.Second
)

// staleReads serves serializable reads during an outage. Every link of the routing has passed a read barrier, so
// without a quorum it has none. A stale read instead names its cluster and the revision that it needs, and
// tries each endpoint until one has both. See journal/reads-without-quorum.md.
type staleReads struct {
	proxy *Proxy
	// endpoints is nil until the first resolution, and so always in a Simulation.
	endpoints atomic.Pointer[[]route.Endpoint]
	// slots has an element for each read in progress.
	slots chan struct{}

	mutex sync.Mutex
	// link, if not nil, leads to the endpoint at endpointIndex. It has a reference of its own.
	link          *link
	endpointIndex int
}

// tryStaleRead reports whether c is a serializable read that no route can serve, and whose order among the proxy's
// writes needs no quorum. If so, c gets a response or is admitted again.
func (c *forwardedCall) tryStaleRead(flushQueue *rpc.FlushQueue) (isStarted bool) {
	p := c.proxy
	if !c.isSerializable || c.hasTriedStaleRead || time.Duration(p.outage.Load()) < unhealthyTimeout ||
		c.caller.RequiresLeader || p.isRolledBack.Load() || p.staleReads.endpoints.Load() == nil || c.stream != nil {
		return false
	}
	c.caller.Token = p.getToken(c.client)
	minRevision, isOrdered := c.findMinRevision()
	clusterID := p.status.Load().Header.ClusterID
	if !isOrdered || clusterID == 0 || c.CheckCluster(clusterID) != nil {
		return false
	}
	method, err := p.methods.getMethod(c.method.path, c.client, c.caller.Token,
		outcome.ClusterIDMetadataKey, strconv.FormatUint(clusterID, 16),
		wire.MinRevisionMetadataKey, strconv.FormatInt(minRevision, 10))
	if err != nil || c.dedicatedCost == 0 && !c.tryReserveDedicatedCall() {
		return false
	}
	c.hasTriedStaleRead = true
	c.returnCredit(flushQueue)
	go c.runStaleRead(method, flushQueue.GetExecutor())
	return true
}

// findMinRevision returns the revision of the writes that the first proxy has acknowledged.
// isOrdered is false if a write that can change the result of c may still take effect. A group's grant does not count,
// because one unanswered put would otherwise fail most lists until a quorum returns.
func (c *forwardedCall) findMinRevision() (minRevision int64, isOrdered bool) {
	p := c.proxy
	if c.client.HasMetadata(wire.ProxiedMetadataKey) {
		return wire.GetMinRevision(c.client)
	}
	if p.order.hasCalls() || p.session.FindDirectConflict(c.GetRequest()) != 0 || !p.readFences.hasPassed(&c.caller) {
		return 0, false
	}
	return p.session.GetWriteRevision(), p.session.HasWriteRevision()
}

func (c *forwardedCall) runStaleRead(method *rpc.Method, executor rpc.Executor) {
	s := &c.proxy.staleReads
	s.slots <- struct{}{}
	defer func() { <-s.slots }()
	response, err := s.callEndpoints(c, method)
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	switch {
	case err == nil:
		c.client.(rpc.Call).Reply(&flushQueue, response)
		c.releaseCall(&flushQueue)
	case isUnanswered(err):
		c.releaseDedicatedCost()
		executor.Post(rpc.FlusherFunc(c.admitCall))
	default:
		c.failCall(&flushQueue, c.proxy.identity.convertRefusal(c.client, err))
	}
}

// isUnanswered reports whether another endpoint may be able to answer a stale read that has returned err.
func isUnanswered(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded
}

// callEndpoints gives up after one attempt per endpoint, or when the client of c does.
func (s *staleReads) callEndpoints(c *forwardedCall, method *rpc.Method) (response []byte, err error) {
	endpoints := *s.endpoints.Load()
	err = s.proxy.getUnavailableError(false)
	for attempt := 0; attempt < len(endpoints) && isUnanswered(err) && !c.client.IsAbandoned(); attempt++ {
		ctx, cancel := context.WithTimeout(context.Background(), staleReadTimeout)
		if l := s.acquireLink(ctx, endpoints); l != nil {
			response, err = l.conn.CallAndWait(ctx, method, c.request)
			if isUnanswered(err) {
				s.dropLink(l)
			}
			l.releaseReference()
		}
		cancel()
	}
	return response, err
}

// acquireLink returns the current link, or connects to the next endpoint. It returns nil if that fails.
func (s *staleReads) acquireLink(ctx context.Context, endpoints []route.Endpoint) *link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.link.acquireReference(); l != nil || ctx.Err() != nil {
		return l
	}
	s.dropLinkLocked()
	s.endpointIndex = (s.endpointIndex + 1) % len(endpoints)
	s.link, _ = s.proxy.dialLink(ctx, endpoints[s.endpointIndex], 0, maxStaleResponseBytes) // The routing logs failures.
	// A server such as etcd would ignore the cluster that a read names, and answer from its own data.
	if s.link != nil && verifyClusterCheck(ctx, s.link) != nil {
		s.dropLinkLocked()
	}
	return s.link.acquireReference()
}

// dropLink makes the next attempt use another endpoint, unless that has happened since failed was acquired.
func (s *staleReads) dropLink(failed *link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.link == failed {
		s.dropLinkLocked()
	}
}

func (s *staleReads) dropLinkLocked() {
	if s.link != nil {
		s.link.releaseReference()
		s.link = nil
	}
}

// closeLink follows the end of an outage. It does not block: a read in progress leaves the link to the next call.
func (s *staleReads) closeLink() {
	if s.mutex.TryLock() {
		defer s.mutex.Unlock()
		s.dropLinkLocked()
	}
}

func (s *staleReads) setEndpoints(endpoints []route.Endpoint) {
	s.endpoints.Store(new(slices.Clone(endpoints)))
}
