package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
)

// The Append functions take field numbers below 16, whose tags have one byte.

// AppendInt appends an integer field, unless value is zero.
func AppendInt(buffer []byte, number byte, value int64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(append(buffer, number<<3|VarintType), uint64(value))
}

// AppendBool appends a boolean field, unless value is false.
func AppendBool(buffer []byte, number byte, value bool) []byte {
	if !value {
		return buffer
	}
	return append(buffer, number<<3|VarintType, 1)
}

// AppendBytes appends a length-delimited field, unless value is empty.
func AppendBytes(buffer []byte, number byte, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(appendLength(buffer, number, len(value)), value...)
}

func appendLength(buffer []byte, number byte, length int) []byte {
	return binary.AppendUvarint(append(buffer, number<<3|BytesType), uint64(length))
}

// BeginMessage starts a nested message of unknown length, and returns its offset for EndMessage.
func BeginMessage(buffer []byte, number byte) (extended []byte, offset int) {
	return append(buffer, number<<3|BytesType, 0), len(buffer) + 2
}

// EndMessage writes the length of the message that starts at offset and ends with
// the buffer. It moves the content if the length needs more than one byte.
func EndMessage(buffer []byte, offset int) []byte {
	length := len(buffer) - offset
	if length < 0x80 {
		buffer[offset-1] = byte(length)
		return buffer
	}
	extraBytes := protowire.SizeVarint(uint64(length)) - 1
	buffer = append(buffer, make([]byte, extraBytes)...)
	copy(buffer[offset+extraBytes:], buffer[offset:offset+length])
	binary.PutUvarint(buffer[offset-1:], uint64(length))
	return buffer
}

// Header is etcdserverpb.ResponseHeader.
type Header struct {
	ClusterID uint64
	MemberID  uint64
	Revision  int64
	Term      uint64
}

// AppendHeader appends header as field 1, its number in every response.
func AppendHeader(buffer []byte, header Header) []byte {
	buffer, offset := BeginMessage(buffer, 1)
	buffer = AppendInt(buffer, 1, int64(header.ClusterID))
	buffer = AppendInt(buffer, 2, int64(header.MemberID))
	buffer = AppendInt(buffer, 3, header.Revision)
	buffer = AppendInt(buffer, 4, int64(header.Term))
	return EndMessage(buffer, offset)
}

// GetKeyValueSize returns the length of the mvccpb.KeyValue encoding of keyValue.
func GetKeyValueSize(keyValue *kv.KeyValue) int {
	return getBytesSize(keyValue.Key) + getIntSize(keyValue.CreateRevision) + getIntSize(keyValue.ModRevision) +
		getIntSize(keyValue.Version) + getBytesSize(keyValue.Value) + getIntSize(keyValue.Lease)
}

func getIntSize(value int64) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(value))
}

func getBytesSize(value []byte) int {
	if len(value) == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(len(value))
}

// AppendKeyValue appends keyValue as an mvccpb.KeyValue field.
func AppendKeyValue(buffer []byte, number byte, keyValue *kv.KeyValue) []byte {
	buffer = append(appendKeyValueHead(buffer, number, keyValue, 0), keyValue.Value...)
	return AppendInt(buffer, 6, keyValue.Lease)
}

// AppendKeyValueWithStatus is AppendKeyValue with ContenderStatusField and CreatorIDField. Events must have neither, because proxies encode them anew.
func AppendKeyValueWithStatus(buffer []byte, number byte, keyValue *kv.KeyValue) []byte {
	status := AppendExtension(AppendExtension(nil, ContenderStatusField, uint64(keyValue.ContenderStatus)), CreatorIDField, uint64(keyValue.CreatorID))
	status = AppendExtension(status, contenderStateTag>>3, uint64(keyValue.ContenderState))
	buffer = append(appendKeyValueHead(buffer, number, keyValue, len(status)), keyValue.Value...)
	return append(AppendInt(buffer, 6, keyValue.Lease), status...)
}

// AppendKeyValueWithoutValue is AppendKeyValue without the bytes of the value, which belong at valueOffset.
func AppendKeyValueWithoutValue(buffer []byte, number byte, keyValue *kv.KeyValue) (extended []byte, valueOffset int) {
	buffer = appendKeyValueHead(buffer, number, keyValue, 0)
	return AppendInt(buffer, 6, keyValue.Lease), len(buffer)
}

// appendKeyValueHead appends everything that precedes the bytes of the value.
func appendKeyValueHead(buffer []byte, number byte, keyValue *kv.KeyValue, extensionBytes int) []byte {
	return appendLeadingFields(appendLength(buffer, number, GetKeyValueSize(keyValue)+extensionBytes), keyValue)
}

// AppendKeyValueFields appends the GetKeyValueSize bytes of the mvccpb.KeyValue encoding of keyValue.
func AppendKeyValueFields(buffer []byte, keyValue *kv.KeyValue) []byte {
	return AppendInt(append(appendLeadingFields(buffer, keyValue), keyValue.Value...), 6, keyValue.Lease)
}

func appendLeadingFields(buffer []byte, keyValue *kv.KeyValue) []byte {
	buffer = AppendBytes(buffer, 1, keyValue.Key)
	buffer = AppendInt(buffer, 2, keyValue.CreateRevision)
	buffer = AppendInt(buffer, 3, keyValue.ModRevision)
	buffer = AppendInt(buffer, 4, keyValue.Version)
	if len(keyValue.Value) == 0 {
		return buffer
	}
	return appendLength(buffer, 5, len(keyValue.Value))
}
