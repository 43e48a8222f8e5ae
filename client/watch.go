package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	progressInterval = time.Second
	// lowLatencyMetadataKey asks a Quorate replica not to batch a stream's events.
	lowLatencyMetadataKey = "quorate-low-latency"
)

// watcher follows a range across endpoints, without gaps or repeats.
type watcher struct {
	key, rangeEnd []byte
	// revision is the one up to which all changes were handled.
	revision int64
	// needsProgress requests a progress notice at every progressInterval, and probes an endpoint that does not send it.
	needsProgress bool
	// handleEvents receives whole revisions, or no events for a progress notice. It returns true to end the watch.
	handleEvents func(events []*mvccpb.Event) (isDone bool)
}

// runWatcher returns rpctypes.ErrCompacted if changes can no longer be delivered.
func (c *connection) runWatcher(ctx context.Context, w *watcher) error {
	// Without this, etcd keeps a stream open on a member that is cut off.
	ctx = clientv3.WithRequireLeader(ctx)
	if !w.needsProgress {
		ctx = metadata.AppendToOutgoingContext(ctx, lowLatencyMetadataKey, "true")
	}
	return c.retryAttempts(ctx, func(r *route) (bool, error) {
		return false, c.sendOnRoute(ctx, r, func(ctx context.Context, endpoint *grpc.ClientConn) error {
			return w.followStream(ctx, endpoint, func() { c.startProbe(r) })
		})
	})
}

func (w *watcher) followStream(ctx context.Context, endpoint *grpc.ClientConn, startProbe func()) error {
	stream, err := etcdserverpb.NewWatchClient(endpoint).Watch(ctx)
	if err != nil {
		return err
	}
	// etcd sends no progress notice to a watch that starts in the future, so the last revision is requested again.
	create := &etcdserverpb.WatchCreateRequest{Key: w.key, RangeEnd: w.rangeEnd, StartRevision: w.revision, ProgressNotify: true}
	// Recv reports the cause of a failed Send.
	_ = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create}})
	responseSignal := make(chan struct{}, 1)
	if w.needsProgress {
		go requestProgress(ctx, stream, responseSignal, startProbe)
	}
	for isCreated := false; ; {
		response, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return status.Error(codes.Unavailable, "the endpoint ended the watch stream")
		case err != nil:
			return err
		case response.CompactRevision > 0:
			return rpctypes.ErrCompacted
		case response.Canceled:
			return status.Error(codes.PermissionDenied, "watch canceled: "+response.CancelReason)
		case !isCreated:
			isCreated = response.Created
			continue
		}
		select {
		case responseSignal <- struct{}{}:
		default:
		}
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

func requestProgress(ctx context.Context, stream etcdserverpb.Watch_WatchClient, responseSignal <-chan struct{}, startProbe func()) {
	request := &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{ProgressRequest: &etcdserverpb.WatchProgressRequest{}}}
	for stream.Send(request) == nil && sleepUnlessDone(ctx, probeDelay) {
		select {
		case <-responseSignal:
			sleepUnlessDone(ctx, progressInterval-probeDelay)
		default:
			startProbe()
		}
	}
}

// waitForRelease returns nil once a key that existed at revision is deleted or has another lease.
func (c *Client) waitForRelease(ctx context.Context, held *mvccpb.KeyValue, revision int64) error {
	isReleased := func(current *mvccpb.KeyValue) bool {
		return current.CreateRevision != held.CreateRevision || current.Lease != held.Lease
	}
	w := &watcher{key: held.Key, revision: revision, handleEvents: func(events []*mvccpb.Event) bool {
		return slices.ContainsFunc(events, func(event *mvccpb.Event) bool { return isReleased(event.Kv) })
	}}
	for {
		if err := c.connection.runWatcher(ctx, w); !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		response, err := c.Get(ctx, string(held.Key))
		if err != nil || len(response.Kvs) == 0 || isReleased(response.Kvs[0]) {
			return err
		}
		w.revision = response.Header.Revision
	}
}
