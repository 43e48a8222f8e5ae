package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// blockingTransport is the server side of a call whose operations block:
// a grpc-go stream or an in-process one.
type blockingTransport interface {
	// receiveRequest returns io.EOF after the last request. It must return when the call ends.
	receiveRequest() ([]byte, error)
	sendResponse(message []byte) error
}

// bridgedCall presents a blockingTransport to raw handlers as a Call or ServerStream.
type bridgedCall struct {
	*callDescription
	ctx       context.Context
	responses *messageQueue

	isFull          atomic.Bool
	needsWritable   atomic.Bool
	isReceivePaused atomic.Bool
	resumeSignal    wakeSignal

	// receiverMutex serializes the receiver's callbacks and guards isClosed.
	receiverMutex sync.Mutex
	isClosed      bool
}

// serveBridgedCall runs one call to its end and returns its status.
// If shutdownCtx ends, a streaming call ends with Unavailable.
func serveBridgedCall(ctx, shutdownCtx context.Context, target route, description *callDescription, transport blockingTransport) error {
	call := &bridgedCall{callDescription: description, ctx: ctx}
	call.responses = newMessageQueue(func(_ *Batch, isFull bool) { call.isFull.Store(isFull) })
	if target.unaryHandler != nil {
		return call.serveUnary(target.unaryHandler, transport)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call.ctx, call.resumeSignal = ctx, newWakeSignal()
	if !target.isUnary {
		defer context.AfterFunc(shutdownCtx, func() { call.responses.closeQueue(errShuttingDown) })()
	}
	var batch Batch
	receiver := target.streamHandler(&batch, call)
	batch.Flush()
	go call.forwardRequests(transport, receiver)
	err := call.forwardResponses(transport, receiver)
	call.responses.closeQueue(err)
	call.receiverMutex.Lock()
	call.isClosed = true
	receiver.HandleClose(&batch, err)
	call.receiverMutex.Unlock()
	batch.Flush()
	return err
}

func (c *bridgedCall) serveUnary(handler UnaryHandler, transport blockingTransport) error {
	request, err := transport.receiveRequest()
	if errors.Is(err, io.EOF) {
		return errMissingRequest
	} else if err != nil {
		return err
	}
	if _, err := transport.receiveRequest(); err == nil {
		return errExtraRequest
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	batch := Batch{waiter: make(chan Flusher)}
	handler(&batch, c, request)
	batch.Flush()
	// This goroutine runs the task that usually completes the call, which saves starting and waking another.
	select {
	case task := <-batch.waiter:
		task.FlushBatch(&batch)
		batch.Flush()
	case <-c.responses.signal:
	case <-c.ctx.Done():
	}
	return c.forwardResponses(transport, nil)
}

func (c *bridgedCall) forwardRequests(transport blockingTransport, receiver Receiver) {
	var batch Batch
	for {
		for c.isReceivePaused.Load() {
			if c.resumeSignal.waitForSignal(c.ctx) != nil {
				return
			}
		}
		request, err := transport.receiveRequest()
		c.receiverMutex.Lock()
		isClosed := c.isClosed
		switch {
		case isClosed:
		case err == nil:
			receiver.HandleMessage(&batch, request)
		case errors.Is(err, io.EOF):
			receiver.HandleHalfClose(&batch)
		default:
			c.responses.closeQueue(err)
		}
		c.receiverMutex.Unlock()
		batch.Flush()
		if isClosed || err != nil {
			return
		}
	}
}

// forwardResponses returns the call's status. receiver is nil for a unary call.
func (c *bridgedCall) forwardResponses(transport blockingTransport, receiver Receiver) error {
	var batch Batch
	for {
		response, err := c.responses.popMessage(c.ctx)
		if err == io.EOF { //nolint:errorlint // A handler's error that wraps io.EOF is a failure.
			return nil
		} else if err != nil {
			return err
		}
		if err := transport.sendResponse(response); err != nil {
			return err
		}
		if receiver != nil && !c.isFull.Load() && c.needsWritable.Swap(false) {
			receiver.HandleWritable(&batch)
			batch.Flush()
		}
	}
}

func (c *bridgedCall) Send(batch *Batch, parts ...[]byte) {
	c.responses.pushMessage(batch, bytes.Join(parts, nil))
}

func (c *bridgedCall) IsWritable() bool {
	if !c.isFull.Load() {
		return true
	}
	// The second load covers a queue that drained before needsWritable was set.
	c.needsWritable.Store(true)
	return !c.isFull.Load()
}

func (c *bridgedCall) Finish(_ *Batch, err error) { c.responses.closeQueue(convertToStatus(err).Err()) }

func (c *bridgedCall) Reply(batch *Batch, message []byte) {
	c.Send(batch, message)
	c.Finish(batch, nil)
}

func (c *bridgedCall) ReplyVectored(batch *Batch, parts [][]byte) {
	c.Send(batch, parts...)
	c.Finish(batch, nil)
}

func (c *bridgedCall) Fail(batch *Batch, err error) { c.Finish(batch, convertCallFailure(err)) }

func (c *bridgedCall) IsAbandoned() bool { return c.ctx.Err() != nil }

func (c *bridgedCall) SetReceivePaused(_ *Batch, isPaused bool) {
	c.isReceivePaused.Store(isPaused)
	c.resumeSignal.notifyWaiter()
}

func (c *bridgedCall) getRemainingTime() (time.Duration, bool) {
	deadline, hasDeadline := c.ctx.Deadline()
	return time.Until(deadline), hasDeadline //nolint:forbidigo // The deadline has a monotonic reading.
}
