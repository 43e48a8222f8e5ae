package client

import (
	"cmp"
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

var errHistoryChanged = fmt.Errorf("%w: the history of the watched keys has changed, as after a restore of etcd", ErrClusterChanged)

// historyVerifier tells a restore of etcd from a restart, although both keep the cluster ID and the revision has not decreased.
// A restored Quorate cluster has another ID.
type historyVerifier interface {
	// recordBaseline precedes the handling of each response from a server that has reached w.revision.
	recordBaseline(ctx context.Context, l *link, w *watcher) error
	// verifyHistory returns errHistoryChanged if what w has delivered up to w.revision contradicts kv.
	verifyHistory(ctx context.Context, kv etcdserverpb.KVClient, w *watcher) error
}

// rangeSummary is the historyVerifier of a Watch, which has no copy of its range.
type rangeSummary struct {
	// The range has had keyCount keys and no change since revision, which is 0 before the baseline.
	revision, keyCount int64
	// lastEvent is nil, or has revision.
	lastEvent *mvccpb.Event
}

func (s *rangeSummary) recordBaseline(ctx context.Context, l *link, w *watcher) error {
	if s.revision != 0 || w.revision < 0 {
		return nil
	}
	if isQuorate, err := l.detectQuorate(ctx); isQuorate || err != nil {
		return err
	}
	request := w.buildRangeRequest()
	request.CountOnly = true
	response, err := etcdserverpb.NewKVClient(l).Range(ctx, request)
	if err == nil {
		s.revision, s.keyCount = request.Revision, response.Count
	} else if hasStatus(err, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev) {
		return nil
	}
	return err
}

func (s *rangeSummary) recordEvents(events []*mvccpb.Event) {
	if s.revision == 0 || len(events) == 0 {
		return
	}
	for _, event := range events {
		if event.Type == mvccpb.Event_DELETE {
			s.keyCount--
		} else if event.Kv.Version == 1 {
			s.keyCount++
		}
	}
	s.lastEvent = proto.CloneOf(events[len(events)-1])
	s.revision = s.lastEvent.Kv.ModRevision
}

func (s *rangeSummary) verifyHistory(ctx context.Context, kv etcdserverpb.KVClient, w *watcher) error {
	if s.revision == 0 {
		return nil
	}
	var keyCount, maxModRevision int64
	request := w.buildRangeRequest()
	request.KeysOnly, request.Limit = true, getPageLimit(s.keyCount)
	_, err := readPages(ctx, kv, request, func(keyValue *mvccpb.KeyValue) {
		keyCount, maxModRevision = keyCount+1, max(maxModRevision, keyValue.ModRevision)
	})
	if err == nil && (keyCount != s.keyCount || maxModRevision > s.revision) {
		return errHistoryChanged
	}
	if err == nil && s.lastEvent != nil {
		err = s.verifyLastEvent(ctx, kv, w.revision)
	}
	if hasStatus(err, rpctypes.ErrGRPCCompacted) {
		// The stream reports whether an undelivered revision is compacted too.
		return nil
	}
	return err
}

func (s *rangeSummary) verifyLastEvent(ctx context.Context, kv etcdserverpb.KVClient, reachedRevision int64) error {
	expected := s.lastEvent.Kv
	if s.lastEvent.Type == mvccpb.Event_PUT {
		response, err := kv.Range(ctx, &etcdserverpb.RangeRequest{Key: expected.Key, Revision: reachedRevision})
		if err == nil && (len(response.Kvs) == 0 || !proto.Equal(response.Kvs[0], expected)) {
			return errHistoryChanged
		}
		return err
	}
	// The key is absent at the revision of its deletion, and exists one revision before.
	for expectedCount := range int64(2) {
		response, err := kv.Range(ctx, &etcdserverpb.RangeRequest{Key: expected.Key, Revision: s.revision - expectedCount, CountOnly: true})
		if err != nil || response.Count != expectedCount {
			return cmp.Or(err, errHistoryChanged)
		}
	}
	return nil
}
