package rpc

import (
	"encoding/binary"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/http2"
)

// maxInputPreallocationBytes bounds the memory that a length prefix alone can allocate.
const maxInputPreallocationBytes = 8 << 20

// acceptDataLocked applies flow control to a DATA frame, and reports whether its content must be delivered.
func (c *connection) acceptDataLocked(flushQueue *FlushQueue, s *stream, frameBytes, contentBytes int, endsStream bool) bool {
	s.receiveWindowBytes -= frameBytes
	s.missingContentBytes -= contentBytes
	switch {
	case s.isReceiveClosed:
		c.resetStreamLocked(flushQueue, s, h2.ErrCodeStreamClosed, errMalformedStream)
		return false
	case !s.hasReceivedHeaders:
		c.resetStreamLocked(flushQueue, s, h2.ErrCodeProtocol, errMalformedStream)
		return false
	case s.hasContentLength && (s.missingContentBytes < 0 || (endsStream && s.missingContentBytes > 0)):
		c.resetStreamLocked(flushQueue, s, h2.ErrCodeProtocol, errContentLength)
		return false
	case s.receiveWindowBytes < 0:
		c.resetStreamLocked(flushQueue, s, h2.ErrCodeFlowControl, errFlowControl)
		return false
	}
	s.isReceiveClosed = endsStream
	s.replenishWindowLocked(flushQueue, 0)
	isFinished := c.server != nil && s.isSendClosed
	return !isFinished
}

// replenishWindowLocked restores the receive window if it is half used or below requiredBytes.
func (s *stream) replenishWindowLocked(flushQueue *FlushQueue, requiredBytes int) {
	windowBytes, reductionBytes := s.connection.limits.streamWindowBytes, s.connection.getWindowReduction()
	switch {
	case s.isReceivePaused || s.isReceiveClosed:
	case reductionBytes != 0 && s.isUnary:
		s.requestInputCreditLocked()
	case s.receiveWindowBytes-reductionBytes < max(windowBytes/2, requiredBytes):
		targetBytes := min(windowBytes+reductionBytes+requiredBytes, http2.MaxWindowBytes)
		s.connection.sendWindowUpdateLocked(flushQueue, s.id, targetBytes-s.receiveWindowBytes)
		s.receiveWindowBytes = targetBytes
	}
}

// SetReceivePaused implements ServerStream and ClientStream.
func (s *stream) SetReceivePaused(flushQueue *FlushQueue, isPaused bool) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.isReceivePaused = isPaused
	s.replenishWindowLocked(flushQueue, 0)
}

// receiveData splits the content of a DATA frame into messages. It may recycle s.
func (s *stream) receiveData(flushQueue *FlushQueue, data []byte, endsStream bool) {
	if s.dataReceiver != nil {
		s.dataReceiver.HandleData(flushQueue, data)
		data = nil
	}
	var message []byte
	for len(data) > 0 {
		var err error
		if s.isUnary && (message != nil || s.hasCompleteInput()) {
			err = s.connection.getExtraMessageError()
		} else if message, data, err = s.readMessage(flushQueue, data); message != nil && !s.isUnary {
			if message, err = s.decodeStreamMessage(flushQueue, message); err == nil {
				s.receiver.HandleMessage(flushQueue, message)
			}
			message = nil
			s.releaseInput()
		}
		if err != nil {
			s.abortStream(flushQueue, err)
			return
		}
	}
	switch {
	case endsStream && s.input.GetLength() > 0 && !s.hasCompleteInput():
		s.abortStream(flushQueue, errTruncatedMessage)
	case endsStream && message != nil:
		s.connection.role.handleEndOfData(flushQueue, s, message)
	case endsStream:
		s.connection.role.handleEndOfData(flushQueue, s, s.input.GetBytes())
	case message != nil && s.inputBytes == 0:
		if err := s.reserveInput(len(message)); err != nil {
			s.abortStream(flushQueue, err)
			return
		}
		s.input.AppendBytes(message)
	case message != nil:
		s.setRequestCounted(false)
	}
}

func (c *connection) getExtraMessageError() error {
	if c.server != nil {
		return ErrExtraRequest
	}
	return errExtraResponse
}

func (s *stream) hasCompleteInput() bool {
	return s.inputBytes > 0 && s.input.GetLength() == s.inputBytes
}

// readMessage returns the next message with its prefix, or nil if data does not complete one.
// A message that lies within data is not copied; any other is in s.input.
func (s *stream) readMessage(flushQueue *FlushQueue, data []byte) (message, rest []byte, err error) {
	if s.inputBytes == 0 {
		prefix := data
		isPrefixSplit := s.input.GetLength() > 0 || len(data) < messageHeaderBytes
		if isPrefixSplit {
			data = s.fillInput(data, messageHeaderBytes)
			if prefix = s.input.GetBytes(); len(prefix) < messageHeaderBytes {
				return nil, nil, nil
			}
		}
		bodyBytes := int(binary.BigEndian.Uint32(prefix[1:]))
		if limit := s.connection.limits.maxMessageBytes; bodyBytes > limit {
			return nil, nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", bodyBytes, limit)
		}
		totalBytes := messageHeaderBytes + bodyBytes
		s.countRequestBytes(flushQueue, totalBytes)
		if !isPrefixSplit && totalBytes <= len(data) {
			return data[:totalBytes:totalBytes], data[totalBytes:], nil
		}
		receivableBytes := totalBytes
		if s.needsAdmission(totalBytes) {
			receivableBytes = s.admitOrQueueRequest(totalBytes)
		}
		if err := s.reserveInput(receivableBytes); err != nil {
			return nil, nil, err
		}
		s.inputBytes = totalBytes
		if totalBytes > s.connection.limits.streamWindowBytes/2 {
			s.connection.mutex.Lock()
			s.replenishWindowLocked(flushQueue, min(totalBytes, http2.MaxWindowBytes))
			s.connection.mutex.Unlock()
		}
	}
	if rest = s.fillInput(data, s.inputBytes); s.hasCompleteInput() {
		message = s.input.GetBytes()
	}
	return message, rest, nil
}

// fillInput moves bytes from data until input has targetBytes, and returns the rest of data.
func (s *stream) fillInput(data []byte, targetBytes int) []byte {
	byteCount := min(len(data), targetBytes-s.input.GetLength())
	s.input.AppendBytes(data[:byteCount])
	return data[byteCount:]
}

// reserveInput raises the stream's charge to the input budget, and its buffer, to totalBytes.
func (s *stream) reserveInput(totalBytes int) error {
	if !s.connection.reserveInputBytes(totalBytes - s.chargedInputBytes) {
		return errInputBudget
	}
	s.inputBytes = totalBytes
	s.chargedInputBytes = totalBytes
	s.input.ReserveBytes(min(totalBytes, maxInputPreallocationBytes) - s.input.GetLength())
	return nil
}

func (s *stream) releaseInput() {
	s.connection.releaseInputBytes(s.chargedInputBytes)
	s.inputBytes = 0
	s.chargedInputBytes = 0
	s.input.ClearBytes()
}

// reserveInputBytes charges a server's input budgets. A message that fits in one frame is exempt
// from the server-wide limit, so that a few connections cannot make the small calls of others fail.
func (c *connection) reserveInputBytes(byteCount int) bool {
	if c.server == nil {
		return true
	}
	limit := int64(c.limits.maxBufferedInputBytes)
	connectionBytes, serverBytes := c.bufferedInputBytes.Add(int64(byteCount)), c.server.bufferedInputBytes.Add(int64(byteCount))
	// The shares leave room for the connections that hold little, or only this message.
	isHeavy := connectionBytes > max(int64(byteCount), limit/64) || connectionBytes > limit/2
	if (isHeavy && !budget.IsWithinShare(int(connectionBytes), int(limit-serverBytes), int(limit))) || (serverBytes > limit && byteCount > http2.DefaultMaxFrameBytes) {
		c.releaseInputBytes(byteCount)
		return false
	}
	return true
}

func (c *connection) releaseInputBytes(byteCount int) {
	if c.server != nil && byteCount > 0 {
		c.bufferedInputBytes.Add(-int64(byteCount))
		c.server.bufferedInputBytes.Add(-int64(byteCount))
	}
}

// decodeMessage removes the prefix and decompresses, as inflateMessage does. The result is valid until the poller's next message.
func (s *stream) decodeMessage(flushQueue *FlushQueue, message []byte, maxInflatedBytes int) ([]byte, error) {
	switch format, body := message[0], message[messageHeaderBytes:]; {
	case format == 0:
		return body, nil
	case format != 1:
		return nil, status.Errorf(codes.Internal, "grpc: received unexpected payload format %d", format)
	case s.encoding != "gzip":
		return nil, status.Error(codes.Internal, "grpc: compressed flag set with identity or empty encoding")
	default:
		return s.connection.inflateMessage(flushQueue, body, maxInflatedBytes)
	}
}
