package budget

import (
	"sync"
	"testing"
)

func TestConcurrentReservationsStayUnderLimit(t *testing.T) {
	const limitBytes = 2 << 20
	budget := New(limitBytes)
	var group sync.WaitGroup
	for clientID := range uint64(8) {
		group.Go(func() {
			reservation := budget.NewReservation(ClientPath{clientID})
			for iteration := range 2000 {
				if err := reservation.WaitForBytes(t.Context(), limitBytes/3); err != nil {
					t.Errorf("WaitForBytes returned %v", err)
					return
				}
				if budget.TryReserve(iteration * 500) {
					budget.Release(iteration * 500)
				}
				if reservedBytes := budget.GetReservedBytes(); reservedBytes > limitBytes {
					t.Errorf("%d bytes are reserved, expected at most %d", reservedBytes, limitBytes)
				}
				reservation.ReleaseBytes()
			}
		})
	}
	group.Wait()
	if reservedBytes := budget.GetReservedBytes(); reservedBytes != 0 {
		t.Fatalf("%d bytes remain reserved, expected 0", reservedBytes)
	}
}
