package budget

import (
	"context"
	"errors"
	"runtime"
	"testing"
)

// fillShare returns the largest reservation that client can make, in steps of 16 KiB.
func fillShare(budget *Budget, client ClientPath) *Reservation {
	reservation := budget.NewReservation(client)
	for err := error(nil); err == nil; {
		err = reservation.SetBytes(reservation.GetBytes() + 16<<10)
	}
	return reservation
}

func TestHeavyClientsLeaveRoomForOthers(t *testing.T) {
	budget := New(DefaultLimitBytes)
	var reservations []*Reservation
	for clientID := range uint64(64) {
		reservations = append(reservations, fillShare(budget, ClientPath{clientID}))
	}
	if first, second, last := reservations[0].GetBytes(), reservations[1].GetBytes(), reservations[63].GetBytes(); first != 256<<20 || second < 50<<20 || last < 192<<10 {
		t.Errorf("clients 1, 2 and 64 hold %d, %d and %d bytes, expected 256 MiB, over 50 MiB and over 192 KiB", first, second, last)
	}
	for _, reservation := range reservations {
		reservation.ReleaseBytes()
	}
	if budget.GetReservedBytes() != 0 || len(budget.bytesByGroup) != 0 {
		t.Errorf("%d bytes of %d clients remain, expected none", budget.GetReservedBytes(), len(budget.bytesByGroup))
	}
}

func TestLightClientsAreAdmittedToFullBudgetUpToItsLimit(t *testing.T) {
	const limitBytes = 1 << 20
	budget := New(limitBytes)
	budget.ForceReserve(limitBytes)
	for clientID := range uint64(100) {
		fillShare(budget, ClientPath{clientID})
	}
	if reservedBytes := budget.GetReservedBytes(); reservedBytes != 2*limitBytes {
		t.Errorf("%d bytes are reserved, expected %d", reservedBytes, 2*limitBytes)
	}
}

func TestQueuedRequestsLeaveRoomForRunningOnes(t *testing.T) {
	budget := New(DefaultLimitBytes)
	for isAdmitted := true; isAdmitted; {
		isAdmitted = budget.NewReservation(ClientPath{1}).TryAdmitRequest(1 << 20)
	}
	if runningBytes := fillShare(budget, ClientPath{1}).GetBytes(); runningBytes != DefaultLimitBytes/4 {
		t.Errorf("%d bytes remain for running requests, expected %d", runningBytes, DefaultLimitBytes/4)
	}
}

func TestSmallWaiterOvertakesLargeOne(t *testing.T) {
	budget := New(DefaultLimitBytes)
	holder, result := fillShare(budget, ClientPath{1}), make(chan error)
	go func() { result <- budget.NewReservation(ClientPath{2}).WaitForBytes(t.Context(), DefaultLimitBytes/4) }()
	for budget.waiterCount.Load() == 0 {
		runtime.Gosched()
	}
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := budget.NewReservation(ClientPath{3}).WaitForBytes(canceledCtx, 1<<20); err != nil {
		t.Errorf("WaitForBytes of 1 MiB returned %v, expected no wait", err)
	}
	if _, isRefused := errors.AsType[*LimitError](budget.NewReservation(ClientPath{4}).WaitForBytes(canceledCtx, DefaultLimitBytes/4)); !isRefused {
		t.Error("WaitForBytes above the share returned no LimitError")
	}
	holder.ReleaseBytes()
	if err := <-result; err != nil {
		t.Errorf("WaitForBytes returned %v after the release, expected nil", err)
	}
}

func TestCanceledWaiterUnblocksSuccessor(t *testing.T) {
	budget := New(DefaultLimitBytes)
	startWaiter := func(ctx context.Context, hasRoom bool) <-chan bool {
		isGranted, expectedCount := make(chan bool, 1), budget.waiterCount.Load()+1
		go func() { isGranted <- budget.waitForGrant(ctx, 1, func() bool { return hasRoom }) }()
		for budget.waiterCount.Load() != expectedCount {
			runtime.Gosched()
		}
		return isGranted
	}
	ctx, cancel := context.WithCancel(t.Context())
	first, second := startWaiter(ctx, false), startWaiter(t.Context(), true)
	if cancel(); <-first || budget.waiterCount.Load() != 0 || !<-second {
		t.Fatalf("waiterCount is %d after the cancellation, expected 0 and a grant for only the second waiter", budget.waiterCount.Load())
	}
}

func TestInventedClientsLeaveRoomAtEveryLevel(t *testing.T) {
	budget := New(DefaultLimitBytes)
	for id := range uint64(20000) {
		fillShare(budget, ClientPath{1, 1, id})
	}
	for _, other := range []ClientPath{{1, 2}, {2}} {
		if byteCount := fillShare(budget, other).GetBytes(); byteCount < 1<<20 {
			t.Errorf("client %v can reserve %d bytes, expected 1 MiB or more", other, byteCount)
		}
	}
}
