package fsm

import (
	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
)

// contenderIndex spares the entries that inspect locks a read of all leased keys. It may hold further keys,
// which differ between replicas, so its users decide only by the records in the store. Only the writer uses it.
type contenderIndex struct {
	// leased holds every contender that has a lease.
	leased map[mvcc.KeyID]indexedContender
	// moved holds, before Version4, every key with a retained event that changed the lease of a contender.
	moved map[mvcc.KeyID]struct{}
}

type indexedContender struct {
	leaseID int64
	// creatorID is valid while the key has version 1.
	creatorID  kv.CreatorID
	prefixHash uint64
}

func newContenderIndex() contenderIndex {
	return contenderIndex{map[mvcc.KeyID]indexedContender{}, map[mvcc.KeyID]struct{}{}}
}

func isContender(keyValue *kv.KeyValue) bool {
	return keyValue.IsContender(kv.GetQueuePrefix(keyValue.Key))
}

func (x *contenderIndex) addLeased(id mvcc.KeyID, contender *kv.KeyValue) {
	x.leased[id] = indexedContender{contender.Lease, contender.CreatorID, xxh3.Hash(kv.GetQueuePrefix(contender.Key))}
}

// removeLeased ignores an id that has since been attached to another lease.
func (x *contenderIndex) removeLeased(id mvcc.KeyID, leaseID int64) {
	if x.leased[id].leaseID == leaseID {
		delete(x.leased, id)
	}
}

// indexLeaseChange records that a put has replaced previous, which may be absent, with another lease.
func (m *Machine) indexLeaseChange(previous, current *kv.KeyValue) {
	wasContender := previous.Version != 0 && isContender(previous)
	if wasContender && m.GetVersion() < Version4 {
		m.contenders.moved[m.store.FindKeyID(current.Key)] = struct{}{}
	}
	if current.Lease != 0 && (wasContender || isContender(current)) {
		m.contenders.addLeased(m.store.FindKeyID(current.Key), current)
	}
}

// indexRestoredMoves fills contenderIndex.moved from the history of a restored store.
func (m *Machine) indexRestoredMoves() error {
	skipDeletion := func(_, _ []byte) bool { return false }
	return m.store.ReadHistory(m.store.GetCompactRevision()+1, m.store.GetRevision(), skipDeletion, func(event *kv.Event) bool {
		if !event.IsDelete && event.Previous.Version != 0 && event.Previous.Lease != event.Lease && isContender(&event.Previous) {
			m.contenders.moved[m.store.FindKeyID(event.Key)] = struct{}{}
		}
		return true
	})
}
