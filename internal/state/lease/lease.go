// Package lease holds the replicated TTL leases. Deadlines are in log time.
// Nothing here is safe for concurrent use.
package lease

import (
	"slices"
	"time"

	"quorate/internal/state/auth"
)

// maxUnindexedKeys is the number of keys up to which a linear search replaces the index.
const maxUnindexedKeys = 8

// Record is the replicated state of a lease, without its keys: those follow from the key-value store.
type Record struct {
	ID         int64
	TTLSeconds int64
	Deadline   time.Duration
}

// Lease is a Record with its attached keys.
type Lease struct {
	Record
	// AuthorizedWriter, if not nil, is known to have write permission for every attached
	// key. It is a local cache that keeps the permission check of a renewal O(1).
	AuthorizedWriter *auth.User

	keys []string
	// firstKeys is the initial array of keys, which saves most leases an object.
	firstKeys  [2]string
	keyIndexes map[string]int
	queueIndex int
}

// GetKeys returns the attached keys in an order that differs between replicas.
// They may include keys of a pending range delete. The slice is valid until the next change to the lease.
func (l *Lease) GetKeys() []string {
	return l.keys
}

// AttachKey adds a key that is not attached.
func (l *Lease) AttachKey(key []byte) {
	if l.keys == nil {
		l.keys = l.firstKeys[:0]
	}
	l.keys = append(l.keys, string(key))
	if l.keyIndexes == nil && len(l.keys) > maxUnindexedKeys {
		l.keyIndexes = make(map[string]int, 2*len(l.keys))
	}
	if l.keyIndexes != nil {
		for index := len(l.keyIndexes); index < len(l.keys); index++ {
			l.keyIndexes[l.keys[index]] = index
		}
	}
}

// DetachKey removes key if it is attached.
func (l *Lease) DetachKey(key []byte) {
	index, isAttached := l.keyIndexes[string(key)]
	if l.keyIndexes == nil {
		index = slices.IndexFunc(l.keys, func(attached string) bool { return attached == string(key) })
		isAttached = index >= 0
	}
	if !isAttached {
		return
	}
	lastIndex := len(l.keys) - 1
	if l.keyIndexes != nil {
		l.keyIndexes[l.keys[lastIndex]] = index
		delete(l.keyIndexes, l.keys[index])
	}
	l.keys[index], l.keys[lastIndex] = l.keys[lastIndex], ""
	l.keys = l.keys[:lastIndex]
	if lastIndex == 0 && l.keyIndexes != nil {
		l.keys, l.keyIndexes = nil, nil
	}
}
