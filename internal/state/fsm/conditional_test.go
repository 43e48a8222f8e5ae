package fsm

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// generateConditionalTxn returns a conditional write of one key, or a transaction that differs from one in a few fields.
func generateConditionalTxn(random *rand.Rand) *pb.TxnRequest {
	isRare := func() bool { return random.IntN(16) == 0 }
	drawRareNumber := func() int64 { return max(random.Int64N(40)-37, 0) }
	keys := [][]byte{[]byte("a1"), []byte("a2"), []byte("b"), []byte("z")}
	key := keys[random.IntN(len(keys))]
	drawKey := func(usual []byte) []byte {
		if isRare() {
			return keys[random.IntN(len(keys))]
		}
		return usual
	}
	operations := []proto.Message{
		&pb.PutRequest{Key: drawKey(key), Value: drawKey(key), Lease: random.Int64N(4), PrevKv: isRare(), IgnoreLease: isRare()},
		&pb.DeleteRangeRequest{Key: drawKey(key), RangeEnd: drawKey(nil), PrevKv: isRare()},
		&pb.RangeRequest{
			Key: drawKey(key), RangeEnd: drawKey(nil), Limit: drawRareNumber(), Revision: drawRareNumber(), MaxModRevision: drawRareNumber(),
			SortTarget: pb.RangeRequest_SortTarget(drawRareNumber()), Serializable: isRare(), KeysOnly: isRare(), CountOnly: isRare(),
		},
	}
	if isRare() {
		selection := append(protowire.AppendTag(nil, wire.KeySelectionField, protowire.VarintType), byte(wire.SelectContenders))
		operations[2].ProtoReflect().SetUnknown(selection)
	}
	compare := []*pb.Compare{
		{TargetUnion: &pb.Compare_Version{Version: random.Int64N(4) - 1}},
		{Target: pb.Compare_CREATE},
		{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: random.Int64N(2000)}},
		{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: key}},
		{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: 1}},
		{Target: 256},
	}[random.IntN(6)]
	compare.Key, compare.RangeEnd, compare.Result = key, drawKey(nil), pb.Compare_CompareResult(random.Int64N(4)+256*drawRareNumber())
	txn := buildTxn(operations[random.IntN(5)%3])
	if txn.Compare = []*pb.Compare{compare}; random.IntN(2) == 0 {
		txn.Failure = buildTxn(operations[2-drawRareNumber()]).Success
	}
	return txn
}

func TestConditionalWriteAppliesLikeItsTransaction(t *testing.T) {
	const txnCount = 40000
	random := rand.New(rand.NewPCG(7, 8))
	plain, prepared := newTestMachine(t), newTestMachine(t)
	for _, m := range []*testMachine{plain, prepared} {
		m.RaiseVersion(VersionContenders)
		m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 1})
		m.applyRequest(&pb.LeaseGrantRequest{ID: 2, TTL: 1})
		m.enableAuth()
	}
	conditionalCount := 0
	for step := range txnCount {
		message := marshalMessage(t, generateConditionalTxn(random))
		if step%4 == 0 {
			message[random.IntN(len(message))] ^= 1 << random.IntN(8)
		}
		prepared.caller = auth.Identity{Name: []string{"alice", auth.RootName}[random.IntN(2)]}
		encodedCommand := prepared.prepareEncodedTxn(message)
		if encodedCommand == nil {
			continue
		}
		if command.Kind(encodedCommand[0]) == command.KindConditionalWrite {
			conditionalCount++
		}
		var expected, actual Result
		plain.Apply(command.Append(nil, command.KindTxn, prepared.caller, message), &expected)
		prepared.Apply(encodedCommand, &actual)
		if !bytes.Equal(actual.Response, expected.Response) || !errors.Is(actual.Err, expected.Err) || prepared.GetHash() != plain.GetHash() {
			t.Fatalf("transaction %x gave %+v and hash %x, expected %+v and %x", message, actual, prepared.GetHash(), expected, plain.GetHash())
		}
	}
	if conditionalCount < txnCount/8 {
		t.Fatalf("%d of %d transactions became conditional writes, expected an eighth", conditionalCount, txnCount)
	}
}
