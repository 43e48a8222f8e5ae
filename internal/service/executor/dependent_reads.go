package executor

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// dependentBatch is a readBatch that has passed its barrier, and whose remaining reads each wait for a write of their
// proxy. It runs after each step of apply, and at its deadline.
type dependentBatch struct {
	executor rpc.Executor
	deadline time.Duration

	mutex sync.Mutex
	// batch is nil once all its reads are answered.
	batch *readBatch
}

// dependentBatches holds the batches that wait for the next step of apply.
type dependentBatches struct {
	stepCount atomic.Uint64
	mutex     sync.Mutex
	waiting   []*dependentBatch
}

// NotifyApplied must follow each step of apply.
func (e *Executor) NotifyApplied() {
	d := &e.dependents
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stepCount.Add(1)
	for _, dependent := range d.waiting {
		dependent.executor.PostAtLowPriority(dependent)
	}
	clear(d.waiting)
	d.waiting = d.waiting[:0]
}

// awaitNextStep runs dependent once apply has made over stepCount steps.
func (d *dependentBatches) awaitNextStep(dependent *dependentBatch, stepCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.stepCount.Load() == stepCount {
		d.waiting = append(d.waiting, dependent)
	} else {
		dependent.executor.PostAtLowPriority(dependent)
	}
}

func (d *dependentBatches) removeBatch(dependent *dependentBatch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waiting = slices.DeleteFunc(d.waiting, func(other *dependentBatch) bool { return other == dependent })
}

// answerDependentBatch follows the barrier of a batch with a dependent read. It answers all reads and releases b.
func (b *readBatch) answerDependentBatch(flushQueue *rpc.FlushQueue) {
	for index := range b.reads {
		if r := &b.reads[index]; r.IsDependentRead() {
			// A wrong secret becomes 0, for which the read waits as for an ended session.
			r.Number.Secret, _ = b.executor.node.Machine.VerifySessionSecret(r.Number)
		}
	}
	stepCount := b.executor.dependents.stepCount.Load()
	if b.answerReadyReads(flushQueue) {
		b.releaseBatch(flushQueue)
		return
	}
	dependent := &dependentBatch{
		executor: flushQueue.GetExecutor(), deadline: flushQueue.ReadClock() + batchrpc.MaxDependencyWait, batch: b,
	}
	b.executor.dependents.awaitNextStep(dependent, stepCount)
	dependent.executor.PostAt(dependent.deadline, dependent)
}

// answerReadyReads answers and removes the reads that need no write that is still to be applied.
func (b *readBatch) answerReadyReads(flushQueue *rpc.FlushQueue) (isEmpty bool) {
	sessions := b.executor.node.Machine.GetSessions()
	b.allowance.resetResponseBytes()
	waitingCount := 0
	for index := range b.reads {
		if r := &b.reads[index]; r.IsDependentRead() && !sessions.HasApplied(r.Number) {
			b.reads[waitingCount], *r = *r, b.reads[waitingCount]
			waitingCount++
		}
	}
	b.answerInGroups(flushQueue, b.reads[waitingCount:])
	b.reads = slices.Delete(b.reads, waitingCount, len(b.reads))
	return waitingCount == 0
}

func (b *readBatch) releaseBatch(flushQueue *rpc.FlushQueue) {
	b.finishBatch(flushQueue, nil)
	readBatchPool.Put(b)
}

// RunFlush implements rpc.Flusher.
func (d *dependentBatch) RunFlush(flushQueue *rpc.FlushQueue) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	b := d.batch
	if b == nil {
		return
	}
	dependents := &b.executor.dependents
	stepCount := dependents.stepCount.Load()
	if !b.answerReadyReads(flushQueue) {
		if flushQueue.ReadClock() < d.deadline {
			dependents.awaitNextStep(d, stepCount)
			return
		}
		dependents.removeBatch(d)
		for index := range b.reads {
			r := &b.reads[index]
			r.stream.respondWithForm(flushQueue, &r.request, batchrpc.FormRetry)
		}
		b.reads = slices.Delete(b.reads, 0, len(b.reads))
	}
	d.batch = nil
	b.releaseBatch(flushQueue)
}
