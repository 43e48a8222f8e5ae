package rpc

import (
	"math"
	"slices"
)

// Flusher is work that a Batch runs when it is flushed.
type Flusher interface {
	FlushBatch(batch *Batch)
}

// Batch collects work so that each connection is written once for many messages.
// The zero value is ready for use. One goroutine owns a Batch.
type Batch struct {
	// ReadGroup is deferred work that handlers extend with the reads of this batch. Its FlushBatch resets it.
	ReadGroup Flusher
	// WriteGroup is like ReadGroup, for writes.
	WriteGroup Flusher
	// IsDelayed marks a batch that is flushed late, in the expectation that other writes carry its messages.
	// Its flush skips the connections that were written meanwhile, whatever they have queued since.
	IsDelayed bool

	flushers []Flusher
	// poller is set if a Poller owns the batch.
	poller *Poller
	// waiter is set if a bridged call owns the batch. It is unbuffered.
	waiter chan Flusher
}

// Executor runs work where a call arrived. Answering there keeps the connection's
// state, in the process and in the kernel, in one core's cache.
type Executor struct {
	poller *Poller
	waiter chan<- Flusher
}

// GetExecutor returns the Executor of the goroutine that owns b.
func (b *Batch) GetExecutor() Executor { return Executor{b.poller, b.waiter} }

// GetShardIndex returns a small number that differs between pollers, to spread counters over cache lines.
func (b *Batch) GetShardIndex() int {
	if b.poller == nil {
		return 0
	}
	return b.poller.index
}

// Post schedules task, which must not block, and flushes the batch that it receives.
// Any goroutine may call it. Tasks may run concurrently and in any order.
func (e Executor) Post(task Flusher) { e.postTask(task, false) }

// PostAtLowPriority is Post for a task whose socket writes may wait for new input and for the tasks of Post.
func (e Executor) PostAtLowPriority(task Flusher) { e.postTask(task, true) }

func (e Executor) postTask(task Flusher, isLowPriority bool) {
	p := e.poller
	if p == nil {
		select {
		case e.waiter <- task:
		default:
			go (&Batch{flushers: []Flusher{task}}).Flush()
		}
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks = append(p.tasks, postedTask{task, isLowPriority})
	p.wakeLocked()
}

// Defer schedules flusher for the next Flush. It does not remove duplicates.
func (b *Batch) Defer(flusher Flusher) {
	b.flushers = append(b.flushers, flusher)
}

// Flush runs the deferred work, including work that is deferred meanwhile. It never blocks on a socket.
func (b *Batch) Flush() { b.flushOldest(math.MaxInt) }

// flushOldest is Flush for at most maxCount flushers.
func (b *Batch) flushOldest(maxCount int) {
	index := 0
	for ; index < min(len(b.flushers), maxCount); index++ {
		b.flushers[index].FlushBatch(b)
	}
	b.flushers = slices.Delete(b.flushers, 0, index)
}
