package wire

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
)

func convertRange(r *RangeRequest) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: r.Key, RangeEnd: r.End, Limit: r.Limit, Revision: r.Revision, SortOrder: r.SortOrder,
		SortTarget: r.SortTarget, Serializable: r.IsSerializable, KeysOnly: r.IsKeysOnly, CountOnly: r.IsCountOnly,
		MinModRevision: r.MinModRevision, MaxModRevision: r.MaxModRevision,
		MinCreateRevision: r.MinCreateRevision, MaxCreateRevision: r.MaxCreateRevision,
	}
}

// buildCompare keeps only the operand that target selects, because no other affects the outcome.
func buildCompare(c Compare) *pb.Compare {
	converted := &pb.Compare{Key: c.Key, RangeEnd: c.End, Result: c.Result, Target: c.Target}
	switch {
	case c.Target == pb.Compare_VALUE:
		converted.TargetUnion = &pb.Compare_Value{Value: c.Value}
	case c.Target >= pb.Compare_VERSION && c.Target <= pb.Compare_LEASE:
		converted.TargetUnion = &pb.Compare_Version{Version: c.Number}
	}
	return converted
}

func normalizeCompares(request *pb.TxnRequest) {
	for index, c := range request.GetCompare() {
		numbers := map[pb.Compare_CompareTarget]int64{
			pb.Compare_VERSION: c.GetVersion(), pb.Compare_CREATE: c.GetCreateRevision(), pb.Compare_MOD: c.GetModRevision(), pb.Compare_LEASE: c.GetLease(),
		}
		request.Compare[index] = buildCompare(Compare{Key: c.Key, End: c.RangeEnd, Result: c.Result, Target: c.Target, Value: c.GetValue(), Number: numbers[c.Target]})
	}
	for _, operation := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
		normalizeCompares(operation.GetRequestTxn())
	}
}

func convertTxn(request *TxnRequest) *pb.TxnRequest {
	converted := &pb.TxnRequest{Success: convertBranch(request.Success), Failure: convertBranch(request.Failure)}
	for _, compare := range request.Compares {
		converted.Compare = append(converted.Compare, buildCompare(compare))
	}
	return converted
}

func convertBranch(branch []Operation) (converted []*pb.RequestOp) {
	for _, o := range branch {
		operation := &pb.RequestOp{}
		switch o.Kind {
		case OperationRange:
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: convertRange(&o.Range)}
		case OperationPut:
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{
				Key: o.Put.Key, Value: o.Put.Value, Lease: o.Put.Lease, PrevKv: o.Put.ReturnsPrevious, IgnoreValue: o.Put.IgnoresValue, IgnoreLease: o.Put.IgnoresLease,
			}}
		case OperationDelete:
			operation.Request = &pb.RequestOp_RequestDeleteRange{
				RequestDeleteRange: &pb.DeleteRangeRequest{Key: o.Delete.Key, RangeEnd: o.Delete.End, PrevKv: o.Delete.ReturnsPrevious},
			}
		case OperationTxn:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: convertTxn(o.Txn)}
		}
		converted = append(converted, operation)
	}
	return converted
}

// encodeOccurrences returns one field with the given number for each message.
func encodeOccurrences(t testing.TB, number byte, messages ...proto.Message) (fields []byte) {
	for _, message := range messages {
		fields = AppendBytes(fields, number, marshalMessage(t, message))
	}
	return fields
}

// FuzzTxnRequest compares the decoders of a transaction and of all its operations with the generated code.
func FuzzTxnRequest(f *testing.F) {
	key := []byte("k")
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
	compare := &pb.Compare{Key: key, RangeEnd: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 7}}
	for _, operation := range [][]byte{
		encodeOccurrences(f, 1, &pb.RangeRequest{Key: key, Limit: 1}, &pb.RangeRequest{Key: key, KeysOnly: true}),
		encodeOccurrences(f, 2, &pb.PutRequest{Key: key, Lease: 3}, &pb.PutRequest{Key: key, Value: key}),
		encodeOccurrences(f, 3, &pb.DeleteRangeRequest{RangeEnd: key}, &pb.DeleteRangeRequest{Key: key}),
		encodeOccurrences(f, 4, &pb.TxnRequest{Compare: []*pb.Compare{compare}}, &pb.TxnRequest{Success: []*pb.RequestOp{put}}),
		slices.Concat(encodeOccurrences(f, 2, &pb.PutRequest{Lease: 3}), encodeOccurrences(f, 1, &pb.RangeRequest{Key: key}), marshalMessage(f, put)),
	} {
		f.Add(AppendBytes(encodeOccurrences(f, 1, compare), 2, operation))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected pb.TxnRequest
		var actual TxnRequest
		expectedErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, &expected)
		actualErr := new(txnDecoder).mergeTxn(&actual, data, 0)
		if errors.Is(actualErr, rpctypes.ErrGRPCTooManyOps) || (expectedErr != nil && actualErr != nil) {
			return
		}
		normalizeCompares(&expected)
		if expectedErr != nil || actualErr != nil || !proto.Equal(convertTxn(&actual), &expected) {
			t.Fatalf("request is %v with error %v, expected %v with error %v", convertTxn(&actual), actualErr, &expected, expectedErr)
		}
		if actual.Decode(data) != nil || actual.IsIrregular {
			return
		}
		if err := actual.DecodeVersion1(data); err != nil || !proto.Equal(convertTxn(&actual), &expected) {
			t.Fatalf("version 1 request is %v with error %v, expected %v", convertTxn(&actual), err, &expected)
		}
	})
}

// FuzzEvent compares the decoders of an event and of a response header with the generated code.
func FuzzEvent(f *testing.F) {
	f.Add(encodeOccurrences(f, 2, &mvccpb.KeyValue{Key: []byte("k")}, &mvccpb.KeyValue{Version: 2}))
	f.Add(AppendInt(AppendInt(nil, 3, 3), 4, 4))
	f.Fuzz(func(t *testing.T, data []byte) {
		var header Header
		h := new(pb.ResponseHeader)
		err, expectedErr := header.Decode(data), proto.Unmarshal(data, h)
		if (err == nil) != (expectedErr == nil) || (err == nil && header != Header{h.GetClusterId(), h.GetMemberId(), h.GetRevision(), h.GetRaftTerm()}) {
			t.Fatalf("header is %v with error %v, expected %v with error %v", header, err, h, expectedErr)
		}
		var expected mvccpb.Event
		var actual kv.Event
		err, expectedErr = decodeEvent(data, &actual), proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, &expected)
		if (err == nil) != (expectedErr == nil) || (err == nil && (!isKeyValueEqual(actual.KeyValue, expected.Kv) || !isKeyValueEqual(actual.Previous, expected.PrevKv))) {
			t.Fatalf("event is %v with error %v, expected %v with error %v", actual, err, &expected, expectedErr)
		}
	})
}

func isKeyValueEqual(actual kv.KeyValue, expected *mvccpb.KeyValue) bool {
	return slices.Equal(actual.Key, expected.GetKey()) && slices.Equal(actual.Value, expected.GetValue()) && actual.Lease == expected.GetLease() &&
		actual.CreateRevision == expected.GetCreateRevision() && actual.ModRevision == expected.GetModRevision() && actual.Version == expected.GetVersion()
}
