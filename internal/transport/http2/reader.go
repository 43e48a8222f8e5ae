package http2

import (
	"encoding/binary"
	"strings"

	"golang.org/x/net/http2"

	"quorate/internal/platform/cacheline"
)

// Reader holds the parsing state of one connection.
type Reader struct {
	// missingPreface is the suffix of the client's preface that has not arrived.
	missingPreface string
	hasSettings    bool
	// EndsStream is the END_STREAM flag of the latest header block.
	EndsStream bool
	// headerBlock collects the fragments of continuedStreamID until END_HEADERS.
	continuedStreamID uint32
	headerBlock       []byte
	decoder           headerDecoder
}

// NewReader returns a Reader for input that starts with missingPreface.
func NewReader(missingPreface string) Reader {
	return Reader{missingPreface: missingPreface, decoder: headerDecoder{capacityBytes: HeaderTableBytes}}
}

// ReadFrames calls handleFrame for each complete and valid frame of input, and returns the rest.
func (r *Reader) ReadFrames(input []byte, handleFrame func(Frame) error) (rest []byte, err error) {
	if r.missingPreface != "" {
		length := min(len(input), len(r.missingPreface))
		if !strings.HasPrefix(r.missingPreface, string(input[:length])) {
			return nil, ProtocolError{http2.ErrCodeProtocol, "invalid connection preface"}
		}
		r.missingPreface, input = r.missingPreface[length:], input[length:]
	}
	for len(input) >= FrameHeaderBytes {
		frameBytes := FrameHeaderBytes + int(binary.BigEndian.Uint32(input)>>8)
		if frameBytes > FrameHeaderBytes+DefaultMaxFrameBytes {
			return nil, ProtocolError{http2.ErrCodeFrameSize, "frame exceeds SETTINGS_MAX_FRAME_SIZE"}
		}
		if len(input) < frameBytes {
			break
		}
		frame := Frame{http2.FrameType(input[3]), http2.Flags(input[4]), binary.BigEndian.Uint32(input[5:]) & MaxStreamID, input[FrameHeaderBytes:frameBytes]}
		if err := r.validateFrame(frame); err != nil {
			return nil, err
		}
		if err := handleFrame(frame); err != nil {
			return nil, err
		}
		input = input[frameBytes:]
	}
	return input, nil
}

func (r *Reader) validateFrame(f Frame) error {
	switch {
	case (f.Kind == http2.FrameContinuation) != (r.continuedStreamID != 0):
		return ProtocolError{http2.ErrCodeProtocol, "CONTINUATION must directly follow an incomplete header block"}
	case f.Kind == http2.FrameContinuation && f.StreamID != r.continuedStreamID:
		return ProtocolError{http2.ErrCodeProtocol, "CONTINUATION names another stream"}
	case !r.hasSettings && f.Kind != http2.FrameSettings:
		return ProtocolError{http2.ErrCodeProtocol, "first frame is not SETTINGS"}
	}
	r.hasSettings = true
	return validateControlFrame(f)
}

// DecodeHeaders takes a HEADERS or CONTINUATION frame. If it completes a block, list receives the fields.
func (r *Reader) DecodeHeaders(f Frame, list *HeaderList) (isComplete bool, err error) {
	block := f.Payload
	if f.Kind == http2.FrameHeaders {
		if block, err = f.GetContent(); err != nil {
			return false, err
		}
		r.EndsStream = f.Flags.Has(http2.FlagHeadersEndStream)
	}
	if len(r.headerBlock)+len(block) > 2*MaxHeaderListBytes {
		return false, ProtocolError{http2.ErrCodeEnhanceYourCalm, "header block is too large"}
	}
	if !f.Flags.Has(http2.FlagHeadersEndHeaders) {
		r.continuedStreamID, r.headerBlock = f.StreamID, append(r.headerBlock, block...)
		return false, nil
	}
	if r.continuedStreamID != 0 {
		block, r.continuedStreamID, r.headerBlock = append(r.headerBlock, block...), 0, nil
	}
	if err := r.decoder.decodeBlock(block, list); err != nil {
		return false, ProtocolError{http2.ErrCodeCompression, err.Error()}
	}
	return true, nil
}

// PrefetchHeaderTable starts to load the newest entries of the HPACK table.
func (r *Reader) PrefetchHeaderTable() {
	const maxEntryCount = 16
	if d := &r.decoder; d.entryCount > 0 {
		cacheline.PrefetchSlice(d.ring[d.newestIndex:min(d.newestIndex+min(d.entryCount, maxEntryCount), len(d.ring))])
	}
}
