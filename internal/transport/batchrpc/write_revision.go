package batchrpc

import (
	"sync/atomic"

	"quorate/internal/kv/outcome"
)

// unknownRevision exceeds every revision.
const unknownRevision = 1 << 62

// writeRevision is an upper bound of the revisions of a Session's settled writes.
type writeRevision struct {
	bound atomic.Int64
	// The session's mutex guards the remaining fields. coveredOrdinal is the highest one that bound covers.
	coveredOrdinal uint64
	// unknownCount makes the bound after each write without a known revision unique, for LowerWriteRevision.
	unknownCount int64
}

// GetWriteRevision returns a revision at which a read sees all settled writes. After a write whose response
// had no header, no replica has that revision.
func (r *writeRevision) GetWriteRevision() int64 { return r.bound.Load() }

// HasWriteRevision reports whether any replica can have the result of GetWriteRevision.
func (r *writeRevision) HasWriteRevision() bool { return r.bound.Load() < unknownRevision }

// LowerWriteRevision records the revision of a linearizable read that was sent after GetWriteRevision returned previousBound.
func (r *writeRevision) LowerWriteRevision(previousBound, readRevision int64) {
	r.bound.CompareAndSwap(previousBound, min(previousBound, readRevision))
}

// recordRevisionLocked accepts responses in any order. Numbered writes are applied in the order of their ordinals.
func (r *writeRevision) recordRevisionLocked(write *Write, response *Response) {
	switch isNumbered := write.sessionID != 0; {
	case isNumbered && write.ordinal < r.coveredOrdinal:
	case isNumbered && response.Form == FormMessage:
		r.coveredOrdinal = write.ordinal
		r.bound.Store(response.Header.Revision)
	case response.Form != FormError || outcome.Classify(response.GetError()) != outcome.NotExecuted:
		r.coveredOrdinal, r.unknownCount = max(r.coveredOrdinal, write.ordinal), r.unknownCount+1
		r.bound.Store(unknownRevision + r.unknownCount)
	}
}
