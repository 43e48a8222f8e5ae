package fsm

import (
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// Scratch space above these sizes is released after the request.
const (
	// maxRetainedResponseBytes keeps the buffer of a response with one value of the largest size.
	maxRetainedResponseBytes = 4 << 20
	maxRetainedCandidates    = 1024
)

// keySource is a consistent set of keys: a view or the open write transaction.
type keySource interface {
	Get(key []byte) (kv.KeyValue, bool)
	Scan(key, end []byte, visit func(kv.KeyValue) bool)
	Count(key, end []byte) int64
	GetRevision() int64
	SetMeter(meter mvcc.Meter)
}

// executor evaluates one request at a time and encodes its response. Apply has one, and so has each Query.
type executor struct {
	machine *Machine
	header  wire.Header
	// revision is that of the last outermost header.
	revision int64
	// omitsHeader leaves out the outermost header, which the batch protocol sends once for many responses.
	omitsHeader bool
	access      auth.Access
	// callerName is the user of the current command.
	callerName []byte
	// transaction is open during a write.
	transaction *mvcc.Transaction

	// isResponding is false if no client waits or err is set. Writes then go on without output.
	isResponding bool
	deletions    DeleteSummary
	// err is the reason why the evaluation stopped early.
	err      error
	response []byte
	// valueReference, if set, takes a large value in place of the response. Only a point read sets it.
	valueReference *ValueReference

	budget             Budget
	remainingCost      Cost
	unchargedSlotCount int
	// heldBytes is the memory of a read besides its response and its sort.
	heldBytes int
	// unusedWriteCost is remainingCost at the end of a write's checks.
	unusedWriteCost Cost
	// quotaCountCost is the part of a write's cost that has continued counts of quotas. No estimate includes it.
	quotaCountCost Cost
	// stream is set while a response is produced in parts.
	stream *responseStream
	// views lists the views that a read has opened.
	views []*mvcc.View

	// outcomes holds the result of the compares of each executed transaction, in preorder.
	outcomes     []bool
	outcomeIndex int
	plan         writePlan

	scan            rangeScan
	compare         *wire.Compare
	compareKeyCount int
	isCompareTrue   bool

	// operationCount is the number of ranges, puts and deletes that the command has started.
	operationCount int
	deferredScans  []deferredScan
	// deferredMessage is nil, or holds the remaining fields of the command's response.
	deferredMessage         proto.Message
	deferredMessageRevision int64

	// The state of scanKeys. scanVisitor is bound once, because a closure that is passed through keySource is allocated.
	scanVisitor func(kv.KeyValue) bool
	visitKey    func(*executor, *kv.KeyValue) bool
	scannedKey  kv.KeyValue
	resumeKey   []byte

	deleteVisitor func(kv.KeyValue)
}

func (e *executor) bindMachine(machine *Machine) {
	e.machine, e.scanVisitor, e.deleteVisitor = machine, e.visitScannedKey, machine.detachKey
}

func (e *executor) beginRequest(isResponding bool, budget Budget) {
	e.isResponding, e.err, e.budget = isResponding, nil, budget
	e.remainingCost, e.unchargedSlotCount, e.heldBytes = budget.KeyCount, 0, 0
	if cap(e.response) > maxRetainedResponseBytes {
		e.response = nil
	}
	e.response = e.response[:0]
}

func (e *executor) buildHeader(revision int64) wire.Header {
	header := e.header
	header.Revision = revision
	return header
}

func (e *executor) appendHeader(revision int64) {
	if e.revision = revision; e.isResponding && !e.omitsHeader {
		e.response = wire.AppendHeader(e.response, e.buildHeader(revision))
	}
}

// reserveResponse makes room for a field with byteCount bytes of keys and values, and reports whether it may be appended.
func (e *executor) reserveResponse(byteCount int) bool {
	const maxOverheadBytes = 64
	switch requiredBytes := len(e.response) + byteCount + maxOverheadBytes; {
	case !e.isResponding:
	case requiredBytes > e.budget.ResponseBytes:
		e.stopEvaluation(ErrOverBudget)
	case requiredBytes > cap(e.response):
		// append grows a large slice by a quarter, which would copy a large response five times.
		e.response = append(make([]byte, 0, min(requiredBytes+len(e.response), e.budget.ResponseBytes)), e.response...)
	}
	return e.isResponding
}

func (e *executor) appendKeyValue(number byte, keyValue *kv.KeyValue) {
	if reference := e.valueReference; reference != nil && len(keyValue.Value) >= minReferencedValueBytes {
		e.response, reference.Offset = wire.AppendKeyValueWithoutValue(e.response, number, keyValue)
		reference.Value = keyValue.Value
	} else if e.reserveResponse(len(keyValue.Key) + len(keyValue.Value)) {
		e.response = wire.AppendKeyValue(e.response, number, keyValue)
	}
}

// appendLockKey appends a key of a range with its contender status and state, which etcd's own requests do not return.
func (e *executor) appendLockKey(keyValue *kv.KeyValue, includesCreator bool) {
	if !includesCreator {
		keyValue.CreatorID = 0
	}
	if keyValue.ContenderStatus == kv.ContenderByLease && keyValue.CreatorID == 0 && keyValue.ContenderState == 0 {
		e.appendKeyValue(wire.RangeKeyValuesField, keyValue)
	} else if e.reserveResponse(len(keyValue.Key) + len(keyValue.Value)) {
		e.response = wire.AppendKeyValueWithStatus(e.response, wire.RangeKeyValuesField, keyValue)
	}
}

// beginMessage starts a nested message, and returns the argument of endMessage.
func (e *executor) beginMessage(number byte) (handle int) {
	if e.stream != nil {
		return e.beginStreamedMessage(number)
	}
	if e.isResponding {
		e.response, handle = wire.BeginMessage(e.response, number)
	}
	return handle
}

func (e *executor) endMessage(handle int) {
	if e.stream != nil {
		e.endStreamedMessage(handle)
	} else if e.isResponding {
		e.response = wire.EndMessage(e.response, handle)
	}
}

func convertStoreError(err error) error {
	switch {
	case errors.Is(err, mvcc.ErrCompacted):
		return rpctypes.ErrGRPCCompacted
	case errors.Is(err, mvcc.ErrFutureRevision):
		return rpctypes.ErrGRPCFutureRev
	}
	return err
}
