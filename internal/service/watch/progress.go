package watch

import (
	"cmp"
	"time"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// progressState is the part of a shard that resumes requests and reports progress.
type progressState struct {
	// waitingStreams have a request that waits for the shard to leave waitPosition.
	waitingStreams []*stream
	waitPosition   int64
	// deferredStreams have a request for which an earlier quantum had no cost left.
	deferredStreams queue[*stream]
	// minFutureRevision is 0, or a lower bound of the start revision of each stream.futureWatcher.
	minFutureRevision int64

	noticeWatcherCount int
	// noticeTime is when the next periodic notices are due, or 0.
	noticeTime    time.Duration
	areNoticesDue bool
}

func (s *stream) waitForRound() {
	if !s.isWaiting {
		s.isWaiting, s.shard.waitingStreams = true, append(s.shard.waitingStreams, s)
	}
}

func (s *stream) waitForQuantum() {
	if !s.isDeferred {
		s.isDeferred = true
		s.shard.deferredStreams.pushBack(s)
	}
}

// waitForFutureWatcher reports whether s.futureWatcher is still ahead of the shard. If so, answerProgress follows once it no longer is.
func (s *stream) waitForFutureWatcher() bool {
	w, owner := s.futureWatcher, s.shard
	if w == nil || w.group == nil || w.nextRevision <= owner.position {
		s.futureWatcher = nil
		return false
	}
	owner.minFutureRevision = min(cmp.Or(owner.minFutureRevision, w.nextRevision), w.nextRevision)
	return true
}

func (s *shard) answerWaitingStreams() {
	if s.waitPosition != s.position {
		for _, open := range s.waitingStreams {
			open.isWaiting = false
			open.waitForQuantum()
		}
		s.waitingStreams, s.waitPosition = nil, s.position
	}
	if s.minFutureRevision != 0 && s.minFutureRevision <= s.position {
		s.minFutureRevision = 0
		for _, open := range s.streams {
			if open.futureWatcher != nil && !open.waitForFutureWatcher() {
				open.waitForQuantum()
			}
		}
	}
	serveQueue(s, &s.deferredStreams, func(open *stream) {
		open.isDeferred = false
		open.answerRequests()
	})
}

// answerProgress sends one response for all watches of s, if one is needed and all of them have caught up.
// As in etcd, there is no answer for a stream without watches.
func (s *stream) answerProgress() {
	if !s.needsProgress || s.backlog != nil || s.waitForFutureWatcher() {
		return
	}
	position := s.shard.position
	s.shard.remainingCost -= len(s.watchers) / eventsPerCostUnit
	for _, w := range s.watchers {
		// A client resumes every watch at the response's revision + 1, so none may be ahead of it.
		if w.nextRevision > position {
			if w.hasFutureStart {
				// The cluster may have reached that start revision already, if this process is behind.
				s.futureWatcher = w
				s.waitForFutureWatcher()
			} else {
				// The watch was created after the request, at a revision that the shard has not reached.
				s.needsProgress = false
				s.postRequest(s.shard.flushQueue, &request{kind: progressRequest}, 0, nil)
			}
			return
		}
		if w.sendPendingEvents(); w.catchUp != nil {
			return
		}
	}
	if s.needsProgress = false; len(s.watchers) > 0 {
		s.sendControl(position-1, wire.WatchResponse{WatchID: InvalidWatchID})
	}
}

// handOverStream ends s after a notice for each watch that has caught up, so that none resumes
// at a compacted revision. No notice fits inside a response, so an open one is completed first.
func (s *stream) handOverStream() {
	if s.isHandingOver = true; s.isClosed || s.getTransfer() != nil {
		return
	}
	for _, w := range s.watchers {
		if w.sendPendingEvents(); w.catchUp == nil && w.getCursor() == s.shard.position {
			s.sendControl(s.shard.position-1, wire.WatchResponse{WatchID: w.id})
		}
	}
	s.finishStream(rpc.ErrShuttingDown)
}

// continueHandover follows the end of a transfer. It reports whether s is about to end.
func (s *stream) continueHandover() bool {
	if s.isHandingOver {
		s.shard.postTask(s.shard.flushQueue, s.handOverStream)
	}
	return s.isHandingOver
}

// sendProgressNotices periodically refreshes the resume revision of idle watchers that asked for it.
func (s *shard) sendProgressNotices() {
	switch {
	case s.noticeWatcherCount == 0:
		s.noticeTime = 0
	case s.noticeTime == 0:
		s.noticeTime = s.now + s.hub.options.ProgressInterval
	case s.now >= s.noticeTime:
		s.noticeTime = s.now + s.hub.options.ProgressInterval
		s.hub.backend.RefreshRevision(s.flushQueue, func(flushQueue *rpc.FlushQueue) {
			s.postTask(flushQueue, func() { s.areNoticesDue, s.nextRoundTime = true, 0 })
		})
	}
	if !s.areNoticesDue {
		return
	}
	s.areNoticesDue = false
	for _, open := range s.streams {
		for _, w := range open.watchers {
			if w.needsNotices && !w.hasRecentEvents && w.catchUp == nil && w.getCursor() == s.position && open.getWritableBytes() > 0 {
				open.sendControl(s.position-1, wire.WatchResponse{WatchID: w.id})
			}
			w.hasRecentEvents = false
		}
	}
}
