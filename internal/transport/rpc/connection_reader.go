package rpc

import (
	"encoding/binary"
	"io"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/eventloop"
)

// readerState is the part of a connection that only its poller uses.
type readerState struct {
	// missingPreface is the suffix of the client's preface that has not arrived.
	missingPreface string
	hasSettings    bool
	partialFrame   byteQueue
	headerDecoder  headerDecoder
	// headerBlock collects the fragments of continuedStreamID until END_HEADERS.
	headerBlock         byteQueue
	continuedStreamID   uint32
	continuedEndsStream bool
	// unacknowledgedBytes is the used part of the connection's receive window.
	unacknowledgedBytes int
	controlFrameCount   int
	controlPeriodStart  time.Duration
	lastInputTime       time.Duration
	keepalivePingTime   time.Duration
}

// handleEvent serves one epoll event, and reports whether the socket may still be ready.
func (c *connection) handleEvent(batch *Batch, events uint32) (isStillReady bool) {
	if events&unix.EPOLLOUT != 0 {
		isStillReady = c.resumeWriting()
	}
	if events&^unix.EPOLLOUT == 0 {
		return isStillReady
	}
	buffer, partialBytes := c.poller.ciphertextBuffer, 0
	if c.tlsSession == nil {
		buffer = c.poller.readBuffer
		partialBytes = copy(buffer, c.partialFrame.getBytes())
	}
	c.headerDecoder.prefetchTable()
	byteCount, errno := eventloop.TransferBytes(unix.SYS_RECVFROM, c.descriptor, buffer[partialBytes:partialBytes+readBytesPerPoll])
	var err error
	switch {
	case errno == unix.EAGAIN:
		return isStillReady
	case errno != 0:
		err = errno
	case byteCount == 0:
		err = io.EOF
	case c.tlsSession != nil:
		err = c.decryptInput(batch, buffer[:byteCount])
	default:
		err = c.parseInput(batch, buffer[:partialBytes+byteCount])
	}
	if err != nil {
		c.closeConnection(batch, err)
		return false
	}
	c.lastInputTime = c.poller.now
	c.poller.bytesSincePriorityRead += byteCount
	// After a short read only an end of file can remain, and epoll reported it if it preceded the event.
	return isStillReady || byteCount == readBytesPerPoll || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
}

func (c *connection) decryptInput(batch *Batch, ciphertext []byte) error {
	c.tlsSession.input = ciphertext
	buffer := c.poller.readBuffer
	for {
		length := copy(buffer, c.partialFrame.getBytes())
		var readErr error
		for readErr == nil && length < len(buffer) {
			var byteCount int
			byteCount, readErr = c.tlsSession.tlsConn.Read(buffer[length:])
			length += byteCount
		}
		if err := c.parseInput(batch, buffer[:length]); err != nil {
			return err
		}
		if readErr == eventloop.ErrWouldBlock { //nolint:errorlint // crypto/tls returns it unwrapped.
			return c.checkKeyUpdateBacklog()
		} else if readErr != nil {
			return readErr
		}
	}
}

// checkKeyUpdateBacklog bounds the replies to TLS key updates, which are sent with the next frame.
func (c *connection) checkKeyUpdateBacklog() error {
	if c.tlsSession.getOutputLength() > maxUnreadOutputBytes {
		return protocolError{http2.ErrCodeEnhanceYourCalm, "too many TLS key updates"}
	}
	return nil
}

// parseInput handles the complete frames of input, which starts with partialFrame, and keeps the rest.
func (c *connection) parseInput(batch *Batch, input []byte) error {
	c.partialFrame.clearBytes()
	if c.missingPreface != "" {
		length := min(len(input), len(c.missingPreface))
		if !strings.HasPrefix(c.missingPreface, string(input[:length])) {
			return protocolError{http2.ErrCodeProtocol, "invalid connection preface"}
		}
		c.missingPreface, input = c.missingPreface[length:], input[length:]
	}
	for len(input) >= frameHeaderBytes {
		payloadBytes := int(binary.BigEndian.Uint32(input) >> 8)
		if payloadBytes > defaultMaxFrameBytes {
			return protocolError{http2.ErrCodeFrameSize, "frame exceeds SETTINGS_MAX_FRAME_SIZE"}
		}
		if len(input) < frameHeaderBytes+payloadBytes {
			break
		}
		received := frame{
			kind:     http2.FrameType(input[3]),
			flags:    http2.Flags(input[4]),
			streamID: binary.BigEndian.Uint32(input[5:]) & maxStreamID,
			payload:  input[frameHeaderBytes : frameHeaderBytes+payloadBytes],
		}
		if err := c.handleFrame(batch, received); err != nil {
			return err
		}
		input = input[frameHeaderBytes+payloadBytes:]
	}
	c.partialFrame.appendBytes(input)
	return nil
}

// frame is a received frame. Its payload aliases the poller's buffer.
type frame struct {
	kind     http2.FrameType
	flags    http2.Flags
	streamID uint32
	payload  []byte
}

func (c *connection) handleFrame(batch *Batch, f frame) error {
	if (f.kind == http2.FrameContinuation) != (c.continuedStreamID != 0) {
		return protocolError{http2.ErrCodeProtocol, "CONTINUATION must directly follow an incomplete header block"}
	}
	if !c.hasSettings && f.kind != http2.FrameSettings {
		return protocolError{http2.ErrCodeProtocol, "first frame is not SETTINGS"}
	}
	switch f.kind {
	case http2.FrameData:
		return c.handleDataFrame(batch, f)
	case http2.FrameHeaders:
		return c.handleHeadersFrame(batch, f)
	case http2.FrameContinuation:
		if f.streamID != c.continuedStreamID {
			return protocolError{http2.ErrCodeProtocol, "CONTINUATION names another stream"}
		}
		return c.collectHeaderFragment(batch, f)
	default:
		return c.handleControlFrame(batch, f)
	}
}

// getContent returns the payload of a DATA or HEADERS frame without padding and priority.
func (f frame) getContent() ([]byte, error) {
	if f.streamID == 0 {
		return nil, protocolError{http2.ErrCodeProtocol, "DATA or HEADERS on stream 0"}
	}
	start, end := 0, len(f.payload)
	if f.flags.Has(http2.FlagDataPadded) {
		if start++; end > 0 {
			end -= int(f.payload[0])
		}
	}
	if f.kind == http2.FrameHeaders && f.flags.Has(http2.FlagHeadersPriority) {
		start += priorityBytes
	}
	if start > end {
		return nil, protocolError{http2.ErrCodeProtocol, "padding or priority exceeds the frame"}
	}
	return f.payload[start:end], nil
}

func (c *connection) handleHeadersFrame(batch *Batch, f frame) (err error) {
	if f.payload, err = f.getContent(); err != nil {
		return err
	}
	endsStream := f.flags.Has(http2.FlagHeadersEndStream)
	if f.flags.Has(http2.FlagHeadersEndHeaders) {
		return c.handleHeaderBlock(batch, f.streamID, f.payload, endsStream)
	}
	c.continuedStreamID, c.continuedEndsStream = f.streamID, endsStream
	return c.collectHeaderFragment(batch, f)
}

func (c *connection) collectHeaderFragment(batch *Batch, f frame) error {
	if c.headerBlock.getLength()+len(f.payload) > 2*maxHeaderListBytes {
		return protocolError{http2.ErrCodeEnhanceYourCalm, "header block is too large"}
	}
	c.headerBlock.appendBytes(f.payload)
	if !f.flags.Has(http2.FlagHeadersEndHeaders) {
		return c.countControlFrame()
	}
	c.continuedStreamID = 0
	defer c.headerBlock.clearBytes()
	return c.handleHeaderBlock(batch, f.streamID, c.headerBlock.getBytes(), c.continuedEndsStream)
}

func (c *connection) handleHeaderBlock(batch *Batch, streamID uint32, block []byte, endsStream bool) error {
	if err := c.headerDecoder.decodeBlock(block, &c.poller.headers); err != nil {
		return protocolError{http2.ErrCodeCompression, err.Error()}
	}
	return c.role.handleHeaders(batch, streamID, &c.poller.headers, endsStream)
}

func (c *connection) handleDataFrame(batch *Batch, f frame) error {
	data, err := f.getContent()
	if err != nil {
		return err
	}
	endsStream := f.flags.Has(http2.FlagDataEndStream)
	c.mutex.Lock()
	if c.unacknowledgedBytes += len(f.payload); c.unacknowledgedBytes >= connectionWindowBytes/2 {
		c.sendWindowUpdateLocked(batch, 0, c.unacknowledgedBytes)
		c.unacknowledgedBytes = 0
	}
	s, err := c.findStreamLocked(f.streamID)
	isAccepted := s != nil && c.acceptDataLocked(batch, s, len(f.payload), len(data), endsStream)
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	if isAccepted {
		s.receiveData(batch, data, endsStream)
	}
	if len(data) == 0 && (!endsStream || !isAccepted) {
		return c.countControlFrame()
	}
	return nil
}

// findStreamLocked returns nil for a stream that has ended, and an error for one that was never opened.
func (c *connection) findStreamLocked(streamID uint32) (*stream, error) {
	if streamID > c.lastStreamID || streamID%2 == 0 {
		return nil, protocolError{http2.ErrCodeProtocol, "frame on an idle stream"}
	}
	return c.streams.getStream(streamID), nil
}
