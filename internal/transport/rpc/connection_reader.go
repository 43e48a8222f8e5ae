package rpc

import (
	"time"

	h2 "golang.org/x/net/http2"

	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

// readerState is the part of a connection that only its poller uses.
type readerState struct {
	reader http2.Reader
	// unacknowledgedBytes is the used part of the connection's receive window.
	unacknowledgedBytes int
	controlFrameCount   int
	controlPeriodStart  time.Duration
	lastInputTime       time.Duration
	keepalivePingTime   time.Duration
	// remainingInputBytes counts from the start of the current frame.
	remainingInputBytes int
	// inflatedBytes were decompressed from the current input.
	inflatedBytes int
	callWindow    callWindow
	linkState     linkState
	refusalState
	prefetchesStreams bool
}

// HandleInput implements reactor.Handler.
func (c *connection) HandleInput(flushQueue *FlushQueue, input []byte) (rest []byte, err error) {
	c.lastInputTime, c.inflatedBytes = c.socket.GetPollTime(), 0
	if c.byteWindow.isEnabled {
		c.countInput(flushQueue)
	}
	headers := reactor.GetQueueState[http2.HeaderList](flushQueue)
	defer c.finishRefusals(flushQueue)
	remainingBytes := len(input)
	unprefetchedBytes := len(input)
	return c.reader.ReadFrames(input, func(f http2.Frame) error {
		if c.prefetchesStreams && remainingBytes <= unprefetchedBytes {
			unprefetchedBytes = c.prefetchFrameStreams(input[len(input)-remainingBytes:])
		}
		c.remainingInputBytes, remainingBytes = remainingBytes, remainingBytes-http2.FrameHeaderBytes-len(f.Payload)
		switch f.Kind {
		case h2.FrameData:
			return c.handleDataFrame(flushQueue, f)
		case h2.FrameHeaders, h2.FrameContinuation:
			return c.handleHeadersFrame(flushQueue, f, headers)
		default:
			return c.handleControlFrame(flushQueue, f)
		}
	})
}

func (c *connection) handleHeadersFrame(flushQueue *FlushQueue, f http2.Frame, headers *http2.HeaderList) error {
	if isComplete, err := c.reader.DecodeHeaders(f, headers); err != nil {
		return err
	} else if !isComplete {
		return c.countControlFrame()
	}
	return c.role.handleHeaders(flushQueue, f.StreamID, headers, c.reader.EndsStream)
}

func (c *connection) handleDataFrame(flushQueue *FlushQueue, f http2.Frame) error {
	data, err := f.GetContent()
	if err != nil {
		return err
	}
	endsStream := f.Flags.Has(h2.FlagDataEndStream)
	if c.unacknowledgedBytes += len(f.Payload); c.unacknowledgedBytes >= connectionWindowBytes/2 {
		c.mutex.Lock()
		c.sendWindowUpdateLocked(flushQueue, 0, c.unacknowledgedBytes)
		c.mutex.Unlock()
		c.unacknowledgedBytes = 0
	}
	if endsStream && f.StreamID == c.refusedStreamID && f.StreamID != 0 {
		c.refusedStreamID = 0
		return nil
	}
	c.mutex.Lock()
	s, err := c.findStreamLocked(f.StreamID)
	isAccepted := s != nil && c.acceptDataLocked(flushQueue, s, len(f.Payload), len(data), endsStream)
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	if isAccepted {
		s.receiveData(flushQueue, data, endsStream)
	}
	if len(c.byteWindow.waitingStreamIDs) > 0 {
		c.mutex.Lock()
		c.grantInputCreditLocked(flushQueue)
		c.mutex.Unlock()
	}
	if len(data) == 0 && (!endsStream || !isAccepted) {
		return c.countControlFrame()
	}
	return nil
}

// findStreamLocked returns nil for a stream that has ended, and an error for one that was never opened.
func (c *connection) findStreamLocked(streamID uint32) (*stream, error) {
	if streamID > c.lastStreamID || streamID%2 == 0 {
		return nil, http2.NewProtocolError(h2.ErrCodeProtocol, "frame on an idle stream")
	}
	return c.streams.GetStream(streamID), nil
}
