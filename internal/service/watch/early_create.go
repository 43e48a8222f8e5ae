package watch

import (
	"time"

	"quorate/internal/transport/wire"
)

// earlyCreateWindow is how long after a stream's latest approval its Session's permitted range is trusted.
const earlyCreateWindow = 100 * time.Millisecond

// acknowledgeEarly sends the created response of the create request at index before its approval, if that is all
// but certain. etcd's Go client resumes one watch at a time, which would take a read barrier each.
//
// The request stays in the queue and has no watcher until it is approved, so it receives no event, and later
// requests wait for it. If it is refused after all, the stream ends as after a revocation.
func (s *stream) acknowledgeEarly(index int) {
	owner, r := s.shard, s.requests[index]
	if len(s.watchers) < owner.limits.SerialCreateCount || owner.now >= s.approvalTime+earlyCreateWindow {
		return
	}
	// A progress response addresses every watch that the client knows of.
	if s.needsProgress || (index > 0 && !s.requests[index-1].isAcknowledged) {
		return
	}
	revision, compactRevision := owner.reader.GetRevisions()
	if r.id != 0 || r.startRevision <= max(compactRevision, 0) || r.startRevision > revision+1 || getWatchWeight(&r.selector, "") > 1 {
		return
	}
	permitted := s.session.FindPermittedRange(r.selector.Key)
	if !permitted.containsRange(&r.selector) || s.getWritableBytes() == 0 || owner.hub.limiter.acquireWatches(s, 1) != nil {
		return
	}
	r.id, r.isAcknowledged = s.allocateWatchID(), true
	s.sendControl(revision, wire.WatchResponse{WatchID: r.id, IsCreated: true})
}

// containsRange is false if s is a single key, or the zero value.
func (s *Selector) containsRange(other *Selector) bool {
	return s.End != "" && s.ContainsKey([]byte(other.Key)) && (s.End == unboundedEnd || (other.End != unboundedEnd && other.End <= s.End))
}

// cutOffAcknowledgedWatches treats the watches that await their approval as endReplacedWatches treats the others.
func (s *stream) cutOffAcknowledgedWatches() {
	for _, r := range s.requests {
		if r.isAcknowledged {
			s.sendControl(0, wire.WatchResponse{WatchID: r.id, IsCanceled: true, CompactRevision: r.startRevision, CancelReason: replacedReason})
			s.shard.hub.limiter.releaseWatches(s, 1)
			r.kind, r.isAcknowledged = ignoredRequest, false
		}
	}
}

// findReportedRange returns the permitted range for the reply to the accepted request r. It returns the zero value
// if the proxy has no use for one, or if a limit may soon refuse the watches inside it.
func (f *feed) findReportedRange(r *request) Selector {
	if r.isKnownCaller && !r.needsBarrier && f.stream.shard.hub.limiter.isBelowHalfOfLimits(f) {
		if permitted := r.session.FindPermittedRange(r.selector.Key); getWatchWeight(&permitted, "") == 1 {
			return permitted
		}
	}
	return Selector{}
}
