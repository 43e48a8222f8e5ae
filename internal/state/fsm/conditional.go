package fsm

import (
	"bytes"
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/transport/wire"
)

// condition turns a put or delete of one key into a transaction that first compares a number of that key. Most
// transactions have this form, which holds the key once and is quick to decode (journal/apply-time.md). The layout is
//
//	kind (1 byte) | target (1 byte) | result (1 byte) | readsOnFailure (1 byte) | number (varint)
type condition struct {
	// kind is KindPut or KindDelete, or 0 for no condition.
	kind           Kind
	target, result byte
	// readsOnFailure means that the failure branch is a range of the key without options. Otherwise it is empty.
	readsOnFailure bool
	number         int64
}

const conditionHeaderBytes = 4

// splitConditionalWrite returns the condition of request and its operation's part of message, or no condition.
func splitConditionalWrite(request *wire.TxnRequest, message []byte) (_ condition, operation []byte) {
	if request.IsIrregular || request.HasRangeOrIgnoredValue || len(request.Compares) != 1 || len(request.Success) != 1 || len(request.Failure) > 1 {
		return condition{}, nil
	}
	compare, success := &request.Compares[0], &request.Success[0]
	split := condition{target: byte(compare.Target), result: byte(compare.Result), readsOnFailure: len(request.Failure) == 1, number: compare.Number}
	switch {
	case compare.Target == pb.Compare_VALUE || uint32(compare.Target)|uint32(compare.Result) > 0xff:
	case split.readsOnFailure && !isPlainRead(&request.Failure[0], compare.Key):
	case success.Kind == wire.OperationPut && bytes.Equal(success.Put.Key, compare.Key):
		split.kind = KindPut
	case success.Kind == wire.OperationDelete && bytes.Equal(success.Delete.Key, compare.Key):
		split.kind = KindDelete
	}
	return split, wire.FindFirstSuccess(message)
}

// isPlainRead ignores the options that have no effect on one key in a write.
func isPlainRead(operation *wire.Operation, key []byte) bool {
	read := &operation.Range
	return operation.Kind == wire.OperationRange && bytes.Equal(read.Key, key) &&
		read.Revision == 0 && !read.HasRevisionFilters() && !read.IsKeysOnly && !read.IsCountOnly
}

func appendCondition(buffer []byte, c condition) []byte {
	var readsOnFailure byte
	if c.readsOnFailure {
		readsOnFailure = 1
	}
	return binary.AppendUvarint(append(buffer, byte(c.kind), c.target, c.result, readsOnFailure), uint64(c.number))
}

// cutCondition returns no condition if data is malformed.
func cutCondition(data []byte) (_ condition, operation []byte) {
	if len(data) <= conditionHeaderBytes || (Kind(data[0]) != KindPut && Kind(data[0]) != KindDelete) {
		return condition{}, nil
	}
	number, size := binary.Uvarint(data[conditionHeaderBytes:])
	if size <= 0 {
		return condition{}, nil
	}
	return condition{Kind(data[0]), data[1], data[2], data[3] != 0, int64(number)}, data[conditionHeaderBytes+size:]
}

// conditionalTxn is the memory of the transaction that a conditional write stands for.
type conditionalTxn struct {
	request          wire.TxnRequest
	compares         [1]wire.Compare
	success, failure [1]wire.Operation
}

func (t *conditionalTxn) expandCommand(c *command) *wire.TxnRequest {
	key, _ := c.peekRequest()
	compare := &t.compares[0]
	compare.Key, compare.Number = key, c.condition.number
	compare.Target, compare.Result = pb.Compare_CompareTarget(c.condition.target), pb.Compare_CompareResult(c.condition.result)
	if c.kind == KindPut {
		t.success[0].Kind, t.success[0].Put = wire.OperationPut, c.put
	} else {
		t.success[0].Kind, t.success[0].Delete = wire.OperationDelete, c.deletion
	}
	t.request = wire.TxnRequest{Compares: t.compares[:], Success: t.success[:]}
	if c.condition.readsOnFailure {
		t.failure[0].Kind, t.failure[0].Range.Key, t.request.Failure = wire.OperationRange, key, t.failure[:]
	}
	return &t.request
}
