package proxy

import (
	"sync"
	"time"

	"quorate/internal/platform/flow"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// maxWaitingCost absorbs the calls that reach one core during an election: 1.5 s of 130,000 a second.
const maxWaitingCost = 256 << 10

// queuedCall is a request that needs credit of a lane. Exactly one of its methods is called, with no lock held.
type queuedCall interface {
	// startAttempt must lead to lane.finishCall.
	startAttempt(flushQueue *rpc.FlushQueue)
	// refuseCall ends a request that was never sent, because the proxy is overloaded or has no upstream.
	refuseCall(flushQueue *rpc.FlushQueue)
}

// lane is a channel, and the queue of the requests that do not fit in its window.
type lane struct {
	channel batchrpc.Channel
	sharing readSharing

	mutex sync.Mutex
	queue flow.Queue[queuedCall]
	// started holds the calls that have credit. While isStarting, one goroutine starts them all, which keeps their order.
	started                      []queuedCall
	isStarting, isFlushScheduled bool
}

func newLane(maxCost int, onLateRequests rpc.Flusher) *lane {
	l := &lane{channel: batchrpc.Channel{OnLateRequests: onLateRequests}}
	l.queue.Initialize(maxCost)
	return l
}

func (p *Proxy) listLanes() []*lane {
	return append([]*lane{p.writes, p.separateReads.prompt, p.separateReads.slow}, p.reads...)
}

func (p *Proxy) getReadLane(flushQueue *rpc.FlushQueue) *lane {
	return p.reads[flushQueue.GetShardIndex()%len(p.reads)]
}

func (l *lane) setClockOffset(offset time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.SetClockOffset(offset)
}

func (l *lane) submitCall(flushQueue *rpc.FlushQueue, request *flow.Request[queuedCall]) {
	now, call := flushQueue.GetPollTime(), request.Owner
	l.mutex.Lock()
	verdict := l.queue.AddRequest(now, request)
	l.scheduleFlushLocked(flushQueue)
	if verdict == flow.Started && request.Class == flow.ClassUnordered && !l.isStarting {
		l.mutex.Unlock()
		call.startAttempt(flushQueue)
		return
	}
	if verdict == flow.Started {
		l.started = append(l.started, call)
	}
	if l.startCallsAndUnlock(flushQueue); verdict == flow.Refused {
		call.refuseCall(flushQueue)
	}
}

// finishCall returns the credit of request. responseBytes is negative if no upstream has answered it.
func (l *lane) finishCall(flushQueue *rpc.FlushQueue, request *flow.Request[queuedCall], responseBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if responseBytes < 0 {
		l.queue.CancelRequest(request)
	} else {
		l.queue.FinishRequest(flushQueue.GetPollTime(), request, responseBytes)
		l.sharing.recordResponse(flushQueue.GetPollTime(), flow.ComputeCost(responseBytes))
	}
	l.scheduleFlushLocked(flushQueue)
}

// suspendCall returns the credit of a request that has not been sent yet. finishSuspendedCall must follow.
func (l *lane) suspendCall(flushQueue *rpc.FlushQueue, request *flow.Request[queuedCall]) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.SuspendRequest(request)
	l.scheduleFlushLocked(flushQueue)
}

func (l *lane) finishSuspendedCall(flushQueue *rpc.FlushQueue, request *flow.Request[queuedCall]) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.FinishSuspendedRequest(request)
	l.scheduleFlushLocked(flushQueue)
}

func (l *lane) scheduleFlushLocked(flushQueue *rpc.FlushQueue) {
	if !l.isFlushScheduled && l.queue.HasBacklog() {
		l.isFlushScheduled = true
		flushQueue.Defer(l)
	}
}

// RunFlush starts and refuses waiting calls. By then the poller has parsed the cancellations that arrived with the responses.
func (l *lane) RunFlush(flushQueue *rpc.FlushQueue) {
	now := flushQueue.GetPollTime()
	l.mutex.Lock()
	l.isFlushScheduled = false
	for request := l.queue.TakeStarted(now); request != nil; request = l.queue.TakeStarted(now) {
		l.started = append(l.started, request.Owner)
	}
	refused := l.queue.TakeRefused(now)
	l.startCallsAndUnlock(flushQueue)
	refuseCalls(flushQueue, refused)
}

func (l *lane) startCallsAndUnlock(flushQueue *rpc.FlushQueue) {
	defer l.mutex.Unlock()
	if l.isStarting {
		return
	}
	l.isStarting = true
	for index := 0; index < len(l.started); index++ {
		call := l.started[index]
		l.started[index] = nil
		l.mutex.Unlock()
		call.startAttempt(flushQueue)
		l.mutex.Lock()
	}
	l.started, l.isStarting = l.started[:0], false
}

// failWaiting ends the requests that have not been sent, and the unanswered reads.
func (l *lane) failWaiting(flushQueue *rpc.FlushQueue) {
	l.mutex.Lock()
	waiting := l.queue.TakeAll()
	l.mutex.Unlock()
	refuseCalls(flushQueue, waiting)
	l.channel.FailWaiting(flushQueue)
}

func refuseCalls(flushQueue *rpc.FlushQueue, requests []*flow.Request[queuedCall]) {
	for _, request := range requests {
		request.Owner.refuseCall(flushQueue)
	}
}
