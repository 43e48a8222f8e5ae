package executor

import (
	"testing"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

func TestReadLimitRefusesOnlyTheHeavyClient(t *testing.T) {
	var limit readLimit
	var flushQueue rpc.FlushQueue
	heavy, light := &batchrpc.Caller{ClientID: 1}, &batchrpc.Caller{ClientID: 2}
	var reservations []Reservation
	for range 2 * maxPendingReadBytes / readOverheadBytes {
		if reservation, isReserved := limit.reserveRead(&flushQueue, heavy, nil); isReserved {
			reservations = append(reservations, reservation)
		}
	}
	if byteCount := len(reservations) * readOverheadBytes; byteCount < maxPendingReadBytes || byteCount > maxPendingReadBytes+stripeChunkBytes {
		t.Fatalf("one client reserved %d bytes, expected about %d", byteCount, maxPendingReadBytes)
	}
	lightReservation, isReserved := limit.reserveRead(&flushQueue, light, nil)
	if !isReserved {
		t.Fatal("the light client is refused")
	}
	for _, reservation := range append(reservations, lightReservation) {
		limit.releaseReservation(reservation)
	}
	if chunkCount := limit.chunkCount.Load(); chunkCount != 0 {
		t.Fatalf("chunkCount is %d after all releases, expected 0", chunkCount)
	}
}
