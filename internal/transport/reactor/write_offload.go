package reactor

import (
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
)

// With thousands of connections most of a poller's time goes to socket writes. One that is behind passes
// them to a writer loop on the service cores, which usually have idle time (journal/poller-scheduling.md).
const (
	// With fewer sockets each write carries many responses, and offloading gains nothing.
	minOffloadingSocketCount = 256
	// A poller offloads after an iteration of at least minOffloadingDuration.
	minOffloadingDuration = 250 * time.Microsecond
	// While maxOffloadedWrites wait, a poller writes for itself. That divides the work, and bounds the wait.
	maxOffloadedWrites = 32
)

// SocketWriter writes a socket, which any goroutine may do.
type SocketWriter interface {
	WriteSocket()
}

type writerLoop struct {
	writers chan SocketWriter
	signal  eventloop.Signal
}

// OffloadWrite reports whether another goroutine will call writer. Otherwise the caller must. It never blocks.
func (s *Socket) OffloadWrite(writer SocketWriter) bool {
	loop := s.poller.offloadTarget.Load()
	if loop == nil {
		return false
	}
	select {
	case loop.writers <- writer:
		loop.signal.Notify()
		return true
	default:
		return false
	}
}

// updateOffloading runs on p at the end of each iteration.
func (g *Group) updateOffloading(p *Poller, now time.Duration) {
	var target *writerLoop
	if p.getSocketCount() >= minOffloadingSocketCount && now-p.iterationStartTime >= minOffloadingDuration {
		target = g.getWriterLoop()
	}
	if p.offloadTarget.Load() != target {
		p.offloadTarget.Store(target)
	}
}

// startWriterLoop returns a loop that runs until g is closed. Only a poller of g may call it.
func (g *Group) startWriterLoop(threads *eventloop.Threads) *writerLoop {
	g.writerLoop.writers = make(chan SocketWriter, maxOffloadedWrites)
	g.waitGroup.Go(func() {
		loop := threads.BindService()
		for !g.isClosing.Load() {
			select {
			case writer := <-g.writerLoop.writers:
				writer.WriteSocket()
				eventloop.YieldCore()
			default:
				loop.WaitForSignal(&g.writerLoop.signal)
			}
			loop.YieldIfDue(clock.ReadMonotonic())
		}
	})
	return &g.writerLoop
}
