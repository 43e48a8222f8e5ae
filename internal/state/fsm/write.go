package fsm

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

func (m *Machine) applyPut(message []byte) error {
	var request wire.PutRequest
	if err := request.Decode(message); err != nil {
		return err
	}
	e := &m.executor
	if !e.isPutPermitted(&request) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	e.transaction = m.store.Begin()
	err := e.preparePut(&request)
	if err == nil {
		e.executePut(&request)
	}
	e.appendHeader(e.transaction.Commit())
	return err
}

func (m *Machine) applyDelete(message []byte) error {
	var request wire.DeleteRequest
	if err := request.Decode(message); err != nil {
		return err
	}
	e := &m.executor
	if !e.isDeletePermitted(&request) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	e.transaction = m.store.Begin()
	e.executeDelete(&request)
	e.appendHeader(e.transaction.Commit())
	return nil
}

// preparePut checks request against the state before the command, and fills
// in the value and lease that it keeps. executePut cannot fail afterwards.
func (e *executor) preparePut(request *wire.PutRequest) error {
	if request.Lease != 0 && e.machine.leases.Find(request.Lease) == nil {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	if !request.IgnoresValue && !request.IgnoresLease {
		return nil
	}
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
	return nil
}

func (e *executor) executePut(request *wire.PutRequest) {
	previous := e.transaction.Put(request.Key, request.Value, request.Lease)
	if previous.Lease != request.Lease {
		if previous.Lease != 0 {
			e.machine.leases.Find(previous.Lease).DetachKey(previous.Key)
		}
		if request.Lease != 0 {
			target := e.machine.leases.Find(request.Lease)
			target.AttachKey(request.Key)
			if target.AuthorizedWriter != e.user {
				target.AuthorizedWriter = nil
			}
		}
	}
	if request.ReturnsPrevious && previous.Version != 0 {
		e.appendKeyValue(wire.PutPreviousField, &previous)
	}
}

func (e *executor) executeDelete(request *wire.DeleteRequest) {
	if request.ReturnsPrevious && e.isResponding {
		e.scanOrDefer(wire.OperationDelete, &wire.RangeRequest{Key: request.Key, End: request.End})
	}
	count := e.transaction.DeleteRangeLazily(request.Key, request.End, e.deleteVisitor)
	if e.isResponding {
		e.response = wire.AppendInt(e.response, wire.DeleteCountField, count)
	}
}

func (e *executor) visitPreviousKey(previous mvcc.KeyValue) bool {
	if e.chargeKey() {
		e.appendKeyValue(wire.DeletePreviousField, &previous)
	}
	return e.isResponding
}

// visitDeletedKey may run long after the delete, when the key's lease has ended or its ID is in use again.
func (e *executor) visitDeletedKey(deleted mvcc.KeyValue) {
	if deleted.Lease == 0 {
		return
	}
	if target := e.machine.leases.Find(deleted.Lease); target != nil {
		target.DetachKey(deleted.Key)
	}
}
