package executor

import (
	"sync/atomic"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/rpc"
)

const (
	// maxPendingReadBytes admits about 120,000 small reads.
	maxPendingReadBytes = 128 << 20
	// readOverheadBytes estimates the memory of a pending read besides its request, transport included.
	readOverheadBytes = 1 << 10
	// stripeChunkBytes is the unit in which a stripe counts toward maxPendingReadBytes.
	stripeChunkBytes  = 128 << 10
	pollerStripeCount = 32
	clientStripeCount = 16
)

// readLimit bounds the memory of the requests that wait for a barrier or a poller. It counts by poller, so that
// a read writes no shared cache line, and by client, so that a light client is admitted even above the limit.
type readLimit struct {
	chunkCount atomic.Int64
	_          cacheline.Padding
	stripes    [pollerStripeCount][clientStripeCount + cacheline.Bytes/8]atomic.Int64
}

// Reservation is the part of the limit on waiting requests that some requests hold.
type Reservation struct {
	stripe    *atomic.Int64
	byteCount int64
}

// reserveRead counts one request. If it fits, releaseReservation must follow.
func (l *readLimit) reserveRead(flushQueue *rpc.FlushQueue, info rpc.CallInfo, request []byte) (_ Reservation, isReserved bool) {
	return l.reserveBytes(flushQueue, info, int64(len(request))+readOverheadBytes)
}

// reserveBytes returns an empty reservation if byteCount does not fit.
func (l *readLimit) reserveBytes(flushQueue *rpc.FlushQueue, info rpc.CallInfo, byteCount int64) (_ Reservation, isReserved bool) {
	stripe := &l.stripes[flushQueue.GetShardIndex()%pollerStripeCount][info.GetConnectionID()%clientStripeCount]
	if l.addBytes(stripe, byteCount) >= stripeChunkBytes && l.chunkCount.Load() > maxPendingReadBytes/stripeChunkBytes {
		l.addBytes(stripe, -byteCount)
		return Reservation{stripe: stripe}, false
	}
	return Reservation{stripe, byteCount}, true
}

func (l *readLimit) releaseReservation(reservation Reservation) {
	l.addBytes(reservation.stripe, -reservation.byteCount)
}

func (l *readLimit) addBytes(stripe *atomic.Int64, delta int64) (stripeBytes int64) {
	stripeBytes = stripe.Add(delta)
	if chunkDelta := stripeBytes/stripeChunkBytes - (stripeBytes-delta)/stripeChunkBytes; chunkDelta != 0 {
		l.chunkCount.Add(chunkDelta)
	}
	return stripeBytes
}
