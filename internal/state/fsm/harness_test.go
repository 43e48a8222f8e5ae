package fsm

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
	"quorate/internal/wire/bindingpb"
)

// testMachine applies commands on behalf of caller and fails the test on unexpected errors.
type testMachine struct {
	*Machine
	t           testing.TB
	caller      auth.Identity
	preparedTxn wire.TxnRequest
}

func newTestMachine(t testing.TB) *testMachine {
	return &testMachine{Machine: New(), t: t}
}

func marshalMessage(t testing.TB, message proto.Message) []byte {
	t.Helper()
	data, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func decodeResponse[Response any, Pointer interface {
	*Response
	proto.Message
}](t testing.TB, data []byte) Pointer {
	t.Helper()
	response := Pointer(new(Response))
	if err := proto.Unmarshal(data, response); err != nil {
		t.Fatal(err)
	}
	return response
}

func (m *testMachine) buildCommand(request proto.Message) []byte {
	var kind command.Kind
	switch request.(type) {
	case *pb.PutRequest:
		kind = command.KindPut
	case *pb.DeleteRangeRequest:
		kind = command.KindDelete
	case *pb.TxnRequest:
		kind = command.KindTxn
	case *pb.CompactionRequest:
		kind = command.KindCompact
	case *pb.LeaseGrantRequest:
		kind = command.KindLeaseGrant
	case *pb.LeaseRevokeRequest:
		kind = command.KindLeaseRevoke
	case *pb.LeaseKeepAliveRequest:
		kind = command.KindLeaseRenew
	case *bindingpb.UpdateBindingRequest:
		kind = command.KindUpdateBinding
	case *coordinationpb.AcquireRequest:
		kind = command.KindAcquire
	case *coordinationpb.AcquireAllRequest:
		kind = command.KindAcquireAll
	case *coordinationpb.AcquireAnyRequest:
		kind = command.KindAcquireAny
	case *coordinationpb.ReleaseRequest:
		kind = command.KindRelease
	case *coordinationpb.ProclaimRequest:
		kind = command.KindProclaim
	case *coordinationpb.TransferRequest:
		kind = command.KindTransfer
	case *coordinationpb.BreakRequest:
		kind = command.KindBreak
	case *coordinationpb.RaiseEpochRequest:
		kind = command.KindRaiseEpoch
	case *coordinationpb.SubmitRequest:
		kind = command.KindSubmit
	case *coordinationpb.ClaimRequest:
		kind = command.KindClaim
	case *coordinationpb.CompleteRequest:
		kind = command.KindComplete
	case *coordinationpb.ArriveRequest:
		kind = command.KindArrive
	case *coordinationpb.AddRequest:
		kind = command.KindAdd
	}
	return command.Append(nil, kind, m.caller, marshalMessage(m.t, request))
}

// prepareCommand is buildCommand in the form that a proposer selects.
func (m *testMachine) prepareCommand(request proto.Message) []byte {
	if _, isTxn := request.(*pb.TxnRequest); !isTxn {
		return m.buildCommand(request)
	}
	return m.prepareEncodedTxn(marshalMessage(m.t, request))
}

// prepareEncodedTxn returns nil if the proposer refuses message.
func (m *testMachine) prepareEncodedTxn(message []byte) []byte {
	if m.preparedTxn.Decode(message) != nil {
		return nil
	}
	write, err := m.PrepareTxn(&m.preparedTxn, message)
	if err != nil {
		return nil
	}
	return append(write.AppendPrefix(make([]byte, 0, len(message)+32), m.caller), write.Request...)
}

func (m *testMachine) applyRequest(request proto.Message) []byte {
	m.t.Helper()
	var result Result
	if m.Apply(m.buildCommand(request), &result); result.Err != nil {
		m.t.Fatalf("apply %v: %v", request, result.Err)
	}
	if result.Deferred == nil {
		return result.Response
	}
	defer result.Deferred.Close()
	response, err := m.NewQuery().ReadDeferredResponse(result.Deferred, UnlimitedBudget)
	if err != nil {
		m.t.Fatalf("read the deferred response of %v: %v", request, err)
	}
	return response
}

// requireRefusal checks that request fails with expected and changes nothing.
func (m *testMachine) requireRefusal(request proto.Message, expected error) {
	m.t.Helper()
	var result Result
	hash := m.GetHash()
	if m.Apply(m.buildCommand(request), &result); !errors.Is(result.Err, expected) {
		m.t.Fatalf("apply %v: error is %v, expected %v", request, result.Err, expected)
	}
	if m.GetHash() != hash {
		m.t.Fatalf("the refused request %v changed the state", request)
	}
}

func (m *testMachine) changeAuth(changes ...auth.Change) {
	m.t.Helper()
	for _, change := range changes {
		var result Result
		if m.Apply(command.Append(nil, command.KindAuthChange, auth.Identity{Name: auth.RootName}, change.Encode()), &result); result.Err != nil {
			m.t.Fatalf("%s: %v", change.Operation, result.Err)
		}
	}
}

func (m *testMachine) setLogTime(logTime time.Duration) {
	m.BeginEntry(1, 1, logTime)
}

func (m *testMachine) requireKeyCount(expected int64) {
	m.t.Helper()
	if actual := m.GetStore().GetSizes().KeyCount; actual != expected {
		m.t.Fatalf("key count at log time %v is %d, expected %d", m.GetLogTime(), actual, expected)
	}
}

func (m *testMachine) decodeRange(request *pb.RangeRequest) *wire.RangeRequest {
	m.t.Helper()
	decoded := new(wire.RangeRequest)
	if err := decoded.Decode(marshalMessage(m.t, request)); err != nil {
		m.t.Fatal(err)
	}
	return decoded
}

func (m *testMachine) readRange(request *pb.RangeRequest, budget Budget) (*pb.RangeResponse, error) {
	m.t.Helper()
	data, err := m.NewQuery().ReadRange(&QueryOptions{Identity: m.caller, Budget: budget}, m.decodeRange(request))
	return decodeResponse[pb.RangeResponse](m.t, data), err
}

func (m *testMachine) restoreCopy() *testMachine {
	m.t.Helper()
	restored := newTestMachine(m.t)
	if err := restored.Restore(m.Capture().BuildImage()); err != nil {
		m.t.Fatal(err)
	}
	return restored
}

func buildPut(key string, leaseID int64) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: []byte("value of " + key), Lease: leaseID}
}

// buildTxn returns an unconditional transaction of the given requests.
func buildTxn(requests ...proto.Message) *pb.TxnRequest {
	txn := new(pb.TxnRequest)
	for _, request := range requests {
		operation := new(pb.RequestOp)
		switch request := request.(type) {
		case *pb.RangeRequest:
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: request}
		case *pb.PutRequest:
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: request}
		case *pb.DeleteRangeRequest:
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}
		case *pb.TxnRequest:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: request}
		}
		txn.Success = append(txn.Success, operation)
	}
	return txn
}

func (m *testMachine) readTimeToLive(identity auth.Identity, id int64) (*pb.LeaseTimeToLiveResponse, error) {
	m.t.Helper()
	data, err := m.NewQuery().ReadTimeToLive(&QueryOptions{Identity: identity, Budget: UnlimitedBudget}, id, true)
	return decodeResponse[pb.LeaseTimeToLiveResponse](m.t, data), err
}

func (m *testMachine) countAttachedKeys() (keyCount int64) {
	for target := range m.leases.TakeSnapshot().VisitLeases {
		keyCount += target.GetKeyCount()
	}
	return keyCount
}

func packCommands(commands [][]byte) *command.Unpacker {
	var packer command.Packer
	unpacker := new(command.Unpacker)
	for _, data := range commands {
		unpacker.Remaining = packer.AppendPacked(unpacker.Remaining, data)
	}
	return unpacker
}

func (m *testMachine) decodePackedCommands(commands [][]byte) {
	unpacker := packCommands(commands)
	for range commands {
		m.DecodePacked(unpacker)
	}
	m.PrefetchState()
}
