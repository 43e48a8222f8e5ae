//go:build !race

package cacheline

// storeRelease is a plain store, which x86 keeps in order. The call keeps the compiler from moving it.
//
//go:noescape
func storeRelease(address *uint64, value uint64)
