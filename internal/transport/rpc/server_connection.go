package rpc

import (
	"cmp"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/http2"
)

// unchargedHeaderListBytes is the header list size up to which the stream limit alone bounds metadata.
const unchargedHeaderListBytes = 1024

// serverConnection is the connectionRole that accepts calls.
type serverConnection struct {
	connection
	// httpHandler, if not nil, serves the requests that are no gRPC calls.
	httpHandler http.Handler
	// compressedCalls wait for the decompression of their requests. Only the poller uses it.
	compressedCalls []*stream
}

func (c *serverConnection) handleHeaders(flushQueue *FlushQueue, streamID uint32, headers *http2.HeaderList, endsStream bool) error {
	// Only the poller writes a server's lastStreamID.
	if streamID <= c.lastStreamID || streamID%2 == 0 {
		return c.handleRequestTrailers(flushQueue, streamID)
	}
	c.countCall(flushQueue)
	if c.refuseIfOverloaded(flushQueue, streamID, headers, endsStream) {
		return nil
	}
	s := c.newStream()
	s.id, s.hasReceivedHeaders, s.isReceiveClosed = streamID, true, endsStream
	target, httpStatus, err := c.parseRequestHeaders(s, headers)
	s.unaryHandler, s.isUnary, s.endsOnShutdown = target.UnaryHandler, target.UnaryHandler != nil, !target.IsUnary && !s.isPlainHTTP
	s.refusalObserver = target.refusalObserver
	if s.carriesRenewals {
		c.socket.CarriesRenewals, c.callWindow.isProbeOnly = true, c.callWindow.isProbeOnly || usesCCore(headers)
	}

	c.mutex.Lock()
	c.lastStreamID = streamID
	if c.isDraining || c.streams.Count+c.abandonedCallCount >= c.server.maxStreamCount {
		c.sendResetLocked(flushQueue, streamID, h2.ErrCodeRefusedStream)
		c.mutex.Unlock()
		s.recycleStream()
		return c.countControlFrame()
	}
	c.lastAcceptedStreamID = streamID
	if s.carriesRenewals || s.carriesEvents {
		c.recordUrgentStreamLocked()
	}
	if s.carriesRenewals {
		c.enableByteWindowLocked()
	} else if c.byteWindow.isEnabled {
		c.byteWindow.unreportedCallCount++
	}
	if c.addStreamLocked(s); err == nil {
		if err = c.reserveStreamLocked(s); err != nil && s.isPlainHTTP {
			httpStatus = "429"
		}
	}
	if err != nil {
		// A refusal ends with trailers.
		s.isPlainHTTP = false
		if httpStatus != "" {
			s.hasSentHeaders = true
			c.appendHeadersLocked(streamID, encodeStatelessHeaders(":status", httpStatus, "content-type", grpcContentType), 0)
		}
		c.finishStreamLocked(flushQueue, s, err)
		c.mutex.Unlock()
		return c.countControlFrame()
	}
	c.mutex.Unlock()

	if !s.isUnary {
		s.receiver = target.StreamHandler(flushQueue, s)
	}
	if endsStream {
		c.handleEndOfData(flushQueue, s, nil)
	}
	return nil
}

// handleRequestTrailers handles a second header block, which gRPC does not allow.
func (c *serverConnection) handleRequestTrailers(flushQueue *FlushQueue, streamID uint32) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.streams.GetStream(streamID)
	if s == nil {
		return http2.NewProtocolError(h2.ErrCodeProtocol, "HEADERS does not open a new odd-numbered stream")
	}
	c.resetStreamLocked(flushQueue, s, h2.ErrCodeProtocol, errMalformedStream)
	return c.countControlFrame()
}

// parseRequestHeaders sets the metadata, deadline and encoding of s.
// httpStatus is non-empty if err means that the request is not valid gRPC.
func (c *serverConnection) parseRequestHeaders(s *stream, headers *http2.HeaderList) (target Route, httpStatus string, err error) {
	if headers.SizeBytes > http2.MaxHeaderListBytes {
		if c.httpHandler != nil && !slices.ContainsFunc(headers.Entries, isGRPCContentTypeEntry) {
			httpStatus = "431"
		}
		return Route{}, httpStatus, errHeaderListSize
	}
	if err := headers.ValidateRequest(); err != nil {
		s.resetCode = h2.ErrCodeProtocol
		return Route{}, "400", status.Errorf(codes.Internal, "rpc: malformed request: %v", err)
	}
	var method, path, contentType string
	var hasZeroTimeout bool
	for index := range headers.Entries {
		entry := &headers.Entries[index]
		field := entry.Field
		switch field.Kind {
		case http2.HeaderMetadata:
			s.metadata = append(s.metadata, field)
		case http2.HeaderAuthority:
			s.authority = field.Value
		case http2.HeaderUserAgent:
			s.userAgent = field.Value
		case http2.HeaderAcceptEncoding:
			s.acceptsCompression = true
		case http2.HeaderMethod:
			method = field.Value
		case http2.HeaderPath:
			path = field.Value
		case http2.HeaderContentType:
			contentType = field.Value
		case http2.HeaderContentLength:
			s.missingContentBytes, _ = strconv.Atoi(field.Value) // ValidateRequest has checked it.
			s.hasContentLength = true
		case http2.HeaderTimeout:
			// poller.now may precede the request by the length of a pause. The deadline would then pass before
			// the client's, and etcd's Go client repeats even a write after such a DeadlineExceeded.
			s.deadline, hasZeroTimeout = clock.ReadMonotonic()+entry.Timeout, entry.Timeout == 0
		case http2.HeaderEncoding:
			s.encoding = field.Value
		}
	}
	isPlainHTTP := c.httpHandler != nil && !IsGRPCContentType(contentType)
	switch {
	case s.isReceiveClosed && s.missingContentBytes > 0:
		return Route{}, "400", errContentLength
	case isPlainHTTP:
	case !IsGRPCContentType(contentType):
		return Route{}, "415", status.Errorf(codes.InvalidArgument, "invalid gRPC request content-type %q", contentType)
	case method != "POST":
		return Route{}, "405", status.Errorf(codes.Internal, "rpc: :method is %q, expected POST", method)
	case s.encoding != "" && s.encoding != "identity" && s.encoding != "gzip":
		return Route{}, "", status.Errorf(codes.Unimplemented, "grpc: Decompressor is not installed for grpc-encoding %q", s.encoding)
	case hasZeroTimeout:
		return Route{}, "", errDeadlineExceeded
	}
	if headers.SizeBytes > unchargedHeaderListBytes {
		if !c.reserveInputBytes(headers.SizeBytes) {
			if isPlainHTTP {
				httpStatus = "429"
			}
			return Route{}, httpStatus, errInputBudget
		}
		s.metadataBytes = headers.SizeBytes
	}
	if isPlainHTTP {
		exchange, err := c.prepareHTTPExchange(s, headers, method, path)
		if err != nil {
			return Route{}, "400", status.Errorf(codes.Internal, "rpc: malformed request: %v", err)
		}
		return Route{StreamHandler: exchange.startHandler}, "", nil
	}
	target, err = c.routeCall(s, path)
	return target, "", err
}

// routeCall records the traffic class of a gRPC call, and returns its route or its refusal.
func (c *serverConnection) routeCall(s *stream, path string) (Route, error) {
	s.carriesRenewals = path == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName ||
		path == coordinationpb.Coordination_Renew_FullMethodName
	s.isLogin = path == etcdserverpb.Auth_Authenticate_FullMethodName
	s.carriesEvents = path == etcdserverpb.Watch_Watch_FullMethodName
	if err := cmp.Or(checkProxyRelease(s), c.server.router.CheckCluster(s)); err != nil {
		return Route{}, err
	}
	return c.server.router.FindRoute(path)
}

func isGRPCContentTypeEntry(entry http2.HeaderEntry) bool {
	return entry.Field.Kind == http2.HeaderContentType && IsGRPCContentType(entry.Field.Value)
}

func (c *serverConnection) handleEndOfData(flushQueue *FlushQueue, s *stream, message []byte) {
	if !s.isUnary {
		s.receiver.HandleHalfClose(flushQueue)
		return
	}
	if message == nil {
		s.abortStream(flushQueue, ErrMissingRequest)
		return
	}
	c.dispatchRequest(flushQueue, s, message, c.getUnaryInflationLimit())
}

// dispatchRequest calls the handler of a unary call, later if the request inflates to more than maxInflatedBytes.
func (c *serverConnection) dispatchRequest(flushQueue *FlushQueue, s *stream, message []byte, maxInflatedBytes int) {
	request, err := s.decodeMessage(flushQueue, message, maxInflatedBytes)
	if errors.Is(err, errInflationLimit) {
		if err = c.deferInflation(flushQueue, s, message); err == nil {
			return
		}
	}
	if err != nil {
		s.abortStream(flushQueue, err)
		return
	}
	s.setRequestCounted(true)
	// No other goroutine can reach s before the handler runs, and s may be recycled before it returns.
	input := s.input.TakeBytes()
	s.releaseInput()
	s.isDispatched = true
	if !c.refuseLateRequest(flushQueue, s) {
		s.unaryHandler(flushQueue, s, request)
	}
	input.ClearBytes()
}

// handleGoAway has nothing to do: a server opens no streams, and the client closes the socket.
func (c *serverConnection) handleGoAway(*FlushQueue, uint32) {}

func (c *serverConnection) handleClose(err error) {
	if _, isViolation := errors.AsType[http2.ProtocolError](err); isViolation || errors.Is(err, errKeepaliveTimeout) || errors.Is(err, errOutputStalled) {
		c.server.logger.Warn("client connection closed", "remoteAddress", c.remoteAddress, "error", err)
	}
	c.server.removeConnection(&c.connection)
}

// finishStreamLocked ends a server's stream after its pending bytes. It may recycle s.
func (c *connection) finishStreamLocked(flushQueue *FlushQueue, s *stream, err error) {
	if err != nil {
		failure := c.server.encodeFailure(err)
		s.trailerBlock, s.closeError = failure.trailerBlock, failure.statusError
	}
	if s.isInsideMessage && err == nil {
		c.resetStreamLocked(flushQueue, s, serverAbortCode, errTruncatedMessage)
		return
	}
	c.closeSendLocked(flushQueue, s)
}

// encodedFailure is a call's error in the forms that end a stream.
type encodedFailure struct {
	cause, statusError error
	trailerBlock       []byte
}

// encodeFailure remembers the last status error, because under overload a refusal must cost less than an answer.
func (server *Server) encodeFailure(err error) *encodedFailure {
	if last := server.lastFailure.Load(); last != nil && last.cause == err { //nolint:errorlint // Identity is intended.
		return last
	}
	callStatus := ConvertToStatus(err)
	failure := &encodedFailure{err, callStatus.Err(), encodeTrailers(callStatus)}
	// Status errors are immutable and comparable; other errors may be neither.
	if reflect.TypeOf(err) == reflect.TypeOf(failure.statusError) {
		server.lastFailure.Store(failure)
	}
	return failure
}

// endResponseLocked follows the last pending byte of s. It may recycle s.
// flushQueue is nil during a write, so this function and its callees may only pass it to scheduleFlushLocked.
func (c *connection) endResponseLocked(flushQueue *FlushQueue, s *stream) {
	switch {
	case !s.isPlainHTTP:
		c.appendTrailersLocked(s)
	case s.closeError == nil:
		c.output.AppendEndOfData(s.id)
	default:
		c.resetStreamLocked(flushQueue, s, serverAbortCode, s.closeError)
		return
	}
	if !s.isReceiveClosed {
		c.sendResetLocked(flushQueue, s.id, s.resetCode)
	}
	c.removeStreamLocked(flushQueue, s, s.closeError)
}

func (c *connection) appendTrailersLocked(s *stream) {
	block := s.trailerBlock
	if block == nil {
		block = successTrailerBlock
	}
	if !s.hasSentHeaders {
		var buffer [256]byte
		block = append(append(buffer[:0], responseHeaderBlock...), block...)
	}
	c.appendHeadersLocked(s.id, block, h2.FlagHeadersEndStream)
}
