package fsm

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// applyConditionalWrite is applyTxn for the transaction that c stands for.
func (m *Machine) applyConditionalWrite(c *command.Decoded) error {
	e := &m.executor
	key, _ := peekRequest(c)
	switch {
	case c.RequestErr != nil:
		return c.RequestErr
	case !e.access.CanRead(key, nil), c.Kind == command.KindPut && !e.isPutPermitted(&c.Put), c.Kind == command.KindDelete && !e.isDeletePermitted(&c.Deletion):
		return rpctypes.ErrGRPCPermissionDenied
	}
	if c.Kind == command.KindPut && m.locks.HasAcquired() {
		if holder := m.findUnguardedHolder(&c.Put); holder != nil {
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
func (e *executor) planConditionalWrite(c *command.Decoded, key []byte) (wire.OperationKind, error) {
	compare := wire.Compare{Target: pb.Compare_CompareTarget(c.Condition.Target), Result: pb.Compare_CompareResult(c.Condition.Result), Number: c.Condition.Number}
	if c.Kind == command.KindPut && c.Condition.ReadsOnFailure {
		if err := e.adoptContender(&compare, &c.Put); err != nil {
			return 0, err
		}
	}
	current, _ := e.transaction.Get(key)
	switch isSuccess := e.chargeCost(keyCompareCost) && matchesCompare(&compare, &current); {
	case isSuccess && c.Kind == command.KindPut:
		return wire.OperationPut, e.preparePut(&c.Put)
	case isSuccess && e.chargeCost(operationCost):
		return wire.OperationDelete, nil
	case c.Condition.ReadsOnFailure && e.chargeCost(operationCost):
		return wire.OperationRange, nil
	}
	return 0, e.err
}

func (e *executor) executeConditionalWrite(c *command.Decoded, key []byte, kind wire.OperationKind) {
	if e.operationCount++; e.isResponding {
		e.response = wire.AppendBool(e.response, wire.TxnSucceededField, kind != wire.OperationRange)
	}
	listOffset := e.beginMessage(wire.TxnResponsesField)
	responseOffset := e.beginMessage(byte(kind))
	switch {
	case kind == wire.OperationPut:
		e.machine.recordTryLockLease(c.Put.Lease)
		e.executePut(&c.Put)
	case kind == wire.OperationDelete:
		e.executeDelete(&c.Deletion)
	case e.isResponding:
		e.scanOrDefer(kind, &wire.RangeRequest{Key: key})
	}
	if e.isResponding {
		e.response = wire.AppendHeader(e.response, wire.Header{Revision: e.transaction.GetRevision()})
	}
	e.endMessage(responseOffset)
	e.endMessage(listOffset)
}
