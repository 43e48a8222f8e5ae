// Package wire encodes and decodes etcd's hot protobuf messages without
// reflection or allocation. Decoded byte slices alias the input.
//
// The decoders follow protobuf's rules for a field that occurs more than once: the last scalar wins,
// lists are concatenated, messages are merged, and a oneof keeps only its last member.
package wire

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// MaxRequestBytes is etcd's default limit on a request that goes through the log.
const MaxRequestBytes = 3 << 19

// ErrMalformed reports input that is not a protobuf message. It has grpc-go's code for that case.
var ErrMalformed = status.Error(codes.Internal, "grpc: error unmarshalling request: invalid wire-format data")

// A field's tag is number<<3 | wire type. Decoders switch on the whole tag, so
// a known number with another wire type is skipped, as generated code does.
const (
	VarintType = 0
	BytesType  = 2
)

// Reader iterates over the varint and length-delimited fields of one message.
type Reader struct {
	// Tag identifies the current field.
	Tag uint64
	// Varint is the value of a VarintType field.
	Varint uint64
	// Bytes is the value of a BytesType field.
	Bytes []byte

	remaining   []byte
	isMalformed bool
}

// NewReader returns a Reader positioned before the first field of message.
func NewReader(message []byte) Reader {
	return Reader{remaining: message}
}

// MaxGeneratedFieldCount is far above the fields and list elements of any valid request that generated code decodes.
const MaxGeneratedFieldCount = 4096

// CheckFieldCount must precede a generated decoder, which allocates for each element of a client's list.
// It counts no nested fields.
func CheckFieldCount(request []byte) error {
	fieldCount := 0
	for reader := NewReader(request); reader.Next(); {
		if fieldCount++; fieldCount > MaxGeneratedFieldCount {
			return status.Errorf(codes.InvalidArgument,
				"quorate: the request has over %d fields and list elements", MaxGeneratedFieldCount)
		}
	}
	return nil
}

// Next advances to the next field. It returns false at the end and on malformed input.
func (r *Reader) Next() bool {
	data := r.remaining
	if len(data) == 0 {
		return false
	}
	// Most fields have a one-byte tag and a one-byte value or length.
	if len(data) >= 2 && data[0]|data[1] < 0x80 && data[0] >= 1<<3 {
		r.Tag = uint64(data[0])
		switch end := 2 + int(data[1]); {
		case r.Tag&7 == VarintType:
			r.Varint, r.remaining = uint64(data[1]), data[2:]
			return true
		case r.Tag&7 == BytesType && end <= len(data):
			r.Bytes, r.remaining = data[2:end:end], data[end:]
			return true
		}
	}
	return r.readLongField()
}

func (r *Reader) readLongField() bool {
	number, wireType, size := protowire.ConsumeTag(r.remaining)
	if size < 0 || number > protowire.MaxValidNumber {
		r.isMalformed = true
		return false
	}
	r.Tag = protowire.EncodeTag(number, wireType)
	data := r.remaining[size:]
	switch wireType {
	case protowire.VarintType:
		r.Varint, size = protowire.ConsumeVarint(data)
	case protowire.BytesType:
		r.Bytes, size = protowire.ConsumeBytes(data)
	default:
		size = protowire.ConsumeFieldValue(number, wireType, data)
	}
	if size < 0 {
		r.isMalformed = true
		return false
	}
	r.remaining = data[size:]
	return true
}

// GetError returns ErrMalformed if Next stopped before the end of the message.
func (r *Reader) GetError() error {
	if r.isMalformed {
		return ErrMalformed
	}
	return nil
}
