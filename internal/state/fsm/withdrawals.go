package fsm

import (
	"bytes"
	"slices"

	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// WithdrawWaiters deletes the keys that calls on memberID have created and still wait on, because a removed member can commit nothing.
// A key with a predecessor has not been granted. A rewritten key stays, because another call of its lease may wait on it.
// Every replica must call it for the entry that removes the member.
func (m *Machine) WithdrawWaiters(memberID uint64) {
	if m.GetVersion() < VersionContenders {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	waiters := m.findWaiters(memberID)
	transaction := m.store.Begin()
	for _, waiter := range waiters {
		m.deleteKey(transaction, waiter)
	}
	m.commitWrite(transaction)
	m.grantTouchedNames()
	m.dropMemberCalls(memberID)
}

// isPutOfRemovedMember reports whether put belongs to a Lock or Campaign call on a replica that is not in MemberIDs, and so cannot withdraw it.
// Only a proxy asks for a receipt, and its kv.CreatorID names no member.
func (m *Machine) isPutOfRemovedMember(put *wire.PutRequest) bool {
	return put.CreatorID.HasMemberBits() && !put.ReturnsReceipt && m.GetVersion() >= VersionContenders &&
		len(m.MemberIDs) > 0 && !slices.ContainsFunc(m.MemberIDs, put.CreatorID.IsServedBy)
}

// findWaiters returns, in key order, the contenders of version 1 with a lease and a kv.CreatorID of memberID
// that have a predecessor with a lease. Apply does not grant them.
func (m *Machine) findWaiters(memberID uint64) (keys [][]byte) {
	var oldest *coord.Contender
	for contender := range m.locks.VisitAll {
		if contender.Lease == 0 || m.isDeleted(contender) {
			continue
		}
		if oldest == nil || !bytes.Equal(oldest.GetName(), contender.GetName()) {
			oldest = contender
		}
		if contender.Form != coord.FormClientKey || contender.Token == oldest.Token {
			continue
		}
		if record := m.store.GetUncommitted(contender.Key); record.Version == 1 && record.CreatorID.IsServedBy(memberID) {
			keys = append(keys, contender.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}
