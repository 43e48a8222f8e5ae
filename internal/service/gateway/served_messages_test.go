package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
)

func listServedMethods() (methods []protoreflect.MethodDescriptor) {
	for _, message := range []proto.Message{
		&etcdserverpb.RangeRequest{}, &v3lockpb.LockRequest{}, &v3electionpb.LeaderRequest{}, &coordinationpb.AcquireRequest{},
	} {
		services := message.ProtoReflect().Descriptor().ParentFile().Services()
		for serviceIndex := range services.Len() {
			serviceMethods := services.Get(serviceIndex).Methods()
			for methodIndex := range serviceMethods.Len() {
				methods = append(methods, serviceMethods.Get(methodIndex))
			}
		}
	}
	return methods
}

// messageBuilder sets every field of a message. Of a oneof it sets the member with variant as its index.
type messageBuilder struct {
	t          *testing.T
	valueBytes int
	variant    int
}

func (b messageBuilder) buildMessage(descriptor protoreflect.MessageDescriptor, depth int) protoreflect.Message {
	const maxDepth = 5
	message := dynamicpb.NewMessage(descriptor)
	for index := 0; depth < maxDepth && index < descriptor.Fields().Len(); index++ {
		switch field := descriptor.Fields().Get(index); {
		case field.ContainingOneof() != nil &&
			field != field.ContainingOneof().Fields().Get(b.variant%field.ContainingOneof().Fields().Len()):
		case field.IsList():
			message.Mutable(field).List().Append(b.buildValue(field, depth))
			message.Mutable(field).List().Append(b.buildValue(field, depth))
		default:
			message.Set(field, b.buildValue(field, depth))
		}
	}
	return message
}

func (b messageBuilder) buildValue(field protoreflect.FieldDescriptor, depth int) protoreflect.Value {
	switch field.Kind() { //nolint:exhaustive // The default fails.
	case protoreflect.MessageKind:
		return protoreflect.ValueOfMessage(b.buildMessage(field.Message(), depth+1))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(bytes.Repeat([]byte{0xfe}, b.valueBytes))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(strings.Repeat("é\"", b.valueBytes/3))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(true)
	case protoreflect.EnumKind:
		// The second variant has no name.
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(1 + 100*(b.variant%2)))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOfInt32(int32(300*b.variant - 300))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(1 << 31)
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(-1 << 60)
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(1 << 63)
	default:
		b.t.Fatalf("field %s has kind %v, which the transcoder must support", field.FullName(), field.Kind())
		return protoreflect.Value{}
	}
}

func decodeJSON(t *testing.T, document []byte, descriptor protoreflect.MessageDescriptor) proto.Message {
	t.Helper()
	decoded := dynamicpb.NewMessage(descriptor)
	if err := marshaler.decodeStrictly(document, decoded); err != nil || !json.Valid(document) {
		t.Fatalf("decode %.200s as %s: %v", document, descriptor.FullName(), err)
	}
	return decoded
}

func TestEveryServedMessagePassesGateway(t *testing.T) {
	const partBytes, variantCount = 1000, 5
	for _, method := range listServedMethods() {
		for variant := range variantCount {
			builder := messageBuilder{t: t, valueBytes: 3, variant: variant}
			if variant%2 == 0 {
				builder.valueBytes = maxDecodedResponseBytes + 1
			}
			request := builder.buildMessage(method.Input(), 0).Interface()
			document := testutil.RequireResult(marshaler.Marshal(request))(t)
			testutil.RequireResult(countObjects(document))(t)
			if !proto.Equal(decodeJSON(t, document, method.Input()), request) {
				t.Errorf("variant %d of %s has changed", variant, method.Input().FullName())
			}

			response := builder.buildMessage(method.Output(), 0).Interface()
			input := bytes.NewBuffer(testutil.RequireResult(proto.Marshal(response))(t))
			var output bytes.Buffer
			converter := transcoder{output: &output, receivePart: func(part *[]byte) error {
				if *part = input.Next(partBytes); len(*part) == 0 {
					return io.EOF
				}
				return nil
			}}
			converter.convertMessage(method.Output(), input.Len())
			testutil.RequireNoError(t, converter.err)
			if !proto.Equal(decodeJSON(t, output.Bytes(), method.Output()), response) {
				t.Errorf("variant %d of %s has changed", variant, method.Output().FullName())
			}
		}
	}
}

func TestTranscoderReportsUnsupportedType(t *testing.T) {
	response := wrapperspb.Double(1)
	message := testutil.RequireResult(proto.Marshal(response))(t)
	converter := transcoder{part: message, output: io.Discard, receivePart: refuseFurtherPart}
	converter.convertMessage(response.ProtoReflect().Descriptor(), len(message))
	if converter.err == nil || !strings.Contains(converter.err.Error(), "field 1 of google.protobuf.DoubleValue") {
		t.Errorf("the error is %v, expected one that names the field", converter.err)
	}
}
