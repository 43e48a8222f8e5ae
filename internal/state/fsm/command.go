package fsm

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/auth"
	"quorate/internal/state/coord"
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
	KindPut              Kind = iota + 1 // etcdserverpb.PutRequest
	KindDelete                           // etcdserverpb.DeleteRangeRequest
	KindTxn                              // etcdserverpb.TxnRequest
	KindCompact                          // etcdserverpb.CompactionRequest
	KindLeaseGrant                       // etcdserverpb.LeaseGrantRequest, with a nonzero ID
	KindLeaseRevoke                      // etcdserverpb.LeaseRevokeRequest
	KindLeaseRenew                       // etcdserverpb.LeaseKeepAliveRequest
	KindAutoCompact                      // etcdserverpb.CompactionRequest, from the leader, without a caller
	KindAuthChange                       // auth.Change
	KindRaiseVersion                     // the cluster version as a varint, without a caller
	KindEstimatedWrite                   // KindPut or KindTxn (1 byte), the proposer's estimate of its Cost (varint), and its request
	KindRegisterSession                  // wire.Registration; the response is the session's ID as a varint, or 0 at a limit
	KindRefusal                          // wire.AppendStatus; it makes that error the outcome of a numbered write. Only repeatOutcome uses its caller
	KindExtendToken                      // the signed expiry of the caller's token and its new lifetime, in nanoseconds (8 bytes each)
	KindConditionalWrite                 // a condition, and the request of its put or delete
	KindNumberedWrite                    // instead of the caller and the request: a wire.WriteNumber and a command of another kind
	KindSetQuota                         // the limit in bytes (varint), and the prefix
	KindAcquire                          // coordinationpb.AcquireRequest. This kind and all later ones need Version5
	KindRelease                          // coordinationpb.ReleaseRequest
	KindProclaim                         // coordinationpb.ProclaimRequest
	KindTransfer                         // coordinationpb.TransferRequest
	KindBreak                            // coordinationpb.BreakRequest
	KindRaiseEpoch                       // coordinationpb.RaiseEpochRequest
	KindJoinLockCall                     // lockcallpb.JoinRequest
	KindLeaveLockCalls                   // lockcallpb.LeaveRequest, without a caller
	kindEnd
)

// AppendCommand appends the command that executes request on behalf of identity.
func AppendCommand(buffer []byte, kind Kind, identity auth.Identity, request []byte) []byte {
	buffer = protowire.AppendString(append(buffer, byte(kind)), identity.Name)
	if identity.Name != "" {
		buffer = binary.AppendUvarint(buffer, identity.CredentialVersion)
	}
	return append(buffer, request...)
}

// maxDecodedTxnBytes bounds the memory of the transactions that are decoded in advance.
const maxDecodedTxnBytes = 4 << 10

// command is a decoded command. Decoding depends on no state, so it can precede the earlier commands.
type command struct {
	// kind is that of the inner command of a KindNumberedWrite or of a valid KindEstimatedWrite or KindConditionalWrite.
	kind Kind
	// isMalformed means that the command has no kind or no valid caller.
	isMalformed bool
	// isTxnDecoded is false for a transaction that is large or invalid, or that depends on the cluster version.
	isTxnDecoded bool
	// The hints may have any value.
	keyHint                       uint8
	callerSlotHint, leaseSlotHint uint32
	encodedBytes                  int
	name                          []byte
	credentialVersion             uint64
	// number has a SessionID of 0 unless this is a KindNumberedWrite.
	number  wire.WriteNumber
	request []byte
	// requestErr is the result of decoding request into the field that kind selects.
	requestErr error
	leaseID    int64
	estimate   Cost
	condition  condition
	put        wire.PutRequest
	deletion   wire.DeleteRequest
	release    wire.ReleaseRequest
	// With acquire, put creates the contender, and acquiredKey backs its key.
	acquire     wire.AcquireRequest
	acquiredKey []byte
	// nameBuffer and keyBuffer back the fields of a packed command.
	nameBuffer, keyBuffer [maxPackedKeyBytes]byte
	txn                   wire.TxnRequest
}

func (c *command) getIdentity() auth.Identity {
	return auth.Identity{Name: string(c.name), CredentialVersion: c.credentialVersion}
}

// hasUnchargedWork reports whether c may take long without a Cost.
func (c *command) hasUnchargedWork() bool {
	return c.kind == KindAuthChange || c.kind == KindSetQuota || c.kind == KindCompact || (c.kind == KindDelete && len(c.deletion.End) > 0)
}

// decodeCommand replaces c, which then refers to data.
func (c *command) decodeCommand(data []byte) {
	c.decodeHeader(data)
	c.decodeRequest()
}

func requireKnownKind(value byte) Kind {
	if Kind(value) < KindPut || Kind(value) == KindNumberedWrite || Kind(value) >= kindEnd {
		// Clients do not choose the kind. Skipping the command would make this replica diverge.
		panic(unknownKindError(value))
	}
	return Kind(value)
}

type unknownKindError byte

func (e unknownKindError) Error() string {
	return fmt.Sprintf("apply command: kind %d is unknown; the log was written by a newer version", byte(e))
}

// decodeHeader sets all that does not come from c.request.
func (c *command) decodeHeader(data []byte) {
	scanner := wire.Scanner{Remaining: data}
	if c.number.SessionID = 0; len(data) > 0 && Kind(data[0]) == KindNumberedWrite {
		scanner.Remaining = data[1:]
		c.number = scanner.ReadWriteNumber()
	}
	if c.encodedBytes = len(scanner.Remaining); c.encodedBytes == 0 {
		c.kind, c.name, c.isMalformed = 0, nil, true
		return
	}
	c.kind = requireKnownKind(scanner.Remaining[0])
	scanner.Remaining = scanner.Remaining[1:]
	if c.name, c.credentialVersion = scanner.ReadBytes(), 0; len(c.name) > 0 {
		c.credentialVersion = scanner.ReadVarint()
	}
	c.request, c.isMalformed, c.estimate = scanner.Remaining, scanner.IsMalformed, MaxWriteCost
	if c.condition.kind = 0; c.kind == KindEstimatedWrite {
		c.kind, c.estimate, c.request = decodeEstimatedWrite(c.request)
	} else if c.kind == KindConditionalWrite {
		c.condition, c.request = cutCondition(c.request)
		c.kind = cmp.Or(c.condition.kind, c.kind)
	}
}

func (c *command) decodeRequest() {
	switch c.kind { //nolint:exhaustive // The other kinds are rare, and decode their request when they are applied.
	case KindLeaseRenew, KindLeaseRevoke:
		c.leaseID, c.requestErr = wire.DecodeInt(c.request, wire.LeaseIDField)
	case KindPut:
		c.requestErr = c.put.Decode(c.request)
	case KindDelete:
		c.requestErr = c.deletion.Decode(c.request)
	case KindAcquire:
		c.requestErr = decodeAcquire(&c.acquire, c.request)
		c.acquiredKey = coord.AppendKey(c.acquiredKey[:0], c.acquire.Name, c.acquire.Lease)
		c.put = wire.PutRequest{Key: c.acquiredKey, Value: c.acquire.Value, Lease: c.acquire.Lease}
	case KindRelease:
		c.requestErr = decodeRelease(&c.release, c.request)
	case KindTxn:
		c.isTxnDecoded = len(c.request) <= maxDecodedTxnBytes && c.txn.Decode(c.request) == nil && !c.txn.IsIrregular
	}
}
