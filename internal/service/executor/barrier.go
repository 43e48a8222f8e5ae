package executor

import (
	"sync"

	"quorate/internal/service/node"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// BarrierWaiter is work that waits for a linearizable read barrier.
type BarrierWaiter interface {
	// RunAfterBarrier runs exactly once, on the call's executor, and must not block. err is nil if
	// the barrier succeeded, and otherwise the error for the client.
	RunAfterBarrier(flushQueue *rpc.FlushQueue, err error)
}

// barrierFunc adapts a function to BarrierWaiter.
type barrierFunc func(flushQueue *rpc.FlushQueue, err error)

func (f barrierFunc) RunAfterBarrier(flushQueue *rpc.FlushQueue, err error) { f(flushQueue, err) }

// maxReadsPerGroup bounds the work of one task.
const maxReadsPerGroup = 64

// barrierGroup holds work that arrived in one rpc.FlushQueue and shares one RequestRead.
// That call follows the arrival of all of it, as linearizability requires.
type barrierGroup struct {
	// unaryReads holds the group's unary calls, and batchedReads the reads of its messages, so that their cache misses overlap.
	unaryReads, batchedReads readBatch
	waiters                  []BarrierWaiter
	poller                   rpc.Executor
	// isRequested tells the two flushes of a group apart.
	isRequested bool
	err         error
}

var barrierGroupPool = sync.Pool{New: func() any { return new(barrierGroup) }}

// DeferRead runs waiter after a barrier that starts when flushQueue is flushed. The caller bounds its pending waiters.
func (e *Executor) DeferRead(flushQueue *rpc.FlushQueue, waiter BarrierWaiter) {
	group := e.openBarrierGroup(flushQueue)
	group.waiters = append(group.waiters, waiter)
}

// openBarrierGroup returns a group of flushQueue that has room for one more element.
func (e *Executor) openBarrierGroup(flushQueue *rpc.FlushQueue) *barrierGroup {
	openGroup := reactor.GetQueueState[*barrierGroup](flushQueue)
	group := *openGroup
	if group == nil || group.unaryReads.executor != e ||
		len(group.waiters)+len(group.unaryReads.reads)+len(group.batchedReads.reads) >= maxReadsPerGroup {
		group = barrierGroupPool.Get().(*barrierGroup)
		group.unaryReads.executor = e
		group.batchedReads.executor = e
		group.poller = flushQueue.GetExecutor()
		*openGroup = group
		flushQueue.Defer(group)
	}
	return group
}

// RunFlush closes the group and requests its barrier. After the barrier, it runs the group's work.
func (g *barrierGroup) RunFlush(flushQueue *rpc.FlushQueue) {
	if g.isRequested {
		g.runWaiters(flushQueue)
		return
	}
	g.isRequested = true
	if openGroup := reactor.GetQueueState[*barrierGroup](flushQueue); *openGroup == g {
		*openGroup = nil
	}
	if len(g.waiters)+len(g.unaryReads.reads)+len(g.batchedReads.reads) == 0 {
		// All reads of its messages were serializable or refused.
		g.runWaiters(flushQueue)
	} else if err := g.unaryReads.executor.node.Replica.RequestRead(g); err != nil {
		g.CompleteRead(err)
	}
}

// CompleteRead implements replica.ReadWaiter.
func (g *barrierGroup) CompleteRead(err error) {
	g.err = err
	g.poller.PostAtLowPriority(g)
}

func (g *barrierGroup) runWaiters(flushQueue *rpc.FlushQueue) {
	err := node.ConvertError(g.err)
	g.unaryReads.finishBatch(flushQueue, err)
	g.batchedReads.finishBatch(flushQueue, err)
	for _, waiter := range g.waiters {
		waiter.RunAfterBarrier(flushQueue, err)
	}
	clear(g.waiters)
	g.waiters, g.poller, g.isRequested, g.err = g.waiters[:0], rpc.Executor{}, false, nil
	barrierGroupPool.Put(g)
}
