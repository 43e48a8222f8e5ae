package rpc

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	priorityBytes = 5
	settingBytes  = 6
	// minUsefulWindowIncrement is the smallest WINDOW_UPDATE that is not counted as a control frame.
	minUsefulWindowIncrement = 1024
	// maxUnreadOutputBytes bounds the acknowledgements for a server that does not read.
	// A server stops reading long before its own output reaches this size.
	maxUnreadOutputBytes = 64 << 20
)

var errFrameSize = protocolError{http2.ErrCodeFrameSize, "control frame has an invalid length"}

// countControlFrame limits the rate of frames that cost CPU but carry no message.
func (c *connection) countControlFrame() error {
	if c.poller.now-c.controlPeriodStart >= time.Second {
		c.controlPeriodStart, c.controlFrameCount = c.poller.now, 0
	}
	if c.controlFrameCount++; c.controlFrameCount > c.limits.maxControlFramesPerSecond {
		return protocolError{http2.ErrCodeEnhanceYourCalm, "too many control frames"}
	}
	return nil
}

// validateControlFrame checks the stream ID and the length. Unknown frame types are valid.
func validateControlFrame(f frame) error {
	isLengthValid, isStreamIDValid := true, true
	switch length := len(f.payload); f.kind {
	case http2.FramePriority:
		isLengthValid, isStreamIDValid = length == priorityBytes, f.streamID != 0
	case http2.FrameRSTStream:
		isLengthValid, isStreamIDValid = length == 4, f.streamID != 0
	case http2.FrameSettings:
		isLengthValid = length%settingBytes == 0 && (length == 0 || !f.flags.Has(http2.FlagSettingsAck))
		isStreamIDValid = f.streamID == 0
	case http2.FramePing:
		isLengthValid, isStreamIDValid = length == 8, f.streamID == 0
	case http2.FrameGoAway:
		isLengthValid, isStreamIDValid = length >= 8, f.streamID == 0
	case http2.FrameWindowUpdate:
		isLengthValid = length == 4
	case http2.FramePushPromise:
		return protocolError{http2.ErrCodeProtocol, "PUSH_PROMISE is disabled"}
	}
	if !isStreamIDValid {
		return protocolError{http2.ErrCodeProtocol, "control frame has an invalid stream ID"}
	}
	if !isLengthValid {
		return errFrameSize
	}
	return nil
}

func (c *connection) handleControlFrame(batch *Batch, f frame) error {
	if err := validateControlFrame(f); err != nil {
		return err
	}
	if f.kind != http2.FrameWindowUpdate || readUint31(f.payload) < minUsefulWindowIncrement {
		if err := c.countControlFrame(); err != nil {
			return err
		}
	}
	if f.kind == http2.FrameGoAway {
		c.role.handleGoAway(batch, readUint31(f.payload))
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.output.getLength() > maxUnreadOutputBytes {
		return protocolError{http2.ErrCodeEnhanceYourCalm, "peer sends control frames but does not read"}
	}
	switch {
	case f.kind == http2.FrameSettings && !f.flags.Has(http2.FlagSettingsAck):
		return c.applySettingsLocked(batch, f.payload)
	case f.kind == http2.FramePing && !f.flags.Has(http2.FlagPingAck):
		c.handlePingLocked(batch, f.payload)
	case f.kind == http2.FrameWindowUpdate:
		return c.applyWindowUpdateLocked(batch, f.streamID, int(readUint31(f.payload)))
	case f.kind == http2.FrameRSTStream:
		s, err := c.findStreamLocked(f.streamID)
		if s != nil {
			c.removeStreamLocked(batch, s, c.convertResetCode(s, http2.ErrCode(binary.BigEndian.Uint32(f.payload))))
		}
		return err
	}
	return nil
}

func readUint31(payload []byte) uint32 { return binary.BigEndian.Uint32(payload) & maxStreamID }

// convertResetCode follows the table in gRPC's HTTP/2 protocol specification.
func (c *connection) convertResetCode(s *stream, resetCode http2.ErrCode) error {
	code := codes.Internal
	switch resetCode {
	case http2.ErrCodeRefusedStream:
		return ErrNotProcessed
	case http2.ErrCodeCancel:
		if c.poller.now >= s.deadline {
			return errDeadlineExceeded
		}
		return errCanceled
	case http2.ErrCodeEnhanceYourCalm, http2.ErrCodeFlowControl:
		code = codes.ResourceExhausted
	case http2.ErrCodeInadequateSecurity:
		code = codes.PermissionDenied
	}
	return status.Errorf(code, "stream terminated by RST_STREAM with error code: %v", resetCode)
}

func (c *connection) applySettingsLocked(batch *Batch, payload []byte) error {
	c.hasSettings = true
	oldWindowBytes := c.peerStreamWindowBytes
	for ; len(payload) > 0; payload = payload[settingBytes:] {
		setting := http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(payload)), Val: binary.BigEndian.Uint32(payload[2:])}
		if err, isInvalid := setting.Valid().(http2.ConnectionError); isInvalid { //nolint:errorlint // It is never wrapped.
			return protocolError{http2.ErrCode(err), "invalid setting " + setting.String()}
		}
		switch value := int(setting.Val); setting.ID {
		case http2.SettingInitialWindowSize:
			c.peerStreamWindowBytes = value
		case http2.SettingMaxFrameSize:
			c.peerMaxFrameBytes = value
		case http2.SettingMaxConcurrentStreams:
			c.peerMaxStreamCount = value
		case http2.SettingHeaderTableSize:
			if value < c.peerHeaderTableBytes {
				c.peerHeaderTableBytes, c.isHeaderTableReduced = value, true
			}
		}
	}
	c.appendFrameLocked(http2.FrameSettings, http2.FlagSettingsAck, 0, 0)
	c.scheduleFlushLocked(batch)
	if delta := c.peerStreamWindowBytes - oldWindowBytes; delta != 0 {
		// The work is proportional to the stream count, so it is charged to the rate limit.
		c.controlFrameCount += c.streams.count / 16
		for s := range c.streams.iterateStreams() {
			if s.sendWindowBytes += delta; s.sendWindowBytes > maxWindowBytes {
				return protocolError{http2.ErrCodeFlowControl, "SETTINGS_INITIAL_WINDOW_SIZE overflows a stream's window"}
			}
			c.enqueueBlockedStreamLocked(s)
		}
	}
	return nil
}

func (c *connection) applyWindowUpdateLocked(batch *Batch, streamID uint32, increment int) error {
	if increment == 0 {
		return protocolError{http2.ErrCodeProtocol, "WINDOW_UPDATE has increment 0"}
	}
	if streamID == 0 {
		if c.sendWindowBytes += increment; c.sendWindowBytes > maxWindowBytes {
			return protocolError{http2.ErrCodeFlowControl, "WINDOW_UPDATE overflows the connection's window"}
		}
	} else {
		s, err := c.findStreamLocked(streamID)
		if s == nil {
			return err
		}
		if s.sendWindowBytes += increment; s.sendWindowBytes > maxWindowBytes {
			c.resetStreamLocked(batch, s, http2.ErrCodeFlowControl, errFlowControl)
			return nil
		}
		c.enqueueBlockedStreamLocked(s)
	}
	if len(c.blockedStreamIDs) > 0 {
		c.scheduleFlushLocked(batch)
	}
	return nil
}

// appendPrefaceLocked queues the SETTINGS frame and opens the connection's receive window.
func (c *connection) appendPrefaceLocked(roleSetting http2.Setting) {
	settings := [...]http2.Setting{
		roleSetting,
		{ID: http2.SettingInitialWindowSize, Val: uint32(c.limits.streamWindowBytes)},
		{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListBytes},
	}
	payload := c.appendFrameLocked(http2.FrameSettings, 0, 0, len(settings)*settingBytes)[:0]
	for _, setting := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	binary.BigEndian.PutUint32(c.appendFrameLocked(http2.FrameWindowUpdate, 0, 0, 4), connectionWindowBytes-defaultWindowBytes)
}

func (c *connection) sendWindowUpdateLocked(batch *Batch, streamID uint32, increment int) {
	binary.BigEndian.PutUint32(c.appendFrameLocked(http2.FrameWindowUpdate, 0, streamID, 4), uint32(increment))
	c.scheduleFlushLocked(batch)
}

func (c *connection) sendResetLocked(batch *Batch, streamID uint32, code http2.ErrCode) {
	binary.BigEndian.PutUint32(c.appendFrameLocked(http2.FrameRSTStream, 0, streamID, 4), uint32(code))
	c.scheduleFlushLocked(batch)
}

func (c *connection) appendGoAwayLocked(code http2.ErrCode, reason string) {
	payload := c.appendFrameLocked(http2.FrameGoAway, 0, 0, 8+len(reason))
	binary.BigEndian.PutUint32(payload, c.lastAcceptedStreamID)
	binary.BigEndian.PutUint32(payload[4:], uint32(code))
	copy(payload[8:], reason)
}
