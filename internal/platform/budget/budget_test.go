package budget

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
)

func TestReserveRefusesMoreThanLimit(t *testing.T) {
	if err := New(10).Reserve(t.Context(), 11); !errors.Is(err, ErrAboveLimit) {
		t.Fatalf("Reserve returned %v, expected ErrAboveLimit", err)
	}
}

func TestCanceledWaiterUnblocksSuccessor(t *testing.T) {
	budget := New(10)
	budget.ForceReserve(6)
	startWaiter := func(ctx context.Context, byteCount int) <-chan error {
		result := make(chan error, 1)
		expectedCount := budget.waiterCount.Load() + 1
		go func() { result <- budget.Reserve(ctx, byteCount) }()
		for budget.waiterCount.Load() != expectedCount {
			runtime.Gosched()
		}
		return result
	}
	ctx, cancel := context.WithCancel(t.Context())
	first, second := startWaiter(ctx, 5), startWaiter(t.Context(), 4)
	cancel()
	if err := <-first; !errors.Is(err, context.Canceled) {
		t.Fatalf("first Reserve returned %v, expected context.Canceled", err)
	}
	if err := <-second; err != nil || budget.GetReservedBytes() != 10 {
		t.Fatalf("second Reserve returned %v with %d bytes reserved, expected nil and 10", err, budget.GetReservedBytes())
	}
}

func TestConcurrentReservationsStayUnderLimit(t *testing.T) {
	const limitBytes = 2 << 20
	budget := New(limitBytes)
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for iteration := range 2000 {
				if err := budget.Reserve(t.Context(), limitBytes/3); err != nil {
					t.Errorf("Reserve returned %v", err)
					return
				}
				if budget.TryReserve(iteration * 500) {
					budget.Release(iteration * 500)
				}
				if reservedBytes := budget.GetReservedBytes(); reservedBytes > limitBytes {
					t.Errorf("%d bytes are reserved, expected at most %d", reservedBytes, limitBytes)
				}
				budget.Release(limitBytes / 3)
			}
		})
	}
	group.Wait()
	if reservedBytes := budget.GetReservedBytes(); reservedBytes != 0 {
		t.Fatalf("%d bytes remain reserved, expected 0", reservedBytes)
	}
}
