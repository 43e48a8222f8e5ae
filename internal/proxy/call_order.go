package proxy

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/rpc"
)

// A callOrder counts ticks of its poller instead of reading the clock, so that no client is blamed for a pause of this process.
const (
	orderTickInterval = 10 * time.Millisecond
	// An unconfirmed change delays the calls of other connections for minBlockingTicks, or at its next positions for up to maxBlockingTicks.
	// That of a slow client on a Unix socket delays them until it expires.
	minBlockingTicks, maxBlockingTicks = 3, 100
	// After creditTicks it returns its credit, which other clients need. After maxUnconfirmedTicks it is refused, because it holds memory.
	creditTicks, maxUnconfirmedTicks = 10, 300
	// Over TCP, a change waits only until the input that has arrived is read. A proxy can have thousands
	// of such clients, so a change gets only tcpBlockingTicks at its next maxTCPLostCount positions.
	tcpBlockingTicks, maxTCPLostCount = 6, 3
)

var errUnconfirmed = status.Error(codes.Unavailable, outcome.NotProposedText)

// callOrder keeps a change whose client has given up from following that client's later calls, however late its
// cancellation is noticed. A change takes its position first, and is sent only if its client is confirmed to have
// been waiting afterwards. Each later call of that client then has a later position. Over TCP, the confirmation
// covers only a cancellation that has arrived. See journal/write-order.md.
type callOrder struct {
	executor rpc.Executor
	// callCount is the number of calls that have a position, including one that is being started.
	callCount atomic.Int64
	// drainedClientID is a TCP connection that had no unread input after the latest call of any other, or 0.
	// Its changes need no further confirmation: a later call can only follow a cancellation that arrived since.
	drainedClientID atomic.Uint64

	mutex     sync.Mutex
	positions []*position
	// spare is a position that nothing refers to, or nil.
	spare *position
	// suspended holds the changes that have lost their positions, by connection. A connection
	// that is present takes no position for a change until it has answered.
	suspended           map[uint64]*silentClient
	tickCount           int
	isStarting, hasTick bool
}

// silentClient is a connection that has not answered since startTick.
type silentClient struct {
	startTick int
	changes   []*position
}

// position is one wait of a call. The mutex of order guards its fields.
type position struct {
	order    *callOrder
	call     *forwardedCall
	clientID uint64
	// The call expires by its age since firstTick.
	firstTick, startTick, blockingTicks int
	// lostCount is the number of the call's earlier positions.
	lostCount              int
	isConfirmed, isOverTCP bool
	// isSlowClient means that the connection has twice needed more than half of maxBlockingTicks to answer.
	isSlowClient bool
	// hasWaited means that a connection may still refer to the position.
	hasWaited bool
}

// hasCalls reports whether any call has a position.
func (o *callOrder) hasCalls() bool { return o.callCount.Load() > 0 }

// hasChanges is hasCalls, but includes the changes without a position.
func (o *callOrder) hasChanges() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.hasChangesLocked()
}

func (o *callOrder) hasChangesLocked() bool {
	for _, client := range o.suspended {
		if len(client.changes) > 0 {
			return true
		}
	}
	return o.hasCalls()
}

// addCall leads to c.startInOrder, or refuses c.
func (o *callOrder) addCall(flushQueue *rpc.FlushQueue, c *forwardedCall) {
	o.recordClient(c.caller.ClientID)
	if !c.needsConfirmation() && !o.hasCalls() {
		c.startInOrder(flushQueue)
		return
	}
	o.mutex.Lock()
	p := o.spare
	o.spare = nil
	if p == nil {
		p = new(position)
	}
	*p = position{call: c, firstTick: o.tickCount, blockingTicks: minBlockingTicks, isOverTCP: c.caller.Host != ""}
	o.takePositionLocked(flushQueue, p)
	o.startCallsAndUnlock(flushQueue)
}

// recordClient precedes each call of clientID that takes a position, or that finds no other call with one.
func (o *callOrder) recordClient(clientID uint64) {
	if drainedID := o.drainedClientID.Load(); drainedID != 0 && drainedID != clientID {
		o.drainedClientID.Store(0)
	}
}

// isDrainedLocked reports whether the TCP connection of p holds no cancellation that precedes an earlier call.
func (o *callOrder) isDrainedLocked(flushQueue *rpc.FlushQueue, p *position) bool {
	if p.clientID != 0 && o.drainedClientID.Load() == p.clientID {
		return true
	}
	// The store precedes the check, so that a call that arrives after the check clears it.
	o.drainedClientID.Store(p.clientID)
	isDrained := rpc.IsInputDrained(flushQueue, p.call.client)
	if !isDrained {
		o.drainedClientID.Store(0)
	}
	return isDrained
}

func (o *callOrder) takePositionLocked(flushQueue *rpc.FlushQueue, p *position) {
	c := p.call
	p.order, p.clientID, p.startTick = o, c.caller.ClientID, o.tickCount
	// The count must precede the confirmation, which any goroutine can transmit.
	o.callCount.Add(1)
	o.recordClient(p.clientID)
	p.isConfirmed = !c.needsConfirmation() || p.isOverTCP && o.isDrainedLocked(flushQueue, p) ||
		!rpc.ConfirmClient(flushQueue, c.client, p)
	p.hasWaited = !p.isConfirmed
	if o.suspended[p.clientID] != nil && !p.isConfirmed {
		o.suspendLocked(p)
	} else {
		o.positions = append(o.positions, p)
	}
	if !p.isConfirmed {
		o.scheduleTickLocked(flushQueue)
	}
}

// RunFlush receives the confirmation. If the connection was too late, its changes take new positions.
func (p *position) RunFlush(flushQueue *rpc.FlushQueue) {
	o := p.order
	o.mutex.Lock()
	p.isConfirmed = true
	if client := o.suspended[p.clientID]; client != nil {
		delete(o.suspended, p.clientID)
		for _, lost := range client.changes {
			o.takePositionLocked(flushQueue, lost.newSuccessor(o.tickCount-p.startTick))
		}
	}
	o.startCallsAndUnlock(flushQueue)
}

// newSuccessor returns the next position of a change whose connection has answered after answerTicks. It gets twice that time. If that
// is too long, the client may have been paused, and gets a short time. One that is as slow again gets as long
// as a change may wait, because only its answer shows that it has not given up. See journal/slow-client-write-order.md.
func (p *position) newSuccessor(answerTicks int) *position {
	next := &position{call: p.call, firstTick: p.firstTick, lostCount: p.lostCount + 1, isSlowClient: p.isSlowClient, isOverTCP: p.isOverTCP}
	next.blockingTicks = min(2*max(answerTicks, p.blockingTicks), maxBlockingTicks)
	if isSlow := 2*answerTicks > maxBlockingTicks; p.isOverTCP && next.lostCount <= maxTCPLostCount {
		next.blockingTicks = tcpBlockingTicks
		next.firstTick = p.order.tickCount
	} else if isSlow && p.lostCount == 0 {
		next.blockingTicks, next.firstTick = creditTicks, p.order.tickCount
	} else if isSlow && !p.isSlowClient {
		next.isSlowClient, next.firstTick = true, p.order.tickCount
	}
	if next.isSlowClient && !p.isOverTCP {
		next.blockingTicks = maxUnconfirmedTicks
	}
	return next
}

// startCallsAndUnlock lets one goroutine at a time start calls, which keeps their order.
func (o *callOrder) startCallsAndUnlock(flushQueue *rpc.FlushQueue) {
	defer o.mutex.Unlock()
	if o.isStarting {
		return
	}
	o.isStarting = true
	for len(o.positions) > 0 && o.positions[0].isConfirmed {
		c := o.takeFirstLocked()
		o.mutex.Unlock()
		c.startInOrder(flushQueue)
		o.callCount.Add(-1)
		o.mutex.Lock()
	}
	o.isStarting = false
}

// takeFirstLocked allocates nothing while each call is confirmed at once.
func (o *callOrder) takeFirstLocked() *forwardedCall {
	first := o.positions[0]
	o.positions[0] = nil
	if len(o.positions) == 1 {
		o.positions = o.positions[:0]
	} else {
		o.positions = o.positions[1:]
	}
	if !first.hasWaited {
		o.spare = first
	}
	return first.call
}

func (o *callOrder) scheduleTickLocked(flushQueue *rpc.FlushQueue) {
	if !o.hasTick {
		o.hasTick = true
		o.executor.PostAt(flushQueue.ReadClock()+orderTickInterval, o)
	}
}

// CancelIfObsolete implements reactor.CancelableTask. Most changes are confirmed long before their first tick.
func (o *callOrder) CancelIfObsolete() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasTick = o.hasChangesLocked()
	return !o.hasTick
}

// RunFlush is a tick.
func (o *callOrder) RunFlush(flushQueue *rpc.FlushQueue) {
	o.mutex.Lock()
	o.tickCount, o.hasTick = o.tickCount+1, false
	o.suspendLateClientsLocked()
	refused := o.takeExpiredLocked(flushQueue)
	if o.hasChangesLocked() {
		o.scheduleTickLocked(flushQueue)
	}
	o.startCallsAndUnlock(flushQueue)
	for _, p := range refused {
		p.call.failCall(flushQueue, errUnconfirmed)
	}
}

// suspendLateClientsLocked takes the positions of all unconfirmed changes of each connection whose oldest one is late, which keeps their order.
func (o *callOrder) suspendLateClientsLocked() {
	isShared := slices.ContainsFunc(o.positions, func(p *position) bool { return p.isConfirmed || p.clientID != o.positions[0].clientID })
	isLateByClient := map[uint64]bool{}
	o.positions = slices.DeleteFunc(o.positions, func(p *position) bool {
		if p.isConfirmed {
			return false
		}
		isLate, isKnown := isLateByClient[p.clientID]
		if !isKnown {
			// A client alone loses its position too, because others may be waiting for its credit.
			isLate = ((isShared || p.blockingTicks < maxBlockingTicks) && o.tickCount-p.startTick > p.blockingTicks) || o.hasExpiredLocked(p)
			isLateByClient[p.clientID] = isLate
		}
		if isLate {
			o.suspendLocked(p)
		}
		return isLate
	})
}

// suspendLocked counts the wait of p from the start of its connection's silence, so that a backlog of changes does not wait in turns.
func (o *callOrder) suspendLocked(p *position) {
	rpc.NotifyClientWait(p.call.client)
	client := o.suspended[p.clientID]
	if client == nil {
		client = &silentClient{startTick: p.startTick}
		o.suspended[p.clientID] = client
	}
	p.firstTick, client.changes = min(p.firstTick, client.startTick), append(client.changes, p)
	o.callCount.Add(-1)
}

// hasExpiredLocked leaves time for the answer of a client that has just continued.
// A congested TCP connection can stay unread for long, so its change expires only if other calls may be waiting for it.
func (o *callOrder) hasExpiredLocked(p *position) bool {
	c := p.call
	return o.tickCount-p.firstTick > maxUnconfirmedTicks && o.tickCount-p.startTick > minBlockingTicks &&
		(!p.isOverTCP || c.lane != nil || c.proxy.successorCount.Load() > 0 || c.client.IsAbandoned())
}

// releaseCredit keeps the later writes of a silent client on a Unix socket in the lane, or all would be sent at once when it
// answers. Those of a congested TCP connection must leave the lane, which would refuse them. See journal/resumed-writes.md.
func (p *position) releaseCredit(flushQueue *rpc.FlushQueue) {
	if p.isOverTCP {
		p.call.returnCredit(flushQueue)
	} else {
		p.call.suspendCredit(flushQueue)
	}
}

// takeExpiredLocked also returns the credit of the changes that stay. It sorts the clients, because a simulation must not depend on the order of a map.
func (o *callOrder) takeExpiredLocked(flushQueue *rpc.FlushQueue) (expired []*position) {
	for _, clientID := range slices.Sorted(maps.Keys(o.suspended)) {
		client := o.suspended[clientID]
		client.changes = slices.DeleteFunc(client.changes, func(p *position) bool {
			if p.call.lane != nil && o.tickCount-client.startTick > creditTicks && p.call.tryReserveDedicatedCall() {
				p.releaseCredit(flushQueue)
			}
			hasExpired := o.hasExpiredLocked(p)
			if hasExpired {
				expired = append(expired, p)
			}
			return hasExpired
		})
	}
	return expired
}
