package fsm

import (
	"bytes"
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/wire"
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
		read.Revision == 0 && !read.HasRevisionFilters() && !read.IsKeysOnly && !read.IsCountOnly && read.Selection == wire.SelectAllKeys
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

// applyConditionalWrite is applyTxn for the transaction that c stands for.
func (m *Machine) applyConditionalWrite(c *command) error {
	e := &m.executor
	key, _ := c.peekRequest()
	switch {
	case c.requestErr != nil:
		return c.requestErr
	case !e.access.CanRead(key, nil), c.kind == KindPut && !e.isPutPermitted(&c.put), c.kind == KindDelete && !e.isDeletePermitted(&c.deletion):
		return rpctypes.ErrGRPCPermissionDenied
	}
	if c.kind == KindPut && m.locks.HasAcquired() {
		if holder := m.findUnguardedHolder(&c.put); holder != nil {
			m.createGuard(holder)
		}
	}
	e.transaction = m.store.Begin()
	selectedKind, err := e.planConditionalWrite(c, key)
	if e.endPlanning(); err == nil && selectedKind != 0 {
		e.executeConditionalWrite(c, key, selectedKind)
	}
	e.appendHeader(m.commitWrite(e.transaction))
	return err
}

// planConditionalWrite returns the kind of the operation that the condition selects, or 0 for none.
func (e *executor) planConditionalWrite(c *command, key []byte) (wire.OperationKind, error) {
	compare := wire.Compare{Target: pb.Compare_CompareTarget(c.condition.target), Result: pb.Compare_CompareResult(c.condition.result), Number: c.condition.number}
	if c.kind == KindPut && c.condition.readsOnFailure {
		e.adoptContender(&compare, &c.put)
	}
	current, _ := e.transaction.Get(key)
	switch isSuccess := e.chargeCost(keyCompareCost) && matchesCompare(&compare, &current); {
	case isSuccess && c.kind == KindPut:
		return wire.OperationPut, e.preparePut(&c.put)
	case isSuccess && e.chargeCost(operationCost):
		return wire.OperationDelete, nil
	case c.condition.readsOnFailure && e.chargeCost(operationCost):
		return wire.OperationRange, nil
	}
	return 0, e.err
}

func (e *executor) executeConditionalWrite(c *command, key []byte, kind wire.OperationKind) {
	if e.operationCount++; e.isResponding {
		e.response = wire.AppendBool(e.response, wire.TxnSucceededField, kind != wire.OperationRange)
	}
	listOffset := e.beginMessage(wire.TxnResponsesField)
	responseOffset := e.beginMessage(byte(kind))
	switch {
	case kind == wire.OperationPut:
		e.executePut(&c.put)
	case kind == wire.OperationDelete:
		e.executeDelete(&c.deletion)
	case e.isResponding:
		e.scanOrDefer(kind, &wire.RangeRequest{Key: key})
	}
	if e.isResponding {
		e.response = wire.AppendHeader(e.response, wire.Header{Revision: e.transaction.GetRevision()})
	}
	e.endMessage(responseOffset)
	e.endMessage(listOffset)
}
