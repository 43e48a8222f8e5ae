package fsm

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// A write reads at most this much for its response on the apply goroutine, about 5 µs.
const (
	maxInlineKeyCount = 64
	maxInlineBytes    = 8 << 10
)

var inlineWriteBudget = Budget{KeyCount: maxInlineKeyCount, ResponseBytes: maxInlineBytes}

// deferredScan is a range, or the previous values of a put or delete, at its position in a write.
type deferredScan struct {
	// operationNumber counts the executed operations of a transaction from 1, in preorder.
	operationNumber int
	kind            wire.OperationKind
	request         wire.RangeRequest
	view            *mvcc.View
}

// DeferredResponse is the response of an applied write, without its large scans.
// Any goroutine may complete it with Query.ReadDeferredResponse. It retains history until Close.
type DeferredResponse struct {
	partialResponse []byte
	isTxn           bool
	scans           []deferredScan
	// message is nil, or follows partialResponse in place of scans. messageRevision precedes its command.
	message         proto.Message
	messageRevision int64
}

// GetMemoryBytes estimates the memory of d, without the history that it retains.
func (d *DeferredResponse) GetMemoryBytes() int {
	const scanBytes = 256
	byteCount := len(d.partialResponse) + proto.Size(d.message)
	for index := range d.scans {
		byteCount += scanBytes + len(d.scans[index].request.Key) + len(d.scans[index].request.End)
	}
	return byteCount
}

// Close releases the response. It does nothing if d is nil.
func (d *DeferredResponse) Close() {
	if d != nil {
		for index := range d.scans {
			d.scans[index].view.Close()
		}
	}
}

// scanOrDefer appends the result of a scan in a write if it is small, and otherwise defers it.
func (e *executor) scanOrDefer(kind wire.OperationKind, request *wire.RangeRequest) {
	var view *mvcc.View
	var source keySource = e.transaction
	if request.Revision > 0 {
		var err error
		if view, err = e.machine.store.OpenView(request.Revision); err != nil {
			panic(fmt.Sprintf("open revision %d, which planTxn accepted: %v", request.Revision, err))
		}
		source = view
	}
	offset := len(e.response)
	if e.chargeCost(1) {
		source.SetMeter(e)
		e.appendScan(kind, source, request)
		source.SetMeter(nil)
	}
	if e.err == nil {
		if view != nil {
			view.Close()
		}
		return
	}
	e.response, e.isResponding, e.err = e.response[:offset], true, nil
	if view == nil {
		view = e.transaction.OpenView()
	}
	view.MakeRevocable()
	scan := deferredScan{operationNumber: e.operationCount, kind: kind, request: *request, view: view}
	scan.request.Key, scan.request.End = bytes.Clone(request.Key), bytes.Clone(request.End)
	e.deferredScans = append(e.deferredScans, scan)
}

func (e *executor) appendScan(kind wire.OperationKind, source keySource, request *wire.RangeRequest) {
	switch kind {
	case wire.OperationPut:
		if previous, isFound := source.Get(request.Key); e.checkSource(source) && isFound {
			e.appendKeyValue(wire.PutPreviousField, &previous)
		}
	case wire.OperationDelete:
		e.scanKeys(source, request.Key, request.End, (*executor).visitPreviousKey)
	case operationJob:
		e.appendDeferredJob(source, request)
	case operationHolder:
		e.appendDeferredHolder(source, request)
	default:
		e.evaluateRange(source, request)
	}
}

// takeDeferredResponse returns nil if the command that was just executed deferred no scan.
func (e *executor) takeDeferredResponse() *DeferredResponse {
	if len(e.deferredScans) == 0 && e.deferredMessage == nil {
		return nil
	}
	isTxn := len(e.deferredScans) > 0 && e.deferredScans[0].operationNumber > 0
	deferred := &DeferredResponse{bytes.Clone(e.response), isTxn, e.deferredScans, e.deferredMessage, e.deferredMessageRevision}
	e.deferredScans = nil
	e.deferredMessage = nil
	return deferred
}

// ReadDeferredResponse returns the complete response. Apply has checked the permissions.
func (q *Query) ReadDeferredResponse(deferred *DeferredResponse, budget Budget) ([]byte, error) {
	e := &q.executor
	e.beginRequest(true, budget)
	e.operationCount, e.deferredScans = 0, deferred.scans
	if deferred.isTxn {
		e.completeTxn(deferred.partialResponse)
	} else {
		e.completeOperation(deferred.partialResponse)
	}
	if deferred.message != nil && e.reserveResponse(proto.Size(deferred.message)) {
		e.appendMessageFields(deferred.message)
	}
	e.deferredScans = nil
	return e.finishRead(nil)
}

// completeOperation appends the current operation's partial response and its scan, if one was deferred.
func (e *executor) completeOperation(partialResponse []byte) {
	e.response = append(e.response, partialResponse...)
	if len(e.deferredScans) > 0 && e.deferredScans[0].operationNumber == e.operationCount {
		scan := &e.deferredScans[0]
		e.deferredScans = e.deferredScans[1:]
		e.appendScan(scan.kind, scan.view, &scan.request)
	}
}

// completeTxn appends a partial TxnResponse with its deferred scans.
func (e *executor) completeTxn(partialResponse []byte) {
	for reader := wire.NewReader(partialResponse); e.isResponding && reader.Next(); {
		number := byte(reader.Tag >> 3)
		if number == wire.TxnSucceededField {
			e.response = wire.AppendBool(e.response, number, true)
			continue
		}
		fieldOffset := e.beginMessage(number)
		if number == wire.TxnResponsesField {
			operation := wire.NewReader(reader.Bytes)
			operation.Next()
			kind := wire.OperationKind(operation.Tag >> 3)
			responseOffset := e.beginMessage(byte(kind))
			if kind == wire.OperationTxn {
				e.completeTxn(operation.Bytes)
			} else {
				e.operationCount++
				e.completeOperation(operation.Bytes)
			}
			e.endMessage(responseOffset)
		} else {
			e.response = append(e.response, reader.Bytes...)
		}
		e.endMessage(fieldOffset)
	}
}
