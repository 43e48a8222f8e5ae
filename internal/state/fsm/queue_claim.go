package fsm

import (
	"bytes"
	"cmp"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// maxOwnerBytes limits the value of a Claim, which each of its jobs repeats.
const maxOwnerBytes = 16 << 10

// reservedWorkerCount bounds the waiting workers of hasWorkerReserve. It determines how entries apply.
const reservedWorkerCount = 1024

var (
	errWorkerKeyExists = newFailure(coordinationpb.Failure_REASON_KEY_EXISTS,
		"the key NAME/<lease ID> exists, but is not this lease's worker from Claim")
	errSecondWorker = newFailure(coordinationpb.Failure_REASON_KEY_EXISTS,
		"new_lease already has a worker in this queue; transfer the job to another lease")
	errItemChanged = newFailure(coordinationpb.Failure_REASON_CONTENDER_LOST,
		"the claimed item was deleted, or does not have item_revision; release the claim")
	errFenceFailed = newFailure(coordinationpb.Failure_REASON_FENCE_FAILED,
		"the key of a fence does not have its token as the create revision, or has changed after its max_mod_revision")
	errWorkerValue = newFailure(coordinationpb.Failure_REASON_DEFINITION_MISMATCH,
		"the value of a worker's key is its job, so Proclaim cannot change it")
	errOperationKind = status.Error(codes.InvalidArgument,
		"quorate: an operation of Complete must be a put or a delete")
	errPutOfClaim = status.Error(codes.InvalidArgument,
		"quorate: an operation of Complete must not put the key of the worker or of its item")
)

func decodeClaim(request *wire.AcquireRequest, message []byte) error {
	if err := command.DecodeAcquire(request, message); err != nil {
		return err
	}
	return cmp.Or(checkQueueName(request.Name), checkFieldLength("value", request.Value, maxOwnerBytes))
}

func decodeComplete(request *wire.CompleteRequest, message []byte) error {
	switch err := request.Decode(message); {
	case err != nil:
		return err
	case len(request.Key) == 0:
		return command.NewMissingFieldError("key")
	case request.Lease == 0:
		return command.NewMissingFieldError("lease")
	case request.Token <= 0:
		return command.NewMissingFieldError("token")
	case request.ItemRevision <= 0:
		return command.NewMissingFieldError("item_revision")
	}
	for index := range request.Txn.Success {
		if kind := request.Txn.Success[index].Kind; kind != wire.OperationPut && kind != wire.OperationDelete {
			return errOperationKind
		}
	}
	return request.CheckOperations()
}

// estimateCompletion validates message, and returns its Write.Cost. Any goroutine may call it.
func (m *Machine) estimateCompletion(message []byte) (Cost, error) {
	var request wire.CompleteRequest
	if err := decodeComplete(&request, message); err != nil {
		return 0, err
	}
	e := estimator{store: m.store}
	cost := 2*coordinationCost + e.estimateTxn(&request.Txn) + m.estimateTxnCopy(&request.Txn)
	if e.view != nil {
		e.view.Close()
	}
	return min(cost, MaxWriteCost) + Cost(e.slotCount/slotsPerCost), e.err
}

func (m *Machine) applyClaim(c *command.Decoded) error {
	var request wire.AcquireRequest
	if err := decodeClaim(&request, c.Request); err != nil {
		return err
	}
	if !coord.CanUseQueue(m.executor.access, request.Name) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	target, err := m.checkRenewableLease(request.Lease, request.Epoch)
	if err != nil {
		return err
	}
	put := m.buildWorkerPut(&request)
	switch existing, record := m.findLeaseWorker(put.Key, request.Lease); {
	case existing != nil:
		m.appendWorker(m.reuseContender(existing, request.ChecksLossRevision).Key)
	case record.Version != 0:
		return cmp.Or(m.checkQueueDefinition(request.Name), errWorkerKeyExists)
	default:
		if err := m.claimWithNewWorker(c, &request, target); err != nil {
			return err
		}
	}
	m.raiseEpoch(target, request.Epoch)
	m.executor.appendHeader(m.store.GetRevision())
	return nil
}

// findLeaseWorker returns the worker of leaseID in a queue, or nil, and the current version of key, which is that of
// coord.FormatKey for both. A worker that has moved to the lease has another key.
func (m *Machine) findLeaseWorker(key []byte, leaseID int64) (*coord.Contender, kv.KeyValue) {
	existing, record := m.findContender(key)
	if existing != nil && existing.Form == coord.FormWorker && existing.Lease == leaseID {
		return existing, record
	}
	if m.locks.HasMoved() && m.GetVersion() >= VersionTenures {
		for moved := range m.skipDeleted(m.locks.ScanMoved(coord.ParseName(key), leaseID, coord.Position{})) {
			if moved.Form == coord.FormWorker {
				return moved, record
			}
		}
	}
	return nil, record
}

// checkWorkerTransfer refuses to give leaseID a second worker in the queue of contender, which may be of any form.
func (m *Machine) checkWorkerTransfer(contender *coord.Contender, leaseID int64) error {
	if contender.Form != coord.FormWorker || contender.Lease == leaseID || m.GetVersion() < VersionTenures {
		return nil
	}
	if existing, _ := m.findLeaseWorker(coord.FormatKey(contender.GetName(), leaseID), leaseID); existing != nil {
		return errSecondWorker
	}
	return nil
}

// buildWorkerPut returns the put that creates the waiting worker of request. It is valid until the next call.
func (m *Machine) buildWorkerPut(request *wire.AcquireRequest) *wire.PutRequest {
	put := &m.primitives.workerPut
	key := coord.AppendKey(put.Key[:0], request.Name, request.Lease)
	*put = wire.PutRequest{Key: key, Value: request.Value, Lease: request.Lease}
	return put
}

// claimWithNewWorker follows buildWorkerPut, whose key is absent.
func (m *Machine) claimWithNewWorker(c *command.Decoded, request *wire.AcquireRequest, target *lease.Lease) error {
	put := &m.primitives.workerPut
	if err := cmp.Or(m.checkQueueDefinition(request.Name), m.checkWorkerPut(put, target)); err != nil {
		return err
	}
	item, record := m.findClaimableItem(request.Name)
	if item != nil && m.mustDelayGrant(&record, request.IsOnlyIfFree) {
		if request.IsOnlyIfFree {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		item = nil
	} else if item == nil {
		if request.IsOnlyIfFree {
			return m.checkNoReadyItem(request.Name)
		}
		if m.exceedsQuotaLimit(MaxReserveBytes) {
			// Several replicas have admitted a claim for the same item.
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		// Only a worker that waits is subject to quotas, so that workers can empty a queue that has filled one.
		if !m.hasWorkerReserve(request.Name) {
			if _, err := m.beginCheckedPut(put); err != nil {
				return err
			}
		}
	}
	m.beginLossRevision(target, m.store.GetRevision())
	m.createWorker(put, newWorkerOrigin(c, request.ChecksLossRevision), item, &record)
	return nil
}

// checkNoReadyItem makes a Claim with only_if_free retry while the backlog or a sweep delays the grants of name. Only
// their end shows whether an item remains.
func (m *Machine) checkNoReadyItem(name []byte) error {
	if m.GetVersion() >= VersionTenures && m.queues.FindFirst(name, workqueue.StateReady) != nil {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

// hasWorkerReserve reports whether a waiting worker of name may exceed the quotas of prefixes. Those count the copies
// of the claimed items, which may yet return to the queue.
func (m *Machine) hasWorkerReserve(name []byte) bool {
	if m.quotas.IsEmpty() || m.GetVersion() < VersionTenures {
		return false
	}
	status := m.queues.GetStatus(name)
	return status.ClaimedItemCount > 0 && status.WaitingWorkerCount < reservedWorkerCount
}

// mustDelayGrant reports whether a new worker waits for a later entry to copy item.
func (m *Machine) mustDelayGrant(item *kv.KeyValue, isOnlyIfFree bool) bool {
	limitBytes := int64(maxGrantedBytesPerEntry)
	if isOnlyIfFree {
		// It cannot wait, so it is refused like any other command.
		limitBytes = maxCopiedBytesPerEntry
	}
	return len(item.Value) > freeCopyBytesPerStep && m.hasReachedCopyLimit(limitBytes)
}

func newWorkerOrigin(c *command.Decoded, checksLoss bool) coord.Origin {
	return coord.Origin{Form: coord.FormWorker, User: string(c.Name), ChecksLoss: checksLoss}
}

// checkWorkerPut has the checks of a put that creates a leased key, except for those of quotas and cost.
func (m *Machine) checkWorkerPut(put *wire.PutRequest, target *lease.Lease) error {
	m.executor.transaction = m.store.Begin()
	if !m.canAttachKey(target, put.Key) {
		return ErrLeaseFull
	}
	return cmp.Or(m.checkOwnerAccess(target, put.Key), m.checkRestoreDelay(), m.checkTryLock(put))
}

// createWorker commits put, and adds the worker to the response.
// It claims item, whose key has record, unless that is nil.
func (m *Machine) createWorker(put *wire.PutRequest, origin coord.Origin, item *workqueue.Entry, record *kv.KeyValue) {
	state := kv.ContenderWaiting
	if item != nil {
		state = kv.ContenderGranted
		put.Value = m.encodeJob(item, record, put.Value)
	}
	transaction := m.store.Begin()
	contender := m.putNewContender(transaction, put, origin, state)
	transaction.Commit()
	m.totalCost += contenderCost + queueEntryCost + getPutCost(put)
	put.Value = nil
	worker := workqueue.NewWorker(workqueue.StateWaiting, contender.Key, contender.Token)
	if item != nil {
		m.queues.Replace(contender.GetName(), item, item.NewClaim(worker))
	} else {
		m.queues.Insert(contender.GetName(), worker)
		m.touchName(contender.GetName())
	}
	m.appendWorker(contender.Key)
}

// appendWorker adds the fields contender and job of a ClaimResponse.
func (m *Machine) appendWorker(key []byte) {
	e := &m.executor
	if !e.isResponding {
		return
	}
	record := m.store.GetUncommitted(key)
	e.response = wire.AppendAcquiredContender(e.response, &record, int64(coord.FormWorker), &wire.AcquireRequest{})
	if record.ContenderState == kv.ContenderWaiting {
		return
	}
	if _, isJob := wire.DecodeJob(record.Value); isJob {
		e.appendOrDeferJob(&record)
	}
}

func (m *Machine) applyComplete(c *command.Decoded) error {
	request := &m.primitives.complete
	// The request must not keep its entry in memory.
	defer func() {
		clear(request.Txn.Compares)
		clear(request.Txn.Success)
		request.Key = nil
	}()
	if err := decodeComplete(request, c.Request); err != nil {
		return err
	}
	target, worker, err := m.findIntactContender(request)
	if err != nil {
		return err
	}
	// The store's memory of the job stays valid after its deletion.
	job, _ := wire.DecodeJob(m.store.GetUncommitted(worker.Key).Value)
	claim, item, err := m.findIntactClaim(worker, request)
	if err != nil {
		return err
	}
	m.executor.transaction = m.store.Begin()
	if err := m.runCompletionTxn(&request.Txn, worker.Key, item.Key); err != nil {
		return err
	}
	m.commitCompletion(worker, claim, &item, len(request.Txn.Success) > 0)
	m.raiseEpoch(target, request.Epoch)
	revision := m.store.GetRevision()
	if request.ClaimsNext {
		m.claimNext(c, worker, target, job.Owner)
	}
	if m.GetVersion() < VersionTenures {
		revision = m.store.GetRevision()
	}
	m.executor.appendHeader(revision)
	return nil
}

// findIntactClaim returns the claim of worker and the key of its item, if request may complete it.
func (m *Machine) findIntactClaim(
	worker *coord.Contender, request *wire.CompleteRequest,
) (claim *workqueue.Entry, item kv.KeyValue, err error) {
	if worker.Form != coord.FormWorker {
		err = newMismatchError("the key %.256q is the contender of a lock, expected a worker", worker.Key)
		return nil, item, err
	}
	if worker.State == kv.ContenderWaiting {
		return nil, item, errNotGranted
	}
	claim = m.queues.FindWorker(worker.GetName(), workqueue.StateClaimed, worker.Token)
	if claim == nil || claim.IsOverwritten {
		return nil, item, errItemChanged
	}
	item, isPresent := m.readItem(claim)
	if !isPresent || item.ModRevision != request.ItemRevision {
		return nil, item, errItemChanged
	}
	for index := range request.Txn.Success {
		// A revision has at most one event per key.
		operation := &request.Txn.Success[index]
		if operation.Kind == wire.OperationPut &&
			(bytes.Equal(operation.Put.Key, worker.Key) || string(operation.Put.Key) == claim.ItemKey) {
			return nil, item, errPutOfClaim
		}
	}
	return claim, item, nil
}

// runCompletionTxn checks the fences and executes the operations in the executor's transaction, which stays open.
// The deletion of workerKey and itemKey, which follows, makes room for its puts.
func (m *Machine) runCompletionTxn(request *wire.TxnRequest, workerKey, itemKey []byte) (err error) {
	e := &m.executor
	if len(request.Compares)+len(request.Success) == 0 {
		return nil
	}
	e.plan.completedWorkerKey = workerKey
	e.planDeletion(workerKey, nil)
	e.planDeletion(itemKey, nil)
	e.executeSilently(func() { err = e.runTxn(e.transaction, request) })
	e.clearPlan()
	if err == nil && !e.outcomes[0] {
		return errFenceFailed
	}
	return err
}

// commitCompletion deletes item, the key of claim, and worker, unless an operation has deleted them, and commits.
func (m *Machine) commitCompletion(
	worker *coord.Contender, claim *workqueue.Entry, item *kv.KeyValue, hasOperations bool,
) {
	transaction := m.executor.transaction
	itemKey := claim.GetItemKey()
	if hasOperations {
		_, claim = m.queues.FindItem(itemKey)
		*item, _ = transaction.Get(itemKey)
	}
	if claim != nil {
		m.queues.Remove(worker.GetName(), claim)
	}
	// deleteKey would search for the removed entry among all ready items, which is a cache miss in a long queue.
	m.recordDeletionInLocks(item)
	m.deleteForgottenKey(transaction, itemKey)
	if hasOperations {
		worker, _ = m.findContender(worker.Key)
	}
	if worker != nil {
		m.deleteReleased(transaction, worker)
	}
	m.commitWrite(transaction)
	m.totalCost += operationCost + contenderCost + queueEntryCost
	m.countQueueEvent(&m.queueCounters.completedCount)
}

// claimNext repeats the Claim of the completed worker, if it can. Its key has just been deleted, so no quota applies.
func (m *Machine) claimNext(c *command.Decoded, worker *coord.Contender, target *lease.Lease, owner []byte) {
	options := wire.AcquireOptions{Lease: target.ID, Value: owner}
	put := m.buildWorkerPut(&wire.AcquireRequest{AcquireOptions: options, Name: worker.GetName()})
	moved, existing := m.findLeaseWorker(put.Key, target.ID)
	if moved != nil || existing.Version != 0 || len(owner) > maxOwnerBytes || m.checkWorkerPut(put, target) != nil {
		return
	}
	item, record := m.findClaimableItem(worker.GetName())
	if m.mustDelayGrant(&record, false) {
		item = nil
	}
	m.createWorker(put, newWorkerOrigin(c, worker.ChecksLoss), item, &record)
}
