package lock

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
)

const (
	// maxHeldBytes bounds the requests of waiting calls and the copies of queues.
	// As much again remains for the connections within maxLightClientBytes.
	maxHeldBytes        = 64 << 20
	maxLightClientBytes = 1 << 20
	// reservationStepBytes exempts an ordinary call, which is smaller than its goroutine.
	reservationStepBytes = 8 << 10
)

var errMemoryLimit = status.Errorf(codes.ResourceExhausted,
	"quorate: the names and values of waiting calls and observed elections exceed the limit of %d MiB", maxHeldBytes>>20)

// reservation is the memory of one call or queue. One goroutine at a time may use it.
type reservation struct {
	accounts      *budget.Accounts
	client        uint64
	reservedBytes int
}

func (s *Service) newReservation(ctx context.Context) *reservation {
	return &reservation{accounts: &s.memory, client: rpc.GetCallInfo(ctx).GetConnectionID()}
}

func (r *reservation) setBytes(totalBytes int) error {
	addedBytes := totalBytes/reservationStepBytes*reservationStepBytes - r.reservedBytes
	if addedBytes < 0 {
		r.accounts.AddBytes(r.client, addedBytes)
	} else if addedBytes > 0 && !r.accounts.TryAddBytes(r.client, addedBytes, maxHeldBytes, maxLightClientBytes) {
		return errMemoryLimit
	}
	r.reservedBytes += addedBytes
	return nil
}

func (r *reservation) releaseBytes() { _ = r.setBytes(0) }

func getContenderBytes(keyValue *mvccpb.KeyValue) int {
	const overheadBytes = 256
	if keyValue == nil {
		return 0
	}
	return overheadBytes + 2*len(keyValue.Key) + len(keyValue.Value)
}
