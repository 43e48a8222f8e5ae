package watch

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/transport/rpc"
)

const (
	moveRetryInterval = 10 * time.Millisecond
	// A stream with more watchers than maxMoveQuantumCount quanta can index stays, because its move would stall both pollers.
	maxMoveQuantumCount = 8
)

// moveState is the part of a shard that passes a stream to the shard of the poller that has taken over its connection.
type moveState struct {
	// movingStreams have a nextShard.
	movingStreams queue[*stream]
	nextMoveTime  time.Duration
}

// HandleMove implements rpc.MoveReceiver.
func (s *stream) HandleMove(flushQueue *rpc.FlushQueue) {
	s.postMutex.Lock()
	hub := s.shard.hub
	s.postMutex.Unlock()
	executor := hub.options.Scheduler.GetExecutor(flushQueue)
	s.postTask(flushQueue, func() {
		if s.nextShard == nil {
			s.shard.movingStreams.pushBack(s)
		}
		s.nextShard = hub.findShard(executor, s.shard.isPaced)
	})
}

// moveStreams needs no timer, because a shard without quanta has no work to pass on.
func (s *shard) moveStreams() {
	if len(s.movingStreams) == 0 || s.now < s.nextMoveTime || !s.isRoundComplete() {
		return
	}
	s.nextMoveTime, s.remainingCost = s.now+moveRetryInterval, s.quantumCost
	for count := len(s.movingStreams); count > 0 && s.remainingCost > 0; count, s.remainingCost = count-1, s.remainingCost-1 {
		moving := s.movingStreams.popFront()
		watchCount := len(moving.watchers)
		if moving.feed != nil {
			watchCount = len(moving.feed.subscriptions)
		}
		if moving.isClosed || moving.nextShard == s || watchCount > maxMoveQuantumCount*s.limits.QuantumCost {
			moving.nextShard = nil
		} else if !moving.isIdle() || !moving.moveStream() {
			s.movingStreams.pushBack(moving)
		}
	}
}

// isIdle reports whether the stream has been sent everything below the position, and is in no queue of its shard.
func (s *stream) isIdle() bool {
	return len(s.requests) == 0 && s.backlog == nil && !s.isWaiting && !s.isDeferred && !s.isDelayTracked && (s.feed == nil || !s.feed.isDirty)
}

func (s *stream) listWatchers() (watchers []*watcher) {
	if s.feed == nil {
		return s.watchers
	}
	for _, subscribed := range s.feed.ranges {
		watchers = append(watchers, subscribed.watcher)
	}
	slices.SortFunc(watchers, func(left, right *watcher) int { return cmp.Compare(left.group.number, right.group.number) })
	return watchers
}

// moveStream fails if a task of the stream is in the inbox, which a later one could otherwise overtake.
func (s *stream) moveStream() bool {
	s.postMutex.Lock()
	defer s.postMutex.Unlock()
	if s.postedCount.Load() > 0 {
		return false
	}
	source, watchers := s.shard, s.listWatchers()
	selectors := make([]Selector, len(watchers))
	for index, w := range watchers {
		selectors[index], w.nextRevision = w.group.Selector, w.getCursor()
		w.leaveGroup()
	}
	source.remainingCost -= len(watchers)
	s.leaveShard()
	reader, position := source.reader, source.position
	s.shard, s.nextShard = s.nextShard, nil
	s.shard.postTask(source.flushQueue, func() { s.completeMove(watchers, selectors, reader, position) })
	return true
}

// completeMove runs on the new shard, which may be ahead of the former one's position or behind it.
func (s *stream) completeMove(watchers []*watcher, selectors []Selector, formerReader Reader, formerPosition int64) {
	owner := s.shard
	if owner.reader != nil {
		owner.checkPermissions()
	}
	s.joinShard()
	for index, w := range watchers {
		switch w.joinGroup(selectors[index]); {
		case s.feed != nil:
			s.feed.indexRange(w)
		case w.nextRevision >= owner.position:
			w.joinLiveWatchers()
		default:
			w.startCatchUp(0)
		}
	}
	if s.feed != nil {
		s.feed.startReplay(formerPosition)
	}
	if formerReader.IsReplaced() {
		s.endReplacedWatches()
	}
	s.endRevokedWatches()
	s.checkAvailability()
}
