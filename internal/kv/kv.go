// Package kv holds the key-value, event and image types that all layers share. It imports no other package of this module.
package kv

import (
	"bytes"
	"iter"
)

// KeyValue is one version of a key. If it comes from the store, Key and Value alias immutable memory:
// they stay valid indefinitely and must not be modified, and retaining them retains a whole slab.
type KeyValue struct {
	Key            []byte
	Value          []byte
	CreateRevision int64
	ModRevision    int64
	// Version is 1 at creation, and 0 if the key does not exist.
	Version int64
	Lease   int64
	// ContenderStatus is set by the store. Only the reads of locks send it to clients.
	ContenderStatus ContenderStatus
	// ContenderState is 0 unless apply grants this contender. Only watch events send it to clients.
	ContenderState ContenderState
	// CreatorID is that of the put of this version. See wire.CreatorIDField.
	CreatorID CreatorID
}

// Event is one change of one key. A delete sets only Key and ModRevision of KeyValue.
type Event struct {
	KeyValue
	IsDelete bool
	// Previous is the version that the event replaced. Its Version is 0 if there was none.
	Previous KeyValue
}

// Image is the state machine's content at one applied index. Nothing in it is ever modified.
type Image struct {
	// Tables precedes Metadata, which then is not empty. In an image that was read, Metadata has both.
	Tables Tables
	// Metadata is written in full by every snapshot.
	Metadata []byte
	// Chunks hold the bulk of the data. A chunk with the same first byte address
	// and length as one of the previously saved or loaded image is not written again.
	Chunks [][]byte
	// RedactChunk is set only for a backup, which holds its result instead of chunk, the content of Chunks[index].
	// The result has the same length, and is valid until the next call. The function retains no chunk.
	RedactChunk func(index int, chunk []byte) []byte
	// IsChunkReleased is set in the image of a store. It reports whether the store has dropped Chunks[index] since,
	// so that only images keep it in memory. Any goroutine may call it.
	IsChunkReleased func(index int) bool
}

// Tables is the start of an image's metadata. It can be a large part of the state, so it is encoded as it is written.
type Tables struct {
	Length int
	// Parts yields Length bytes in each iteration, or is nil if that is 0. A part is not empty, and is valid until the
	// next one.
	Parts iter.Seq[[]byte]
}

// VisitMetadata yields the parts of i.Tables, and then i.Metadata.
func (i Image) VisitMetadata(visit func(part []byte) bool) {
	if i.Tables.Length > 0 {
		for part := range i.Tables.Parts {
			if !visit(part) {
				return
			}
		}
	}
	visit(i.Metadata)
}

// JoinMetadata returns all that VisitMetadata yields.
func (i Image) JoinMetadata() []byte {
	if i.Tables.Length == 0 {
		return i.Metadata
	}
	joined := make([]byte, 0, i.Tables.Length+len(i.Metadata))
	for part := range i.VisitMetadata {
		joined = append(joined, part...)
	}
	return joined
}

// RangeDeletion is the deletion of a range in etcd's convention, whose End is not empty.
type RangeDeletion struct {
	Key, End []byte
	Revision int64
}

// IsKeyInRange reports whether key lies in a range in etcd's convention:
// an empty end selects start alone, and the end "\x00" has no upper bound.
func IsKeyInRange(key, start, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(key, start)
	}
	return bytes.Compare(key, start) >= 0 && (IsUnbounded(end) || bytes.Compare(key, end) < 0)
}

// IsUnbounded reports whether end, the end of a range in etcd's convention, is no upper bound.
func IsUnbounded(end []byte) bool { return len(end) == 1 && end[0] == 0 }
