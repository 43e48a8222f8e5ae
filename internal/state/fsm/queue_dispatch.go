package fsm

import (
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// This file has the work of queues that apply does on its own behalf, paced like the grants of locks.
// All its constants determine how entries apply.
const (
	// queueEntryCost is that of a change of the table of queues, or of the check of an entry against the store.
	queueEntryCost Cost = 4
	// sweptEntriesPerStep is the part of a sweep per grantStepInterval, which takes about a quarter of the apply loop.
	sweptEntriesPerStep = 512
	// minWorkerTTLPercent of its lease's TTL must remain for a waiting worker to get a job. With less, a worker has
	// stopped by the schedule of docs/leases.md, or has died.
	minWorkerTTLPercent = 30
	// maxRetainedJobBytes limits the buffer that is kept for the next job.
	maxRetainedJobBytes = 64 << 10
)

// readItem returns the current version of the key of entry, and whether that is still its item.
func (m *Machine) readItem(entry *workqueue.Entry) (record kv.KeyValue, isPresent bool) {
	record = m.store.GetUncommitted(entry.GetItemKey())
	return record, record.CreateRevision == entry.Revision
}

// findWorker returns the contender of the worker of entry and the version of its key, or nil if it is deleted.
func (m *Machine) findWorker(entry *workqueue.Entry) (*coord.Contender, kv.KeyValue) {
	contender, record := m.findContender(entry.GetWorkerKey())
	if record.CreateRevision != entry.Token {
		return nil, record
	}
	return contender, record
}

// findClaimableItem returns the item that a new worker of name gets at once, or nil. It removes a bounded number
// of entries that a sweep has not reached yet, and returns nil if there are more.
func (m *Machine) findClaimableItem(name []byte) (*workqueue.Entry, kv.KeyValue) {
	for range sweptEntriesPerStep {
		item := m.queues.FindFirst(name, workqueue.StateReady)
		if item == nil {
			break
		}
		deleted := m.queues.FindFirst(name, workqueue.StateWaiting)
		if deleted == nil {
			if record, isPresent := m.readItem(item); isPresent {
				return item, record
			}
			deleted = item
		} else if worker, _ := m.findWorker(deleted); worker != nil {
			break
		}
		m.queues.Remove(name, deleted)
		m.totalCost += queueEntryCost
	}
	return nil, kv.KeyValue{}
}

// encodeJob returns the job of the next claim of item, whose key has record. It is valid until the next call.
func (m *Machine) encodeJob(item *workqueue.Entry, record *kv.KeyValue, owner []byte) []byte {
	_, id := workqueue.ParseItemKey(record.Key)
	job := wire.Job{
		Item:         wire.Item{ID: id, Value: record.Value, Priority: item.Priority},
		Attempt:      item.AttemptCount + 1,
		ItemRevision: record.ModRevision,
		// Only a put of the worker's key can have made it longer.
		Owner: owner[:min(len(owner), maxOwnerBytes)],
	}
	encoded := job.AppendFields(m.primitives.job[:0])
	if cap(encoded) <= maxRetainedJobBytes {
		m.primitives.job = encoded
	}
	return encoded
}

// advanceQueue does the due work of the queue name, each step at a revision of its own, and returns its cost.
// It adds name to the backlog if that reaches maxCost.
func (m *Machine) advanceQueue(name []byte, maxCost Cost) (cost Cost) {
	if m.primitives.submittedItem != nil {
		cost = m.grantSubmittedItem(name)
	}
	for entry := m.queues.FindDue(name); entry != nil; entry = m.queues.FindDue(name) {
		if cost >= maxCost {
			m.locks.Backlog.Push(name)
			break
		}
		cost += queueEntryCost
		switch entry.State { //nolint:exhaustive // FindDue returns no other state.
		case workqueue.StateWaiting:
			cost += m.grantItem(name, entry)
		case workqueue.StateExhausted:
			cost += m.moveToDeadLetter(name, entry)
		case workqueue.StatePreempted:
			cost += m.markPreempted(name, entry)
		}
	}
	return cost
}

// grantItem gives the first item of name to the worker of waiting, or removes one of the two that is not eligible.
func (m *Machine) grantItem(name []byte, waiting *workqueue.Entry) Cost {
	item := m.queues.FindFirst(name, workqueue.StateReady)
	itemRecord, isPresent := m.readItem(item)
	if !isPresent {
		m.queues.Remove(name, item)
		return 0
	}
	worker, workerRecord := m.findWorker(waiting)
	if worker == nil {
		m.queues.Remove(name, waiting)
		return 0
	}
	if !m.isEligibleWorker(worker) {
		return m.deleteContender(worker)
	}
	m.queues.Replace(name, item, item.NewClaim(waiting))
	m.queues.Remove(name, waiting)
	return m.putJob(worker, m.encodeJob(item, &itemRecord, workerRecord.Value))
}

// grantSubmittedItem has the result and the cost of an insertion of primitives.submittedItem and of its grant, or only
// inserts it if the first waiting worker of name is not eligible.
func (m *Machine) grantSubmittedItem(name []byte) Cost {
	item := m.primitives.submittedItem
	m.primitives.submittedItem = nil
	itemRecord, _ := m.readItem(item)
	waiting := m.queues.FindFirst(name, workqueue.StateWaiting)
	worker, workerRecord := m.findWorker(waiting)
	if worker == nil || !m.isEligibleWorker(worker) {
		m.queues.Insert(name, item)
		return 0
	}
	job := m.encodeJob(item, &itemRecord, workerRecord.Value)
	item.SetClaim(waiting)
	m.queues.Replace(name, waiting, item)
	return queueEntryCost + m.putJob(worker, job)
}

// isEligibleWorker reports whether worker could run a job. A grant to any other would use up an attempt.
func (m *Machine) isEligibleWorker(worker *coord.Contender) bool {
	// Without a lease, nothing would return the item.
	target := m.leases.Find(worker.Lease)
	if !isRenewable(target) {
		return false
	}
	var minRemainingTime time.Duration
	if m.GetVersion() >= VersionTenures {
		minRemainingTime = time.Duration(target.TTLSeconds) * (time.Second / 100 * minWorkerTTLPercent)
	}
	return target.Deadline-m.GetLogTime() > minRemainingTime && m.isStillPermitted(worker)
}

// putJob commits the grant of worker with job as its value, and returns the cost.
func (m *Machine) putJob(worker *coord.Contender, job []byte) Cost {
	transaction := m.store.Begin()
	put := wire.PutRequest{Key: worker.Key, Value: job, Lease: worker.Lease}
	m.putContender(transaction, &put, kv.ContenderGranted)
	m.locks.SetState(worker, kv.ContenderGranted)
	transaction.Commit()
	return contenderCost + getPutCost(&put)
}

// markPreempted gives notice to the worker of entry, as Break does. One that sees no mark learns from its Complete.
func (m *Machine) markPreempted(name []byte, entry *workqueue.Entry) Cost {
	m.queues.Remove(name, entry)
	worker, _ := m.findWorker(entry)
	if worker == nil || worker.State != kv.ContenderGranted || !worker.ObservesMark() {
		return 0
	}
	// The caller adds the cost to the total.
	previousCost := m.totalCost
	m.markContender(worker)
	cost := m.totalCost - previousCost
	m.totalCost = previousCost
	return cost
}

// advanceQueueSweep continues the search for the entries whose keys a large range delete has deleted.
func (m *Machine) advanceQueueSweep(previousTime, logTime time.Duration) {
	if !m.queues.IsSweeping() {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	stepCount := min(logTime/grantStepInterval-previousTime/grantStepInterval, maxGrantSteps)
	for count := stepCount * sweptEntriesPerStep; count > 0 && m.queues.IsSweeping(); count-- {
		m.sweepEntry()
	}
	m.grantTouchedNames()
}

// sweepEntry checks the next entry against the store. It writes no key.
func (m *Machine) sweepEntry() {
	m.totalCost += queueEntryCost
	name, entry := m.queues.AdvanceSweep()
	if entry == nil {
		return
	}
	if entry.ItemKey != "" {
		if _, isPresent := m.readItem(entry); !isPresent {
			m.dropItem(name, entry)
			return
		}
	}
	if entry.WorkerKey != "" && m.store.GetUncommitted(entry.GetWorkerKey()).CreateRevision != entry.Token {
		m.dropWorker(name, entry, false)
		m.touchName(name)
	}
}

// returnFormerClaims follows the deletion of all workers from a machine that is not part of a cluster.
func (m *Machine) returnFormerClaims() {
	for m.queues.SweepAll(); m.queues.IsSweeping(); {
		m.sweepEntry()
	}
	for _, name := range m.touchedNames {
		if m.queues.FindDue(name) != nil {
			m.locks.Backlog.Push(name)
		}
	}
	m.touchedNames = nil
}
