package fsm

import (
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/workqueue"
)

// This file keeps Machine.queues in step with other writes of the keys of items and workers. It runs inside their
// transactions, so it writes no key: advanceQueue does that for the names that it touches.

// dropItem removes the item of entry, which is deleted. Its worker, if it has one, stays without a claim.
func (m *Machine) dropItem(name []byte, entry *workqueue.Entry) {
	if entry.State == workqueue.StateClaimed {
		m.preemptWorker(name, entry)
	}
	m.queues.Remove(name, entry)
}

func (m *Machine) preemptWorker(name []byte, claim *workqueue.Entry) {
	if m.queues.FindWorker(name, workqueue.StatePreempted, claim.Token) == nil {
		m.queues.Insert(name, workqueue.NewWorker(workqueue.StatePreempted, claim.GetWorkerKey(), claim.Token))
		m.touchName(name)
	}
}

// dropWorker removes the worker of entry, which is deleted, and returns its item if it has one.
func (m *Machine) dropWorker(name []byte, entry *workqueue.Entry, isUnused bool) {
	if entry.State == workqueue.StateWaiting {
		m.queues.Remove(name, entry)
		return
	}
	m.queues.Replace(name, entry, entry.NewReturn(isUnused))
	m.countQueueEvent(&m.queueCounters.returnedCount)
}

// forgetWorker precedes the deletion of contender, which may be of any form. The caller touches its name.
// isUnused means that its claim does not count as an attempt.
func (m *Machine) forgetWorker(contender *coord.Contender, isUnused bool) {
	if contender.Form != coord.FormWorker {
		return
	}
	state := workqueue.StateClaimed
	if contender.State == kv.ContenderWaiting {
		state = workqueue.StateWaiting
	}
	if entry := m.queues.FindWorker(contender.GetName(), state, contender.Token); entry != nil {
		m.dropWorker(contender.GetName(), entry, isUnused)
	}
}

// forgetItem precedes the deletion of key, which may be any key.
func (m *Machine) forgetItem(key []byte) {
	if m.queues.IsEmpty() {
		return
	}
	if name, entry := m.queues.FindItem(key); entry != nil {
		m.dropItem(name, entry)
	}
}

// forgetLeasedItems precedes the deletion of m.keyIDs. A put can have attached an item to their lease.
func (m *Machine) forgetLeasedItems() {
	for index := 0; index < len(m.keyIDs) && !m.queues.IsEmpty(); index++ {
		m.forgetItem(m.store.GetKey(m.keyIDs[index]))
	}
}

// recordItemOverwrite follows a put of value that has replaced previous, which may be any key.
func (m *Machine) recordItemOverwrite(previous *kv.KeyValue, value []byte) {
	name, entry := m.queues.FindItem(previous.Key)
	if entry == nil || entry.Revision != previous.CreateRevision {
		return
	}
	changed := *entry
	changed.SetItemSize(len(previous.Key) + len(value))
	// The writer of the value need not have the submitter's permission for the dead-letter prefix.
	changed.Policy = &workqueue.Policy{MaxAttempts: entry.Policy.MaxAttempts}
	if entry.State == workqueue.StateClaimed {
		changed.IsOverwritten = true
		m.preemptWorker(name, entry)
	}
	m.queues.Replace(name, entry, &changed)
}
