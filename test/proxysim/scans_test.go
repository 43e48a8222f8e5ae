package proxysim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

func TestScansDelayNoLargeReadOfLightClient(t *testing.T) {
	t.Parallel()
	const scannerCount = 100
	w := newWorld(t, 0)
	for _, r := range w.cluster.replicas {
		// A scan never ends.
		r.process.router.HandleUnary(pb.KV_Range_FullMethodName, func(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
			var request wire.RangeRequest
			if testutil.RequireNoError(t, request.Decode(message)); string(request.End) != "scan" {
				call.Reply(flushQueue, wire.AppendHeader(nil, r.getHeader()))
			}
		})
	}
	startRead := func(k *worker, end string) *call {
		k.tryConnect()
		// A request of this size travels in a call of its own.
		request := &pb.RangeRequest{Key: make([]byte, 17<<10), RangeEnd: []byte(end)}
		return k.startCall(&call{kind: "range"}, rpc.NewMethod(pb.KV_Range_FullMethodName), request, 0)
	}
	host := w.hosts[0]
	pointReader, prefixReader := host.workers[0], host.workers[1]
	startRead(prefixReader, "prefix")
	w.advanceTime(time.Second)
	for range scannerCount {
		startRead(host.addWorker(), "scan")
	}
	w.advanceTime(time.Second)
	reads := []*call{startRead(pointReader, ""), startRead(prefixReader, "prefix")}
	w.advanceTime(time.Second)
	for _, read := range reads {
		if !read.hasEnded || read.err != nil {
			t.Errorf("%v has ended: %t, with %v, expected a response", read, read.hasEnded, read.err)
		}
	}
}

func TestLeaseQueryWaitsForNoScanOfItsWorker(t *testing.T) {
	t.Parallel()
	const scanCount = 100
	w := newWorld(t, 0)
	for _, r := range w.cluster.replicas {
		// A scan never ends.
		r.process.router.HandleUnary(pb.KV_Range_FullMethodName, func(*rpc.FlushQueue, rpc.Call, []byte) {})
	}
	k := w.hosts[0].workers[0]
	k.tryConnect()
	for range scanCount {
		request := &pb.RangeRequest{Key: make([]byte, 17<<10), RangeEnd: []byte("scan")}
		k.startCall(&call{kind: "range"}, rpc.NewMethod(pb.KV_Range_FullMethodName), request, 0)
	}
	w.advanceTime(time.Second)
	method := rpc.NewMethod(pb.Lease_LeaseTimeToLive_FullMethodName)
	query := k.startCall(&call{kind: "lease query"}, method, &pb.LeaseTimeToLiveRequest{ID: 1}, 0)
	w.advanceTime(100 * time.Millisecond)
	if !query.hasEnded || query.err != nil {
		t.Errorf("%v has ended: %t, with %v, expected a response", query, query.hasEnded, query.err)
	}
}
