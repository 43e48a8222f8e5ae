package rpc

import (
	"strconv"

	h2 "golang.org/x/net/http2"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/transport/http2"
)

// clientConnection is the connectionRole that starts calls. The mutex guards its fields.
type clientConnection struct {
	connection
	requestEncoder requestEncoder
	done           chan struct{}
	isDone         bool
}

func (c *clientConnection) stopAcceptingCallsLocked() {
	c.isDraining = true
	if !c.isDone {
		c.isDone = true
		close(c.done)
	}
}

// responseHeaders holds the values of a response's header or trailer block that gRPC defines.
type responseHeaders struct {
	httpStatus, contentType, encoding, statusCode, statusMessage, statusDetails string
}

func parseResponseHeaders(headers *http2.HeaderList) (parsed responseHeaders) {
	for index := range headers.Entries {
		switch field := headers.Entries[index].Field; field.Kind {
		case http2.HeaderHTTPStatus:
			parsed.httpStatus = field.Value
		case http2.HeaderContentType:
			parsed.contentType = field.Value
		case http2.HeaderEncoding:
			parsed.encoding = field.Value
		case http2.HeaderStatus:
			parsed.statusCode = field.Value
		case http2.HeaderMessage:
			parsed.statusMessage = field.Value
		case http2.HeaderStatusDetails:
			parsed.statusDetails = field.Value
		}
	}
	return parsed
}

// httpStatusCodes is gRPC's mapping for a response that does not come from a gRPC server.
var httpStatusCodes = map[string]codes.Code{
	"400": codes.Internal, "401": codes.Unauthenticated, "403": codes.PermissionDenied, "404": codes.Unimplemented,
	"429": codes.Unavailable, "502": codes.Unavailable, "503": codes.Unavailable, "504": codes.Unavailable,
}

func (h *responseHeaders) validateFirstBlock() error {
	if IsGRPCContentType(h.contentType) {
		return nil
	}
	code, isMapped := httpStatusCodes[h.httpStatus]
	if !isMapped {
		code = codes.Unknown
	}
	return status.Errorf(code, "rpc: response is not gRPC: HTTP status %q, content-type %q", h.httpStatus, h.contentType)
}

func (h *responseHeaders) getStatusError() error {
	if h.statusCode == "0" {
		return nil
	}
	code, err := strconv.ParseInt(h.statusCode, 10, 32)
	if err != nil {
		return status.Errorf(codes.Unknown, "rpc: malformed grpc-status %q", h.statusCode)
	}
	if h.statusDetails != "" {
		var detailed statuspb.Status
		if proto.Unmarshal([]byte(h.statusDetails), &detailed) == nil && detailed.GetCode() == int32(code) {
			return status.ErrorProto(&detailed)
		}
	}
	return status.Error(codes.Code(code), decodeStatusMessage(h.statusMessage))
}

func (c *clientConnection) handleHeaders(flushQueue *FlushQueue, streamID uint32, headers *http2.HeaderList, endsStream bool) error {
	parsed := parseResponseHeaders(headers)
	c.mutex.Lock()
	s, err := c.findStreamLocked(streamID)
	if s == nil {
		c.mutex.Unlock()
		return err
	}
	switch {
	case headers.SizeBytes > http2.MaxHeaderListBytes:
		err = errHeaderListSize
	case !s.hasReceivedHeaders:
		s.hasReceivedHeaders, s.encoding = true, parsed.encoding
		err = parsed.validateFirstBlock()
	case !endsStream:
		err = errMalformedStream
	}
	if err != nil {
		c.abortStreamLocked(flushQueue, s, err)
	}
	if err != nil || !endsStream {
		c.mutex.Unlock()
		return nil
	}
	if isRequestIncomplete := !s.isSendClosed || s.pending.GetLength() > 0; isRequestIncomplete {
		c.sendResetLocked(flushQueue, streamID, h2.ErrCodeNo)
	}
	c.unlinkStreamLocked(flushQueue, s)
	c.mutex.Unlock()
	s.deliverStatus(flushQueue, parsed.getStatusError())
	return nil
}

// deliverStatus runs the last callback of an unlinked stream that ended with trailers.
func (s *stream) deliverStatus(flushQueue *FlushQueue, err error) {
	if err == nil && s.input.GetLength() > 0 && !s.hasCompleteInput() {
		err = errTruncatedMessage
	}
	if !s.isUnary {
		s.releaseInput()
		s.receiver.HandleClose(flushQueue, err)
		return
	}
	var response []byte
	if err == nil && s.hasCompleteInput() {
		response, err = s.decodeMessage(flushQueue, s.input.GetBytes(), s.connection.limits.maxMessageBytes)
	} else if err == nil {
		err = errMissingResponse
	}
	s.responseHandler.HandleResponse(flushQueue, response, err)
	s.releaseInput()
	s.recycleStream()
}

func (c *clientConnection) handleEndOfData(flushQueue *FlushQueue, s *stream, _ []byte) {
	s.abortStream(flushQueue, errMissingTrailers)
}

func (c *clientConnection) handleGoAway(flushQueue *FlushQueue, lastStreamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopAcceptingCallsLocked()
	c.scheduleFlushLocked(flushQueue)
	for s := range c.streams.IterateStreams() {
		if s.id > lastStreamID {
			c.removeStreamLocked(flushQueue, s, ErrNotProcessed)
		}
	}
}

func (c *clientConnection) handleClose(error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopAcceptingCallsLocked()
}
