package fsm

import (
	"bytes"
	"cmp"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// evaluateCompare reports whether compare holds for every key of its range. An
// empty range counts as one key with zero fields, for which value compares fail.
func (e *executor) evaluateCompare(source keySource, compare *wire.Compare) bool {
	e.compare, e.compareKeyCount = compare, 0
	if !e.chargeCost(getCompareCost(compare)) {
		return false
	}
	if len(compare.End) == 0 {
		if compare.Result == wire.CompareUnchangedSince && e.transaction != nil &&
			e.machine.GetVersion() >= VersionContenders {
			isUnchanged, err := e.transaction.IsUnchangedSince(compare.Key, compare.Number)
			if err != nil {
				e.stopEvaluation(convertStoreError(err))
			}
			return isUnchanged
		}
		if keyValue, isFound := source.Get(compare.Key); e.checkSource(source) && isFound {
			return matchesCompare(compare, &keyValue) && !e.exceedsMaxModRevision(compare, &keyValue)
		}
	} else if isTrue, isDecided := e.evaluateFromHistory(compare); isDecided {
		return isTrue
	} else if e.scanKeys(source, compare.Key, compare.End, (*executor).visitComparedKey); e.compareKeyCount > 0 {
		return e.isCompareTrue
	}
	return compare.Target != pb.Compare_VALUE && matchesCompare(compare, &kv.KeyValue{})
}

// exceedsMaxModRevision reports whether the key of fence has changed since its holder saw it, as by a transfer.
func (e *executor) exceedsMaxModRevision(fence *wire.Compare, keyValue *kv.KeyValue) bool {
	return fence.MaxModRevision != 0 && keyValue.ModRevision > fence.MaxModRevision &&
		e.machine.GetVersion() >= VersionTenures
}

func (e *executor) visitComparedKey(keyValue *kv.KeyValue) bool {
	e.compareKeyCount++
	e.remainingCost -= getComparedBytesCost(e.compare)
	e.isCompareTrue = matchesCompare(e.compare, keyValue)
	return e.isCompareTrue && !isExistenceCheck(e.compare)
}

// isExistenceCheck reports whether compare holds for every key that exists.
func isExistenceCheck(compare *wire.Compare) bool {
	isFieldPositive := compare.Target == pb.Compare_VERSION || compare.Target == pb.Compare_CREATE || compare.Target == pb.Compare_MOD
	return isFieldPositive && compare.Number <= 0 && (compare.Result == pb.Compare_GREATER || compare.Result == pb.Compare_NOT_EQUAL)
}

// isDecidableFromHistory reports whether compare says that none of many keys was created or modified since a recent revision.
func isDecidableFromHistory(compare *wire.Compare, keyCount, revision int64) bool {
	const minKeyCount = 256
	return (compare.Target == pb.Compare_CREATE || compare.Target == pb.Compare_MOD) && compare.Result == pb.Compare_LESS &&
		keyCount >= minKeyCount && compare.Number > revision-keyCount
}

// evaluateFromHistory decides such a compare of a write. Only a key with an event since
// its revision can fail. It gives up after as many events as the range has keys.
func (e *executor) evaluateFromHistory(compare *wire.Compare) (isTrue, isDecided bool) {
	if e.transaction == nil || !isDecidableFromHistory(compare, math.MaxInt64, 0) {
		return false, false
	}
	// The transaction has not written yet, so the history ends at its state.
	remainingCount, revision := e.transaction.Count(compare.Key, compare.End), e.transaction.GetRevision()
	if !isDecidableFromHistory(compare, remainingCount, revision) {
		return false, false
	}
	isTrue = true
	err := e.transaction.ReadChangedKeys(compare.Number, func(key []byte) bool {
		if kv.IsKeyInRange(key, compare.Key, compare.End) {
			keyValue, isFound := e.transaction.Get(key)
			isTrue = !isFound || matchesCompare(compare, &keyValue)
		}
		remainingCount--
		return e.chargeCost(1+Cost(len(key)/comparedBytesPerCost)) && isTrue && remainingCount > 0
	})
	return isTrue, err == nil && remainingCount > 0
}

// matchesCompare follows etcd for unknown enum values: such a target is equal, and such a result is true.
func matchesCompare(compare *wire.Compare, keyValue *kv.KeyValue) bool {
	var order int
	switch compare.Target {
	case pb.Compare_VERSION:
		order = cmp.Compare(keyValue.Version, compare.Number)
	case pb.Compare_CREATE:
		order = cmp.Compare(keyValue.CreateRevision, compare.Number)
	case pb.Compare_MOD:
		order = cmp.Compare(keyValue.ModRevision, compare.Number)
	case pb.Compare_VALUE:
		order = bytes.Compare(keyValue.Value, compare.Value)
	case pb.Compare_LEASE:
		order = cmp.Compare(keyValue.Lease, compare.Number)
	}
	switch compare.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}
