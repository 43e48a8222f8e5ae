package mvcc

import (
	"errors"

	"quorate/internal/kv"
)

var (
	// ErrCompacted means that the requested revision is below the compaction revision.
	ErrCompacted = errors.New("mvcc: required revision has been compacted")
	// ErrFutureRevision means that the requested revision is above the current revision.
	ErrFutureRevision = errors.New("mvcc: required revision is a future revision")
	// ErrMalformedImage means that Restore rejected an image and left the store unchanged.
	ErrMalformedImage = errors.New("mvcc: malformed image")
)

type (
	// KeyValue is kv.KeyValue.
	KeyValue = kv.KeyValue
	// ContenderStatus is kv.ContenderStatus.
	ContenderStatus = kv.ContenderStatus
	// ContenderState is kv.ContenderState.
	ContenderState = kv.ContenderState
	// CreatorID is kv.CreatorID.
	CreatorID = kv.CreatorID
	// Event is kv.Event.
	Event = kv.Event
)

const contenderRetained = kv.ContenderRetained

// Sizes describes the memory use of a store.
type Sizes struct {
	// LiveBytes is the size of the current keys and values plus 64 bytes per key.
	// It depends on logical content only, so apply may base a quota decision on it.
	LiveBytes int64
	// HistoryBytes is the memory held by the events from the compaction revision on,
	// including the versions that they replaced and all per-event overhead.
	HistoryBytes int64
	// AllocatedBytes is all memory that the store references. It differs between replicas.
	AllocatedBytes int64
	// KeyCount is the number of keys at the current revision.
	KeyCount int64
}
