package wire

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
)

// A Watch stream with FeedMetadataKey is a feed: the header revision of each response with
// events is one through which that watch is complete, and busy watches are coalesced.
const (
	FeedMetadataKey = "quorate-feed"
	FeedPlain       = "plain"
	// FeedCompressed also replaces the events fields of large responses with one
	// field, compressedEventsField, that holds them as a zstd frame.
	FeedCompressed = "zstd"
)

const (
	eventsField           = 11
	compressedEventsField = 1000
	minCompressibleBytes  = 512
	maxCompressibleBytes  = 4 << 20
)

// WatchResponse is etcdserverpb.WatchResponse with its events left encoded.
type WatchResponse struct {
	Header                            Header
	WatchID, CompactRevision          int64
	IsCreated, IsCanceled, IsFragment bool
	CancelReason                      string
	// Events is a sequence of fields for NewEventReader. It is empty if there are no events.
	Events []byte
	// CompressedEvents is the input for AppendDecompressedEvents, if it is not empty.
	CompressedEvents []byte
}

// AppendPrefix appends all fields except the events, which may follow as they are.
func (r *WatchResponse) AppendPrefix(buffer []byte) []byte {
	buffer = AppendInt(AppendHeader(buffer, r.Header), 2, r.WatchID)
	buffer = AppendBool(AppendBool(buffer, 3, r.IsCreated), 4, r.IsCanceled)
	buffer = AppendBytes(AppendInt(buffer, 5, r.CompactRevision), 6, []byte(r.CancelReason))
	return AppendBool(buffer, 7, r.IsFragment)
}

// Decode replaces r with the content of message. It stops at the first event,
// because servers encode fields in the order of their numbers.
func (r *WatchResponse) Decode(message []byte) error {
	*r = WatchResponse{}
	reader := NewReader(message)
	for remaining := message; reader.Next(); remaining = reader.remaining {
		switch reader.Tag {
		case 1<<3 | BytesType:
			if err := r.Header.mergeFields(reader.Bytes); err != nil {
				return err
			}
		case 2<<3 | VarintType:
			r.WatchID = int64(reader.Varint)
		case 3<<3 | VarintType:
			r.IsCreated = reader.Varint != 0
		case 4<<3 | VarintType:
			r.IsCanceled = reader.Varint != 0
		case 5<<3 | VarintType:
			r.CompactRevision = int64(reader.Varint)
		case 6<<3 | BytesType:
			r.CancelReason = string(reader.Bytes)
		case 7<<3 | VarintType:
			r.IsFragment = reader.Varint != 0
		case eventsField<<3 | BytesType:
			r.Events = remaining
			return nil
		case compressedEventsField<<3 | BytesType:
			r.CompressedEvents = reader.Bytes
		}
	}
	return reader.GetError()
}

// Decode replaces h with the content of a ResponseHeader message.
func (h *Header) Decode(message []byte) error {
	*h = Header{}
	return h.mergeFields(message)
}

func (h *Header) mergeFields(message []byte) error {
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | VarintType:
			h.ClusterID = reader.Varint
		case 2<<3 | VarintType:
			h.MemberID = reader.Varint
		case 3<<3 | VarintType:
			h.Revision = int64(reader.Varint)
		case 4<<3 | VarintType:
			h.Term = reader.Varint
		}
	}
	return reader.GetError()
}

// GetMaxEventSize returns an upper bound of the bytes that AppendEvent appends.
func GetMaxEventSize(event *kv.Event, hasPrevious bool) int {
	const maxOverheadBytes = 160
	size := maxOverheadBytes + len(event.Key) + len(event.Value)
	if hasPrevious {
		size += len(event.Previous.Key) + len(event.Previous.Value)
	}
	return size
}

// AppendEvent appends event as an element of WatchResponse.events, with prev_kv if hasPrevious and there is one.
func AppendEvent(buffer []byte, event *kv.Event, hasPrevious bool) []byte {
	buffer, offset := BeginMessage(buffer, eventsField)
	buffer = AppendKeyValue(AppendBool(buffer, 1, event.IsDelete), 2, &event.KeyValue)
	if hasPrevious && event.Previous.Version != 0 {
		buffer = AppendKeyValue(buffer, 3, &event.Previous)
	}
	return EndMessage(buffer, offset)
}

// EventReader iterates over WatchResponse.Events.
type EventReader struct {
	// Event is the current event. Its byte slices alias the input.
	Event  kv.Event
	fields Reader
}

// NewEventReader returns an EventReader positioned before the first event.
func NewEventReader(events []byte) EventReader {
	return EventReader{fields: NewReader(events)}
}

// Next advances to the next event. It returns false at the end and on malformed input.
func (r *EventReader) Next() bool {
	for r.fields.Next() {
		if r.fields.Tag == eventsField<<3|BytesType {
			r.fields.isMalformed = decodeEvent(r.fields.Bytes, &r.Event) != nil
			return !r.fields.isMalformed
		}
	}
	return false
}

// GetError returns ErrMalformed if Next stopped before the end of the input.
func (r *EventReader) GetError() error {
	return r.fields.GetError()
}

func decodeEvent(message []byte, event *kv.Event) error {
	*event = kv.Event{}
	reader := NewReader(message)
	for reader.Next() {
		var err error
		switch reader.Tag {
		case 1<<3 | VarintType:
			event.IsDelete = reader.Varint != 0
		case 2<<3 | BytesType:
			err = mergeKeyValue(reader.Bytes, &event.KeyValue)
		case 3<<3 | BytesType:
			err = mergeKeyValue(reader.Bytes, &event.Previous)
		}
		if err != nil {
			return err
		}
	}
	return reader.GetError()
}

// DecodeKeyValue replaces keyValue with the content of an mvccpb.KeyValue message.
func DecodeKeyValue(message []byte, keyValue *kv.KeyValue) error {
	*keyValue = kv.KeyValue{}
	return mergeKeyValue(message, keyValue)
}

func mergeKeyValue(message []byte, keyValue *kv.KeyValue) error {
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			keyValue.Key = reader.Bytes
		case 2<<3 | VarintType:
			keyValue.CreateRevision = int64(reader.Varint)
		case 3<<3 | VarintType:
			keyValue.ModRevision = int64(reader.Varint)
		case 4<<3 | VarintType:
			keyValue.Version = int64(reader.Varint)
		case 5<<3 | BytesType:
			keyValue.Value = reader.Bytes
		case 6<<3 | VarintType:
			keyValue.Lease = int64(reader.Varint)
		}
	}
	return reader.GetError()
}

var getEventEncoder = sync.OnceValue(func() *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17))
	if err != nil {
		panic(fmt.Sprintf("create zstd encoder: %v", err))
	}
	return encoder
})

var getEventDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*maxCompressibleBytes))
	if err != nil {
		panic(fmt.Sprintf("create zstd decoder: %v", err))
	}
	return decoder
})

// IsCompressible reports whether events has a size that AppendCompressedEvents accepts.
func IsCompressible(events []byte) bool {
	return len(events) >= minCompressibleBytes && len(events) <= maxCompressibleBytes
}

// AppendCompressedEvents appends the field that replaces events on a FeedCompressed stream.
func AppendCompressedEvents(buffer, events []byte) []byte {
	buffer = append(protowire.AppendTag(buffer, compressedEventsField, protowire.BytesType), 0)
	return EndMessage(getEventEncoder().EncodeAll(events, buffer), len(buffer))
}

// AppendDecompressedEvents appends the events that WatchResponse.CompressedEvents holds.
func AppendDecompressedEvents(buffer, compressedEvents []byte) ([]byte, error) {
	return getEventDecoder().DecodeAll(compressedEvents, buffer)
}
