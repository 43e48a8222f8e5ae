package lock

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
)

func newFullLimiter(slotCount int) *requestLimiter {
	limiter := newRequestLimiter(slotCount)
	limiter.freeSlotCount = 0
	return limiter
}

// queueRequest returns once the request waits. It sends name to grants when it has a slot.
func queueRequest(t *testing.T, ctx context.Context, limiter *requestLimiter, class requestClass, name string, grants chan<- string) {
	getWaitingCount := func() int {
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		return limiter.waitingCount
	}
	previousCount := getWaitingCount()
	go func() {
		if limiter.acquireSlot(ctx, class) == nil {
			grants <- name
		}
	}()
	testutil.WaitUntil(t, name+" waits", func() bool { return getWaitingCount() > previousCount })
}

func TestReleasesAndLightClientsOvertakeBacklog(t *testing.T) {
	limiter, heavyCtx, grants := newFullLimiter(1), newConnectionContext(), make(chan string)
	queueRequest(t, heavyCtx, limiter, newCallClass, "first", grants)
	queueRequest(t, heavyCtx, limiter, newCallClass, "second", grants)
	queueRequest(t, heavyCtx, limiter, releaseClass, "release", grants)
	queueRequest(t, newConnectionContext(), limiter, newCallClass, "light", grants)
	var order []string
	for range 4 {
		limiter.releaseSlot(true)
		order = append(order, <-grants)
	}
	if expected := []string{"release", "light", "first", "second"}; !slices.Equal(order, expected) {
		t.Errorf("the order is %q, expected %q", order, expected)
	}
}

func TestOnlyBacklogWithTimeoutsRefusesWithoutWait(t *testing.T) {
	const slotCount = 8
	limiter, heavyCtx, grants := newFullLimiter(slotCount), newConnectionContext(), make(chan string, slotCount)
	heavyID, lightID := rpc.GetCallInfo(heavyCtx).GetConnectionID(), rpc.GetCallInfo(newConnectionContext()).GetConnectionID()
	for range slotCount / 2 {
		queueRequest(t, heavyCtx, limiter, newCallClass, "waiter", grants)
	}
	for index := range slotCount {
		if limiter.ShouldRefuseCall(heavyID) {
			t.Fatalf("calls are refused without a wait after %d timeouts, expected %d", index, slotCount)
		}
		if err := limiter.acquireSlot(remainingTimeContext{heavyCtx, 0}, newCallClass); !outcome.IsOverload(err) {
			t.Fatalf("error is %v, expected a refusal", err)
		}
	}
	if isHeavyRefused, isLightRefused := limiter.ShouldRefuseCall(heavyID), limiter.ShouldRefuseCall(lightID); !isHeavyRefused || isLightRefused {
		t.Errorf("isHeavyRefused is %t and isLightRefused is %t, expected true and false", isHeavyRefused, isLightRefused)
	}
	for range slotCount {
		limiter.releaseSlot(true)
	}
	testutil.WaitUntil(t, "the overload ends", func() bool { return !limiter.IsOverloaded() })
}

// idleConn opens streams that nobody reads.
type idleConn struct{ grpc.ClientConnInterface }

func (idleConn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, nil
}

func TestUnreadStreamReleasesItsSlot(t *testing.T) {
	conn := limitedConn{idleConn{}, newRequestLimiter(1)}
	for range 2 {
		ctx, cancel := context.WithCancel(testutil.NewContext(t))
		testutil.RequireResult(conn.NewStream(ctx, nil, ""))(t)
		cancel()
	}
}
