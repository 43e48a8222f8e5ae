package fsm

import (
	"errors"
	"math"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

// Budget limits the work of one request.
type Budget struct {
	// KeyCount limits the keys that are visited. Counting a range visits none.
	KeyCount int64
	// ResponseBytes limits the response, and separately the memory of a sort.
	ResponseBytes int
}

// UnlimitedBudget only keeps a response from exhausting memory.
var UnlimitedBudget = Budget{KeyCount: math.MaxInt64, ResponseBytes: 1 << 30}

var (
	// ErrOverBudget means that a read needs a larger Budget.
	ErrOverBudget = status.Error(codes.ResourceExhausted, "quorate: response exceeds 1 GiB; set a limit or use RangeStream")
	// ErrWriteResponseTooLarge means that a write was applied but its response exceeds UnlimitedBudget.
	ErrWriteResponseTooLarge = status.Error(codes.ResourceExhausted, "quorate: the request was applied, but its response exceeds 1 GiB")
)

// Scratch space above these sizes is released after the request.
const (
	// maxRetainedResponseBytes keeps the buffer of a response with one value of the largest size.
	maxRetainedResponseBytes = 4 << 20
	maxRetainedCandidates    = 1024
)

// keySource is a consistent set of keys: a view or the open write transaction.
type keySource interface {
	Get(key []byte) (mvcc.KeyValue, bool)
	Scan(key, end []byte, visit func(mvcc.KeyValue) bool)
	Count(key, end []byte) int64
	GetRevision() int64
}

// executor evaluates one request at a time and encodes its response. Apply has one, and so has each Query.
type executor struct {
	machine *Machine
	header  wire.Header
	// omitsHeader leaves out the outermost header, which the batch protocol sends once for many responses.
	// revision is the one that it would have.
	omitsHeader bool
	revision    int64
	user        *auth.User
	// transaction is open during a write.
	transaction *mvcc.Transaction

	// isResponding is false if no client waits or the budget is exhausted. Writes then go on without output.
	isResponding bool
	isOverBudget bool
	budget       Budget
	response     []byte
	// valueReference, if set, takes a large value in place of the response. Only a point read sets it.
	valueReference *ValueReference

	// outcomes holds the result of the compares of each executed transaction, in preorder.
	outcomes     []bool
	outcomeIndex int

	scan            rangeScan
	compare         *wire.Compare
	compareKeyCount int
	isCompareTrue   bool

	// inlineKeyCount is the number of keys that a write may still scan for its response.
	inlineKeyCount int64
	// operationCount is the number of ranges, puts and deletes that the command has started.
	operationCount int
	deferredScans  []deferredScan

	// Callbacks are bound once, because a closure that is passed through keySource is allocated.
	rangeVisitor    func(mvcc.KeyValue) bool
	compareVisitor  func(mvcc.KeyValue) bool
	previousVisitor func(mvcc.KeyValue) bool
	deleteVisitor   func(mvcc.KeyValue)
}

func (e *executor) bindMachine(machine *Machine) {
	e.machine = machine
	e.rangeVisitor, e.compareVisitor = e.visitRangeKey, e.visitComparedKey
	e.previousVisitor, e.deleteVisitor = e.visitPreviousKey, e.visitDeletedKey
}

func (e *executor) beginRequest(isResponding bool, budget Budget) {
	e.isResponding, e.isOverBudget, e.budget = isResponding, false, budget
	if cap(e.response) > maxRetainedResponseBytes {
		e.response = nil
	}
	e.response = e.response[:0]
}

func (e *executor) exhaustBudget() {
	e.isOverBudget, e.isResponding = true, false
}

// chargeKey deducts one key from the budget and reports whether that was possible.
func (e *executor) chargeKey() bool {
	if e.budget.KeyCount--; e.budget.KeyCount < 0 {
		e.exhaustBudget()
		return false
	}
	return true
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

func (e *executor) appendKeyValue(number byte, keyValue *mvcc.KeyValue) {
	if !e.isResponding {
		return
	}
	const maxOverheadBytes = 64
	requiredBytes := len(e.response) + len(keyValue.Key) + len(keyValue.Value) + maxOverheadBytes
	if requiredBytes > e.budget.ResponseBytes {
		e.exhaustBudget()
		return
	}
	if reference := e.valueReference; reference != nil && len(keyValue.Value) >= minReferencedValueBytes {
		e.response, reference.Offset = wire.AppendKeyValueWithoutValue(e.response, number, keyValue)
		reference.Value = keyValue.Value
		return
	}
	if requiredBytes > cap(e.response) {
		// append grows a large slice by a quarter, which would copy a large response five times.
		e.response = append(make([]byte, 0, min(2*requiredBytes, e.budget.ResponseBytes)), e.response...)
	}
	e.response = wire.AppendKeyValue(e.response, number, keyValue)
}

func (e *executor) beginMessage(number byte) (offset int) {
	if e.isResponding {
		e.response, offset = wire.BeginMessage(e.response, number)
	}
	return offset
}

func (e *executor) endMessage(offset int) {
	if e.isResponding {
		e.response = wire.EndMessage(e.response, offset)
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
