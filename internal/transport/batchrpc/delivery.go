package batchrpc

import (
	"slices"
	"sync"

	"quorate/internal/platform/cacheline"
	"quorate/internal/raft"
	"quorate/internal/transport/rpc"
)

type answeredExchange struct {
	requestID uint64
	exchange  Exchange
	response  Response
	// quorum is the condition of a speculative response, and is otherwise nil.
	quorum *raft.ReadQuorum
	// pollerIndex is that of the FlushQueue that sent the request.
	pollerIndex int32
	// hasEntry is that of responseState. Only decodeResponses uses it.
	hasEntry bool
}

// responseGroup passes responses to another poller, whose core has their calls and connections in its cache.
type responseGroup struct {
	answered []answeredExchange
	// bodies backs the bodies of answered.
	bodies []byte
}

var responseGroupPool = sync.Pool{New: func() any { return new(responseGroup) }}

// distributeResponses posts the responses of other pollers than that of flushQueue, and returns the rest as a prefix of answered.
func (c *Channel) distributeResponses(flushQueue *rpc.FlushQueue, answered []answeredExchange) []answeredExchange {
	if len(c.Executors) <= 1 {
		return answered
	}
	const maxStackGroupCount = 64
	groups, own := append(make([]*responseGroup, 0, maxStackGroupCount), make([]*responseGroup, len(c.Executors))...), answered[:0]
	for _, answer := range answered {
		if int(answer.pollerIndex) == flushQueue.GetShardIndex() {
			own = append(own, answer)
			continue
		}
		if groups[answer.pollerIndex] == nil {
			groups[answer.pollerIndex] = responseGroupPool.Get().(*responseGroup)
		}
		groups[answer.pollerIndex].addResponse(answer)
	}
	for index, g := range groups {
		if g != nil {
			c.Executors[index].Post(g)
		}
	}
	return own
}

// addResponse copies the body of answer.
func (g *responseGroup) addResponse(answer answeredExchange) {
	g.bodies = append(g.bodies, answer.response.Body...)
	answer.response.Body = g.bodies[len(g.bodies)-len(answer.response.Body):]
	g.answered = append(g.answered, answer)
}

func (g *responseGroup) RunFlush(flushQueue *rpc.FlushQueue) {
	deliverResponses(flushQueue, g.answered)
	clear(g.answered)
	g.answered, g.bodies = g.answered[:0], g.bodies[:0]
	responseGroupPool.Put(g)
}

func deliverResponses(flushQueue *rpc.FlushQueue, answered []answeredExchange) {
	for group := range slices.Chunk(answered, cacheline.GroupLength) {
		prefetchExchanges(group)
		for index := range group {
			group[index].exchange.HandleResponse(flushQueue, &group[index].response)
		}
	}
}

// ClientExchange is an Exchange whose response completes a call.
type ClientExchange interface {
	rpc.Prefetcher
	// PrefetchClient starts to load what the state of PrefetchState points to.
	PrefetchClient()
}

// prefetchExchanges follows each pointer for the whole group before the next one, so that the cache misses overlap.
func prefetchExchanges(group []answeredExchange) {
	exchanges := make([]ClientExchange, 0, cacheline.GroupLength)
	for index := range group {
		cacheline.PrefetchBytes(group[index].response.Body, 6*cacheline.Bytes)
		switch exchange := group[index].exchange.(type) {
		case ClientExchange:
			exchange.PrefetchState()
			exchanges = append(exchanges, exchange)
		case rpc.Prefetcher:
			exchange.PrefetchState()
		}
	}
	for _, exchange := range exchanges {
		exchange.PrefetchClient()
	}
}
