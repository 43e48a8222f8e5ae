package fsm

import (
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/workqueue"
)

// The methods of this file convert the state that etcd lacks, on a machine that is not part of a cluster.

// FindItem returns the entry of stored in its queue, or nil if it is no item.
func (m *Machine) FindItem(stored *kv.KeyValue) *workqueue.Entry {
	if _, entry := m.queues.FindItem(stored.Key); entry != nil && entry.Revision == stored.CreateRevision {
		return entry
	}
	return nil
}

// ImportItem adds item, which has no worker, to its queue, unless its key has been deleted since the export.
// modRevision is that of the key at the export.
func (m *Machine) ImportItem(item *workqueue.Entry, modRevision int64) {
	stored, isPresent := m.readItem(item)
	if !isPresent {
		return
	}
	name, _ := workqueue.ParseItemKey([]byte(item.ItemKey))
	item.SetItemSize(len(stored.Key) + len(stored.Value))
	m.queues.Insert(name, item)
	if stored.ModRevision != modRevision {
		m.recordItemOverwrite(&stored, stored.Value)
	}
	if item.State == workqueue.StateExhausted {
		m.locks.Backlog.Push(name)
	}
	// `quorate undo` recognizes a deleted item by this mark.
	stored.CreatorID = kv.RecordedCreatorID
	m.store.Import(stored)
}

// CreateAllGuards guards each name that has a holder of Acquire, because etcd creates no guard on demand.
// Of a semaphore's holders it takes the one with the longest TTL, since etcd restarts every TTL and renews none.
func (m *Machine) CreateAllGuards() {
	var holders []*coord.Contender
	indexByName := map[string]int{}
	transaction := m.store.Begin()
	transaction.Scan([]byte{0}, []byte{0}, func(stored kv.KeyValue) bool {
		if stored.Lease == 0 || stored.ContenderState == 0 {
			return true
		}
		holder, _ := m.findContender(stored.Key)
		if !holder.IsAcquiredHolder() {
			return true
		}
		if index, isListed := indexByName[string(holder.GetName())]; !isListed {
			indexByName[string(holder.GetName())] = len(holders)
			holders = append(holders, holder)
		} else if m.leases.Find(holder.Lease).TTLSeconds > m.leases.Find(holders[index].Lease).TTLSeconds {
			holders[index] = holder
		}
		return true
	})
	for _, holder := range holders {
		current := m.store.GetUncommitted(holder.GetName())
		first := m.findFirstContender(holder.GetName())
		if current.Version == 0 || (first != holder && coord.IsGuard(&current, first.Key)) {
			m.putGuard(transaction, holder)
		}
	}
	transaction.Commit()
}
