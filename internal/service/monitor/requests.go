package monitor

import (
	"path"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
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
	c.statistics.latencyShards[batch.GetShardIndex()%shardCount].Observe(clock.ReadMonotonic() - c.startTime)
	return c.releaseCall()
}

func (c *measuredCall) ReplyInParts(response rpc.PartialResponse) {
	c.statistics.latencyShards[c.GetConnectionID()%shardCount].Observe(clock.ReadMonotonic() - c.startTime)
	c.releaseCall().ReplyInParts(response)
}

func (c *measuredCall) Fail(batch *rpc.Batch, err error) {
	c.statistics.failureCounts[min(status.Code(err), codeCount-1)].Add(1)
	c.releaseCall().Fail(batch, err)
}

func (c *measuredCall) PrefetchState() { rpc.Prefetch(c.Call) }

func (c *measuredCall) releaseCall() rpc.Call {
	call := c.Call
	c.Call = nil
	measuredCallPool.Put(c)
	return call
}
