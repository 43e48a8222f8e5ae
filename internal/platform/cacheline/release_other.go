//go:build race || !amd64

package cacheline

import "sync/atomic"

func storeRelease(address *uint64, value uint64) { atomic.StoreUint64(address, value) }
