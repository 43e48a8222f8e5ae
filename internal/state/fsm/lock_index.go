package fsm

import (
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// This file keeps Machine.locks equal to the store's contenders. The table may also hold those that a pending range
// delete hides, which differ between replicas. So every decision reads it through a function that skips them.

// maxVisitedContenders is the number of contenders for which a large range delete records the loss one by one.
// It determines how entries apply.
const maxVisitedContenders = 1024

// GetLockCounts describes the contenders that apply grants. Any goroutine may call it.
func (m *Machine) GetLockCounts() coord.Counts { return m.locks.GetCounts() }

// isDeleted reports whether a pending range delete hides contender.
func (m *Machine) isDeleted(contender *coord.Contender) bool {
	return m.store.HasPendingDeletion() && m.store.GetUncommitted(contender.Key).CreateRevision != contender.Token
}

// removeIfDeleted is isDeleted, and also removes such a contender from the table, with its queue if that was deleted.
func (m *Machine) removeIfDeleted(contender *coord.Contender) bool {
	if !m.isDeleted(contender) {
		return false
	}
	m.locks.RetireQueue(contender, m.store.FindCoveringDeletion(coord.GetQueueRange(contender.GetName())))
	m.locks.Remove(contender)
	return true
}

// skipDeleted yields those of contenders that exist.
func (m *Machine) skipDeleted(contenders iter.Seq[*coord.Contender]) iter.Seq[*coord.Contender] {
	return func(yield func(*coord.Contender) bool) {
		for contender := range contenders {
			if !m.removeIfDeleted(contender) && !yield(contender) {
				return
			}
		}
	}
}

// findFirstContender returns the oldest contender of name, or nil.
func (m *Machine) findFirstContender(name []byte) *coord.Contender {
	for {
		first := m.locks.FindFirst(name)
		if first == nil || !m.removeIfDeleted(first) {
			return first
		}
	}
}

// findContender returns the current version of key, and its contender, which is nil if key is absent or other data.
func (m *Machine) findContender(key []byte) (*coord.Contender, kv.KeyValue) {
	record := m.store.GetUncommitted(key)
	if !coord.IsContender(&record) {
		return nil, record
	}
	return m.locks.Find(&record), record
}

// findAcquired returns any contender of Acquire for name, or nil. A name that has one is protected from try-locks.
func (m *Machine) findAcquired(name []byte) *coord.Contender {
	for {
		contender := m.locks.FindAcquired(name)
		if contender == nil || !m.removeIfDeleted(contender) {
			return contender
		}
	}
}

// findInClass returns any contender of class for name, or nil.
func (m *Machine) findInClass(name []byte, class coord.Class) *coord.Contender {
	for {
		contender := m.locks.FindInClass(name, class)
		if contender == nil || !m.removeIfDeleted(contender) {
			return contender
		}
	}
}

// insertContender adds contender to the table, but not to a queue that was deleted, which could then not be retired.
func (m *Machine) insertContender(contender *coord.Contender) {
	if !m.store.HasPendingDeletion() {
		m.locks.Insert(contender)
		return
	}
	m.findFirstContender(contender.GetName())
	m.locks.Insert(contender)
	if revision := m.store.FindCoveringDeletion(coord.GetQueueRange(contender.GetName())); revision != 0 {
		m.locks.RecordRecreation(contender, revision)
	}
}

// hashOrigin adds the Origin of contender to the state hash. It must follow each change of that Origin.
func (m *Machine) hashOrigin(contender *coord.Contender) {
	var buffer [128]byte
	m.hashChange(uint64(contender.Token), xxh3.Hash(contender.AppendOrigin(buffer[:0])), 0)
}

func (m *Machine) replaceOrigin(contender *coord.Contender, origin coord.Origin) *coord.Contender {
	replacement := m.locks.ReplaceOrigin(contender, origin)
	m.hashOrigin(replacement)
	return replacement
}

// recordLoss raises the loss revision of leaseID to that of the open transaction, unless the lease has none.
func (m *Machine) recordLoss(leaseID int64) {
	target := m.leases.Find(leaseID)
	if target == nil {
		return
	}
	if state := m.leases.GetLockState(target); state.LossRevision != 0 {
		state.LossRevision = m.store.GetRevision() + 1
		m.leases.SetLockState(target, state)
	}
}

// indexClientKey adds the current version of key to the table, if it is a contender.
func (m *Machine) indexClientKey(key []byte) {
	if record := m.store.GetUncommitted(key); coord.IsContender(&record) {
		m.insertContender(coord.NewContender(&record, coord.Origin{Form: coord.FormClientKey}))
	}
}

// indexPlainPut follows a client's put, which has replaced previous with another lease or created a leased key.
func (m *Machine) indexPlainPut(previous *kv.KeyValue, request *wire.PutRequest) {
	if request.Lease == 0 {
		m.touchIfProtected(request.Key)
	}
	if !coord.IsContender(previous) {
		if kv.IsContenderKey(kv.GetQueuePrefix(request.Key), request.Key, request.Lease) {
			m.indexClientKey(request.Key)
		}
		return
	}
	if m.GetVersion() < VersionContenders {
		m.movedContenders[m.store.FindKeyID(request.Key)] = struct{}{}
	}
	contender := m.locks.Find(previous)
	if current := m.store.GetUncommitted(request.Key); !coord.IsContender(&current) {
		// Before VersionContenders, a contender leaves its queue with its lease.
		m.locks.Remove(contender)
		return
	}
	m.recordLoss(contender.Lease)
	m.locks.SetLease(contender, request.Lease)
	m.shareContender(contender)
}

// forgetContender precedes the deletion of contender in the open transaction, which must end with commitWrite.
func (m *Machine) forgetContender(contender *coord.Contender) {
	m.locks.Remove(contender)
	m.forgetWorker(contender, false)
	if contender.IsAcquiredHolder() {
		m.deletedHolderKeys = append(m.deletedHolderKeys, contender.Key)
	}
	if contender.Group != nil {
		member := coord.Member{Position: contender.GetPosition(), Group: contender.Group}
		m.deletedMembers = append(m.deletedMembers, member)
	}
	m.touchName(contender.GetName())
}

// recordDeletion precedes the deletion of record, which may be absent, by anything but its lease's own Release.
func (m *Machine) recordDeletion(record *kv.KeyValue) {
	m.forgetItem(record.Key)
	m.recordDeletionInLocks(record)
}

// recordDeletionInLocks is recordDeletion for a key that has no entry in Machine.queues as an item.
func (m *Machine) recordDeletionInLocks(record *kv.KeyValue) {
	if record.Lease != 0 {
		m.touchIfProtected(record.Key)
	}
	if coord.IsContender(record) {
		m.recordLoss(record.Lease)
		m.forgetContender(m.locks.Find(record))
	}
}

// prepareDeletion precedes the deletion of a range in etcd's convention. The store's own visits of deleted keys
// cannot serve, because their time differs between replicas.
func (m *Machine) prepareDeletion(transaction *mvcc.Transaction, key, end []byte) {
	switch {
	case m.locks.IsEmpty() && m.locks.Groups.IsEmpty() && m.queues.IsEmpty():
	case len(end) == 0:
		record, _ := transaction.Get(key)
		m.recordDeletion(&record)
	case m.GetVersion() < VersionCoordination:
	case transaction.Count(key, end) <= maxChargedDeleteCount:
		transaction.Scan(key, end, func(record kv.KeyValue) bool {
			m.recordDeletion(&record)
			return true
		})
	default:
		m.prepareLargeDeletion(key, end)
	}
}

// prepareLargeDeletion takes bounded time. A lock that the range covers entirely needs no grant and keeps no guard,
// and the name of any other lock that loses a key is a prefix of one of the range's bounds.
func (m *Machine) prepareLargeDeletion(key, end []byte) {
	m.queues.RecordLargeDelete(key, end, maxIdentifierBytes)
	m.recordGroupsInRange(key, end)
	m.touchSetsInRange(key, end)
	lowerNames := m.locks.ListPrefixNames(key)
	for _, name := range append(m.locks.ListPrefixNames(end), lowerNames...) {
		first := m.findFirstContender(name)
		if first == nil {
			continue
		}
		m.touchName(name)
		for _, contender := range listDeletedHolders(first, key, end) {
			m.recordLoss(contender.Lease)
			m.forgetContender(contender)
		}
	}
	m.recordRangeLosses(key, end, lowerNames)
}

// recordRangeLosses raises the loss revision of the leases of the contenders in a large range, or of all leases if
// the range's names, with lowerNames, have over maxVisitedContenders. The order of the visits differs between replicas.
func (m *Machine) recordRangeLosses(key, end []byte, lowerNames [][]byte) {
	var visited []*coord.Contender
	scans := []iter.Seq[[]byte]{slices.Values(lowerNames), m.locks.ScanNames(key, end, m.store.ListPendingDeletions())}
	for _, scan := range scans {
		for name := range scan {
			for contender := range m.skipDeleted(m.locks.ScanQueue(name, coord.Position{})) {
				if len(visited) == maxVisitedContenders {
					m.locks.RangeLossRevision = m.store.GetRevision() + 1
					return
				}
				visited = append(visited, contender)
			}
		}
	}
	for _, contender := range visited {
		if kv.IsKeyInRange(contender.Key, key, end) {
			m.recordLoss(contender.Lease)
		}
	}
}

// listDeletedHolders returns the contenders that a large range delete must remove at once from the queue that starts
// with first: first itself for its guard, and the admitted ones for their sum, unless the whole queue is deleted.
func listDeletedHolders(first *coord.Contender, key, end []byte) (holders []*coord.Contender) {
	if splitsQueue(first.GetName(), key, end) {
		holders = first.ListAdmittedInRange(key, end)
	}
	if len(holders) == 0 && kv.IsKeyInRange(first.Key, key, end) {
		return []*coord.Contender{first}
	}
	return holders
}

// detachRangeKey is detachKey for a key of a range delete, whose contender may still be in the table.
func (m *Machine) detachRangeKey(previous kv.KeyValue) {
	m.detachKey(previous)
	if m.locks.IsEmpty() || !coord.IsContender(&previous) {
		return
	}
	if contender := m.locks.Find(&previous); contender != nil {
		m.locks.Remove(contender)
	}
}

// prepareLeaseDeletion precedes the deletion of m.keyIDs, the keys of leaseID. It returns the cost that this adds.
func (m *Machine) prepareLeaseDeletion(leaseID int64) (cost Cost) {
	if m.locks.IsEmpty() {
		return 0
	}
	for contender := range m.skipDeleted(m.locks.ScanLease(leaseID, coord.Position{})) {
		m.forgetContender(contender)
		if m.GetVersion() >= VersionCoordination {
			cost += contenderCost
		}
	}
	for index := 0; index < len(m.keyIDs) && (m.locks.HasAcquired() || !m.locks.NameSets.IsEmpty()); index++ {
		m.touchIfProtected(m.store.GetKey(m.keyIDs[index]))
	}
	return cost
}

// deleteKey deletes key, if it exists, on apply's own behalf. transaction must end with commitWrite.
func (m *Machine) deleteKey(transaction *mvcc.Transaction, key []byte) {
	m.prepareDeletion(transaction, key, nil)
	m.deleteForgottenKey(transaction, key)
}

func (m *Machine) deleteForgottenKey(transaction *mvcc.Transaction, key []byte) {
	m.releaseQuota(transaction, key, nil)
	transaction.DeleteRange(key, nil, m.executor.deleteVisitor)
}

// commitWrite commits a transaction that may have deleted keys, with the groups and the guards of the
// contenders among them.
func (m *Machine) commitWrite(transaction *mvcc.Transaction) (revision int64) {
	remainingCost := maxCascadeCost
	if m.GetVersion() >= VersionTenures {
		// lockEffects has bounded the groups that a delete splits. Those of an ended lease cannot be refused.
		remainingCost = math.MaxInt64
	}
	for len(m.deletedMembers) > 0 || len(m.deletedHolderKeys) > 0 {
		remainingCost -= m.endGroups(transaction, remainingCost)
		m.deleteGuards(transaction)
	}
	return transaction.Commit()
}
