package command

import (
	"cmp"

	"quorate/internal/state/auth"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// MaxDecodedTxnBytes bounds the memory of the transactions that are decoded in advance.
const MaxDecodedTxnBytes = 4 << 10

// Decoded is a decoded command. Decoding depends on no state, so it can precede the earlier commands.
type Decoded struct {
	// Kind is that of the inner command of a KindNumberedWrite or of a valid KindEstimatedWrite or KindConditionalWrite.
	Kind Kind
	// IsMalformed means that the command has no kind or no valid caller.
	IsMalformed bool
	// IsTxnDecoded is false for a transaction that is large or invalid, or that depends on the cluster version.
	IsTxnDecoded bool
	// The hints belong to the state machine, and may have any value.
	KeyHint                       uint8
	CallerSlotHint, LeaseSlotHint uint32
	EncodedBytes                  int
	Name                          []byte
	CredentialVersion             uint64
	// Number has a SessionID of 0 unless this is a KindNumberedWrite.
	Number  wire.WriteNumber
	Request []byte
	// RequestErr is the result of decoding Request into the field that Kind selects.
	RequestErr error
	LeaseID    int64
	Estimate   int64
	Condition  Condition
	Put        wire.PutRequest
	Deletion   wire.DeleteRequest
	Release    wire.ReleaseRequest
	// With Acquire, Put creates the contender, and acquiredKey backs its key.
	Acquire     wire.AcquireRequest
	acquiredKey []byte
	// nameBuffer and keyBuffer back the fields of a packed command.
	nameBuffer, keyBuffer [MaxPackedKeyBytes]byte
	Txn                   wire.TxnRequest
}

// GetIdentity returns the caller.
func (c *Decoded) GetIdentity() auth.Identity {
	return auth.Identity{Name: string(c.Name), CredentialVersion: c.CredentialVersion}
}

// ReleaseMemory drops the references of c to a large entry, which it would retain until it is used again.
// An Unpacker may still refer to its buffers.
func (c *Decoded) ReleaseMemory() {
	if c.EncodedBytes > MaxDecodedTxnBytes {
		c.clearReferences()
	}
}

func (c *Decoded) clearReferences() {
	*c = Decoded{Txn: c.Txn, nameBuffer: c.nameBuffer, keyBuffer: c.keyBuffer}
}

// Decode replaces c, which then refers to data.
func (c *Decoded) Decode(data []byte) {
	c.decodeHeader(data)
	c.decodeRequest()
}

// decodeHeader sets all that does not come from c.Request.
func (c *Decoded) decodeHeader(data []byte) {
	scanner := wire.Scanner{Remaining: data}
	if c.Number.SessionID = 0; len(data) > 0 && Kind(data[0]) == KindNumberedWrite {
		scanner.Remaining = data[1:]
		c.Number = scanner.ReadWriteNumber()
	}
	if c.EncodedBytes = len(scanner.Remaining); c.EncodedBytes == 0 {
		c.Kind, c.Name, c.IsMalformed = 0, nil, true
		return
	}
	c.Kind = requireKnownKind(scanner.Remaining[0])
	scanner.Remaining = scanner.Remaining[1:]
	if c.Name, c.CredentialVersion = scanner.ReadBytes(), 0; len(c.Name) > 0 {
		c.CredentialVersion = scanner.ReadVarint()
	}
	c.Request, c.IsMalformed, c.Estimate = scanner.Remaining, scanner.IsMalformed, MaxEstimate
	if c.Condition.Kind = 0; c.Kind == KindEstimatedWrite {
		c.Kind, c.Estimate, c.Request = decodeEstimatedWrite(c.Request)
	} else if c.Kind == KindConditionalWrite {
		c.Condition, c.Request = cutCondition(c.Request)
		c.Kind = cmp.Or(c.Condition.Kind, c.Kind)
	}
}

func (c *Decoded) decodeRequest() {
	switch c.Kind { //nolint:exhaustive // The other kinds are rare, and decode their request when they are applied.
	case KindLeaseRenew, KindLeaseRevoke:
		c.LeaseID, c.RequestErr = wire.DecodeInt(c.Request, wire.LeaseIDField)
	case KindPut:
		c.RequestErr = c.Put.Decode(c.Request)
	case KindDelete:
		c.RequestErr = c.Deletion.Decode(c.Request)
	case KindAcquire:
		c.RequestErr = DecodeAcquire(&c.Acquire, c.Request)
		c.acquiredKey = coord.AppendKey(c.acquiredKey[:0], c.Acquire.Name, c.Acquire.Lease)
		c.Put = wire.PutRequest{Key: c.acquiredKey, Value: c.Acquire.Value, Lease: c.Acquire.Lease}
	case KindRelease:
		c.RequestErr = DecodeRelease(&c.Release, c.Request)
	case KindTxn:
		c.IsTxnDecoded = len(c.Request) <= MaxDecodedTxnBytes && c.Txn.Decode(c.Request) == nil && !c.Txn.IsIrregular
	}
}
