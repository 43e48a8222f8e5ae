// Package quota holds the replicated size limits of key prefixes, and their use.
//
// Writes adjust the use of the quotas that cover their keys. Two changes cannot do so in bounded time: a new
// quota, and a large delete of a part of a prefix. They start a count, which reads a few keys with each entry.
// All constants of this package determine how entries apply. See journal/prefix-quotas.md.
package quota

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// These limits bound the work of a write, which looks up each distinct prefix length, and of a large delete, which visits each quota.
const (
	MaxPrefixBytes = 256
	MaxQuotaCount  = 1024
)

const exceededText = "quorate: the quota of the prefix"

// IsExceeded reports whether refusal is the error of CheckReservations.
func IsExceeded(refusal *status.Status) bool {
	return refusal.Code() == codes.FailedPrecondition && strings.HasPrefix(refusal.Message(), exceededText)
}

// Limit is the largest size of the keys that start with Prefix, each as mvcc.GetLiveBytes counts it.
type Limit struct {
	Prefix []byte `json:"prefix"`
	// LimitBytes is 0 to remove the quota.
	LimitBytes int64 `json:"limitBytes"`
}

// Validate returns an InvalidArgument error for values outside their ranges.
func (l Limit) Validate() error {
	switch {
	case len(l.Prefix) == 0 || len(l.Prefix) > MaxPrefixBytes:
		return status.Errorf(codes.InvalidArgument, "quorate: the quota's prefix has %d bytes, expected 1 to %d", len(l.Prefix), MaxPrefixBytes)
	case l.LimitBytes < 0:
		return status.Errorf(codes.InvalidArgument, "quorate: the quota is %d bytes, expected a positive size", l.LimitBytes)
	}
	return nil
}

// Quota is a Limit and its use. Its JSON encoding is part of the snapshot format.
type Quota struct {
	Limit
	// UsedBytes is exact unless IsCounting. It is a lower bound during the first count, and an upper bound during a later one.
	UsedBytes int64 `json:"usedBytes"`
	// Cursor is the first key that the count has not read, and CountedBytes is the size of the keys below it.
	Cursor       []byte `json:"cursor,omitempty"`
	CountedBytes int64  `json:"countedBytes,omitempty"`
	// NeedsRecount means that CountedBytes includes deleted keys. The count still goes on, so that deletes cannot keep it from ending.
	NeedsRecount bool `json:"needsRecount,omitempty"`

	// plannedBytes is the growth that the current command has reserved, if plannedCommand is Table.commandCount.
	plannedBytes   int64
	plannedCommand uint64
}

// IsCounting reports whether a count is in progress.
func (q *Quota) IsCounting() bool { return len(q.Cursor) > 0 }

// Table holds all quotas. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	byPrefix map[string]*Quota
	// sorted has the values of byPrefix by prefix, counting has those with a count, and prefixLengths is ascending.
	sorted, counting []*Quota
	prefixLengths    []int
	commandCount     uint64
}

// IsEmpty reports whether there is no quota, in which case writes need no other method.
func (t *Table) IsEmpty() bool { return len(t.sorted) == 0 }

// SetLimit adds, changes or removes a quota. A limit below the use deletes nothing.
func (t *Table) SetLimit(limit Limit) error {
	switch existing, err := t.byPrefix[string(limit.Prefix)], limit.Validate(); {
	case err != nil:
		return err
	case existing != nil && limit.LimitBytes == 0:
		delete(t.byPrefix, string(limit.Prefix))
	case existing != nil:
		existing.LimitBytes = limit.LimitBytes
	case limit.LimitBytes == 0:
		return status.Errorf(codes.NotFound, "quorate: the prefix %q has no quota", limit.Prefix)
	case len(t.sorted) >= MaxQuotaCount:
		return status.Errorf(codes.FailedPrecondition, "quorate: the cluster has reached the limit of %d quotas", MaxQuotaCount)
	default:
		t.addQuota(&Quota{Limit: limit, Cursor: limit.Prefix})
	}
	t.rebuildIndexes()
	return nil
}

func (t *Table) addQuota(added *Quota) {
	if t.byPrefix == nil {
		t.byPrefix = map[string]*Quota{}
	}
	t.byPrefix[string(added.Prefix)] = added
}

func (t *Table) rebuildIndexes() {
	t.sorted = slices.SortedFunc(maps.Values(t.byPrefix), func(left, right *Quota) int { return bytes.Compare(left.Prefix, right.Prefix) })
	t.prefixLengths = t.prefixLengths[:0]
	for _, q := range t.sorted {
		t.prefixLengths = append(t.prefixLengths, len(q.Prefix))
	}
	slices.Sort(t.prefixLengths)
	t.prefixLengths = slices.Compact(t.prefixLengths)
	t.collectCounting()
}

// visitCovering yields the quotas whose prefix starts key, the shortest first.
func (t *Table) visitCovering(key []byte, visit func(*Quota)) {
	for _, length := range t.prefixLengths {
		if length > len(key) {
			return
		}
		if q := t.byPrefix[string(key[:length])]; q != nil {
			visit(q)
		}
	}
}

// CoversKey reports whether any quota applies to key.
func (t *Table) CoversKey(key []byte) (isCovered bool) {
	t.visitCovering(key, func(*Quota) { isCovered = true })
	return isCovered
}

// BeginCommand discards the reservations of ReserveGrowth.
func (t *Table) BeginCommand() { t.commandCount++ }

// ReserveGrowth reports whether growthBytes for key, with the command's earlier reservations, exceed a quota. growthBytes may be negative.
func (t *Table) ReserveGrowth(key []byte, growthBytes int64) (isExceeded bool) {
	t.visitCovering(key, func(q *Quota) {
		if q.plannedCommand != t.commandCount {
			q.plannedCommand, q.plannedBytes = t.commandCount, 0
		}
		q.plannedBytes += growthBytes
		isExceeded = isExceeded || q.isExceeded()
	})
	return isExceeded
}

func (q *Quota) isExceeded() bool {
	return q.plannedBytes > 0 && q.UsedBytes+q.plannedBytes > q.LimitBytes
}

// CheckReservations returns an error if the command's reservations exceed a quota of key, which must have had one.
func (t *Table) CheckReservations(key []byte) (err error) {
	t.visitCovering(key, func(q *Quota) {
		if err == nil && q.isExceeded() {
			err = status.Errorf(codes.FailedPrecondition, exceededText+" %q is exceeded: %d of %d bytes are used, and the request adds %d",
				q.Prefix, q.UsedBytes, q.LimitBytes, q.plannedBytes)
		}
	})
	return err
}

// CheckRoom returns an error like that of CheckReservations if a quota of key is full.
func (t *Table) CheckRoom(key []byte) (err error) {
	t.visitCovering(key, func(q *Quota) {
		// During a count, UsedBytes can include deleted keys.
		if err == nil && q.UsedBytes >= q.LimitBytes && !q.IsCounting() {
			err = status.Errorf(codes.FailedPrecondition, exceededText+" %q is exceeded: %d of %d bytes are used, "+
				"and the request needs room in %.256q", q.Prefix, q.UsedBytes, q.LimitBytes, key)
		}
	})
	return err
}

// RecordGrowth accounts for a write of key. growthBytes may be negative.
func (t *Table) RecordGrowth(key []byte, growthBytes int64) {
	t.visitCovering(key, func(q *Quota) {
		if q.UsedBytes = max(q.UsedBytes+growthBytes, 0); bytes.Compare(key, q.Cursor) < 0 {
			q.CountedBytes += growthBytes
		}
	})
}

// ListQuotas returns copies, by prefix. Their byte slices are never modified.
func (t *Table) ListQuotas() []Quota {
	quotas := make([]Quota, len(t.sorted))
	for index, q := range t.sorted {
		quotas[index] = *q
	}
	return quotas
}

// Encode returns the snapshot form, which is empty without quotas.
func (t *Table) Encode() []byte {
	if t.IsEmpty() {
		return nil
	}
	data, err := json.Marshal(t.sorted)
	if err != nil {
		panic(fmt.Sprintf("encode quotas: %v", err))
	}
	return data
}

// DecodeTable decodes the result of Encode.
func DecodeTable(data []byte) (table Table, err error) {
	var quotas []Quota
	if len(data) > 0 {
		if err := json.Unmarshal(data, &quotas); err != nil {
			return table, fmt.Errorf("decode quotas: %w", err)
		}
	}
	for _, q := range quotas {
		table.addQuota(&q)
		err = cmp.Or(err, q.Validate())
	}
	table.rebuildIndexes()
	return table, err
}
