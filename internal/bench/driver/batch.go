package driver

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// batchConnectionsPerEndpoint lets the shards of one machine reach every poller of a replica.
const batchConnectionsPerEndpoint = 2

// BatchBytesPerRequest bounds what BatchClient allocates for a request of the fleet: the state of a numbered write,
// and the growth of the dictionaries.
const BatchBytesPerRequest = 128

// batchKinds is 0 for the streams, and for the methods that the batch protocol does not carry.
var batchKinds = [methodCount]batchrpc.Kind{
	Range: batchrpc.KindRange, ReadTxn: batchrpc.KindReadTxn,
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
	// responseBuffer belongs to the poller, and is valid within one callback.
	responseBuffer []byte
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
	return &batchTransport{leanTransport{d, slot.current.ClientConn}, slot.current, d.credentials}, nil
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
	// credentials repeats that of the dialer, which saves a cache miss per request.
	credentials *atomic.Pointer[credentials]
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

func (t *batchTransport) buildRequest(kind batchrpc.Kind, body []byte) batchrpc.Request {
	return batchrpc.Request{Kind: kind, Caller: &t.credentials.Load().caller, Body: body}
}

// encodeResponse converts response to etcd's encoding, which the checks decode. key is that of a FormKeyValue.
func (c *batchConnection) encodeResponse(response *batchrpc.Response, key []byte) ([]byte, error) {
	switch response.Form {
	case batchrpc.FormMessage, batchrpc.FormKeyValue:
		// The checks use no other field of the header.
		shortened := batchrpc.Response{Form: response.Form, Header: wire.Header{Revision: response.Header.Revision}, Body: response.Body}
		c.responseBuffer = shortened.AppendMessage(c.responseBuffer[:0], key)
		return c.responseBuffer, nil
	case batchrpc.FormRetry:
		return nil, rpctypes.ErrGRPCTimeoutDueToConnectionLost
	default:
		return nil, response.GetError()
	}
}

// batchCall is a Call as a batchrpc.Exchange or a batchrpc.WriteHandler.
type batchCall Call

func (t *batchTransport) sendCall(flushQueue *rpc.FlushQueue, call *Call) {
	switch kind := batchKinds[call.method]; {
	case kind == 0:
		t.leanTransport.sendCall(flushQueue, call)
	case kind.IsWrite():
		t.shared.session.StartWrite(flushQueue, t.buildRequest(kind, bytes.Clone(call.Request)), (*batchCall)(call))
	default:
		t.shared.channel.Send(flushQueue, (*batchCall)(call))
	}
}

func (*batchCall) NotifyAbandoned(rpc.Canceler) {}

func (*batchCall) RetainOutcome(retained *batchrpc.RetainedOutcome) { retained.Release() }

func (*batchCall) AwaitsOutcome() bool { return false }

func (c *batchCall) GetRequest() batchrpc.Request {
	return c.transport.(*batchTransport).buildRequest(batchKinds[c.method], c.Request)
}

// PrefetchState implements rpc.Prefetcher. It includes the fields that follow the Call in its workload's request.
func (c *batchCall) PrefetchState() {
	const requestStateBytes = 4 * cacheline.Bytes
	cacheline.PrefetchRange(unsafe.Pointer(c), 0, requestStateBytes)
}

func (c *batchCall) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	call, t := (*Call)(c), c.transport.(*batchTransport)
	completer, isRange := c.completer.(RangeCompleter)
	switch {
	case isRange && (response.Form == batchrpc.FormMessage || response.Form == batchrpc.FormKeyValue):
		c.completeRange(flushQueue, completer, response)
	case response.Form == batchrpc.FormSeparate && batchKinds[c.method].IsWrite():
		t.connection.Call(flushQueue, fetchMethod, response.Body, call)
	case response.Form == batchrpc.FormSeparate:
		t.leanTransport.sendCall(flushQueue, call)
	default:
		message, err := t.shared.encodeResponse(response, c.getRangeKey())
		call.HandleResponse(flushQueue, message, err)
	}
}

// getRangeKey is for FormKeyValue. Only a Range has that form, and codec encodes its key first.
func (c *batchCall) getRangeKey() []byte {
	key, _ := protowire.ConsumeBytes(c.Request[1:])
	return key
}

func (c *batchCall) completeRange(flushQueue *rpc.FlushQueue, completer RangeCompleter, response *batchrpc.Response) {
	s := c.shard
	s.lockShard(flushQueue)
	s.outstandingCount--
	if response.Form == batchrpc.FormKeyValue {
		completer.CompleteRange(s.Response.DecodeKeyValue(response.Header.Revision, c.getRangeKey(), response.Body))
	} else {
		completer.CompleteRange(s.Response.DecodeRangeBody(response.Header.Revision, response.Body))
	}
	s.unlockShard()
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
	// request is the first message, and then never changes. The stream is the batchrpc.Exchange of all equal ones.
	request       []byte
	requestBuffer [16]byte
}

// Send takes the message as one part.
func (s *renewalStream) Send(flushQueue *rpc.FlushQueue, parts ...[]byte) {
	if s.request == nil {
		s.request = append(s.requestBuffer[:0], parts[0]...)
	} else if !bytes.Equal(s.request, parts[0]) {
		s = &renewalStream{transport: s.transport, receiver: s.receiver, request: bytes.Clone(parts[0])}
	}
	s.transport.shared.channel.Send(flushQueue, s)
}

// Cancel has nothing to do, because Stream ignores the events of an attempt that it canceled or that closed.
func (*renewalStream) Cancel(*rpc.FlushQueue) {}

func (s *renewalStream) GetRequest() batchrpc.Request {
	return s.transport.buildRequest(batchrpc.KindRenew, s.request)
}

func (s *renewalStream) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	if message, err := s.transport.shared.encodeResponse(response, nil); err != nil {
		s.receiver.HandleClose(flushQueue, err)
	} else {
		s.receiver.HandleMessage(flushQueue, message)
	}
}

// CheckCluster implements batchrpc.WriteHandler.
func (*batchCall) CheckCluster(uint64) error { return nil }

func (*batchCall) CheckAfterTakeover() error { return nil }
