package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quorate/internal/testutil"
)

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

func TestAppendResponseEqualsProtoJSON(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, path := range []string{"/v3/kv/range", "/v3/kv/put"} {
		for range 2000 {
			response := directRoutes[path].response.ProtoReflect().New()
			fillMessage(random, response)
			reference, err := marshaler.Marshal(response.Interface())
			testutil.RequireNoError(t, err)
			var expected bytes.Buffer
			testutil.RequireNoError(t, json.Compact(&expected, reference))
			actual, err := appendResponse(nil, response.Interface())
			testutil.RequireNoError(t, err)
			if !bytes.Equal(actual, expected.Bytes()) {
				t.Fatalf("response of %s is %s, expected %s", path, actual, expected.Bytes())
			}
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
