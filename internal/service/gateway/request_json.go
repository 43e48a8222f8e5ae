package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quorate/internal/wire"
)

// minRoundedNumber is the first integer that a common format rounds: C's %g prints six digits.
const minRoundedNumber = 1e6

// maxObjectCount is twice what the largest transaction needs, whose operations have two objects each.
const maxObjectCount = 4 * wire.MaxTxnOperations * wire.MaxTxnOperations

// maxCommaCount bounds the elements of lists. The largest transaction has fewer than 16 fields per operation.
const maxCommaCount = 4 * maxObjectCount

var (
	marshaler = &exactMarshaler{runtime.JSONPb{
		MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
		UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}}
	// exactFieldPattern matches the names of the fields that hold a revision or an ID, in both of protojson's spellings.
	exactFieldPattern = regexp.MustCompile(`^(\w*[rR]evision|rev|(new_?)?[lL]ease|token|epoch|\w*ID)$`)
	exponentPattern   = regexp.MustCompile(`^\d+(?:\.(\d+))?[eE]\+?(\d+)$`)
)

// exactMarshaler is etcd's JSON mapping, except that its decoder applies checkExactNumbers.
type exactMarshaler struct{ runtime.JSONPb }

func (m *exactMarshaler) NewDecoder(reader io.Reader) runtime.Decoder {
	decoder := json.NewDecoder(reader)
	return runtime.DecoderFunc(func(request any) error {
		var document json.RawMessage
		if err := decoder.Decode(&document); err != nil {
			return err
		}
		return m.decodeDocument(document, request)
	})
}

func (m *exactMarshaler) decodeDocument(document []byte, request any) error {
	if message, isMessage := request.(proto.Message); isMessage {
		return m.decodeMessage(document, message)
	}
	return fmt.Errorf("decode a request: its type is %T, expected proto.Message", request)
}

// decodeMessage ignores unknown fields, as etcd does. text must hold exactly one document.
func (m *exactMarshaler) decodeMessage(text []byte, request proto.Message) error {
	if err := checkExactNumbers(text); err != nil {
		return err
	}
	if protojson.Unmarshal(text, request) == nil {
		return nil
	}
	var document any
	if err := cmp.Or(m.UnmarshalOptions.Unmarshal(text, request), json.Unmarshal(text, &document)); err != nil {
		return err
	}
	return checkEnumNames(document, request.ProtoReflect().Descriptor())
}

// checkEnumNames refuses an unknown name in an enum field. DiscardUnknown would leave the field 0, which turns a
// misspelled NOT_EQUAL into EQUAL.
func checkEnumNames(document any, descriptor protoreflect.MessageDescriptor) error {
	object, _ := document.(map[string]any)
	for name, value := range object {
		field := cmp.Or(descriptor.Fields().ByJSONName(name), descriptor.Fields().ByTextName(name))
		elements, isList := value.([]any)
		if !isList {
			elements = []any{value}
		}
		for _, element := range elements {
			switch text, isText := element.(string); {
			case field == nil:
			case field.Message() != nil:
				if err := checkEnumNames(element, field.Message()); err != nil {
					return err
				}
			case field.Enum() != nil && isText && field.Enum().Values().ByName(protoreflect.Name(text)) == nil:
				return fmt.Errorf("%s is %.64q, which is not a name of the enum %s", name, text, field.Enum().FullName())
			}
		}
	}
	return nil
}

// decodeStrictly is decodeDocument for Quorate's own methods.
// It refuses an unknown field, which may be a misspelled option.
func (*exactMarshaler) decodeStrictly(document []byte, request proto.Message) error {
	if err := checkExactNumbers(document); err != nil {
		return err
	}
	return protojson.Unmarshal(document, request)
}

// countObjects refuses a text with more objects or list elements than any valid request has. protojson would build
// them all before any limit is checked. In objectCount, two fields or elements count as one object.
func countObjects(text []byte) (objectCount int, err error) {
	// Keys and values are base64, so a brace in a string is rare, and may count.
	if objectCount = bytes.Count(text, []byte{'{'}); objectCount > maxObjectCount {
		return 0, status.Errorf(codes.InvalidArgument, "%s: the JSON text has %d objects, expected at most %d", rpctypes.ErrTooManyOps, objectCount, maxObjectCount)
	}
	// The first element of a list follows its bracket.
	commaCount := bytes.Count(text, []byte{','}) + bytes.Count(text, []byte{'['})
	if commaCount > maxCommaCount {
		return 0, status.Errorf(codes.InvalidArgument,
			"quorate: the JSON text has %d fields and list elements, expected at most %d", commaCount, maxCommaCount)
	}
	return objectCount + commaCount/2, nil
}

// checkExactNumbers refuses a revision or an ID whose notation omits its last digits, as in 1.7994001910711e+15.
// protojson accepts that, with or without quotes, and a watch from such a revision would skip events.
func checkExactNumbers(document []byte) error {
	const delimiters = " \t\r\n\""
	for {
		before, after, isFound := bytes.Cut(document, []byte{':'})
		if !isFound {
			return nil
		}
		document = bytes.TrimLeft(after, delimiters+"-")
		number := document[:len(document)-len(bytes.TrimLeft(document, "0123456789.eE+"))]
		if !bytes.ContainsAny(number, "eE") || !isNumberRounded(number) {
			continue
		}
		before = bytes.TrimRight(before, delimiters)
		if name := before[bytes.LastIndexByte(before, '"')+1:]; exactFieldPattern.Match(name) {
			return fmt.Errorf("%s is %s, which omits digits and may be rounded: send all of its digits, as a string", name, number)
		}
	}
}

func isNumberRounded(number []byte) bool {
	match := exponentPattern.FindSubmatch(number)
	if match == nil {
		return false
	}
	// Both functions return their largest value on overflow.
	value, _ := strconv.ParseFloat(string(number), 64)
	exponent, _ := strconv.Atoi(string(match[2]))
	return value >= minRoundedNumber && exponent > len(match[1])
}
