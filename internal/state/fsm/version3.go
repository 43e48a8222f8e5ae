package fsm

import (
	"maps"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
)

// This file converts the state of releases 0.1 to 0.3, in which a contender left its queue with its lease.

// findMovedContenders returns the contenders that a put has moved to another lease before VersionContenders,
// and none from then on.
func (m *Machine) findMovedContenders() []kv.KeyValue {
	if m.GetVersion() >= VersionContenders {
		return nil
	}
	return m.collectLeasedKeys(maps.Keys(m.movedContenders), m.isMovedContender)
}

// indexRestoredMoves fills movedContenders from the history of a restored store.
func (m *Machine) indexRestoredMoves() error {
	skipDeletion := func(_, _ []byte) bool { return false }
	firstRevision := m.store.GetCompactRevision() + 1
	return m.store.ReadHistory(firstRevision, m.store.GetRevision(), skipDeletion, func(event *kv.Event) bool {
		isMove := !event.IsDelete && event.Previous.Version != 0 && event.Previous.Lease != event.Lease
		if isMove && coord.IsContender(&event.Previous) {
			m.movedContenders[m.store.FindKeyID(event.Key)] = struct{}{}
		}
		return true
	})
}

// isMovedContender reports whether keyValue, from before VersionContenders, has a lease and was a contender in its
// oldest retained version. Any goroutine may call it.
// The result determines how the entry that raises the cluster version to 4 applies.
func (m *Machine) isMovedContender(keyValue *kv.KeyValue) bool {
	if keyValue.Lease == 0 || !keyValue.MayBeMovedContender() {
		return false
	}
	oldest := m.findOldestVersion(keyValue)
	return coord.IsContender(&oldest)
}

// IsUnmarkedContender reports whether keyValue lacks kv.ContenderRetained only because
// the cluster version is below VersionContenders.
func (m *Machine) IsUnmarkedContender(keyValue *kv.KeyValue) bool {
	return m.GetVersion() < VersionContenders && m.isMovedContender(keyValue)
}

// markLargeLeases covers the keys that were attached before VersionContenders. The caller holds leaseMutex.
func (m *Machine) markLargeLeases() {
	var ids []int64
	for target := range m.leases.VisitLeases {
		if getPublishedCost(target) >= minLargeLeaseCost {
			ids = append(ids, target.ID)
		}
	}
	for _, id := range ids {
		m.markLeaseIfLarge(m.leases.Find(id))
	}
}
