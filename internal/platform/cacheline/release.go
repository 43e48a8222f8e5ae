package cacheline

import "sync/atomic"

// Published is a number with one writer and any number of readers. A reader that loads a value also sees all that the
// writer did before storing it. Unlike sync/atomic, Store does not order the writer's later loads, so it does not wait
// for earlier stores to take their lines from other cores (journal/apply-time.md).
type Published[Number ~int64 | ~uint64] struct{ value uint64 }

// Load has acquire semantics.
func (p *Published[Number]) Load() Number { return Number(atomic.LoadUint64(&p.value)) }

// Store has release semantics.
func (p *Published[Number]) Store(value Number) { storeRelease(&p.value, uint64(value)) }
