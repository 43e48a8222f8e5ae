package fsm

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

func (m *Machine) applyPut(c *command.Decoded) error {
	if c.RequestErr != nil {
		return c.RequestErr
	}
	e, request := &m.executor, &c.Put
	if !e.isPutPermitted(request) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	e.transaction = m.store.Begin()
	err := e.preparePut(request)
	if e.endPlanning(); err == nil {
		e.executePut(request)
	}
	e.appendHeader(e.transaction.Commit())
	return err
}

func (m *Machine) applyDelete(c *command.Decoded) error {
	if c.RequestErr != nil {
		return c.RequestErr
	}
	e, request := &m.executor, &c.Deletion
	if !e.isDeletePermitted(request) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	e.transaction = m.store.Begin()
	if err := m.checkSplitQueues(request); err != nil {
		return err
	}
	if err := m.checkDeleteLockEffects(request); err != nil {
		return err
	}
	e.executeDelete(request)
	e.appendHeader(m.commitWrite(e.transaction))
	return nil
}

// preparePut checks request against the state before the command, and fills
// in the value and lease that it keeps. executePut cannot fail afterwards.
func (e *executor) preparePut(request *wire.PutRequest) error {
	if request.Lease != 0 {
		target := e.machine.leases.Find(request.Lease)
		if target == nil {
			return rpctypes.ErrGRPCLeaseNotFound
		}
		if err := e.machine.checkAttachment(target, request.Key); err != nil {
			return err
		}
		if err := e.machine.checkOwnerAccess(target, request.Key); err != nil {
			return err
		}
		if !e.machine.canAttachKey(target, request.Key) {
			return ErrLeaseFull
		}
	}
	if request.IgnoresValue || request.IgnoresLease {
		previous, isFound := e.transaction.Get(request.Key)
		if !isFound {
			return rpctypes.ErrGRPCKeyNotFound
		}
		if request.IgnoresValue {
			request.Value = previous.Value
		}
		if request.IgnoresLease {
			request.Lease = previous.Lease
		}
	}
	if e.machine.locks.HasAcquired() {
		if err := e.machine.checkTryLock(request); err != nil {
			return err
		}
	}
	switch e.chargeCost(getPutCost(request)); {
	case e.err != nil:
	case e.plan.isOpen:
		e.plan.puts = append(e.plan.puts, request)
	case !e.machine.quotas.IsEmpty() && e.reserveQuota(request):
		return e.checkQuotas(request.Key)
	}
	return e.err
}

// appendReceipt does nothing unless auth is enabled and request writes the contender of a lock.
func (e *executor) appendReceipt(request *wire.PutRequest, revision int64) {
	state, prefix := e.machine.GetAuthState(), request.Key[:bytes.LastIndexByte(request.Key, '/')+1]
	if state.IsEnabled && kv.IsContenderKey(prefix, request.Key, request.Lease) {
		e.response = protowire.AppendBytes(protowire.AppendTag(e.response, wire.ReceiptField, protowire.BytesType), state.SignReceipt(request.Key, revision))
	}
}

func (e *executor) executePut(request *wire.PutRequest) {
	if request.ReturnsPrevious && e.isResponding {
		e.scanOrDefer(wire.OperationPut, &wire.RangeRequest{Key: request.Key})
	}
	var previous kv.KeyValue
	if e.machine.GetVersion() >= VersionContenders {
		creatorID := request.CreatorID
		if request.ReturnsReceipt && creatorID == 0 {
			creatorID = kv.ReceiptOnlyCreatorID
		}
		previous = e.transaction.PutWithStatus(request.Key, request.Value, request.Lease, creatorID)
		e.machine.changeHash += e.transaction.GetLastPutHash()
	} else {
		previous = e.transaction.Put(request.Key, request.Value, request.Lease)
	}
	e.machine.accountForPut(request, &previous)
	if previous.Version != 0 && !e.machine.queues.IsEmpty() {
		e.machine.recordItemOverwrite(&previous, request.Value)
	}
	if previous.Lease != request.Lease {
		e.machine.indexPlainPut(&previous, request)
	} else if previous.ContenderState != 0 && request.CreatorID != 0 {
		// A Lock or Campaign call of release 0.4 has taken the key.
		e.machine.shareContender(e.machine.locks.Find(&previous))
	}
	if request.ReturnsReceipt && e.isResponding {
		e.appendReceipt(request, e.transaction.GetRevision())
	}
}

// accountForPut updates the quotas and the keys of leases after request has replaced previous, which may be absent.
func (m *Machine) accountForPut(request *wire.PutRequest, previous *kv.KeyValue) {
	m.meterPut(request)
	if !m.quotas.IsEmpty() {
		m.quotas.RecordGrowth(request.Key, getGrowthBytes(request, previous))
	}
	if previous.Lease == request.Lease {
		return
	}
	m.detachKey(*previous)
	if request.Lease != 0 {
		m.attachKey(request.Lease, request.Key)
	}
}

func (e *executor) getDeleteCost(request *wire.DeleteRequest) Cost {
	if len(request.End) == 0 {
		return operationCost
	}
	return operationCost + getRangeDeleteCost(e.transaction.Count(request.Key, request.End))
}

func (e *executor) executeDelete(request *wire.DeleteRequest) {
	if request.ReturnsPrevious && e.isResponding {
		e.scanOrDefer(wire.OperationDelete, &wire.RangeRequest{Key: request.Key, End: request.End})
	}
	if !e.machine.quotas.IsEmpty() {
		e.machine.releaseQuota(e.transaction, request.Key, request.End)
	}
	e.machine.prepareDeletion(e.transaction, request.Key, request.End)
	visitor := e.deleteVisitor
	if len(request.End) > 0 {
		visitor = e.machine.detachRangeKey
	}
	count := e.transaction.DeleteRangeLazily(request.Key, request.End, visitor)
	if e.deletions.addRange(request.Key, request.End, count); e.isResponding {
		e.response = wire.AppendInt(e.response, wire.DeleteCountField, count)
	}
}

func (e *executor) visitPreviousKey(previous *kv.KeyValue) bool {
	e.appendKeyValue(wire.DeletePreviousField, previous)
	return e.isResponding
}
