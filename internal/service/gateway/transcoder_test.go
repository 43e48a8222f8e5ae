package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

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
