package rpc

import (
	"unsafe"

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

// PrefetchSends starts to load what a small send on each of transports reads, and empties burst.
func PrefetchSends(burst *cacheline.Burst, transports []ServerStream) {
	for _, transport := range transports {
		if s, isStream := transport.(*stream); isStream {
			cacheline.AddValue(burst, s)
			cacheline.AddValue(burst, &cacheline.RequireNonNil(s).isOutputReserved)
		}
	}
	burst.Prefetch()
	var previous *connection
	for _, transport := range transports {
		if s, isStream := transport.(*stream); isStream && s.connection != previous {
			previous = s.connection
			previous.prefetchSendState()
		}
	}
}

// PrefetchState implements Prefetcher.
func (s *stream) PrefetchState() {
	cacheline.PrefetchValue(s)
	s.connection.prefetchSendState()
}

func (c *connection) prefetchSendState() {
	cacheline.Prefetch(unsafe.Pointer(c))
	cacheline.PrefetchRange(unsafe.Pointer(c), unsafe.Offsetof(c.mutex), unsafe.Offsetof(c.tlsState))
}

// PrefetchInput implements reactor.InputPrefetcher.
func (c *connection) PrefetchInput() {
	c.reader.PrefetchHeaderTable()
	if c.certificate != nil {
		cacheline.PrefetchValue(c.certificate)
	}
}
