package watch

import (
	"runtime"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

const (
	// sendsPerBatch bounds the socket writes between two yields of the processor.
	sendsPerBatch = 32
	// loadWindow is the period over which sends are counted.
	loadWindow = 50 * time.Millisecond
	// minLoadedSends per loadWindow (10,000 a second, a tenth of a core in socket writes) turn deferral on.
	minLoadedSends = 500
	// maxDeferredPayloadBytes excludes responses whose cost is mostly bytes, not the system call.
	maxDeferredPayloadBytes = 1 << 10
	// maxUnflushedBytes of large responses are written at once, while they are in the cache and before more buffers are needed.
	maxUnflushedBytes = 512 << 10
)

// socketWriter decides when queued responses are written. Under load it defers the
// flush of small responses: most of them then leave in a write that the connection
// makes anyway, for another response, and cost no system call of their own.
type socketWriter struct {
	// flushDelay is 0 if flushes are never deferred.
	flushDelay    time.Duration
	shouldYield   bool
	nextYieldTime time.Duration
	// immediate and deferred are in order of flushTime.
	immediate, deferred []*timedBatch
	free                []*timedBatch
	unflushedBytes      int

	windowEndTime   time.Duration
	windowSendCount int
	isLoaded        bool
}

type timedBatch struct {
	rpc.Batch
	flushTime time.Duration
	sendCount int
}

// getBatch returns the batch for one send.
func (w *socketWriter) getBatch(now time.Duration, payloadBytes int, canDefer bool) *rpc.Batch {
	if now >= w.windowEndTime {
		w.isLoaded = w.windowSendCount >= minLoadedSends && now < w.windowEndTime+loadWindow
		w.windowEndTime, w.windowSendCount = now+loadWindow, 0
	}
	if payloadBytes > maxDeferredPayloadBytes {
		if w.unflushedBytes > maxUnflushedBytes {
			w.flushBatches(now)
			w.yieldProcessor()
		}
		w.unflushedBytes += payloadBytes
	}
	queue, flushTime := &w.immediate, now
	if canDefer && payloadBytes <= maxDeferredPayloadBytes && w.flushDelay > 0 {
		w.windowSendCount++
		if w.isLoaded {
			queue, flushTime = &w.deferred, now+w.flushDelay
		}
	}
	if count := len(*queue); count == 0 || (*queue)[count-1].sendCount == sendsPerBatch {
		*queue = append(*queue, w.allocateBatch(flushTime))
	}
	last := (*queue)[len(*queue)-1]
	last.sendCount++
	last.IsDelayed = queue == &w.deferred
	return &last.Batch
}

func (w *socketWriter) allocateBatch(flushTime time.Duration) *timedBatch {
	if len(w.free) == 0 {
		return &timedBatch{flushTime: flushTime}
	}
	batch := w.free[len(w.free)-1]
	w.free = w.free[:len(w.free)-1]
	batch.flushTime, batch.sendCount = flushTime, 0
	return batch
}

// flushBatches flushes the batches that are due at now, and returns the time at which the next one is due, or 0.
func (w *socketWriter) flushBatches(now time.Duration) (nextFlushTime time.Duration) {
	w.unflushedBytes = 0
	for _, queue := range [...]*[]*timedBatch{&w.immediate, &w.deferred} {
		count := 0
		for ; count < len(*queue) && (*queue)[count].flushTime <= now; count++ {
			if count > 0 {
				w.yieldProcessor()
			}
			(*queue)[count].Flush()
		}
		w.free = append(w.free, (*queue)[:count]...)
		*queue = (*queue)[:copy(*queue, (*queue)[count:])]
	}
	if len(w.deferred) == 0 {
		return 0
	}
	return w.deferred[0].flushTime
}

// yieldProcessor first lets the Hub run for as long as its last yield took. A saturated poller
// keeps the processor for 10 ms, so with unconditional yields the events would fall behind without bound.
func (w *socketWriter) yieldProcessor() {
	if !w.shouldYield {
		return
	}
	if startTime := clock.ReadMonotonic(); startTime >= w.nextYieldTime {
		runtime.Gosched()
		endTime := clock.ReadMonotonic()
		w.nextYieldTime = endTime + (endTime - startTime)
	}
}
