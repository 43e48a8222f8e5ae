package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quorate/internal/testutil"
)

func TestTranscoderAgreesWithMarshalerAtEveryPartSize(t *testing.T) {
	keyValue := &mvccpb.KeyValue{Key: []byte("key"), Value: bytes.Repeat([]byte{0xfe}, 200), CreateRevision: 2, ModRevision: 300, Version: 4, Lease: -5}
	header := &etcdserverpb.ResponseHeader{ClusterId: 1 << 63, MemberId: 2, Revision: 300, RaftTerm: 4}
	for _, response := range []*etcdserverpb.WatchResponse{
		{},
		{Header: &etcdserverpb.ResponseHeader{}, WatchId: -1, Created: true, Canceled: true, CompactRevision: 7, CancelReason: "a \"reason\"\n"},
		{Header: header, WatchId: 3, Fragment: true, Events: []*mvccpb.Event{{Kv: keyValue}, {Type: mvccpb.Event_DELETE, Kv: keyValue, PrevKv: keyValue}}},
	} {
		var expected bytes.Buffer
		testutil.RequireNoError(t, json.Compact(&expected, testutil.RequireResult(marshaler.Marshal(response))(t)))
		message := testutil.RequireResult(proto.Marshal(response))(t)
		message = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		for partBytes := 1; partBytes <= len(message); partBytes++ {
			var output bytes.Buffer
			// A truncated message follows the complete one.
			input := bytes.NewBuffer(append(bytes.Clone(message), message[:partBytes-1]...))
			converter := transcoder{output: &output, receivePart: func(part *[]byte) error {
				if *part = input.Next(partBytes); len(*part) == 0 {
					return io.EOF
				}
				return nil
			}}
			if converter.convertResponse(response.ProtoReflect().Descriptor()); converter.err != nil || output.String() != expected.String() {
				t.Fatalf("parts of %d bytes gave %s and error %v, expected %s", partBytes, &output, converter.err, &expected)
			}
			if converter.convertResponse(response.ProtoReflect().Descriptor()); converter.err == nil {
				t.Fatalf("a message truncated to %d bytes gave no error", partBytes-1)
			}
		}
	}
}

// fillMessage sets a random subset of the fields. It follows the descriptor, so it also covers fields that the API gains.
func fillMessage(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case random.IntN(3) == 0:
		case field.IsList():
			for range random.IntN(3) {
				fillMessage(random, message.Mutable(field).List().AppendMutable().Message())
			}
		case field.Kind() == protoreflect.MessageKind:
			fillMessage(random, message.Mutable(field).Message())
		case field.Kind() == protoreflect.BytesKind:
			value := make([]byte, random.IntN(8))
			for offset := range value {
				value[offset] = byte(random.Uint32())
			}
			message.Set(field, protoreflect.ValueOfBytes(value))
		case field.Kind() == protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOfBool(true))
		case field.Kind() == protoreflect.Uint64Kind:
			message.Set(field, protoreflect.ValueOfUint64(random.Uint64()))
		default:
			message.Set(field, protoreflect.ValueOfInt64(int64(random.Uint64())))
		}
	}
}

func TestTranscodedUnaryResponsesEqualProtoJSON(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	responses := []proto.Message{
		&etcdserverpb.LeaseTimeToLiveResponse{TTL: -1, Keys: [][]byte{make([]byte, 10_000), {1}}},
		&etcdserverpb.LeaseLeasesResponse{Leases: []*etcdserverpb.LeaseStatus{{ID: 1}, {ID: 2}}},
	}
	for _, path := range slices.Sorted(maps.Keys(directRoutes)) {
		for range 500 {
			response := directRoutes[path].response.ProtoReflect().New()
			fillMessage(random, response)
			responses = append(responses, response.Interface())
		}
	}
	for _, response := range responses {
		message := testutil.RequireResult(proto.Marshal(response))(t)
		// A proxy puts a header before a response that may have one, and a replica may add unknown fields.
		header := response.(interface {
			GetHeader() *etcdserverpb.ResponseHeader
		}).GetHeader()
		message = append(testutil.RequireResult(proto.Marshal(&etcdserverpb.PutResponse{Header: header}))(t), message...)
		message = protowire.AppendVarint(protowire.AppendTag(message, 100, protowire.VarintType), 7)
		var actual, expected bytes.Buffer
		converter := transcoder{part: message, output: &actual}
		converter.convertMessage(response.ProtoReflect().Descriptor(), len(message))
		reference := testutil.RequireResult(marshaler.Marshal(response))(t)
		testutil.RequireNoError(t, errors.Join(converter.err, json.Compact(&expected, reference)))
		if actual.String() != expected.String() {
			t.Fatalf("JSON is %s, expected %s", &actual, &expected)
		}
	}
}
