package proxy

import (
	"bytes"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/rpc"
	"quorate/internal/wire"
)

const (
	// maxReadAttempts bounds how often a read is sent.
	maxReadAttempts = 3
	// maxCachedMethods bounds the encoded headers that are kept.
	maxCachedMethods = 1024
)

// isReadByMethod lists the unary methods that take the fast path. A read is sent again if its
// connection fails. A write never is, because it may have been committed. Other methods use relay.
var isReadByMethod = map[string]bool{
	pb.KV_Range_FullMethodName:              true,
	pb.Lease_LeaseTimeToLive_FullMethodName: true,
	pb.Lease_LeaseLeases_FullMethodName:     true,
	pb.KV_Put_FullMethodName:                false,
	pb.KV_DeleteRange_FullMethodName:        false,
	pb.KV_Txn_FullMethodName:                false,
	pb.KV_Compact_FullMethodName:            false,
	pb.Lease_LeaseGrant_FullMethodName:      false,
	pb.Lease_LeaseRevoke_FullMethodName:     false,
}

// methodCache holds encoded request headers, by path and metadata.
type methodCache struct {
	mutex   sync.Mutex
	methods map[string]*rpc.Method
	key     []byte
}

// getMethod returns the upstream method for a call to path, with the call's metadata.
func (c *methodCache) getMethod(path string, info rpc.CallInfo) *rpc.Method {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The protobuf encoding makes the key unambiguous for binary values.
	c.key = wire.AppendBytes(c.key[:0], 1, []byte(path))
	info.VisitMetadata(func(key, value string) {
		c.key = wire.AppendBytes(wire.AppendBytes(c.key, 2, []byte(key)), 3, []byte(value))
	})
	method := c.methods[string(c.key)]
	if method == nil {
		pairs := []string{wire.ProxiedMetadataKey, "true"}
		info.VisitMetadata(func(key, value string) { pairs = append(pairs, key, value) })
		if c.methods == nil || len(c.methods) >= maxCachedMethods {
			c.methods = map[string]*rpc.Method{}
		}
		method = rpc.NewMethod(path, pairs...)
		c.methods[string(c.key)] = method
	}
	return method
}

// forwardedCall is a unary call on its way through the proxy.
type forwardedCall struct {
	proxy  *Proxy
	call   rpc.Call
	method *rpc.Method
	link   *link
	// request is a copy. It is nil for a write that was sent at once.
	request           []byte
	remainingAttempts int
}

func (p *Proxy) newUnaryHandler(path string, isRead bool) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, request []byte) {
		if err := p.checkAvailability(requiresLeader(call)); err != nil {
			call.Fail(batch, err)
			return
		}
		f := &forwardedCall{proxy: p, call: call, method: p.methods.getMethod(path, call), remainingAttempts: 1}
		if isRead {
			f.remainingAttempts = maxReadAttempts
		} else if f.link = p.upstream.acquireLink(); f.link != nil {
			f.remainingAttempts = 0
			f.link.conn.Call(batch, f.method, request, f)
			return
		}
		f.request = bytes.Clone(request)
		p.upstream.waitForLink(batch, f.sendRequest)
	}
}

func (f *forwardedCall) sendRequest(batch *rpc.Batch, l *link) {
	if l == nil {
		f.call.Fail(batch, errNoReplica)
		return
	}
	f.link = l
	f.remainingAttempts--
	l.conn.Call(batch, f.method, f.request, f)
}

func (f *forwardedCall) HandleResponse(batch *rpc.Batch, response []byte, err error) {
	l := f.link
	switch {
	case err == nil:
		f.call.Reply(batch, response)
	case f.remainingAttempts > 0 && status.Code(err) == codes.Unavailable && (l.isDone() || !isReplicaError(err)):
		f.proxy.upstream.waitForLink(batch, f.sendRequest)
	default:
		f.call.Fail(batch, err)
	}
	l.release()
}

// isReplicaError distinguishes a replica's answer from a failure of the transport.
func isReplicaError(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), "etcdserver: ")
}

// relay copies the messages of any call in both directions, with flow control and cancellation.
// It is the Receiver of the client's side; relayResponses is that of the replica's.
type relay struct {
	downstream rpc.ServerStream

	mutex sync.Mutex
	link  *link
	// upstream is nil until there is a link. Until then, requests holds the client's messages.
	upstream               rpc.ClientStream
	requests               [][]byte
	isHalfClosed, isClosed bool
}

func (p *Proxy) newRelayHandler(path string) rpc.StreamHandler {
	return func(batch *rpc.Batch, downstream rpc.ServerStream) rpc.Receiver {
		r := &relay{downstream: downstream}
		method, refusal := p.methods.getMethod(path, downstream), errNoReplica
		if requiresLeader(downstream) {
			if err := p.checkAvailability(true); err != nil {
				refusal = err
			}
		}
		// Status and similar calls are useful without a quorum, so any open link is used.
		p.upstream.waitForLink(batch, func(batch *rpc.Batch, l *link) {
			if l == nil {
				downstream.Finish(batch, refusal)
			} else {
				r.openUpstream(batch, l, method)
			}
		})
		return r
	}
}

func (r *relay) openUpstream(batch *rpc.Batch, l *link, method *rpc.Method) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		l.release()
		return
	}
	r.link, r.upstream = l, l.conn.OpenStream(batch, method, relayResponses{r})
	for _, request := range r.requests {
		r.upstream.Send(batch, request)
	}
	if r.requests != nil {
		r.requests = nil
		r.downstream.SetReceivePaused(batch, !r.upstream.IsWritable())
	}
	if r.isHalfClosed {
		r.upstream.CloseSend(batch)
	}
}

func (r *relay) HandleMessage(batch *rpc.Batch, message []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.upstream == nil {
		r.requests = append(r.requests, bytes.Clone(message))
	} else {
		r.upstream.Send(batch, message)
	}
	if r.upstream == nil || !r.upstream.IsWritable() {
		r.downstream.SetReceivePaused(batch, true)
	}
}

func (r *relay) HandleHalfClose(batch *rpc.Batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isHalfClosed = true; r.upstream != nil {
		r.upstream.CloseSend(batch)
	}
}

func (r *relay) HandleWritable(batch *rpc.Batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.upstream != nil {
		r.upstream.SetReceivePaused(batch, false)
	}
}

func (r *relay) HandleClose(batch *rpc.Batch, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed = true; r.upstream != nil {
		r.upstream.Cancel(batch)
	}
}

type relayResponses struct{ relay *relay }

func (s relayResponses) HandleMessage(batch *rpc.Batch, message []byte) {
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.downstream.Send(batch, message); !r.downstream.IsWritable() {
		r.upstream.SetReceivePaused(batch, true)
	}
}

func (relayResponses) HandleHalfClose(*rpc.Batch) {}

func (s relayResponses) HandleWritable(batch *rpc.Batch) {
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.relay.downstream.SetReceivePaused(batch, false)
}

func (s relayResponses) HandleClose(batch *rpc.Batch, err error) {
	s.relay.mutex.Lock()
	l := s.relay.link
	s.relay.mutex.Unlock()
	s.relay.downstream.Finish(batch, err)
	l.release()
}
