package rpc

import (
	"slices"

	"golang.org/x/sys/unix"
)

// maxPriorityReadCount bounds the consecutive reads of one priority connection, whose calls other pollers may keep starting.
const maxPriorityReadCount = 16

// readPriorityConnections handles the waiting input of the connections with ClientOptions.HasReadPriority,
// once per readBytesPerPoll of the poller's input. It reports whether some of their input remains.
func (p *Poller) readPriorityConnections(batch *Batch) (hasMoreWork bool) {
	if len(p.priorityConnections) == 0 || p.bytesSincePriorityRead < readBytesPerPoll {
		return false
	}
	// The requests that are written now are answered during the next reads.
	batch.Flush()
	// A connection that closes removes itself from the slice, which moves only the elements after it.
	for _, c := range slices.Backward(p.priorityConnections) {
		isStillReady := true
		for readCount := 0; isStillReady && readCount < maxPriorityReadCount; readCount++ {
			isStillReady = c.handleEvent(batch, unix.EPOLLIN)
		}
		hasMoreWork = hasMoreWork || isStillReady
	}
	p.bytesSincePriorityRead = 0
	return hasMoreWork
}
