package fsm

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// Version 5 must store what its release does.
func TestRepeatedWriteOutlastsLaterOutcomes(t *testing.T) {
	largeTxn := &pb.TxnRequest{}
	for index := range wire.MaxRaisedTxnOperations {
		put := &pb.PutRequest{Key: fmt.Append(nil, index)}
		largeTxn.Success = append(largeTxn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	cases := map[string]struct {
		kind    command.Kind
		request proto.Message
		// Each later write has an outcome of 4 KiB.
		laterWriteCount uint64
	}{
		"largest transaction": {command.KindTxn, largeTxn, 100},
		"deferred response":   {command.KindPut, &pb.PutRequest{Key: []byte("large"), PrevKv: true}, 2000},
	}
	for name, c := range cases {
		for _, version := range []Version{VersionCoordination, VersionTenures} {
			m := New()
			m.RaiseVersion(version)
			encodeMessage := func(message proto.Message) []byte { return testutil.RequireResult(proto.Marshal(message))(t) }
			applyWrite := func(sequence uint64, kind command.Kind, request proto.Message) ([]byte, error) {
				number := command.AppendWriteNumber(nil, wire.WriteNumber{SessionID: 1, Secret: 7, Sequence: sequence})
				result := applyInNextEntry(m, number, kind, encodeMessage(request))
				defer result.Deferred.Close()
				if result.Deferred != nil {
					return m.NewQuery().ReadDeferredResponse(result.Deferred, UnlimitedBudget)
				}
				return bytes.Clone(result.Response), result.Err
			}
			applyInNextEntry(m, nil, command.KindRegisterSession, (&wire.Registration{Secret: 7}).Encode())
			applyInNextEntry(m, nil, command.KindPut, encodeMessage(&pb.PutRequest{Key: []byte("large"), Value: make([]byte, 20<<10)}))
			expected := testutil.RequireResult(applyWrite(0, c.kind, c.request))(t)
			laterPut := &pb.PutRequest{Key: []byte("later"), Value: make([]byte, 4<<10), PrevKv: true}
			for index := range c.laterWriteCount {
				testutil.RequireResult(applyWrite(1+index, command.KindPut, laterPut))(t)
			}
			actual, err := applyWrite(0, c.kind, c.request)
			if isStored := err == nil && bytes.Equal(actual, expected); isStored != (version >= VersionTenures) {
				t.Errorf("%s at version %d: the copy returned %d of %d bytes and %v", name, version, len(actual), len(expected), err)
			}
		}
	}
}
