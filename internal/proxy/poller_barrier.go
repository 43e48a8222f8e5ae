package proxy

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

const (
	// MaxCancellationDelay is how long a cancellation can be in one poller's socket while another poller admits later calls.
	MaxCancellationDelay = 50 * time.Millisecond
	// barrierInterval leaves a round time to end before any call has to wait for it, also if the collector stalls a poller.
	barrierInterval = 20 * time.Millisecond
)

// pollerBarrier holds new calls unless every poller has read its sockets recently. After a pause of the process,
// the first poller to continue would otherwise let a call pass a write that its client had canceled long before.
type pollerBarrier struct {
	executors []rpc.Executor
	// confirmedTime precedes all unread input. It follows from the start of the latest round that all pollers have completed.
	confirmedTime  atomic.Int64
	isRoundRunning atomic.Bool
	// heldCount is the number of calls in held.
	heldCount atomic.Int64

	mutex sync.Mutex
	// held has the waiting calls of each poller.
	held [][]*forwardedCall
}

// holdCall reports whether the barrier will admit c later.
func (b *pollerBarrier) holdCall(flushQueue *rpc.FlushQueue, c *forwardedCall) bool {
	if len(b.executors) == 1 && !flushQueue.HasStaleInput() && b.heldCount.Load() == 0 {
		return false
	}
	now := flushQueue.ReadClock()
	if now-time.Duration(b.confirmedTime.Load()) > barrierInterval {
		b.startRound(now)
	}
	isConfirmed := func() bool { return now-time.Duration(b.confirmedTime.Load()) <= MaxCancellationDelay }
	if isConfirmed() && b.heldCount.Load() == 0 {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	held := &b.held[flushQueue.GetShardIndex()]
	if len(*held) == 0 && isConfirmed() {
		return false
	}
	c.holdTime, *held = now, append(*held, c)
	b.heldCount.Add(1)
	b.startRound(now)
	return true
}

func (b *pollerBarrier) startRound(startTime time.Duration) {
	if b.isRoundRunning.Load() || b.isRoundRunning.Swap(true) {
		return
	}
	var finishedCount atomic.Int64
	readTimes := make([]time.Duration, len(b.executors))
	var finishPoll rpc.FlusherFunc = func(flushQueue *rpc.FlushQueue) {
		// One poll reads a bounded number of sockets.
		readTimes[flushQueue.GetShardIndex()] = min(startTime, flushQueue.GetStaleInputTime())
		if finishedCount.Add(1) < int64(len(b.executors)) {
			return
		}
		b.confirmedTime.Store(int64(slices.Min(readTimes) - reactor.MaxInputDeferral))
		b.isRoundRunning.Store(false)
		for _, executor := range b.executors {
			executor.Post(b)
		}
	}
	for _, executor := range b.executors {
		// A poller reads its sockets between a task and one that it posts.
		executor.Post(rpc.FlusherFunc(func(*rpc.FlushQueue) { executor.Post(finishPoll) }))
	}
}

// RunFlush admits the held calls of flushQueue's poller that the latest round covers. That round may have started before a pause.
func (b *pollerBarrier) RunFlush(flushQueue *rpc.FlushQueue) {
	b.mutex.Lock()
	held, count := b.held[flushQueue.GetShardIndex()], 0
	for count < len(held) && held[count].holdTime-time.Duration(b.confirmedTime.Load()) <= MaxCancellationDelay {
		count++
	}
	if b.held[flushQueue.GetShardIndex()] = held[count:]; count < len(held) {
		b.startRound(flushQueue.GetPollTime())
	}
	b.heldCount.Add(-int64(count))
	b.mutex.Unlock()
	for index, c := range held[:count] {
		held[index] = nil
		c.admitCall(flushQueue)
	}
}
