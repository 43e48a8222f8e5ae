package api

import (
	"sync"

	"quorate/internal/rpc"
)

// barrierRead is work that waits for a linearizable read barrier.
type barrierRead interface {
	// executeRead runs exactly once, on a worker, and must not block. err is nil if
	// the barrier succeeded, and otherwise the error for the client.
	executeRead(batch *rpc.Batch, err error)
}

// maxReadsPerGroup spreads the reads of a large Batch over the workers.
const maxReadsPerGroup = 64

// readGroup holds reads that arrived in one rpc.Batch and share one RequestRead.
// That call follows the arrival of all of them, as linearizability requires.
type readGroup struct {
	backend *Backend
	reads   []barrierRead
	err     error
}

var readGroupPool = sync.Pool{New: func() any { return new(readGroup) }}

// deferRead runs read after a barrier that starts when batch is flushed. The caller bounds its pending reads.
func (b *Backend) deferRead(batch *rpc.Batch, read barrierRead) {
	group, _ := batch.ReadGroup.(*readGroup)
	if group == nil || group.backend != b || len(group.reads) == maxReadsPerGroup {
		group = readGroupPool.Get().(*readGroup)
		group.backend = b
		batch.ReadGroup = group
		batch.Defer(group)
	}
	group.reads = append(group.reads, read)
}

// FlushBatch closes the group and requests its barrier.
func (g *readGroup) FlushBatch(batch *rpc.Batch) {
	if batch.ReadGroup == g {
		batch.ReadGroup = nil
	}
	if err := g.backend.replica.RequestRead(g); err != nil {
		g.CompleteRead(err)
	}
}

// CompleteRead implements replica.ReadWaiter.
func (g *readGroup) CompleteRead(err error) {
	g.err = err
	g.backend.workers.submitTask(g)
}

func (g *readGroup) runTask(batch *rpc.Batch) {
	err := convertError(g.err)
	for _, read := range g.reads {
		read.executeRead(batch, err)
	}
	clear(g.reads)
	*g = readGroup{reads: g.reads[:0]}
	readGroupPool.Put(g)
}
