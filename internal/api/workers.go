package api

import (
	"sync"

	"quorate/internal/rpc"
)

// task is short work that sends responses and never blocks.
type task interface {
	runTask(batch *rpc.Batch)
}

// maxTasksPerFlush bounds how long a finished response waits for its socket write.
const maxTasksPerFlush = 16

// workerPool keeps response encoding and socket writes off the replica's goroutines.
// Its queue is bounded by the limits on pending reads and proposals.
type workerPool struct {
	workerCount int
	waitGroup   sync.WaitGroup

	mutex     sync.Mutex
	hasTasks  sync.Cond
	tasks     []task
	nextIndex int
	isStopped bool
}

func startWorkerPool(workerCount int) *workerPool {
	pool := &workerPool{workerCount: workerCount}
	pool.hasTasks.L = &pool.mutex
	for range workerCount {
		pool.waitGroup.Go(pool.runWorker)
	}
	return pool
}

// submitTask never blocks. It wakes at most one worker, which wakes the next if tasks remain.
func (p *workerPool) submitTask(submitted task) {
	p.mutex.Lock()
	if p.isStopped {
		p.mutex.Unlock()
		go runTasks(new(rpc.Batch), []task{submitted})
		return
	}
	wasEmpty := len(p.tasks) == 0
	p.tasks = append(p.tasks, submitted)
	p.mutex.Unlock()
	if wasEmpty {
		p.hasTasks.Signal()
	}
}

func (p *workerPool) runWorker() {
	var batch rpc.Batch
	var buffer [maxTasksPerFlush]task
	for count := p.takeTasks(buffer[:]); count > 0; count = p.takeTasks(buffer[:]) {
		runTasks(&batch, buffer[:count])
	}
}

func runTasks(batch *rpc.Batch, tasks []task) {
	for _, next := range tasks {
		next.runTask(batch)
	}
	clear(tasks)
	batch.Flush()
}

// takeTasks waits for tasks and moves this worker's share of them to buffer. It returns 0 after stopWorkers.
func (p *workerPool) takeTasks(buffer []task) int {
	p.mutex.Lock()
	for len(p.tasks) == 0 && !p.isStopped {
		p.hasTasks.Wait()
	}
	queued := p.tasks[p.nextIndex:]
	count := copy(buffer, queued[:(len(queued)+p.workerCount-1)/p.workerCount])
	p.nextIndex += count
	if 2*p.nextIndex >= len(p.tasks) {
		remainingCount := copy(p.tasks, p.tasks[p.nextIndex:])
		clear(p.tasks[remainingCount:])
		p.tasks, p.nextIndex = p.tasks[:remainingCount], 0
	}
	p.mutex.Unlock()
	if count < len(queued) {
		p.hasTasks.Signal()
	}
	return count
}

func (p *workerPool) stopWorkers() {
	p.mutex.Lock()
	p.isStopped = true
	p.mutex.Unlock()
	p.hasTasks.Broadcast()
	p.waitGroup.Wait()
}

// maxCompletionsPerBatch spreads the socket writes of a large group of entries over the workers.
const maxCompletionsPerBatch = 64

// completionBatcher collects the responses of applied proposals. Only the apply
// goroutine uses it, and workers do the socket writes.
type completionBatcher struct {
	workers *workerPool
	current *completionBatch
}

type completionBatch struct {
	batch           rpc.Batch
	completionCount int
}

var completionBatchPool = sync.Pool{New: func() any { return new(completionBatch) }}

// getBatch returns the Batch for one completion.
func (c *completionBatcher) getBatch() *rpc.Batch {
	if c.current != nil && c.current.completionCount == maxCompletionsPerBatch {
		c.submitBatch()
	}
	if c.current == nil {
		c.current = completionBatchPool.Get().(*completionBatch)
	}
	c.current.completionCount++
	return &c.current.batch
}

func (c *completionBatcher) submitBatch() {
	if c.current != nil {
		c.workers.submitTask(c.current)
		c.current = nil
	}
}

func (c *completionBatch) runTask(*rpc.Batch) {
	c.batch.Flush()
	c.completionCount = 0
	completionBatchPool.Put(c)
}
