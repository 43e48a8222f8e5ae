package fsm

import (
	"cmp"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/command"
	"quorate/internal/wire"
)

func (m *Machine) applyTxn(c *command.Decoded) error {
	request := &c.Txn
	if !c.IsTxnDecoded {
		request = &m.txn
		if err := m.decodeTxn(request, c.Request); err != nil {
			return err
		}
	}
	e := &m.executor
	e.transaction = m.store.Begin()
	err := e.runTxn(e.transaction, request)
	m.commitWrite(e.transaction)
	return err
}

func (m *Machine) decodeTxn(request *wire.TxnRequest, message []byte) error {
	switch version := m.GetVersion(); {
	case version == VersionInitial:
		return request.DecodeVersion1(message)
	case version < VersionCoordination:
		return request.Decode(message)
	}
	return request.DecodeWithLimit(message, wire.MaxRaisedTxnOperations)
}

// runTxn authorizes, plans and executes a transaction. In a write, only the first two steps can fail.
func (e *executor) runTxn(source keySource, request *wire.TxnRequest) error {
	if !e.access.IsRoot() && !e.isTxnPermitted(request) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	if e.transaction != nil && e.machine.locks.HasAcquired() {
		e.createGuards(request, request)
	}
	if e.transaction != nil && isPutOrRead(request) {
		if err := e.adoptContender(&request.Compares[0], &request.Success[0].Put); err != nil {
			return err
		}
		source = e.transaction
	}
	e.outcomes, e.outcomeIndex = e.outcomes[:0], 0
	e.plan.isOpen = e.transaction != nil && e.machine.GetVersion() >= VersionContenders
	err := e.planTxn(source, request)
	if e.plan.isOpen {
		tryLockLeaseID := e.findTryLockLease(request)
		if err = e.closePlan(err); err == nil {
			e.machine.recordTryLockLease(tryLockLeaseID)
		}
	}
	if e.transaction != nil {
		e.endPlanning()
		if err == nil {
			err = e.machine.checkTxnLockEffects(request)
		}
	}
	if err != nil {
		return err
	}
	if err := e.executeTxn(source, request); err != nil {
		return err
	}
	e.appendHeader(source.GetRevision())
	return nil
}

func selectBranch(request *wire.TxnRequest, isSuccess bool) []wire.Operation {
	if isSuccess {
		return request.Success
	}
	return request.Failure
}

// planTxn evaluates the compares of every level against the state before the
// transaction, as etcd does, and checks the operations that will run.
func (e *executor) planTxn(source keySource, request *wire.TxnRequest) error {
	isSuccess := true
	for index := 0; index < len(request.Compares) && isSuccess && e.err == nil; index++ {
		isSuccess = e.evaluateCompare(source, &request.Compares[index])
	}
	e.outcomes = append(e.outcomes, isSuccess)
	branch := selectBranch(request, isSuccess)
	for index := 0; index < len(branch) && e.err == nil; index++ {
		var err error
		switch operation := &branch[index]; operation.Kind {
		case wire.OperationRange:
			e.chargeCost(operationCost)
			err = e.checkRevision(source, operation.Range.Revision)
		case wire.OperationPut:
			if e.machine.isPutOfRemovedMember(&operation.Put) {
				return rpctypes.ErrGRPCStopped
			}
			err = e.preparePut(&operation.Put)
		case wire.OperationDelete:
			e.chargeCost(e.getDeleteCost(&operation.Delete))
			err = e.machine.checkSplitQueues(&operation.Delete)
			e.planDeletion(operation.Delete.Key, operation.Delete.End)
		case wire.OperationTxn:
			e.chargeCost(1)
			err = e.planTxn(source, operation.Txn)
		}
		if err != nil {
			return err
		}
	}
	return e.err
}

func (e *executor) checkRevision(source keySource, revision int64) error {
	if revision == 0 || e.isSecondPass() {
		return nil
	}
	if revision > source.GetRevision() {
		return rpctypes.ErrGRPCFutureRev
	}
	// etcd's compaction revision is -1 before the first compaction.
	if revision < cmp.Or(e.machine.store.GetCompactRevision(), -1) {
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

func (e *executor) executeTxn(source keySource, request *wire.TxnRequest) error {
	isSuccess := e.outcomes[e.outcomeIndex]
	e.outcomeIndex++
	if e.isResponding {
		e.response = wire.AppendBool(e.response, wire.TxnSucceededField, isSuccess)
	}
	branch := selectBranch(request, isSuccess)
	for index := range branch {
		listOffset := e.beginMessage(wire.TxnResponsesField)
		responseOffset := e.beginMessage(byte(branch[index].Kind))
		if err := e.executeOperation(source, &branch[index]); err != nil {
			return err
		}
		e.endMessage(responseOffset)
		e.endMessage(listOffset)
	}
	return nil
}

// executeOperation fails only in a read, if its evaluation stops or a compaction ran since planTxn.
func (e *executor) executeOperation(source keySource, operation *wire.Operation) (err error) {
	// etcd's inner headers hold only the revision, and that of a nested transaction is empty.
	var header wire.Header
	if operation.Kind != wire.OperationTxn {
		e.operationCount++
	}
	switch operation.Kind {
	case wire.OperationRange:
		switch {
		case !e.isResponding:
		case e.transaction != nil:
			e.scanOrDefer(wire.OperationRange, &operation.Range)
		default:
			err = e.executeRange(source, &operation.Range)
		}
	case wire.OperationPut:
		e.executePut(&operation.Put)
	case wire.OperationDelete:
		e.executeDelete(&operation.Delete)
	case wire.OperationTxn:
		err = e.executeTxn(source, operation.Txn)
	}
	if e.isResponding {
		if operation.Kind != wire.OperationTxn {
			header.Revision = source.GetRevision()
		}
		e.response = wire.AppendHeader(e.response, header)
	}
	return err
}
