package client

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// rangeStream is a call of RangeStream that is repeated like any read, until its first response has arrived.
// Opening a stream needs no answer, so only that response shows a frozen server or an invalid token.
type rangeStream struct {
	connection  *connection
	ctx         context.Context
	description *grpc.StreamDesc
	request     any
	// stream is nil until the first RecvMsg, which sets cancel too.
	stream grpc.ClientStream
	cancel context.CancelFunc
}

func (s *rangeStream) Context() context.Context { return s.ctx }

func (s *rangeStream) Header() (metadata.MD, error) { return metadata.MD{}, nil }

func (s *rangeStream) Trailer() metadata.MD { return nil }

func (s *rangeStream) CloseSend() error { return nil }

func (s *rangeStream) SendMsg(request any) error {
	s.request = request
	return nil
}

func (s *rangeStream) RecvMsg(response any) error {
	if s.stream != nil {
		err := s.stream.RecvMsg(response)
		if err != nil {
			s.cancel()
		}
		return err
	}
	isRestarted := false
	return s.connection.sendRequest(s.ctx, true, func(attemptCtx context.Context, l *link) error {
		callMetadata, _ := metadata.FromOutgoingContext(attemptCtx)
		ctx, cancel := context.WithCancel(metadata.NewOutgoingContext(s.ctx, callMetadata))
		defer context.AfterFunc(attemptCtx, cancel)()
		if isRestarted {
			l.restartedCallCount.Add(1)
			defer l.restartedCallCount.Add(-1)
		} else {
			defer context.AfterFunc(l.ctx, cancel)()
		}
		stream, err := l.NewStream(ctx, s.description, etcdserverpb.KV_RangeStream_FullMethodName)
		if err == nil {
			// RecvMsg reports the cause of a failed SendMsg.
			_ = stream.SendMsg(s.request)
			_ = stream.CloseSend()
			err = stream.RecvMsg(response)
		}
		if err != nil {
			isRestarted = status.Code(err) == codes.Canceled
			cancel()
			return err
		}
		s.stream = stream
		s.cancel = cancel
		return nil
	})
}
