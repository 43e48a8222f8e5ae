// Package command defines the commands in the log, and encodes and decodes them. It depends on no state.
package command

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/auth"
	"quorate/internal/wire"
)

// Kind is the first byte of a command. It also versions the command: a changed
// layout or meaning gets a new Kind. The layout is
//
//	kind (1 byte) | name length (varint) | name | credential version (varint, only with a name) | request
//
// The name and credential version are the caller's auth.Identity.
type Kind byte

// The values are part of the log format. Each comment names the encoding of the request.
const (
	KindPut               Kind = iota + 1 // etcdserverpb.PutRequest
	KindDelete                            // etcdserverpb.DeleteRangeRequest
	KindTxn                               // etcdserverpb.TxnRequest
	KindCompact                           // etcdserverpb.CompactionRequest
	KindLeaseGrant                        // etcdserverpb.LeaseGrantRequest, with a nonzero ID
	KindLeaseRevoke                       // etcdserverpb.LeaseRevokeRequest
	KindLeaseRenew                        // etcdserverpb.LeaseKeepAliveRequest
	KindAutoCompact                       // etcdserverpb.CompactionRequest, from the leader, without a caller
	KindAuthChange                        // auth.Change
	KindRaiseVersion                      // the cluster version as a varint, without a caller
	KindEstimatedWrite                    // KindPut or KindTxn (1 byte), the proposer's estimate of its Cost (varint), and its request
	KindRegisterSession                   // wire.Registration; the response is the session's ID as a varint, or 0 at a limit
	KindRefusal                           // wire.AppendStatus; it makes that error the outcome of a numbered write. Only repeatOutcome uses its caller
	KindExtendToken                       // the signed expiry of the caller's token and its new lifetime, in nanoseconds (8 bytes each)
	KindConditionalWrite                  // a condition, and the request of its put or delete
	KindNumberedWrite                     // instead of the caller and the request: a wire.WriteNumber and a command of another kind
	KindSetQuota                          // the limit in bytes (varint), and the prefix
	KindAcquire                           // coordinationpb.AcquireRequest. From here on, kinds need cluster version 5
	KindRelease                           // coordinationpb.ReleaseRequest
	KindProclaim                          // coordinationpb.ProclaimRequest
	KindTransfer                          // coordinationpb.TransferRequest
	KindBreak                             // coordinationpb.BreakRequest
	KindRaiseEpoch                        // coordinationpb.RaiseEpochRequest
	KindJoinLockCall                      // lockcallpb.JoinRequest
	KindLeaveLockCalls                    // lockcallpb.LeaveRequest, without a caller
	KindAcquireAll                        // coordinationpb.AcquireAllRequest
	KindAcquireAny                        // coordinationpb.AcquireAnyRequest
	KindSubmit                            // coordinationpb.SubmitRequest
	KindClaim                             // coordinationpb.ClaimRequest
	KindComplete                          // coordinationpb.CompleteRequest
	KindArrive                            // coordinationpb.ArriveRequest
	KindAdd                               // coordinationpb.AddRequest
	KindUpdateBinding                     // bindingpb.UpdateBindingRequest
	KindOpenClientSession                 // the hashed secret (8 bytes) and its salt (4 or 0); the response is a writesessionpb.OpenWriteSessionResponse
	KindSetMemoryLimits                   // fsm.MemoryLimits, from the leader, without a caller. It needs cluster version 6
	KindReportOverload                    // empty, from a replica, without a caller. It needs cluster version 6
	kindEnd
)

// Append appends the command that executes request on behalf of identity.
func Append(buffer []byte, kind Kind, identity auth.Identity, request []byte) []byte {
	buffer = protowire.AppendString(append(buffer, byte(kind)), identity.Name)
	if identity.Name != "" {
		buffer = binary.AppendUvarint(buffer, identity.CredentialVersion)
	}
	return append(buffer, request...)
}

func requireKnownKind(value byte) Kind {
	if Kind(value) < KindPut || Kind(value) == KindNumberedWrite || Kind(value) >= kindEnd {
		// Clients do not choose the kind. Skipping the command would make this replica diverge.
		panic(UnknownKindError(value))
	}
	return Kind(value)
}

// UnknownKindError is the value of the panic for a command of a newer release.
type UnknownKindError byte

func (e UnknownKindError) Error() string {
	return fmt.Sprintf("apply command: kind %d is unknown; the log was written by a newer version", byte(e))
}

// AppendWriteNumber starts a KindNumberedWrite. The caller then appends the command that it executes.
func AppendWriteNumber(buffer []byte, number wire.WriteNumber) []byte {
	return wire.AppendWriteNumber(append(buffer, byte(KindNumberedWrite)), number)
}

// PeekSessionID returns the session of a command that starts with prefix, or 0 if it is not numbered.
func PeekSessionID(prefix []byte) (id uint64) {
	if len(prefix) > 0 && Kind(prefix[0]) == KindNumberedWrite {
		id, _ = binary.Uvarint(prefix[1:])
	}
	return id
}

// MaxEstimate is the highest estimate of a KindEstimatedWrite, in units of fsm.Cost.
const MaxEstimate = 1 << 16

// EncodeEstimatedWrite returns the request of a KindEstimatedWrite.
func EncodeEstimatedWrite(kind Kind, estimate int64, request []byte) []byte {
	return slices.Concat(binary.AppendUvarint([]byte{byte(kind)}, uint64(estimate)), request)
}

// decodeEstimatedWrite returns a KindPut or KindTxn, or KindEstimatedWrite if data is malformed.
func decodeEstimatedWrite(data []byte) (kind Kind, estimate int64, request []byte) {
	if len(data) == 0 || (Kind(data[0]) != KindPut && Kind(data[0]) != KindTxn) {
		return KindEstimatedWrite, 0, nil
	}
	value, size := binary.Uvarint(data[1:])
	if size <= 0 || value > uint64(MaxEstimate) {
		return KindEstimatedWrite, 0, nil
	}
	return Kind(data[0]), int64(value), data[1+size:]
}
