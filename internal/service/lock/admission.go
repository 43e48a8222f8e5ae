package lock

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
	"quorate/internal/transport/rpc"
)

const (
	// Each request in progress keeps goroutines runnable, which delay consensus and lease renewals (journal/lock-burst.md).
	slotsPerCore = 64
	minSlotCount = 2 * slotsPerCore
	// maxSlotWait is the wait for a slot after which a new call is refused, and a stall is reported to any other.
	maxSlotWait = writeTimeout
	// minStallTime is the shortest wait without any answer that counts as a stall.
	minStallTime = time.Second
	// overloadHoldTime is how long after its last refusal an overloaded limiter refuses calls without a wait.
	overloadHoldTime = time.Second
)

// errSlotsStalled means that no request was answered during the wait for a slot, as when there is no quorum.
var errSlotsStalled = status.Error(codes.Unavailable, outcome.NotProposedText)

// requestClass orders the requests of one client, and says whether they can be refused.
type requestClass struct{ isUrgent, isRefusable bool }

var (
	// newCallClass is the first request of a call that adds work.
	newCallClass = requestClass{isRefusable: true}
	// releaseClass is the request of Resign.
	releaseClass = requestClass{isUrgent: true, isRefusable: true}
	// continuationClass is each further request of an admitted call, its withdrawal included.
	continuationClass = requestClass{isUrgent: true}
)

// requestLimiter bounds the requests in progress: a replica's Joins, and those of the calls with a goroutine.
// A call that waits for a lock has none.
// Free slots go to the waiting connections in rotation.
//
// A backlog alone is no overload, because many waiters may arrive at once. It becomes one when slotCount of its calls have timed out.
type requestLimiter struct {
	slotCount int
	// overloadEndTime is on the monotonic clock, and 0 without an overload.
	overloadEndTime atomic.Int64

	mutex                       sync.Mutex
	freeSlotCount, waitingCount int
	// timeoutCount counts the refusals after a wait, since a slot was last free.
	timeoutCount int
	// answeredCount counts the slots that were released after an answer of the cluster.
	answeredCount uint64
	// backlogs and rotation hold the *clientBacklog of each connection with a waiting request.
	backlogs map[uint64]*clientBacklog
	rotation list.List
}

// clientBacklog holds a channel for each waiting request, which is closed to grant it a slot.
type clientBacklog struct {
	connectionID   uint64
	urgent, normal list.List
	element        *list.Element
}

func newRequestLimiter(slotCount int) *requestLimiter {
	return &requestLimiter{slotCount: slotCount, freeSlotCount: slotCount, backlogs: map[uint64]*clientBacklog{}}
}

// countDisabledSlots returns the number of slots that stay free under the current CPU quota.
func (l *requestLimiter) countDisabledSlots() int {
	return cores.CountDisabledSlots(l.slotCount, slotsPerCore, minSlotCount)
}

// IsOverloaded implements rpc.CallLimit.
func (l *requestLimiter) IsOverloaded() bool {
	endTime := l.overloadEndTime.Load()
	if endTime != 0 && clock.ReadMonotonic() > time.Duration(endTime) {
		return !l.overloadEndTime.CompareAndSwap(endTime, 0)
	}
	return endTime != 0
}

func (l *requestLimiter) extendOverload() {
	l.overloadEndTime.Store(int64(clock.ReadMonotonic() + overloadHoldTime))
}

// ShouldRefuseCall implements rpc.CallLimit. A connection with a waiting request leaves most of the backlog to the others.
func (l *requestLimiter) ShouldRefuseCall(connectionID uint64) bool {
	if !l.IsOverloaded() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slotCount := l.slotCount - l.countDisabledSlots()
	isRefused := l.waitingCount >= slotCount || l.waitingCount >= slotCount/4 && l.backlogs[connectionID] != nil
	if isRefused {
		l.extendOverload()
	}
	return isRefused
}

// tryAcquireSlot takes a slot if one is free.
func (l *requestLimiter) tryAcquireSlot() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tryAcquireSlotLocked()
}

func (l *requestLimiter) tryAcquireSlotLocked() bool {
	if l.freeSlotCount <= l.countDisabledSlots() {
		return false
	}
	l.freeSlotCount--
	l.timeoutCount = 0
	return true
}

// acquireSlot waits for a slot. A refusable request waits for at most a third of its remaining time, which leaves the rest for its execution.
func (l *requestLimiter) acquireSlot(ctx context.Context, class requestClass) error {
	connectionID := rpc.GetCallInfo(ctx).GetConnectionID()
	if class == newCallClass && l.ShouldRefuseCall(connectionID) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	l.mutex.Lock()
	if l.tryAcquireSlotLocked() {
		l.mutex.Unlock()
		return nil
	}
	backlog, grant, answeredCount := l.findBacklogLocked(connectionID), make(chan struct{}), l.answeredCount
	requests := &backlog.normal
	if class.isUrgent {
		requests = &backlog.urgent
	}
	element := requests.PushBack(grant)
	l.waitingCount++
	l.mutex.Unlock()

	timeout := maxSlotWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && class.isRefusable {
		timeout = min(timeout, time.Until(deadline)/3) //nolint:forbidigo // A call's deadline has a monotonic reading.
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		select {
		case <-grant:
			return nil
		case <-ctx.Done():
		case <-timer.C:
			timer.Reset(timeout)
		}
		l.mutex.Lock()
		var err error
		switch {
		case isClosed(grant):
		case ctx.Err() != nil:
			err = status.FromContextError(ctx.Err()).Err()
		case l.answeredCount == answeredCount && timeout >= minStallTime:
			err = errSlotsStalled
		case class.isRefusable:
			err = rpctypes.ErrGRPCRequestTooManyRequests
			if l.timeoutCount++; l.timeoutCount >= l.slotCount-l.countDisabledSlots() {
				l.extendOverload()
			}
		}
		if answeredCount = l.answeredCount; err != nil {
			l.removeRequestLocked(backlog, requests, element)
			l.mutex.Unlock()
			return err
		}
		l.mutex.Unlock()
	}
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (l *requestLimiter) findBacklogLocked(connectionID uint64) *clientBacklog {
	backlog := l.backlogs[connectionID]
	if backlog == nil {
		backlog = &clientBacklog{connectionID: connectionID}
		backlog.element, l.backlogs[connectionID] = l.rotation.PushBack(backlog), backlog
	}
	return backlog
}

func (l *requestLimiter) removeRequestLocked(backlog *clientBacklog, requests *list.List, element *list.Element) {
	l.waitingCount--
	if requests.Remove(element); backlog.urgent.Len()+backlog.normal.Len() == 0 {
		l.rotation.Remove(backlog.element)
		delete(l.backlogs, backlog.connectionID)
	}
}

// releaseSlot passes a slot on to the next connection.
func (l *requestLimiter) releaseSlot(isAnswered bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isAnswered {
		l.answeredCount++
	}
	if l.rotation.Len() == 0 || l.freeSlotCount < l.countDisabledSlots() {
		l.freeSlotCount++
		return
	}
	backlog := l.rotation.Front().Value.(*clientBacklog)
	requests := &backlog.urgent
	if l.rotation.MoveToBack(backlog.element); requests.Len() == 0 {
		requests = &backlog.normal
	}
	close(requests.Front().Value.(chan struct{}))
	l.removeRequestLocked(backlog, requests, requests.Front())
}
