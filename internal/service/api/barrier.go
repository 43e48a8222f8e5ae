package api

import (
	"sync"

	"quorate/internal/platform/cacheline"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// barrierWaiter is work that waits for a linearizable read barrier.
type barrierWaiter interface {
	// runAfterBarrier runs exactly once, on the call's executor, and must not block. err is nil if
	// the barrier succeeded, and otherwise the error for the client.
	runAfterBarrier(flushQueue *rpc.FlushQueue, err error)
}

// maxReadsPerGroup bounds the work of one task.
const maxReadsPerGroup = 64

// readGroup holds reads that arrived in one rpc.FlushQueue and share one RequestRead.
// That call follows the arrival of all of them, as linearizability requires.
type readGroup struct {
	backend  *Backend
	reads    []barrierWaiter
	executor rpc.Executor
	// isRequested tells the two flushes of a group apart.
	isRequested bool
	err         error
}

var readGroupPool = sync.Pool{New: func() any { return new(readGroup) }}

// deferRead runs read after a barrier that starts when flushQueue is flushed. The caller bounds its pending reads.
func (b *Backend) deferRead(flushQueue *rpc.FlushQueue, read barrierWaiter) {
	openGroup := reactor.GetQueueState[*readGroup](flushQueue)
	group := *openGroup
	if group == nil || group.backend != b || len(group.reads) == maxReadsPerGroup {
		group = readGroupPool.Get().(*readGroup)
		group.backend, group.executor = b, flushQueue.GetExecutor()
		*openGroup = group
		flushQueue.Defer(group)
	}
	group.reads = append(group.reads, read)
}

// RunFlush closes the group and requests its barrier. After the barrier, it runs the reads.
func (g *readGroup) RunFlush(flushQueue *rpc.FlushQueue) {
	if g.isRequested {
		g.executeReads(flushQueue)
		return
	}
	g.isRequested = true
	if openGroup := reactor.GetQueueState[*readGroup](flushQueue); *openGroup == g {
		*openGroup = nil
	}
	if err := g.backend.replica.RequestRead(g); err != nil {
		g.CompleteRead(err)
	}
}

// CompleteRead implements replica.ReadWaiter.
func (g *readGroup) CompleteRead(err error) {
	g.err = err
	g.executor.PostAtLowPriority(g)
}

func (g *readGroup) executeReads(flushQueue *rpc.FlushQueue) {
	err := convertError(g.err)
	g.prefetchReads()
	for _, read := range g.reads {
		read.runAfterBarrier(flushQueue, err)
	}
	clear(g.reads)
	*g = readGroup{reads: g.reads[:0]}
	readGroupPool.Put(g)
}

// prefetchReads overlaps the cache misses of the group's point reads and their responses.
func (g *readGroup) prefetchReads() {
	var buffer [maxReadsPerGroup]mvcc.KeyHash
	keyHashes := buffer[:0]
	for _, read := range g.reads {
		if r, isRange := read.(*pendingRead); isRange {
			cacheline.PrefetchValue(r)
		}
	}
	for _, read := range g.reads {
		if r, isRange := read.(*pendingRead); isRange {
			cacheline.PrefetchBytes(r.request, 2*cacheline.Bytes)
			rpc.Prefetch(r.call)
			if r.keyHash != 0 {
				keyHashes = append(keyHashes, r.keyHash)
			}
		}
	}
	g.backend.store.PrefetchKeys(keyHashes)
}
