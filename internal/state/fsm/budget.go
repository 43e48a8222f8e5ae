package fsm

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
)

// slotsPerCost index slots take as long to inspect as one key takes to visit.
const slotsPerCost = 16

// Budget limits the work of one read.
type Budget struct {
	// KeyCount limits the Cost of the read or, with a Scheduler, of each of its time slices.
	KeyCount Cost
	// ResponseBytes limits the response. Without a Scheduler it separately limits the memory of a sort.
	ResponseBytes int
	Scheduler     Scheduler
}

// Scheduler lets a long read share the cores and the memory with others. An error of either method ends the read.
type Scheduler interface {
	// YieldCore is called between time slices, and may block.
	YieldCore() error
	// ReserveMemory announces that the read holds up to totalBytes. It must not block.
	ReserveMemory(totalBytes int) error
}

// UnlimitedBudget only keeps a response within what a client can decode.
var UnlimitedBudget = Budget{KeyCount: math.MaxInt64, ResponseBytes: 1 << 30}

var (
	// ErrOverBudget means that a read needs a larger Budget.
	ErrOverBudget = status.Error(codes.ResourceExhausted, "quorate: response exceeds 1 GiB; set a limit or use RangeStream")
	// ErrViewRevoked means that a read retained more compacted history than the store's mvcc.ViewBudget allows.
	ErrViewRevoked = status.Error(codes.ResourceExhausted, "quorate: the revision of the response was compacted, and retaining it exceeds the output memory limit")
)

func (e *executor) stopEvaluation(err error) {
	if e.err == nil && err != nil {
		e.err, e.isResponding = err, false
	}
}

// chargeCost reports whether the evaluation may continue. It may block, so it must not be called during a read of the store.
func (e *executor) chargeCost(cost Cost) bool {
	if e.remainingCost -= cost; e.remainingCost < 0 || e.stream != nil {
		e.handleLimits()
	}
	return e.err == nil
}

func (e *executor) handleLimits() {
	if e.isPartFull() {
		e.flushPart()
	}
	switch {
	case e.remainingCost >= 0 || e.err != nil:
	case e.budget.Scheduler == nil:
		e.stopEvaluation(ErrOverBudget)
	default:
		if e.stream == nil && cap(e.response) > 2*len(e.response) {
			e.response = slices.Clone(e.response)
		}
		if e.reserveMemory(e.scan.getCandidateBytes()) {
			e.stopEvaluation(e.budget.Scheduler.YieldCore())
			e.remainingCost = e.budget.KeyCount
		}
	}
}

// reserveMemory reports whether the read may hold sortBytes besides its response.
func (e *executor) reserveMemory(sortBytes int) bool {
	if e.budget.Scheduler != nil {
		e.stopEvaluation(e.budget.Scheduler.ReserveMemory(cap(e.response) + e.heldBytes + sortBytes))
	} else if sortBytes > e.budget.ResponseBytes {
		e.stopEvaluation(ErrOverBudget)
	}
	return e.err == nil
}

// ChargeSlots implements mvcc.Meter. A time slice cannot end within a count, or between two visited keys.
func (e *executor) ChargeSlots(slotCount int) bool {
	e.unchargedSlotCount += slotCount
	e.remainingCost -= Cost(e.unchargedSlotCount / slotsPerCost)
	e.unchargedSlotCount %= slotsPerCost
	return e.remainingCost >= 0 || e.budget.Scheduler != nil
}

// checkSource follows each read of source, and reports whether its result is complete and the evaluation may continue.
func (e *executor) checkSource(source keySource) bool {
	if view, isView := source.(*mvcc.View); isView && view.HasFailed() {
		e.stopEvaluation(ErrViewRevoked)
	} else if isView && e.stream != nil {
		e.stream.lastView = view
	}
	return e.chargeCost(0)
}

// scanKeys is source.Scan with a cost of 1 per key. It leaves the scan to yield or to send a part.
func (e *executor) scanKeys(source keySource, key, end []byte, visit func(*executor, *kv.KeyValue) bool) {
	for e.visitKey = visit; key != nil; key = e.resumeKey {
		e.resumeKey = nil
		if source.Scan(key, end, e.scanVisitor); !e.checkSource(source) {
			break
		}
	}
	e.scannedKey, e.resumeKey = kv.KeyValue{}, nil
}

func (e *executor) visitScannedKey(keyValue kv.KeyValue) bool {
	if e.remainingCost--; e.remainingCost < 0 || e.isPartFull() {
		e.resumeKey = keyValue.Key
		return false
	}
	e.scannedKey = keyValue
	return e.visitKey(e, &e.scannedKey)
}

// sortInTimeSlices is slices.SortFunc with a cost. The order is arbitrary if the evaluation stops.
func sortInTimeSlices[Element any](e *executor, elements []Element, compare func(left, right Element) int) {
	const comparisonsPerCost = 8
	comparisonCount, cost := 0, Cost(1)
	if e.budget.Scheduler == nil {
		// Such a budget admits few elements, and their visits cover the sort.
		cost = 0
	}
	slices.SortFunc(elements, func(left, right Element) int {
		if comparisonCount++; e.err != nil || (comparisonCount%comparisonsPerCost == 0 && !e.chargeCost(cost)) {
			return 0
		}
		return compare(left, right)
	})
}
