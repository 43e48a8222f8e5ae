package proxy

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

var errLinkAbandoned = status.Error(codes.Unavailable, "quorate proxy: the upstream is unresponsive")

// upstreamConn is an *rpc.ClientConn, except in a Simulation.
type upstreamConn interface {
	OpenStream(flushQueue *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream
	Call(flushQueue *rpc.FlushQueue, method *rpc.Method, request []byte, handler rpc.ResponseHandler)
	CallAndWait(ctx context.Context, method *rpc.Method, request []byte) ([]byte, error)
	Done() <-chan struct{}
	Close()
	Abort()
}

// link is one connection to an upstream. It is closed when its last reference is released.
type link struct {
	conn     upstreamConn
	executor rpc.Executor
	// status is that of the first probe.
	status         *batchrpc.Status
	referenceCount atomic.Int64
	isAbandoned    atomic.Bool

	mutex sync.Mutex
	// movableCalls holds each call's position among the addedCount so far.
	movableCalls map[movableCall]int
	addedCount   int
}

// newLink returns a link with one reference.
func newLink(conn upstreamConn, executor rpc.Executor) *link {
	l := &link{conn: conn, executor: executor, movableCalls: map[movableCall]int{}}
	l.referenceCount.Store(1)
	return l
}

// movableCall is a call that another upstream may be able to complete.
type movableCall interface {
	// leaveLink runs as a task of the link's executor.
	leaveLink(flushQueue *rpc.FlushQueue)
}

func (l *link) addMovableCall(call movableCall) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.movableCalls[call], l.addedCount = l.addedCount, l.addedCount+1; l.isAbandoned.Load() {
		l.executor.Post(rpc.FlusherFunc(call.leaveLink))
	}
}

func (l *link) removeMovableCall(call movableCall) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.movableCalls, call)
}

// acquireReference returns l, or nil if l is nil or accepts no more calls.
func (l *link) acquireReference() *link {
	for l != nil && !l.isDone() {
		if count := l.referenceCount.Load(); count == 0 {
			break
		} else if l.referenceCount.CompareAndSwap(count, count+1) {
			return l
		}
	}
	return nil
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

// abandonLink follows a failover. The upstream may only be slow, so the calls that cannot be repeated stay.
// If it is frozen, it must find the cancellation of the others together with their requests, or else a reset.
func (l *link) abandonLink() {
	l.isAbandoned.Store(true)
	l.moveCalls()
}

// moveCalls sends the dedicated streams that can be repeated to another upstream, and the batch streams too if l is abandoned.
func (l *link) moveCalls() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, call := range slices.SortedFunc(maps.Keys(l.movableCalls), func(left, right movableCall) int { return l.movableCalls[left] - l.movableCalls[right] }) {
		l.executor.Post(rpc.FlusherFunc(call.leaveLink))
	}
}

// convertCallError describes a stream that this proxy has canceled. If its client is still waiting, moveCalls did so.
func convertCallError(err error) error {
	if status.Code(err) == codes.Canceled {
		return errLinkAbandoned
	}
	return err
}

// isLinkFailure reports whether err comes from a connection, a proxy or a failing replica, so that another upstream may answer.
func isLinkFailure(err error) bool {
	return status.Code(err) == codes.Unavailable && (!strings.HasPrefix(status.Convert(err).Message(), "etcdserver: ") || batchrpc.IsReplicaFailure(err))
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
func (l *link) openStream(flushQueue *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	l.referenceCount.Add(1)
	return l.conn.OpenStream(flushQueue, method, linkReceiver{receiver, l})
}

type linkReceiver struct {
	rpc.Receiver
	link *link
}

func (r linkReceiver) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	r.Receiver.HandleClose(flushQueue, err)
	r.link.releaseReference()
}

// GetVersion implements batchrpc.Upstream.
func (l *link) GetVersion() batchrpc.Version { return l.status.Version }

// GetProbedClusterID implements batchrpc.Upstream.
func (l *link) GetProbedClusterID() uint64 { return l.status.Header.ClusterID }

// OpenStream implements batchrpc.Upstream.
func (l *link) OpenStream(flushQueue *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	call := &batchCall{Receiver: receiver, link: l}
	call.stream = l.openStream(flushQueue, method, call)
	l.addMovableCall(call)
	return call.stream
}

// batchCall is the stream of a batchrpc.Channel. Its failure closes the link, so that its owner connects again.
type batchCall struct {
	rpc.Receiver
	link   *link
	stream rpc.ClientStream
}

func (c *batchCall) leaveLink(flushQueue *rpc.FlushQueue) {
	if c.link.isAbandoned.Load() {
		c.stream.Cancel(flushQueue)
	}
}

func (c *batchCall) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	if c.link.removeMovableCall(c); err != nil && !c.link.isAbandoned.Load() && !c.link.isDone() {
		c.link.conn.Close()
	}
	c.Receiver.HandleClose(flushQueue, err)
}
