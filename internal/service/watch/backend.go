package watch

import (
	"time"

	"quorate/internal/kv"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// Backend connects a Hub to a replica or to a proxy's feed. Its methods are safe for concurrent use.
// No method of the interfaces in this file may block.
type Backend interface {
	// OpenSession returns the Session of a Watch stream's caller.
	OpenSession(info rpc.CallInfo) Session
	// OpenTokenSession returns the Session of a subscriber of the call feed, whose only credentials are token and proof.
	OpenTokenSession(feed rpc.CallInfo, token string, proof wire.TokenProof) Session
	// CheckAvailability returns the error with which to refuse or end a stream, or nil.
	CheckAvailability(info rpc.CallInfo) error
	// GetHeader returns the response header. The Hub sets its revision.
	GetHeader() wire.Header
	// GetPermissionVersion changes whenever a Grant may have been revoked, before any later revision is readable.
	GetPermissionVersion() uint64
	// RefreshRevision calls done, from any goroutine, once the history has reached a revision that was current after the call.
	RefreshRevision(flushQueue *rpc.FlushQueue, done func(*rpc.FlushQueue))
	// OpenReader returns the history for one shard.
	OpenReader() Reader
}

// Session is one caller. Once a request has been permitted, or has lacked only the permission, it outlives the expiry of its token.
type Session interface {
	// RequestGrant calls done once, from any goroutine. Only the range and HasPrevious of selector matter.
	RequestGrant(flushQueue *rpc.FlushQueue, selector Selector, needsBarrier bool, done func(*rpc.FlushQueue, Approval))
}

// Approval is the result of Session.RequestGrant.
type Approval struct {
	// Err refuses the watch if it is a RefusalError, and otherwise ends the stream.
	Err   error
	Grant Grant
	// TokenProof is that of an upstream's refusal.
	TokenProof wire.TokenProof
	// Revision and CompactRevision are those of a replica, after the read barrier if one was requested.
	Revision, CompactRevision int64
	// FirstScanRevision is the revision from which Reader.ScanEvents covers the range.
	FirstScanRevision int64
}

// Grant is the permission of one watch. The shard of that watch calls its methods.
type Grant interface {
	// CheckAccess returns an error, as in Approval.Err, unless the caller may read the range now.
	CheckAccess(selector *Selector) error
	// GetTokenProof may be called only after CheckAccess has returned nil or errPermissionDenied.
	GetTokenProof() wire.TokenProof
	ReleaseGrant(flushQueue *rpc.FlushQueue)
}

// RefusalError refuses one watch. Its text is the response's cancel_reason.
type RefusalError string

func (e RefusalError) Error() string { return string(e) }

// OutageError is a result of Backend.CheckAvailability after which the watches can continue, once a quorum is reachable again.
type OutageError struct{ Cause error }

func (e OutageError) Error() string { return e.Cause.Error() }

// Reader is one shard's access to the history. The Backend's owner calls Hub.NotifyChange when the history changes.
type Reader interface {
	// GetRevisions returns the revision through which the history is complete, which never decreases, and the compaction revision.
	GetRevisions() (revision, compactRevision int64)
	// IsReplaced reports whether the Backend now serves another cluster, for which the shard needs a new Reader.
	// Any shard may call it, even after Close.
	IsReplaced() bool
	// ScanEvents visits the events from fromRevision through toRevision in order, or reports gaps in place of some.
	ScanEvents(fromRevision, toRevision int64, visitor Visitor)
	// ReadPage returns the page, or nil. If isLoading is set, waiter receives the result later.
	// Any other nil page means that the query must be repeated after a delay.
	ReadPage(flushQueue *rpc.FlushQueue, query PageQuery, toRevision int64, waiter PageWaiter) (page *Page, isLoading bool)
	// FindUnchangedRevision returns a revision from which key has no event through toRevision, or 0. It loads nothing.
	FindUnchangedRevision(key string, toRevision int64) int64
	// ReleaseHistory reports that the shard has scanned through revision. It returns the time of the next call, or 0.
	ReleaseHistory(now time.Duration, revision int64) (nextTime time.Duration)
	Close()
}

// Visitor receives the result of Reader.ScanEvents.
type Visitor interface {
	// SelectKeys is an mvcc.KeySelector. A Reader may call it to skip events.
	SelectKeys(keys [][]byte) (mask uint32)
	// VisitEvent returns false to end the scan before event. encoding is nil, or the result of
	// wire.AppendEvent with the previous value. Both are valid only during the call.
	VisitEvent(event *kv.Event, encoding []byte) bool
	// VisitGap reports that the scan may omit events of the range.
	VisitGap(key, end []byte)
}

// PageWaiter receives a page that was loading, or nil, from any goroutine.
type PageWaiter interface {
	ReceivePage(flushQueue *rpc.FlushQueue, page *Page)
	// HasLiveWatchers reports whether the shard may have live watchers of the same range. Only Reader.ReadPage calls it.
	HasLiveWatchers() bool
}
