package driver

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"

	"quorate/internal/rpc"
)

// MaxEchoBytes bounds the size of an echo request.
const MaxEchoBytes = 4096

// echoTransport matches the bytes of a TCP echo server to calls in FIFO order.
type echoTransport struct {
	connection net.Conn
	done       chan struct{}

	mutex  sync.Mutex
	unsent []byte
	calls  []echoCall
	// err is set when the connection has failed.
	err error

	// writeMutex keeps the writes in order. It guards writing, which alternates with unsent.
	writeMutex sync.Mutex
	writing    []byte
}

type echoCall struct {
	size    int
	handler rpc.ResponseHandler
}

func dialEcho(ctx context.Context, address string) (transport, error) {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	t := &echoTransport{connection: connection, done: make(chan struct{})}
	go t.readResponses()
	return t, nil
}

func (t *echoTransport) call(batch *rpc.Batch, _ Method, request []byte, handler rpc.ResponseHandler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.err != nil {
		go deliverResponse(handler, nil, t.err)
		return
	}
	if len(t.unsent) == 0 {
		batch.Defer(t)
	}
	t.unsent = append(t.unsent, request...)
	t.calls = append(t.calls, echoCall{size: len(request), handler: handler})
}

// FlushBatch writes the queued requests. It blocks only if the socket's buffer is full.
func (t *echoTransport) FlushBatch(*rpc.Batch) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	t.mutex.Lock()
	t.unsent, t.writing = t.writing[:0], t.unsent
	t.mutex.Unlock()
	if _, err := t.connection.Write(t.writing); err != nil {
		t.close()
	}
}

func (t *echoTransport) readResponses() {
	reader := bufio.NewReaderSize(t.connection, MaxEchoBytes)
	var batch rpc.Batch
	var calls []echoCall
	var err error
	for err == nil {
		if _, err = reader.Peek(1); err != nil {
			break
		}
		t.mutex.Lock()
		t.calls, calls = calls[:0], t.calls
		t.mutex.Unlock()
		if len(calls) == 0 {
			err = errUnsolicitedEcho
		}
		for _, call := range calls {
			var response []byte
			if err == nil {
				if reader.Buffered() < call.size {
					batch.Flush()
				}
				response, err = reader.Peek(call.size)
			}
			call.handler.HandleResponse(&batch, response, err)
			_, _ = reader.Discard(len(response))
		}
		batch.Flush()
	}
	t.mutex.Lock()
	t.err, calls = err, t.calls
	t.mutex.Unlock()
	close(t.done)
	for _, call := range calls {
		deliverResponse(call.handler, nil, err)
	}
}

var errUnsolicitedEcho = errors.New("echo server sent bytes that no request explains")

func (t *echoTransport) openStream(*rpc.Batch, Method, rpc.Receiver) rpc.ClientStream {
	panic("the echo client has no streams")
}

func (t *echoTransport) getDone() <-chan struct{} { return t.done }
func (t *echoTransport) close()                   { _ = t.connection.Close() }
