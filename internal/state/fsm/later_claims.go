package fsm

import (
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/workqueue"
)

// RefundLaterClaims takes the claims that were granted after revision out of their items' attempts. It prepares the
// restore of a revision whose command has caused those claims, on a machine that is not part of a cluster.
func (m *Machine) RefundLaterClaims(revision int64) error {
	changedKeys := map[string]bool{}
	err := m.store.Begin().ReadChangedKeys(revision+1, func(key []byte) bool {
		changedKeys[string(key)] = true
		return true
	})
	for key := range changedKeys {
		// An earlier claim can change too, but only by a mark.
		worker, _ := m.findContender([]byte(key))
		if worker == nil || worker.Form != coord.FormWorker || worker.State != kv.ContenderGranted {
			continue
		}
		if claim := m.queues.FindWorker(worker.GetName(), workqueue.StateClaimed, worker.Token); claim != nil {
			refunded := *claim
			refunded.AttemptCount--
			m.queues.Replace(worker.GetName(), claim, &refunded)
		}
	}
	return err
}

// HasDataChanges reports whether firstRevision through lastRevision have changed a key that EndFormerLocks would keep.
func (m *Machine) HasDataChanges(firstRevision, lastRevision int64) (hasChanges bool, _ error) {
	// Unlike belongsToLock, it also finds the guard of a contender that has been deleted since.
	isData := func(version *kv.KeyValue) bool {
		return version.Version != 0 && !isCertainContender(version) && (version.Lease == 0 || !isGuardOrMarker(version.Key, version.Value))
	}
	err := m.store.ReadHistory(firstRevision, lastRevision, nil, func(event *kv.Event) bool {
		hasChanges = isData(&event.KeyValue) || isData(&event.Previous)
		return !hasChanges
	})
	return hasChanges, err
}
