package driver

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// batchConnectionsPerEndpoint lets the shards of one machine reach every poller of a replica.
const batchConnectionsPerEndpoint = 2

// BatchBytesPerRequest bounds what BatchClient allocates for a request of the fleet: the state of a numbered write,
// and the growth of the dictionaries.
const BatchBytesPerRequest = 128

// batchKinds is 0 for the methods that the batch protocol does not carry.
var batchKinds = [methodCount]batchrpc.Kind{
	Range: batchrpc.KindRange, ReadTxn: batchrpc.KindReadTxn, LeaseKeepAlive: batchrpc.KindRenew,
	Put: batchrpc.KindPut, Txn: batchrpc.KindTxn, LeaseGrant: batchrpc.KindGrant, LeaseRevoke: batchrpc.KindRevoke,
}

var fetchMethod = rpc.NewMethod(batchrpc.FetchMethod)

// batchPool holds the connections that links share. The zero value is ready.
type batchPool struct {
	// slots maps a batchSlotKey to its *batchSlot.
	slots sync.Map
}

type batchSlotKey struct {
	poller  *reactor.Poller
	address string
	index   int
}

type batchSlot struct {
	// mutex also guards the linkCount of the slot's connections.
	mutex   sync.Mutex
	current *batchConnection
}

// batchConnection is what a rack proxy has to one replica: a Channel, and a Session that numbers the writes.
type batchConnection struct {
	*rpc.ClientConn
	slot      *batchSlot
	channel   batchrpc.Channel
	session   *batchrpc.Session
	linkCount int
}

func (p *batchPool) dialTransport(ctx context.Context, d *dialer, address string, options rpc.ClientOptions) (transport, error) {
	entry, _ := p.slots.LoadOrStore(batchSlotKey{options.Poller, address, rand.IntN(batchConnectionsPerEndpoint)}, &batchSlot{})
	slot := entry.(*batchSlot)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.current == nil || slot.current.linkCount == 0 || slot.current.isDone() {
		connection, err := rpc.Dial(ctx, address, options)
		if err != nil {
			return nil, err
		}
		slot.current = newBatchConnection(connection, slot)
	}
	slot.current.linkCount++
	return &batchTransport{leanTransport{d, slot.current.ClientConn}, slot.current}, nil
}

func runWithFlushQueue(task func(*rpc.FlushQueue)) {
	var flushQueue rpc.FlushQueue
	task(&flushQueue)
	flushQueue.Flush()
}

func newBatchConnection(connection *rpc.ClientConn, slot *batchSlot) *batchConnection {
	c := &batchConnection{ClientConn: connection, slot: slot}
	name := [16]byte([]byte(cryptorand.Text()))
	c.session = batchrpc.NewSession(batchrpc.SessionEnvironment{
		SocketName: name, AddressName: name, Send: c.channel.Send, GenerateSecret: rand.Uint64,
	})
	runWithFlushQueue(func(flushQueue *rpc.FlushQueue) { c.channel.Connect(flushQueue, c) })
	return c
}

func (c *batchConnection) isDone() bool {
	select {
	case <-c.Done():
		return true
	default:
		return false
	}
}

// GetVersion implements batchrpc.Upstream.
func (*batchConnection) GetVersion() batchrpc.Version { return batchrpc.VersionDeadlines }

func (*batchConnection) GetProbedClusterID() uint64 { return 0 }

// OpenStream implements batchrpc.Upstream.
func (c *batchConnection) OpenStream(flushQueue *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	return c.ClientConn.OpenStream(flushQueue, method, channelReceiver{receiver, c})
}

// channelReceiver ends the connection with its Channel's stream, so that the links move.
type channelReceiver struct {
	rpc.Receiver
	connection *batchConnection
}

func (r channelReceiver) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	r.Receiver.HandleClose(flushQueue, err)
	r.connection.failCalls(flushQueue)
	go r.connection.Close()
}

func (c *batchConnection) failCalls(flushQueue *rpc.FlushQueue) {
	c.session.FailCalls(flushQueue, rpctypes.ErrGRPCTimeoutDueToConnectionLost)
	c.channel.FailWaiting(flushQueue)
}

// batchTransport is one link's use of a batchConnection.
type batchTransport struct {
	leanTransport
	shared *batchConnection
}

func (t *batchTransport) closeConnection() {
	c := t.shared
	c.slot.mutex.Lock()
	c.linkCount--
	isUnused := c.linkCount == 0
	c.slot.mutex.Unlock()
	if isUnused || c.isDone() {
		c.Close()
		runWithFlushQueue(c.failCalls)
	}
}

// batchCall converts the response of one request to etcd's encoding, which the checks decode.
type batchCall struct {
	transport *batchTransport
	method    Method
	request   batchrpc.Request
	handler   rpc.ResponseHandler
	buffer    []byte
}

var batchCalls = sync.Pool{New: func() any { return new(batchCall) }}

func (t *batchTransport) sendCall(flushQueue *rpc.FlushQueue, method Method, request []byte, handler rpc.ResponseHandler) {
	kind := batchKinds[method]
	if kind == 0 {
		t.leanTransport.sendCall(flushQueue, method, request, handler)
		return
	}
	call := batchCalls.Get().(*batchCall)
	call.transport, call.method, call.handler = t, method, handler
	call.request = batchrpc.Request{Kind: kind, Caller: &t.dialer.credentials.Load().caller, Body: request}
	if kind.IsWrite() {
		call.request.Body = bytes.Clone(request)
		t.shared.session.StartWrite(flushQueue, call.request, call)
	} else {
		t.shared.channel.Send(flushQueue, call)
	}
}

func (*batchCall) NotifyAbandoned(rpc.Canceler) {}

func (*batchCall) RetainOutcome(retained *batchrpc.RetainedOutcome) { retained.Release() }

func (*batchCall) AwaitsOutcome() bool { return false }

func (c *batchCall) GetRequest() batchrpc.Request { return c.request }

func (c *batchCall) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	switch {
	case response.Form == batchrpc.FormMessage || response.Form == batchrpc.FormKeyValue:
		// Only a Range has FormKeyValue, and codec encodes its key first.
		key, _ := protowire.ConsumeBytes(c.request.Body[1:])
		c.buffer = response.AppendMessage(c.buffer[:0], key)
		c.handler.HandleResponse(flushQueue, c.buffer, nil)
	case response.Form == batchrpc.FormSeparate && c.request.Kind.IsWrite():
		c.transport.connection.Call(flushQueue, fetchMethod, response.Body, c.handler)
	case response.Form == batchrpc.FormSeparate:
		c.transport.leanTransport.sendCall(flushQueue, c.method, c.request.Body, c.handler)
	case response.Form == batchrpc.FormRetry:
		c.handler.HandleResponse(flushQueue, nil, rpctypes.ErrGRPCTimeoutDueToConnectionLost)
	default:
		c.handler.HandleResponse(flushQueue, nil, response.GetError())
	}
	batchCalls.Put(c)
}

func (t *batchTransport) openStream(flushQueue *rpc.FlushQueue, method Method, receiver rpc.Receiver) rpc.ClientStream {
	if method != LeaseKeepAlive {
		return t.leanTransport.openStream(flushQueue, method, receiver)
	}
	return &renewalStream{transport: t, receiver: receiver}
}

// renewalStream sends each message as a request. It implements the part of rpc.ClientStream that a lease uses.
type renewalStream struct {
	rpc.ClientStream
	transport *batchTransport
	receiver  rpc.Receiver
}

func (s *renewalStream) Send(flushQueue *rpc.FlushQueue, parts ...[]byte) {
	s.transport.sendCall(flushQueue, LeaseKeepAlive, bytes.Join(parts, nil), s)
}

// Cancel has nothing to do, because Stream ignores the events of an attempt that it canceled or that closed.
func (*renewalStream) Cancel(*rpc.FlushQueue) {}

func (s *renewalStream) HandleResponse(flushQueue *rpc.FlushQueue, response []byte, err error) {
	if err != nil {
		s.receiver.HandleClose(flushQueue, err)
	} else {
		s.receiver.HandleMessage(flushQueue, response)
	}
}

// CheckCluster implements batchrpc.WriteHandler.
func (*batchCall) CheckCluster(uint64) error { return nil }

func (*batchCall) CheckAfterTakeover() error { return nil }
