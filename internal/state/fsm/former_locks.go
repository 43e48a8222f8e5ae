package fsm

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
)

// The methods of this file edit the state of a machine that is not part of a cluster. See journal/restore-history.md.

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

// FindMaxHolderTTL returns the longest TTL of a lease that was renewed or held a contender.
// In etcd and before VersionCoordination no renewal left a record, so every lease counts.
func (m *Machine) FindMaxHolderTTL() time.Duration {
	var maxLeaseSeconds int64
	for target := range m.leases.VisitLeases {
		maxLeaseSeconds = max(maxLeaseSeconds, target.TTLSeconds)
	}
	maxSeconds := m.maxHolderTTLSeconds
	if m.isImported || m.GetVersion() < VersionCoordination || maxLeaseSeconds <= maxSeconds {
		return time.Duration(max(maxSeconds, maxLeaseSeconds)) * time.Second
	}
	// A contender can be older than VersionCoordination.
	for _, stored := range m.listLeasedKeysAndContenders() {
		if stored.Lease != 0 && coord.IsContender(&stored) {
			maxSeconds = max(maxSeconds, m.leases.Peek(stored.Lease).TTLSeconds)
		}
	}
	return time.Duration(maxSeconds) * time.Second
}

func (m *Machine) listLeasedKeysAndContenders() (selected []kv.KeyValue) {
	m.store.Begin().Scan([]byte{0}, []byte{0}, func(stored kv.KeyValue) bool {
		if stored.Lease != 0 || coord.IsContender(&stored) {
			selected = append(selected, stored)
		}
		return true
	})
	return selected
}

// EndFormerLocks follows PrepareNewCluster if the state may lack later changes of the former cluster. It deletes all
// contenders with their guards and markers, gives the other leased keys new revisions, makes all leases unrenewable,
// and starts the restore delay. It updates no derived index, so the machine may only be read or captured afterwards.
func (m *Machine) EndFormerLocks(delay time.Duration) {
	keys := m.listLeasedKeysAndContenders()
	contenderKeys := map[string]bool{}
	for _, stored := range keys {
		if coord.IsContender(&stored) {
			contenderKeys[string(stored.Key)] = true
		}
	}
	var retainedKeys []kv.KeyValue
	transaction := m.store.Begin()
	for _, stored := range keys {
		belongsToContender := contenderKeys[string(stored.Value)] && isGuardOrMarker(stored.Key, stored.Value)
		if coord.IsContender(&stored) || belongsToContender {
			m.releaseQuota(transaction, stored.Key, nil)
		} else {
			retainedKeys = append(retainedKeys, stored)
		}
		transaction.DeleteRange(stored.Key, nil, func(kv.KeyValue) {})
	}
	transaction.Commit()
	m.locks.Groups.Clear()
	m.recreateKeys(retainedKeys)
	m.returnFormerClaims()
	m.makeLeasesUnrenewable()
	m.origin.Store(&Origin{AncestorIDs: m.GetOrigin().AncestorIDs, DelayEnd: m.GetLogTime() + delay})
}

// isGuardOrMarker reports whether key is the name of the lock of contenderKey, or is below contenderKey.
func isGuardOrMarker(key, contenderKey []byte) bool {
	return bytes.Equal(slices.Concat(key, []byte("/")), kv.GetQueuePrefix(contenderKey)) ||
		bytes.HasPrefix(key, slices.Concat(contenderKey, []byte("/")))
}

// recreateKeys keeps the order of the create revisions, by which clients order queues of their own.
func (m *Machine) recreateKeys(keys []kv.KeyValue) {
	slices.SortStableFunc(keys, func(left, right kv.KeyValue) int {
		return cmp.Compare(left.CreateRevision, right.CreateRevision)
	})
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
