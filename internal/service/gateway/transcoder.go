package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"io"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// transcoder converts gRPC messages that arrive in parts to the JSON of marshaler, without holding a whole message.
// It requires what this program's encoders guarantee: each list is in one piece and not empty, and a second occurrence of any other field, such as a header behind a proxy, adds nothing.
type transcoder struct {
	receivePart func(part *[]byte) error
	output      io.Writer
	// observeField, if not nil, is called for each field that is written, with its varint and, for a string, its text.
	observeField func(field protoreflect.FieldDescriptor, value uint64, text string)
	// part is the unread remainder of the last part, and offset counts the bytes that were read.
	part   []byte
	offset int
	// responseEndOffset and base64EndOffset are the ends of the latest response and of its latest long bytes field.
	responseEndOffset, base64EndOffset int
	// err is the first error of receivePart or of a conversion. Reads return zeros afterwards.
	err     error
	scratch []byte
}

// copyBytes passes the next byteCount bytes to target, whose errors are the caller's to find.
func (t *transcoder) copyBytes(target io.Writer, byteCount int) {
	for byteCount > 0 && t.fillPart() {
		length := min(len(t.part), byteCount)
		_, _ = target.Write(t.part[:length])
		t.part, t.offset, byteCount = t.part[length:], t.offset+length, byteCount-length
	}
}

func (t *transcoder) copyAsBase64(byteCount int) {
	const maxScratchInputBytes = 1 << 10
	if byteCount > min(len(t.part), maxScratchInputBytes) {
		t.base64EndOffset = t.offset + byteCount
		encoder := base64.NewEncoder(base64.StdEncoding, t.output)
		defer encoder.Close()
		t.copyBytes(encoder, byteCount)
		return
	}
	t.writeScratch(base64.StdEncoding.AppendEncode(t.scratch[:0], t.part[:byteCount]))
	t.copyBytes(io.Discard, byteCount)
}

func (t *transcoder) fillPart() bool {
	for len(t.part) == 0 && t.err == nil {
		t.err = t.receivePart(&t.part)
	}
	return t.err == nil
}

func (t *transcoder) ReadByte() (next byte, err error) {
	if t.fillPart() {
		next, t.part, t.offset = t.part[0], t.part[1:], t.offset+1
	}
	return next, t.err
}

func (t *transcoder) readVarint() uint64 {
	value, _ := binary.ReadUvarint(t)
	return value
}

func (t *transcoder) writeText(texts ...string) {
	t.scratch = t.scratch[:0]
	for _, text := range texts {
		t.scratch = append(t.scratch, text...)
	}
	_, _ = t.output.Write(t.scratch)
}

// writeScratch writes text, and keeps its memory as the next scratch buffer.
func (t *transcoder) writeScratch(text []byte) {
	t.scratch = text
	_, _ = t.output.Write(text)
}

// convertResponse converts one message that starts with gRPC's prefix.
func (t *transcoder) convertResponse(descriptor protoreflect.MessageDescriptor) {
	var prefix [5]byte
	for index := range prefix {
		prefix[index], _ = t.ReadByte()
	}
	byteCount := int(binary.BigEndian.Uint32(prefix[1:]))
	t.responseEndOffset = t.offset + byteCount
	t.convertMessage(descriptor, byteCount)
}

// getMaxRemainingWatchBytes bounds the output that remains of a WatchResponse, including that of a write in progress.
func (t *transcoder) getMaxRemainingWatchBytes() int {
	// The JSON of an event is longest in proportion with a previous key, and keys and numbers of one byte.
	const maxExpansionFactor, marginBytes = 8, 2 << 10
	base64Bytes := max(t.base64EndOffset-t.offset, 0)
	return base64.StdEncoding.EncodedLen(base64Bytes) + maxExpansionFactor*(t.responseEndOffset-t.offset-base64Bytes) + marginBytes
}

func (t *transcoder) convertMessage(descriptor protoreflect.MessageDescriptor, byteCount int) {
	t.writeText("{")
	var previous protoreflect.FieldDescriptor
	listEnd, separator := "", ""
	var writtenFieldMask uint64
	for endOffset := t.offset + byteCount; t.offset < endOffset; {
		number, wireType := protowire.DecodeTag(t.readVarint())
		field, value := descriptor.Fields().ByNumber(number), t.readVarint()
		switch {
		case t.err != nil:
			return
		case wireType != protowire.VarintType && wireType != protowire.BytesType:
			t.err = status.Errorf(codes.Internal,
				"quorate: convert field %d of %s to JSON: wire type %d is not supported", number, descriptor.FullName(), wireType)
			return
		case field == nil || !field.IsList() && (writtenFieldMask&(1<<number) != 0 || value == 0 && !field.HasPresence()):
			if wireType == protowire.BytesType {
				t.copyBytes(io.Discard, int(value))
			}
			continue
		case field == previous:
			t.writeText(separator)
		case field.IsList():
			t.writeText(listEnd, separator, `"`, field.TextName(), `":[`)
			listEnd = "]"
		default:
			t.writeText(listEnd, separator, `"`, field.TextName(), `":`)
			listEnd = ""
		}
		if field.IsPacked() && wireType == protowire.BytesType {
			t.convertPackedValues(field, int(value))
		} else {
			t.convertValue(field, value)
		}
		previous, separator = field, ","
		writtenFieldMask |= 1 << number
	}
	t.writeText(listEnd, "}")
}

// convertPackedValues writes the elements of a packed list of varints, which has byteCount bytes.
func (t *transcoder) convertPackedValues(field protoreflect.FieldDescriptor, byteCount int) {
	separator := ""
	for endOffset := t.offset + byteCount; t.offset < endOffset && t.err == nil; separator = "," {
		t.writeText(separator)
		t.convertValue(field, t.readVarint())
	}
}

// convertValue takes the field's varint, which is its value or its length.
func (t *transcoder) convertValue(field protoreflect.FieldDescriptor, value uint64) {
	var text string
	switch field.Kind() {
	case protoreflect.BoolKind:
		t.writeText(strconv.FormatBool(value != 0))
	case protoreflect.EnumKind:
		// An upstream of a later release may send a number without a name.
		if named := field.Enum().Values().ByNumber(protoreflect.EnumNumber(value)); named != nil {
			t.writeText(`"`, string(named.Name()), `"`)
			break
		}
		fallthrough
	case protoreflect.Int32Kind:
		t.writeScratch(strconv.AppendInt(t.scratch[:0], int64(int32(value)), 10))
	case protoreflect.Uint32Kind:
		t.writeScratch(strconv.AppendUint(t.scratch[:0], uint64(uint32(value)), 10))
	case protoreflect.Int64Kind:
		t.writeScratch(append(strconv.AppendInt(append(t.scratch[:0], '"'), int64(value), 10), '"'))
	case protoreflect.Uint64Kind:
		t.writeScratch(append(strconv.AppendUint(append(t.scratch[:0], '"'), value, 10), '"'))
	case protoreflect.MessageKind:
		t.convertMessage(field.Message(), int(value))
	case protoreflect.BytesKind:
		t.writeText(`"`)
		t.copyAsBase64(int(value))
		t.writeText(`"`)
	case protoreflect.StringKind:
		var builder strings.Builder
		t.copyBytes(&builder, int(value))
		text = builder.String()
		// Marshaling a string cannot fail.
		quoted, _ := json.Marshal(text)
		t.writeText(string(quoted))
	default:
		t.err = status.Errorf(codes.Internal,
			"quorate: convert field %s to JSON: kind %v is not supported", field.FullName(), field.Kind())
	}
	if t.observeField != nil {
		t.observeField(field, value, text)
	}
}
