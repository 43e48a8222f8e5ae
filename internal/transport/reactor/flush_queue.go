package reactor

import (
	"math"
	"slices"
	"time"

	"quorate/internal/platform/clock"
)

// Flusher is work that a FlushQueue runs when it is flushed.
type Flusher interface {
	RunFlush(flushQueue *FlushQueue)
}

// FlusherFunc adapts a function to Flusher.
type FlusherFunc func(flushQueue *FlushQueue)

// RunFlush calls f.
func (f FlusherFunc) RunFlush(flushQueue *FlushQueue) { f(flushQueue) }

// Simulation replaces the clock and the scheduler of a FlushQueue, for a deterministic test of the code that takes both from it.
type Simulation struct {
	ShardIndex int
	ReadClock  func() time.Duration
	// PostTask runs task once the clock has reached dueTime.
	PostTask func(dueTime time.Duration, task Flusher)
}

// NewFlushQueue returns a queue that uses s.
func (s *Simulation) NewFlushQueue() *FlushQueue { return &FlushQueue{simulation: s} }

// FlushQueue collects work so that each connection is written once for many messages.
// The zero value is ready for use. One goroutine owns a FlushQueue.
type FlushQueue struct {
	// IsDelayed marks a queue that is flushed late, in the expectation that other writes carry its messages.
	// Its flush skips the connections that were written meanwhile, whatever they have queued since.
	IsDelayed bool
	// SpreadQueue, if not nil, takes socket writes that may wait for maxSpreadTime. The queues of a poller have one while it paces its clients.
	SpreadQueue *FlushQueue

	flushers []Flusher
	// states holds one pointer for each type argument of GetQueueState.
	states []any
	// poller is set if a Poller owns the queue.
	poller *Poller
	// waiter is set by NewWaitingQueue.
	waiter chan Flusher
	// simulation is set by Simulation.NewFlushQueue.
	simulation *Simulation
	// held is set during the input of a socket whose tasks of DeferUntilDrained must wait.
	held *heldTasks
	// quantumTasks are those of DeferUntilQuantumEnd, which collects them only while isInQuantum.
	quantumTasks []Flusher
	isInQuantum  bool
}

// NewWaitingQueue returns a queue for a goroutine that waits for one call. Its Executor passes
// a task through the channel if that goroutine is receiving, which saves starting another.
func NewWaitingQueue() (*FlushQueue, <-chan Flusher) {
	waiter := make(chan Flusher)
	return &FlushQueue{waiter: waiter}, waiter
}

// GetQueueState returns the queue's one value of type State, which starts as zero and survives flushes.
// A package uses a type of its own, for deferred work that it extends or for scratch memory.
func GetQueueState[State any](flushQueue *FlushQueue) *State {
	for _, state := range flushQueue.states {
		if typed, isMatch := state.(*State); isMatch {
			return typed
		}
	}
	state := new(State)
	flushQueue.states = append(flushQueue.states, state)
	return state
}

// GetExecutor returns the Executor of the goroutine that owns q.
func (q *FlushQueue) GetExecutor() Executor { return Executor{q.poller, q.waiter, q.simulation} }

// GetShardIndex returns the index of q's poller in its Group, or 0, to spread state over cache lines.
func (q *FlushQueue) GetShardIndex() int {
	if q.simulation != nil {
		return q.simulation.ShardIndex
	}
	if q.poller == nil {
		return 0
	}
	return q.poller.index
}

// ShouldRefuseCall reports whether the current call should be refused to relieve a saturated
// poller. A handler asks once, while it handles the call's input, and only for calls that may be refused.
// The call starts at most remainingBytes before the end of the current input.
func (q *FlushQueue) ShouldRefuseCall(remainingBytes int) bool {
	return q.poller != nil && q.poller.inputLimit.ShouldRefuseCall(remainingBytes)
}

// IsOverloaded is false while ShouldRefuseCall has no effect.
func (q *FlushQueue) IsOverloaded() bool { return q.poller != nil && q.poller.inputLimit.IsLimiting() }

// ExemptInput keeps byteCount bytes of the current input from delaying the next read of its socket.
func (q *FlushQueue) ExemptInput(byteCount int) {
	if q.poller != nil {
		q.poller.exemptBytes += byteCount
	}
}

// GetInputDelay returns how long the input that is being handled has waited for q's poller.
func (q *FlushQueue) GetInputDelay() time.Duration {
	if q.poller == nil {
		return 0
	}
	return q.poller.inputDelay
}

// ReadClock is clock.ReadMonotonic, or the clock of a Simulation.
func (q *FlushQueue) ReadClock() time.Duration {
	if q.simulation != nil {
		return q.simulation.ReadClock()
	}
	return clock.ReadMonotonic()
}

// RunAfter posts task to q's Executor with a delay.
func (q *FlushQueue) RunAfter(delay time.Duration, task FlusherFunc) {
	q.GetExecutor().PostAt(q.ReadClock()+delay, task)
}

// GetPollTime is ReadClock, but on a poller returns the start of its iteration, which is cheaper.
func (q *FlushQueue) GetPollTime() time.Duration {
	if q.poller == nil {
		return q.ReadClock()
	}
	return q.poller.now
}

// RecordBulkWrite offsets the poller's event rate by a large response. Pacing saves a wake-up
// per event, which is little beside the cost of such a response, and would idle its clients.
func (q *FlushQueue) RecordBulkWrite(byteCount int) {
	const bytesPerEvent = 16 << 10
	if q.poller != nil {
		q.poller.eventCount -= byteCount / bytesPerEvent
	}
}

// Defer schedules flusher for the next Flush. It does not remove duplicates.
func (q *FlushQueue) Defer(flusher Flusher) {
	q.flushers = append(q.flushers, flusher)
}

// DeferUntilQuantumEnd is Defer, but a task that a socket's input causes runs before the poller reads the next socket.
// That input is then completely handled, and the socket is probably still drained.
func (q *FlushQueue) DeferUntilQuantumEnd(task Flusher) {
	if q.isInQuantum {
		q.quantumTasks = append(q.quantumTasks, task)
	} else {
		q.Defer(task)
	}
}

// SharesWrites reports whether q's poller is busy with few sockets, whose writes each carry many messages.
func (q *FlushQueue) SharesWrites() bool { return q.poller != nil && q.poller.sharesWrites }

// TryPostpone reports whether the low-priority task that is running will be run again at the end of this iteration.
// It does so if that task would delay the writes of the other tasks.
func (q *FlushQueue) TryPostpone(task Flusher) bool {
	isPostponed := q.SharesWrites() && q == &q.poller.lowPriorityQueue
	if isPostponed {
		q.poller.postponedTasks = append(q.poller.postponedTasks, task)
	}
	return isPostponed
}

func (q *FlushQueue) endQuantum() {
	q.isInQuantum = false
	for _, task := range q.quantumTasks {
		task.RunFlush(q)
	}
	clear(q.quantumTasks)
	q.quantumTasks = q.quantumTasks[:0]
}

// Flush runs the deferred work, including work that is deferred meanwhile. It never blocks on a socket.
func (q *FlushQueue) Flush() { q.flushOldest(math.MaxInt) }

// flushOldest is Flush for at most maxCount flushers.
func (q *FlushQueue) flushOldest(maxCount int) {
	index := 0
	for ; index < min(len(q.flushers), maxCount); index++ {
		if index == 0 {
			q.prefetchFlusher(0)
		}
		q.prefetchFlusher(index + 1)
		if q.poller != nil {
			q.poller.loop.YieldAfterPause()
		}
		q.flushers[index].RunFlush(q)
	}
	q.flushers = slices.Delete(q.flushers, 0, index)
}

func (q *FlushQueue) prefetchFlusher(index int) {
	if index < len(q.flushers) {
		if prefetcher, canPrefetch := q.flushers[index].(FlushPrefetcher); canPrefetch {
			prefetcher.PrefetchFlush()
		}
	}
}

// Executor runs work where a call arrived. Answering there keeps the connection's
// state, in the process and in the kernel, in one core's cache. It is comparable.
type Executor struct {
	poller     *Poller
	waiter     chan<- Flusher
	simulation *Simulation
}

// WithoutWaiter returns an Executor that outlasts the call of a NewWaitingQueue. All such results are equal.
func (e Executor) WithoutWaiter() Executor {
	return Executor{poller: e.poller, simulation: e.simulation}
}

// Post schedules task, which must not block, and flushes the queue that it receives.
// Any goroutine may call it. Tasks may run concurrently and in any order.
func (e Executor) Post(task Flusher) { e.postTask(postedTask{Flusher: task}) }

// PostAtLowPriority is Post for a task whose socket writes may wait for new input and for the tasks of Post.
func (e Executor) PostAtLowPriority(task Flusher) {
	e.postTask(postedTask{Flusher: task, isLowPriority: true})
}

// PostAt is PostAtLowPriority once clock.ReadMonotonic reaches dueTime.
func (e Executor) PostAt(dueTime time.Duration, task Flusher) {
	if e.poller == nil && e.simulation == nil {
		time.AfterFunc(dueTime-clock.ReadMonotonic(), func() { e.Post(task) })
		return
	}
	e.postTask(postedTask{Flusher: task, isLowPriority: true, dueTime: dueTime})
}

func (e Executor) postTask(task postedTask) {
	if e.simulation != nil {
		e.simulation.PostTask(task.dueTime, task.Flusher)
		return
	}
	p := e.poller
	if p == nil {
		select {
		case e.waiter <- task.Flusher:
		default:
			go (&FlushQueue{flushers: []Flusher{task.Flusher}}).Flush()
		}
		return
	}
	p.mutex.Lock()
	p.tasks = append(p.tasks, task)
	p.unlockAndWake()
}
