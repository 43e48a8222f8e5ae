package fsm

import (
	"quorate/internal/state/command"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// leaseUse is a lease that a command will access.
type leaseUse struct {
	id   int64
	user *command.Decoded
}

// PrefetchState starts to load the session, caller, first key and lease of each decoded command, and sets its hints.
// Each burst holds one level of pointers of all these structures, so that their cache misses overlap.
func (m *Machine) PrefetchState() {
	commands, burst := m.decoded, &m.burst
	if len(commands) <= 1 {
		return
	}
	if !m.queues.IsEmpty() {
		m.prefetchQueueState()
	}
	m.prefetchArrivals()
	var nameHashes [MaxDecodedCommands]uint64
	keyHashes, sessionIDs := make([]mvcc.KeyHash, 0, MaxDecodedCommands), make([]uint64, 1, 1+MaxDecodedCommands)
	writes, leaseUses := make([]*command.Decoded, 0, MaxDecodedCommands), make([]leaseUse, 0, MaxDecodedCommands)
	for index := range commands {
		c := &commands[index]
		key, leaseID := peekRequest(c)
		if c.KeyHint = uint8(len(keyHashes)); len(key) > 0 {
			keyHashes, writes = append(keyHashes, mvcc.HashKey(key)), append(writes, c)
		}
		if leaseID != 0 {
			leaseUses = append(leaseUses, leaseUse{leaseID, c})
			m.leases.PrefetchIndex(burst, leaseID)
		}
		if id := c.Number.SessionID; id != sessionIDs[len(sessionIDs)-1] && id != 0 {
			sessionIDs = append(sessionIDs, id)
		}
	}
	burst.Prefetch()
	m.callers.prefetchIndex(burst, commands, nameHashes[:])
	burst.Prefetch()
	m.store.PrefetchWriteSlots(burst, keyHashes)
	m.sessions.PrefetchSessions(burst, sessionIDs[1:])

	m.store.PrefetchWriteEntries(burst, keyHashes)
	m.callers.prefetchCallers(burst, commands, nameHashes[:])
	m.prefetchLeases(leaseUses)

	m.store.PrefetchWriteRecords(burst)
	m.callers.prefetchRanges(writes)
	leaseUses = leaseUses[:0]
	for index, c := range writes {
		if c.Kind == command.KindPut {
			continue
		}
		if leaseID := m.store.GetPrefetchedLease(index); leaseID != 0 {
			leaseUses = append(leaseUses, leaseUse{leaseID, c})
			m.leases.PrefetchIndex(burst, leaseID)
		}
	}
	burst.Prefetch()
	m.prefetchLeases(leaseUses)
}

func (m *Machine) prefetchLeases(uses []leaseUse) {
	for _, use := range uses {
		use.user.LeaseSlotHint = m.leases.PrefetchLease(&m.burst, use.id)
	}
	m.burst.Prefetch()
}

// peekRequest returns zero values for what the request lacks.
func peekRequest(c *command.Decoded) (key []byte, leaseID int64) {
	switch c.Kind { //nolint:exhaustive // The other kinds are rare.
	case command.KindLeaseRenew, command.KindLeaseRevoke:
		return nil, c.LeaseID
	case command.KindPut, command.KindAcquire:
		return c.Put.Key, c.Put.Lease
	case command.KindRelease:
		return c.Release.Key, 0
	case command.KindDelete:
		return c.Deletion.Key, 0
	case command.KindTxn:
		if c.IsTxnDecoded {
			return peekOperations(c.Txn.Success)
		}
	}
	return nil, 0
}

func peekOperations(operations []wire.Operation) (key []byte, leaseID int64) {
	switch {
	case len(operations) == 0:
	case operations[0].Kind == wire.OperationPut:
		return operations[0].Put.Key, operations[0].Put.Lease
	case operations[0].Kind == wire.OperationDelete:
		return operations[0].Delete.Key, 0
	}
	return nil, 0
}
