package command

import (
	"bytes"
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/wire"
)

// Condition turns a put or delete of one key into a transaction that first compares a number of that key. Most
// transactions have this form, which holds the key once and is quick to decode (journal/apply-time.md). The layout is
//
//	kind (1 byte) | target (1 byte) | result (1 byte) | readsOnFailure (1 byte) | number (varint)
type Condition struct {
	// Kind is KindPut or KindDelete, or 0 for no condition.
	Kind           Kind
	Target, Result byte
	// ReadsOnFailure means that the failure branch is a range of the key without options. Otherwise it is empty.
	ReadsOnFailure bool
	Number         int64
}

const conditionHeaderBytes = 4

// SplitConditionalWrite returns the condition of request and its operation's part of message, or no condition.
func SplitConditionalWrite(request *wire.TxnRequest, message []byte) (_ Condition, operation []byte) {
	if request.IsIrregular || request.HasRangeOrIgnoredValue || len(request.Compares) != 1 || len(request.Success) != 1 || len(request.Failure) > 1 {
		return Condition{}, nil
	}
	compare, success := &request.Compares[0], &request.Success[0]
	split := Condition{Target: byte(compare.Target), Result: byte(compare.Result), ReadsOnFailure: len(request.Failure) == 1, Number: compare.Number}
	switch {
	case compare.Target == pb.Compare_VALUE || uint32(compare.Target)|uint32(compare.Result) > 0xff:
	case split.ReadsOnFailure && !IsPlainRead(&request.Failure[0], compare.Key):
	case success.Kind == wire.OperationPut && bytes.Equal(success.Put.Key, compare.Key):
		split.Kind = KindPut
	case success.Kind == wire.OperationDelete && bytes.Equal(success.Delete.Key, compare.Key):
		split.Kind = KindDelete
	}
	return split, wire.FindFirstSuccess(message)
}

// IsPlainRead reports whether operation reads key without options. It ignores those that have
// no effect on one key in a write.
func IsPlainRead(operation *wire.Operation, key []byte) bool {
	read := &operation.Range
	return operation.Kind == wire.OperationRange && bytes.Equal(read.Key, key) &&
		read.Revision == 0 && !read.HasRevisionFilters() && !read.IsKeysOnly && !read.IsCountOnly && read.Selection == wire.SelectAllKeys
}

// AppendCondition appends the encoding of c.
func AppendCondition(buffer []byte, c Condition) []byte {
	var readsOnFailure byte
	if c.ReadsOnFailure {
		readsOnFailure = 1
	}
	return binary.AppendUvarint(append(buffer, byte(c.Kind), c.Target, c.Result, readsOnFailure), uint64(c.Number))
}

// cutCondition returns no condition if data is malformed.
func cutCondition(data []byte) (_ Condition, operation []byte) {
	if len(data) <= conditionHeaderBytes || (Kind(data[0]) != KindPut && Kind(data[0]) != KindDelete) {
		return Condition{}, nil
	}
	number, size := binary.Uvarint(data[conditionHeaderBytes:])
	if size <= 0 {
		return Condition{}, nil
	}
	return Condition{Kind(data[0]), data[1], data[2], data[3] != 0, int64(number)}, data[conditionHeaderBytes+size:]
}
