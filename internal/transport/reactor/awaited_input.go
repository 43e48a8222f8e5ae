package reactor

import (
	"errors"

	"golang.org/x/sys/unix"
)

// inputWaiter is a call of DeferUntilRead.
type inputWaiter struct {
	tasks []Flusher
	// remainingBytes bounds the wait for a socket that never drains.
	remainingBytes int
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
	if s.hasHungUp() {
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

func (s *Socket) hasHungUp() bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLRDHUP}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}
