// Package codec encodes etcd requests and decodes etcd responses for the load
// generator, without allocation. It shares no code with the server's codecs, so
// that an encoding mistake in the server cannot cancel out in the checks.
package codec

import "google.golang.org/protobuf/encoding/protowire"

// Range selects keys by etcd's convention: an empty End selects Key alone.
type Range struct {
	Key, End []byte
}

// NewPrefixRange returns the range of keys that start with prefix, whose last byte must be below 0xff.
func NewPrefixRange(prefix string) Range {
	end := []byte(prefix)
	end[len(end)-1]++
	return Range{Key: []byte(prefix), End: end}
}

// Branch is the field of a TxnRequest that holds an operation.
type Branch protowire.Number

// The branches of a transaction.
const (
	Then Branch = 2
	Else Branch = 3
)

// Values of Compare.target. The operand's field number is the target plus compareOperandOffset.
const (
	compareCreateRevision = 1
	compareModRevision    = 2
	compareValue          = 3
	compareOperandOffset  = 4
)

// AppendRange appends a RangeRequest, or the identically encoded DeleteRangeRequest.
func AppendRange(buffer []byte, keys Range) []byte {
	buffer = appendBytes(buffer, 1, keys.Key)
	if len(keys.End) > 0 {
		buffer = appendBytes(buffer, 2, keys.End)
	}
	return buffer
}

// AppendCount appends a RangeRequest with count_only.
func AppendCount(buffer []byte, keys Range) []byte {
	return appendInteger(AppendRange(buffer, keys), 9, 1)
}

// AppendPage appends a RangeRequest for at most limit keys.
func AppendPage(buffer []byte, keys Range, limit int) []byte {
	return appendInteger(AppendRange(buffer, keys), 3, int64(limit))
}

// AppendPut appends a PutRequest.
func AppendPut(buffer, key, value []byte, leaseID int64) []byte {
	buffer = appendBytes(appendBytes(buffer, 1, key), 2, value)
	if leaseID != 0 {
		buffer = appendInteger(buffer, 3, leaseID)
	}
	return buffer
}

// AppendIfCreateRevision appends the condition create_revision(key) == revision to a TxnRequest.
func AppendIfCreateRevision(buffer, key []byte, revision int64) []byte {
	return appendRevisionCompare(buffer, compareCreateRevision, key, revision)
}

// AppendIfModRevision appends the condition mod_revision(key) == revision to a TxnRequest.
func AppendIfModRevision(buffer, key []byte, revision int64) []byte {
	return appendRevisionCompare(buffer, compareModRevision, key, revision)
}

// AppendIfValue appends the condition value(key) == value to a TxnRequest.
func AppendIfValue(buffer, key, value []byte) []byte {
	buffer, start := beginCompare(buffer, compareValue, key)
	return endMessage(appendBytes(buffer, compareValue+compareOperandOffset, value), start)
}

// AppendTxnRange appends a range operation to a TxnRequest.
func AppendTxnRange(buffer []byte, branch Branch, keys Range) []byte {
	buffer, outer := beginMessage(buffer, protowire.Number(branch))
	buffer, inner := beginMessage(buffer, 1)
	return endMessage(endMessage(AppendRange(buffer, keys), inner), outer)
}

// AppendTxnPut appends a put operation to a TxnRequest.
func AppendTxnPut(buffer []byte, branch Branch, key, value []byte, leaseID int64) []byte {
	buffer, outer := beginMessage(buffer, protowire.Number(branch))
	buffer, inner := beginMessage(buffer, 2)
	return endMessage(endMessage(AppendPut(buffer, key, value, leaseID), inner), outer)
}

// AppendTxnDelete appends the deletion of key to a TxnRequest.
func AppendTxnDelete(buffer []byte, branch Branch, key []byte) []byte {
	return AppendTxnDeleteRange(buffer, branch, Range{Key: key})
}

// AppendTxnDeleteRange appends the deletion of keys to a TxnRequest.
func AppendTxnDeleteRange(buffer []byte, branch Branch, keys Range) []byte {
	buffer, outer := beginMessage(buffer, protowire.Number(branch))
	buffer, inner := beginMessage(buffer, 3)
	return endMessage(endMessage(AppendRange(buffer, keys), inner), outer)
}

// AppendWatchCreate appends a WatchRequest that creates the watch watchID.
func AppendWatchCreate(buffer []byte, keys Range, startRevision, watchID int64) []byte {
	buffer, start := beginMessage(buffer, 1)
	buffer = appendInteger(AppendRange(buffer, keys), 3, startRevision)
	return endMessage(appendInteger(buffer, 7, watchID), start)
}

// AppendWatchCancel appends a WatchRequest that cancels the watch watchID.
func AppendWatchCancel(buffer []byte, watchID int64) []byte {
	buffer, start := beginMessage(buffer, 2)
	return endMessage(appendInteger(buffer, 1, watchID), start)
}

// AppendLeaseGrant appends a LeaseGrantRequest that lets the server choose the ID.
func AppendLeaseGrant(buffer []byte, ttlSeconds int64) []byte {
	return appendInteger(buffer, 1, ttlSeconds)
}

// AppendLeaseID appends a LeaseKeepAliveRequest, or the identically encoded LeaseRevokeRequest.
func AppendLeaseID(buffer []byte, leaseID int64) []byte {
	return appendInteger(buffer, 1, leaseID)
}

// AppendLock appends a LockRequest.
func AppendLock(buffer, name []byte, leaseID int64) []byte {
	return appendInteger(appendBytes(buffer, 1, name), 2, leaseID)
}

// AppendUnlock appends an UnlockRequest.
func AppendUnlock(buffer, key []byte) []byte {
	return appendBytes(buffer, 1, key)
}

func appendRevisionCompare(buffer []byte, target protowire.Number, key []byte, revision int64) []byte {
	buffer, start := beginCompare(buffer, target, key)
	return endMessage(appendInteger(buffer, target+compareOperandOffset, revision), start)
}

func beginCompare(buffer []byte, target protowire.Number, key []byte) ([]byte, int) {
	buffer, start := beginMessage(buffer, 1)
	return appendBytes(appendInteger(buffer, 2, int64(target)), 3, key), start
}

func appendBytes(buffer []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, field, protowire.BytesType), value)
}

func appendInteger(buffer []byte, field protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), uint64(value))
}

// beginMessage opens a nested message with a one-byte length and returns the offset of its content.
func beginMessage(buffer []byte, field protowire.Number) ([]byte, int) {
	buffer = append(protowire.AppendTag(buffer, field, protowire.BytesType), 0)
	return buffer, len(buffer)
}

// endMessage stores the length of the content at start, and moves the content if the length needs more bytes.
func endMessage(buffer []byte, start int) []byte {
	length := len(buffer) - start
	if extraBytes := protowire.SizeVarint(uint64(length)) - 1; extraBytes > 0 {
		buffer = append(buffer, make([]byte, extraBytes)...)
		copy(buffer[start+extraBytes:], buffer[start:start+length])
	}
	protowire.AppendVarint(buffer[:start-1], uint64(length))
	return buffer
}
