package lock

import (
	"bytes"
	"time"

	"quorate/internal/transport/rpc"
)

// innerCall is a unary call to a raw handler of this process, with the credentials of a client. It takes no goroutine.
type innerCall struct {
	*rpc.CallDescription
	// handleResponse runs once, on any goroutine. It must not block or keep message.
	handleResponse func(flushQueue *rpc.FlushQueue, message []byte, err error)
}

func (c *innerCall) Reply(flushQueue *rpc.FlushQueue, message []byte) {
	c.handleResponse(flushQueue, message, nil)
}

func (c *innerCall) ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte) {
	c.Reply(flushQueue, bytes.Join(parts, nil))
}

func (c *innerCall) ReplyInParts(response rpc.PartialResponse) {
	message := make([]byte, 0, response.TotalBytes)
	var err error
	for err == nil && len(message) < response.TotalBytes {
		err = response.WritePart(func(part []byte) { message = append(message, part...) })
	}
	var flushQueue rpc.FlushQueue
	c.handleResponse(&flushQueue, message, err)
	flushQueue.Flush()
}

func (c *innerCall) Fail(flushQueue *rpc.FlushQueue, err error) {
	c.handleResponse(flushQueue, nil, rpc.ConvertToStatus(err).Err())
}

func (*innerCall) IsAbandoned() bool { return false }

func (*innerCall) NotifyAbandoned(rpc.Canceler) {}

// innerWrite is an innerCall that is canceled, confirmed and ordered as if client had sent it.
// client must not be completed before it.
type innerWrite struct {
	innerCall
	client rpc.Call
}

func (c *innerWrite) IsAbandoned() bool { return c.client.IsAbandoned() }

func (c *innerWrite) NotifyAbandoned(canceler rpc.Canceler) { c.client.NotifyAbandoned(canceler) }

// GetRemainingTime implements rpc.GetRemainingTime.
func (c *innerWrite) GetRemainingTime() (time.Duration, bool) { return rpc.GetRemainingTime(c.client) }

// ConfirmClient implements rpc.Confirmer.
func (c *innerWrite) ConfirmClient(flushQueue *rpc.FlushQueue, task rpc.Flusher) bool {
	return rpc.ConfirmClient(flushQueue, c.client, task)
}
