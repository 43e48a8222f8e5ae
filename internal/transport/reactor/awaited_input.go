package reactor

import "golang.org/x/sys/unix"

// inputWaiter is a call of DeferUntilRead.
type inputWaiter struct {
	tasks []Flusher
	// remainingBytes bounds the wait for a socket that never drains.
	remainingBytes int
}

// IsDrained reports whether the handler has received all input that has arrived, which must not have ended.
// It makes one system call. It returns false unless flushQueue belongs to the socket's poller.
func (s *Socket) IsDrained(flushQueue *FlushQueue) bool {
	return flushQueue.poller == s.poller && s.isRegistered && s.poller.slots[s.slotIndex].readyEvents == 0 &&
		!pollDescriptor(uintptr(s.descriptor), readEvents)
}

// DeferUntilRead defers tasks once the handler has received the input, or the end of it, that the kernel holds now.
// Only Handler.HandleNotification may call it.
func (s *Socket) DeferUntilRead(flushQueue *FlushQueue, tasks []Flusher) {
	if !s.isRegistered {
		flushQueue.flushers = append(flushQueue.flushers, tasks...)
		return
	}
	// A TLS session can hold further input.
	s.inputWaiters = append(s.inputWaiters, inputWaiter{tasks, int(s.getUnreadBytes()) + 2*maxReadBytes})
	s.poller.markReady(s.slotIndex, unix.EPOLLIN)
}

// releaseInputWaiters follows the handling of a read. After a hang-up they wait for Unregister.
func (s *Socket) releaseInputWaiters(flushQueue *FlushQueue, readBytes int, isDrained bool) {
	if pollDescriptor(uintptr(s.descriptor), unix.POLLRDHUP) {
		return
	}
	var remaining []inputWaiter
	for _, waiter := range s.inputWaiters {
		if waiter.remainingBytes -= readBytes; isDrained || waiter.remainingBytes <= 0 {
			flushQueue.flushers = append(flushQueue.flushers, waiter.tasks...)
		} else {
			remaining = append(remaining, waiter)
		}
	}
	s.inputWaiters = remaining
}

// postInputWaiters releases those of a socket that has ended.
func (s *Socket) postInputWaiters() {
	for _, waiter := range s.inputWaiters {
		for _, task := range waiter.tasks {
			s.poller.GetExecutor().Post(task)
		}
	}
	s.inputWaiters = nil
}
