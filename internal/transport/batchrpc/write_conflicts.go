package batchrpc

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

const (
	// conflictSlotCount is the size of the table of written keys. Two keys in one slot only cause a needless wait.
	conflictSlotCount = 4096
	// maxComparedWrites bounds the work for a range. It is assumed to conflict with any write before those.
	maxComparedWrites = 256
)

// writeScope is the set of reads whose result a write can change, besides those of the keys that it names.
// Each value includes the smaller ones.
type writeScope uint8

const (
	// scopeNone is that of a write that changes no key.
	scopeNone writeScope = iota
	// scopeLeasedPut includes the keys of contenders and queue items. The written key keeps or gets a lease.
	scopeLeasedPut
	// scopePut includes the ranges that have a contender. The written key may be a try-lock that delays a grant.
	scopePut
	// scopeRanges includes every range. The grant that follows a delete can also change the contenders of other names.
	scopeRanges
	// scopeAll includes every read: apply chooses the keys, such as those of a lease, a group, a guard or a dead letter.
	scopeAll
)

// writeFootprint describes what a write can change.
type writeFootprint struct {
	scope writeScope
	// putKey is the only key of a write with scopeLeasedPut or scopePut.
	putKey []byte
}

var txnPool = sync.Pool{New: func() any { return new(wire.TxnRequest) }}

// computeFootprint calls visitKey for each key that request names in a put or a delete.
func computeFootprint(request *Request, visitKey func(key []byte)) (footprint writeFootprint) {
	addKey := func(key, end []byte, scope writeScope) {
		if len(end) > 0 || isCoordinationKey(key) {
			scope = scopeAll
		} else if footprint.scope != scopeNone {
			scope = scopeRanges
		}
		footprint = writeFootprint{scope: max(footprint.scope, scope), putKey: key}
		visitKey(key)
	}
	var err error
	switch request.Kind {
	case KindGrant, KindCompact:
	case KindPut:
		var put wire.PutRequest
		err = put.Decode(request.Body)
		addKey(put.Key, nil, getPutScope(&put))
	case KindDelete:
		var deletion wire.DeleteRequest
		err = deletion.Decode(request.Body)
		addKey(deletion.Key, deletion.End, scopeRanges)
	case KindTxn:
		txn := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(txn)
		if err = txn.Decode(request.Body); err == nil {
			visitWrites(txn, addKey)
		}
	default:
		footprint.scope = scopeAll
	}
	if err != nil {
		footprint.scope = scopeAll
	}
	return footprint
}

// getPutScope relies on a try-lock ending only with its key or with a put that leaves that key without a lease.
func getPutScope(put *wire.PutRequest) writeScope {
	if put.Lease != 0 || put.IgnoresLease {
		return scopeLeasedPut
	}
	return scopePut
}

func visitWrites(txn *wire.TxnRequest, visit func(key, end []byte, scope writeScope)) {
	for _, branch := range txn.GetBranches() {
		for index := range branch {
			switch operation := &branch[index]; operation.Kind {
			case wire.OperationPut:
				visit(operation.Put.Key, nil, getPutScope(&operation.Put))
			case wire.OperationDelete:
				visit(operation.Delete.Key, operation.Delete.End, scopeRanges)
			case wire.OperationTxn:
				visitWrites(operation.Txn, visit)
			case wire.OperationRange:
			}
		}
	}
}

// isCoordinationKey reports whether key has the form of a contender, NAME/<lease in hexadecimal>, or of a work queue's
// item. Apply changes such keys in response to writes of others, and others in response to writes of them.
func isCoordinationKey(key []byte) bool {
	const maxLeaseDigits = 16
	prefix := kv.GetQueuePrefix(key)
	if len(prefix) == 0 {
		return false
	}
	digits := bytes.TrimPrefix(key[len(prefix):], []byte("-"))
	if len(digits) > 0 && len(digits) <= maxLeaseDigits && digits[0] != '0' &&
		len(bytes.TrimLeft(digits, "0123456789abcdef")) == 0 {
		return true
	}
	return bytes.Contains(prefix, []byte("/items/"))
}

// canChangeRange reports whether the write can change a key from start to end.
func (f *writeFootprint) canChangeRange(start, end []byte) bool {
	if f.scope != scopeLeasedPut && f.scope != scopePut {
		return f.scope != scopeNone
	}
	// The contenders of putKey sort between it and every key that follows their prefix.
	key := f.putKey
	isBeforeEnd := kv.IsUnbounded(end) || bytes.Compare(key, end) < 0
	return isBeforeEnd && (bytes.Compare(start, key) <= 0 || bytes.HasPrefix(start, key) && start[len(key)] <= '/')
}

// conflictIndex finds the latest write of a Session that can change the result of a read. It stores
// write counts: the ordinal of a write plus 1. The session's mutex serializes the changes. Loads need no lock.
type conflictIndex struct {
	// anyKeyCount has the latest write that can change a key, and allKeysCount the latest with scopeAll.
	anyKeyCount  atomic.Uint64
	allKeysCount atomic.Uint64
	// indirectCount has the latest write that can cause a grant.
	indirectCount atomic.Uint64
	// countsByKey has the latest write of any key in each slot.
	countsByKey [conflictSlotCount]atomic.Uint64
}

func (c *conflictIndex) getKeySlot(key []byte) *atomic.Uint64 {
	return &c.countsByKey[xxh3.Hash(key)%conflictSlotCount]
}

// recordWrite adds request as the write with the given count.
func (c *conflictIndex) recordWrite(request *Request, count uint64) writeFootprint {
	footprint := computeFootprint(request, func(key []byte) { c.getKeySlot(key).Store(count) })
	if footprint.scope != scopeNone {
		c.anyKeyCount.Store(count)
	}
	if footprint.scope >= scopePut {
		c.indirectCount.Store(count)
	}
	if footprint.scope == scopeAll {
		c.allKeysCount.Store(count)
	}
	return footprint
}

// FindConflict returns the number of writes up to the latest one that can still change the result of read, or 0.
// Any request other than a KindRange or a KindReadTxn conflicts with every write. For a KindRange with
// a range end, FindIndirectConflict applies too.
func (s *Session) FindConflict(read Request) (writeCount uint64) { return s.findConflict(read, false) }

// FindDirectConflict is FindConflict without the grants that a put causes under other names.
func (s *Session) FindDirectConflict(read Request) (writeCount uint64) {
	return s.findConflict(read, true)
}

func (s *Session) findConflict(read Request, omitsIndirect bool) (writeCount uint64) {
	if !s.HasUnsettledWrite() {
		return 0
	}
	writeCount = s.startedCount.Load()
	switch read.Kind {
	case KindRange:
		var request wire.RangeRequest
		if request.Decode(read.Body) == nil {
			writeCount = s.findRangeConflict(request.Key, request.End, request.Revision, omitsIndirect || isCompleteRange(&request))
		}
	case KindReadTxn:
		txn := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(txn)
		if txn.Decode(read.Body) == nil {
			writeCount = s.findTxnConflict(txn, omitsIndirect)
		}
	default:
	}
	if writeCount <= s.decidedCount.Load() {
		return 0
	}
	return writeCount
}

func (s *Session) findTxnConflict(txn *wire.TxnRequest, omitsIndirect bool) (writeCount uint64) {
	for index := range txn.Compares {
		writeCount = max(writeCount, s.findRangeConflict(txn.Compares[index].Key, txn.Compares[index].End, 0, omitsIndirect))
	}
	for _, branch := range txn.GetBranches() {
		for index := range branch {
			if operation := &branch[index]; operation.Kind == wire.OperationTxn {
				writeCount = max(writeCount, s.findTxnConflict(operation.Txn, omitsIndirect))
			} else if read := &operation.Range; operation.Kind == wire.OperationRange {
				writeCount = max(writeCount, s.findRangeConflict(read.Key, read.End, read.Revision, omitsIndirect))
			}
		}
	}
	return writeCount
}

func (s *Session) findRangeConflict(key, end []byte, revision int64, omitsIndirect bool) (writeCount uint64) {
	switch {
	case revision > 0:
		// Any write can create that revision, and a compaction can remove it.
		return s.startedCount.Load()
	case len(end) > 0 && omitsIndirect:
		return s.scanWrites(key, end)
	case len(end) > 0:
		return max(s.scanWrites(key, end), s.conflicts.indirectCount.Load())
	case isCoordinationKey(key):
		return s.conflicts.anyKeyCount.Load()
	}
	return max(s.conflicts.allKeysCount.Load(), s.conflicts.getKeySlot(key).Load())
}

func (s *Session) scanWrites(start, end []byte) (writeCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writes := s.writes.getItems()
	index := len(writes)
	for index > max(len(writes)-maxComparedWrites, 0) && !writes[index-1].footprint.canChangeRange(start, end) {
		index--
	}
	return s.settledCount.Load() + uint64(index)
}
