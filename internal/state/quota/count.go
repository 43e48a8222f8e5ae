package quota

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
)

// seekKeyCount is the cost of starting a scan, in keys.
const seekKeyCount = 64

// unboundedEnd is the range end without an upper bound.
var unboundedEnd = []byte{0}

// IsCounting reports whether AdvanceCounts has work.
func (t *Table) IsCounting() bool { return len(t.counting) > 0 }

func (t *Table) collectCounting() {
	t.counting = t.counting[:0]
	for _, q := range t.sorted {
		if q.IsCounting() {
			t.counting = append(t.counting, q)
		}
	}
}

// RecordLargeDelete accounts for the deletion of a range, in etcd's convention, without reading its keys.
func (t *Table) RecordLargeDelete(key, end []byte) {
	isUnbounded := bytes.Equal(end, unboundedEnd)
	for _, q := range t.sorted {
		coversStart, reachesPrefix := bytes.Compare(key, q.Prefix) <= 0, isUnbounded || bytes.Compare(end, q.Prefix) > 0
		switch {
		case !reachesPrefix || (!coversStart && !bytes.HasPrefix(key, q.Prefix)):
		case coversStart && (isUnbounded || !bytes.HasPrefix(end, q.Prefix)):
			*q = Quota{Limit: q.Limit}
		case !q.IsCounting():
			q.Cursor = q.Prefix
		case bytes.Compare(key, q.Cursor) < 0:
			q.NeedsRecount = true
		}
	}
	t.collectCounting()
}

// AdvanceCounts reads up to maxKeyCount keys. rotation selects the count that goes first, so that none starves. It requires IsCounting.
func (t *Table) AdvanceCounts(source *mvcc.Transaction, maxKeyCount int, rotation uint64) {
	firstIndex := int(rotation % uint64(len(t.counting)))
	for offset := 0; offset < len(t.counting) && maxKeyCount > 0; offset++ {
		maxKeyCount -= seekKeyCount + t.counting[(firstIndex+offset)%len(t.counting)].advanceCount(source, maxKeyCount)
	}
	t.collectCounting()
}

func (q *Quota) advanceCount(source *mvcc.Transaction, maxKeyCount int) (keyCount int) {
	var nextKey []byte
	source.Scan(q.Cursor, unboundedEnd, func(keyValue kv.KeyValue) bool {
		switch {
		case !bytes.HasPrefix(keyValue.Key, q.Prefix):
			return false
		case keyCount == maxKeyCount:
			nextKey = bytes.Clone(keyValue.Key)
			return false
		}
		keyCount++
		q.CountedBytes += mvcc.GetLiveBytes(&keyValue)
		return true
	})
	switch {
	case nextKey != nil:
		q.Cursor, q.UsedBytes = nextKey, max(q.UsedBytes, q.CountedBytes)
	case q.NeedsRecount:
		*q = Quota{Limit: q.Limit, UsedBytes: q.CountedBytes, Cursor: q.Prefix}
	default:
		*q = Quota{Limit: q.Limit, UsedBytes: q.CountedBytes}
	}
	return keyCount
}

// ResolveReservations precedes CheckReservations from cluster version 4. If a quota of key seems exceeded only by keys that
// a large delete may have removed, it continues the count, and returns an overload error if that does not decide.
// keyCount is the work of those counts, including their seeks, and is at most maxKeyCount.
func (t *Table) ResolveReservations(source *mvcc.Transaction, key []byte, maxKeyCount int) (keyCount int, err error) {
	t.visitCovering(key, func(q *Quota) {
		if err != nil || !q.isUndecided() {
			return
		}
		plannedBytes := q.plannedBytes
		if remainingCount := maxKeyCount - keyCount - seekKeyCount; remainingCount > 0 {
			keyCount += seekKeyCount + q.advanceCount(source, remainingCount)
			t.collectCounting()
		}
		if q.plannedCommand, q.plannedBytes = t.commandCount, plannedBytes; q.isUndecided() {
			err = status.Errorf(codes.ResourceExhausted, "%s: the use of the prefix %q is being counted", rpctypes.ErrTooManyRequests, q.Prefix)
		}
	})
	return keyCount, err
}

func (q *Quota) isUndecided() bool {
	return q.IsCounting() && q.isExceeded() && (q.NeedsRecount || q.CountedBytes+q.plannedBytes <= q.LimitBytes)
}
