package client

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// streamKey identifies the subscriptions that can share a stream.
type streamKey struct {
	// A server authorizes all requests of a stream with the token that opened it.
	method, token string
}

// sharedStream carries the renewals or the key watches of many locks, because a server limits the streams of a connection.
type sharedStream struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	requests chan streamRequest
	// subscriptionCount is guarded by the streamMutex of the link. The stream ends when it reaches 0.
	subscriptionCount int

	mutex sync.Mutex
	// receivers is indexed by lease ID or watch ID.
	receivers map[int64]*subscription
	// pendingWatches have unanswered creations, which a server answers in order.
	pendingWatches []*subscription
}

type streamRequest struct {
	sender  *subscription
	message any
}

// subscription is the part of a sharedStream that belongs to one lease or one watch.
type subscription struct {
	ctx       context.Context
	cancel    context.CancelFunc
	stream    *sharedStream
	responses chan any
}

// openSubscription returns a subscription that lasts until ctx ends or it is canceled. A new stream gets the metadata of ctx.
func (l *link) openSubscription(ctx context.Context, key streamKey) *subscription {
	callMetadata, _ := metadata.FromOutgoingContext(ctx)
	key.token = strings.Join(callMetadata.Get(rpctypes.TokenFieldNameGRPC), "")
	l.streamMutex.Lock()
	defer l.streamMutex.Unlock()
	stream := l.sharedStreams[key]
	if stream == nil || stream.ctx.Err() != nil {
		stream = &sharedStream{requests: make(chan streamRequest)}
		stream.receivers = map[int64]*subscription{}
		stream.ctx, stream.cancel = context.WithCancelCause(metadata.NewOutgoingContext(context.Background(), callMetadata))
		l.sharedStreams[key] = stream
		go func() { stream.cancel(stream.runCall(l, key.method)) }()
	}
	stream.subscriptionCount++
	s := &subscription{stream: stream, responses: make(chan any)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	context.AfterFunc(s.ctx, func() {
		l.streamMutex.Lock()
		defer l.streamMutex.Unlock()
		if stream.subscriptionCount--; stream.subscriptionCount > 0 {
			return
		}
		if stream.cancel(nil); l.sharedStreams[key] == stream {
			delete(l.sharedStreams, key)
		}
	})
	return s
}

// sendRequest leaves it to receiveResponse to report a failure.
func (s *subscription) sendRequest(message any) {
	s.stream.enqueueRequest(s.ctx, streamRequest{sender: s, message: message})
}

func receiveResponse[Response any](s *subscription) (*Response, error) {
	select {
	case response := <-s.responses:
		return response.(*Response), nil
	case <-s.ctx.Done():
		return nil, status.FromContextError(s.ctx.Err()).Err()
	case <-s.stream.ctx.Done():
		if err := context.Cause(s.stream.ctx); !errors.Is(err, io.EOF) && status.Code(err) != codes.Canceled && s.ctx.Err() == nil {
			return nil, err
		}
		return nil, status.Error(codes.Unavailable, "the stream has ended")
	}
}

func (s *sharedStream) enqueueRequest(ctx context.Context, request streamRequest) {
	select {
	case s.requests <- request:
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
}

func (s *sharedStream) runCall(l *link, method string) error {
	ctx, cancel := joinContexts(s.ctx, l.ctx)
	defer cancel(nil)
	call, err := l.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	go s.sendRequests(call)
	for {
		var response any = &etcdserverpb.LeaseKeepAliveResponse{}
		if method == etcdserverpb.Watch_Watch_FullMethodName {
			response = &etcdserverpb.WatchResponse{}
		}
		if err := call.RecvMsg(response); err != nil {
			return err
		}
		if receiver := s.findReceiver(response); receiver != nil {
			select {
			case receiver.responses <- response:
			case <-receiver.ctx.Done():
			}
		}
	}
}

func (s *sharedStream) sendRequests(call grpc.ClientStream) {
	for {
		var request streamRequest
		select {
		case <-s.ctx.Done():
			return
		case request = <-s.requests:
		}
		s.addReceiver(request)
		// RecvMsg reports the cause of a failed SendMsg.
		_ = call.SendMsg(request.message)
	}
}

// addReceiver records who expects the response to request.
func (s *sharedStream) addReceiver(request streamRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch message := request.message.(type) {
	case *etcdserverpb.LeaseKeepAliveRequest:
		s.receivers[message.ID] = request.sender
	case *etcdserverpb.WatchRequest:
		if message.GetCreateRequest() != nil {
			s.pendingWatches = append(s.pendingWatches, request.sender)
		}
	}
}

// findReceiver returns the subscription that expects message, or nil.
func (s *sharedStream) findReceiver(message any) (receiver *subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch response := message.(type) {
	case *etcdserverpb.LeaseKeepAliveResponse:
		receiver = s.receivers[response.ID]
		delete(s.receivers, response.ID)
	case *etcdserverpb.WatchResponse:
		if !response.Created || len(s.pendingWatches) == 0 {
			return s.receivers[response.WatchId]
		}
		if receiver, s.pendingWatches = s.pendingWatches[0], s.pendingWatches[1:]; !response.Canceled {
			s.receivers[response.WatchId] = receiver
			context.AfterFunc(receiver.ctx, func() { s.cancelWatch(response.WatchId) })
		}
	}
	return receiver
}

func (s *sharedStream) cancelWatch(watchID int64) {
	s.mutex.Lock()
	delete(s.receivers, watchID)
	s.mutex.Unlock()
	cancellation := &etcdserverpb.WatchRequest_CancelRequest{CancelRequest: &etcdserverpb.WatchCancelRequest{WatchId: watchID}}
	s.enqueueRequest(s.ctx, streamRequest{message: &etcdserverpb.WatchRequest{RequestUnion: cancellation}})
}
