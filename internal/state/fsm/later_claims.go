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
