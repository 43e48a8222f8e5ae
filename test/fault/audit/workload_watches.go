package audit

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/internal/service/lock/layout"
)

const (
	// sparsePrefix holds the locks. Its watchers skip most revisions, so progress notices move their resume points.
	sparsePrefix = "lock/"
	// maxStreamLifetime is how long a watcher of random endpoints stays on one endpoint.
	maxStreamLifetime       = time.Second
	maxLag                  = 20 * time.Second
	progressRequestInterval = 200 * time.Millisecond
)

// watcher records one logical watch, which it resumes as the stock client does.
type watcher struct {
	recorder *Recorder
	record   Watch
	// isReference makes the watcher fill History.Changes.
	isReference  bool
	nextRevision int64
	isComplete   bool
}

// startWatchers starts watchers that run until the end marker or the end of ctx. Some of them pause until workerContext ends.
func (r *Recorder) startWatchers(ctx, workerContext context.Context, revision int64) {
	startWatcher := func(name, suffix string, followStream func(*watcher)) {
		w := &watcher{recorder: r, isReference: name == "reference", nextRevision: revision + 1}
		w.record = Watch{Name: fmt.Sprintf("%s watcher of %q", name, suffix), Prefix: r.prefix + suffix, StartRevision: w.nextRevision}
		r.watchers.Go(func() {
			for followStream(w); !w.isComplete && sleepFor(ctx, retryInterval); followStream(w) {
			}
			if !w.isComplete {
				w.record.ThroughRevision = math.MaxInt64
			}
			w.recordWatch()
		})
	}
	followRandomEndpoint := func(w *watcher) { w.followRawStream(ctx, r.chooseEndpoint(), true) }
	startWatcher("reference", "", followRandomEndpoint)
	for _, suffix := range []string{"", sparsePrefix} {
		startWatcher("reconnecting", suffix, followRandomEndpoint)
		startWatcher("stock", suffix, func(w *watcher) { w.followStockWatch(ctx, r.balanced) })
	}
	// Catching up over many revisions takes several scans on a replica, and several pages on a proxy.
	startWatcher("lagging", "", func(w *watcher) {
		sleepFor(workerContext, rand.N(maxLag))
		followRandomEndpoint(w)
	})
	for _, target := range []endpoint{r.endpoints[0], r.endpoints[len(r.endpoints)-1]} {
		startWatcher("replaying "+target.name, "", func(w *watcher) {
			<-workerContext.Done()
			w.followRawStream(ctx, target, false)
		})
	}
	for index, target := range r.endpoints {
		startWatcher("raw "+target.name, []string{"", sparsePrefix}[index%2], func(w *watcher) { w.followRawStream(ctx, target, false) })
		if index >= len(r.config.Replicas) {
			startWatcher("stock "+target.name, "", func(w *watcher) { w.followStockWatch(ctx, target) })
		}
	}
}

func (w *watcher) recordWatch() {
	w.recorder.updateHistory(func(history *History) { history.Watches = append(history.Watches, w.record) })
}

// followRawStream returns when the stream fails or, if changesEndpoint, after a random time.
func (w *watcher) followRawStream(ctx context.Context, target endpoint, changesEndpoint bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if changesEndpoint {
		defer time.AfterFunc(rand.N(maxStreamLifetime), cancel).Stop()
	}
	stream, err := etcdserverpb.NewWatchClient(target.ActiveConnection()).Watch(ctx)
	if err != nil {
		return
	}
	create := &etcdserverpb.WatchCreateRequest{
		Key: []byte(w.record.Prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(w.record.Prefix)), StartRevision: w.nextRevision, ProgressNotify: true,
	}
	go func() {
		request := &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create}}
		for stream.Send(request) == nil && sleepFor(ctx, progressRequestInterval) {
			request = &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{ProgressRequest: &etcdserverpb.WatchProgressRequest{}}}
		}
	}()
	for !w.isComplete {
		response, err := stream.Recv()
		if err != nil {
			return
		}
		switch {
		case response.Canceled:
			w.handleCancellation(response.CompactRevision, response.CancelReason)
			return
		case !response.Created:
			w.handleEvents(response.Header.Revision, response.Events)
		}
	}
}

// followStockWatch leaves resumption to the stock client.
func (w *watcher) followStockWatch(ctx context.Context, target endpoint) {
	watchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var compactRevision int64
	var reason string
	for response := range target.Watch(watchContext, w.record.Prefix, clientv3.WithPrefix(), clientv3.WithRev(w.nextRevision), clientv3.WithProgressNotify()) {
		if response.Canceled {
			compactRevision, reason = response.CompactRevision, fmt.Sprint(response.Err())
			break
		}
		if w.handleEvents(response.Header.Revision, response.Events); w.isComplete {
			return
		}
	}
	if ctx.Err() == nil {
		w.handleCancellation(compactRevision, reason)
	}
}

// handleCancellation ends the record, and starts another at the revision that the server named.
func (w *watcher) handleCancellation(compactRevision int64, reason string) {
	r := w.recorder
	r.incrementCount("watch cut-offs")
	if w.isReference && compactRevision > w.nextRevision {
		w.isComplete = true
		r.updateHistory(func(*History) {
			r.failure = fmt.Errorf("the history is incomplete: revisions %d to %d were compacted before they were recorded", w.nextRevision, compactRevision)
		})
	}
	w.record.IsCanceledSilently, w.record.CancelReason = compactRevision <= 0, fmt.Sprintf("%q at %v", reason, r.ReadClock())
	w.recordWatch()
	w.nextRevision = max(w.nextRevision, compactRevision)
	w.record = Watch{Name: w.record.Name, Prefix: w.record.Prefix, StartRevision: w.nextRevision}
}

// handleEvents treats a response without events as a progress notice.
func (w *watcher) handleEvents(headerRevision int64, events []*mvccpb.Event) {
	r := w.recorder
	receiveTime, throughRevision := r.ReadClock(), headerRevision
	var changes []Change
	for index, event := range events {
		change := Change{
			Key: string(event.Kv.Key), Value: string(event.Kv.Value), IsDelete: event.Type == mvccpb.DELETE, ReceiveTime: receiveTime,
			Revision: event.Kv.ModRevision, CreateRevision: event.Kv.CreateRevision, Version: event.Kv.Version, Lease: event.Kv.Lease,
		}
		if !change.IsDelete && (r.getLockNames().HasKey(change.Key) || r.getPrimitiveNames().HasKey(change.Key)) {
			change.State = coordinationpb.ContenderState(layout.GetState(event.Kv))
		}
		changes = append(changes, change)
		w.record.Deliveries = append(w.record.Deliveries, Delivery{Revision: change.Revision, Digest: change.computeDigest(), IsFirstInResponse: index == 0})
		w.isComplete = w.isComplete || change.Key == r.getEndMarker()
		throughRevision = change.Revision
	}
	// The assignment is unconditional, as in the stock client: a notice that goes back causes duplicates.
	w.nextRevision, w.record.ThroughRevision = throughRevision+1, max(w.record.ThroughRevision, throughRevision)
	r.updateHistory(func(history *History) {
		r.counts["deliveries"] += len(events)
		if !w.isReference {
			return
		}
		history.Changes = append(history.Changes, changes...)
		for _, change := range changes {
			if change.IsDelete && strings.HasPrefix(change.Key, r.prefix+"lease/") {
				r.counts[expiryCounter]++
			}
		}
	})
}
