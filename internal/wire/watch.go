package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
)

// ResumesLateWatchMetadataKey marks a Watch stream whose client creates a late watch again.
const ResumesLateWatchMetadataKey = "quorate-resumes-late-watch"

// LateWatchReason starts the cancel reason of a watch that can resume at its compact_revision without a gap.
const LateWatchReason = "quorate: resync required: the watch is behind by more than the stall timeout"

const eventsField = 11

// WatchResponse is etcdserverpb.WatchResponse without its events.
type WatchResponse struct {
	Header                            Header
	WatchID, CompactRevision          int64
	IsCreated, IsCanceled, IsFragment bool
	CancelReason                      string
}

// AppendPrefix appends all fields except the events, which may follow as they are.
func (r *WatchResponse) AppendPrefix(buffer []byte) []byte {
	return r.AppendWatchFields(AppendHeader(buffer, r.Header))
}

// AppendWatchFields appends the part of AppendPrefix that follows the header.
func (r *WatchResponse) AppendWatchFields(buffer []byte) []byte {
	buffer = AppendInt(buffer, 2, r.WatchID)
	buffer = AppendBool(AppendBool(buffer, 3, r.IsCreated), 4, r.IsCanceled)
	buffer = AppendBytes(AppendInt(buffer, 5, r.CompactRevision), 6, []byte(r.CancelReason))
	return AppendBool(buffer, 7, r.IsFragment)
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

// GetEventSize returns the number of bytes that AppendEvent appends.
func GetEventSize(event *kv.Event, hasPrevious bool) int {
	size := 1 + protowire.SizeBytes(getEventKeyValueSize(&event.KeyValue))
	if event.IsDelete {
		size += getIntSize(1)
	}
	if hasPrevious && event.Previous.Version != 0 {
		size += 1 + protowire.SizeBytes(getEventKeyValueSize(&event.Previous))
	}
	return 1 + protowire.SizeBytes(size)
}

// AppendEvent appends event as an element of WatchResponse.events, with prev_kv if hasPrevious and there is one.
func AppendEvent(buffer []byte, event *kv.Event, hasPrevious bool) []byte {
	buffer, offset := BeginMessage(buffer, eventsField)
	buffer = appendEventKeyValue(AppendBool(buffer, 1, event.IsDelete), 2, &event.KeyValue)
	if hasPrevious && event.Previous.Version != 0 {
		buffer = appendEventKeyValue(buffer, 3, &event.Previous)
	}
	return EndMessage(buffer, offset)
}

// EventReader iterates over the results of AppendEvent.
type EventReader struct {
	// Event is the current event. Its byte slices alias the input.
	Event      kv.Event
	fields     Reader
	totalBytes int
}

// NewEventReader returns an EventReader positioned before the first event.
func NewEventReader(events []byte) EventReader {
	return EventReader{fields: NewReader(events), totalBytes: len(events)}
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

// GetOffset returns the size of the events that were read.
func (r *EventReader) GetOffset() int { return r.totalBytes - len(r.fields.remaining) }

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
		case contenderStateTag:
			keyValue.ContenderState = decodeContenderState(reader.Varint)
		}
	}
	return reader.GetError()
}
