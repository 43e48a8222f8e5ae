package rpc

import (
	"errors"
	"reflect"
	"strconv"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
)

// unchargedHeaderListBytes is the header list size up to which the stream limit alone bounds metadata.
const unchargedHeaderListBytes = 1024

// serverConnection is the connectionRole that accepts calls.
type serverConnection struct {
	connection
}

func (c *serverConnection) handleHeaders(batch *Batch, streamID uint32, headers *headerList, endsStream bool) error {
	// Only the poller writes a server's lastStreamID.
	if streamID <= c.lastStreamID || streamID%2 == 0 {
		return c.handleRequestTrailers(batch, streamID)
	}
	s := c.newStream()
	s.id, s.hasReceivedHeaders, s.isReceiveClosed = streamID, true, endsStream
	target, httpStatus, err := c.parseRequestHeaders(s, headers)
	s.unaryHandler, s.isUnary, s.endsOnShutdown = target.unaryHandler, target.unaryHandler != nil, !target.isUnary

	c.mutex.Lock()
	c.lastStreamID = streamID
	if c.isDraining || c.streams.count+c.abandonedCallCount >= c.server.maxStreamCount {
		c.sendResetLocked(batch, streamID, http2.ErrCodeRefusedStream)
		c.mutex.Unlock()
		s.recycleStream()
		return c.countControlFrame()
	}
	c.lastAcceptedStreamID = streamID
	c.addStreamLocked(s)
	if err != nil {
		if httpStatus != "" {
			s.hasSentHeaders = true
			c.appendHeadersLocked(streamID, encodeStatelessHeaders(":status", httpStatus, "content-type", grpcContentType), 0)
		}
		c.finishStreamLocked(batch, s, err)
		c.mutex.Unlock()
		return c.countControlFrame()
	}
	c.mutex.Unlock()

	if !s.isUnary {
		s.receiver = target.streamHandler(batch, s)
	}
	if endsStream {
		c.handleEndOfData(batch, s, nil)
	}
	return nil
}

// handleRequestTrailers handles a second header block, which gRPC does not allow.
func (c *serverConnection) handleRequestTrailers(batch *Batch, streamID uint32) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.streams.getStream(streamID)
	if s == nil {
		return protocolError{http2.ErrCodeProtocol, "HEADERS does not open a new odd-numbered stream"}
	}
	c.resetStreamLocked(batch, s, http2.ErrCodeProtocol, errMalformedStream)
	return c.countControlFrame()
}

// parseRequestHeaders sets the metadata, deadline and encoding of s.
// httpStatus is non-empty if err means that the request is not valid gRPC.
func (c *serverConnection) parseRequestHeaders(s *stream, headers *headerList) (target route, httpStatus string, err error) {
	if headers.sizeBytes > maxHeaderListBytes {
		return route{}, "", errHeaderListSize
	}
	if err := headers.validateRequest(); err != nil {
		s.resetCode = http2.ErrCodeProtocol
		return route{}, "400", status.Errorf(codes.Internal, "rpc: malformed request: %v", err)
	}
	var method, path, contentType string
	var hasZeroTimeout bool
	for index := range headers.entries {
		entry := &headers.entries[index]
		field := entry.field
		switch field.kind {
		case headerMetadata:
			s.metadata = append(s.metadata, field)
		case headerMethod:
			method = field.value
		case headerPath:
			path = field.value
		case headerContentType:
			contentType = field.value
		case headerContentLength:
			s.missingContentBytes, _ = strconv.Atoi(field.value) // validateRequest has checked it.
			s.hasContentLength = true
		case headerTimeout:
			// poller.now may precede the request by the length of a pause. The deadline would then pass before
			// the client's, and etcd's Go client repeats even a write after such a DeadlineExceeded.
			s.deadline, hasZeroTimeout = clock.ReadMonotonic()+entry.timeout, entry.timeout == 0
		case headerEncoding:
			s.encoding = field.value
		}
	}
	switch {
	case s.isReceiveClosed && s.missingContentBytes > 0:
		return route{}, "400", errContentLength
	case !isGRPCContentType(contentType):
		return route{}, "415", status.Errorf(codes.InvalidArgument, "invalid gRPC request content-type %q", contentType)
	case method != "POST":
		return route{}, "405", status.Errorf(codes.Internal, "rpc: :method is %q, expected POST", method)
	case s.encoding != "" && s.encoding != "identity" && s.encoding != "gzip":
		return route{}, "", status.Errorf(codes.Unimplemented, "grpc: Decompressor is not installed for grpc-encoding %q", s.encoding)
	case hasZeroTimeout:
		return route{}, "", errDeadlineExceeded
	}
	if headers.sizeBytes > unchargedHeaderListBytes {
		if !c.reserveInputBytes(headers.sizeBytes) {
			return route{}, "", errInputBudget
		}
		s.metadataBytes = headers.sizeBytes
	}
	target, err = c.server.router.findRoute(path)
	return target, "", err
}

func (c *serverConnection) handleEndOfData(batch *Batch, s *stream, message []byte) {
	if !s.isUnary {
		s.receiver.HandleHalfClose(batch)
		return
	}
	if message == nil {
		s.abortStream(batch, errMissingRequest)
		return
	}
	request, err := s.decodeMessage(message)
	if err != nil {
		s.abortStream(batch, err)
		return
	}
	// No other goroutine can reach s before the handler runs, and s may be recycled before it returns.
	input := s.input.takeBytes()
	s.releaseInput()
	s.isDispatched = true
	s.unaryHandler(batch, s, request)
	input.clearBytes()
}

// handleGoAway has nothing to do: a server opens no streams, and the client closes the socket.
func (c *serverConnection) handleGoAway(*Batch, uint32) {}

func (c *serverConnection) handleClose(err error) {
	if _, isViolation := errors.AsType[protocolError](err); isViolation || errors.Is(err, errKeepaliveTimeout) {
		c.server.logger.Warn("client connection closed", "remoteAddress", c.remoteAddress, "error", err)
	}
	c.server.removeConnection(&c.connection)
}

// finishStreamLocked ends a server's stream after its pending bytes. It may recycle s.
func (c *connection) finishStreamLocked(batch *Batch, s *stream, err error) {
	if err != nil {
		failure := c.server.encodeFailure(err)
		s.trailerBlock, s.closeError = failure.trailerBlock, failure.statusError
	}
	c.closeSendLocked(batch, s)
}

// encodedFailure is a call's error in the forms that end a stream.
type encodedFailure struct {
	cause, statusError error
	trailerBlock       []byte
}

// encodeFailure remembers the last status error, because under overload a refusal must cost less than an answer.
func (b *nativeBackend) encodeFailure(err error) *encodedFailure {
	if last := b.lastFailure.Load(); last != nil && last.cause == err { //nolint:errorlint // Identity is intended.
		return last
	}
	callStatus := convertToStatus(err)
	failure := &encodedFailure{err, callStatus.Err(), encodeTrailers(callStatus)}
	// Status errors are immutable and comparable; other errors may be neither.
	if reflect.TypeOf(err) == reflect.TypeOf(failure.statusError) {
		b.lastFailure.Store(failure)
	}
	return failure
}

func (c *connection) appendTrailersLocked(batch *Batch, s *stream) {
	block := s.trailerBlock
	if block == nil {
		block = successTrailerBlock
	}
	if !s.hasSentHeaders {
		var buffer [256]byte
		block = append(append(buffer[:0], responseHeaderBlock...), block...)
	}
	c.appendHeadersLocked(s.id, block, http2.FlagHeadersEndStream)
	if !s.isReceiveClosed {
		c.sendResetLocked(batch, s.id, s.resetCode)
	}
	c.removeStreamLocked(batch, s, s.closeError)
}
