package http2

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"quorate/internal/transport/reactor"
)

// Writer queues the outgoing frames of one connection.
type Writer struct {
	// MaxFrameBytes is the peer's SETTINGS_MAX_FRAME_SIZE.
	MaxFrameBytes int

	queue reactor.ByteQueue
	// lastDataStreamID is non-zero if queue ends with a DATA frame of that stream, at lastDataOffset.
	lastDataStreamID uint32
	lastDataOffset   int
}

// GetLength returns the size of the queued frames.
func (w *Writer) GetLength() int { return w.queue.GetLength() }

// ReserveBytes ensures that frames of byteCount more bytes can be queued without a copy.
func (w *Writer) ReserveBytes(byteCount int) { w.queue.ReserveBytes(byteCount) }

// TakeBytes moves the frames to the returned queue.
func (w *Writer) TakeBytes() reactor.ByteQueue {
	w.lastDataStreamID = 0
	return w.queue.TakeBytes()
}

// ClearBytes discards the frames.
func (w *Writer) ClearBytes() {
	w.lastDataStreamID = 0
	w.queue.ClearBytes()
}

// EncodeFrameHeader fills the first FrameHeaderBytes of header.
func EncodeFrameHeader(header []byte, kind http2.FrameType, flags http2.Flags, streamID uint32, payloadBytes int) {
	binary.BigEndian.PutUint32(header, uint32(payloadBytes)<<8|uint32(kind))
	header[4] = byte(flags)
	binary.BigEndian.PutUint32(header[5:], streamID)
}

// appendFrame returns the payload for the caller to fill.
func (w *Writer) appendFrame(kind http2.FrameType, flags http2.Flags, streamID uint32, payloadBytes int) []byte {
	w.lastDataStreamID = 0
	encoded := w.queue.ExtendBytes(FrameHeaderBytes + payloadBytes)
	EncodeFrameHeader(encoded, kind, flags, streamID, payloadBytes)
	return encoded[FrameHeaderBytes:]
}

// AppendClientPreface queues the first bytes of a client's connection.
func (w *Writer) AppendClientPreface() { w.queue.AppendBytes([]byte(http2.ClientPreface)) }

// AppendHeaders queues a header block as HEADERS and any necessary CONTINUATION frames.
func (w *Writer) AppendHeaders(streamID uint32, block []byte, flags http2.Flags) {
	kind := http2.FrameHeaders
	for len(block) > w.MaxFrameBytes {
		block = block[copy(w.appendFrame(kind, flags, streamID, w.MaxFrameBytes), block):]
		kind, flags = http2.FrameContinuation, 0
	}
	copy(w.appendFrame(kind, flags|http2.FlagHeadersEndHeaders, streamID, len(block)), block)
}

// AppendData queues data. It extends the last frame if that is a DATA frame of the same stream.
func (w *Writer) AppendData(streamID uint32, data []byte) {
	const trailerBytes = 128
	if len(data) > w.MaxFrameBytes {
		// More large messages usually follow a second one, and doubling the queue for them would copy each again.
		const bulkQueueBytes = 256 << 10
		if length := w.queue.GetLength(); length > w.MaxFrameBytes {
			w.queue.ReserveBytes(bulkQueueBytes - length)
		}
		w.queue.ReserveBytes(len(data) + (len(data)/w.MaxFrameBytes+1)*FrameHeaderBytes + trailerBytes)
	}
	for len(data) > 0 {
		roomBytes := w.MaxFrameBytes - (w.queue.GetLength() - w.lastDataOffset - FrameHeaderBytes)
		if w.lastDataStreamID != streamID || roomBytes <= 0 {
			roomBytes = w.MaxFrameBytes
		}
		data = data[copy(w.ExtendData(streamID, min(len(data), roomBytes)), data):]
	}
}

// ExtendData is AppendData for 1 to MaxFrameBytes bytes in one frame, which it returns for the caller to fill.
func (w *Writer) ExtendData(streamID uint32, byteCount int) []byte {
	length := w.queue.GetLength()
	payloadBytes := length - w.lastDataOffset - FrameHeaderBytes + byteCount
	if w.lastDataStreamID != streamID || payloadBytes > w.MaxFrameBytes {
		payload := w.appendFrame(http2.FrameData, 0, streamID, byteCount)
		w.lastDataStreamID, w.lastDataOffset = streamID, length
		return payload
	}
	binary.BigEndian.PutUint32(w.queue.GetBytes()[w.lastDataOffset:], uint32(payloadBytes)<<8|uint32(http2.FrameData))
	return w.queue.ExtendBytes(byteCount)
}

// AppendEndOfData ends the local half of a stream without trailers.
func (w *Writer) AppendEndOfData(streamID uint32) {
	if w.lastDataStreamID == streamID {
		w.queue.GetBytes()[w.lastDataOffset+4] |= byte(http2.FlagDataEndStream)
	} else {
		w.appendFrame(http2.FrameData, http2.FlagDataEndStream, streamID, 0)
	}
}

// AppendSettings queues a SETTINGS frame.
func (w *Writer) AppendSettings(flags http2.Flags, settings ...http2.Setting) {
	payload := w.appendFrame(http2.FrameSettings, flags, 0, len(settings)*settingBytes)[:0]
	for _, setting := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
}

// AppendPing queues a PING frame. payload has 8 bytes.
func (w *Writer) AppendPing(flags http2.Flags, payload string) {
	copy(w.appendFrame(http2.FramePing, flags, 0, len(payload)), payload)
}

// AppendWindowUpdate queues a WINDOW_UPDATE frame.
func (w *Writer) AppendWindowUpdate(streamID uint32, increment int) {
	binary.BigEndian.PutUint32(w.appendFrame(http2.FrameWindowUpdate, 0, streamID, 4), uint32(increment))
}

// AppendReset queues a RST_STREAM frame.
func (w *Writer) AppendReset(streamID uint32, code http2.ErrCode) {
	binary.BigEndian.PutUint32(w.appendFrame(http2.FrameRSTStream, 0, streamID, 4), uint32(code))
}

// AppendGoAway queues a GOAWAY frame.
func (w *Writer) AppendGoAway(lastStreamID uint32, code http2.ErrCode, reason string) {
	payload := w.appendFrame(http2.FrameGoAway, 0, 0, 8+len(reason))
	binary.BigEndian.PutUint32(payload, lastStreamID)
	binary.BigEndian.PutUint32(payload[4:], uint32(code))
	copy(payload[8:], reason)
}
