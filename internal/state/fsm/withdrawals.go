package fsm

import (
	"bytes"
	"math"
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
// that have had a predecessor with a lease since their creation. Apply does not grant them.
func (m *Machine) findWaiters(memberID uint64) (keys [][]byte) {
	var name []byte
	// queuedRevision is the lowest result of getQueuedRevision among the visited contenders of name.
	var queuedRevision int64
	for contender := range m.locks.VisitAll {
		if contender.Lease == 0 || m.isDeleted(contender) {
			continue
		}
		if !bytes.Equal(name, contender.GetName()) {
			name = contender.GetName()
			queuedRevision = math.MaxInt64
		}
		queuedRevision = min(queuedRevision, m.getQueuedRevision(contender))
		if contender.Form != coord.FormClientKey || contender.Token <= queuedRevision {
			continue
		}
		if record := m.store.GetUncommitted(contender.Key); record.Version == 1 && record.CreatorID.IsServedBy(memberID) {
			keys = append(keys, contender.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// getQueuedRevision returns a revision since which contender has certainly been in its queue. A key from before
// VersionContenders may have entered it through retainChosenContenders, ahead of a younger one that holds the lock.
func (m *Machine) getQueuedRevision(contender *coord.Contender) int64 {
	if contender.Token <= m.version4Revision && m.GetVersion() >= VersionTenures {
		return m.store.GetUncommitted(contender.Key).ModRevision
	}
	return contender.Token
}
