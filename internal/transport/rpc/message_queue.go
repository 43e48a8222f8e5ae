package rpc

import (
	"context"
	"io"
	"sync"

	"google.golang.org/grpc/status"
)

// messageQueueLimitBytes is the size at which a messageQueue asks its producer to pause.
const messageQueueLimitBytes = 256 << 10

// wakeSignal wakes one goroutine. A notification without a waiter is kept for the next wait.
type wakeSignal chan struct{}

func newWakeSignal() wakeSignal { return make(wakeSignal, 1) }

func (s wakeSignal) notifyWaiter() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// waitForSignal returns a status error if ctx ends first.
func (s wakeSignal) waitForSignal(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// messageQueue carries messages from callbacks, which must not block, to one goroutine.
type messageQueue struct {
	signal wakeSignal
	// handleFullChange is called with mutex held, so that its calls keep their order.
	handleFullChange func(batch *Batch, isFull bool)

	mutex     sync.Mutex
	messages  [][]byte
	byteCount int
	isFull    bool
	// endError is non-nil once the queue is closed; io.EOF is a normal end.
	endError error
}

func newMessageQueue(handleFullChange func(batch *Batch, isFull bool)) *messageQueue {
	return &messageQueue{signal: newWakeSignal(), handleFullChange: handleFullChange}
}

// pushMessage takes ownership of message. It does nothing after closeQueue.
func (q *messageQueue) pushMessage(batch *Batch, message []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.endError == nil {
		q.messages = append(q.messages, message)
		q.addBytes(batch, messageHeaderBytes+len(message))
		q.signal.notifyWaiter()
	}
}

func (q *messageQueue) addBytes(batch *Batch, delta int) {
	q.byteCount += delta
	if isFull := q.byteCount >= messageQueueLimitBytes; isFull != q.isFull {
		q.isFull = isFull
		q.handleFullChange(batch, isFull)
	}
}

// closeQueue makes pop return err, or io.EOF for nil, after the queued messages. The first close wins.
func (q *messageQueue) closeQueue(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil {
		err = io.EOF
	}
	if q.endError == nil {
		q.endError = err
		q.signal.notifyWaiter()
	}
}

// popMessage waits for the next message.
func (q *messageQueue) popMessage(ctx context.Context) ([]byte, error) {
	var batch Batch
	defer batch.Flush()
	for {
		q.mutex.Lock()
		if len(q.messages) > 0 {
			message := q.messages[0]
			q.messages[0] = nil
			q.messages = q.messages[1:]
			q.addBytes(&batch, -messageHeaderBytes-len(message))
			q.mutex.Unlock()
			return message, nil
		}
		endError := q.endError
		q.mutex.Unlock()
		if endError != nil {
			return nil, endError
		}
		if err := q.signal.waitForSignal(ctx); err != nil {
			return nil, err
		}
	}
}
