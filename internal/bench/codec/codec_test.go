package codec

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func TestTxnRequestMatchesGeneratedMessage(t *testing.T) {
	key := []byte("key")
	// The sizes straddle the lengths at which a length prefix grows.
	for _, size := range []int{1, 110, 120, 128, 16380, 1 << 21} {
		value := bytes.Repeat([]byte{7}, size)
		encoded := AppendIfValue(AppendIfCreateRevision(nil, key, 0), key, value)
		encoded = AppendTxnRange(AppendTxnDelete(AppendTxnPut(encoded, Then, key, value, 9), Then, key), Else, NewPrefixRange("a/"))
		expected := &pb.TxnRequest{
			Compare: []*pb.Compare{
				{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}},
				{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}},
			},
			Success: []*pb.RequestOp{
				{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: 9}}},
				{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}},
			},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")}}}},
		}
		actual := &pb.TxnRequest{}
		if err := proto.Unmarshal(encoded, actual); err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("request with a %d-byte value differs from the generated one: %v", size, err)
		}
	}
}

func TestRangeResponseDecodesWithoutAllocation(t *testing.T) {
	keyValue := &mvccpb.KeyValue{Key: []byte("key"), Value: make([]byte, 300), CreateRevision: 2, ModRevision: 1 << 40, Version: 3, Lease: -5}
	message, err := proto.Marshal(&pb.RangeResponse{Header: &pb.ResponseHeader{ClusterId: 1 << 63, Revision: 1 << 41}, Kvs: []*mvccpb.KeyValue{keyValue, keyValue}})
	if err != nil {
		t.Fatal(err)
	}
	var response Response
	if allocations := testing.AllocsPerRun(10, func() { err = response.DecodeRange(message) }); err != nil || allocations > 0 {
		t.Fatalf("decoding returned %v after %g allocations", err, allocations)
	}
	expected := KeyValue{keyValue.Key, keyValue.Value, 2, 1 << 40, 3, -5, 0}
	if response.Revision != 1<<41 || !reflect.DeepEqual(response.KeyValues, []KeyValue{expected, expected}) {
		t.Fatalf("decoded %+v", response)
	}
	if response.DecodeRange(message[:len(message)-1]) == nil {
		t.Fatal("a truncated message was accepted")
	}
}

func TestValueIsValidOnlyUnchangedAndForItsKey(t *testing.T) {
	key := []byte("key")
	for size := MinValueBytes; size < 50; size++ {
		value := AppendValue([]byte("x"), key, size, 42)[1:]
		if timestamp, isValid := VerifyValue(key, value); len(value) != size || !isValid || timestamp != 42 {
			t.Fatalf("value of size %d has length %d, timestamp %d and validity %t", size, len(value), timestamp, isValid)
		}
		if _, isValid := VerifyValue([]byte("other"), value); isValid {
			t.Fatalf("value of size %d is valid for another key", size)
		}
		for index := range value {
			changed := bytes.Clone(value)
			changed[index] ^= 1
			if _, isValid := VerifyValue(key, changed); isValid {
				t.Fatalf("value of size %d is valid with byte %d changed", size, index)
			}
		}
	}
}

func TestFieldFastPathMatchesProtowire(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		input := make([]byte, 1+random.IntN(14))
		// Few short varints would occur among uniform bytes, and few long ones.
		mask, flag := byte(1<<(1+random.IntN(8))-1), byte(random.IntN(2)<<7)
		for index := range input {
			input[index] = byte(random.Uint32())&mask | flag
		}
		input[0] = byte(random.Uint32())
		input[random.IntN(len(input))] &= 0x7f
		number, integer, content, rest := consumeField(input)
		expectedNumber, expectedInteger, expectedContent, expectedRest := consumeAnyField(input)
		if number != expectedNumber || integer != expectedInteger || !bytes.Equal(content, expectedContent) || len(rest) != len(expectedRest) {
			t.Fatalf("%x decodes to %d, %d, %x, %x, expected %d, %d, %x, %x",
				input, number, integer, content, rest, expectedNumber, expectedInteger, expectedContent, expectedRest)
		}
	}
}

func TestBatchedFormsDecodeLikeRangeResponse(t *testing.T) {
	const revision = 1 << 41
	key := []byte("key")
	keyValue := &mvccpb.KeyValue{Value: make([]byte, 300), CreateRevision: 2, ModRevision: 1 << 40, Version: 3, Lease: -5}
	keyValueBody, _ := proto.Marshal(keyValue)
	keyValue.Key = key
	message := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{keyValue}, Count: 1}
	rangeBody, _ := proto.Marshal(message)
	message.Header = &pb.ResponseHeader{Revision: revision}
	encoded, _ := proto.Marshal(message)
	var expected, actual Response
	if err := expected.DecodeRange(encoded); err != nil {
		t.Fatal(err)
	}
	for name, decode := range map[string]func(missingBytes int) error{
		"DecodeKeyValue": func(missingBytes int) error {
			return actual.DecodeKeyValue(revision, key, keyValueBody[:len(keyValueBody)-missingBytes])
		},
		"DecodeRangeBody": func(missingBytes int) error {
			return actual.DecodeRangeBody(revision, rangeBody[:len(rangeBody)-missingBytes])
		},
	} {
		if decode(1) == nil {
			t.Errorf("%s accepted a truncated body", name)
		}
		if err := decode(0); err != nil || actual.Revision != revision || actual.Count != 1 || !reflect.DeepEqual(actual.KeyValues, expected.KeyValues) {
			t.Errorf("%s returned %v and decoded %+v, expected %+v", name, err, actual, expected)
		}
	}
}
