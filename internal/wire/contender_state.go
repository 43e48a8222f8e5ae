package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
)

// FeedContenderStateKey with the value "true" asks for events with their kv.ContenderState. A proxy of release 0.4 must
// get none: it drops the field when it encodes an event again, and relies on all encodings of an event being equal.
const FeedContenderStateKey = "quorate-feed-contender-state"

const contenderStateTag = coordinationpb.ContenderStateField<<3 | VarintType

var encodedContenderStateTag = protowire.AppendVarint(nil, contenderStateTag)

// getContenderStateSize relies on every state being a varint of one byte.
func getContenderStateSize(keyValue *kv.KeyValue) int {
	if keyValue.ContenderState == 0 {
		return 0
	}
	return len(encodedContenderStateTag) + 1
}

func getEventKeyValueSize(keyValue *kv.KeyValue) int {
	return GetKeyValueSize(keyValue) + getContenderStateSize(keyValue)
}

// appendEventKeyValue is AppendKeyValue with coordinationpb.ContenderStateField.
func appendEventKeyValue(buffer []byte, number byte, keyValue *kv.KeyValue) []byte {
	if keyValue.ContenderState == 0 {
		return AppendKeyValue(buffer, number, keyValue)
	}
	buffer = appendKeyValueHead(buffer, number, keyValue, getContenderStateSize(keyValue))
	buffer = AppendInt(append(buffer, keyValue.Value...), 6, keyValue.Lease)
	return append(append(buffer, encodedContenderStateTag...), byte(keyValue.ContenderState))
}

// decodeContenderState keeps the varint within one byte.
func decodeContenderState(value uint64) kv.ContenderState { return kv.ContenderState(min(value, 0x7f)) }

// MayHaveContenderState is false if none of events, the results of AppendEvent, has a kv.ContenderState.
// It decodes nothing.
func MayHaveContenderState(events []byte) bool {
	return bytes.Contains(events, encodedContenderStateTag)
}

// RemoveContenderStates returns a copy of events, the results of AppendEvent, without their kv.ContenderState.
func RemoveContenderStates(events []byte) []byte {
	result := make([]byte, 0, len(events))
	for reader := NewEventReader(events); reader.Next(); {
		reader.Event.RemoveContenderState()
		result = AppendEvent(result, &reader.Event, true)
	}
	return result
}
