package proxysim

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv/outcome"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	serializableKind = "serializable range"
	streamKind       = "range stream"
	// minOutageTimeout is below the 5 s without an upstream after which a proxy fails its calls.
	minOutageTimeout = 4 * time.Second
	// maxLatency covers an election, a failover in each tier, and two pauses of the host proxy.
	maxLatency  = 3 * time.Second
	maxKeyCount = 4
)

// history is what the checkers know.
type history struct {
	// keyCount is the number of keys that each host uses, up to maxKeyCount.
	keyCount            int
	calls               []*call
	renewalTimesByLease map[int64]time.Duration
	// leaseEpoch counts the faults that end all leases.
	leaseEpoch int
	// sessionEndTime is when apply last reported an ended session. Until outageExcuseTime, a proxy may have had no upstream for minOutageTimeout.
	sessionEndTime, outageExcuseTime time.Duration
	// Until latencyExcuseTime, a host may have no healthy path with spare capacity.
	latencyExcuseTime time.Duration
	// restoreTime is that of the latest restore. lateCallAcrossRestore describes a call that exceeds
	// maxLatency only with its time before a restore. Only TestFormerlyLateSeedsMeetLatencyBound reports that.
	restoreTime           time.Duration
	lateCallAcrossRestore string
}

// call is a worker's put or read.
type call struct {
	index    int
	kind     string
	worker   *worker
	conn     *socket
	run      *proxyRun
	hasEnded bool
	// firstLaterIndex is that of the first call, on any connection, that must follow this one, or 0.
	firstLaterIndex      int
	sendTime, cancelTime time.Duration
	err                  error

	// revision is that of a put's execution, or 0. For a read it is the least one allowed.
	revision int64
	// previousIndex is that of the value that the put replaced, or -1.
	previousIndex int
	// exclusion says how a worker has learned that the put will never take effect.
	exclusion string
	// keys holds the indexes of the keys that the call writes or reads.
	keys []int
	// The counts are those of run.canceledPuts and of conn.canceledPuts when a read was sent.
	runCanceledCounts, connCanceledCounts [maxKeyCount]int
}

func (c *call) String() string { return fmt.Sprintf("%s %d of %s", c.kind, c.index, c.worker.name) }

// cancellationLog holds puts in the order of their cancellations. A read has decided the first decidedCount.
type cancellationLog struct {
	puts         []*call
	decidedCount int
}

// proxyRun is what the workers have learned through one process of their proxy.
type proxyRun struct {
	canceledPuts [maxKeyCount]cancellationLog
	// appliedRevision is the highest of a put that was reported as applied.
	appliedRevision int64
	// decidedRevisions has the highest of each key's puts that a read has decided.
	decidedRevisions [maxKeyCount]int64
}

func (w *world) recordCall(c *call) {
	c.index, c.sendTime, c.run = len(w.calls), w.now, c.worker.host.run
	w.calls = append(w.calls, c)
	if c.kind == serializableKind {
		c.revision = c.run.appliedRevision
	} else if c.kind != "put" {
		c.revision = w.cluster.state.GetStore().GetRevision()
	}
	for _, key := range c.keys {
		c.runCanceledCounts[key] = len(c.run.canceledPuts[key].puts)
		c.connCanceledCounts[key] = len(c.conn.canceledPuts[key].puts)
		if c.kind == serializableKind {
			c.revision = max(c.revision, c.run.decidedRevisions[key])
		}
	}
	w.traceEvent("%v is sent", c)
}

// recordCancellation runs when the cancellation is in the proxy's socket, even if the proxy is paused.
func (w *world) recordCancellation(c *call) {
	w.traceEvent("%v is canceled", c)
	if c.hasEnded, c.cancelTime, c.err = true, w.now, errStreamCanceled; c.kind != "put" {
		return
	}
	c.firstLaterIndex = len(w.calls)
	for _, log := range []*cancellationLog{&c.conn.canceledPuts[c.keys[0]], &c.run.canceledPuts[c.keys[0]]} {
		log.puts = append(log.puts, c)
	}
}

func (w *world) recordResult(c *call, response []byte, err error) {
	if c.hasEnded {
		return
	}
	c.hasEnded, c.firstLaterIndex, c.err = true, len(w.calls), err
	w.traceEvent("%v returns %v", c, err)
	result := outcome.Classify(err)
	switch {
	case c.kind != "put" && err == nil:
		// This message has only the header, which is the first field of every response.
		var decoded pb.CompactionResponse
		testutil.RequireNoError(w.t, proto.Unmarshal(response, &decoded))
		w.checkRead(c, decoded.Header.GetRevision())
	case c.kind != "put":
	case result == outcome.Applied:
		w.checkAppliedPut(c, response)
	case result == outcome.NotExecuted || strings.Contains(err.Error(), "no replica is available"):
		w.excludePut(c, 0, fmt.Sprint("it returned ", err))
	}
	if latency := w.now - c.sendTime; latency > maxLatency && c.sendTime >= w.latencyExcuseTime {
		if w.now-w.restoreTime > maxLatency {
			w.reportViolation("latency", "%v took %v, although a working path had capacity", c, latency)
		}
		w.lateCallAcrossRestore = fmt.Sprintf("%v took %v", c, latency)
	}
	isExcused := c.conn.isClosed() || c.sendTime < w.outageExcuseTime || (c.kind == "put" && c.sendTime < w.sessionEndTime)
	if err != nil && !outcome.IsOverload(err) && !isExcused {
		w.reportViolation("availability", "%v returned %v", c, err)
	}
}

// excludePut requires that put is never executed, unless it was by maxRevision.
func (w *world) excludePut(put *call, maxRevision int64, reason string) {
	if put.exclusion = reason; put.revision > maxRevision {
		w.reportViolation("outcome", "%v has revision %d, but %s", put, put.revision, reason)
	}
}

func (w *world) checkRead(read *call, revision int64) {
	if revision < read.revision {
		w.reportViolation("linearizability", "%v has revision %d, expected at least %d", read, revision, read.revision)
	}
	for _, key := range read.keys {
		w.decidePuts(&read.run.canceledPuts[key], read.runCanceledCounts[key], read, revision)
		w.decidePuts(&read.conn.canceledPuts[key], read.connCanceledCounts[key], read, revision)
	}
}

func (w *world) decidePuts(log *cancellationLog, count int, read *call, revision int64) {
	for ; log.decidedCount < count; log.decidedCount++ {
		put := log.puts[log.decidedCount]
		w.excludePut(put, revision, fmt.Sprintf("%v followed its cancellation and had revision %d", read, revision))
		decidedRevision := &read.run.decidedRevisions[put.keys[0]]
		*decidedRevision = max(*decidedRevision, put.revision)
	}
}

func decodeCallIndex(value []byte) int {
	if index, size := binary.Uvarint(value); size > 0 {
		return int(index)
	}
	return -1
}

func (w *world) checkAppliedPut(put *call, message []byte) {
	var response pb.PutResponse
	testutil.RequireNoError(w.t, proto.Unmarshal(message, &response))
	if put.revision == 0 || (put.err == nil && (response.Header.Revision != put.revision || decodeCallIndex(response.PrevKv.GetValue()) != put.previousIndex)) {
		w.reportViolation("outcome", "%v returned %v and %v, expected revision %d and the value of put %d", put, response.Header, put.err, put.revision, put.previousIndex)
	}
	put.run.appliedRevision = max(put.run.appliedRevision, put.revision)
}

// transmissionChecker decodes the requests that a host proxy sends.
type transmissionChecker struct{ *world }

func (w *world) newTransmissionChecker(stream rpc.ServerStream) rpc.Receiver {
	return batchrpc.NewStreamHandler(new(batchrpc.LoadMeter), nil, func(*batchrpc.ServerStream) batchrpc.Handler { return transmissionChecker{w} })(nil, stream)
}

func (w transmissionChecker) HandleRequests(_ *rpc.FlushQueue, _ uint64, requests []batchrpc.Request) {
	// A message can be encoded before a cancellation and a pause, and be sent after them.
	const maxSendDelay = maxHostPause + 100*time.Millisecond
	for _, request := range requests {
		var decoded wire.PutRequest
		if request.Kind != batchrpc.KindPut || decoded.Decode(request.Body) != nil {
			continue
		}
		if put := w.calls[decodeCallIndex(decoded.Value)]; put.cancelTime != 0 && w.now-put.cancelTime > maxSendDelay {
			w.reportViolation("cancellation", "%v is sent, although it was canceled at %v", put, put.cancelTime)
		}
	}
}

// checkExecution follows each command that has made a revision.
func (w *world) checkExecution() {
	store := w.cluster.state.GetStore()
	for _, host := range w.hosts {
		for key := range w.keyCount {
			if current, _, _ := store.GetLatest(host.formatKey(key)); current.ModRevision == store.GetRevision() {
				put := w.calls[decodeCallIndex(current.Value)]
				w.checkExecutedPut(host, put, current.ModRevision)
			}
		}
	}
}

func (w *world) checkExecutedPut(host *proxyMachine, put *call, revision int64) {
	w.traceEvent("%v is executed at revision %d", put, revision)
	switch {
	case put.revision != 0:
		w.reportViolation("exactly once", "%v is executed at revisions %d and %d", put, put.revision, revision)
	case put.exclusion != "":
		w.reportViolation("outcome", "%v is executed, although %s", put, put.exclusion)
	case put.firstLaterIndex != 0 && put.firstLaterIndex <= host.maxExecutedIndex:
		w.reportViolation("order", "%v is executed after %v, which was sent after it had ended", put, w.calls[host.maxExecutedIndex])
	case put.index < put.worker.maxExecutedIndex:
		w.reportViolation("order", "%v is executed after %v", put, w.calls[put.worker.maxExecutedIndex])
	}
	put.revision, put.previousIndex = revision, host.valueIndexes[put.keys[0]]
	host.valueIndexes[put.keys[0]] = put.index
	host.maxExecutedIndex, put.worker.maxExecutedIndex = max(host.maxExecutedIndex, put.index), put.index
}

func (w *world) recordRenewal(request []byte) {
	w.renewalTimesByLease[testutil.RequireResult(wire.DecodeInt(request, wire.LeaseIDField))(w.t)] = w.now
}

// checkLeases follows the expiries of each entry.
func (w *world) checkLeases() {
	c := w.cluster
	_, expiredCount := c.state.GetLeaseCounts()
	if expiredCount == c.expiredLeaseCount {
		return
	}
	c.expiredLeaseCount = expiredCount
	for _, k := range w.listWorkers() {
		var lease pb.LeaseTimeToLiveResponse
		message := testutil.RequireResult(c.state.NewQuery().ReadTimeToLive(&fsm.QueryOptions{Budget: fsm.UnlimitedBudget}, k.leaseID, false))(w.t)
		if testutil.RequireNoError(w.t, proto.Unmarshal(message, &lease)); k.leaseID != 0 && lease.GrantedTTL == 0 {
			w.reportViolation("isolation", "the lease of %s has ended; it was last renewed at %v", k.name, w.renewalTimesByLease[k.leaseID])
		}
	}
}

// forgetLeases precedes a fault that no lease survives.
func (w *world) forgetLeases() {
	w.leaseEpoch++
	for _, k := range w.listWorkers() {
		k.leaseID = 0
	}
}

// checkLiveness requires that every call ends, and that each proxy then serves calls of every kind, which needs credit on all its lanes.
func (w *world) checkLiveness() {
	for _, k := range w.listWorkers() {
		k.meanInterval = 0
	}
	for _, r := range w.cluster.replicas {
		r.refusalPercent = 0
	}
	w.advanceTime(3 * time.Second)
	firstIndex := len(w.calls)
	for _, k := range w.listWorkers() {
		for k.tryConnect(); len(w.calls) == firstIndex || w.drawChance(80); {
			k.startWrite(0)
			k.startRead(0)
		}
	}
	w.advanceTime(2 * time.Second)
	for _, c := range w.calls {
		if !c.hasEnded || (c.index >= firstIndex && c.err != nil) {
			w.reportViolation("liveness", "%v from %v has ended: %t, with %v", c, c.sendTime, c.hasEnded, c.err)
		}
	}
}
