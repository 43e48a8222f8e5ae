package fsm

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/state/session"
	"quorate/internal/wire"
)

// This file keeps the stored values in the responses of the Coordination service from being copied in apply.

// operationJob is the kind of a deferredScan that reads the job in a worker's key. From VersionTenures it is part of
// stored outcomes.
const operationJob wire.OperationKind = 16

// appendOrDeferJob adds the job in worker, the committed version of a worker's key.
func (e *executor) appendOrDeferJob(worker *kv.KeyValue) {
	if len(e.response)+1+protowire.SizeBytes(len(worker.Value)) <= session.MaxOutcomeBytes {
		e.response = wire.AppendBytes(e.response, wire.ClaimJobField, worker.Value)
		return
	}
	view := e.machine.store.Begin().OpenView()
	view.MakeRevocable()
	request := wire.RangeRequest{Key: bytes.Clone(worker.Key), Revision: worker.ModRevision}
	e.deferredScans = append(e.deferredScans, deferredScan{kind: operationJob, request: request, view: view})
}

// appendDeferredJob completes appendOrDeferJob. It needs source only if the worker's key has changed since, because
// a few large jobs suffice to compact and revoke a view.
func (e *executor) appendDeferredJob(source keySource, request *wire.RangeRequest) {
	worker, _, _ := e.machine.store.GetLatest(request.Key)
	if worker.ModRevision != request.Revision {
		worker, _ = source.Get(request.Key)
	}
	if worker.ModRevision != request.Revision {
		e.stopEvaluation(ErrViewRevoked)
	} else if e.reserveResponse(len(worker.Value)) {
		e.response = wire.AppendBytes(e.response, wire.ClaimJobField, worker.Value)
	}
}

// appendOrDeferMessage adds the fields of message, which must refer only to memory that never changes.
func (e *executor) appendOrDeferMessage(message proto.Message) {
	switch {
	case !e.isResponding:
	case proto.Size(message) > session.MaxOutcomeBytes:
		e.deferredMessage = message
	default:
		e.appendMessageFields(message)
	}
}

func (e *executor) appendMessageFields(message proto.Message) {
	if !e.isResponding {
		return
	}
	response, err := proto.MarshalOptions{}.MarshalAppend(e.response, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	e.response = response
}

// isStorable reports whether the appendDescription of d is a valid stored outcome at version.
func (d *DeferredResponse) isStorable(version Version) bool {
	if d.message != nil {
		return false
	}
	return version >= VersionTenures || (version >= VersionQuotas && d.scans[0].kind != operationJob)
}
