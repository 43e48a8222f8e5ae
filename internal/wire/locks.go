package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
)

// Unary methods of a replica that etcd lacks. A proxy forwards them with the caller's credentials.
const (
	// RenewTokenMethod takes an empty request and counts as a use of the call's auth token. It returns
	// a google.protobuf.Duration: the token's remaining lifetime, or zero if the call depends on no token.
	RenewTokenMethod = "/quorate.v1.Auth/RenewToken"
	// IssueRenewalTokenMethod takes an empty request. It returns a google.protobuf.StringValue: a token of the
	// caller that does not expire and is valid only for batched renewals, or "" while auth is disabled.
	IssueRenewalTokenMethod = "/quorate.v1.Auth/IssueRenewalToken"
	// ListLeasedKeysMethod takes a RangeRequest with key and range_end. It returns a RangeResponse with those
	// keys that have a lease or are contenders, in no particular order, and with RemainingTTLField for each of their leases.
	ListLeasedKeysMethod = "/quorate.v1.Locks/ListLeasedKeys"
	// BreakLockMethod takes a LeaderKey with a lock's name and its holder's token. It deletes the holder's key, logs that,
	// and returns the key in a LeaderResponse, which is empty if the lock is not held with that token.
	BreakLockMethod = "/quorate.v1.Locks/Break"
	// WithdrawKeyMethod takes a KeyValue with a key, the revision of a put, and as the value that put's receipt or the secret of its kv.CreatorID.
	// It needs no credentials, and deletes the key unless it has been written since. The revision 0 stands for its create revision.
	WithdrawKeyMethod = "/quorate.v1.Locks/Withdraw"
)

// ContenderField holds a coordinationpb.Contender with the key, token, form and share of a listed key that is not
// the contender of a plain lock.
const ContenderField = 14

// RemainingTTLField holds a lease's ID and remaining seconds, encoded like a LeaseGrantRequest.
const RemainingTTLField = 15

// DecodeRemainingTTLs returns the seconds in each RemainingTTLField of message, by lease ID.
func DecodeRemainingTTLs(message []byte) (map[int64]int64, error) {
	remainingSeconds, reader := map[int64]int64{}, NewReader(message)
	for reader.Next() {
		if reader.Tag == RemainingTTLField<<3|BytesType {
			id, seconds, err := DecodeGrant(reader.Bytes)
			if err != nil {
				return nil, err
			}
			remainingSeconds[id] = seconds
		}
	}
	return remainingSeconds, reader.GetError()
}

// AwaitOutcomeMetadataKey marks a write that must not time out once it may have been proposed, because its caller has to undo it.
const AwaitOutcomeMetadataKey = "quorate-await-outcome"

// KeySelectionField extends a RangeRequest for the prefix NAME/ with a KeySelection. Other servers ignore it.
const KeySelectionField = 20817

// KeySelection restricts a range to the contenders of a lock.
type KeySelection uint8

// The values of KeySelectionField.
const (
	SelectAllKeys KeySelection = iota
	SelectContenders
	// SelectContenderKeys omits the values. Unlike keys_only, it keeps the leases.
	SelectContenderKeys
)

// ReceiptField is a bool in the PutRequest of a lock's contender. While auth is enabled, the PutResponse
// then has the receipt for WithdrawKeyMethod in a field of the same number.
const ReceiptField = 20818

// ContenderStatusField extends a KeyValue with a kv.ContenderStatus other than kv.ContenderByLease.
// Only a range with a KeySelection and ListLeasedKeysMethod return it, and the kv.ContenderState as in a watch event.
const ContenderStatusField = 20819

// DecodeContenderStatus returns the ContenderStatusField among the fields of a KeyValue.
func DecodeContenderStatus(fields []byte) kv.ContenderStatus {
	return kv.ContenderStatus(findVarint(fields, ContenderStatusField))
}

// CreatorIDField extends the PutRequest of a contender with a kv.CreatorID. A range with a KeySelection returns it in a KeyValue
// only if the RangeRequest has the same ID in this field, so that a reader cannot search offline for the secret of an ID.
// A range with kv.RecordedCreatorID and no KeySelection returns that for each key with any ID, such as a queue's item.
const CreatorIDField = 20840

// RequireWritePermissionField is a bool in a RangeRequest, which then also needs the permission to write its range,
// and returns the kv.ContenderState of its keys.
// A transaction, an earlier release and other servers ignore it.
const RequireWritePermissionField = 20841

// DecodeCreatorID returns the CreatorIDField among the fields of a KeyValue.
func DecodeCreatorID(fields []byte) kv.CreatorID {
	return kv.CreatorID(findVarint(fields, CreatorIDField))
}

func findVarint(fields []byte, fieldNumber uint64) uint64 {
	for reader := NewReader(fields); reader.Next(); {
		if reader.Tag == fieldNumber<<3|VarintType {
			return reader.Varint
		}
	}
	return 0
}

// AppendExtension appends a varint field with a number of any size, unless value is 0.
func AppendExtension(buffer []byte, fieldNumber protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, fieldNumber, protowire.VarintType), value)
}
