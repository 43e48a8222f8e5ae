package rpc

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

// maxUnchargedBodyBytes is the unread part of a request body from which its stream is paused, and its window charged to the input budget.
const maxUnchargedBodyBytes = http2.DefaultMaxFrameBytes

// httpExchange serves a stream that is no gRPC call with an http.Handler, on a goroutine of its own.
// It is the stream's Receiver, and the request's body.
type httpExchange struct {
	stream  *stream
	handler http.Handler
	request *http.Request
	ctx     context.Context
	cancel  context.CancelFunc

	bodySignal   WakeSignal
	readDeadline ioDeadline

	// mutex precedes that of the connection.
	mutex sync.Mutex
	body  reactor.ByteQueue
	// chargedBytes is the part of the input budget that body holds.
	chargedBytes int
	// bodyError follows the bytes of body; io.EOF is a normal end.
	bodyError error
}

// prepareHTTPExchange makes s a plain HTTP request with the valid headers.
func (c *serverConnection) prepareHTTPExchange(s *stream, headers *http2.HeaderList, method, path string) (*httpExchange, error) {
	target, err := url.ParseRequestURI(path)
	if err != nil {
		return nil, err
	}
	request := http.Request{
		Method: method, URL: target, RequestURI: path, Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{},
		ContentLength: -1, RemoteAddr: c.remoteAddress.String(), TLS: c.tlsState,
	}
	for _, entry := range headers.Entries {
		switch field := entry.Field; {
		case field.Kind >= http2.HeaderMethod:
		case field.Kind == http2.HeaderHost:
			request.Host = field.Value
		case field.Kind == http2.HeaderTimeout:
			request.Header.Add(field.Name, http2.FormatTimeout(entry.Timeout))
		case strings.HasSuffix(field.Name, "-bin"):
			request.Header.Add(field.Name, base64.StdEncoding.EncodeToString([]byte(field.Value)))
		default:
			request.Header.Add(field.Name, field.Value)
		}
	}
	if request.Host = cmp.Or(s.authority, request.Host); s.hasContentLength || s.isReceiveClosed {
		request.ContentLength = int64(s.missingContentBytes)
	}
	e := &httpExchange{stream: s, handler: c.httpHandler, bodySignal: NewWakeSignal()}
	e.ctx, e.cancel = context.WithCancel(WithCallInfo(context.WithValue(context.Background(), confirmerKey{}, s), &CallDescription{Peer: c.Peer}))
	request.Body = e
	e.request = request.WithContext(e.ctx)
	// The handler interprets grpc-timeout.
	s.isPlainHTTP, s.dataReceiver, s.canceler, s.deadline = true, e, e, reactor.NoDeadline
	return e, nil
}

// startHandler is a StreamHandler. The handler starts after the input that has arrived, which may cancel its request.
func (e *httpExchange) startHandler(flushQueue *FlushQueue, _ ServerStream) Receiver {
	flushQueue.DeferUntilDrained(FlusherFunc(func(*FlushQueue) { go e.runHandler() }))
	return e
}

func (e *httpExchange) runHandler() {
	server, response := e.stream.connection.server, newHTTPResponse(e)
	err := errors.New("the HTTP handler has aborted its response")
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it likewise.
			server.logger.Error("HTTP handler panicked", "path", e.request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
		}
		response.finishResponse(err)
		e.cancel()
	}()
	refusal := server.router.RunChargedCall(GetClientPath(GetCallInfo(e.ctx)), func(*budget.Reservation) error {
		if strings.EqualFold(e.request.Header.Get("Expect"), "100-continue") {
			response.WriteHeader(http.StatusContinue)
		}
		if e.ctx.Err() == nil {
			e.handler.ServeHTTP(response, e.request)
		}
		return nil
	})
	if refusal != nil {
		response.Header().Set("Content-Type", "application/json")
		response.WriteHeader(http.StatusTooManyRequests)
		// A write error means that the client has gone.
		_ = json.NewEncoder(response).Encode(struct {
			Code    codes.Code `json:"code"`
			Message string     `json:"message"`
		}{codes.ResourceExhausted, refusal.Error()})
	}
	err = nil
}

// Cancel implements Canceler, so that the request's context ends as soon as the poller reads its cancellation.
func (e *httpExchange) Cancel() { e.cancel() }

// HandleData implements DataReceiver.
func (e *httpExchange) HandleData(flushQueue *FlushQueue, data []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.bodyError != nil {
		return
	}
	if e.chargedBytes == 0 && e.body.GetLength()+len(data) > maxUnchargedBodyBytes {
		maxBytes := 2*maxUnchargedBodyBytes + serverStreamWindowBytes
		// An unknown length is -1.
		maxBytes = int(min(uint64(e.request.ContentLength), uint64(maxBytes)))
		if !e.stream.connection.reserveInputBytes(maxBytes) {
			e.discardBodyLocked(flushQueue, errInputBudget)
			return
		}
		e.chargedBytes = maxBytes
		e.stream.SetReceivePaused(flushQueue, true)
	}
	e.body.AppendBytes(data)
	e.bodySignal.NotifyWaiter()
}

// HandleHalfClose ends the body after the input that has arrived, for the reason of startHandler.
func (e *httpExchange) HandleHalfClose(flushQueue *FlushQueue) {
	flushQueue.DeferUntilDrained(FlusherFunc(func(*FlushQueue) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.bodyError = cmp.Or(e.bodyError, io.EOF)
		e.bodySignal.NotifyWaiter()
	}))
}

func (*httpExchange) HandleMessage(*FlushQueue, []byte) {}

func (*httpExchange) HandleWritable(*FlushQueue) {}

func (e *httpExchange) HandleClose(flushQueue *FlushQueue, _ error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.discardBodyLocked(flushQueue, io.ErrUnexpectedEOF)
}

func (e *httpExchange) discardBodyLocked(flushQueue *FlushQueue, err error) {
	e.bodyError = err
	e.releaseBodyLocked(flushQueue)
	e.bodySignal.NotifyWaiter()
}

func (e *httpExchange) releaseBodyLocked(flushQueue *FlushQueue) {
	if e.body.ClearBytes(); e.chargedBytes > 0 {
		e.stream.connection.releaseInputBytes(e.chargedBytes)
		e.chargedBytes = 0
		e.stream.SetReceivePaused(flushQueue, false)
	}
}

// Read implements the request's body.
func (e *httpExchange) Read(buffer []byte) (byteCount int, err error) {
	for {
		if byteCount, err = e.readBuffered(buffer); byteCount > 0 || err != nil || len(buffer) == 0 {
			return byteCount, err
		}
		if err := e.readDeadline.runWait(e.ctx, e.bodySignal.WaitForSignal); err != nil {
			return 0, err
		}
	}
}

func (e *httpExchange) readBuffered(buffer []byte) (int, error) {
	var flushQueue FlushQueue
	defer flushQueue.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.body.GetLength() == 0 {
		return 0, e.bodyError
	}
	byteCount := copy(buffer, e.body.GetBytes())
	if e.body.ConsumeBytes(byteCount); e.body.GetLength() == 0 {
		e.releaseBodyLocked(&flushQueue)
	}
	return byteCount, nil
}

// Close implements the request's body.
func (e *httpExchange) Close() error {
	var flushQueue FlushQueue
	defer flushQueue.Flush()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.discardBodyLocked(&flushQueue, http.ErrBodyReadAfterClose)
	return nil
}
