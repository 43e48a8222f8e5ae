package mvcc

import "errors"

var (
	// ErrCompacted means that the requested revision is below the compaction revision.
	ErrCompacted = errors.New("mvcc: required revision has been compacted")
	// ErrFutureRevision means that the requested revision is above the current revision.
	ErrFutureRevision = errors.New("mvcc: required revision is a future revision")
	// ErrMalformedImage means that Restore rejected an image and left the store unchanged.
	ErrMalformedImage = errors.New("mvcc: malformed image")
)

// KeyValue is one version of a key. Key and Value alias immutable memory: they stay
// valid indefinitely and must not be modified. Retaining them retains a whole slab.
type KeyValue struct {
	Key            []byte
	Value          []byte
	CreateRevision int64
	ModRevision    int64
	// Version is 1 at creation, and 0 if the key does not exist.
	Version int64
	Lease   int64
}

// Event is one change of one key. A delete sets only Key and ModRevision of KeyValue.
type Event struct {
	KeyValue
	IsDelete bool
	// Previous is the version that the event replaced. Its Version is 0 if there was none.
	Previous KeyValue
}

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
