package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
)

func marshalMessage(t testing.TB, message proto.Message) []byte {
	t.Helper()
	data, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// FuzzRangeRequest compares the decoder with the generated code, on valid and malformed input.
func FuzzRangeRequest(f *testing.F) {
	f.Add(marshalMessage(f, &pb.RangeRequest{
		Key: []byte("a"), RangeEnd: bytes.Repeat([]byte("b"), 200), Limit: -1, Revision: 1 << 50, SortOrder: 2, SortTarget: 3,
		Serializable: true, KeysOnly: true, CountOnly: true, MinModRevision: 1, MaxModRevision: 2, MinCreateRevision: 3, MaxCreateRevision: 4,
	}))
	for _, seed := range []string{"\x0a\x05a", "\x00\x00", "\x08\x01", "\x0d\x01\x02\x03\x04", "\x0b\x08\x01\x0c", "\x0c", "\x18\xff"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected pb.RangeRequest
		var actual RangeRequest
		expectedErr, actualErr := proto.Unmarshal(data, &expected), actual.mergeFields(data)
		if (expectedErr == nil) != (actualErr == nil) {
			t.Fatalf("error is %v, expected %v", actualErr, expectedErr)
		}
		expected.ProtoReflect().SetUnknown(nil)
		converted := convertRange(&actual)
		if actualErr == nil && !proto.Equal(converted, &expected) {
			t.Fatalf("request is %v, expected %v", converted, &expected)
		}
	})
}

func TestNestedMessagesMatchGeneratedCode(t *testing.T) {
	for _, valueBytes := range []int{0, 1, 80, 127, 128, 1 << 14, 1 << 21} {
		keyValue := kv.KeyValue{Key: []byte("k"), Value: bytes.Repeat([]byte("v"), valueBytes), CreateRevision: 1, ModRevision: 1 << 51, Version: 3, Lease: -4}
		actual, offset := BeginMessage(nil, RangeStreamResponseField)
		actual = AppendHeader(actual, Header{ClusterID: 1 << 63, MemberID: 2, Revision: 3, Term: 4})
		actual = EndMessage(AppendBool(AppendKeyValue(actual, RangeKeyValuesField, &keyValue), RangeMoreField, true), offset)
		expected := marshalMessage(t, &pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{
			Header: &pb.ResponseHeader{ClusterId: 1 << 63, MemberId: 2, Revision: 3, RaftTerm: 4},
			Kvs:    []*mvccpb.KeyValue{{Key: keyValue.Key, Value: keyValue.Value, CreateRevision: 1, ModRevision: 1 << 51, Version: 3, Lease: -4}},
			More:   true,
		}})
		if !bytes.Equal(actual, expected) {
			t.Errorf("encoding with a value of %d bytes differs from the generated code's", valueBytes)
		}
	}
}

func TestTxnLimits(t *testing.T) {
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k")}}}
	// buildTxn returns a transaction whose level i has widths[i] operations.
	buildTxn := func(widths ...int) *pb.TxnRequest {
		operation, request := read, (*pb.TxnRequest)(nil)
		for _, width := range slices.Backward(widths) {
			request = &pb.TxnRequest{}
			for range width {
				request.Success = append(request.Success, operation)
			}
			operation = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
		}
		return request
	}
	buildChain := func(depth int) *pb.TxnRequest {
		widths := make([]int, depth)
		for index := range widths {
			widths[index] = 1
		}
		return buildTxn(widths...)
	}
	for name, test := range map[string]struct {
		request  *pb.TxnRequest
		expected error
	}{
		"128 operations":    {buildTxn(128), nil},
		"129 operations":    {buildTxn(129), rpctypes.ErrGRPCTooManyOps},
		"64 by 64":          {buildTxn(64, 64), nil},
		"64 by 65":          {buildTxn(64, 65), rpctypes.ErrGRPCTooManyOps},
		"30 by 30 by 30":    {buildTxn(30, 30, 30), rpctypes.ErrGRPCTooManyOps},
		"depth 128":         {buildChain(128), nil},
		"depth 129":         {buildChain(129), rpctypes.ErrGRPCTooManyOps},
		"depth 3000":        {buildChain(3000), rpctypes.ErrGRPCTooManyOps},
		"empty operation":   {&pb.TxnRequest{Failure: []*pb.RequestOp{{}}}, rpctypes.ErrGRPCKeyNotFound},
		"empty compare key": {&pb.TxnRequest{Compare: []*pb.Compare{{}}}, rpctypes.ErrGRPCEmptyKey},
	} {
		if err := new(TxnRequest).Decode(marshalMessage(t, test.request)); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func generateBranch(random *rand.Rand, depth int) []Operation {
	generateKey := func() []byte { return []byte{byte('a' + random.IntN(20))} }
	branch := make([]Operation, random.IntN(4))
	for index := range branch {
		switch choice := random.IntN(6); {
		case choice < 2 && depth > 0:
			branch[index] = Operation{Kind: OperationTxn, Txn: &TxnRequest{Success: generateBranch(random, depth-1), Failure: generateBranch(random, depth-1)}}
		case choice == 2:
			branch[index] = Operation{Kind: OperationDelete, Delete: DeleteRequest{Key: generateKey(), End: generateKey()[:random.IntN(2)]}}
		default:
			branch[index] = Operation{Kind: OperationPut, Put: PutRequest{Key: generateKey()}}
		}
	}
	return branch
}

// hasConflictPairwise is the quadratic definition of a duplicate key.
func hasConflictPairwise(branch []Operation) (hasConflict bool) {
	for putIndex := range branch {
		if nested := branch[putIndex].Txn; nested != nil && (hasConflictPairwise(nested.Success) || hasConflictPairwise(nested.Failure)) {
			return true
		}
		for otherIndex := range branch {
			isLaterTxn := branch[putIndex].Txn != nil && branch[otherIndex].Txn != nil && otherIndex > putIndex
			(&TxnRequest{Success: branch[putIndex : putIndex+1]}).visitOperations(func(put *Operation) {
				(&TxnRequest{Success: branch[otherIndex : otherIndex+1]}).visitOperations(func(other *Operation) {
					key, begin, end := string(put.Put.Key), string(other.Delete.Key), string(other.Delete.End)
					isDeleted := other.Kind == OperationDelete && ((end == "" && key == begin) || (begin <= key && key < end))
					if put.Kind == OperationPut && putIndex != otherIndex && (key == string(other.Put.Key) || (isDeleted && !isLaterTxn)) {
						hasConflict = true
					}
				})
			})
		}
	}
	return hasConflict
}

func TestDuplicateKeysMatchPairwiseDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	conflictCount := 0
	for iteration := range 20000 {
		request := &TxnRequest{Failure: generateBranch(random, 3)}
		expected := hasConflictPairwise(request.Failure)
		if actual := request.CheckDuplicateKeys() != nil; actual != expected {
			t.Fatalf("iteration %d: conflict is %v, expected %v", iteration, actual, expected)
		}
		if expected {
			conflictCount++
		}
	}
	if conflictCount < 1000 {
		t.Fatalf("only %d generated transactions have a conflict", conflictCount)
	}
}
