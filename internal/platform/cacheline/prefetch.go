// Package cacheline hides memory latency. A request touches state that thousands of other
// connections have evicted from the cache, so misses that overlap save more than fewer instructions do.
package cacheline

import "unsafe"

// Bytes is the size of a cache line.
const Bytes = 64

// GroupLength is the number of elements that a loop prefetches at a time: about as many misses as a core can overlap.
const GroupLength = 16

// Padding keeps a field that is written often from sharing a line with fields that other cores read.
type Padding [Bytes]byte

// Prefetch hints that the line at address is about to be used. It is safe for any address.
//
//go:noescape
func Prefetch(address unsafe.Pointer)

// PrefetchRange prefetches every line that holds an offset in [start, end) of the object at address.
func PrefetchRange(address unsafe.Pointer, start, end uintptr) {
	prefetchLines(uintptr(address)+start, uintptr(address)+end)
}

// prefetchLines is one call, so that its prefetches are consecutive instructions.
func prefetchLines(start, end uintptr)

// PrefetchValue calls Prefetch for all of *value, which must not be nil.
func PrefetchValue[T any](value *T) {
	PrefetchRange(unsafe.Pointer(value), 0, unsafe.Sizeof(*value))
}

// RequireNonNil returns pointer, or panics if it is nil. It replaces the compiler's nil check, which
// loads the first byte of *pointer: an additional cache miss for a caller that indexes a large array.
func RequireNonNil[T any](pointer *T) *T {
	if pointer == nil {
		panic("cacheline: pointer is nil")
	}
	return pointer
}

// PrefetchBytes calls Prefetch for up to maxBytes at the start of data.
func PrefetchBytes(data []byte, maxBytes int) {
	PrefetchRange(unsafe.Pointer(unsafe.SliceData(data)), 0, uintptr(min(len(data), maxBytes)))
}

// PrefetchString is PrefetchBytes for a string.
func PrefetchString(text string, maxBytes int) {
	PrefetchRange(unsafe.Pointer(unsafe.StringData(text)), 0, uintptr(min(len(text), maxBytes)))
}

// PrefetchSlice calls Prefetch for all of elements.
func PrefetchSlice[T any](elements []T) {
	PrefetchRange(unsafe.Pointer(unsafe.SliceData(elements)), 0, uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}
