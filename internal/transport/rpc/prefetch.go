package rpc

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/eventloop"

	"quorate/internal/platform/cacheline"
)

// Prefetcher is a call or stream that can start to load the state that its next response uses.
type Prefetcher interface {
	PrefetchState()
}

// Prefetch calls PrefetchState if call has it. A unary call must not be complete.
func Prefetch(call CallInfo) {
	if prefetcher, canPrefetch := call.(Prefetcher); canPrefetch {
		prefetcher.PrefetchState()
	}
}

// PrefetchState implements Prefetcher.
func (s *stream) PrefetchState() {
	cacheline.PrefetchValue(s)
	c := s.connection
	cacheline.Prefetch(unsafe.Pointer(c))
	cacheline.PrefetchRange(unsafe.Pointer(c), unsafe.Offsetof(c.mutex), unsafe.Offsetof(c.id))
}

// prefetchConnections starts to load the fields that every request uses. Among thousands of
// connections they are never cached, and the misses overlap with each other and with a system call.
func (p *Poller) prefetchConnections(events []unix.EpollEvent) {
	for _, event := range events {
		if event.Fd == eventloop.InterruptToken {
			continue
		}
		if c := p.slots[event.Fd].connection; c != nil {
			cacheline.PrefetchRange(unsafe.Pointer(c), 0, unsafe.Offsetof(c.id))
		}
	}
}

// prefetchTable starts to load the header table, before the system call that reads the headers.
func (d *headerDecoder) prefetchTable() {
	const maxEntryCount = 16
	for index := 0; index < min(len(d.ring), maxEntryCount); index += 2 {
		cacheline.Prefetch(unsafe.Pointer(&d.ring[index]))
	}
}
