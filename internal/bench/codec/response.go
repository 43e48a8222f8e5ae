package codec

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/api/coordinationpb"
)

// ErrMalformed means that a response is not valid protobuf.
var ErrMalformed = errors.New("response is not valid protobuf")

// KeyValue is a decoded mvccpb.KeyValue. Its slices alias the message.
type KeyValue struct {
	Key, Value                                    []byte
	CreateRevision, ModRevision, Version, LeaseID int64
	// ContenderState is set in the watch events of a lock's contender.
	ContenderState int64
}

// Response holds the fields that the checks use of any unary response. Each
// Decode method overwrites it, and its slices alias the decoded message.
type Response struct {
	Revision int64
	// KeyValues concatenates the results of all ranges in the response.
	KeyValues []KeyValue
	// Succeeded and DeletedCount are set by DecodeTxn.
	Succeeded    bool
	DeletedCount int64
	// Count is that of the last range. It is also the count of DecodeSubmit, DecodeArrive and DecodeAdd.
	Count int64
	// LeaseID, TTLSeconds and LossRevision are set by DecodeLease.
	LeaseID, TTLSeconds, LossRevision int64
	// LockKey is set by DecodeLock.
	LockKey []byte
	// Contender is set by DecodeAcquire and DecodeClaim, and its State by DecodeRelease.
	// Holder is set by DecodeAcquire.
	Contender, Holder Contender
	// Job is set by DecodeClaim. It is encoded, as in a worker's key.
	Job []byte
	// IsOpen is set by DecodeArrive.
	IsOpen bool

	// reader is a field so that passing it to a function value does not allocate.
	reader fieldReader
}

// DecodeHeader decodes the header of any response.
func (r *Response) DecodeHeader(message []byte) error {
	return r.decodeFields(message, func(*fieldReader) {})
}

// DecodeRange decodes a RangeResponse.
func (r *Response) DecodeRange(message []byte) error {
	return r.decodeFields(message, r.readRangeField)
}

// DecodeRangeBody decodes a RangeResponse without its header, whose revision is given.
func (r *Response) DecodeRangeBody(revision int64, body []byte) error {
	r.resetFields(body)
	r.Revision = revision
	return r.readFields(r.readRangeField)
}

// DecodeKeyValue decodes the RangeResponse at revision whose one result is key. body is the mvccpb.KeyValue without the key.
func (r *Response) DecodeKeyValue(revision int64, key, body []byte) error {
	r.resetFields(nil)
	r.Revision = revision
	r.Count = 1
	r.KeyValues = append(r.KeyValues, KeyValue{})
	r.KeyValues[0].Key = key
	return r.KeyValues[0].mergeMessage(body)
}

// DecodeTxn decodes a TxnResponse without nested transactions.
func (r *Response) DecodeTxn(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		switch field.number {
		case 2:
			r.Succeeded = field.integer != 0
		case 3:
			r.readOperation(field)
		}
	})
}

// DecodeLease decodes a LeaseGrantResponse or a LeaseKeepAliveResponse.
func (r *Response) DecodeLease(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		switch field.number {
		case 2:
			r.LeaseID = field.integer
		case 3:
			r.TTLSeconds = field.integer
		case coordinationpb.LossRevisionField:
			r.LossRevision = field.integer
		}
	})
}

// DecodeLock decodes a LockResponse.
func (r *Response) DecodeLock(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		if field.number == 2 {
			r.LockKey = field.bytes
		}
	})
}

func (r *Response) decodeFields(message []byte, readField func(*fieldReader)) error {
	r.resetFields(message)
	return r.readFields(readField)
}

func (r *Response) resetFields(message []byte) {
	keyValues := r.KeyValues[:0]
	*r = Response{}
	r.KeyValues = keyValues
	r.reader.rest = message
}

func (r *Response) readFields(readField func(*fieldReader)) error {
	for r.reader.readField() {
		if r.reader.number == 1 {
			r.Revision = r.reader.readNestedInteger(3)
		} else {
			readField(&r.reader)
		}
	}
	return r.reader.err
}

func (r *Response) readRangeField(field *fieldReader) {
	switch field.number {
	case 2:
		r.KeyValues = append(r.KeyValues, KeyValue{})
		field.readKeyValue(&r.KeyValues[len(r.KeyValues)-1])
	case 4:
		r.Count = field.integer
	}
}

func (r *Response) readOperation(parent *fieldReader) {
	operation := fieldReader{rest: parent.bytes}
	for operation.readField() {
		switch operation.number {
		case 1:
			result := fieldReader{rest: operation.bytes}
			for result.readField() {
				r.readRangeField(&result)
			}
			operation.inheritError(&result)
		case 3:
			r.DeletedCount += operation.readNestedInteger(2)
		}
	}
	parent.inheritError(&operation)
}

// WatchResponse is a decoded etcdserverpb.WatchResponse.
type WatchResponse struct {
	Revision, WatchID, CompactRevision int64
	IsCreated, IsCanceled              bool
	CancelReason                       []byte
	// Events holds the encoded events, for Event.Decode.
	Events []byte
}

const watchEventsField = 11

// Decode overwrites r with message. It does not read past the first event: encoders
// write fields in ascending order, and the events have the highest number.
func (r *WatchResponse) Decode(message []byte) error {
	*r = WatchResponse{}
	field := fieldReader{rest: message}
	for rest := message; field.readField(); rest = field.rest {
		switch field.number {
		case 1:
			r.Revision = field.readNestedInteger(3)
		case 2:
			r.WatchID = field.integer
		case 3:
			r.IsCreated = field.integer != 0
		case 4:
			r.IsCanceled = field.integer != 0
		case 5:
			r.CompactRevision = field.integer
		case 6:
			r.CancelReason = field.bytes
		case watchEventsField:
			r.Events = rest
			return nil
		}
	}
	return field.err
}

// Event is a decoded mvccpb.Event.
type Event struct {
	KeyValue
	IsDelete bool
}

// Decode overwrites e with the first event of WatchResponse.Events and returns the others.
func (e *Event) Decode(events []byte) (rest []byte, err error) {
	*e = Event{}
	outer := fieldReader{rest: events}
	if !outer.readField() || outer.number != watchEventsField {
		return nil, ErrMalformed
	}
	field := fieldReader{rest: outer.bytes}
	for field.readField() {
		switch field.number {
		case 1:
			e.IsDelete = field.integer != 0
		case 2:
			field.readKeyValue(&e.KeyValue)
		}
	}
	return outer.rest, field.err
}

// fieldReader iterates over the fields of one message.
type fieldReader struct {
	rest    []byte
	err     error
	number  protowire.Number
	integer int64
	bytes   []byte
}

// readField advances to the next field. It returns false at the end and after an error.
func (f *fieldReader) readField() bool {
	if len(f.rest) == 0 || f.err != nil {
		return false
	}
	number, integer, content, rest := consumeField(f.rest)
	if number < 0 {
		f.err = ErrMalformed
		return false
	}
	f.number, f.integer, f.bytes, f.rest = number, integer, content, rest
	return true
}

// consumeField decodes the first field of input, which must not be empty. If it is malformed, number is -1 and rest is empty.
// The results fit in registers, so a loop over it is faster than one over a fieldReader.
func consumeField(input []byte) (number protowire.Number, integer int64, content, rest []byte) {
	// Most fields have a one-byte tag, followed by an integer or a length of up to 63 bits.
	if tag := input[0]; tag < 0x80 && tag >= 1<<3 && tag&5 == 0 {
		for index := 1; index < min(len(input), binary.MaxVarintLen64); index++ {
			integer |= int64(input[index]&0x7f) << (7 * (index - 1) & 63)
			if input[index] >= 0x80 {
				continue
			}
			if rest = input[index+1:]; protowire.Type(tag&7) == protowire.VarintType {
				return protowire.Number(tag >> 3), integer, nil, rest
			} else if integer <= int64(len(rest)) {
				return protowire.Number(tag >> 3), 0, rest[:integer], rest[integer:]
			}
			break
		}
	}
	return consumeAnyField(input)
}

func consumeAnyField(input []byte) (number protowire.Number, integer int64, content, rest []byte) {
	number, wireType, length := protowire.ConsumeTag(input)
	if length < 0 {
		return -1, 0, nil, nil
	}
	var value uint64
	switch rest = input[length:]; wireType {
	case protowire.VarintType:
		value, length = protowire.ConsumeVarint(rest)
	case protowire.BytesType:
		content, length = protowire.ConsumeBytes(rest)
	default:
		length = protowire.ConsumeFieldValue(number, wireType, rest)
	}
	if length < 0 {
		return -1, 0, nil, nil
	}
	return number, int64(value), content, rest[length:]
}

func (f *fieldReader) inheritError(nested *fieldReader) {
	if nested.err != nil {
		f.err = nested.err
	}
}

// readNestedInteger returns the integer field number of the message in the current field.
func (f *fieldReader) readNestedInteger(number protowire.Number) (value int64) {
	for input := f.bytes; len(input) > 0; {
		nestedNumber, integer, _, rest := consumeField(input)
		if nestedNumber == number {
			value = integer
		} else if nestedNumber < 0 {
			f.err = ErrMalformed
		}
		input = rest
	}
	return value
}

func (f *fieldReader) readKeyValue(keyValue *KeyValue) {
	if err := keyValue.mergeMessage(f.bytes); err != nil {
		f.err = err
	}
}

func (k *KeyValue) mergeMessage(message []byte) error {
	for len(message) > 0 {
		number, integer, content, rest := consumeField(message)
		switch number {
		case -1:
			return ErrMalformed
		case 1:
			k.Key = content
		case 2:
			k.CreateRevision = integer
		case 3:
			k.ModRevision = integer
		case 4:
			k.Version = integer
		case 5:
			k.Value = content
		case 6:
			k.LeaseID = integer
		case coordinationpb.ContenderStateField:
			k.ContenderState = integer
		}
		message = rest
	}
	return nil
}
