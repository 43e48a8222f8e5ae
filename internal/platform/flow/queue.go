package flow

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"quorate/internal/platform/budget"
)

// Class determines how a waiting request is treated under overload.
type Class uint8

const (
	// ClassOrdered requests of a client start in the order of their arrival.
	ClassOrdered Class = iota
	// ClassUnordered requests start newest first while the queue grows, so that those that start are answered in time.
	ClassUnordered
	// ClassEssential is ClassOrdered, except that only the memory limit refuses it.
	ClassEssential
)

const (
	// maxSmallCost is what a client may have in flight without waiting for others' large requests.
	maxSmallCost = 8
	// maxLargeCost bounds one client's large requests in flight. It is twice what a replica commits at once, so more would only delay others.
	maxLargeCost = 4 << 10
	// maxClientRequestCount bounds the waiting requests of one client. Its share of the memory bounds their size.
	maxClientRequestCount = 16 << 10
	// While the queue is overloaded, a small request that has waited for overloadTimeout is refused. A large one may use half
	// of the time to its deadline, unless it holds up a small one: a burst of those takes seconds to arrive, as a lasting excess does.
	overloadTimeout = 30 * time.Millisecond
	// defaultTimeout bounds the wait of a request without a deadline.
	defaultTimeout = 5 * time.Second
	sweepInterval  = overloadTimeout / 2
)

// Request is embedded in its Owner. The exported fields must not change while a Queue has it.
type Request[Owner any] struct {
	Owner    Owner
	ClientID uint64
	// ClientWeight is the number of independent callers that ClientID stands for. It raises the window, but not the client's share.
	ClientWeight int
	Cost         int
	Class        Class
	// Deadline is 0 if the client has none.
	Deadline time.Duration

	client *client[Owner]
	// time is that of the arrival while the request waits, and then that of its start.
	time time.Duration
}

// RestartLatency makes the latency of a started request count from now. It needs no lock of the Queue.
func (r *Request[Owner]) RestartLatency(now time.Duration) { r.time = now }

type client[Owner any] struct {
	id                        uint64
	weight                    int
	inflightCost, waitingCost int
	waiting                   []*Request[Owner]
	// smallCount is the number of waiting requests up to maxSmallCost.
	smallCount int
	// finishTag is the virtual time at which the latest request that started, or that made the client ready, is served.
	finishTag         float64
	isReady, isListed bool
}

func (c *client[Owner]) getNextCost() int {
	if len(c.waiting) == 0 {
		return 0
	}
	return c.waiting[0].Cost
}

// Queue holds the requests that do not fit in its window, and serves their clients by fair queuing.
// A client never has more in flight than it leaves free, so one alone delays no other. The zero value needs Initialize.
// It is not safe for concurrent use. While HasBacklog, each change must be followed by TakeStarted until that returns nil, and then by TakeRefused.
type Queue[Owner any] struct {
	window   window
	detector overloadDetector
	// maxWaitingCost bounds the memory, also in an outage.
	maxWaitingCost                           int
	inflightCount, inflightCost, waitingCost int
	clientWeight                             int
	virtualTime                              float64
	// clients has those with a waiting or unanswered request.
	clients map[uint64]*client[Owner]
	// suspendedCosts has, by client ID, the sum for the requests between SuspendRequest and FinishSuspendedRequest.
	suspendedCosts map[uint64]int
	// A client with waiting requests is in listed. It is also in ready, unless it waits for a response of its own.
	ready         clientHeap[Owner]
	listed, spare []*client[Owner]
	sweepTime     time.Duration
	// hasResponse is set from a response until the next TakeRefused.
	hasResponse bool
	refused     []*Request[Owner]
}

// Initialize must precede any other method.
func (q *Queue[Owner]) Initialize(maxWaitingCost int) {
	q.window = window{size: idleWindowSize, fullSize: idleWindowSize}
	q.maxWaitingCost, q.clients = maxWaitingCost, map[uint64]*client[Owner]{}
	q.suspendedCosts = map[uint64]int{}
}

// SetClockOffset sets what must be added to a time to get that of a clock which all senders share.
func (q *Queue[Owner]) SetClockOffset(offset time.Duration) { q.window.drain.clockOffset = offset }

// GetSizes returns the window, and the cost of the waiting requests.
func (q *Queue[Owner]) GetSizes() (windowSize, waitingCost int) {
	return int(q.window.size), q.waitingCost
}

// HasBacklog is false while the Take methods have no work.
func (q *Queue[Owner]) HasBacklog() bool { return len(q.listed)+len(q.ready) > 0 }

// Verdict is the result of AddRequest.
type Verdict uint8

// A started request needs FinishRequest. A waiting one is returned by one of the Take methods.
const (
	Started Verdict = iota
	Waiting
	Refused
)

// AddRequest starts, queues or refuses r.
func (q *Queue[Owner]) AddRequest(now time.Duration, r *Request[Owner]) Verdict {
	c := q.acquireClient(r)
	r.client, r.time = c, now
	q.detector.recordArrival(now, r.Cost, q.inflightCost+q.waitingCost == 0)
	q.window.updateSize(now, q.HasBacklog(), q.detector.isOverloaded())
	if len(c.waiting) == 0 && (len(q.ready) == 0 || r.Cost < q.ready[0].getNextCost()) && q.canStart(r) {
		q.startRequest(now, r)
		return Started
	}
	if (len(c.waiting) >= maxClientRequestCount && r.Class != ClassEssential) ||
		!budget.IsWithinShare(c.waitingCost+r.Cost, q.maxWaitingCost-q.waitingCost, q.maxWaitingCost) {
		q.releaseIdleClient(c)
		return Refused
	}
	if c.waiting = append(c.waiting, r); r.Cost <= maxSmallCost {
		c.smallCount++
	}
	c.waitingCost += r.Cost
	q.waitingCost += r.Cost
	if !c.isListed {
		c.isListed, q.listed = true, append(q.listed, c)
	}
	if len(c.waiting) == 1 {
		q.markReady(c)
	}
	return Waiting
}

// FinishRequest returns the credit of a started request. responseBytes, which nobody knew before, delay the client's later ones.
func (q *Queue[Owner]) FinishRequest(now time.Duration, r *Request[Owner], responseBytes int) {
	q.window.recordResponse(now, r.time, r.Cost, q.clientWeight, q.detector.hasExcess())
	q.window.usualRate.recordResponse(now, r.Cost, q.waitingCost > 0 || q.window.previousLatency > q.window.baseLatency+unitDelay)
	q.detector.recordResponse(now, r.Cost, q.waitingCost, &q.window.usualRate)
	if q.hasResponse = true; !r.client.isReady {
		r.client.finishTag = max(r.client.finishTag, q.virtualTime) + float64(responseBytes/bytesPerCost)
	}
	q.CancelRequest(r)
}

// LimitIdleWindow removes the unused credit of an idle window, until drainPeriod after the last call. A window that is used still grows.
func (q *Queue[Owner]) LimitIdleWindow(now time.Duration) {
	w := &q.window
	if w.fullSize <= w.getIdleSize() {
		w.fullSize = min(w.fullSize, float64(max(w.usedSize, q.inflightCost, minWindowSize)))
	}
	w.idleLimitEndTime = now + drainPeriod
}

// CancelRequest returns the credit of a started request that got no response.
func (q *Queue[Owner]) CancelRequest(r *Request[Owner]) {
	c := r.client
	c.inflightCost -= r.Cost
	q.inflightCost -= r.Cost
	q.inflightCount--
	q.markReady(c)
	q.releaseIdleClient(c)
}

// SuspendRequest returns the credit of a started request that will be sent later, regardless of the window. Until
// FinishSuspendedRequest it counts toward its client's maxLargeCost, which so bounds what that client then sends at once.
func (q *Queue[Owner]) SuspendRequest(r *Request[Owner]) {
	q.suspendedCosts[r.ClientID] += r.Cost
	q.CancelRequest(r)
}

// FinishSuspendedRequest follows SuspendRequest once r has been answered or has failed.
func (q *Queue[Owner]) FinishSuspendedRequest(r *Request[Owner]) {
	q.suspendedCosts[r.ClientID] -= r.Cost
	if q.suspendedCosts[r.ClientID] == 0 {
		delete(q.suspendedCosts, r.ClientID)
	}
	if c := q.clients[r.ClientID]; c != nil {
		q.markReady(c)
	}
}

// isLimitedBySuspension reports whether c must wait for the end of one of its own requests, because some are suspended.
func (q *Queue[Owner]) isLimitedBySuspension(c *client[Owner]) bool {
	suspendedCost := q.suspendedCosts[c.id]
	return suspendedCost > 0 && suspendedCost+c.inflightCost >= maxLargeCost
}

func (q *Queue[Owner]) canStart(r *Request[Owner]) bool {
	size, ownCost := q.window.size, r.client.inflightCost
	switch {
	case q.isLimitedBySuspension(r.client):
		return false
	case float64(q.inflightCost+ownCost) < size:
		return r.Cost <= maxSmallCost || ownCost < maxLargeCost
	case ownCost+r.Cost > maxSmallCost:
		return false
	}
	// Small requests also pass a drain if those of all clients are negligible.
	const negligibleDivisor = 8
	return float64(q.inflightCount+ownCost) < size || float64(len(q.clients)*maxSmallCost) < q.window.fullSize/negligibleDivisor
}

func (q *Queue[Owner]) startRequest(now time.Duration, r *Request[Owner]) {
	q.inflightCount++
	q.inflightCost += r.Cost
	q.window.usedSize, r.time = max(q.window.usedSize, q.inflightCost+r.client.inflightCost), now
	r.client.inflightCost += r.Cost
}

// TakeStarted starts the next request that fits in the window, or returns nil.
func (q *Queue[Owner]) TakeStarted(now time.Duration) *Request[Owner] {
	for q.window.updateSize(now, q.HasBacklog(), q.detector.isOverloaded()); len(q.ready) > 0; {
		c := q.ready[0]
		canStart := len(c.waiting) > 0 && q.canStart(c.waiting[0])
		if !canStart && len(c.waiting) > 0 && c.inflightCost == 0 && !q.isLimitedBySuspension(c) {
			return nil
		}
		heap.Pop(&q.ready)
		if c.isReady = false; !canStart {
			c.finishTag = min(c.finishTag, q.virtualTime)
			q.releaseIdleClient(c)
			continue
		}
		for len(c.waiting) > 1 && q.hasResponse && q.isTooLate(now, c.waiting[0]) {
			q.refused = append(q.refused, q.removeWaiting(c, false))
		}
		q.virtualTime += float64(c.getNextCost()) / float64(len(q.ready)+1)
		r := q.removeWaiting(c, q.detector.isGrowing() && c.waiting[len(c.waiting)-1].Class == ClassUnordered)
		q.startRequest(now, r)
		q.markReady(c)
		return r
	}
	return nil
}

// TakeRefused returns the requests that would be answered too late. Only a response makes it refuse any:
// while nothing is served, the cause is an outage, and the requests may still be answered in time.
func (q *Queue[Owner]) TakeRefused(now time.Duration) []*Request[Owner] {
	if q.hasResponse && now-q.sweepTime >= sweepInterval {
		q.sweepTime = now
		q.refused = append(q.refused, q.takeMatching(func(r *Request[Owner]) bool { return q.isTooLate(now, r) })...)
	}
	refused := q.refused
	q.refused, q.hasResponse = nil, false
	return refused
}

func (q *Queue[Owner]) isTooLate(now time.Duration, r *Request[Owner]) bool {
	deadline := cmp.Or(r.Deadline, r.time+defaultTimeout)
	mayWaitLonger := r.client.smallCount == 0 && now-r.time < deadline-now
	// The next response, which frees a credit, may be half a round trip away.
	return r.Class != ClassEssential &&
		(now+q.window.expectedLatency*3/2 > deadline || !mayWaitLonger && q.detector.hasWaitedTooLong(now-r.time))
}

// TakeAll returns all waiting requests.
func (q *Queue[Owner]) TakeAll() []*Request[Owner] {
	return q.takeMatching(func(*Request[Owner]) bool { return true })
}

// takeMatching returns each client's oldest requests while they match.
func (q *Queue[Owner]) takeMatching(isMatch func(*Request[Owner]) bool) (taken []*Request[Owner]) {
	q.listed = slices.DeleteFunc(q.listed, func(c *client[Owner]) bool {
		for len(c.waiting) > 0 && isMatch(c.waiting[0]) {
			taken = append(taken, q.removeWaiting(c, false))
		}
		c.isListed = len(c.waiting) > 0
		q.releaseIdleClient(c)
		return !c.isListed
	})
	return taken
}

func (q *Queue[Owner]) removeWaiting(c *client[Owner], isNewest bool) (r *Request[Owner]) {
	if lastIndex := len(c.waiting) - 1; isNewest || lastIndex == 0 {
		r, c.waiting[lastIndex], c.waiting = c.waiting[lastIndex], nil, c.waiting[:lastIndex]
	} else {
		r, c.waiting[0], c.waiting = c.waiting[0], nil, c.waiting[1:]
	}
	if r.Cost <= maxSmallCost {
		c.smallCount--
	}
	c.waitingCost -= r.Cost
	q.waitingCost -= r.Cost
	return r
}

func (q *Queue[Owner]) markReady(c *client[Owner]) {
	if !c.isReady && len(c.waiting) > 0 {
		c.isReady, c.finishTag = true, max(c.finishTag, q.virtualTime)+float64(c.getNextCost())
		heap.Push(&q.ready, c)
	}
}

func (q *Queue[Owner]) acquireClient(r *Request[Owner]) *client[Owner] {
	c := q.clients[r.ClientID]
	if c != nil {
		return c
	}
	if lastIndex := len(q.spare) - 1; lastIndex >= 0 {
		c, q.spare = q.spare[lastIndex], q.spare[:lastIndex]
	} else {
		c = new(client[Owner])
	}
	c.id, c.weight, c.finishTag = r.ClientID, max(r.ClientWeight, 1), 0
	q.clients[c.id] = c
	q.clientWeight += c.weight
	return c
}

func (q *Queue[Owner]) releaseIdleClient(c *client[Owner]) {
	if c.inflightCost == 0 && !c.isListed && !c.isReady {
		delete(q.clients, c.id)
		q.clientWeight, q.spare = q.clientWeight-c.weight, append(q.spare, c)
	}
}

// clientHeap implements heap.Interface.
type clientHeap[Owner any] []*client[Owner]

func (h clientHeap[Owner]) Len() int           { return len(h) }
func (h clientHeap[Owner]) Less(i, j int) bool { return h[i].finishTag < h[j].finishTag }
func (h clientHeap[Owner]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *clientHeap[Owner]) Push(c any)        { *h = append(*h, c.(*client[Owner])) }

func (h *clientHeap[Owner]) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
