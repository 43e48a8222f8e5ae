package fsm

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
)

// The methods of this file edit the state of a machine that is not part of a cluster. See journal/restore-history.md.

// EndFormerLocks rewrites the leased keys in batches, and compacts once their former versions exceed a bound, so that
// neither the restore nor its snapshot holds them twice.
const (
	renumberingBatchBytes      = 1 << 20
	maxRenumberingHistoryBytes = 8 << 20
)

// AddAncestors records that the state descends from these clusters, so that their clients follow the new one.
func (m *Machine) AddAncestors(clusterIDs ...uint64) {
	m.origin.Store(m.GetOrigin().addAncestors(clusterIDs...))
}

func (o Origin) addAncestors(clusterIDs ...uint64) *Origin {
	o.AncestorIDs = slices.Clone(o.AncestorIDs)
	for _, id := range clusterIDs {
		if id != 0 && !slices.Contains(o.AncestorIDs, id) {
			o.AncestorIDs = append(o.AncestorIDs, id)
		}
	}
	return &o
}

// FindMaxHolderTTL returns the longest TTL of a lease that was renewed, or held a contender or a try-lock.
// In etcd and before VersionCoordination no renewal left a record, so every lease counts. No try-lock left one before
// VersionTenures, so each leased key of that time counts as one.
func (m *Machine) FindMaxHolderTTL() time.Duration {
	var maxLeaseSeconds int64
	for target := range m.leases.VisitLeases {
		maxLeaseSeconds = max(maxLeaseSeconds, target.TTLSeconds)
	}
	maxSeconds := m.maxHolderTTLSeconds
	if m.isImported || m.GetVersion() < VersionCoordination || maxLeaseSeconds <= maxSeconds {
		return time.Duration(max(maxSeconds, maxLeaseSeconds)) * time.Second
	}
	for stored := range m.visitLeasedKeysAndContenders {
		if stored.Lease != 0 && (m.GetVersion() < VersionTenures || stored.CreateRevision <= m.version6Revision.Load()) {
			maxSeconds = max(maxSeconds, m.leases.Peek(stored.Lease).TTLSeconds)
		}
	}
	return time.Duration(maxSeconds) * time.Second
}

// visitLeasedKeysAndContenders is an iterator in key order.
func (m *Machine) visitLeasedKeysAndContenders(visit func(kv.KeyValue) bool) {
	m.store.Begin().Scan([]byte{0}, []byte{0}, func(stored kv.KeyValue) bool {
		return (stored.Lease == 0 && !coord.IsContender(&stored)) || visit(stored)
	})
}

// EndFormerLocks follows PrepareNewCluster if the state may lack later changes of the former cluster. It deletes the
// contenders with their guards and markers, gives the keys that may be locks or data new revisions, makes all leases
// unrenewable, and starts the restore delay.
// It updates no derived index, so the machine may only be read or captured afterwards.
func (m *Machine) EndFormerLocks(delay time.Duration) {
	maxHistoryBytes := m.store.GetSizes().HistoryBytes + maxRenumberingHistoryBytes
	for keys := m.listFormerKeys(); len(keys) > 0; {
		keys = keys[m.replaceFormerKeys(keys):]
		if m.store.GetSizes().HistoryBytes > maxHistoryBytes {
			// The current revision is above every compaction.
			_ = m.store.Compact(m.store.GetRevision())
			maxHistoryBytes = maxRenumberingHistoryBytes
		}
		for m.store.ReclaimMemory() {
		}
	}
	m.locks.Groups.Clear()
	m.returnFormerClaims()
	m.makeLeasesUnrenewable()
	m.origin.Store(&Origin{AncestorIDs: m.GetOrigin().AncestorIDs, DelayEnd: m.GetLogTime() + delay})
}

// formerKey is a key that EndFormerLocks deletes. It refers to no record, so that their memory can be reclaimed.
type formerKey struct {
	// createRevision is 0 for a key of a lock, which is not created again.
	createRevision int64
	id             mvcc.KeyID
}

// listFormerKeys returns the order of the create revisions, by which clients order queues of their own.
func (m *Machine) listFormerKeys() (keys []formerKey) {
	for stored := range m.visitLeasedKeysAndContenders {
		if m.FindItem(&stored) != nil {
			// Its create revision identifies it in its queue.
			continue
		}
		key := formerKey{id: m.store.FindKeyID(stored.Key)}
		if !m.belongsToLock(&stored) {
			key.createRevision = stored.CreateRevision
		}
		keys = append(keys, key)
	}
	slices.SortStableFunc(keys, func(left, right formerKey) int {
		return cmp.Compare(left.createRevision, right.createRevision)
	})
	return keys
}

// belongsToLock reports whether stored is a contender of isCertainContender, or the guard or a marker of one.
func (m *Machine) belongsToLock(stored *kv.KeyValue) bool {
	if isCertainContender(stored) {
		return true
	}
	if !isGuardOrMarker(stored.Key, stored.Value) {
		return false
	}
	owner := m.store.GetUncommitted(stored.Value)
	return isCertainContender(&owner)
}

// isCertainContender is false for a contender that may be data, and is restored as that: a put has made it permanent,
// or it is on another lease than that of its name, and no call of a lock is known to have written it.
// AmbiguousAsLocks gives keys of both kinds.
func isCertainContender(stored *kv.KeyValue) bool {
	return coord.IsContender(stored) && stored.Lease != 0 &&
		(stored.ContenderStatus != kv.ContenderRetained || stored.ContenderState != 0 || stored.CreatorID != 0)
}

// replaceFormerKeys deletes the first keys in one revision, creates those of no lock again, and returns their number.
// It does not separate the keys of one create revision.
func (m *Machine) replaceFormerKeys(keys []formerKey) (keyCount int) {
	var retainedKeys []kv.KeyValue
	var batchBytes int64
	transaction := m.store.Begin()
	for index, key := range keys {
		if batchBytes >= renumberingBatchBytes && (key.createRevision == 0 || key.createRevision != keys[index-1].createRevision) {
			break
		}
		stored := m.store.GetUncommitted(m.store.GetKey(key.id))
		if key.createRevision == 0 {
			m.releaseQuota(transaction, stored.Key, nil)
		} else {
			retainedKeys = append(retainedKeys, stored)
		}
		transaction.DeleteRange(stored.Key, nil, func(kv.KeyValue) {})
		batchBytes += mvcc.GetLiveBytes(&stored)
		keyCount++
	}
	transaction.Commit()
	m.recreateKeys(retainedKeys)
	return keyCount
}

// isGuardOrMarker reports whether key is the name of the lock of contenderKey, or is below contenderKey.
func isGuardOrMarker(key, contenderKey []byte) bool {
	suffix, isBelow := bytes.CutPrefix(key, contenderKey)
	return bytes.Equal(key, coord.ParseName(contenderKey)) || (isBelow && bytes.HasPrefix(suffix, []byte("/")))
}

// recreateKeys takes keys in the order of their create revisions, and keeps that.
func (m *Machine) recreateKeys(keys []kv.KeyValue) {
	transaction := m.store.Begin()
	for index, stored := range keys {
		if index > 0 && stored.CreateRevision != keys[index-1].CreateRevision {
			transaction.Commit()
			transaction = m.store.Begin()
		}
		if stored.ContenderStatus == kv.ContenderExcluded {
			// A key that is created with the lease of its name would be a contender.
			transaction.PutWithStatus(stored.Key, nil, 0, 0)
			transaction.Commit()
			transaction = m.store.Begin()
		}
		transaction.PutWithStatus(stored.Key, stored.Value, stored.Lease, 0)
	}
	transaction.Commit()
}

func (m *Machine) makeLeasesUnrenewable() {
	var ids []int64
	for target := range m.leases.VisitLeases {
		ids = append(ids, target.ID)
	}
	for _, id := range ids {
		m.leases.SetFlag(m.leases.Find(id), lease.FlagUnrenewable)
	}
}
