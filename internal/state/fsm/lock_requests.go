package fsm

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/wire"
	"quorate/internal/wire/lockcallpb"
)

// coordinationCost is the estimate for a command of the Coordination service, with the grant that it may cause.
const coordinationCost = 2 * (operationCost + contenderCost)

// PrepareCoordination is PreparePut for the request of a kind from KindAcquire to KindJoinLockCall.
func (m *Machine) PrepareCoordination(kind Kind, message []byte) (Write, error) {
	if m.GetVersion() < Version5 {
		return Write{}, ErrUpgradeNotFinalized
	}
	var err error
	switch kind { //nolint:exhaustive // decodeCoordination decodes the other kinds.
	case KindAcquire:
		err = decodeAcquire(new(wire.AcquireRequest), message)
	case KindRelease:
		err = decodeRelease(new(wire.ReleaseRequest), message)
	default:
		_, err = decodeCoordination(kind, message)
	}
	return Write{Kind: kind, Request: message, Cost: coordinationCost}, err
}

func newMissingFieldError(field string) error {
	return status.Errorf(codes.InvalidArgument, "quorate: the request has no %s", field)
}

func decodeAcquire(request *wire.AcquireRequest, message []byte) error {
	switch err := request.Decode(message); {
	case err != nil:
		return err
	case len(request.Name) == 0:
		return newMissingFieldError("name")
	case request.Lease == 0:
		return newMissingFieldError("lease")
	}
	return nil
}

func decodeRelease(request *wire.ReleaseRequest, message []byte) error {
	switch err := request.Decode(message); {
	case err != nil:
		return err
	case len(request.Key) == 0:
		return newMissingFieldError("key")
	case request.Lease == 0:
		return newMissingFieldError("lease")
	case request.Token <= 0:
		return newMissingFieldError("token")
	}
	return nil
}

// decodeCoordination returns the valid request of a command of kind, which is too rare for a codec in package wire.
func decodeCoordination(kind Kind, message []byte) (proto.Message, error) {
	var request proto.Message
	switch kind { //nolint:exhaustive // The other kinds have no generated message.
	case KindProclaim:
		request = new(coordinationpb.ProclaimRequest)
	case KindTransfer:
		request = new(coordinationpb.TransferRequest)
	case KindBreak:
		request = new(coordinationpb.BreakRequest)
	case KindRaiseEpoch:
		request = new(coordinationpb.RaiseEpochRequest)
	case KindJoinLockCall:
		request = new(lockcallpb.JoinRequest)
	default:
		panic(unknownKindError(kind))
	}
	if proto.Unmarshal(message, request) != nil {
		return nil, wire.ErrMalformed
	}
	if field := findMissingField(request); field != "" {
		return nil, newMissingFieldError(field)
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
