// Package http2 reads and writes the frames and header blocks of HTTP/2, as gRPC uses them.
// It does no I/O. Unlike x/net's Framer it parses incomplete input in place, and allocates nothing per request.
package http2

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2"
)

// Sizes and limits of RFC 9113.
const (
	FrameHeaderBytes     = 9
	DefaultMaxFrameBytes = 16 << 10
	DefaultWindowBytes   = 65535
	MaxWindowBytes       = 1<<31 - 1
	MaxStreamID          = 1<<31 - 1
	priorityBytes        = 5
	settingBytes         = 6
)

// ProtocolError ends a connection with GOAWAY.
type ProtocolError struct {
	Code   http2.ErrCode
	Reason string
}

// NewProtocolError returns a ProtocolError.
func NewProtocolError(errorCode http2.ErrCode, text string) error {
	return ProtocolError{errorCode, text}
}

func (e ProtocolError) Error() string { return e.Code.String() + ": " + e.Reason }

var errFrameSize = ProtocolError{http2.ErrCodeFrameSize, "control frame has an invalid length"}

// Frame is a received frame. Its payload aliases the input.
type Frame struct {
	Kind     http2.FrameType
	Flags    http2.Flags
	StreamID uint32
	Payload  []byte
}

// GetContent returns the payload of a DATA or HEADERS frame without padding and priority.
func (f Frame) GetContent() ([]byte, error) {
	if f.StreamID == 0 {
		return nil, ProtocolError{http2.ErrCodeProtocol, "DATA or HEADERS on stream 0"}
	}
	start, end := 0, len(f.Payload)
	if f.Flags.Has(http2.FlagDataPadded) {
		if start++; end > 0 {
			end -= int(f.Payload[0])
		}
	}
	if f.Kind == http2.FrameHeaders && f.Flags.Has(http2.FlagHeadersPriority) {
		start += priorityBytes
	}
	if start > end {
		return nil, ProtocolError{http2.ErrCodeProtocol, "padding or priority exceeds the frame"}
	}
	return f.Payload[start:end], nil
}

// validateControlFrame checks the stream ID and the length. Unknown frame types are valid.
func validateControlFrame(f Frame) error {
	isLengthValid, isStreamIDValid := true, true
	switch length := len(f.Payload); f.Kind {
	case http2.FramePriority:
		isLengthValid, isStreamIDValid = length == priorityBytes, f.StreamID != 0
	case http2.FrameRSTStream:
		isLengthValid, isStreamIDValid = length == 4, f.StreamID != 0
	case http2.FrameSettings:
		isLengthValid = length%settingBytes == 0 && (length == 0 || !f.Flags.Has(http2.FlagSettingsAck))
		isStreamIDValid = f.StreamID == 0
	case http2.FramePing:
		isLengthValid, isStreamIDValid = length == 8, f.StreamID == 0
	case http2.FrameGoAway:
		isLengthValid, isStreamIDValid = length >= 8, f.StreamID == 0
	case http2.FrameWindowUpdate:
		isLengthValid = length == 4
	case http2.FramePushPromise:
		return ProtocolError{http2.ErrCodeProtocol, "PUSH_PROMISE is disabled"}
	}
	if !isStreamIDValid {
		return ProtocolError{http2.ErrCodeProtocol, "control frame has an invalid stream ID"}
	}
	if !isLengthValid {
		return errFrameSize
	}
	return nil
}

// GetUint31 returns the increment of a WINDOW_UPDATE, or the last stream ID of a GOAWAY.
func (f Frame) GetUint31() uint32 { return binary.BigEndian.Uint32(f.Payload) & MaxStreamID }

// IterateSettings yields the content of a SETTINGS frame.
func (f Frame) IterateSettings(yield func(http2.Setting) bool) {
	for encoded := range slices.Chunk(f.Payload, settingBytes) {
		if !yield(http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(encoded)), Val: binary.BigEndian.Uint32(encoded[2:])}) {
			return
		}
	}
}
