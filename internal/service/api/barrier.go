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
	runAfterBarrier(batch *rpc.Batch, err error)
}

// maxReadsPerGroup bounds the work of one task.
const maxReadsPerGroup = 64

// readGroup holds reads that arrived in one rpc.Batch and share one RequestRead.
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

// deferRead runs read after a barrier that starts when batch is flushed. The caller bounds its pending reads.
func (b *Backend) deferRead(batch *rpc.Batch, read barrierWaiter) {
	openGroup := reactor.GetBatchState[*readGroup](batch)
	group := *openGroup
	if group == nil || group.backend != b || len(group.reads) == maxReadsPerGroup {
		group = readGroupPool.Get().(*readGroup)
		group.backend, group.executor = b, batch.GetExecutor()
		*openGroup = group
		batch.Defer(group)
	}
	group.reads = append(group.reads, read)
}

// FlushBatch closes the group and requests its barrier. After the barrier, it runs the reads.
func (g *readGroup) FlushBatch(batch *rpc.Batch) {
	if g.isRequested {
		g.executeReads(batch)
		return
	}
	g.isRequested = true
	if openGroup := reactor.GetBatchState[*readGroup](batch); *openGroup == g {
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

func (g *readGroup) executeReads(batch *rpc.Batch) {
	err := convertError(g.err)
	g.prefetchReads()
	for _, read := range g.reads {
		read.runAfterBarrier(batch, err)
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
