package proxysim

import (
	"encoding/binary"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	leaseTTLSeconds = 5
	renewalInterval = 500 * time.Millisecond
)

var (
	putMethod       = rpc.NewMethod(pb.KV_Put_FullMethodName)
	grantMethod     = rpc.NewMethod(pb.Lease_LeaseGrant_FullMethodName)
	keepAliveMethod = rpc.NewMethod(pb.Lease_LeaseKeepAlive_FullMethodName)
)

// worker has one connection to its host's proxy. It sends calls without waiting for earlier ones, and keeps a lease.
type worker struct {
	*poller
	name string
	host *proxyMachine
	conn *socket
	// meanInterval separates its calls. It sends none while that is 0.
	meanInterval                     time.Duration
	cancelPercent, largeValuePercent int
	maxExecutedIndex                 int

	// leaseID is 0 until a grant has succeeded.
	leaseID  int64
	renewals *stream
	// renewalTimes holds the send times of the unanswered renewals.
	renewalTimes []time.Duration
	isGranting   bool
}

func (k *worker) encodeMessage(message proto.Message) []byte {
	return testutil.RequireResult(proto.Marshal(message))(k.world.t)
}

func (k *worker) tryConnect() bool {
	if k.conn == nil || k.conn.isClosed() {
		k.conn = k.dialMachine(k.host.machine)
	}
	return k.conn != nil
}

func (k *worker) runCalls() {
	w := k.world
	if k.meanInterval == 0 {
		return
	}
	w.runAfter(w.drawDuration(2*k.meanInterval), k.runCalls)
	if !k.tryConnect() {
		return
	}
	var timeout time.Duration
	if w.drawChance(k.cancelPercent) {
		timeout = 1 + w.drawDuration(pickRandom(w, 5*time.Millisecond, 100*time.Millisecond, 2*time.Second))
	}
	pickRandom(w, k.startWrite, k.startRead)(timeout)
}

// startWrite puts the call's index into a key of its host, so that the keys' history is the order of execution.
func (k *worker) startWrite(timeout time.Duration) *call {
	w := k.world
	value := binary.AppendUvarint(nil, uint64(len(w.calls)))
	if w.drawChance(k.largeValuePercent) {
		value = append(value, make([]byte, pickRandom(w, 2<<10, 20<<10))...)
	}
	key := w.drawKey()
	request := &pb.PutRequest{Key: k.host.formatKey(key), Value: value, PrevKv: true}
	return k.startCall(&call{kind: "put", keys: []int{key}}, putMethod, request, timeout)
}

// drawKey uses no randomness if a host has one key.
func (w *world) drawKey() int {
	if w.keyCount == 1 {
		return 0
	}
	return w.random.IntN(w.keyCount)
}

func (k *worker) startRead(timeout time.Duration) *call {
	keys := []int{k.world.drawKey()}
	list := &pb.RangeRequest{Key: k.host.formatKey(keys[0])}
	for lastKey := k.world.drawKey(); keys[len(keys)-1] < lastKey; {
		keys = append(keys, keys[0]+len(keys))
		list.RangeEnd = k.host.formatKey(lastKey + 1)
	}
	kind, path, request := "range", pb.KV_Range_FullMethodName, proto.Message(list)
	switch k.world.random.IntN(10) {
	case 0:
		kind, path = streamKind, pb.KV_RangeStream_FullMethodName
	case 1:
		kind, path, request = "lease query", pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: 1}
	case 2:
		kind, path, request = "txn", pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: list}}}}
	case 3, 4:
		kind, list.Serializable = serializableKind, true
	}
	return k.startCall(&call{kind: kind, keys: keys}, rpc.NewMethod(path), request, timeout)
}

// startCall cancels c after timeout, unless that is 0. Half of those calls announce it as their deadline.
func (k *worker) startCall(c *call, method *rpc.Method, request proto.Message, timeout time.Duration) *call {
	w := k.world
	c.worker, c.conn = k, k.conn
	w.recordCall(c)
	sent := k.conn.startCall(k.flushQueue, method, pickRandom(w, 0, timeout), k.encodeMessage(request), func(_ *rpc.FlushQueue, response []byte, err error) {
		if w.recordResult(c, response, err); c.kind == "put" && k.meanInterval != 0 && w.drawChance(20) && k.tryConnect() {
			k.startRead(0)
		}
	})
	if receiver := sent.receiver.(receiverFuncs); c.kind == streamKind {
		// A stream that has started stays on its connection. This one has only one message.
		receiver.onMessage = func(_ *rpc.FlushQueue, message []byte) { w.recordResult(c, message, nil) }
		sent.receiver = receiver
	}
	if timeout != 0 {
		w.runAfter(timeout, func() {
			if !sent.hasEnded {
				sent.Cancel(k.flushQueue)
				w.recordCancellation(c)
			}
		})
	}
	return c
}

func (k *worker) keepLease() {
	w := k.world
	w.runAfter(renewalInterval, k.keepLease)
	switch {
	case !k.tryConnect() || k.isGranting:
	case k.leaseID == 0:
		id, epoch := int64(w.allocateID()), w.leaseEpoch
		k.isGranting = true
		startTime := w.now
		k.conn.startCall(k.flushQueue, grantMethod, 0, k.encodeMessage(&pb.LeaseGrantRequest{ID: id, TTL: leaseTTLSeconds}), func(_ *rpc.FlushQueue, _ []byte, err error) {
			// A client counts the TTL from its request.
			if k.isGranting = false; err == nil && epoch == w.leaseEpoch && w.now-startTime < renewalInterval {
				k.leaseID = id
			}
		})
	default:
		if k.renewals == nil || k.renewals.hasEnded {
			k.renewalTimes, k.renewals = nil, k.conn.openStream(keepAliveMethod, 0, receiverFuncs{k.checkRenewal, func(*rpc.FlushQueue, error) {}})
		}
		k.renewalTimes = append(k.renewalTimes, w.now)
		k.renewals.Send(k.flushQueue, wire.AppendInt(nil, wire.LeaseIDField, k.leaseID))
	}
}

func (k *worker) checkRenewal(_ *rpc.FlushQueue, message []byte) {
	var response pb.LeaseKeepAliveResponse
	w, sendTime := k.world, k.renewalTimes[0]
	testutil.RequireNoError(w.t, proto.Unmarshal(message, &response))
	if k.renewalTimes = k.renewalTimes[1:]; w.renewalTimesByLease[response.ID] < sendTime {
		w.reportViolation("expiry", "%s has the response to a renewal from %v that was not committed", k.name, sendTime)
	}
	w.traceEvent("%s renewed its lease in %v", k.name, w.now-sendTime)
}

func (m *proxyMachine) addWorker() *worker {
	// The workers share the proxy's address, and so a connection without delay.
	local := &machine{world: m.world, address: m.address}
	k := &worker{poller: local.startProcess(1).pollers[0], name: fmt.Sprint(m.address, "/", len(m.workers)), host: m}
	m.workers = append(m.workers, k)
	m.world.runAfter(m.world.drawDuration(renewalInterval), k.keepLease)
	return k
}
