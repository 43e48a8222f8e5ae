package reactor

import "time"

// maxSpreadTime bounds the delay of a write in FlushQueue.SpreadQueue.
const maxSpreadTime = 25 * time.Millisecond

// spreadWrites holds the socket writes that a paced poller makes a few at a time. A fan-out to all of its clients then
// delays no response, and the messages of a connection that is still waiting share a packet (journal/deployed-fleet-stalls.md).
type spreadWrites struct {
	queue FlushQueue
	// peakCount is the largest length of queue since it was empty.
	peakCount int
	flushTime time.Duration
}

// flushDueWrites writes at the rate at which peakCount writes take maxSpreadTime.
func (w *spreadWrites) flushDueWrites(now time.Duration) {
	w.peakCount = max(w.peakCount, len(w.queue.flushers))
	w.queue.flushOldest(1 + int(time.Duration(w.peakCount)*min(now-w.flushTime, maxSpreadTime)/maxSpreadTime))
	if w.flushTime = now; len(w.queue.flushers) == 0 {
		w.peakCount = 0
	}
}
