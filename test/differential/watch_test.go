package differential

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/test/cluster"
)

// watchPair is the same watch on both servers, each on a stream of its own.
type watchPair struct {
	request       *pb.WatchCreateRequest
	etcd, quorate *watchStream
}

type watchStream struct {
	stream  pb.Watch_WatchClient
	cancel  context.CancelFunc
	created *pb.WatchResponse
}

func (c *comparison) openWatch(request *pb.WatchCreateRequest) {
	pair := &watchPair{request: request, etcd: c.openWatchStream(c.etcd, request), quorate: c.openWatchStream(c.quorate, request)}
	// A proxy refuses an invalid watch itself, with the revision of its last probe.
	if refusal := pair.quorate.created; refusal.Canceled && c.quorate.conn == c.proxy {
		refusal.Header.Revision = max(refusal.Header.Revision, pair.etcd.created.Header.Revision)
	}
	// etcd reports its current revision, after which a client that resumes there would skip events.
	if request.StartRevision > 0 && !pair.etcd.created.Canceled {
		pair.etcd.created.Header.Revision = request.StartRevision - 1
	}
	c.requireEqual(request, pair.etcd.created, pair.quorate.created)
	c.watches = append(c.watches, pair)
}

func (c *comparison) openWatchStream(target server, request *pb.WatchCreateRequest) *watchStream {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*cluster.Timeout)
	w := &watchStream{cancel: cancel}
	var err error
	if w.stream, err = pb.NewWatchClient(target.conn).Watch(ctx); err == nil {
		err = w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	}
	if err == nil {
		w.created, err = w.stream.Recv()
	}
	if err != nil {
		c.t.Fatalf("create watch %v: %v", request, err)
	}
	normalizeResponse(w.created)
	return w
}

// compareWatches compares everything that the open watches have received, and closes them.
func (c *comparison) compareWatches() {
	// etcd sends no progress notice to a watcher whose start revision is in the future.
	c.compareCall(call{pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("d")}, new(pb.PutResponse)})
	for _, pair := range c.watches {
		expected, actual := c.drainWatch(pair.etcd), c.drainWatch(pair.quorate)
		c.requireEqual(pair.request, expected, actual)
		c.outcomeCounts["watch events"] += len(expected.Events)
		if expected.CompactRevision != 0 {
			c.outcomeCounts["watch compacted"]++
		}
	}
	c.watches = nil
}

// drainWatch returns the events up to the current revision, and how the watch ended, as one response.
func (c *comparison) drainWatch(w *watchStream) *pb.WatchResponse {
	var requester sync.WaitGroup
	defer requester.Wait()
	defer w.cancel()
	// etcd ignores a progress request while the watcher is behind.
	requester.Go(func() {
		for w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) == nil {
			select {
			case <-w.stream.Context().Done():
			case <-time.After(20 * time.Millisecond):
			}
		}
	})
	summary := &pb.WatchResponse{Canceled: w.created.Canceled}
	for !summary.Canceled {
		response, err := w.stream.Recv()
		if err != nil {
			c.t.Fatalf("seed %d, step %d: receive watch response: %v", *seed, c.step, err)
		}
		summary.Events = append(summary.Events, response.Events...)
		summary.Canceled, summary.CompactRevision = response.Canceled, response.CompactRevision
		if len(response.Events) == 0 && response.Header.Revision >= c.generator.revision {
			break
		}
	}
	// etcd reads prev_kv at the revision before the event. That is missing at the compaction
	// revision, and skips an earlier change of the same transaction.
	for _, event := range summary.Events {
		if revision := event.Kv.ModRevision; revision == c.compactRevision || slices.Contains(c.rewriteRevisions, revision) {
			event.PrevKv = nil
		}
	}
	return summary
}
