package fsm

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
	"quorate/internal/wire/bindingpb"
	"quorate/internal/wire/lockcallpb"
)

// coordinationCost is the estimate for a command of the Coordination service, with the grant that it may cause.
const coordinationCost = 2 * (operationCost + contenderCost)

var errWrongSetID = status.Error(codes.InvalidArgument, "quorate: the request has names, and the set_id of other names")

// PrepareCoordination is PreparePut for the request of a kind from KindAcquire to KindJoinLockCall.
func (m *Machine) PrepareCoordination(kind command.Kind, message []byte) (Write, error) {
	if m.GetVersion() < VersionCoordination {
		return Write{}, ErrUpgradeNotFinalized
	}
	if isPrimitiveKind(kind) {
		return m.preparePrimitive(kind, message)
	}
	write := Write{Kind: kind, Request: message, Cost: coordinationCost}
	var err error
	switch kind { //nolint:exhaustive // decodeCoordination decodes the other kinds.
	case command.KindAcquire:
		err = command.DecodeAcquire(new(wire.AcquireRequest), message)
	case command.KindRelease:
		var request wire.ReleaseRequest
		err = command.DecodeRelease(&request, message)
		write.Cost += m.estimateKeyCopy(request.Key)
	case command.KindAcquireAll:
		// Apply must not check this, because release 0.5 has logged such requests.
		if err := wire.CheckFieldCount(message); err != nil {
			return write, err
		}
		request, shares, err := command.DecodeAcquireAll(message)
		// Each member stores the value.
		write.Cost = Cost(len(shares)) * (coordinationCost + Cost(len(request.GetValue())/copiedBytesPerCost))
		return write, err
	case command.KindAcquireAny:
		write, err = prepareAcquireAny(message)
		// A request by set_id lacks the names, which are in the keys of the waiter and the holder, and in a value.
		write.Cost += 3 * m.copySizes.maxKeyBytes.Load() / copiedBytesPerCost
	case command.KindJoinLockCall:
		return m.prepareJoin(message)
	default:
		var request proto.Message
		request, err = decodeCoordination(kind, message)
		switch request := request.(type) {
		case *coordinationpb.TransferRequest:
			write.Cost += m.estimateKeyCopy(request.Key)
		case *coordinationpb.BreakRequest:
			write.Cost += m.estimateNameCopy(request.Name)
		}
	}
	return write, err
}

// prepareAcquireAny adds the set's ID to a request with names, so that apply need not read them if it has the set.
func prepareAcquireAny(message []byte) (Write, error) {
	write := Write{Kind: command.KindAcquireAny, Request: message, Cost: 2 * coordinationCost}
	var request wire.AcquireAnyRequest
	if err := command.DecodeAcquireAny(&request, message); err != nil || request.NameCount == 0 {
		return write, err
	}
	names, err := command.ListSetNames(&request)
	if err != nil {
		return write, err
	}
	names, id := coord.SortNames(names)
	if len(request.SetID) > 0 && coord.SetID(request.SetID) != id {
		return write, errWrongSetID
	}
	write.Request = wire.AppendBytes(slices.Clip(message), wire.SetIDField, id[:])
	write.Cost += getSetCost(len(names))
	return write, nil
}

// decodeCoordination returns the valid request of a command of kind, which is too rare for a codec in package wire.
func decodeCoordination(kind command.Kind, message []byte) (proto.Message, error) {
	var request proto.Message
	switch kind { //nolint:exhaustive // The other kinds have no generated message.
	case command.KindProclaim:
		request = new(coordinationpb.ProclaimRequest)
	case command.KindTransfer:
		request = new(coordinationpb.TransferRequest)
	case command.KindBreak:
		request = new(coordinationpb.BreakRequest)
	case command.KindRaiseEpoch:
		request = new(coordinationpb.RaiseEpochRequest)
	case command.KindJoinLockCall:
		request = new(lockcallpb.JoinRequest)
	case command.KindUpdateBinding:
		request = new(bindingpb.UpdateBindingRequest)
	default:
		panic(command.UnknownKindError(kind))
	}
	if proto.Unmarshal(message, request) != nil {
		return nil, wire.ErrMalformed
	}
	if field := findMissingField(request); field != "" {
		return nil, command.NewMissingFieldError(field)
	}
	return request, nil
}

// findMissingField returns the name of a required field that request lacks, or "".
func findMissingField(request proto.Message) string {
	if named, hasField := request.(interface{ GetName() []byte }); hasField && len(named.GetName()) == 0 {
		return "name"
	}
	if keyed, hasField := request.(interface{ GetKey() []byte }); hasField && len(keyed.GetKey()) == 0 {
		return "key"
	}
	if leased, hasField := request.(interface{ GetLease() int64 }); hasField && leased.GetLease() == 0 {
		return "lease"
	}
	if fenced, hasField := request.(interface{ GetToken() int64 }); hasField && fenced.GetToken() <= 0 {
		return "token"
	}
	if transfer, isTransfer := request.(*coordinationpb.TransferRequest); isTransfer && transfer.NewLease == 0 {
		return "new_lease"
	}
	return ""
}
