package budget

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// DefaultLimitBytes is the limit of a process whose memory limit allows it.
const DefaultLimitBytes = 512 << 20

// Budget counts reserved bytes against a limit. It is safe for concurrent use. Every operation writes
// one shared cache line, so a thread must not reserve for each request.
type Budget struct {
	limitBytes    int64
	reservedBytes atomic.Int64
	// waiterCount equals len(waiters). A waiter increments it before it retries, and Release reads it
	// after it subtracts, so at least one of them observes the other.
	waiterCount atomic.Int64

	mutex sync.Mutex
	// waiters is sorted by clientBytes, and then by arrival.
	waiters []*waiter
	// bytesByGroup and totalClientBytes count the part of reservedBytes that Reservations hold.
	bytesByGroup     map[ClientGroup]int
	totalClientBytes int
}

type waiter struct {
	clientBytes int
	// tryReserve is called with Budget.mutex held.
	tryReserve func() bool
	granted    chan struct{}
}

// New returns an empty budget of limitBytes.
func New(limitBytes int) *Budget {
	return &Budget{limitBytes: int64(limitBytes), bytesByGroup: map[ClientGroup]int{}}
}

// GetLimitBytes returns the limit.
func (b *Budget) GetLimitBytes() int { return int(b.limitBytes) }

// GetReservedBytes returns the reserved bytes.
func (b *Budget) GetReservedBytes() int { return int(b.reservedBytes.Load()) }

// TryReserve reserves byteCount bytes if they fit under the limit. It never blocks, and may overtake
// the callers that wait in Reservation.WaitForBytes.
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

// waitForGrant reports whether tryReserve succeeded before ctx ended.
func (b *Budget) waitForGrant(ctx context.Context, clientBytes int, tryReserve func() bool) bool {
	pending := &waiter{clientBytes: clientBytes, tryReserve: tryReserve, granted: make(chan struct{})}
	b.mutex.Lock()
	index := sort.Search(len(b.waiters), func(index int) bool { return b.waiters[index].clientBytes > clientBytes })
	b.waiters = slices.Insert(b.waiters, index, pending)
	b.waiterCount.Add(1)
	b.grantWaiters()
	b.mutex.Unlock()

	select {
	case <-pending.granted:
		return true
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index = slices.Index(b.waiters, pending); index < 0 {
		return true
	}
	b.waiters = slices.Delete(b.waiters, index, index+1)
	b.waiterCount.Add(-1)
	b.grantWaiters()
	return false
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

// grantWaiters reserves for the first waiters while they fit. The caller holds mutex.
func (b *Budget) grantWaiters() {
	for len(b.waiters) > 0 && b.waiters[0].tryReserve() {
		close(b.waiters[0].granted)
		b.waiters[0], b.waiters = nil, b.waiters[1:]
		b.waiterCount.Add(-1)
	}
}
