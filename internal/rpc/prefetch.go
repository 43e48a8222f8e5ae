package rpc

import "unsafe"

const cacheLineBytes = 64

// prefetchLine hints that the cache line at address is about to be used. It is safe for any address.
//
//go:noescape
func prefetchLine(address unsafe.Pointer)

// prefetchState starts to load the fields that every request uses. Among thousands of connections
// they are never cached, and the misses overlap with the system call for the previous connection.
func (c *connection) prefetchState() {
	for offset := uintptr(0); offset < unsafe.Offsetof(c.id); offset += cacheLineBytes {
		prefetchLine(unsafe.Add(unsafe.Pointer(c), offset))
	}
}

// prefetchTable starts to load the header table, before the system call that reads the headers.
func (d *headerDecoder) prefetchTable() {
	const maxEntryCount = 16
	for index := 0; index < min(len(d.ring), maxEntryCount); index += 2 {
		prefetchLine(unsafe.Pointer(&d.ring[index]))
	}
}
