package listener

import (
	"bytes"
	"sync"

	"quorate/internal/transport/rpc"
)

// maxPolledResponseBytes bounds the encoding work of a poller, and the memory for a client that does not read.
const maxPolledResponseBytes = 8 << 10

// bodyPool holds the buffers of polledCall.body.
var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

// polledCall is the rpc.Call of one request of a polledConnection, and the task that sends its response.
type polledCall struct {
	*rpc.CallDescription
	connection *polledConnection
	// body is nil unless the call has a response that the poller can send.
	body *[]byte

	mutex       sync.Mutex
	canceler    rpc.Canceler
	isAbandoned bool
}

func (c *polledCall) Reply(flushQueue *rpc.FlushQueue, message []byte) {
	if len(message) <= maxPolledResponseBytes {
		buffer := bodyPool.Get().(*[]byte)
		if body, err := c.connection.server.options.ReadRoute.AppendResponse((*buffer)[:0], message); err == nil {
			*buffer = body
			c.body = buffer
		}
	}
	c.completeCall(flushQueue)
}

func (c *polledCall) ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte) {
	c.Reply(flushQueue, bytes.Join(parts, nil))
}

func (c *polledCall) ReplyInParts(rpc.PartialResponse) { c.completeCall(new(rpc.FlushQueue)) }

func (c *polledCall) Fail(flushQueue *rpc.FlushQueue, _ error) { c.completeCall(flushQueue) }

func (c *polledCall) completeCall(flushQueue *rpc.FlushQueue) {
	c.mutex.Lock()
	c.canceler = nil
	c.mutex.Unlock()
	if executor := c.connection.executor; flushQueue.GetExecutor() == executor {
		flushQueue.Defer(c)
	} else {
		executor.Post(c)
	}
}

// RunFlush runs on the connection's poller.
func (c *polledCall) RunFlush(flushQueue *rpc.FlushQueue) {
	if c.body == nil {
		c.connection.finishCall(flushQueue, nil)
		return
	}
	c.connection.finishCall(flushQueue, *c.body)
	bodyPool.Put(c.body)
}

func (c *polledCall) IsAbandoned() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isAbandoned
}

func (c *polledCall) NotifyAbandoned(canceler rpc.Canceler) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isAbandoned {
		canceler.Cancel()
	} else {
		c.canceler = canceler
	}
}

func (c *polledCall) abandonCall() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isAbandoned = true
	if c.canceler != nil {
		c.canceler.Cancel()
		c.canceler = nil
	}
}
