package fsm

import (
	"slices"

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

// maxWorkerBytes bounds the memory of a worker besides the copy of its item.
const maxWorkerBytes = maxOwnerBytes + 4*maxIdentifierBytes

// GetLeaseBytes returns the part of GetDataBytes that the leases take. Any goroutine may call it.
func (m *Machine) GetLeaseBytes() int64 { return lease.UsedSlotBytes * m.leaseCount.Load() }

// GetClaimBytes returns an upper bound of the memory of the workers that have a job. Any goroutine may call it.
func (m *Machine) GetClaimBytes() int64 {
	return maxWorkerBytes*m.queues.GetTotalStatus().ClaimedItemCount + m.queues.GetClaimedBytes()
}

// GetReservedBytes returns the part of GetDataBytes that is reserved for the copies of unclaimed items, and not
// allocated yet. Any goroutine may call it.
func (m *Machine) GetReservedBytes() int64 { return m.queues.GetReservedBytes() }

// AddsData reports whether request, a valid put, transaction or Complete of identity, has a put and does not free more
// than it adds in the local state. Any goroutine may call it.
func (m *Machine) AddsData(kind command.Kind, request []byte, identity auth.Identity) bool {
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
	if err != nil || txn.SummarizeOperations().PutCount == 0 {
		return err != nil
	}
	user, err := m.GetAuthState().ResolveUser(identity)
	if err != nil {
		return true
	}
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	growth := growthEstimator{
		view: view, access: user.Access, freedKeys: map[string]bool{}, remainingKeyCount: maxChargedDeleteCount,
	}
	freedBytes := growth.getJobBytes(completion.Key, completion.Token)
	return growth.getTxnGrowth(txn)-freedBytes >= 0
}

// AddsItems reports whether request, a valid Submit of identity, has an item whose key is absent in the local state.
// Any other is a repetition, whose caller must learn that its items were added. Any goroutine may call it.
func (m *Machine) AddsItems(request []byte, identity auth.Identity) bool {
	var submission wire.SubmitRequest
	user, err := m.GetAuthState().ResolveUser(identity)
	if err != nil || submission.Decode(request) != nil || !coord.CanUseQueue(user.Access, submission.Name) {
		return true
	}
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	return slices.ContainsFunc(submission.Items, func(item wire.Item) bool {
		_, isFound := view.Get(workqueue.AppendItemKey(nil, submission.Name, item.ID))
		return !isFound
	})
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
}

// getFreedBytes returns the size of record, which may be absent, unless that is deducted already.
func (g *growthEstimator) getFreedBytes(record *kv.KeyValue) int64 {
	if record.Version == 0 || g.freedKeys[string(record.Key)] || !g.access.CanWrite(record.Key, nil) {
		return 0
	}
	g.freedKeys[string(record.Key)] = true
	return mvcc.GetLiveBytes(record)
}

// getJobBytes returns the size of the worker with key and token and of its item, or 0 if there is none.
func (g *growthEstimator) getJobBytes(key []byte, token int64) int64 {
	if len(key) == 0 {
		return 0
	}
	worker, _ := g.view.Get(key)
	job, isJob := wire.DecodeJob(worker.Value)
	if !isJob || worker.CreateRevision != token {
		return 0
	}
	item, _ := g.view.Get(workqueue.AppendItemKey(nil, coord.ParseName(key), job.Item.ID))
	return g.getFreedBytes(&worker) + g.getFreedBytes(&item)
}

// getTxnGrowth considers only branches with a put, because the others may always run.
func (g *growthEstimator) getTxnGrowth(request *wire.TxnRequest) int64 {
	growthBytes := int64(-1)
	for _, branch := range [...][]wire.Operation{request.Success, request.Failure} {
		if hasPut(branch) {
			growthBytes = max(growthBytes, g.getBranchGrowth(branch, true))
		}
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
				growthBytes -= g.getFreedBytes(&previous)
			}
		case operation.Kind == wire.OperationDelete && isCertain && g.remainingKeyCount > 0 &&
			g.access.CanWrite(operation.Delete.Key, operation.Delete.End):
			g.view.Scan(operation.Delete.Key, operation.Delete.End, func(record kv.KeyValue) bool {
				growthBytes -= g.getFreedBytes(&record)
				g.remainingKeyCount--
				return g.remainingKeyCount > 0
			})
		}
	}
	return growthBytes
}
