package fsm

import (
	"slices"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// A try-lock is the key NAME with a lease. A contender of Acquire excludes it without writing NAME, which may be data:
// apply creates a guard only for a transaction that is about to take NAME, and refuses a put that takes it regardless.

// ErrLockInUse means that a put would take a try-lock whose name has a contender of Acquire.
var ErrLockInUse = newFailure(coordinationpb.Failure_REASON_LOCK_IN_USE,
	"the key is the name of a lock that is held or awaited, so a put cannot attach it to a lease")

// checkTryLock refuses a put that takes a protected name. request has its final value and lease.
func (m *Machine) checkTryLock(request *wire.PutRequest) error {
	if request.Lease == 0 || m.findAcquired(request.Key) == nil {
		return nil
	}
	current := m.store.GetUncommitted(request.Key)
	first := m.findFirstContender(request.Key)
	isGuarded := first.IsAcquiredHolder() && coord.IsGuard(&current, first.Key)
	switch {
	case current.Lease != 0 && (!isGuarded || current.Lease == request.Lease):
		// The put does not take the name.
	case first.IsAcquiredHolder() && first.Share.IsExclusive() && first.Lease == request.Lease:
	case first.Form == coord.FormClientKey && isVersion4Guard(request, first):
	default:
		return ErrLockInUse
	}
	return nil
}

// isVersion4Guard reports whether request is the put with which a package of release 0.4 guards contender.
func isVersion4Guard(request *wire.PutRequest, contender *coord.Contender) bool {
	return slices.Equal(request.Value, contender.Key) &&
		slices.Equal(contender.Key, coord.FormatKey(request.Key, request.Lease))
}

// findUnguardedHolder returns the holder whose absent key NAME put would take, or nil.
func (m *Machine) findUnguardedHolder(put *wire.PutRequest) *coord.Contender {
	if put.Lease == 0 || m.findAcquired(put.Key) == nil || m.store.GetUncommitted(put.Key).Version != 0 {
		return nil
	}
	if first := m.findFirstContender(put.Key); first.IsAcquiredHolder() && first.Lease != 0 {
		return first
	}
	return nil
}

// createGuards precedes the evaluation of the permitted transaction root, of which request is a part.
func (e *executor) createGuards(root, request *wire.TxnRequest) {
	m := e.machine
	for _, branch := range request.GetBranches() {
		for index := range branch {
			operation := &branch[index]
			if operation.Kind == wire.OperationTxn {
				e.createGuards(root, operation.Txn)
			}
			if operation.Kind != wire.OperationPut {
				continue
			}
			holder := m.findUnguardedHolder(&operation.Put)
			if holder != nil && e.comparesKey(root, operation.Put.Key) && e.chargeCost(operationCost) {
				m.createGuard(holder)
			}
		}
	}
}

// comparesKey reports whether a compare at any level of request includes key. It is false once the
// write has exceeded its cost limit, which bounds the product of puts and compares.
func (e *executor) comparesKey(request *wire.TxnRequest, key []byte) bool {
	const elementsPerCost = 16
	if !e.chargeCost(1 + Cost(len(request.Compares)+len(request.Success)+len(request.Failure))/elementsPerCost) {
		return false
	}
	for index := range request.Compares {
		if compare := &request.Compares[index]; kv.IsKeyInRange(key, compare.Key, compare.End) {
			return true
		}
	}
	for _, branch := range request.GetBranches() {
		for index := range branch {
			if branch[index].Kind == wire.OperationTxn && e.comparesKey(branch[index].Txn, key) {
				return true
			}
		}
	}
	return false
}

// createGuard commits the guard of holder. The caller's transaction must not have written, and stays open.
func (m *Machine) createGuard(holder *coord.Contender) {
	transaction := m.store.Begin()
	m.putGuard(transaction, holder)
	transaction.Commit()
}

// putGuard ignores quotas and the lease's key limit.
func (m *Machine) putGuard(transaction *mvcc.Transaction, holder *coord.Contender) {
	request := wire.PutRequest{Key: holder.GetName(), Value: holder.Key, Lease: holder.Lease}
	m.executor.transaction = transaction
	m.executor.executePut(&request)
	// The caller need not have the permission to write the guard.
	m.leases.Find(holder.Lease).AuthorizedWriter = 0
	m.totalCost += getPutCost(&request)
}

// hasGuard reports whether the key NAME is the guard of the contender with holderKey.
func (m *Machine) hasGuard(holderKey []byte) bool {
	record := m.store.GetUncommitted(coord.ParseName(holderKey))
	return coord.IsGuard(&record, holderKey)
}

// deleteGuards is the last step of transaction, so that a put of NAME in the same transaction stays.
// That includes one with a guard's value, because a revision has at most one event per key.
func (m *Machine) deleteGuards(transaction *mvcc.Transaction) {
	//nolint:intrange // deleteKey may append.
	for index := 0; index < len(m.deletedHolderKeys); index++ {
		holderKey := m.deletedHolderKeys[index]
		name := coord.ParseName(holderKey)
		if m.hasGuard(holderKey) && m.store.GetUncommitted(name).ModRevision <= m.store.GetRevision() {
			m.deleteKey(transaction, name)
		}
	}
	clear(m.deletedHolderKeys)
	m.deletedHolderKeys = m.deletedHolderKeys[:0]
}
