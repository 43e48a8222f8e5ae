package lock

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
)

// limitedConn makes each request hold a slot of limiter until its first response, or until it waits for a distant or silent client.
type limitedConn struct {
	conn    grpc.ClientConnInterface
	limiter *requestLimiter
}

// reservedSlotKey is the context key of an *atomic.Bool, which is true while a reserved slot is unused.
type reservedSlotKey struct{}

// reserveSlot acquires the slot of the next request that uses the returned context, unless ctx has one.
// The caller must call releaseUnused.
func (c limitedConn) reserveSlot(ctx context.Context, class requestClass) (_ context.Context, releaseUnused func(), err error) {
	if isUnused, _ := ctx.Value(reservedSlotKey{}).(*atomic.Bool); isUnused != nil && isUnused.Load() {
		return ctx, func() {}, nil
	}
	if err := c.limiter.acquireSlot(ctx, class); err != nil {
		return nil, nil, err
	}
	isUnused := new(atomic.Bool)
	isUnused.Store(true)
	return context.WithValue(ctx, reservedSlotKey{}, isUnused), func() {
		if isUnused.Swap(false) {
			c.limiter.releaseSlot(false)
		}
	}, nil
}

func (c limitedConn) takeSlot(ctx context.Context) error {
	if isUnused, _ := ctx.Value(reservedSlotKey{}).(*atomic.Bool); isUnused != nil && isUnused.Swap(false) {
		return nil
	}
	return c.limiter.acquireSlot(ctx, continuationClass)
}

func (c limitedConn) finishRequest(err error) {
	code := status.Code(err)
	c.limiter.releaseSlot(code != codes.Unavailable && code != codes.Canceled && code != codes.DeadlineExceeded)
}

func (c limitedConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if err := c.takeSlot(ctx); err != nil {
		return err
	}
	var isReleased atomic.Bool
	ctx = rpc.WithClientWaitHandler(ctx, func() {
		if !isReleased.Swap(true) {
			c.limiter.releaseSlot(false)
		}
	})
	err := c.conn.Invoke(ctx, method, request, response, options...)
	if !isReleased.Swap(true) {
		c.finishRequest(err)
	}
	return err
}

// NewStream returns a stream that holds its slot until the first RecvMsg returns or ctx ends.
func (c limitedConn) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if err := c.takeSlot(ctx); err != nil {
		return nil, err
	}
	stream, err := c.conn.NewStream(ctx, description, method, options...)
	if err != nil {
		c.finishRequest(err)
		return nil, err
	}
	return &limitedStream{ClientStream: stream, conn: c, takeOverSlot: context.AfterFunc(ctx, func() { c.limiter.releaseSlot(false) })}, nil
}

type limitedStream struct {
	grpc.ClientStream
	conn limitedConn
	// takeOverSlot returns true once, unless the end of the context has released the slot.
	takeOverSlot func() bool
}

func (s *limitedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if s.takeOverSlot() {
		s.conn.finishRequest(err)
	}
	return err
}
