package rpc

import (
	"encoding/binary"
	"time"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/http2"
)

const (
	// minUsefulWindowIncrement is the smallest WINDOW_UPDATE that is not counted as a control frame.
	minUsefulWindowIncrement = 1024
	// maxUnreadOutputBytes bounds the acknowledgements for a server that does not read.
	// A server stops reading long before its own output reaches this size.
	maxUnreadOutputBytes = 64 << 20
)

// countControlFrame limits the rate of frames that cost CPU but carry no message.
func (c *connection) countControlFrame() error {
	if c.socket.GetPollTime()-c.controlPeriodStart >= time.Second {
		c.controlPeriodStart, c.controlFrameCount = c.socket.GetPollTime(), 0
	}
	if c.controlFrameCount++; c.controlFrameCount > c.limits.maxControlFramesPerSecond {
		return http2.NewProtocolError(h2.ErrCodeEnhanceYourCalm, "too many control frames")
	}
	return nil
}

func (c *connection) handleControlFrame(flushQueue *FlushQueue, f http2.Frame) error {
	if c.handleConfirmation(flushQueue, f) {
		return nil
	}
	if f.Kind != h2.FrameWindowUpdate || f.GetUint31() < minUsefulWindowIncrement {
		if err := c.countControlFrame(); err != nil {
			return err
		}
	}
	if f.Kind == h2.FrameGoAway {
		c.role.handleGoAway(flushQueue, f.GetUint31())
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.output.GetLength() > maxUnreadOutputBytes {
		return http2.NewProtocolError(h2.ErrCodeEnhanceYourCalm, "peer sends control frames but does not read")
	}
	switch {
	case f.Kind == h2.FrameSettings && !f.Flags.Has(h2.FlagSettingsAck):
		return c.applySettingsLocked(flushQueue, f)
	case f.Kind == h2.FrameSettings:
		c.handleSettingsAckLocked(flushQueue)
	case f.Kind == h2.FramePing && !f.Flags.Has(h2.FlagPingAck):
		c.handlePingLocked(flushQueue, f.Payload)
	case f.Kind == h2.FramePing && string(f.Payload) == byteWindowPayload:
		c.handleByteProbeAckLocked(flushQueue)
	case f.Kind == h2.FrameWindowUpdate:
		return c.applyWindowUpdateLocked(flushQueue, f.StreamID, int(f.GetUint31()))
	case f.Kind == h2.FrameRSTStream:
		s, err := c.findStreamLocked(f.StreamID)
		if s != nil {
			if c.byteWindow.size != 0 && s.isUnary && !s.isReceiveClosed {
				c.reportCanceledRequest(c.socket.GetPollTime())
			}
			c.removeStreamLocked(flushQueue, s, c.convertResetCode(s, h2.ErrCode(binary.BigEndian.Uint32(f.Payload))))
		}
		return err
	}
	return nil
}

// convertResetCode follows the table in gRPC's HTTP/2 protocol specification.
func (c *connection) convertResetCode(s *stream, resetCode h2.ErrCode) error {
	code := codes.Internal
	switch resetCode {
	case h2.ErrCodeRefusedStream:
		return ErrNotProcessed
	case h2.ErrCodeCancel:
		if c.socket.GetPollTime() >= s.deadline {
			return errDeadlineExceeded
		}
		return errCanceled
	case h2.ErrCodeEnhanceYourCalm, h2.ErrCodeFlowControl:
		code = codes.ResourceExhausted
	case h2.ErrCodeInadequateSecurity:
		code = codes.PermissionDenied
	}
	return status.Errorf(code, "stream terminated by RST_STREAM with error code: %v", resetCode)
}

func (c *connection) applySettingsLocked(flushQueue *FlushQueue, f http2.Frame) error {
	oldWindowBytes := c.peerStreamWindowBytes
	for setting := range f.IterateSettings {
		if err, isInvalid := setting.Valid().(h2.ConnectionError); isInvalid { //nolint:errorlint // It is never wrapped.
			return http2.NewProtocolError(h2.ErrCode(err), "invalid setting "+setting.String())
		}
		switch value := int(setting.Val); setting.ID {
		case h2.SettingInitialWindowSize:
			c.peerStreamWindowBytes = value
		case h2.SettingMaxFrameSize:
			c.output.MaxFrameBytes = value
		case h2.SettingMaxConcurrentStreams:
			c.peerMaxStreamCount = value
		case h2.SettingHeaderTableSize:
			if value < c.peerHeaderTableBytes {
				c.peerHeaderTableBytes, c.isHeaderTableReduced = value, true
			}
		}
	}
	c.output.AppendSettings(h2.FlagSettingsAck)
	c.scheduleFlushLocked(flushQueue)
	if delta := c.peerStreamWindowBytes - oldWindowBytes; delta != 0 {
		// The work is proportional to the stream count, so it is charged to the rate limit.
		c.controlFrameCount += c.streams.Count / 16
		for s := range c.streams.IterateStreams() {
			if s.sendWindowBytes += delta; s.sendWindowBytes > http2.MaxWindowBytes {
				return http2.NewProtocolError(h2.ErrCodeFlowControl, "SETTINGS_INITIAL_WINDOW_SIZE overflows a stream's window")
			}
			c.enqueueBlockedStreamLocked(s)
		}
	}
	return nil
}

func (c *connection) applyWindowUpdateLocked(flushQueue *FlushQueue, streamID uint32, increment int) error {
	if increment == 0 {
		return http2.NewProtocolError(h2.ErrCodeProtocol, "WINDOW_UPDATE has increment 0")
	}
	if streamID == 0 {
		if c.sendWindowBytes += increment; c.sendWindowBytes > http2.MaxWindowBytes {
			return http2.NewProtocolError(h2.ErrCodeFlowControl, "WINDOW_UPDATE overflows the connection's window")
		}
	} else {
		s, err := c.findStreamLocked(streamID)
		if s == nil {
			return err
		}
		if s.sendWindowBytes += increment; s.sendWindowBytes > http2.MaxWindowBytes {
			c.resetStreamLocked(flushQueue, s, h2.ErrCodeFlowControl, errFlowControl)
			return nil
		}
		c.enqueueBlockedStreamLocked(s)
	}
	if len(c.blockedStreamIDs) > 0 {
		c.scheduleFlushLocked(flushQueue)
	}
	return nil
}

// appendPrefaceLocked queues the SETTINGS frame and opens the connection's receive window.
func (c *connection) appendPrefaceLocked(roleSetting h2.Setting) {
	c.callWindow.prefaceTime = clock.ReadMonotonic()
	c.output.AppendSettings(0, roleSetting,
		h2.Setting{ID: h2.SettingInitialWindowSize, Val: uint32(c.limits.streamWindowBytes)},
		h2.Setting{ID: h2.SettingMaxHeaderListSize, Val: http2.MaxHeaderListBytes})
	c.output.AppendWindowUpdate(0, connectionWindowBytes-http2.DefaultWindowBytes)
}

func (c *connection) sendWindowUpdateLocked(flushQueue *FlushQueue, streamID uint32, increment int) {
	c.output.AppendWindowUpdate(streamID, increment)
	c.scheduleFlushLocked(flushQueue)
}

func (c *connection) sendResetLocked(flushQueue *FlushQueue, streamID uint32, code h2.ErrCode) {
	c.output.AppendReset(streamID, code)
	c.scheduleFlushLocked(flushQueue)
}
