package listener

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
	"quorate/internal/platform/eventloop"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

const (
	// maxPendingHandshakes bounds the goroutines of connections that have not yet chosen a protocol.
	// A small process has one per pendingHandshakeBytes of its output budget, and at least minPendingHandshakes.
	minPendingHandshakes, maxPendingHandshakes = 1024, 16384
	pendingHandshakeBytes                      = 16 << 10
	// At that bound, the handshakes that have waited for their clients for maxClientDelay in total are closed, once per evictionInterval.
	maxClientDelay   = time.Second
	evictionInterval = 100 * time.Millisecond
	// A step that lasts minThrottledDuration was probably stopped by a CPU quota, of which one busy core can take all.
	// Its core then stays unused for idleFactor times that duration, up to maxIdleDuration, so that consensus has whole periods.
	minThrottledDuration = 20 * time.Millisecond
	idleFactor           = 2
	maxIdleDuration      = 300 * time.Millisecond
)

var errHandshakeDropped = errors.New("the TLS handshake was dropped from the queue, because of overload or because its client closed the connection")

// handshakeQueue bounds the connections that have not yet chosen a protocol, and the cores that compute their TLS handshakes.
// Unbounded, those goroutines take the processors and the CPU quota from consensus (journal/handshake-burst.md).
// A handshake holds no core while it waits for its client.
type handshakeQueue struct {
	slots     chan struct{}
	eviction  rate.Sometimes
	coreCount int
	// threads is nil, or has the pollers that share their cores during a burst.
	threads *eventloop.Threads

	mutex         sync.Mutex
	pending       map[*handshake]struct{}
	freeCoreCount int
	// The two lists of *handshake take turns. newWaiters has the newest first, because under overload the clients of the oldest
	// are about to give up. startedWaiters, to which the server has already replied, has the oldest first.
	newWaiters, startedWaiters list.List
	prefersStarted             bool
	backlog                    handshakeBacklog
	// burst is nil, or lasts until no handshake waits for a core.
	burst    context.Context
	endBurst context.CancelFunc
}

func newHandshakeQueue(options rpc.ServerOptions) *handshakeQueue {
	maxPendingCount := min(max(options.OutputBudget.GetLimitBytes()/pendingHandshakeBytes, minPendingHandshakes), maxPendingHandshakes)
	// A handshake gets half of a busy poller's core, and the whole of an idle one's.
	queue := newBoundedHandshakeQueue(maxPendingCount, len(options.Pollers.GetPollers()))
	queue.threads = options.Pollers.GetThreads()
	return queue
}

func newBoundedHandshakeQueue(maxPendingCount, coreCount int) *handshakeQueue {
	return &handshakeQueue{
		slots: make(chan struct{}, maxPendingCount), eviction: rate.Sometimes{Interval: evictionInterval},
		pending: map[*handshake]struct{}{}, coreCount: coreCount, freeCoreCount: coreCount,
	}
}

// countDisabledCores leaves the handshakes half of the cores of a CPU quota.
func (q *handshakeQueue) countDisabledCores() int {
	return cores.CountDisabledSlots(q.coreCount, 0.5, 1)
}

func (q *handshakeQueue) isEmpty() bool { return len(q.slots) == 0 }

// handshake is a connection from its acceptance until finishHandshake.
type handshake struct {
	queue  *handshakeQueue
	socket net.Conn
	// The connection's goroutine owns these fields, except while h is a waiter.
	lacksHTTP2, hasCore, hasReplied bool

	// The queue's mutex guards the remaining fields. clientDelay omits the current wait, whose waitStartTime is 0 if there is none.
	clientDelay, waitStartTime time.Duration
	enqueueTime, coreGrantTime time.Duration
}

// admitSocket waits until fewer than the maximum number of handshakes are pending. Slow or silent clients delay it by about maxClientDelay at most.
func (q *handshakeQueue) admitSocket(socket net.Conn) *handshake {
	for isAdmitted := false; !isAdmitted; {
		if len(q.slots) == cap(q.slots) {
			q.eviction.Do(q.closeSlowClients)
		}
		select {
		case q.slots <- struct{}{}:
			isAdmitted = true
		case <-time.After(evictionInterval):
		}
	}
	h := &handshake{queue: q, socket: socket, waitStartTime: clock.ReadMonotonic()}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending[h] = struct{}{}
	return h
}

func (q *handshakeQueue) closeSlowClients() {
	q.mutex.Lock()
	var slowSockets []net.Conn
	now := clock.ReadMonotonic()
	for h := range q.pending {
		if h.waitStartTime != 0 && h.clientDelay+now-h.waitStartTime >= maxClientDelay {
			slowSockets = append(slowSockets, h.socket)
		}
	}
	q.mutex.Unlock()
	for _, socket := range slowSockets {
		_ = socket.Close()
	}
}

// stopWaiting follows the handshake's last read. The connection may then wait for its server without being closed.
func (h *handshake) stopWaiting() {
	h.releaseCore()
	h.queue.mutex.Lock()
	defer h.queue.mutex.Unlock()
	delete(h.queue.pending, h)
}

// finishHandshake follows stopWaiting, and is the last use of h.
func (h *handshake) finishHandshake() { <-h.queue.slots }

// acquireCore ends a wait for the client. After an error h may still hold a core.
func (h *handshake) acquireCore() error {
	waiters, element := h.requestCore()
	if element == nil {
		return nil
	}
	// A grant or a drop interrupts this wait. Periodic checks by thousands of waiters would exhaust a small CPU quota.
	reactor.WaitForHangUp(h.socket)
	h.queue.mutex.Lock()
	// This does nothing after such an interruption.
	waiters.Remove(element)
	h.queue.mutex.Unlock()
	if !h.hasCore || reactor.HasHungUp(h.socket) {
		return errHandshakeDropped
	}
	return h.socket.SetReadDeadline(time.Time{})
}

// requestCore returns a nil element if it has taken a free core.
func (h *handshake) requestCore() (waiters *list.List, element *list.Element) {
	q := h.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	h.clientDelay, h.waitStartTime = h.clientDelay+clock.ReadMonotonic()-h.waitStartTime, 0
	if q.freeCoreCount > q.countDisabledCores() {
		q.freeCoreCount, h.hasCore, h.coreGrantTime = q.freeCoreCount-1, true, clock.ReadMonotonic()
		return nil, nil
	}
	if q.burst == nil || q.burst.Err() != nil {
		q.burst, q.endBurst = context.WithCancel(context.Background())
		context.AfterFunc(q.burst, q.threads.SharePollerCores())
	}
	if h.hasReplied {
		return &q.startedWaiters, q.startedWaiters.PushBack(h)
	}
	h.enqueueTime = clock.ReadMonotonic()
	if q.backlog.recordArrival(h.enqueueTime, q.newWaiters.Len(), cores.GetQuota()) {
		q.dropStaleWaitersLocked(h.enqueueTime)
	}
	return &q.newWaiters, q.newWaiters.PushFront(h)
}

// releaseCore starts a wait for the client. It does nothing without a core.
func (h *handshake) releaseCore() {
	if !h.hasCore {
		return
	}
	q := h.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	h.hasCore, h.waitStartTime = false, clock.ReadMonotonic()
	stepDuration := h.waitStartTime - h.coreGrantTime
	if stepDuration < minThrottledDuration {
		q.assignCoreLocked()
		return
	}
	time.AfterFunc(min(idleFactor*stepDuration, maxIdleDuration), func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.assignCoreLocked()
	})
}

func (q *handshakeQueue) assignCoreLocked() {
	waiters := &q.newWaiters
	if q.prefersStarted = !q.prefersStarted; waiters.Len() == 0 || (q.prefersStarted && q.startedWaiters.Len() > 0) {
		waiters = &q.startedWaiters
	}
	if waiters.Len() == 0 && q.burst != nil {
		q.endBurst()
	}
	if waiters.Len() == 0 || q.freeCoreCount < q.countDisabledCores() {
		q.freeCoreCount++
		return
	}
	h := waiters.Remove(waiters.Front()).(*handshake)
	h.hasCore, h.coreGrantTime = true, clock.ReadMonotonic()
	h.interruptWait()
}

func (h *handshake) interruptWait() {
	// This fails only on a closed socket, whose wait has ended too.
	_ = h.socket.SetReadDeadline(time.Unix(1, 0))
}

// queuedConn is the socket below a TLS connection. crypto/tls computes between a read and the next read or write,
// so from waitForFirstTurn until endQueuing a read returns with a core, and an operation that may block releases it.
type queuedConn struct {
	net.Conn
	handshake *handshake
}

func (c *queuedConn) Read(buffer []byte) (int, error) {
	h := c.handshake
	if h == nil {
		return c.Conn.Read(buffer)
	}
	if h.hasCore && !reactor.IsReadable(c.Conn) {
		h.releaseCore()
	}
	byteCount, err := c.Conn.Read(buffer)
	if err == nil && !h.hasCore {
		if err := h.acquireCore(); err != nil {
			return 0, err
		}
	}
	return byteCount, err
}

func (c *queuedConn) Write(data []byte) (int, error) {
	if h := c.handshake; h != nil {
		h.hasReplied = true
		h.releaseCore()
	}
	return c.Conn.Write(data)
}

func (c *queuedConn) endQueuing() { c.handshake = nil }

func (c *queuedConn) NetConn() net.Conn { return c.Conn }

func (c *queuedConn) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}
