package watch

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// reservationStepBytes is the granularity with which a shard charges the budget.
	reservationStepBytes = 256 << 10
	timePerCostUnit      = time.Microsecond
	// The tasks of a quantum may use 1/taskCostDivisor of Limits.QuantumCost. Further requests join progressState.deferredStreams.
	taskCostDivisor = 4
)

// ErrPermissionsChanged is retried by clients: each watch is then authorized again, and only the forbidden ones fail.
var ErrPermissionsChanged = status.Error(codes.Unavailable, "quorate: permissions changed, or a proxy moved to an upstream at its limit of watches; create the watches again")

const replacedReason = "quorate: resync required: the cluster was replaced"

// shard serves the streams of one Executor. It works in quanta of bounded cost, one at a time.
type shard struct {
	hub      *Hub
	limits   *Limits
	executor Executor
	isPaced  bool

	// feedCount includes the feeds that are about to join.
	feedCount atomic.Int64
	// isListening asks Hub.NotifyChange for a quantum.
	isListening atomic.Bool
	// isListeningForGrants asks Hub.NotifyGrant for one.
	isListeningForGrants atomic.Bool
	inboxMutex           sync.Mutex
	// inbox is bounded by the flow control of the streams.
	inbox []func()
	// isScheduled is set from the posting of a quantum until a quantum ends without remaining work.
	isScheduled bool
	_           cacheline.Padding
	statistics  shardStatistics

	// The remaining fields belong to the running quantum.

	flushQueue *rpc.FlushQueue
	now        time.Duration
	header     wire.Header
	spareInbox []func()
	counts     shardCounts
	// remainingCost is the part of quantumCost that the current kind of work has not used.
	quantumCost, remainingCost int
	// queueCost replaces quantumCost for each queue of requests, lagging streams and closed streams.
	queueCost int
	// yieldTime is when the previous quantum ended, if it left work. Otherwise it is 0.
	yieldTime        time.Duration
	previousWaitCost int
	// timerTimes lists the running timers, the earliest last.
	timerTimes []time.Duration

	// streams includes closedStreams.
	streams       []*stream
	closedStreams queue[closedStream]
	// reader is nil while there is no stream.
	reader            Reader
	permissionVersion uint64

	liveState
	catchUpState
	progressState
	feedState
	delayedFlusher

	// queuedRequestBytes is the sum of the streams' queuedBytes. Other shards read it.
	queuedRequestBytes atomic.Int64
	// blockedRequestBytes is the sum of the streams' blockedBytes.
	blockedRequestBytes int
	// heldBytes are kept for streams that are full. heldPages counts the references to the pages among them.
	heldBytes     int
	heldPages     map[*Page]int
	reservedBytes int
	// oversizedPages counts the references to the pages that Hub.oversizedPool is charged with.
	oversizedPages map[*Page]int

	// unidentifiedStreams is nil unless identifyStreams is scheduled.
	unidentifiedStreams map[*stream]struct{}
}

// postTask schedules a quantum that runs task, if it is not nil, after the tasks posted earlier. flushQueue may be nil.
func (s *shard) postTask(flushQueue *rpc.FlushQueue, task func()) {
	s.inboxMutex.Lock()
	wasScheduled := s.isScheduled
	s.inbox, s.isScheduled = append(s.inbox, task), true
	s.inboxMutex.Unlock()
	if !wasScheduled {
		s.executor.PostTask(flushQueue, s)
	}
}

// RunFlush runs one quantum.
func (s *shard) RunFlush(flushQueue *rpc.FlushQueue) {
	// Reads precede events, unless those may hand a lock over.
	if s.grantCount == s.hub.grantCount.Load() && flushQueue.TryPostpone(s) {
		return
	}
	s.inboxMutex.Lock()
	tasks := s.inbox
	s.inbox = s.spareInbox
	s.inboxMutex.Unlock()

	s.flushQueue, s.now, s.header = flushQueue, s.hub.options.Scheduler.GetTime(), s.hub.backend.GetHeader()
	s.planQuantum(flushQueue.HasOverdueInput())
	s.remainingCost = 1 + s.limits.QuantumCost/taskCostDivisor
	for _, task := range tasks {
		if task != nil {
			task()
		}
	}
	clear(tasks)
	hasMoreWork := len(s.streams) > 0 && s.serveStreams()
	if len(s.streams) == 0 && s.reader != nil {
		s.reader.Close()
		s.flushDelayedQueues(math.MaxInt64, math.MaxInt)
		s.reader, s.liveState, s.catchUpState, s.progressState, s.feedState = nil, liveState{}, catchUpState{}, progressState{}, feedState{}
		s.statistics.lagReport.Store(nil)
	}
	s.statistics.publishCounts(s.counts)
	if s.updateReservation(); hasMoreWork {
		s.yieldTime = s.hub.options.Scheduler.GetTime()
	}
	s.flushQueue, s.spareInbox = nil, tasks[:0]

	s.inboxMutex.Lock()
	hasMoreWork = hasMoreWork || len(s.inbox) > 0
	s.isScheduled = hasMoreWork
	s.inboxMutex.Unlock()
	if hasMoreWork {
		// Without a flush queue, the poller reads its sockets before the next quantum.
		s.executor.PostTask(nil, s)
	}
}

// planQuantum lets a shard that is behind work for about as long as the poller's other work takes between its quanta.
// With a fixed cost, the share of the watches would shrink as the poller's load grows. A single long wait may be a stall.
// With hasOverdueInput, only live events get that share: the renewals of clients that have reconnected precede the
// resumption of their watches.
func (s *shard) planQuantum(hasOverdueInput bool) {
	const maxCostFactor = 32
	var waitCost int
	if s.yieldTime != 0 {
		waitCost = int((s.now - s.yieldTime) / timePerCostUnit)
	}
	s.quantumCost = max(min(waitCost, s.previousWaitCost, maxCostFactor*s.limits.QuantumCost), s.limits.QuantumCost)
	s.previousWaitCost, s.yieldTime = waitCost, 0
	s.queueCost = s.quantumCost
	if hasOverdueInput {
		s.queueCost = s.limits.QuantumCost
	}
}

// getDeliveryCost returns the quantum's budget for live deliveries, and for their socket writes. A send to one of thousands of Watch
// streams misses the cache and often costs a packet, so a whole quantum of them would delay reads by milliseconds (journal/loop-scheduling.md).
func (s *shard) getDeliveryCost() int {
	const streamCostDivisor, sharedWriteCostDivisor = 4, 2
	if s.feedCount.Load() > 0 {
		return s.quantumCost
	}
	// A large fan-out over few sockets would otherwise take several times the pause between rounds.
	hasLargeFanOut := s.nextDeliveryIndex < len(s.deliveries) && len(s.deliveries[s.nextDeliveryIndex].group.liveWatchers) > s.limits.QuantumCost
	if hasLargeFanOut && s.flushQueue.SharesWrites() {
		return max(s.quantumCost/sharedWriteCostDivisor, 1)
	}
	return max(s.quantumCost/streamCostDivisor, 1)
}

// serveQueue calls serve for the elements of pending, for queueCost or half of its time. The time
// of requests and pages varies severalfold with cache misses, and the poller's other requests wait meanwhile.
func serveQueue[Element any](s *shard, pending *queue[Element], serve func(Element)) {
	if len(*pending) == 0 {
		return
	}
	scheduler := s.hub.options.Scheduler
	endTime := scheduler.GetTime() + time.Duration(s.queueCost)*timePerCostUnit/2
	for s.remainingCost = s.queueCost; s.remainingCost > 0 && len(*pending) > 0; s.remainingCost-- {
		if serve(pending.popFront()); scheduler.GetTime() > endTime {
			return
		}
	}
}

// serveStreams reports whether work remains that needs no event and no timer.
func (s *shard) serveStreams() (hasMoreWork bool) {
	s.searchGrants()
	if s.isRoundDue() {
		s.startRound()
	}
	s.sendDeliveries()
	serveQueue(s, &s.closedStreams, s.removeWatches)
	s.answerWaitingStreams()
	s.advanceIdleFeeds()
	s.flushFeeds()
	s.advanceLaggingStreams()
	s.checkDelays()
	s.sendProgressNotices()
	flushTime := s.flushDelayedQueues(s.now, s.getFlushCost())
	if s.now >= s.nextRoundTime {
		// The store precedes the load of changeCount in isRoundDue, so no change is missed.
		s.isListening.Store(true)
	}
	if s.isRoundDue() || !s.isRoundComplete() || len(s.dirtyFeeds)+len(s.readyBacklogs)+len(s.deferredStreams)+len(s.uncheckedStreams)+len(s.closedStreams) > 0 {
		return true
	}
	if flushTime != 0 && flushTime <= s.now || s.listenForGrants() {
		return true
	}
	var wakeTime time.Duration
	for _, dueTime := range [...]time.Duration{s.nextRoundTime, s.releaseTime, s.retryTime, s.delayCheckTime, s.noticeTime, s.idleReportTime, flushTime} {
		if dueTime > s.now {
			wakeTime = min(cmp.Or(wakeTime, dueTime), dueTime)
		}
	}
	s.startTimer(wakeTime)
	return false
}

// shardTimer is a shard as the task of a timer.
type shardTimer shard

func (t *shardTimer) RunFlush(flushQueue *rpc.FlushQueue) { (*shard)(t).postTask(flushQueue, nil) }

// startTimer ensures a quantum by wakeTime, unless that is 0.
func (s *shard) startTimer(wakeTime time.Duration) {
	s.timerTimes = slices.DeleteFunc(s.timerTimes, func(fireTime time.Duration) bool { return fireTime <= s.now })
	if wakeTime != 0 && (len(s.timerTimes) == 0 || wakeTime < s.timerTimes[len(s.timerTimes)-1]) {
		s.timerTimes = append(s.timerTimes, wakeTime)
		s.executor.PostTaskAfter(wakeTime-s.now, (*shardTimer)(s))
	}
}

func (s *shard) openReader() {
	s.changeCount, s.reader = s.hub.changeCount.Load(), s.hub.backend.OpenReader()
	revision, compactRevision := s.reader.GetRevisions()
	s.position, s.endPosition, s.compactRevision = revision+1, revision+1, compactRevision
}

// checkPermissions ends the watches whose Grant was revoked. A revocation precedes the
// events after it, so a call protects all revisions that were readable before the call.
func (s *shard) checkPermissions() {
	version := s.hub.backend.GetPermissionVersion()
	if version == s.permissionVersion {
		return
	}
	s.permissionVersion = version
	if s.reader.IsReplaced() {
		s.replaceReader()
	}
	for _, open := range slices.Backward(s.streams) {
		open.endRevokedWatches()
	}
}

func (s *stream) endRevokedWatches() {
	if s.feed != nil {
		s.feed.revokeSubscriptions()
	} else if slices.ContainsFunc(s.watchers, func(w *watcher) bool { return w.grant.CheckAccess(&w.group.Selector) != nil }) {
		s.finishStream(ErrPermissionsChanged)
	}
}

// endReplacedWatches cuts off all watchers, because revisions of a former cluster mean nothing in its replacement.
func (s *stream) endReplacedWatches() {
	if s.feed != nil || s.getTransfer() != nil {
		s.finishStream(status.Error(codes.Unavailable, replacedReason))
		return
	}
	for _, w := range slices.Backward(s.watchers) {
		s.shard.statistics.resyncCount.Add(1)
		w.cutOffWatcher(w.getCursor(), replacedReason)
	}
	for _, r := range s.requests {
		r.minPosition = 0
	}
}

func (s *shard) replaceReader() {
	for _, open := range slices.Backward(s.streams) {
		open.endReplacedWatches()
	}
	s.reader.Close()
	s.openReader()
	s.revisionSamples = nil
	s.searchPosition = 0
}

// canHoldPage applies to Watch streams. The other half of the limit is for feeds, which cannot drop their pages.
func (s *shard) canHoldPage(page *Page) bool {
	page = page.getAllocation()
	return s.heldPages[page] > 0 || s.heldBytes+len(page.Events) <= s.limits.HeldBytes/2
}

// holdPage returns page, or a copy if it is transient, and counts it in heldBytes until releasePage.
func (s *shard) holdPage(page *Page) *Page {
	if page.IsTransient {
		page = page.clonePage()
	}
	if s.heldPages == nil {
		s.heldPages = map[*Page]int{}
	}
	allocation := page.getAllocation()
	if s.heldPages[allocation]++; s.heldPages[allocation] == 1 {
		s.heldBytes += len(allocation.Events)
	}
	return page
}

// releasePage accepts nil.
func (s *shard) releasePage(page *Page) {
	if page == nil {
		return
	}
	page = page.getAllocation()
	if s.heldPages[page]--; s.heldPages[page] == 0 {
		s.heldBytes -= len(page.Events)
		delete(s.heldPages, page)
	}
}

// updateReservation cannot fail, because Limits bounds both terms to a share of the budget.
func (s *shard) updateReservation() {
	requiredBytes := (s.heldBytes + s.roundBytes) / reservationStepBytes * reservationStepBytes
	if requiredBytes > s.reservedBytes {
		s.hub.options.Budget.ForceReserve(requiredBytes - s.reservedBytes)
	} else if requiredBytes < s.reservedBytes {
		s.hub.options.Budget.Release(s.reservedBytes - requiredBytes)
	}
	s.reservedBytes = requiredBytes
	s.statistics.heldBytes.Store(int64(s.heldBytes))
}
