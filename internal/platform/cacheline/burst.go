package cacheline

import "unsafe"

// Burst collects addresses, so that their prefetches are consecutive instructions. A prefetch does not retire before its TLB miss is
// served, so only those within the reorder buffer overlap: a line takes 13 ns in a burst, and 40 to 90 ns in a loop that also computes
// the addresses (journal/apply-prefetch.md). It holds 255 addresses; an excess loses hints. The zero value is empty.
type Burst struct {
	count     uint8
	addresses [256]uintptr
}

// AddValue adds the first line of *value to b.
func AddValue[T any](b *Burst, value *T) {
	b.addresses[b.count] = uintptr(unsafe.Pointer(value))
	b.count++
}

// AddBytes adds up to maxBytes at the start of data. It calls Prefetch when b is half full.
func (b *Burst) AddBytes(data []byte, maxBytes int) {
	for offset := 0; offset < min(len(data), maxBytes); offset += Bytes {
		if AddValue(b, &data[offset]); int(b.count) >= len(b.addresses)/2 {
			b.Prefetch()
		}
	}
}

// Prefetch starts to load the added lines, and empties b.
func (b *Burst) Prefetch() {
	prefetchAll(&b.addresses[0], int(b.count))
	b.count = 0
}

//go:noescape
func prefetchAll(addresses *uintptr, count int)
