package fsm

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

const (
	compactionCost Cost = 512
	// A put takes hiddenKeyCostFactor times as long if a pending deletion hides its key.
	hiddenKeyCostFactor = 8
	// maxEstimateSlotCount bounds the work of one estimate at about 1 ms.
	maxEstimateSlotCount = 1 << 18
)

// Write is a validated request in the form in which it is proposed.
type Write struct {
	Kind    command.Kind
	Request []byte
	// Cost is an estimate from the local state. The proposer uses it to bound the work that waits for apply.
	Cost      Cost
	condition command.Condition
}

// AppendPrefix appends the part of the write's command that precedes Request.
func (w Write) AppendPrefix(buffer []byte, identity auth.Identity) []byte {
	if buffer = command.Append(buffer, w.Kind, identity, nil); w.Kind == command.KindConditionalWrite {
		return command.AppendCondition(buffer, w.condition)
	}
	return buffer
}

// estimator adds up the cost of one write.
type estimator struct {
	store *mvcc.Store
	// view is opened by the first operation whose cost depends on the state.
	view      *mvcc.View
	slotCount int
	err       error
}

// PreparePut returns the Write for request, whose encoding is message. Any goroutine may call the Prepare methods.
func (m *Machine) PreparePut(request *wire.PutRequest, message []byte) (Write, error) {
	if !request.IgnoresValue {
		return Write{Kind: command.KindPut, Request: message, Cost: operationCost}, nil
	}
	e := &estimator{store: m.store}
	return m.finishEstimate(e, Write{Kind: command.KindPut, Request: message, Cost: e.estimatePut(request)})
}

// PrepareDelete is PreparePut for a DeleteRangeRequest.
func (m *Machine) PrepareDelete(request *wire.DeleteRequest, message []byte) (Write, error) {
	copyCost := m.estimateKeyCopy(request.Key)
	if len(request.End) == 0 {
		return Write{Kind: command.KindDelete, Request: message, Cost: operationCost + copyCost}, nil
	}
	e := &estimator{store: m.store}
	return m.finishEstimate(e, Write{Kind: command.KindDelete, Request: message, Cost: e.estimateDelete(request) + copyCost})
}

// PrepareTxn is PreparePut for a TxnRequest.
func (m *Machine) PrepareTxn(request *wire.TxnRequest, message []byte) (Write, error) {
	if !request.HasRangeOrIgnoredValue {
		cost := Cost(request.ElementCount) * operationCost / 2
		if request.ElementCount > 2*wire.MaxTxnOperations && m.store.HasPendingDeletion() {
			cost *= hiddenKeyCostFactor
		}
		cost += m.estimateTxnCopy(request)
		if split, operation := command.SplitConditionalWrite(request, message); split.Kind != 0 {
			return Write{Kind: command.KindConditionalWrite, Request: operation, Cost: cost, condition: split}, nil
		}
		return Write{Kind: command.KindTxn, Request: message, Cost: cost}, nil
	}
	e := &estimator{store: m.store}
	cost := e.estimateTxn(request) + m.estimateTxnCopy(request)
	return m.finishEstimate(e, Write{Kind: command.KindTxn, Request: message, Cost: cost})
}

// PrepareRevoke is PreparePut for a LeaseRevokeRequest.
func (m *Machine) PrepareRevoke(message []byte) (Write, error) {
	id, err := wire.DecodeInt(message, wire.LeaseIDField)
	published, _ := m.leaseCosts.Load(id)
	cost, _ := published.(Cost)
	cost += m.estimateRevokeCopy(id)
	return Write{Kind: command.KindLeaseRevoke, Request: message, Cost: cost + leaseCostResolution/2}, err
}

// PrepareCompaction is PreparePut for a CompactionRequest.
func PrepareCompaction(message []byte) (Write, error) {
	_, err := wire.DecodeInt(message, wire.CompactRevisionField)
	return Write{Kind: command.KindCompact, Request: message, Cost: compactionCost}, err
}

func (m *Machine) finishEstimate(e *estimator, write Write) (Write, error) {
	if e.view == nil {
		return write, e.err
	}
	e.view.Close()
	if write.Cost = min(write.Cost, MaxWriteCost); e.slotCount > maxEstimateSlotCount {
		write.Cost = MaxWriteCost
	}
	if write.Kind != command.KindDelete {
		write.Kind, write.Request = command.KindEstimatedWrite,
			command.EncodeEstimatedWrite(write.Kind, write.Cost, write.Request)
	}
	write.Cost += Cost(e.slotCount / slotsPerCost)
	return write, e.err
}

// ChargeSlots implements mvcc.Meter.
func (e *estimator) ChargeSlots(slotCount int) bool {
	e.slotCount += slotCount
	return e.slotCount <= maxEstimateSlotCount
}

func (e *estimator) getView() *mvcc.View {
	if e.view == nil {
		// The current revision is always readable.
		e.view, _ = e.store.OpenView(0)
		e.view.SetMeter(e)
	}
	return e.view
}

func (e *estimator) countKeys(key, end []byte) int64 {
	if e.slotCount <= maxEstimateSlotCount {
		return e.getView().Count(key, end)
	}
	if e.store.HasPendingDeletion() {
		// Apply would search the hidden keys once more for each further range.
		e.err = rpctypes.ErrGRPCRequestTooManyRequests
	}
	return 0
}

func (e *estimator) estimatePut(request *wire.PutRequest) Cost {
	if !request.IgnoresValue {
		return getPutCost(request)
	}
	previous, _ := e.getView().Get(request.Key)
	return getPutCost(&wire.PutRequest{Key: request.Key, Value: previous.Value})
}

func (e *estimator) estimateDelete(request *wire.DeleteRequest) Cost {
	if len(request.End) == 0 {
		return operationCost
	}
	keyCount := e.countKeys(request.Key, request.End)
	if keyCount > maxChargedDeleteCount && e.store.GetPendingDeletionCount() >= mvcc.MaxPendingDeletionCount/2 {
		e.err = rpctypes.ErrGRPCRequestTooManyRequests
	}
	return operationCost + getRangeDeleteCost(keyCount)
}

func (e *estimator) estimateCompare(compare *wire.Compare) Cost {
	if len(compare.End) == 0 {
		return keyCompareCost
	}
	keyCount := e.countKeys(compare.Key, compare.End)
	if isExistenceCheck(compare) {
		keyCount = 1
	} else if revision := e.store.GetRevision(); isDecidableFromHistory(compare, keyCount, revision) {
		const typicalEventsPerRevision = 2
		keyCount = typicalEventsPerRevision * max(revision-compare.Number+1, 0)
	}
	return rangeSearchCost + keyCount*(1+getComparedBytesCost(compare))
}

func (e *estimator) estimateTxn(request *wire.TxnRequest) (cost Cost) {
	for index := range request.Compares {
		if cost += e.estimateCompare(&request.Compares[index]); cost > MaxWriteCost {
			return cost
		}
	}
	return cost + max(e.estimateBranch(request.Success), e.estimateBranch(request.Failure))
}

func (e *estimator) estimateBranch(branch []wire.Operation) (cost Cost) {
	for index := 0; index < len(branch) && cost <= MaxWriteCost; index++ {
		switch operation := &branch[index]; operation.Kind {
		case wire.OperationRange:
			cost += operationCost
		case wire.OperationPut:
			cost += e.estimatePut(&operation.Put)
		case wire.OperationDelete:
			cost += e.estimateDelete(&operation.Delete)
		case wire.OperationTxn:
			cost += 1 + e.estimateTxn(operation.Txn)
		}
	}
	return cost
}
