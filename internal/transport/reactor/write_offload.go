package reactor

import "slices"

// With thousands of connections most of a poller's time goes to socket writes. One that is behind
// leaves some to another goroutine, for which the cores of the other loops usually have time.
const (
	// With fewer sockets each write carries many responses, and offloading gains nothing (journal/poller-scheduling.md).
	minOffloadingSocketCount = 1024
	minOffloadedWrites       = 48
	maxOffloadedWrites       = 128
)

// SocketWriter is a Flusher that only writes a socket, which any goroutine may do.
type SocketWriter interface {
	WriteSocket()
}

// offloadWrites runs on p. At most one goroutine of the group writes at a time.
func (g *Group) offloadWrites(p *Poller) {
	flushQueue := &p.lowPriorityQueue
	if len(flushQueue.flushers) < minOffloadedWrites || len(p.slots)-len(p.freeSlotIndexes) < minOffloadingSocketCount || len(g.pollers) == 1 || g.isOffloading.Swap(true) {
		return
	}
	writers := make([]SocketWriter, 0, maxOffloadedWrites)
	flushQueue.flushers = slices.DeleteFunc(flushQueue.flushers, func(flusher Flusher) bool {
		writer, isWriter := flusher.(SocketWriter)
		if isWriter = isWriter && len(writers) < maxOffloadedWrites; isWriter {
			writers = append(writers, writer)
		}
		return isWriter
	})
	g.waitGroup.Go(func() {
		defer g.isOffloading.Store(false)
		for _, writer := range writers {
			writer.WriteSocket()
		}
	})
}
