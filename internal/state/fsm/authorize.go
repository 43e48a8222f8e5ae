package fsm

import (
	"quorate/internal/state/lease"
	"quorate/internal/wire"
)

func (e *executor) isPutPermitted(request *wire.PutRequest) bool {
	if e.access.IsRoot() {
		return true
	}
	// Attaching a key needs the right to revoke the lease.
	return e.access.CanWrite(request.Key, nil) && (!request.ReturnsPrevious || e.access.CanRead(request.Key, nil)) &&
		(request.Lease == 0 || e.machine.canWriteLease(e.machine.leases.Find(request.Lease)))
}

func (e *executor) isDeletePermitted(request *wire.DeleteRequest) bool {
	return e.access.CanWrite(request.Key, request.End) && (!request.ReturnsPrevious || e.access.CanRead(request.Key, request.End))
}

// isTxnPermitted checks both branches, so that a refusal reveals nothing about the compares.
func (e *executor) isTxnPermitted(request *wire.TxnRequest) bool {
	for index := range request.Compares {
		if compare := &request.Compares[index]; !e.access.CanRead(compare.Key, compare.End) {
			return false
		}
	}
	for _, branch := range request.GetBranches() {
		for index := range branch {
			if !e.isOperationPermitted(&branch[index]) {
				return false
			}
		}
	}
	return true
}

func (e *executor) isOperationPermitted(operation *wire.Operation) bool {
	switch operation.Kind {
	case wire.OperationRange:
		return e.access.CanRead(operation.Range.Key, operation.Range.End)
	case wire.OperationPut:
		return e.isPutPermitted(&operation.Put)
	case wire.OperationDelete:
		return e.isDeletePermitted(&operation.Delete)
	case wire.OperationTxn:
		return e.isTxnPermitted(operation.Txn)
	}
	return false
}

// canWriteLeaseKeys reports whether the caller of the current command may write every key of target, which may be nil.
func (m *Machine) canWriteLeaseKeys(target *lease.Lease) bool {
	access := m.executor.access
	if access.IsRoot() || target == nil || (target.AuthorizedWriter == m.callerID && m.callerID != 0) {
		return true
	}
	if !m.leases.AreKeysCovered(target, access.CanWrite) {
		if m.detachHiddenKeys(target); !m.leases.AreKeysCovered(target, access.CanWrite) {
			return false
		}
	}
	target.AuthorizedWriter = m.callerID
	return true
}
