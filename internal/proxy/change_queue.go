package proxy

import (
	"sync"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// changeProbeMethod is a read barrier that precedes each change. Unlike the change, it can leave an upstream that is frozen or cut off.
var changeProbeMethod = &method{path: wire.ProbeMethod, isRepeatable: true, isSerial: true}

// changeQueue sends the calls on users, roles and members one at a time. They have no numbers, so
// only the response to one shows that it cannot take effect after the next. For that reason none is canceled upstream.
type changeQueue struct {
	mutex sync.Mutex
	// calls starts with the one in progress.
	calls []*forwardedCall
}

// holdCall reports whether c must wait for earlier changes. If so, startInOrder is called again. Only the first proxy holds a call.
func (q *changeQueue) holdCall(c *forwardedCall) bool {
	if !c.method.isSerial || c.isInChangeQueue || c.client.HasMetadata(wire.ProxiedMetadataKey) {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c.isInChangeQueue, q.calls = true, append(q.calls, c)
	return len(q.calls) > 1
}

func (q *changeQueue) finishCall(flushQueue *rpc.FlushQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.calls[0], q.calls = nil, q.calls[1:]; len(q.calls) > 0 {
		flushQueue.Defer(rpc.FlusherFunc(q.calls[0].startInOrder))
	}
}

func (q *changeQueue) hasCalls() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.calls) > 0
}
