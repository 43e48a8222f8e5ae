package fsm

import (
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

// MaxPrefetchedCommands limits the commands of one Prefetch. Each level of pointers costs one memory latency per call,
// and only some of the commands have a miss at that level, so it exceeds cacheline.GroupLength (journal/apply-prefetch.md).
const MaxPrefetchedCommands = mvcc.MaxPrefetchedWrites

// maxPrefetchedTxnBytes bounds the memory of the decoded transactions.
const maxPrefetchedTxnBytes = 4 << 10

// decodedTxn is the result of decoding message, which is nil if there is no result.
type decodedTxn struct {
	message []byte
	request wire.TxnRequest
}

// prefetchedTxns passes the transactions that Prefetch has decoded to Apply. It has one element per command.
type prefetchedTxns struct {
	elements [MaxPrefetchedCommands]decodedTxn
	// current belongs to the command that is being applied, or is nil. remaining belongs to the next ones.
	current   *decodedTxn
	remaining []decodedTxn
}

func (p *prefetchedTxns) advanceCommand() {
	if p.current = nil; len(p.remaining) > 0 {
		p.current, p.remaining = &p.remaining[0], p.remaining[1:]
	}
}

// findRequest returns the decoded form of the current command's message, or nil.
func (p *prefetchedTxns) findRequest(message []byte) *wire.TxnRequest {
	if p.current == nil || len(message) == 0 || len(message) != len(p.current.message) || &message[0] != &p.current.message[0] {
		return nil
	}
	return &p.current.request
}

// Prefetch decodes up to MaxPrefetchedCommands commands, and starts to load the user, first key and lease of each, so that
// their cache misses overlap. It changes no replicated state. The next calls of Apply must be for these commands, unmodified.
func (m *Machine) Prefetch(commands [][]byte) {
	keyHashes, leaseIDs := make([]mvcc.KeyHash, 0, MaxPrefetchedCommands), make([]int64, 0, 2*MaxPrefetchedCommands)
	callers := make([]prefetchedCaller, 0, MaxPrefetchedCommands)
	m.prefetched.remaining = m.prefetched.elements[:len(commands)]
	for index, command := range commands {
		decoded := &m.prefetched.elements[index]
		decoded.message = nil
		if _, command = cutWriteNumber(command); len(command) == 0 {
			continue
		}
		name, _, request, _ := decodeCaller(command[1:])
		key, leaseID := peekRequest(Kind(command[0]), request, decoded)
		callers = m.callers.prefetchSlot(callers, name, len(key) > 0)
		if len(key) > 0 {
			keyHashes = append(keyHashes, mvcc.HashKey(key))
		}
		if leaseID != 0 {
			leaseIDs = append(leaseIDs, leaseID)
		}
	}
	m.callers.prefetchUsers(callers)
	m.leases.PrefetchLeases(m.store.PrefetchWrites(keyHashes, leaseIDs))
}

// peekRequest returns zero values for what request lacks.
func peekRequest(kind Kind, request []byte, decoded *decodedTxn) (key []byte, leaseID int64) {
	switch kind { //nolint:exhaustive // The other kinds are rare.
	case KindLeaseRenew:
		leaseID, _ = wire.DecodeInt(request, wire.LeaseIDField)
	case KindPut:
		var put wire.PutRequest
		_ = put.Decode(request)
		return put.Key, put.Lease
	case KindDelete:
		var deletion wire.DeleteRequest
		_ = deletion.Decode(request)
		return deletion.Key, 0
	case KindTxn:
		// A regular transaction decodes alike at every cluster version.
		if len(request) <= maxPrefetchedTxnBytes && decoded.request.Decode(request) == nil && !decoded.request.IsIrregular {
			decoded.message = request
			return peekOperations(decoded.request.Success)
		}
	}
	return nil, leaseID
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
