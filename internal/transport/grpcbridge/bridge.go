// Package grpcbridge connects the handlers of an rpc.Router to grpc-go's generated clients in the same process.
package grpcbridge

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// blockingTransport is the server side of an in-process call, whose operations block.
type blockingTransport interface {
	// receiveRequest returns io.EOF after the last request. It must return when the call ends.
	receiveRequest() ([]byte, error)
	sendResponse(message []byte) error
}

// bridgedCall presents a blockingTransport to raw handlers as a Call or ServerStream.
type bridgedCall struct {
	*rpc.CallDescription
	ctx       context.Context
	responses *rpc.MessageQueue

	isFull          atomic.Bool
	needsWritable   atomic.Bool
	isReceivePaused atomic.Bool
	resumeSignal    rpc.WakeSignal

	// receiverMutex serializes the receiver's callbacks and guards isClosed.
	receiverMutex sync.Mutex
	isClosed      bool
	// rawResponse, if not nil, takes the place of the receiver in a unary call.
	rawResponse RawResponse
	// forwardsParts means that the transport takes each message with gRPC's prefix, and in parts.
	forwardsParts bool

	mutex sync.Mutex
	// canceler is nil once the call is complete.
	canceler rpc.Canceler
	// stopOriginNotification is nil unless NotifyOriginAbandoned has registered a canceler.
	stopOriginNotification func() bool

	// The caller of SendPart and ReportOutage owns these three.
	nextNoticeTime   time.Duration
	assembledMessage []byte
	isInsideMessage  bool
}

// serveBridgedCall runs one call to its end and returns its status.
func serveBridgedCall(ctx context.Context, target rpc.Route, description *rpc.CallDescription, transport blockingTransport) error {
	call := &bridgedCall{CallDescription: description, ctx: ctx}
	call.responses = rpc.NewMessageQueue(func(_ *rpc.FlushQueue, isFull bool) { call.isFull.Store(isFull) })
	if local, isLocal := transport.(*localUnaryTransport); isLocal {
		call.rawResponse, _ = local.response.(RawResponse)
	}
	_, isLocalStream := transport.(*localStream)
	call.forwardsParts = isLocalStream && ctx.Value(responsePartsKey{}) != nil
	if target.UnaryHandler != nil {
		return call.serveUnary(target.UnaryHandler, transport)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call.ctx, call.resumeSignal = ctx, rpc.NewWakeSignal()
	var flushQueue rpc.FlushQueue
	receiver := target.StreamHandler(&flushQueue, call)
	flushQueue.Flush()
	go call.forwardRequests(transport, receiver)
	err := call.forwardResponses(transport, receiver)
	call.responses.CloseQueue(err)
	call.receiverMutex.Lock()
	call.isClosed = true
	receiver.HandleClose(&flushQueue, err)
	call.receiverMutex.Unlock()
	flushQueue.Flush()
	return err
}

func (c *bridgedCall) serveUnary(handler rpc.UnaryHandler, transport blockingTransport) error {
	request, err := transport.receiveRequest()
	if errors.Is(err, io.EOF) {
		return rpc.ErrMissingRequest
	} else if err != nil {
		return err
	}
	if _, err := transport.receiveRequest(); err == nil {
		return rpc.ErrExtraRequest
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	flushQueue, tasks := reactor.NewWaitingQueue()
	handler(flushQueue, c, request)
	flushQueue.Flush()
	// This goroutine runs the task that usually completes the call, which saves starting and waking another.
	select {
	case task := <-tasks:
		task.RunFlush(flushQueue)
		flushQueue.Flush()
	case <-c.responses.Signal:
	case <-c.ctx.Done():
	}
	err = c.forwardResponses(transport, nil)
	c.receiverMutex.Lock()
	c.isClosed = true
	c.receiverMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.canceler != nil {
		c.canceler.Cancel()
	}
	return err
}

func (c *bridgedCall) forwardRequests(transport blockingTransport, receiver rpc.Receiver) {
	var flushQueue rpc.FlushQueue
	for {
		for c.isReceivePaused.Load() {
			if c.resumeSignal.WaitForSignal(c.ctx) != nil {
				return
			}
		}
		request, err := transport.receiveRequest()
		c.receiverMutex.Lock()
		isClosed := c.isClosed
		switch {
		case isClosed:
		case err == nil:
			receiver.HandleMessage(&flushQueue, request)
		case errors.Is(err, io.EOF):
			receiver.HandleHalfClose(&flushQueue)
		default:
			c.responses.CloseQueue(err)
		}
		c.receiverMutex.Unlock()
		flushQueue.Flush()
		if isClosed || err != nil {
			return
		}
	}
}

// forwardResponses returns the call's status. receiver is nil for a unary call.
func (c *bridgedCall) forwardResponses(transport blockingTransport, receiver rpc.Receiver) error {
	var flushQueue rpc.FlushQueue
	for {
		response, err := c.responses.PopMessage(c.ctx)
		if err == io.EOF { //nolint:errorlint // A handler's error that wraps io.EOF is a failure.
			return nil
		} else if err != nil {
			return err
		}
		if err := transport.sendResponse(response); err != nil {
			return err
		}
		if receiver != nil && !c.isFull.Load() && c.needsWritable.Swap(false) {
			receiver.HandleWritable(&flushQueue)
			flushQueue.Flush()
		}
	}
}

func (c *bridgedCall) Send(flushQueue *rpc.FlushQueue, parts ...[]byte) {
	if c.forwardsParts {
		prefix, _ := rpc.EncodePartPrefix(parts, 0)
		parts = append([][]byte{prefix[:]}, parts...)
	}
	c.responses.PushMessage(flushQueue, bytes.Join(parts, nil))
}

func (c *bridgedCall) IsWritable() bool {
	if !c.isFull.Load() {
		return true
	}
	// The second load covers a queue that drained before needsWritable was set.
	c.needsWritable.Store(true)
	return !c.isFull.Load()
}

func (c *bridgedCall) NotifyAbandoned(canceler rpc.Canceler) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.canceler = canceler; c.IsAbandoned() {
		c.canceler = nil
		canceler.Cancel()
	}
}

func (c *bridgedCall) Finish(_ *rpc.FlushQueue, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.canceler = nil
	if c.stopOriginNotification != nil {
		c.stopOriginNotification()
	}
	c.responses.CloseQueue(rpc.ConvertToStatus(err).Err())
}

func (c *bridgedCall) Reply(flushQueue *rpc.FlushQueue, message []byte) {
	c.Send(flushQueue, message)
	c.Finish(flushQueue, nil)
}

func (c *bridgedCall) ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte) {
	c.Send(flushQueue, parts...)
	c.Finish(flushQueue, nil)
}

func (c *bridgedCall) Fail(flushQueue *rpc.FlushQueue, err error) {
	c.Finish(flushQueue, rpc.ConvertCallFailure(err))
}

func (c *bridgedCall) IsAbandoned() bool { return isContextAbandoned(c.ctx) }

// ConfirmClient implements rpc.Confirmer. An HTTP/1.1 request has only the check of IsAbandoned.
func (c *bridgedCall) ConfirmClient(flushQueue *rpc.FlushQueue, task rpc.Flusher) bool {
	confirmer := rpc.GetConfirmer(getOrigin(c.ctx))
	return confirmer != nil && confirmer.ConfirmClient(flushQueue, task)
}

// GetContext implements rpc.NotifyClientWait.
func (c *bridgedCall) GetContext() context.Context { return c.ctx }

// IgnoresCancellation implements rpc.IgnoresCancellation.
func (c *bridgedCall) IgnoresCancellation() bool { return c.ctx.Done() == nil }

// IsOriginAbandoned implements rpc.IsOriginAbandoned.
func (c *bridgedCall) IsOriginAbandoned() bool { return isContextAbandoned(getOrigin(c.ctx)) }

// NotifyOriginAbandoned implements rpc.NotifyOriginAbandoned.
func (c *bridgedCall) NotifyOriginAbandoned(canceler rpc.Canceler) {
	if origin, hasOrigin := c.ctx.Value(originKey{}).(context.Context); hasOrigin {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.stopOriginNotification = context.AfterFunc(origin, canceler.Cancel)
	}
}

func (c *bridgedCall) SetReceivePaused(_ *rpc.FlushQueue, isPaused bool) {
	c.isReceivePaused.Store(isPaused)
	c.resumeSignal.NotifyWaiter()
}

func (c *bridgedCall) GetRemainingTime() (time.Duration, bool) {
	deadline, hasDeadline := c.ctx.Deadline()
	return time.Until(deadline), hasDeadline //nolint:forbidigo // The deadline has a monotonic reading.
}

// ReplyInParts assembles the message, unless a RawResponse takes its parts.
func (c *bridgedCall) ReplyInParts(response rpc.PartialResponse) {
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	if c.rawResponse != nil {
		err := context.Canceled
		if c.receiverMutex.Lock(); !c.isClosed {
			err = c.rawResponse.ReceiveParts(response)
		}
		c.receiverMutex.Unlock()
		c.Finish(&flushQueue, err)
		return
	}
	var prefix []byte
	if c.forwardsParts {
		encoded, _ := rpc.EncodePartPrefix(nil, response.TotalBytes)
		prefix = encoded[:]
	}
	message := append(make([]byte, 0, len(prefix)+response.TotalBytes), prefix...)
	var err error
	for err == nil && len(message) < cap(message) {
		if err = c.ctx.Err(); err == nil {
			err = response.WritePart(func(part []byte) { message = append(message, part...) })
		}
	}
	if err == nil {
		c.responses.PushMessage(&flushQueue, message)
	}
	c.Finish(&flushQueue, err)
}
