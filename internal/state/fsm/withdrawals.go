package fsm

import (
	"cmp"
	"slices"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// WithdrawWaiters deletes the keys that calls on memberID have created and still wait on, because a removed member can commit nothing.
// A key with a predecessor has not been granted. A rewritten key stays, because another call of its lease may wait on it.
// Every replica must call it for the entry that removes the member.
func (m *Machine) WithdrawWaiters(memberID uint64) {
	if m.GetVersion() < Version4 {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	waiters := m.findWaiters(memberID)
	transaction := m.store.Begin()
	for _, waiter := range waiters {
		m.releaseQuota(transaction, waiter.Key, nil)
		transaction.DeleteRange(waiter.Key, nil, m.detachKey)
	}
	transaction.Commit()
}

// isPutOfRemovedMember reports whether put belongs to a Lock or Campaign call on a replica that is not in MemberIDs, and so cannot withdraw it.
// Only a proxy asks for a receipt, and its kv.CreatorID names no member.
func (m *Machine) isPutOfRemovedMember(put *wire.PutRequest) bool {
	return put.CreatorID.HasMemberBits() && !put.ReturnsReceipt && m.GetVersion() >= Version4 &&
		len(m.MemberIDs) > 0 && !slices.ContainsFunc(m.MemberIDs, put.CreatorID.IsServedBy)
}

// findWaiters returns the contenders of version 1 with a kv.CreatorID of memberID that have a predecessor with a lease.
func (m *Machine) findWaiters(memberID uint64) []kv.KeyValue {
	contenders, oldestRevisions := m.collectLeasedKeys(slices.Values(m.listContendedQueues(memberID)), isContender), map[string]int64{}
	for _, keyValue := range contenders {
		prefix := string(kv.GetQueuePrefix(keyValue.Key))
		oldestRevisions[prefix] = min(cmp.Or(oldestRevisions[prefix], keyValue.CreateRevision), keyValue.CreateRevision)
	}
	return slices.DeleteFunc(contenders, func(keyValue kv.KeyValue) bool {
		return keyValue.Version != 1 || !keyValue.CreatorID.IsServedBy(memberID) ||
			keyValue.CreateRevision == oldestRevisions[string(kv.GetQueuePrefix(keyValue.Key))]
	})
}

// listContendedQueues returns at least the leased contenders of every queue that has several, of which a call on memberID has created one.
func (m *Machine) listContendedQueues(memberID uint64) (ids []mvcc.KeyID) {
	queueLengths := map[uint64]int{}
	for _, contender := range m.contenders.leased {
		if contender.creatorID.IsServedBy(memberID) {
			queueLengths[contender.prefixHash] = 0
		}
	}
	for _, contender := range m.contenders.leased {
		if length, isServed := queueLengths[contender.prefixHash]; isServed {
			queueLengths[contender.prefixHash] = length + 1
		}
	}
	for id, contender := range m.contenders.leased {
		if queueLengths[contender.prefixHash] > 1 {
			ids = append(ids, id)
		}
	}
	return ids
}
