// Package workqueue holds the order and the metadata of the items and workers of all work queues. Unlike package coord,
// all of it is replicated state: the entries of keys that a large range delete has deleted stay until a sweep reaches
// them, equally on all replicas. So its user must check each entry against the store. See journal/work-queue.md.
// Nothing here is safe for concurrent use, unless it says otherwise.
package workqueue

import (
	"bytes"
	"cmp"
	"unsafe"
)

const itemsInfix = "/items/"

// State says what an Entry stands for. The values are part of the snapshot format.
type State uint8

// A sweep visits the states in this order, so that it meets an item that it has returned.
const (
	// StateWaiting is a worker without an item.
	StateWaiting State = iota
	// StateClaimed is an item with its worker.
	StateClaimed
	// StateReady is an item without a worker.
	StateReady
	// StateExhausted is an item that must move to its dead-letter prefix.
	StateExhausted
	// StatePreempted is a worker that must be told that its item was deleted or overwritten.
	StatePreempted
	stateCount
)

// Policy is the part of a submission that its items share.
type Policy struct {
	// User must still have the permission to write a dead letter.
	User string
	// DeadLetterPrefix is empty for the default.
	DeadLetterPrefix string
	MaxAttempts      int32
}

// Position orders the entries of one State.
type Position struct {
	// Revision is the create revision of the item's key, and Token that of the worker's key. Each is 0 without one.
	Revision int64
	Token    int64
	Priority int32
	// Index is that of the item in its submission.
	Index uint8
	State State
}

// Entry is an item, a worker or both. It never changes once it is in a Table, because a Snapshot shares it.
type Entry struct {
	Position
	ItemKey   string
	WorkerKey string
	Policy    *Policy
	// hash is that of the other fields. The Table sets it at the insertion.
	hash uint64
	// AttemptCount includes the current claim.
	AttemptCount int32
	// IsOverwritten means that a put has replaced the item during the current claim.
	IsOverwritten bool
	// itemSizeUnits is neither encoded nor hashed: see SetItemSize.
	itemSizeUnits uint16
}

// isBefore orders workers by their tokens, and other items by priority and then age.
func isBefore(left, right *Entry) bool {
	switch {
	case left.Token != 0 || right.Token != 0:
		return left.Token < right.Token
	case left.Priority != right.Priority:
		return left.Priority > right.Priority
	}
	return cmp.Or(cmp.Compare(left.Revision, right.Revision), cmp.Compare(left.Index, right.Index)) < 0
}

func getBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// getString is for a lookup, during which data does not change.
func getString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// GetItemKey returns ItemKey, which the caller must not modify.
func (e *Entry) GetItemKey() []byte { return getBytes(e.ItemKey) }

// GetWorkerKey returns WorkerKey, which the caller must not modify.
func (e *Entry) GetWorkerKey() []byte { return getBytes(e.WorkerKey) }

// NewWorker returns the entry of a worker without an item. key must never change.
func NewWorker(state State, key []byte, token int64) *Entry {
	return &Entry{Position: Position{Token: token, State: state}, WorkerKey: unsafe.String(&key[0], len(key))}
}

// NewClaim returns the entry of the item of e, claimed by worker.
func (e *Entry) NewClaim(worker *Entry) *Entry {
	claim := *e
	claim.SetClaim(worker)
	return &claim
}

// SetClaim turns e, an item that is in no Table, into its claim by worker.
func (e *Entry) SetClaim(worker *Entry) {
	e.State = StateClaimed
	e.WorkerKey = worker.WorkerKey
	e.Token = worker.Token
	e.AttemptCount++
}

// NewReturn returns the entry of the item of e, whose claim has ended without a completion.
func (e *Entry) NewReturn(isUnused bool) *Entry {
	item := *e
	item.State = StateReady
	item.WorkerKey = ""
	item.Token = 0
	item.IsOverwritten = false
	if isUnused {
		item.AttemptCount--
	}
	if item.AttemptCount >= item.Policy.MaxAttempts {
		item.State = StateExhausted
	}
	return &item
}

// AppendItemKey appends the key of the item with id in the queue name.
func AppendItemKey(buffer, name, id []byte) []byte {
	return append(append(append(buffer, name...), itemsInfix...), id...)
}

// ParseItemKey returns the only valid name and ID for which key can be an item. Both are nil if there is none.
func ParseItemKey(key []byte) (name, id []byte) {
	if index := bytes.Index(key, []byte(itemsInfix)); index > 0 {
		return key[:index], key[index+len(itemsInfix):]
	}
	return nil, nil
}

// IsValidName reports whether ParseItemKey finds name in the keys of its items.
func IsValidName(name []byte) bool {
	return !bytes.Contains(name, []byte(itemsInfix)) && !bytes.HasSuffix(name, []byte(itemsInfix[:len(itemsInfix)-1]))
}
