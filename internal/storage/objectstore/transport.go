package objectstore

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"quorate/internal/platform/clock"
)

const (
	// A request's timeout starts at minRequestTimeout, so that a lost one is soon repeated, and adapts to a slow service.
	minRequestTimeout = 3 * time.Second
	maxRequestTimeout = time.Minute
	// The last maxSocketBufferBytes of an upload leave without visible progress, at minUploadBytesPerSecond or more.
	maxSocketBufferBytes    = 4 << 20
	minUploadBytesPerSecond = 128 << 10
)

// progressTransport ends a request that has neither sent nor received a byte for a timeout.
type progressTransport struct {
	next http.RoundTripper

	mutex sync.Mutex
	// timeouts has an entry for each kind of request that has ended, because a service can be slow for one kind alone.
	timeouts map[requestKind]time.Duration
}

type requestKind struct {
	method    string
	isListing bool
}

func (t *progressTransport) getTimeout(kind requestKind) time.Duration {
	if kind.method == http.MethodPost {
		// The service assembles a multipart upload before it responds.
		return maxRequestTimeout
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.timeouts[kind], minRequestTimeout)
}

func (t *progressTransport) setTimeout(kind requestKind, timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timeouts[kind] = min(timeout, maxRequestTimeout)
}

func (t *progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	kind := requestKind{method: request.Method, isListing: request.URL.Query().Has("list-type")}
	timeout := t.getTimeout(kind)
	uploadTime := time.Duration(min(max(request.ContentLength, 0), maxSocketBufferBytes)) * time.Second / minUploadBytesPerSecond
	timer, ctx := clock.StartProgressTimer(request.Context(), timeout+uploadTime)
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = uploadBody{request.Body, timer}
	}
	startTime := clock.ReadMonotonic()
	response, err := t.next.RoundTrip(request)
	if err != nil {
		err = timer.FinishOperation(err)
		if _, isStalled := errors.AsType[*clock.StallError](err); isStalled {
			t.setTimeout(kind, 2*timeout)
		}
		return nil, err
	}
	timer.StopTimer()
	t.setTimeout(kind, max(timeout/2, 3*(clock.ReadMonotonic()-startTime-uploadTime)))
	// A caller may have to repeat a long download from its start.
	response.Body = &downloadBody{response.Body, timer, max(timeout, minDownloadTimeout)}
	return response, nil
}

// minDownloadTimeout outlasts several retransmissions of TCP.
const minDownloadTimeout = 15 * time.Second

type uploadBody struct {
	io.ReadCloser
	timer *clock.ProgressTimer
}

func (b uploadBody) Read(buffer []byte) (int, error) {
	b.timer.RecordProgress()
	return b.ReadCloser.Read(buffer)
}

// downloadBody times only its reads. Its source must fail once the timer's context has ended.
type downloadBody struct {
	source  io.ReadCloser
	timer   *clock.ProgressTimer
	timeout time.Duration
}

func (b *downloadBody) Read(buffer []byte) (int, error) {
	b.timer.RestartTimer(b.timeout)
	byteCount, err := b.source.Read(buffer)
	b.timer.StopTimer()
	if err != nil && !errors.Is(err, io.EOF) {
		err = b.timer.FinishOperation(err)
	}
	return byteCount, err
}

func (b *downloadBody) Close() error { return b.timer.FinishOperation(b.source.Close()) }
