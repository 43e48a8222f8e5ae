package budget

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxLightClientBytes is what a client may hold even while the budget is full.
const maxLightClientBytes = 64 << 10

// LimitError means that a client's share of the budget has no room for a reservation.
type LimitError struct{ requiredBytes, limitBytes int }

func (e *LimitError) Error() string {
	return fmt.Sprintf("quorate: the request needs %d KiB, which this client's share of the output memory limit of %d MiB does not leave now; "+
		"request less or retry later", e.requiredBytes>>10, e.limitBytes>>20)
}

// GRPCStatus is used by status.Convert.
func (e *LimitError) GRPCStatus() *status.Status {
	return status.New(codes.ResourceExhausted, e.Error())
}

// Reservation is memory that one call holds for one client. One goroutine at a time may use it.
type Reservation struct {
	budget        *Budget
	clientID      uint64
	reservedBytes int
}

// NewReservation returns an empty reservation.
func (b *Budget) NewReservation(clientID uint64) *Reservation {
	return &Reservation{budget: b, clientID: clientID}
}

// GetBytes returns the size of r.
func (r *Reservation) GetBytes() int { return r.reservedBytes }

// SetBytes resizes r, or returns a *LimitError and leaves it unchanged. Shrinking always succeeds.
func (r *Reservation) SetBytes(totalBytes int) error {
	if totalBytes == r.reservedBytes {
		return nil
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if totalBytes < r.reservedBytes {
		b.reservedBytes.Add(int64(totalBytes - r.reservedBytes))
		r.recordSizeLocked(totalBytes)
		b.grantWaiters()
	} else if !r.tryGrowLocked(totalBytes, 1) {
		return &LimitError{totalBytes, b.GetLimitBytes()}
	}
	return nil
}

// ReleaseBytes empties r.
func (r *Reservation) ReleaseBytes() { _ = r.SetBytes(0) }

// TryAdmitRequest grows r for a request that needs more memory later. It succeeds only if the client could
// hold twice as much, so that a client's queued requests leave room for those that run.
func (r *Reservation) TryAdmitRequest(totalBytes int) bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.tryGrowLocked(totalBytes, 2)
}

// WaitForBytes blocks until an empty r has grown to totalBytes. It returns a *LimitError if ctx ends first.
// The clients that would hold the least go first.
func (r *Reservation) WaitForBytes(ctx context.Context, totalBytes int) error {
	b := r.budget
	b.mutex.Lock()
	clientBytes := b.bytesByClient[r.clientID] + totalBytes
	b.mutex.Unlock()
	if !b.waitForGrant(ctx, clientBytes, func() bool { return r.tryGrowLocked(totalBytes, 1) }) {
		return &LimitError{totalBytes, b.GetLimitBytes()}
	}
	return nil
}

// tryGrowLocked succeeds if the client's bytes, multiplied by growthFactor, would be within its share.
func (r *Reservation) tryGrowLocked(totalBytes, growthFactor int) bool {
	b, addedBytes := r.budget, totalBytes-r.reservedBytes
	previousClientBytes := b.bytesByClient[r.clientID]
	clientBytes := (previousClientBytes + addedBytes) * growthFactor
	freeBytes := b.GetLimitBytes() - b.GetReservedBytes() + previousClientBytes - clientBytes
	isLight := clientBytes <= maxLightClientBytes && b.totalClientBytes+addedBytes <= b.GetLimitBytes()
	if isLight {
		b.ForceReserve(addedBytes)
	} else if !IsWithinShare(clientBytes, freeBytes, b.GetLimitBytes()) || !b.TryReserve(addedBytes) {
		return false
	}
	r.recordSizeLocked(totalBytes)
	return true
}

// IsWithinShare reports whether a client may hold clientBytes if that leaves freeBytes of limitBytes. One client can take half
// of the limit, a second a tenth, and each further one about 1/17 of what remains above an eighth. See journal/request-costs.md.
func IsWithinShare(clientBytes, freeBytes, limitBytes int) bool {
	return freeBytes >= limitBytes/8+min(16*clientBytes, (limitBytes+clientBytes)/4)
}

func (r *Reservation) recordSizeLocked(totalBytes int) {
	b, addedBytes := r.budget, totalBytes-r.reservedBytes
	r.reservedBytes = totalBytes
	b.totalClientBytes += addedBytes
	if b.bytesByClient[r.clientID] += addedBytes; b.bytesByClient[r.clientID] == 0 {
		delete(b.bytesByClient, r.clientID)
	}
}
