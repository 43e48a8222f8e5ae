package api

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/access"
	"quorate/internal/service/largeread"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var (
	errStreamSort    = status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	errStreamFilters = status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	errStreamRequest = status.Error(codes.Internal, "cardinality violation: RangeStream takes exactly one request")
)

// rangeStream serves one RangeStream call on its own goroutine, which builds a chunk only while the stream is writable.
type rangeStream struct {
	backend    *Backend
	stream     rpc.ServerStream
	ctx        context.Context
	cancel     context.CancelFunc
	writable   rpc.WakeSignal
	hasRequest bool
}

func (b *Backend) handleRangeStream(_ *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
	ctx, cancel := context.WithCancel(rpc.WithCallInfo(context.Background(), stream))
	return &rangeStream{backend: b, stream: stream, ctx: ctx, cancel: cancel, writable: rpc.NewWakeSignal()}
}

// HandleMessage implements rpc.Receiver.
func (s *rangeStream) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	if s.hasRequest {
		s.stream.Finish(flushQueue, errStreamRequest)
		return
	}
	s.hasRequest = true
	s.backend.Executor.SampleRequest(s.stream, batchrpc.KindRange, message)
	reservation, isReserved := s.backend.Executor.ReserveRead(flushQueue, s.stream, message)
	if !isReserved {
		s.stream.Finish(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	message = slices.Clone(message)
	go func() {
		var flushQueue rpc.FlushQueue
		var request wire.RangeRequest
		identity, err := s.admitRequest(message, &request)
		// An unread stream must not hold the limit that all reads share.
		s.backend.Executor.ReleaseReservation(reservation)
		if err == nil {
			err = s.serveRange(&flushQueue, message, request, identity)
		}
		s.stream.Finish(&flushQueue, err)
		flushQueue.Flush()
	}()
}

// HandleHalfClose implements rpc.Receiver.
func (s *rangeStream) HandleHalfClose(flushQueue *rpc.FlushQueue) {
	if !s.hasRequest {
		s.stream.Finish(flushQueue, errStreamRequest)
	}
}

// HandleWritable implements rpc.Receiver.
func (s *rangeStream) HandleWritable(*rpc.FlushQueue) {
	s.writable.NotifyWaiter()
}

// HandleClose implements rpc.Receiver.
func (s *rangeStream) HandleClose(*rpc.FlushQueue, error) {
	s.cancel()
}

// admitRequest decodes message into request, and waits for a barrier unless the read is serializable.
func (s *rangeStream) admitRequest(message []byte, request *wire.RangeRequest) (auth.Identity, error) {
	switch err := request.Decode(message); {
	case err != nil:
		return auth.Identity{}, err
	case !request.IsKeyOrder():
		return auth.Identity{}, errStreamSort
	case request.HasRevisionFilters():
		return auth.Identity{}, errStreamFilters
	}
	if err := s.backend.Node.AdmitCall(s.stream); err != nil {
		return auth.Identity{}, err
	}
	maySkipBarrier := request.IsSerializable && access.MaySkipBarrier(s.stream, s.backend.Node.Store.GetRevision())
	if identity, err := s.backend.Access.IdentifyCaller(s.stream); err == nil && maySkipBarrier {
		return identity, nil
	}
	caller, err := s.backend.Access.ConfirmCall(s.ctx)
	if err != nil {
		return auth.Identity{}, err
	}
	return caller.Identity, nil
}

func (s *rangeStream) serveRange(flushQueue *rpc.FlushQueue, message []byte, request wire.RangeRequest, identity auth.Identity) error {
	read := s.backend.LargeReads.NewRead(s.stream, func() bool { return s.ctx.Err() != nil })
	if !read.AdmitRequest(len(message)) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	defer read.ReleaseMemory()
	rpc.MarkOutputReserved(s.stream)
	options := fsm.QueryOptions{Header: s.backend.Node.GetQueryHeader(), Identity: identity, Budget: fsm.UnlimitedBudget}
	cursor := fsm.NewRangeCursor(request)
	for s.waitUntilWritable() {
		if isLast, err := s.sendChunk(flushQueue, message, read, &options, cursor); isLast || err != nil {
			return err
		}
		flushQueue.Flush()
	}
	return s.ctx.Err()
}

// waitUntilWritable returns false if the call has ended.
func (s *rangeStream) waitUntilWritable() bool {
	for !s.stream.IsWritable() && s.writable.WaitForSignal(s.ctx) == nil {
	}
	return s.ctx.Err() == nil
}

// sendChunk reserves the memory that the chunk occupies until the client reads it.
func (s *rangeStream) sendChunk(flushQueue *rpc.FlushQueue, request []byte, read *largeread.Read, options *fsm.QueryOptions, cursor *fsm.RangeCursor) (isLast bool, err error) {
	read.WaitForCore()
	err = read.RunQuery(func(query *fsm.Query) error {
		var chunk []byte
		if chunk, isLast, err = query.ReadChunk(options, cursor, largeread.ResponsePartBytes); err != nil {
			return err
		}
		if err = read.ReserveMemory(len(chunk) / largeread.ResponsePartBytes * largeread.ResponsePartBytes); err == nil {
			s.backend.Executor.SampleResponse(s.stream, batchrpc.KindRange, request, chunk)
			s.stream.Send(flushQueue, chunk)
		}
		return err
	})
	return isLast, err
}
