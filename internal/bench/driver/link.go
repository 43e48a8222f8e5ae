package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/bench/report"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// closeDelay lets the calls on a replaced connection finish.
	closeDelay = time.Second
	// drainedCloseDelay replaces it after a GOAWAY, because the server then finishes the calls and closes the connection.
	drainedCloseDelay = 10 * time.Second
)

// Link is one client's connection. When that fails, or its endpoint freezes,
// the link connects to another endpoint and reopens its streams. Calls made in
// between wait. Its methods must be called in a callback of its shard.
type Link struct {
	Shard *Shard
	// transport is nil while the link is connecting.
	transport transport
	// Until reservationEndTime a stream waits at the server's stream limit, and later calls must not overtake it.
	reservationEndTime time.Duration
	waitingCalls       []*Call
	streams            []*Stream
	// replaceRequests holds at most one request to replace the connection.
	replaceRequests chan struct{}
	stop            context.CancelFunc
	// hasEnded is set when a closed link has failed its waiting calls.
	hasEnded          bool
	streamWindowBytes int
}

// NewLink starts to connect as the host hostIndex: to its proxy, or to
// the endpoint hostIndex modulo the endpoint count.
func (s *Shard) NewLink(hostIndex int) *Link {
	return s.NewLinkWithWindow(hostIndex, 0)
}

// NewWorkerLink is NewLink for one of a host's many connections, which workerIndex spreads over the endpoints.
func (s *Shard) NewWorkerLink(hostIndex, workerIndex int) *Link {
	return s.startLink(s.Run.getDialer(hostIndex), workerIndex, 0)
}

// NewLinkWithWindow is NewLink with the lean client's flow-control window per stream. Zero selects the default.
func (s *Shard) NewLinkWithWindow(hostIndex, streamWindowBytes int) *Link {
	return s.startLink(s.Run.getDialer(hostIndex), hostIndex, streamWindowBytes)
}

// NewReplicaLink starts to connect to a replica, past any proxies, with the identity of the setup.
func (s *Shard) NewReplicaLink() *Link {
	replicaDialer := *s.Run.dialer
	if addresses := s.Run.Options.ControlEndpoints; len(addresses) > 0 {
		replicaDialer.endpoints = newEndpointSet(addresses)
	}
	return s.startLink(&replicaDialer, s.Index, 0)
}

func (s *Shard) startLink(dialer *dialer, hostIndex, streamWindowBytes int) *Link {
	s.Run.startProbes()
	ctx, stop := context.WithCancel(s.Run.ctx)
	link := &Link{Shard: s, replaceRequests: make(chan struct{}, 1), stop: stop, streamWindowBytes: streamWindowBytes}
	s.Run.goroutines.Go(func() { link.maintainConnection(ctx, dialer, hostIndex) })
	return link
}

// IsConnected reports whether the link has a connection.
func (l *Link) IsConnected() bool {
	return l.transport != nil
}

// Reconnect moves the link to another endpoint.
func (l *Link) Reconnect() {
	if l.transport != nil {
		l.detachTransport()
		l.replaceRequests <- struct{}{}
	}
}

// Close ends the link. Calls already sent have closeDelay to finish.
func (l *Link) Close() {
	l.stop()
}

func (l *Link) maintainConnection(ctx context.Context, dialer *dialer, hostIndex int) {
	run := l.Shard.Run
	target := dialer.endpoints.getInitial(hostIndex)
	for retryDelay := minRetryDelay; ctx.Err() == nil; target = dialer.endpoints.selectOtherEndpoint(target) {
		dialTime := clock.ReadMonotonic()
		connection, err := dialer.dialTransport(ctx, target.address, l.Shard.poller, l.streamWindowBytes)
		if err == nil {
			l.useConnection(ctx, connection, target)
		} else if ctx.Err() == nil {
			run.Findings.ReportError(err)
		}
		if clock.ReadMonotonic()-dialTime > maxRetryDelay {
			retryDelay = minRetryDelay
		} else {
			clock.SleepUnlessDone(ctx, rand.N(retryDelay))
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
	}
	l.Shard.RunFunction(func() {
		l.hasEnded = true
		for _, call := range l.takeWaitingCalls() {
			call.completeCall(nil, errLinkClosed)
		}
	})
}

var errLinkClosed = errors.New("link closed before it connected")

func (l *Link) useConnection(ctx context.Context, connection transport, target *endpoint) {
	l.Shard.RunFunction(func() {
		l.transport = connection
		for _, stream := range l.streams {
			stream.openAttempt()
		}
		for _, call := range l.takeWaitingCalls() {
			l.sendOrQueueCall(call)
		}
	})
	select {
	case <-ctx.Done():
	case <-l.replaceRequests:
	case <-connection.getDone():
	case <-target.getFrozenSignal():
	}
	l.Shard.RunFunction(func() {
		l.detachTransport()
		if len(l.replaceRequests) > 0 {
			<-l.replaceRequests
		}
		if ctx.Err() == nil {
			l.Shard.AddCount(report.Reconnects, 1)
		}
	})
	run := l.Shard.Run
	delay := closeDelay
	if isDone(connection) {
		delay = drainedCloseDelay
	}
	run.goroutines.Go(func() {
		clock.SleepUnlessDone(run.ctx, delay)
		connection.closeConnection()
	})
}

func isDone(connection transport) bool {
	select {
	case <-connection.getDone():
		return true
	default:
		return false
	}
}

func (l *Link) detachTransport() {
	l.transport = nil
	for _, stream := range l.streams {
		stream.abandonAttempt()
	}
}

func (l *Link) takeWaitingCalls() []*Call {
	calls := l.waitingCalls
	l.waitingCalls = nil
	return calls
}

// Completer receives the outcome of a call, exactly once. The driver has already counted a non-nil err.
type Completer interface {
	CompleteCall(response []byte, err error)
}

// RangeCompleter is the Completer of a Range that saves BatchClient the conversion to etcd's encoding.
type RangeCompleter interface {
	// CompleteRange may replace a CompleteCall without an error. Shard.Response holds the decoded response.
	CompleteRange(decodingErr error)
}

// CompleterFunc adapts a function to Completer.
type CompleterFunc func(response []byte, err error)

// CompleteCall calls f.
func (f CompleterFunc) CompleteCall(response []byte, err error) { f(response, err) }

// Call is the reusable state of a unary call.
type Call struct {
	// Request is the encoded message. It must not change until the call completes.
	Request []byte
	// ExpectedReason, if set, is a failure that belongs to the protocol, and so is not counted.
	ExpectedReason coordinationpb.Failure_Reason
	link           *Link
	shard          *Shard
	// transport is the connection on which the call was last sent.
	transport transport
	method    Method
	completer Completer
	sendTime  time.Duration
}

// Send starts call. It is sent again only if a draining server did not process it, as gRPC's libraries do.
func (l *Link) Send(call *Call, method Method, completer Completer) {
	call.shard, call.method, call.completer = l.Shard, method, completer
	call.link = l
	call.sendTime = l.Shard.Now
	l.Shard.outstandingCount++
	if l.transport != nil && l.Shard.Now < l.reservationEndTime {
		l.Shard.ScheduleTimer(l.Shard.Now, TimerFunc(func(time.Duration) { call.completeCall(nil, rpc.ErrTooManyCalls) }))
		return
	}
	l.sendOrQueueCall(call)
}

func (l *Link) sendOrQueueCall(call *Call) {
	if l.transport == nil {
		l.waitingCalls = append(l.waitingCalls, call)
		return
	}
	call.transport = l.transport
	l.transport.sendCall(l.Shard.flushQueue, call)
}

// tryResendCall moves call to the next connection if err means that its own had ended without processing it.
func (l *Link) tryResendCall(call *Call, err error) (isResent bool) {
	//nolint:errorlint // errors.Is compares status messages by reflection.
	if err != rpc.ErrNotProcessed || l.hasEnded || !isDone(call.transport) {
		return false
	}
	if l.transport == call.transport {
		l.Reconnect()
	}
	l.sendOrQueueCall(call)
	return true
}

// HandleResponse implements rpc.ResponseHandler.
func (c *Call) HandleResponse(flushQueue *rpc.FlushQueue, response []byte, err error) {
	shard := c.shard
	shard.lockShard(flushQueue)
	if !c.link.tryResendCall(c, err) {
		c.completeCall(response, err)
	}
	shard.unlockShard()
}

func (c *Call) completeCall(response []byte, err error) {
	c.shard.outstandingCount--
	if err != nil && (c.ExpectedReason == 0 || coordinationpb.GetFailure(err).GetReason() != c.ExpectedReason) {
		c.shard.countRequestError(err, c.sendTime)
	}
	c.completer.CompleteCall(response, err)
}

// CountError counts err as a refusal, as a timeout, as a call that the server's stream limit kept from being sent, or as an error.
func (s *Shard) CountError(err error) {
	s.countRequestError(err, s.Now)
}

func (s *Shard) countRequestError(err error, sendTime time.Duration) {
	s.recordOutcome(sendTime, true)
	switch {
	case err == rpc.ErrTooManyCalls: //nolint:errorlint // errors.Is compares status messages by reflection.
		s.AddCount(report.Dropped, 1)
	case IsRefusal(err):
		s.AddCount(report.Refusals, 1)
	case errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded:
		s.AddCount(report.Timeouts, 1)
	default:
		s.AddCount(report.Errors, 1)
		s.Run.Findings.ReportError(err)
	}
}

// IsRefusal reports whether err means that the server rejected a request as overload, without executing it.
// It accepts etcd's text with any code, because etcd 3.7.4 sends Unknown where its API defines ResourceExhausted.
func IsRefusal(err error) bool {
	return outcome.IsOverload(err) || err != nil && status.Convert(err).Message() == "etcdserver: too many requests"
}

const retryJitter = 5 * minRetryDelay

// ScheduleRetry runs timer after a short random delay.
func (s *Shard) ScheduleRetry(timer Timer) {
	s.ScheduleTimer(s.drawRetryTime(), timer)
}

func (s *Shard) drawRetryTime() time.Duration {
	return s.Now + minRetryDelay + time.Duration(s.Random.Int64N(int64(retryJitter)))
}
