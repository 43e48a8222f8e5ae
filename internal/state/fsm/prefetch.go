package fsm

import (
	"quorate/internal/platform/cacheline"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

// Prefetch starts to load the first key and lease that each of the next commands
// names, so that their cache misses overlap. It takes up to cacheline.GroupLength commands, and changes no state.
func (m *Machine) Prefetch(commands [][]byte) {
	keyHashes, leaseIDs := make([]mvcc.KeyHash, 0, cacheline.GroupLength), make([]int64, 0, cacheline.GroupLength)
	for _, command := range commands {
		key, leaseID := peekCommand(command)
		if len(key) > 0 {
			keyHashes = append(keyHashes, mvcc.HashKey(key))
		}
		if leaseID != 0 {
			leaseIDs = append(leaseIDs, leaseID)
		}
	}
	for _, id := range leaseIDs {
		if target := m.leases.Find(id); target != nil {
			cacheline.PrefetchValue(target)
		}
	}
	m.store.PrefetchKeys(keyHashes)
}

// peekCommand returns zero values for what command lacks, also if it is malformed.
func peekCommand(command []byte) (key []byte, leaseID int64) {
	const keyField, putLeaseField, txnSuccessField, operationPutField, operationDeleteField = 1, 3, 2, 2, 3
	if _, command = cutWriteNumber(command); len(command) == 0 {
		return nil, 0
	}
	_, _, request, _ := decodeCaller(command[1:])
	switch Kind(command[0]) { //nolint:exhaustive // The other kinds are rare.
	case KindLeaseRenew:
		leaseID, _ = wire.DecodeInt(request, wire.LeaseIDField)
		return nil, leaseID
	case KindDelete:
		return findBytes(request, keyField), 0
	case KindTxn:
		operation := findBytes(request, txnSuccessField)
		if request = findBytes(operation, operationPutField); request == nil {
			return findBytes(findBytes(operation, operationDeleteField), keyField), 0
		}
		fallthrough
	case KindPut:
		leaseID, _ = wire.DecodeInt(request, putLeaseField)
		return findBytes(request, keyField), leaseID
	}
	return nil, 0
}

// findBytes returns the first length-delimited field of message with the given number, or nil.
func findBytes(message []byte, number uint64) []byte {
	for reader := wire.NewReader(message); reader.Next(); {
		if reader.Tag == number<<3|wire.BytesType {
			return reader.Bytes
		}
	}
	return nil
}
