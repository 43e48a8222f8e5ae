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

// GetRequiredBytes returns the size to which the reservation could not grow.
func (e *LimitError) GetRequiredBytes() int { return e.requiredBytes }

// GRPCStatus is used by status.Convert.
func (e *LimitError) GRPCStatus() *status.Status {
	return status.New(codes.ResourceExhausted, e.Error())
}

// Reservation is memory that one call holds for one client. One goroutine at a time may use it.
type Reservation struct {
	budget        *Budget
	client        ClientPath
	reservedBytes int
}

// NewReservation returns an empty reservation.
func (b *Budget) NewReservation(client ClientPath) *Reservation {
	return &Reservation{budget: b, client: client}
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

// WaitForBytes blocks until r has grown to totalBytes. It returns a *LimitError if ctx ends first.
// The clients that would hold the least go first.
func (r *Reservation) WaitForBytes(ctx context.Context, totalBytes int) error {
	b := r.budget
	b.mutex.Lock()
	clientBytes := b.bytesByGroup[r.client.GetGroup(PathLength-1)] + totalBytes - r.reservedBytes
	b.mutex.Unlock()
	if !b.waitForGrant(ctx, clientBytes, func() bool { return r.tryGrowLocked(totalBytes, 1) }) {
		return &LimitError{totalBytes, b.GetLimitBytes()}
	}
	return nil
}

// tryGrowLocked succeeds if the client's bytes, multiplied by growthFactor, would be within its share.
func (r *Reservation) tryGrowLocked(totalBytes, growthFactor int) bool {
	b, addedBytes := r.budget, totalBytes-r.reservedBytes
	previousClientBytes := b.bytesByGroup[r.client.GetGroup(PathLength-1)]
	clientBytes := (previousClientBytes + addedBytes) * growthFactor
	freeBytes := b.GetLimitBytes() - b.GetReservedBytes() + previousClientBytes - clientBytes
	// The other clients of the same proxies leave room too, so that no number of them displaces another proxy's.
	headroomBytes := 0
	for level := range PathLength - 1 {
		headroomBytes += min(b.bytesByGroup[r.client.GetGroup(level)]-previousClientBytes, b.GetLimitBytes()/8)
	}
	isLight := clientBytes <= maxLightClientBytes && b.totalClientBytes+addedBytes+headroomBytes*3/2 <= b.GetLimitBytes()
	if isLight {
		b.ForceReserve(addedBytes)
	} else if !IsWithinShare(clientBytes, freeBytes-headroomBytes, b.GetLimitBytes()) || !b.TryReserve(addedBytes) {
		return false
	}
	r.recordSizeLocked(totalBytes)
	return true
}

func (r *Reservation) recordSizeLocked(totalBytes int) {
	b, addedBytes := r.budget, totalBytes-r.reservedBytes
	r.reservedBytes = totalBytes
	b.totalClientBytes += addedBytes
	for level := range PathLength {
		group := r.client.GetGroup(level)
		if b.bytesByGroup[group] += addedBytes; b.bytesByGroup[group] == 0 {
			delete(b.bytesByGroup, group)
		}
	}
}
