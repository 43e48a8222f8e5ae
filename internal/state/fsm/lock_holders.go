package fsm

import (
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
)

// Holder is a key that holds a lock, or a share of it.
type Holder struct {
	kv.KeyValue
	// UserName is empty without auth, and for a key that a client has created itself.
	UserName string
	IsWorker bool
	// HasNotice means that the holder is marked as broken, or that its lease cannot be renewed.
	HasNotice bool
}

// AppendHolders appends the holders of the lock name. It may also run in the observer of ObserveExpiries.
func (m *Machine) AppendHolders(holders []Holder, name []byte) []Holder {
	first := m.findFirstContender(name)
	if record := m.store.GetUncommitted(name); isTryLock(&record, first) {
		holders = append(holders, m.describeHolder(record, coord.Origin{}))
	}
	if first == nil {
		return holders
	}
	for contender := range m.skipDeleted(m.locks.ScanQueue(name, coord.Position{})) {
		if m.getEffectiveState(contender) != kv.ContenderWaiting {
			holders = append(holders, m.describeHolder(m.store.GetUncommitted(contender.Key), contender.Origin))
		} else if !contender.IsAdmitted {
			break
		}
	}
	return holders
}

func (m *Machine) describeHolder(record kv.KeyValue, origin coord.Origin) Holder {
	holder := Holder{KeyValue: record, UserName: origin.User, IsWorker: origin.Form == coord.FormWorker}
	target := m.leases.Peek(record.Lease)
	holder.HasNotice = record.ContenderState == kv.ContenderBroken || (target != nil && target.HasFlag(lease.FlagUnrenewable))
	return holder
}
