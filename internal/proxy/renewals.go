package proxy

import (
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// maxPendingRenewals of one client stream withhold its flow-control credit.
const maxPendingRenewals = 4096

// renewalService merges the keepalive streams of each identity into one upstream stream.
// A renewal is answered only with the replica's response to a request sent after it arrived.
type renewalService struct {
	proxy *Proxy
	// mutex guards the renewers and their streams too.
	mutex    sync.Mutex
	renewers map[identity]*renewer
}

type renewal struct {
	client  *keepAliveStream
	leaseID int64
}

// renewer has one batch of renewals in flight; those that arrive meanwhile form the next.
type renewer struct {
	service  *renewalService
	identity identity
	clients  map[*keepAliveStream]struct{}
	// upstream is nil while there is no stream.
	upstream *renewalStream
	// renewals is in order of arrival. The first sentCount were sent on upstream, which answers in order.
	renewals  []renewal
	sentCount int
}

// keepAliveStream is a client's LeaseKeepAlive call.
type keepAliveStream struct {
	renewer                          *renewer
	transport                        rpc.ServerStream
	requiresLeader                   bool
	pendingCount                     int
	isPaused, isHalfClosed, isClosed bool
}

// renewalStream is a renewer's LeaseKeepAlive call. Its callbacks are ignored once the renewer has another.
type renewalStream struct {
	renewer   *renewer
	link      *link
	transport rpc.ClientStream
}

func (s *renewalService) acceptStream(batch *rpc.Batch, transport rpc.ServerStream) rpc.Receiver {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	caller := s.proxy.upstream.getIdentity(transport)
	r := s.renewers[caller]
	if r == nil {
		r = &renewer{service: s, identity: caller, clients: map[*keepAliveStream]struct{}{}}
		s.renewers[caller] = r
	}
	client := &keepAliveStream{renewer: r, transport: transport, requiresLeader: requiresLeader(transport)}
	r.clients[client] = struct{}{}
	if err := s.proxy.checkAvailability(client.requiresLeader); err != nil {
		client.finishStream(batch, err)
	}
	return client
}

func (s *renewalService) visitRenewers(visit func(*rpc.Batch, *renewer)) {
	var batch rpc.Batch
	defer batch.Flush()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.renewers {
		visit(&batch, r)
	}
}

// moveRenewers sends all unanswered renewals on the current link. Repeating a renewal is harmless.
func (s *renewalService) moveRenewers() {
	s.visitRenewers(func(batch *rpc.Batch, r *renewer) {
		r.closeUpstream(batch)
		r.sendRenewals(batch)
	})
}

// retryRenewals reopens failed streams, or ends the clients' streams if no replica is available.
func (s *renewalService) retryRenewals() {
	s.visitRenewers(func(batch *rpc.Batch, r *renewer) {
		if !s.proxy.upstream.isAvailable() {
			for client := range r.clients {
				client.finishStream(batch, getUnavailableError(client.requiresLeader))
			}
		}
		r.sendRenewals(batch)
	})
}

func (r *renewer) sendRenewals(batch *rpc.Batch) {
	if r.sentCount > 0 {
		return
	}
	// A client that has gone must not extend its lease any further.
	r.renewals = slices.DeleteFunc(r.renewals, func(pending renewal) bool { return pending.client.isClosed })
	if len(r.renewals) == 0 {
		return
	}
	if r.upstream == nil {
		l := r.service.proxy.upstream.acquireLink()
		if l == nil {
			return
		}
		r.upstream = &renewalStream{renewer: r, link: l}
		r.upstream.transport = l.conn.OpenStream(batch, r.identity.newMethod(pb.Lease_LeaseKeepAlive_FullMethodName), r.upstream)
	}
	var request []byte
	for _, pending := range r.renewals {
		request = wire.AppendInt(request[:0], wire.LeaseIDField, pending.leaseID)
		r.upstream.transport.Send(batch, request)
	}
	r.sentCount = len(r.renewals)
}

func (r *renewer) closeUpstream(batch *rpc.Batch) {
	if r.upstream != nil {
		r.upstream.transport.Cancel(batch)
	}
	r.upstream, r.sentCount = nil, 0
}

func (u *renewalStream) HandleMessage(batch *rpc.Batch, message []byte) {
	r := u.renewer
	r.service.mutex.Lock()
	defer r.service.mutex.Unlock()
	if r.upstream != u {
		return
	}
	const responseIDField = 2
	if leaseID, err := wire.DecodeInt(message, responseIDField); err != nil || r.sentCount == 0 || leaseID != r.renewals[0].leaseID {
		r.service.proxy.options.Logger.Error("replica answered a renewal out of order", "lease", leaseID, "error", err)
		r.closeUpstream(batch)
		return
	}
	client := r.renewals[0].client
	r.renewals[0] = renewal{}
	r.renewals, r.sentCount = r.renewals[1:], r.sentCount-1
	client.pendingCount--
	client.transport.Send(batch, message)
	client.updateFlow(batch)
	r.sendRenewals(batch)
}

func (*renewalStream) HandleHalfClose(*rpc.Batch) {}
func (*renewalStream) HandleWritable(*rpc.Batch)  {}

func (u *renewalStream) HandleClose(batch *rpc.Batch, err error) {
	defer u.link.releaseReference()
	r := u.renewer
	r.service.mutex.Lock()
	defer r.service.mutex.Unlock()
	if r.upstream != u {
		return
	}
	wasRefused := r.sentCount > 0 && err != nil && !isTransient(err)
	r.upstream, r.sentCount = nil, 0
	if wasRefused {
		// The error belongs to the first unanswered renewal. Other clients are not affected.
		r.renewals[0].client.finishStream(batch, err)
		r.sendRenewals(batch)
	}
}

// isTransient reports whether the same request may succeed on a new stream.
func isTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Canceled || code == codes.ResourceExhausted
}

func (c *keepAliveStream) HandleMessage(batch *rpc.Batch, message []byte) {
	r := c.renewer
	r.service.mutex.Lock()
	defer r.service.mutex.Unlock()
	leaseID, err := wire.DecodeInt(message, wire.LeaseIDField)
	if err != nil {
		c.finishStream(batch, err)
	}
	if c.isClosed {
		return
	}
	c.pendingCount++
	r.renewals = append(r.renewals, renewal{client: c, leaseID: leaseID})
	r.sendRenewals(batch)
	c.updateFlow(batch)
}

func (c *keepAliveStream) HandleHalfClose(batch *rpc.Batch) {
	c.renewer.service.mutex.Lock()
	defer c.renewer.service.mutex.Unlock()
	c.isHalfClosed = true
	c.updateFlow(batch)
}

func (c *keepAliveStream) HandleWritable(batch *rpc.Batch) {
	c.renewer.service.mutex.Lock()
	defer c.renewer.service.mutex.Unlock()
	c.updateFlow(batch)
}

func (c *keepAliveStream) HandleClose(batch *rpc.Batch, err error) {
	c.renewer.service.mutex.Lock()
	defer c.renewer.service.mutex.Unlock()
	c.finishStream(batch, err)
}

func (c *keepAliveStream) updateFlow(batch *rpc.Batch) {
	if c.isHalfClosed && c.pendingCount == 0 {
		c.finishStream(batch, nil)
	} else if shouldPause := c.pendingCount >= maxPendingRenewals || !c.transport.IsWritable(); shouldPause != c.isPaused {
		c.isPaused = shouldPause
		c.transport.SetReceivePaused(batch, shouldPause)
	}
}

func (c *keepAliveStream) finishStream(batch *rpc.Batch, err error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.transport.Finish(batch, err)
	r := c.renewer
	if delete(r.clients, c); len(r.clients) == 0 {
		r.closeUpstream(batch)
		delete(r.service.renewers, r.identity)
	}
}
