package fsm

import (
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// PrefetchState starts to load the session, caller, first key and lease of each decoded command, so that their cache misses overlap.
func (m *Machine) PrefetchState() {
	commands := m.decoded
	if len(commands) <= 1 {
		return
	}
	keyHashes, leaseIDs := make([]mvcc.KeyHash, 0, MaxDecodedCommands), make([]int64, 0, 2*MaxDecodedCommands)
	for index := range commands {
		c := &commands[index]
		key, leaseID := c.peekRequest()
		if len(key) > 0 {
			keyHashes = append(keyHashes, mvcc.HashKey(key))
		}
		if leaseID != 0 {
			leaseIDs = append(leaseIDs, leaseID)
		}
	}
	m.prefetchSessions(commands)
	m.callers.prefetchCallers(commands)
	m.leases.PrefetchLeases(m.store.PrefetchWrites(keyHashes, leaseIDs))
}

func (m *Machine) prefetchSessions(commands []command) {
	ids := make([]uint64, 0, MaxDecodedCommands)
	for index := range commands {
		if id := commands[index].number.SessionID; id != 0 {
			ids = append(ids, id)
		}
	}
	m.sessions.PrefetchSessions(ids)
}

// peekRequest returns zero values for what the request lacks.
func (c *command) peekRequest() (key []byte, leaseID int64) {
	switch c.kind { //nolint:exhaustive // The other kinds are rare.
	case KindLeaseRenew, KindLeaseRevoke:
		return nil, c.leaseID
	case KindPut:
		return c.put.Key, c.put.Lease
	case KindDelete:
		return c.deletion.Key, 0
	case KindTxn:
		if c.isTxnDecoded {
			return peekOperations(c.txn.Success)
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
