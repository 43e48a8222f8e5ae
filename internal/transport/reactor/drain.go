package reactor

import "time"

const (
	// maxFreshInputAge is the time since a socket was last drained for which a request in its input
	// counts as current. Holding the tasks of every full read would keep a bulk writer from pipelining.
	maxFreshInputAge = 20 * time.Millisecond
	// maxHeldInputBytes exceeds the kernel's default limits of a socket's send and receive buffers together.
	// It bounds the memory and the delay of the tasks of a client that never lets its socket drain.
	maxHeldInputBytes = 10 << 20
)

// heldTasks are the tasks of DeferUntilDrained that wait for further input of a socket.
type heldTasks struct {
	tasks     []Flusher
	readBytes int
}

// DeferUntilDrained is Defer for a task that must first see the input that has already arrived behind
// the current one, such as the cancellation of a request. The tasks of one socket keep their order.
func (b *FlushQueue) DeferUntilDrained(task Flusher) {
	if b.held != nil {
		b.held.tasks = append(b.held.tasks, task)
	} else {
		b.Defer(task)
	}
}

// holdTasks precedes the handling of one read.
func (s *Socket) holdTasks(flushQueue *FlushQueue, now time.Duration, isDrained bool) {
	if isDrained {
		s.lastDrainTime = now
	} else if s.held == nil && now-s.lastDrainTime > maxFreshInputAge {
		s.held = new(heldTasks)
	}
	flushQueue.held = s.held
}

// releaseTasks follows the handling of one read. isLast means that no further read is certain to follow.
func (s *Socket) releaseTasks(flushQueue *FlushQueue, readBytes int, isLast bool) {
	if flushQueue.held = nil; s.held == nil {
		return
	}
	if s.held.readBytes += readBytes; isLast || s.held.readBytes >= maxHeldInputBytes {
		flushQueue.flushers, s.held = append(flushQueue.flushers, s.held.tasks...), nil
	}
}

// postHeldTasks releases the tasks of a socket that has ended.
func (s *Socket) postHeldTasks() {
	if held := s.held; held != nil {
		s.held = nil
		s.poller.GetExecutor().Post(FlusherFunc(func(flushQueue *FlushQueue) { flushQueue.flushers = append(flushQueue.flushers, held.tasks...) }))
	}
}
