package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
)

const (
	progressInterval = time.Second
	// pollInterval is the interval between the reads that replace a refused watch.
	pollInterval = 500 * time.Millisecond
)

var errWatchStreamEnded = status.Error(codes.Unavailable, "the endpoint ended the watch stream")

// watcher follows a range across endpoints, without gaps or repeats.
type watcher struct {
	key, rangeEnd []byte
	// revision is the one up to which all changes were handled. If it is negative, the watch starts at its creation.
	revision int64
	// observedRevision is the highest that a server has reported. The initial value of revision may be in the future.
	observedRevision int64
	// waitsAtWatchLimit is for a cache, whose status shows that it is not current.
	waitsAtWatchLimit bool
	// filters are the kinds of event that the server omits.
	filters []etcdserverpb.WatchCreateRequest_FilterType
	// handleEvents receives whole revisions, or no events for a progress notice. It returns true to end the watch.
	handleEvents func(events []*mvccpb.Event) (isDone bool)
}

// Watch calls handleEvents with every change after revision to key, or to the range up to rangeEnd if that is not empty: in order,
// once, and with whole revisions, also across failovers. About once a second it reports its progress with no events. It returns
// the first error of handleEvents, the cause of ctx's end, rpctypes.ErrCompacted, ErrClusterChanged, or a server's refusal, as at its limit of watches.
// With a negative revision, it starts at the revision at which a server first creates the watch.
func (c *Client) Watch(ctx context.Context, key, rangeEnd string, revision int64, handleEvents func(events []*mvccpb.Event, reachedRevision int64) error) error {
	var handlerErr error
	w := &watcher{key: []byte(key), rangeEnd: []byte(rangeEnd), revision: revision}
	w.handleEvents = func(events []*mvccpb.Event) bool {
		handlerErr = handleEvents(events, w.revision)
		return handlerErr != nil
	}
	if err := c.connection.runWatcher(c.BindToCluster(ctx), w); err != nil {
		return rpctypes.Error(err)
	}
	return handlerErr
}

// findVersion reports whether a change of key between sinceRevision and this call has left a state for which isMatch
// is true. ctx must be bound to the cluster of sinceRevision.
func (c *Client) findVersion(
	ctx context.Context, key []byte, sinceRevision int64, isMatch func(*mvccpb.KeyValue) bool,
) (isFound bool, err error) {
	current, err := c.rawKV.Range(ctx, &etcdserverpb.RangeRequest{Key: key})
	if err != nil || current.Header.Revision == sinceRevision {
		return false, err
	}
	for _, stored := range current.Kvs {
		if isChanged := stored.ModRevision > sinceRevision; !isChanged || isMatch(stored) {
			return isChanged, nil
		}
	}
	w := &watcher{key: key, revision: sinceRevision}
	w.handleEvents = func(events []*mvccpb.Event) (isDone bool) {
		isFound = slices.ContainsFunc(events, func(event *mvccpb.Event) bool { return isMatch(event.Kv) })
		return isFound || w.revision >= current.Header.Revision
	}
	err = c.connection.runWatcher(ctx, w)
	return isFound, err
}

func addWatchMetadata(ctx context.Context) context.Context {
	// Without this, a stream stays open on a replica that is cut off.
	ctx = clientv3.WithRequireLeader(ctx)
	// As from etcd's client, this key tells a proxy that is being replaced that the watch will resume.
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, version.APIVersion)
}

// runWatcher returns rpctypes.ErrCompacted if changes can no longer be delivered.
// Unless waitsAtWatchLimit, it also returns an error of outcome.IsWatchLimit.
func (c *connection) runWatcher(ctx context.Context, w *watcher) error {
	ctx = addWatchMetadata(ctx)
	isRestarted := false
	var limitErr error
	err := c.retryAttempts(ctx, true, func(ctx context.Context, l *link) error {
		ctx, cancel := joinContexts(ctx, l.cluster.ctx)
		defer cancel(nil)
		// A restarted stream stays on a link that the client leaves until its first response, which may be large, has arrived.
		l.restartedCallCount.Add(1)
		stopFollowingLink := func() bool { return false }
		followLink := sync.OnceFunc(func() {
			l.restartedCallCount.Add(-1)
			stopFollowingLink = context.AfterFunc(l.ctx, func() { cancel(nil) })
		})
		if !isRestarted {
			followLink()
		}
		hasResponse := false
		err := w.followStream(ctx, l, c.selector, func() {
			hasResponse = true
			followLink()
		})
		followLink()
		stopFollowingLink()
		isRestarted = !hasResponse && status.Code(err) == codes.Canceled
		if !w.waitsAtWatchLimit && outcome.IsWatchLimit(err) {
			limitErr, err = err, nil
		}
		return err
	})
	return cmp.Or(limitErr, err)
}

// openStream requests the watch. responseSignal tells requestProgress that a response has arrived.
func (w *watcher) openStream(
	ctx context.Context, l *link, links *selector, responseSignal <-chan struct{},
) (etcdserverpb.Watch_WatchClient, error) {
	stream, err := etcdserverpb.NewWatchClient(l).Watch(ctx)
	if err != nil {
		return nil, err
	}
	// Recv reports the cause of a failed Send.
	_ = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{
			Key: w.key, RangeEnd: w.rangeEnd, StartRevision: max(w.revision+1, 0), ProgressNotify: true,
			Filters: w.filters,
		},
	}})
	go requestProgress(ctx, stream, responseSignal, links)
	return stream, nil
}

// detectRollback takes the revision at which a watch was created.
// Only a linearizable read tells a rolled-back server from one that lags.
func (w *watcher) detectRollback(ctx context.Context, l *link, creationRevision int64) error {
	if creationRevision >= w.observedRevision {
		return nil
	}
	response, err := etcdserverpb.NewKVClient(l).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(cmp.Or(string(w.key), "\x00")), CountOnly: true})
	if err != nil {
		return err
	}
	return checkRevision(response.Header.Revision, w.observedRevision)
}

// checkRevision takes the revision of a linearizable read, and one that was observed before it.
// A rollback of all disks keeps the cluster ID.
func checkRevision(readRevision, observedRevision int64) error {
	if readRevision < observedRevision {
		return fmt.Errorf("%w: the revision has decreased from %d to %d", ErrClusterChanged, observedRevision, readRevision)
	}
	return nil
}

func (w *watcher) followStream(ctx context.Context, l *link, links *selector, recordResponse func()) error {
	responseSignal := make(chan struct{}, 1)
	stream, err := w.openStream(ctx, l, links, responseSignal)
	if err != nil {
		return err
	}
	for isCreated := false; ; {
		response, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return errWatchStreamEnded
		case err != nil:
			return err
		case response.CompactRevision > 0:
			return rpctypes.ErrCompacted
		case response.Canceled:
			return outcome.ConvertCancelReason(response.CancelReason)
		case !isCreated:
			if err := w.detectRollback(ctx, l, response.GetHeader().GetRevision()); err != nil {
				return err
			}
			if w.revision < 0 {
				w.revision = response.GetHeader().GetRevision()
			}
			isCreated = response.Created
			continue
		}
		// The header of `created` can repeat the requested revision, which may be in the future.
		w.observedRevision = max(w.observedRevision, response.GetHeader().GetRevision())
		recordResponse()
		sendSignal(responseSignal)
		if w.handleResponse(response) {
			return nil
		}
	}
}

func (w *watcher) handleResponse(response *etcdserverpb.WatchResponse) (isDone bool) {
	if len(response.Events) == 0 {
		// An endpoint that lags behind the previous one says nothing about w.revision.
		if response.Header.Revision < w.revision {
			return false
		}
		w.revision = response.Header.Revision
		return w.handleEvents(nil)
	}
	events := slices.DeleteFunc(response.Events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision <= w.revision })
	if len(events) == 0 {
		return false
	}
	w.revision = events[len(events)-1].Kv.ModRevision
	return w.handleEvents(events)
}

func requestProgress(ctx context.Context, stream etcdserverpb.Watch_WatchClient, responseSignal <-chan struct{}, links *selector) {
	request := &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{ProgressRequest: &etcdserverpb.WatchProgressRequest{}}}
	// A server ignores the request of a watch that is catching up, so it is repeated at a growing interval.
	for delay := links.getRequestDelay(); stream.Send(request) == nil && sleepUnlessDone(ctx, delay); {
		select {
		case <-responseSignal:
			sleepUnlessDone(ctx, progressInterval-delay)
			delay = links.getRequestDelay()
		default:
			links.requestSearch()
			delay = min(2*delay, progressInterval)
		}
	}
}
