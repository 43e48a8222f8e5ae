package lock

import (
	"container/list"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/service/lock/layout"
	"quorate/internal/service/watch"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/wire"
)

// nameCopyCount counts the name in a call and its queue, and in both ends of the watched range.
const nameCopyCount = 4

// queue is a copy of one name's contenders at one revision.
// They are granted in the order of their creation.
type queue struct {
	name layout.Name
	// header carries the revision of the last change, or of the initial read.
	header    *etcdserverpb.ResponseHeader
	order     list.List // of *mvccpb.KeyValue, sorted by layout.CompareContenders
	elements  map[string]*list.Element
	byteCount int
	// isWaiting has the key of each contender with a wait marker. It is nil if the markers are not followed.
	isWaiting map[string]bool
}

func newQueue(name layout.Name, response *etcdserverpb.RangeResponse) *queue {
	q := &queue{name: name, header: response.Header, elements: map[string]*list.Element{}, byteCount: nameCopyCount * len(name)}
	response.Kvs = slices.DeleteFunc(response.Kvs, func(keyValue *mvccpb.KeyValue) bool { return !name.IsContender(keyValue) })
	slices.SortFunc(response.Kvs, layout.CompareContenders)
	for _, keyValue := range response.Kvs {
		q.elements[string(keyValue.Key)] = q.order.PushBack(keyValue)
		q.byteCount += getContenderBytes(keyValue)
	}
	return q
}

// getHolder returns nil if the queue is empty.
func (q *queue) getHolder() *mvccpb.KeyValue {
	if front := q.order.Front(); front != nil {
		return front.Value.(*mvccpb.KeyValue)
	}
	return nil
}

// getContender returns nil if key is absent.
func (q *queue) getContender(key string) *mvccpb.KeyValue {
	if element := q.elements[key]; element != nil {
		return element.Value.(*mvccpb.KeyValue)
	}
	return nil
}

func (q *queue) applyEvent(event *mvccpb.Event) {
	key := string(event.Kv.Key)
	element := q.elements[key]
	switch {
	case !q.name.IsContenderAfter(event.Kv, element != nil):
		if element != nil {
			q.order.Remove(element)
			delete(q.elements, key)
			delete(q.isWaiting, key)
		}
	case element != nil:
		element.Value = event.Kv
	default:
		element = q.order.PushBack(event.Kv)
		q.elements[key] = element
		for element.Prev() != nil && layout.CompareContenders(element.Prev().Value.(*mvccpb.KeyValue), event.Kv) > 0 {
			q.order.MoveBefore(element, element.Prev())
		}
	}
}

// applyRevision applies the events of one revision.
func (q *queue) applyRevision(header *etcdserverpb.ResponseHeader, events []*mvccpb.Event) {
	q.header = copyHeader(header, events[0].Kv.ModRevision)
	for _, event := range events {
		key := string(event.Kv.Key)
		q.byteCount -= getContenderBytes(q.getContender(key))
		q.applyEvent(event)
		q.applyMarkerEvent(event.Kv)
		q.byteCount += getContenderBytes(q.getContender(key))
	}
}

// queueFollower keeps a queue up to date.
type queueFollower interface {
	// resetQueue replaces the queue. After the first call, the changes since the previous queue are unknown.
	resetQueue(current *queue) error
	// applyRevision receives all events of one revision.
	applyRevision(header *etcdserverpb.ResponseHeader, events []*mvccpb.Event) error
}

// followQueue passes the queue of name and then its changes to follower, until
// ctx ends or an error occurs. It reads the queue anew only after a cut-off.
func (s *Service) followQueue(ctx context.Context, name layout.Name, selection wire.KeySelection, follower queueFollower) error {
	reader := &contenderReader{name: name, selection: selection, memory: s.newReservation(ctx)}
	defer reader.memory.ReleaseBytes()
	for {
		current, err := reader.readQueue(ctx, s.conn)
		if err == nil && selection == wire.SelectContenders {
			err = current.readWaitMarkers(ctx, s.kv)
		}
		if layout.IsCompacted(err) {
			continue
		} else if err != nil {
			return err
		}
		if err := follower.resetQueue(current); err != nil {
			return err
		}
		if err := s.watchUntilCutOff(ctx, current, reader, follower); err != nil {
			return err
		}
	}
}

// watchUntilCutOff resumes the watch after Unavailable. It returns nil when the changes after current are no longer available.
func (s *Service) watchUntilCutOff(ctx context.Context, current *queue, reader *contenderReader, follower queueFollower) error {
	for {
		if err := s.watchQueue(ctx, current, reader, follower); !isUnavailable(err) {
			return err
		}
		clock.SleepUnlessDone(ctx, retryInterval)
		// If the cause persists, the read reports it.
		if header, err := s.confirmAccess(ctx, current.name); err != nil || header.ClusterId != current.header.ClusterId {
			return err
		}
	}
}

// confirmAccess makes a linearizable read that needs the permission to follow the queue of name.
func (s *Service) confirmAccess(ctx context.Context, name layout.Name) (*etcdserverpb.ResponseHeader, error) {
	request := name.NewRangeRequest()
	request.CountOnly = true
	response, err := s.kv.Range(ctx, request)
	return response.GetHeader(), err
}

// startWatch opens a stream, and sends request for the range of name.
func (s *Service) startWatch(ctx context.Context, name layout.Name, request *etcdserverpb.WatchCreateRequest) (etcdserverpb.Watch_WatchClient, error) {
	stream, err := s.watch.Watch(ctx)
	if err != nil {
		return nil, err
	}
	keys := name.NewRangeRequest()
	request.Key, request.RangeEnd = keys.Key, keys.RangeEnd
	// RecvMsg reports the cause of a failed Send.
	_ = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: request}})
	return stream, nil
}

// watchQueue returns nil when the watch is cut off.
func (s *Service) watchQueue(ctx context.Context, current *queue, reader *contenderReader, follower queueFollower) error {
	ctx, cancel := context.WithCancel(grpcbridge.WithResponseParts(ctx))
	defer cancel()
	// The empty value hides the caller's key, with which a proxy that is being replaced would end this watch.
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	ctx = metadata.NewOutgoingContext(ctx, metadata.Join(outgoing, metadata.MD{watch.LowLatencyMetadataKey: {"true"}, rpctypes.MetadataClientAPIVersionKey: nil}))
	stream, err := s.startWatch(ctx, current.name, &etcdserverpb.WatchCreateRequest{StartRevision: current.header.Revision + 1})
	if err != nil {
		return err
	}
	reader.incompleteField = nil
	for {
		response, err := reader.receiveEvents(stream, current)
		switch {
		case err != nil:
			return err
		case response.CompactRevision > 0:
			return nil
		case response.Canceled:
			return outcome.ConvertCancelReason(response.CancelReason)
		}
		for events := response.Events; len(events) > 0; {
			eventCount := 1
			for eventCount < len(events) && events[eventCount].Kv.ModRevision == events[0].Kv.ModRevision {
				eventCount++
			}
			if err := follower.applyRevision(response.Header, events[:eventCount]); err != nil {
				return err
			}
			events = events[eventCount:]
		}
	}
}

func copyHeader(header *etcdserverpb.ResponseHeader, revision int64) *etcdserverpb.ResponseHeader {
	return &etcdserverpb.ResponseHeader{ClusterId: header.ClusterId, MemberId: header.MemberId, RaftTerm: header.RaftTerm, Revision: revision}
}
