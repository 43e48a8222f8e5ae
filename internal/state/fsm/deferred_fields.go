package fsm

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/session"
	"quorate/internal/wire"
)

// This file keeps the stored values in the responses of the Coordination service from being copied in apply.

// These kinds of a deferredScan are part of stored outcomes from VersionTenures.
const (
	// operationJob reads the job in a worker's key, which has the mod revision request.Revision.
	operationJob wire.OperationKind = 16 + iota
	// operationHolder reads the value of the holder in a BreakResponse. request.End is that response without it.
	operationHolder
)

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
// previousRevision is the one before the command.
func (e *executor) appendOrDeferMessage(message proto.Message, previousRevision int64) {
	switch {
	case !e.isResponding:
	case proto.Size(message) > session.MaxOutcomeBytes:
		e.deferredMessage = message
		e.deferredMessageRevision = previousRevision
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

// appendDeferredHolder completes the response of describeMessage.
func (e *executor) appendDeferredHolder(source keySource, request *wire.RangeRequest) {
	var response coordinationpb.BreakResponse
	holder, _ := source.Get(request.Key)
	if proto.Unmarshal(request.End, &response) != nil || response.Holder == nil {
		e.stopEvaluation(wire.ErrMalformed)
	} else if e.checkSource(source) && e.reserveResponse(len(request.End)+len(holder.Value)) {
		response.Holder.Value = holder.Value
		e.appendMessageFields(&response)
	}
}

// describeMessage returns the request of an operationHolder if d.message has a holder, and otherwise nil.
func (d *DeferredResponse) describeMessage() *wire.RangeRequest {
	response, _ := d.message.(*coordinationpb.BreakResponse)
	holder := response.GetHolder()
	if holder == nil {
		return nil
	}
	value := holder.Value
	holder.Value = nil
	encoded, err := proto.Marshal(response)
	holder.Value = value
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", response, err))
	}
	return &wire.RangeRequest{Key: holder.Key, End: encoded}
}

// isStorable reports whether the appendDescription of d is a valid stored outcome at version.
func (d *DeferredResponse) isStorable(version Version) bool {
	if d.message != nil {
		_, isBreak := d.message.(*coordinationpb.BreakResponse)
		return isBreak && version >= VersionTenures
	}
	return version >= VersionTenures || version >= VersionQuotas && (len(d.scans) == 0 || d.scans[0].kind < operationJob)
}
