package fsm

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv/outcome"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func applyInNextEntry(m *Machine, prefix []byte, kind command.Kind, request []byte) (result Result) {
	m.BeginEntry(1, 1, 0)
	m.Apply(command.Append(prefix, kind, auth.Identity{}, request), &result)
	return result
}

// newMachineWithDeferredTxn returns a function that applies a copy of one numbered transaction, which reads 100 keys between its writes.
func newMachineWithDeferredTxn(t testing.TB) (*Machine, func(*Machine) Result) {
	m := New()
	m.RaiseVersion(VersionQuotas)
	encodeMessage := func(message proto.Message) []byte { return testutil.RequireResult(proto.Marshal(message))(t) }
	applyInNextEntry(m, nil, command.KindRegisterSession, (&wire.Registration{Secret: 7}).Encode())
	for index := range 100 {
		applyInNextEntry(m, nil, command.KindPut, encodeMessage(&pb.PutRequest{Key: fmt.Append(nil, "a", index)}))
	}
	newest := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
		Key: []byte("a"), RangeEnd: []byte("b"), Limit: 1, SortOrder: pb.RangeRequest_DESCEND, SortTarget: pb.RangeRequest_CREATE,
	}}}
	buildPut := func(key string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}
	}
	txn := encodeMessage(&pb.TxnRequest{Success: []*pb.RequestOp{newest, buildPut("ax"), newest, buildPut("ay"), newest}})
	return m, func(m *Machine) Result {
		defer applyInNextEntry(m, nil, command.KindPut, encodeMessage(&pb.PutRequest{Key: []byte("az")}))
		return applyInNextEntry(m, command.AppendWriteNumber(nil, wire.WriteNumber{SessionID: 1, Secret: 7}),
			command.KindTxn, txn)
	}
}

func TestRepeatedWriteRebuildsDeferredResponse(t *testing.T) {
	m, applyCopy := newMachineWithDeferredTxn(t)
	readResponse := func(m *Machine) []byte {
		result := applyCopy(m)
		testutil.RequireNoError(t, result.Err)
		defer result.Deferred.Close()
		return testutil.RequireResult(m.NewQuery().ReadDeferredResponse(result.Deferred, UnlimitedBudget))(t)
	}
	expected, restored := readResponse(m), New()
	testutil.RequireNoError(t, restored.Restore(m.Capture().BuildImage()))
	for _, replica := range []*Machine{m, restored} {
		if actual := readResponse(replica); !bytes.Equal(actual, expected) {
			t.Errorf("the copy's response is %q, expected %q", actual, expected)
		}
	}
	applyInNextEntry(m, nil, command.KindCompact, wire.AppendInt(nil, wire.CompactRevisionField,
		m.GetStore().GetRevision()))
	if err := applyCopy(m).Err; !errors.Is(err, outcome.ErrResponseLost) {
		t.Errorf("after a compaction the copy returned %v, expected a lost response", err)
	}
}

func FuzzDecodeOutcome(f *testing.F) {
	m, applyCopy := newMachineWithDeferredTxn(f)
	f.Add(m.appendOutcome(nil, new(applyCopy(m))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded := m.decodeOutcome(encoded)
		defer decoded.Deferred.Close()
		expected := m.appendOutcome(nil, &decoded)
		repeated := m.decodeOutcome(expected)
		defer repeated.Deferred.Close()
		if actual := m.appendOutcome(nil, &repeated); !bytes.Equal(actual, expected) {
			t.Fatalf("the second encoding is %x, expected %x", actual, expected)
		}
	})
}
