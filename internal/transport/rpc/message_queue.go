package rpc

import (
	"context"
	"io"
	"sync"

	"google.golang.org/grpc/status"
)

// messageQueueLimitBytes is the size at which a MessageQueue asks its producer to pause.
const messageQueueLimitBytes = 256 << 10

// WakeSignal wakes one goroutine. A notification without a waiter is kept for the next wait.
type WakeSignal chan struct{}

// NewWakeSignal returns a signal without a notification.
func NewWakeSignal() WakeSignal { return make(WakeSignal, 1) }

// NotifyWaiter never blocks.
func (s WakeSignal) NotifyWaiter() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// WaitForSignal returns a status error if ctx ends first.
func (s WakeSignal) WaitForSignal(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// MessageQueue carries messages from callbacks, which must not block, to one goroutine.
type MessageQueue struct {
	// Signal is notified when the queue changes.
	Signal WakeSignal
	// handleFullChange is called with mutex held, so that its calls keep their order.
	handleFullChange func(flushQueue *FlushQueue, isFull bool)

	mutex     sync.Mutex
	messages  [][]byte
	byteCount int
	isFull    bool
	// endError is non-nil once the queue is closed; io.EOF is a normal end.
	endError error
}

// NewMessageQueue returns an empty queue that calls handleFullChange when its producer must pause or resume.
func NewMessageQueue(handleFullChange func(flushQueue *FlushQueue, isFull bool)) *MessageQueue {
	return &MessageQueue{Signal: NewWakeSignal(), handleFullChange: handleFullChange}
}

// PushMessage takes ownership of message. It does nothing after CloseQueue.
func (q *MessageQueue) PushMessage(flushQueue *FlushQueue, message []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.endError == nil {
		q.messages = append(q.messages, message)
		q.addBytes(flushQueue, messageHeaderBytes+len(message))
		q.Signal.NotifyWaiter()
	}
}

func (q *MessageQueue) addBytes(flushQueue *FlushQueue, delta int) {
	q.byteCount += delta
	if isFull := q.byteCount >= messageQueueLimitBytes; isFull != q.isFull {
		q.isFull = isFull
		q.handleFullChange(flushQueue, isFull)
	}
}

// CloseQueue makes pop return err, or io.EOF for nil, after the queued messages. The first close wins.
func (q *MessageQueue) CloseQueue(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil {
		err = io.EOF
	}
	if q.endError == nil {
		q.endError = err
		q.Signal.NotifyWaiter()
	}
}

// PopMessage waits for the next message.
func (q *MessageQueue) PopMessage(ctx context.Context) ([]byte, error) {
	var flushQueue FlushQueue
	defer flushQueue.Flush()
	for {
		q.mutex.Lock()
		if len(q.messages) > 0 {
			message := q.messages[0]
			q.messages[0] = nil
			q.messages = q.messages[1:]
			q.addBytes(&flushQueue, -messageHeaderBytes-len(message))
			q.mutex.Unlock()
			return message, nil
		}
		endError := q.endError
		q.mutex.Unlock()
		if endError != nil {
			return nil, endError
		}
		if err := q.Signal.WaitForSignal(ctx); err != nil {
			return nil, err
		}
	}
}

// GetByteCount returns the size of the queued messages.
func (q *MessageQueue) GetByteCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount
}
