package rpc

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/transport/http2"
)

// ioDeadline is the read or write deadline of an httpExchange. A change does not affect a wait that has started.
type ioDeadline struct{ time atomic.Pointer[time.Time] }

// runWait returns os.ErrDeadlineExceeded if the deadline ends wait.
func (d *ioDeadline) runWait(ctx context.Context, wait func(context.Context) error) error {
	if deadline := d.time.Load(); deadline != nil && !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, *deadline, os.ErrDeadlineExceeded)
		defer cancel()
	}
	if err := wait(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// httpResponse is the http.ResponseWriter of an httpExchange. It sends no trailers.
type httpResponse struct {
	exchange      *httpExchange
	flushQueue    FlushQueue
	drainSignal   WakeSignal
	writeDeadline ioDeadline
	header        http.Header
	// statusCode is 0 until WriteHeader. The header is sent with the first bytes, which may determine its Content-Type.
	statusCode    int
	hasSentHeader bool
	// err is the first error of Write.
	err error
}

func newHTTPResponse(exchange *httpExchange) *httpResponse {
	return &httpResponse{exchange: exchange, drainSignal: NewWakeSignal(), header: http.Header{}}
}

func (r *httpResponse) Header() http.Header { return r.header }

func (r *httpResponse) WriteHeader(statusCode int) {
	switch {
	case r.statusCode != 0:
	case statusCode < http.StatusOK:
		r.queueHeaders(statusCode, nil)
		r.flushQueue.Flush()
	default:
		r.statusCode = statusCode
	}
}

func (r *httpResponse) sendHeader(firstBytes []byte) {
	if r.hasSentHeader {
		return
	}
	if _, hasType := r.header["Content-Type"]; !hasType && len(firstBytes) > 0 {
		r.header.Set("Content-Type", http.DetectContentType(firstBytes))
	}
	r.WriteHeader(http.StatusOK)
	r.queueHeaders(r.statusCode, r.header)
	r.hasSentHeader = true
}

func (r *httpResponse) queueHeaders(statusCode int, header http.Header) {
	pairs := []string{":status", strconv.Itoa(statusCode)}
	for name, values := range header {
		for _, value := range values {
			// The invalid fields include Connection and Transfer-Encoding, which are for HTTP/1.1.
			if name, value := strings.ToLower(name), strings.TrimSpace(value); http2.IsValidField(name, value) {
				pairs = append(pairs, name, value)
			}
		}
	}
	block, s := encodeStatelessHeaders(pairs...), r.exchange.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if !s.isSendClosed {
		s.hasSentHeaders = true
		s.connection.appendHeadersLocked(s.id, block, 0)
		s.connection.scheduleFlushLocked(&r.flushQueue)
	}
}

// Write blocks while the stream has writablePendingBytes that its client has not accepted. An error ends the request's context.
func (r *httpResponse) Write(data []byte) (int, error) {
	if r.sendHeader(data); r.exchange.request.Method == http.MethodHead {
		return len(data), nil
	}
	s := r.exchange.stream
	for part := range slices.Chunk(data, writablePendingBytes) {
		if r.err == nil && !s.isDrained() {
			r.flushQueue.Flush()
			r.err = r.writeDeadline.runWait(r.exchange.ctx, func(ctx context.Context) error { return s.waitUntilDrained(ctx, r.drainSignal) })
		}
		if r.err != nil {
			r.exchange.cancel()
			return 0, r.err
		}
		s.queuePart(&r.flushQueue, part, r.drainSignal)
	}
	return len(data), nil
}

func (s *stream) isDrained() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return !s.isRemoved && s.pending.GetLength() < writablePendingBytes
}

// FlushError is called by http.ResponseController.
func (r *httpResponse) FlushError() error {
	r.sendHeader(nil)
	r.flushQueue.Flush()
	return r.err
}

// Flush implements http.Flusher. The next Write reports its error.
func (r *httpResponse) Flush() { _ = r.FlushError() }

// SetReadDeadline is called by http.ResponseController.
func (r *httpResponse) SetReadDeadline(deadline time.Time) error {
	r.exchange.readDeadline.time.Store(&deadline)
	return nil
}

// SetWriteDeadline is called by http.ResponseController.
func (r *httpResponse) SetWriteDeadline(deadline time.Time) error {
	r.writeDeadline.time.Store(&deadline)
	return nil
}

// finishResponse resets the stream after its pending bytes if err is not nil, and at once after a failed Write.
func (r *httpResponse) finishResponse(err error) {
	defer r.flushQueue.Flush()
	s := r.exchange.stream
	if r.err != nil {
		s.abortStream(&r.flushQueue, r.err)
		return
	}
	if err == nil {
		r.sendHeader(nil)
	}
	s.Finish(&r.flushQueue, err)
}
