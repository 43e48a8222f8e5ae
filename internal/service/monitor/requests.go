package monitor

import (
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/clock"
	"quorate/internal/service/api"
	"quorate/internal/service/executor"
	"quorate/internal/service/usage"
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
	// kind is zero unless a batch can carry the method.
	kind    batchrpc.Kind
	backend *api.Backend
	sampler *usage.Sampler
	_       cacheline.Padding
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

// measureMethods wraps router's raw unary handlers: those of the KV and Coordination services, and
// lease grants and revocations.
func measureMethods(router *rpc.Router, backend *api.Backend) []*methodStatistics {
	var methods []*methodStatistics
	router.WrapUnaryHandlers(func(method string, handler rpc.UnaryHandler) rpc.UnaryHandler {
		statistics := &methodStatistics{name: path.Base(method), backend: backend, sampler: backend.Sampler}
		for kind := range batchrpc.KindLimit {
			if kind.GetMethod() == method {
				statistics.kind = kind
			}
		}
		router.AddRefusalObserver(method, func(_ rpc.CallInfo, callCount int) {
			statistics.failureCounts[codes.ResourceExhausted].Add(uint64(callCount))
		})
		methods = append(methods, statistics)
		return statistics.wrapHandler(handler)
	})
	return methods
}

// buildBatchObserver counts the requests of proxies' batches as calls of their methods.
func buildBatchObserver(methods []*methodStatistics) executor.BatchObserver {
	var methodsByKind [batchrpc.KindLimit]*methodStatistics
	for kind := range methodsByKind {
		name := path.Base(batchrpc.Kind(kind).GetMethod())
		if index := slices.IndexFunc(methods, func(m *methodStatistics) bool { return m.name == name }); index >= 0 {
			methodsByKind[kind] = methods[index]
		}
	}
	return func(flushQueue *rpc.FlushQueue, kind batchrpc.Kind, requestCount int, latency time.Duration, err error) {
		switch m := methodsByKind[kind]; {
		case m == nil:
		case err == nil:
			m.recordSuccesses(flushQueue, requestCount, latency)
		default:
			m.recordFailure(err)
		}
	}
}

func (m *methodStatistics) recordSuccesses(flushQueue *rpc.FlushQueue, requestCount int, latency time.Duration) {
	m.latencyShards[flushQueue.GetShardIndex()%shardCount].observeRepeatedly(latency, uint64(requestCount))
}

func (m *methodStatistics) recordFailure(err error) {
	m.failureCounts[min(status.Code(err), codeCount-1)].Add(1)
}

func (m *methodStatistics) wrapHandler(handler rpc.UnaryHandler) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
		measured := measuredCallPool.Get().(*measuredCall)
		*measured = measuredCall{Call: call, statistics: m, startTime: clock.ReadMonotonic(), key: measured.key[:0]}
		if measured.isSampled = m.sampler.IsActive(); measured.isSampled {
			key := executor.FindRequestKey(m.kind, request)
			measured.key = append(measured.key, key[:min(len(key), usage.MaxKeyBytes)]...)
			m.sampler.RecordMessage(call, usage.Message{Key: key, RequestCount: 1, ByteCount: len(request)})
		}
		handler(flushQueue, measured, request)
	}
}

// measuredCall is pooled, which is safe because a handler completes a call once and then drops it.
type measuredCall struct {
	rpc.Call
	statistics *methodStatistics
	startTime  time.Duration
	// key is the start of the request's key if isSampled.
	key       []byte
	isSampled bool
}

var measuredCallPool = sync.Pool{New: func() any { return new(measuredCall) }}

func (c *measuredCall) Reply(flushQueue *rpc.FlushQueue, message []byte) {
	c.sampleResponse(len(message))
	c.recordSuccess(flushQueue).Reply(flushQueue, message)
}

func (c *measuredCall) ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte) {
	for _, part := range parts {
		c.sampleResponse(len(part))
	}
	c.recordSuccess(flushQueue).ReplyVectored(flushQueue, parts)
}

func (c *measuredCall) sampleResponse(byteCount int) {
	if c.isSampled {
		c.statistics.sampler.RecordMessage(c.Call, usage.Message{Key: c.key, ByteCount: byteCount})
	}
}

func (c *measuredCall) recordSuccess(flushQueue *rpc.FlushQueue) rpc.Call {
	c.statistics.recordSuccesses(flushQueue, 1, clock.ReadMonotonic()-c.startTime)
	return c.releaseCall()
}

func (c *measuredCall) ReplyInParts(response rpc.PartialResponse) {
	c.sampleResponse(response.TotalBytes)
	c.statistics.latencyShards[c.GetConnectionID()%shardCount].Observe(clock.ReadMonotonic() - c.startTime)
	// The handler uses the call while it writes the parts.
	c.Call.ReplyInParts(response)
	c.releaseCall()
}

func (c *measuredCall) Fail(flushQueue *rpc.FlushQueue, err error) {
	c.statistics.recordFailure(err)
	c.statistics.backend.Audit.LogRefusal(c.Call, c.GetRemoteHost(), c.statistics.name, err)
	c.releaseCall().Fail(flushQueue, err)
}

func (c *measuredCall) PrefetchState() { rpc.Prefetch(c.Call) }

// FindResponseBacklog implements rpc.FindResponseBacklog.
func (c *measuredCall) FindResponseBacklog() *rpc.ResponseBacklog {
	return rpc.FindResponseBacklog(c.Call)
}

// IsOriginAbandoned implements rpc.IsOriginAbandoned.
func (c *measuredCall) IsOriginAbandoned() bool { return rpc.IsOriginAbandoned(c.Call) }

// GetRemainingTime implements rpc.GetRemainingTime.
func (c *measuredCall) GetRemainingTime() (time.Duration, bool) { return rpc.GetRemainingTime(c.Call) }

func (c *measuredCall) releaseCall() rpc.Call {
	call := c.Call
	c.Call = nil
	measuredCallPool.Put(c)
	return call
}
