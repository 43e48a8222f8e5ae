// Package watch serves etcd's Watch streams from revision-ordered histories.
//
// A watcher is a cursor into a Source and owns no queue. Watchers whose cursors
// are at the same position form a cohort, for which the history is read once and
// matched through an index of ranges. Within a cohort, watchers of the same range
// and options form a group, which shares one encoding. One goroutine, the Hub's,
// owns all of this state.
package watch

import (
	"errors"
	"fmt"

	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// Backend connects a Hub to a replica or to a proxy's upstream connection.
type Backend interface {
	// OpenSession accepts or refuses a new stream. It runs on an I/O goroutine and must not block.
	OpenSession(info rpc.CallInfo) (Session, error)
	// GetHeader returns the response header; the Hub sets its revision.
	GetHeader() wire.Header
	// IsAvailable is polled. While it is false, the Hub calls Session.CheckAvailability for every stream.
	IsAvailable() bool
	// GetPermissionVersion changes whenever a permission may have been revoked.
	// The Hub then repeats Session.Authorize before it delivers any later event.
	GetPermissionVersion() uint64
}

// Session is the Backend's state for one stream. Its methods run on the Hub's
// goroutine and must not block. Callbacks may be called from any goroutine, once.
type Session interface {
	// Prepare does the asynchronous part of creating a watch, such as the read barrier.
	// A RefusalError passed to done refuses the watch; any other error ends the stream.
	Prepare(request *Request, done func(error))
	// Authorize returns an error if the client may not read the range, in etcd's (key, end) convention.
	Authorize(key, end []byte) error
	// OpenSource returns the history for a prepared request, and a committed revision
	// that is at least that of Prepare's barrier and at least Source.GetRevision.
	OpenSource(request *Request) (source Source, currentRevision int64)
	// RefreshSources calls done, on the Hub's goroutine, once the stream's sources have
	// advanced to a revision that was current after the call. It may drop the request.
	RefreshSources(done func())
	// CheckAvailability returns the error with which to end the stream, or nil.
	CheckAvailability() error
	// Close is called once, after the stream's watchers were removed.
	Close()
}

// Source is a revision-ordered history. Its methods run on the Hub's goroutine,
// and its owner calls Hub.AdvanceSource when it has grown.
type Source interface {
	// GetRevision returns the revision through which the history is complete. It never decreases.
	GetRevision() int64
	// ReadHistory visits the events from fromRevision in order, until visit returns false.
	// It returns the revision through which it had visited all events otherwise, which
	// is between fromRevision and toRevision. It fails with *CompactedError or ErrNotLoaded.
	// It may omit the events of a range that filter rejects.
	ReadHistory(fromRevision, toRevision int64, filter mvcc.RangeFilter, visit func(*mvcc.Event) bool) (throughRevision int64, err error)
	// MarkDispatched reports that watchers that keep up no longer need revision or earlier ones.
	MarkDispatched(revision int64)
	// Close is called when the last watcher has left. OpenSource may return the Source again.
	Close()
}

// ErrNotLoaded means that the Source is fetching the requested revisions, and calls Hub.AdvanceSource when it has them.
var ErrNotLoaded = errors.New("history is not loaded yet")

// CompactedError means that the history starts at Revision, above the requested revision.
type CompactedError struct {
	Revision int64
}

func (e *CompactedError) Error() string {
	return fmt.Sprintf("history is compacted below revision %d", e.Revision)
}

// RefusalError refuses one watch. Its text is the response's cancel_reason.
type RefusalError string

func (e RefusalError) Error() string { return string(e) }
