package fsm

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// This file tells the proposer which writes fit although the database quota is full.

const (
	// MaxReserveBytes bounds the reserve by which leases and workers may exceed the quota. It determines how entries of
	// VersionTenures apply.
	MaxReserveBytes = 32 << 20
	// MaxWorkerBytes bounds the memory of a worker besides the copy of its item.
	MaxWorkerBytes = maxOwnerBytes + 4*maxIdentifierBytes
	// minItemEntryBytes is a lower bound of the memory of an item in the table of queues.
	minItemEntryBytes = 184
)

// GetLeaseBytes returns the part of GetDataBytes that the leases take. Any goroutine may call it.
func (m *Machine) GetLeaseBytes() int64 { return lease.UsedSlotBytes * m.leaseCount.Load() }

// GetClaimBytes returns an upper bound of the memory of the workers that have a job. Any goroutine may call it.
func (m *Machine) GetClaimBytes() int64 {
	return MaxWorkerBytes*m.queues.GetTotalStatus().ClaimedItemCount + m.queues.GetClaimedBytes()
}

// GetDueGrantBytes returns an upper bound of the growth of GetClaimBytes by the grants that apply has delayed.
// Any goroutine may call it.
func (m *Machine) GetDueGrantBytes() int64 {
	return m.queues.GetDueGrantCount() * (MaxWorkerBytes + m.copySizes.maxBytes.Load())
}

// GetReservedBytes returns the part of GetDataBytes that is reserved for the copies of unclaimed items, and not
// allocated yet. Any goroutine may call it.
func (m *Machine) GetReservedBytes() int64 { return m.queues.GetReservedBytes() }

// Growth has upper bounds of the bytes that a write adds, minus those that it frees.
type Growth struct {
	// LocalBytes holds if the write applies to the local state.
	LocalBytes int64
	// MaxBytes holds after any other writes too. It deducts only what the write cannot succeed without: its job, and
	// the keys whose mod revisions it compares.
	MaxBytes int64
	// WorkerBytes is the part of both deductions that the job's worker takes. The next claim takes that again.
	WorkerBytes int64
}

// EstimateGrowth returns the Growth of request, a valid put, transaction or Complete of identity. That is negative if
// the request has no put, or is certain to fail for a lost job. Any goroutine may call it.
func (m *Machine) EstimateGrowth(kind command.Kind, request []byte, identity auth.Identity) Growth {
	noGrowth := Growth{LocalBytes: -1, MaxBytes: -1}
	unknownGrowth := Growth{LocalBytes: int64(len(request)), MaxBytes: int64(len(request))}
	var completion wire.CompleteRequest
	txn := &completion.Txn
	var err error
	switch kind { //nolint:exhaustive // The caller passes no other kind.
	case command.KindPut:
		txn.Success = []wire.Operation{{Kind: wire.OperationPut}}
		err = txn.Success[0].Put.Decode(request)
	case command.KindTxn:
		err = txn.DecodeWithLimit(request, wire.MaxRaisedTxnOperations)
	case command.KindComplete:
		err = completion.Decode(request)
	}
	if err != nil {
		return unknownGrowth
	}
	if txn.SummarizeOperations().PutCount == 0 {
		return noGrowth
	}
	user, err := m.GetAuthState().ResolveUser(identity)
	if err != nil {
		return unknownGrowth
	}
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	var worker, item kv.KeyValue
	if kind == command.KindComplete && coord.CanUseQueue(user.Access, coord.ParseName(completion.Key)) {
		var isLost bool
		if worker, item, isLost = readCompletedJob(view, &completion); isLost {
			return noGrowth
		}
	}
	var growth Growth
	estimateBytes := func(needsCompare bool) int64 {
		estimator := growthEstimator{
			view: view, access: user.Access, freedKeys: map[string]bool{}, remainingKeyCount: maxChargedDeleteCount,
		}
		growth.WorkerBytes = estimator.getFreedBytes(&worker)
		itemBytes := estimator.getFreedBytes(&item)
		if itemBytes > 0 {
			itemBytes += minItemEntryBytes
		}
		estimator.needsCompare = needsCompare
		return estimator.getTxnGrowth(txn) - growth.WorkerBytes - itemBytes
	}
	growth.LocalBytes = estimateBytes(false)
	growth.MaxBytes = estimateBytes(true)
	return growth
}

// readCompletedJob returns the keys that request deletes if it succeeds, or zero values if view does not tell.
// isLost means that request fails in the state of view and in every later one.
func readCompletedJob(view *mvcc.View, request *wire.CompleteRequest) (worker, item kv.KeyValue, isLost bool) {
	worker, _ = view.Get(request.Key)
	if worker.CreateRevision != request.Token || worker.ContenderState == kv.ContenderBroken {
		return kv.KeyValue{}, kv.KeyValue{}, request.Token <= view.GetRevision()
	}
	job, isJob := wire.DecodeJob(worker.Value)
	if !isJob || worker.ContenderState != kv.ContenderGranted {
		return kv.KeyValue{}, kv.KeyValue{}, false
	}
	item, _ = view.Get(workqueue.AppendItemKey(nil, coord.ParseName(request.Key), job.Item.ID))
	if item.ModRevision != request.ItemRevision {
		return kv.KeyValue{}, kv.KeyValue{}, request.ItemRevision <= view.GetRevision()
	}
	return worker, item, false
}

// ClaimDemand describes a Claim, or the next claim of a Complete, in the local state.
type ClaimDemand struct {
	// HasItems is true if the queue has an item, and HasFreeItem if its unclaimed items outnumber its waiting workers.
	HasItems    bool
	HasFreeItem bool
	// HasWorker is true if the claim repeats or replaces that of an existing worker.
	HasWorker    bool
	IsOnlyIfFree bool
	// MaxBytes is an upper bound of the growth of the allocated memory.
	MaxBytes int64
}

// EstimateClaim describes request, a valid Claim or Complete. A Complete without claim_next has the zero value.
// It may wait for the command that is being applied. Any goroutine may call it.
func (m *Machine) EstimateClaim(kind command.Kind, request []byte) (demand ClaimDemand) {
	var claim wire.AcquireRequest
	var workerKey []byte
	if kind == command.KindClaim {
		_ = claim.Decode(request) // It is valid.
		workerKey = coord.FormatKey(claim.Name, claim.Lease)
	} else {
		var completion wire.CompleteRequest
		if completion.Decode(request) != nil || !completion.ClaimsNext {
			return demand
		}
		workerKey = completion.Key
		claim.Name = coord.ParseName(workerKey)
	}
	var status workqueue.Status
	m.readLeaseTable(func() { status = m.queues.GetStatus(claim.Name) })
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	worker, hasWorker := view.Get(workerKey)
	demand = ClaimDemand{
		HasItems:     status.WaitingItemCount+status.ClaimedItemCount > 0,
		HasFreeItem:  status.WaitingItemCount > status.WaitingWorkerCount,
		HasWorker:    hasWorker,
		IsOnlyIfFree: claim.IsOnlyIfFree,
	}
	if demand.HasFreeItem {
		demand.MaxBytes = max(m.copySizes.getSlot(claim.Name).Load()-int64(len(worker.Key)+len(worker.Value)), 0)
	}
	if !hasWorker {
		demand.MaxBytes += MaxWorkerBytes
	} else if demand.MaxBytes <= freeCopyBytesPerStep {
		// Jobs of one size differ by their IDs.
		demand.MaxBytes = 0
	}
	return demand
}

// EstimateSubmission returns the Growth of request, a valid Submit of identity. LocalBytes is negative for a
// repetition, whose keys all exist, and whose caller must learn that its items were added. Any goroutine may call it.
func (m *Machine) EstimateSubmission(request []byte, identity auth.Identity) Growth {
	// An item counts twice.
	maxBytes := 2 * int64(len(request))
	var submission wire.SubmitRequest
	user, err := m.GetAuthState().ResolveUser(identity)
	if err != nil || submission.Decode(request) != nil || !coord.CanUseQueue(user.Access, submission.Name) {
		return Growth{LocalBytes: maxBytes, MaxBytes: maxBytes}
	}
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	// With since_revision, an item stays a duplicate after its completion. A deleted key of data is only replaced.
	isCertain := submission.SinceRevision != 0 && submission.SinceRevision <= view.GetRevision()
	for _, item := range submission.Items {
		record, isFound := view.Get(workqueue.AppendItemKey(nil, submission.Name, item.ID))
		if !isFound {
			return Growth{LocalBytes: maxBytes, MaxBytes: maxBytes}
		}
		isCertain = isCertain && len(item.Value) <= len(record.Value)
	}
	if isCertain {
		maxBytes = -1
	}
	return Growth{LocalBytes: -1, MaxBytes: maxBytes}
}

// growthEstimator computes an upper bound of the growth of the keys and values by one write. It ignores the keys that
// the caller may not write, whose sizes a refusal would reveal.
type growthEstimator struct {
	view   *mvcc.View
	access auth.Access
	// freedKeys have been deducted. Deletes may overlap.
	freedKeys map[string]bool
	// remainingKeyCount bounds the work for the deletes.
	remainingKeyCount int
	// With needsCompare, a key is deducted only if one of compares requires its current mod revision.
	needsCompare bool
	compares     []wire.Compare
}

// getFreedBytes returns the size of record, which may be absent, unless that is deducted already.
func (g *growthEstimator) getFreedBytes(record *kv.KeyValue) int64 {
	if record.Version == 0 || g.freedKeys[string(record.Key)] || !g.access.CanWrite(record.Key, nil) {
		return 0
	}
	if g.needsCompare && !slices.ContainsFunc(g.compares, func(compare wire.Compare) bool {
		return compare.Target == pb.Compare_MOD && compare.Result == pb.Compare_EQUAL &&
			compare.Number == record.ModRevision && len(compare.End) == 0 && bytes.Equal(compare.Key, record.Key)
	}) {
		return 0
	}
	g.freedKeys[string(record.Key)] = true
	return mvcc.GetLiveBytes(record)
}

// getRemovedBytes is getFreedBytes for a key that an operation overwrites or deletes.
func (g *growthEstimator) getRemovedBytes(record *kv.KeyValue) int64 {
	if isJobCopy(record) {
		return 0
	}
	return g.getFreedBytes(record)
}

// isJobCopy reports whether record is a worker's key with its job. Only a completion frees that for good: after any
// other removal, the next claim copies the item again.
func isJobCopy(record *kv.KeyValue) bool {
	if record.ContenderState < kv.ContenderGranted {
		return false
	}
	_, isJob := wire.DecodeJob(record.Value)
	return isJob
}

// getTxnGrowth considers only branches with a put, because the others may always run.
func (g *growthEstimator) getTxnGrowth(request *wire.TxnRequest) int64 {
	growthBytes := int64(-1)
	g.compares = request.Compares
	for _, branch := range [...][]wire.Operation{request.Success, request.Failure} {
		if hasPut(branch) {
			growthBytes = max(growthBytes, g.getBranchGrowth(branch, true))
		}
		// The compares do not hold in the failure branch.
		g.compares = nil
	}
	return growthBytes
}

func hasPut(branch []wire.Operation) bool {
	return (&wire.TxnRequest{Success: branch}).SummarizeOperations().PutCount > 0
}

// getBranchGrowth deducts what branch frees only if isCertain, which is false for that of a nested transaction.
func (g *growthEstimator) getBranchGrowth(branch []wire.Operation, isCertain bool) (growthBytes int64) {
	for index := range branch {
		switch operation := &branch[index]; {
		case operation.Kind == wire.OperationTxn:
			nested := operation.Txn
			growthBytes += max(g.getBranchGrowth(nested.Success, false), g.getBranchGrowth(nested.Failure, false))
		case operation.Kind == wire.OperationPut:
			put := &operation.Put
			growthBytes += mvcc.GetLiveBytes(&kv.KeyValue{Key: put.Key, Value: put.Value})
			if previous, _ := g.view.Get(put.Key); isCertain && !put.IgnoresValue {
				growthBytes -= g.getRemovedBytes(&previous)
			}
		case operation.Kind == wire.OperationDelete && isCertain && g.remainingKeyCount > 0 &&
			g.access.CanWrite(operation.Delete.Key, operation.Delete.End):
			g.view.Scan(operation.Delete.Key, operation.Delete.End, func(record kv.KeyValue) bool {
				growthBytes -= g.getRemovedBytes(&record)
				g.remainingKeyCount--
				return g.remainingKeyCount > 0
			})
		}
	}
	return growthBytes
}
