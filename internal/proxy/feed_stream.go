package proxy

import (
	"bytes"
	"fmt"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// maxQueuedFeedBytes that the Hub's goroutine has not handled withhold a stream's flow-control credit.
const maxQueuedFeedBytes = 1 << 20

// feedHandler receives the events of a feedStream on the Hub's goroutine, and none after feedStream.close.
type feedHandler interface {
	// handleResponse may keep response.Events, which are decompressed.
	handleResponse(response *wire.WatchResponse)
	handleStreamEnd(err error)
}

// feedStream is an upstream Watch call. Except for its Receiver methods and queuedBytes, it belongs to the Hub's goroutine.
type feedStream struct {
	hub                *watch.Hub
	link               *link
	transport          rpc.ClientStream
	handler            feedHandler
	batch              rpc.Batch
	queuedBytes        atomic.Int64
	isPaused, isClosed bool
}

// openFeedStream returns nil if there is no link. The call starts with the first flush.
func (p *Proxy) openFeedStream(caller identity, handler feedHandler) *feedStream {
	l := p.upstream.acquireLink()
	if l == nil {
		return nil
	}
	mode := wire.FeedCompressed
	if p.options.DisablesCompression {
		mode = wire.FeedPlain
	}
	s := &feedStream{hub: p.hub, link: l, handler: handler}
	s.transport = l.conn.OpenStream(&s.batch, caller.newMethod(pb.Watch_Watch_FullMethodName, wire.FeedMetadataKey, mode), s)
	return s
}

func (s *feedStream) sendCreate(request *watch.Request) {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (s *feedStream) sendCancel(watchID int64) {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: watchID}}})
}

func (s *feedStream) sendProgressRequest() {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

func (s *feedStream) sendRequest(request *pb.WatchRequest) {
	message, err := proto.Marshal(request)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", request, err))
	}
	s.transport.Send(&s.batch, message)
}

func (s *feedStream) flushRequests() {
	s.batch.Flush()
}

func (s *feedStream) cancelStream() {
	s.isClosed = true
	s.transport.Cancel(&s.batch)
	s.flushRequests()
}

func (s *feedStream) HandleMessage(_ *rpc.Batch, message []byte) {
	message = bytes.Clone(message)
	s.queuedBytes.Add(int64(len(message)))
	s.hub.Post(func() { s.dispatchMessage(message) })
}

func (s *feedStream) dispatchMessage(message []byte) {
	if s.isClosed {
		return
	}
	if shouldPause := s.queuedBytes.Add(-int64(len(message))) > maxQueuedFeedBytes; shouldPause != s.isPaused {
		s.isPaused = shouldPause
		s.transport.SetReceivePaused(&s.batch, shouldPause)
	}
	var response wire.WatchResponse
	err := response.Decode(message)
	if err == nil && len(response.CompressedEvents) > 0 {
		response.Events, err = wire.AppendDecompressedEvents(nil, response.CompressedEvents)
	}
	if err != nil {
		s.endStream(fmt.Errorf("decode watch response: %w", err))
		return
	}
	s.handler.handleResponse(&response)
	s.flushRequests()
}

func (*feedStream) HandleHalfClose(*rpc.Batch) {}
func (*feedStream) HandleWritable(*rpc.Batch)  {}

func (s *feedStream) HandleClose(_ *rpc.Batch, err error) {
	s.link.releaseReference()
	s.hub.Post(func() { s.endStream(err) })
}

func (s *feedStream) endStream(err error) {
	if !s.isClosed {
		s.cancelStream()
		s.handler.handleStreamEnd(err)
	}
}
