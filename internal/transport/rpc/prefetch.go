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

// PrefetchStream starts to load the pointers that Prefetch follows. A loop over many streams calls it in an earlier pass.
func PrefetchStream(transport ServerStream) {
	if s, isStream := transport.(*stream); isStream {
		cacheline.PrefetchValue(s)
	}
}

// PrefetchState implements Prefetcher.
func (s *stream) PrefetchState() {
	cacheline.PrefetchValue(s)
	c := s.connection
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
