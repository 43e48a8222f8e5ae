package monitor

import (
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/service/api"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

const (
	// shardCount spreads a method's counters by poller, so that two cores do not write the same cache line.
	shardCount = 16
	codeCount  = codes.Unauthenticated + 1
)

// methodStatistics measures the calls of one unary method, from the handler's start to its response.
type methodStatistics struct {
	name string
	// latencyShards count the successful calls.
	latencyShards [shardCount]Histogram
	failureCounts [codeCount]atomic.Uint64
}

func (m *methodStatistics) getLatency() (sum distribution) {
	for index := range m.latencyShards {
		sum.addHistogram(&m.latencyShards[index])
	}
	return sum
}

// measureMethods wraps router's raw unary handlers: those of the KV service, and lease grants and revocations.
func measureMethods(router *rpc.Router) []*methodStatistics {
	var methods []*methodStatistics
	router.WrapUnaryHandlers(func(method string, handler rpc.UnaryHandler) rpc.UnaryHandler {
		statistics := &methodStatistics{name: path.Base(method)}
		methods = append(methods, statistics)
		return statistics.wrapHandler(handler)
	})
	return methods
}

// buildBatchObserver counts the requests of proxies' batches as calls of their methods.
func buildBatchObserver(methods []*methodStatistics) api.BatchObserver {
	var methodsByKind [batchrpc.KindNoOp + 1]*methodStatistics
	for kind := range methodsByKind {
		name := path.Base(batchrpc.Kind(kind).GetMethod())
		if index := slices.IndexFunc(methods, func(m *methodStatistics) bool { return m.name == name }); index >= 0 {
			methodsByKind[kind] = methods[index]
		}
	}
	return func(batch *rpc.Batch, kind batchrpc.Kind, latency time.Duration, err error) {
		switch m := methodsByKind[kind]; {
		case m == nil:
		case err == nil:
			m.recordSuccess(batch, latency)
		default:
			m.recordFailure(err)
		}
	}
}

func (m *methodStatistics) recordSuccess(batch *rpc.Batch, latency time.Duration) {
	m.latencyShards[batch.GetShardIndex()%shardCount].Observe(latency)
}

func (m *methodStatistics) recordFailure(err error) {
	m.failureCounts[min(status.Code(err), codeCount-1)].Add(1)
}

func (m *methodStatistics) wrapHandler(handler rpc.UnaryHandler) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, request []byte) {
		measured := measuredCallPool.Get().(*measuredCall)
		*measured = measuredCall{Call: call, statistics: m, startTime: clock.ReadMonotonic()}
		handler(batch, measured, request)
	}
}

// measuredCall is pooled, which is safe because a handler completes a call once and then drops it.
type measuredCall struct {
	rpc.Call
	statistics *methodStatistics
	startTime  time.Duration
}

var measuredCallPool = sync.Pool{New: func() any { return new(measuredCall) }}

func (c *measuredCall) Reply(batch *rpc.Batch, message []byte) {
	c.recordSuccess(batch).Reply(batch, message)
}

func (c *measuredCall) ReplyVectored(batch *rpc.Batch, parts [][]byte) {
	c.recordSuccess(batch).ReplyVectored(batch, parts)
}

func (c *measuredCall) recordSuccess(batch *rpc.Batch) rpc.Call {
	c.statistics.recordSuccess(batch, clock.ReadMonotonic()-c.startTime)
	return c.releaseCall()
}

func (c *measuredCall) ReplyInParts(response rpc.PartialResponse) {
	c.statistics.latencyShards[c.GetConnectionID()%shardCount].Observe(clock.ReadMonotonic() - c.startTime)
	// The handler uses the call while it writes the parts.
	c.Call.ReplyInParts(response)
	c.releaseCall()
}

func (c *measuredCall) Fail(batch *rpc.Batch, err error) {
	c.statistics.recordFailure(err)
	c.releaseCall().Fail(batch, err)
}

func (c *measuredCall) PrefetchState() { rpc.Prefetch(c.Call) }

func (c *measuredCall) releaseCall() rpc.Call {
	call := c.Call
	c.Call = nil
	measuredCallPool.Put(c)
	return call
}
