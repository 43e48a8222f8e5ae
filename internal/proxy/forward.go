package proxy

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxAttempts bounds how often a call is sent.
	maxAttempts = 3
	// maxCachedMethods bounds the encoded headers that are kept.
	maxCachedMethods = 1024
	// maxMetadataBytes is half of the header block at which a replica closes the connection that all workers share.
	maxMetadataBytes = 32 << 10
	// maxForwardedCalls and maxForwardedBytes bound the unanswered unary calls and their requests. They stay far below
	// the limits of the upstream connection, which probes, renewals and watches need too.
	maxForwardedCalls = 16384
	maxForwardedBytes = 32 << 20
)

var errMetadataSize = status.Errorf(codes.ResourceExhausted, "quorate proxy: metadata exceeds %d bytes", maxMetadataBytes)

// isReadByMethod lists the unary methods that take the fast path. A read is sent again if its
// connection fails. A write is sent again only if the replica never received it. Other methods use relay.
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
func (c *methodCache) getMethod(path string, info rpc.CallInfo) (*rpc.Method, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The protobuf encoding makes the key unambiguous for binary values.
	c.key = wire.AppendBytes(c.key[:0], 1, []byte(path))
	info.VisitMetadata(func(key, value string) {
		c.key = wire.AppendBytes(wire.AppendBytes(c.key, 2, []byte(key)), 3, []byte(value))
	})
	if len(c.key) > maxMetadataBytes {
		return nil, errMetadataSize
	}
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
	return method, nil
}

// callBudget counts the forwarded calls that have not been answered.
type callBudget struct {
	callCount, requestBytes atomic.Int64
}

// reserveCall reports whether a call is admitted. If so, releaseCall must follow.
func (b *callBudget) reserveCall(requestBytes int) bool {
	callCount, totalBytes := b.callCount.Add(1), b.requestBytes.Add(int64(requestBytes))
	if callCount > maxForwardedCalls || totalBytes > maxForwardedBytes {
		b.releaseCall(requestBytes)
		return false
	}
	return true
}

func (b *callBudget) releaseCall(requestBytes int) {
	b.callCount.Add(-1)
	b.requestBytes.Add(-int64(requestBytes))
}

// forwardedCall is a unary call on its way through the proxy.
type forwardedCall struct {
	proxy        *Proxy
	call         rpc.Call
	method       *rpc.Method
	request      []byte
	isRead       bool
	link         *link
	attemptCount int
}

func (p *Proxy) newUnaryHandler(path string, isRead bool) rpc.UnaryHandler {
	// As on a replica, a saturated poller refuses KV calls to make room for those of leases.
	isKVCall := strings.HasPrefix(path, "/"+pb.KV_ServiceDesc.ServiceName+"/")
	return func(batch *rpc.Batch, call rpc.Call, request []byte) {
		method, err := p.methods.getMethod(path, call)
		if err == nil {
			err = p.checkAvailability(requiresLeader(call))
		}
		if err == nil && ((isKVCall && batch.ShouldRefuseCall()) || !p.calls.reserveCall(len(request))) {
			p.refusalCount.Add(1)
			err = rpctypes.ErrGRPCRequestTooManyRequests
		}
		if err != nil {
			call.Fail(batch, err)
			return
		}
		f := &forwardedCall{proxy: p, call: call, method: method, request: bytes.Clone(request), isRead: isRead}
		p.upstream.waitForLink(batch, f.sendRequest)
	}
}

func (f *forwardedCall) sendRequest(batch *rpc.Batch, l *link) {
	if l == nil {
		f.failCall(batch, errNoReplica)
		return
	}
	f.link = l
	f.attemptCount++
	l.conn.Call(batch, f.method, f.request, f)
}

func (f *forwardedCall) HandleResponse(batch *rpc.Batch, response []byte, err error) {
	l := f.link
	defer l.releaseReference()
	if err == nil {
		f.proxy.calls.releaseCall(len(f.request))
		f.call.Reply(batch, response)
		return
	}
	wasNotProcessed, isUnavailable := errors.Is(err, rpc.ErrNotProcessed), status.Code(err) == codes.Unavailable
	switch {
	case f.attemptCount < maxAttempts && (wasNotProcessed || (f.isRead && isUnavailable && (l.isDone() || !isReplicaError(err)))):
		f.proxy.upstream.waitForLink(batch, f.sendRequest)
	case isUnavailable && l.isDone() && !wasNotProcessed && !isReplicaError(err):
		f.failCall(batch, rpctypes.ErrGRPCTimeoutDueToConnectionLost)
	default:
		f.failCall(batch, err)
	}
}

func (f *forwardedCall) failCall(batch *rpc.Batch, err error) {
	f.proxy.calls.releaseCall(len(f.request))
	f.call.Fail(batch, err)
}

// isReplicaError distinguishes a replica's answer from a failure of the transport.
func isReplicaError(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), "etcdserver: ")
}
