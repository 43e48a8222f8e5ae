// Package budget bounds the memory that a process holds for its clients: responses that are being
// built or are unsent, watch encodings, and open read views. A server or a proxy creates one Budget
// and passes it to every component that holds such memory.
package budget

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// DefaultLimitBytes is the limit of a process whose memory limit allows it.
const DefaultLimitBytes = 512 << 20

// ErrAboveLimit means that one reservation is larger than the whole budget, so a retry cannot succeed.
var ErrAboveLimit = errors.New("the response exceeds the output memory limit")

// Budget counts reserved bytes against a limit. It is safe for concurrent use. Every operation writes
// one shared cache line, so a thread must not reserve for each request.
type Budget struct {
	limitBytes    int64
	reservedBytes atomic.Int64
	// waiterCount equals waiters.Len(). A waiter increments it before it retries, and Release reads it
	// after it subtracts, so at least one of them observes the other.
	waiterCount atomic.Int64

	mutex   sync.Mutex
	waiters list.List // Of *waiter, oldest first.
}

type waiter struct {
	byteCount int
	granted   chan struct{}
}

// New returns an empty budget of limitBytes.
func New(limitBytes int) *Budget { return &Budget{limitBytes: int64(limitBytes)} }

// GetLimitBytes returns the limit.
func (b *Budget) GetLimitBytes() int { return int(b.limitBytes) }

// GetReservedBytes returns the reserved bytes.
func (b *Budget) GetReservedBytes() int { return int(b.reservedBytes.Load()) }

// TryReserve reserves byteCount bytes if they fit under the limit. It never blocks, and may overtake
// the callers that wait in Reserve.
func (b *Budget) TryReserve(byteCount int) bool {
	for {
		reservedBytes := b.reservedBytes.Load()
		if reservedBytes+int64(byteCount) > b.limitBytes {
			return false
		}
		if b.reservedBytes.CompareAndSwap(reservedBytes, reservedBytes+int64(byteCount)) {
			return true
		}
	}
}

// ForceReserve reserves byteCount bytes even above the limit. It accounts for memory that is already
// allocated, or that another limit bounds.
func (b *Budget) ForceReserve(byteCount int) { b.reservedBytes.Add(int64(byteCount)) }

// Reserve blocks until byteCount bytes are reserved, in arrival order. It reserves nothing if it returns
// ErrAboveLimit or the error of ctx. A caller that already holds a reservation must not call it without
// a deadline, because all holders could then wait for each other.
func (b *Budget) Reserve(ctx context.Context, byteCount int) error {
	if int64(byteCount) > b.limitBytes {
		return fmt.Errorf("%w: %d bytes are required, the limit is %d", ErrAboveLimit, byteCount, b.limitBytes)
	}
	if b.waiterCount.Load() == 0 && b.TryReserve(byteCount) {
		return nil
	}
	pending := &waiter{byteCount: byteCount, granted: make(chan struct{})}
	b.mutex.Lock()
	element := b.waiters.PushBack(pending)
	b.waiterCount.Add(1)
	b.grantWaiters()
	b.mutex.Unlock()

	select {
	case <-pending.granted:
		return nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-pending.granted:
		return nil
	default:
		b.removeWaiter(element)
		b.grantWaiters()
		return ctx.Err()
	}
}

// Release returns byteCount reserved bytes. Any goroutine may release a reservation, in any parts.
func (b *Budget) Release(byteCount int) {
	if reservedBytes := b.reservedBytes.Add(-int64(byteCount)); reservedBytes < 0 {
		panic(fmt.Sprintf("release %d bytes: reservedBytes is %d, expected at least 0", byteCount, reservedBytes))
	}
	if b.waiterCount.Load() > 0 {
		b.mutex.Lock()
		b.grantWaiters()
		b.mutex.Unlock()
	}
}

// grantWaiters reserves for the oldest waiters while they fit. The caller holds mutex.
func (b *Budget) grantWaiters() {
	for element := b.waiters.Front(); element != nil; element = b.waiters.Front() {
		oldest, _ := element.Value.(*waiter)
		if !b.TryReserve(oldest.byteCount) {
			return
		}
		b.removeWaiter(element)
		close(oldest.granted)
	}
}

func (b *Budget) removeWaiter(element *list.Element) {
	b.waiters.Remove(element)
	b.waiterCount.Add(-1)
}
