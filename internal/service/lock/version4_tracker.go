package lock

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/service/lock/layout"
	"quorate/internal/wire"
)

// tracker follows one name's queue for all of this replica's waiters on that name,
// so a hand-over costs one watch event and wakes one goroutine however many wait.
type tracker struct {
	cancel context.CancelFunc
	// referenceCount is guarded by Service.trackerMutex.
	referenceCount int
	// done is closed after err is set, when the tracker has stopped.
	done chan struct{}
	err  error

	mutex sync.Mutex
	// queue is nil until it has been read.
	queue *queue
	// waiters holds the waiters that are not yet decided, by key.
	waiters map[string][]*trackedCall
}

// trackedCall is one blocked call. Calls that use the same lease share a key.
type trackedCall struct {
	key string
	// clusterID is that of the call's last write to key.
	clusterID uint64
	// modRevision is that of the call's last write to key.
	createRevision, modRevision int64
	// decision receives nil once the key is the holder, or else errKeyDeleted or errKeyRewritten.
	decision chan error
	// successorSignal is notified when a deletion makes the key the next after the holder.
	successorSignal chan struct{}
}

func newTrackedCall(key string, createRevision, modRevision int64) *trackedCall {
	return &trackedCall{key: key, createRevision: createRevision, modRevision: modRevision, decision: make(chan error, 1), successorSignal: make(chan struct{}, 1)}
}

// waitUntilDecided returns the call's decision, and calls handleSuccessor at its successorSignal.
// Each decision is final for one write of a key, so a lagging tracker is late but never wrong.
func (s *Service) waitUntilDecided(ctx context.Context, c *contender, handleSuccessor func() error) error {
	// The tracker may have another caller's credentials, and then does not notice that this caller's access ends.
	accessCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(shortCallDuration, func() {
		if err := s.watchAccess(accessCtx, c.name); accessCtx.Err() == nil {
			c.failCall(err)
		}
	}).Stop()
	for {
		t, isCreator := s.retainTracker(ctx, c.name)
		w := newTrackedCall(string(c.key), c.createRevision, c.header.Revision)
		w.clusterID = c.header.ClusterId
		isTrackerStopped, err := t.waitForDecision(ctx, w, handleSuccessor)
		s.releaseTracker(c.name, t)
		// A tracker uses its creator's credentials, so its error may not apply to another caller.
		if !isTrackerStopped || isCreator || isUnavailable(err) {
			return err
		}
	}
}

func (t *tracker) waitForDecision(ctx context.Context, w *trackedCall, handleSuccessor func() error) (isTrackerStopped bool, err error) {
	t.addWaiter(w)
	defer t.removeWaiter(w)
	for err == nil {
		select {
		case err = <-w.decision:
			return false, err
		case <-w.successorSignal:
			err = handleSuccessor()
		case <-ctx.Done():
			err = ctx.Err()
		case <-t.done:
			return true, t.err
		}
	}
	return false, err
}

func (s *Service) hasTracker(name layout.Name) bool {
	s.trackerMutex.Lock()
	defer s.trackerMutex.Unlock()
	return s.trackers[name] != nil
}

// retainTracker returns the tracker of name, and starts it with the credentials in ctx if there is none.
func (s *Service) retainTracker(ctx context.Context, name layout.Name) (t *tracker, isCreator bool) {
	s.trackerMutex.Lock()
	defer s.trackerMutex.Unlock()
	if t = s.trackers[name]; t != nil {
		t.referenceCount++
		return t, false
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	t = &tracker{cancel: cancel, referenceCount: 1, done: make(chan struct{}), waiters: map[string][]*trackedCall{}}
	s.trackers[name] = t
	go func() {
		t.err = s.followQueue(ctx, name, wire.SelectContenderKeys, t)
		s.trackerMutex.Lock()
		s.unregisterTracker(name, t)
		s.trackerMutex.Unlock()
		close(t.done)
	}()
	return t, true
}

func (s *Service) releaseTracker(name layout.Name, t *tracker) {
	s.trackerMutex.Lock()
	defer s.trackerMutex.Unlock()
	if t.referenceCount--; t.referenceCount == 0 {
		s.unregisterTracker(name, t)
		t.cancel()
	}
}

// unregisterTracker requires s.trackerMutex.
func (s *Service) unregisterTracker(name layout.Name, t *tracker) {
	if s.trackers[name] == t {
		delete(s.trackers, name)
	}
}

func (t *tracker) addWaiter(w *trackedCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiters[w.key] = append(t.waiters[w.key], w)
	t.wakeDecidedWaiters(w.key)
}

func (t *tracker) removeWaiter(removed *trackedCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteWaiters(removed.key, func(w *trackedCall) bool { return w == removed })
}

func (t *tracker) deleteWaiters(key string, shouldDelete func(*trackedCall) bool) {
	if remaining := slices.DeleteFunc(t.waiters[key], shouldDelete); len(remaining) > 0 {
		t.waiters[key] = remaining
	} else {
		delete(t.waiters, key)
	}
}

func (t *tracker) resetQueue(current *queue) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.queue = current
	for key := range t.waiters {
		t.wakeDecidedWaiters(key)
	}
	return nil
}

func (t *tracker) applyRevision(header *etcdserverpb.ResponseHeader, events []*mvccpb.Event) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previousSuccessor := t.queue.getSuccessor()
	t.queue.applyRevision(header, events)
	hasDeletion := false
	for _, event := range events {
		t.wakeDecidedWaiters(string(event.Kv.Key))
		hasDeletion = hasDeletion || event.Type == mvccpb.Event_DELETE
	}
	if holder := t.queue.getHolder(); holder != nil {
		t.wakeDecidedWaiters(string(holder.Key))
	}
	if successor := t.queue.getSuccessor(); hasDeletion && successor != nil && successor != previousSuccessor {
		for _, w := range t.waiters[string(successor.Key)] {
			select {
			case w.successorSignal <- struct{}{}:
			default:
			}
		}
	}
	return nil
}

// wakeDecidedWaiters requires t.mutex.
func (t *tracker) wakeDecidedWaiters(key string) {
	t.deleteWaiters(key, func(w *trackedCall) bool {
		if t.queue == nil {
			return false
		}
		switch current := t.queue.getContender(key); {
		case t.queue.header.ClusterId != w.clusterID:
			// The cluster was replaced. A new write shows whether the key or the queue is outdated.
			w.decision <- errKeyRewritten
		case t.queue.header.Revision < w.modRevision:
			return false
		case current.GetCreateRevision() != w.createRevision:
			w.decision <- errKeyDeleted
		case current.ModRevision != w.modRevision:
			w.decision <- errKeyRewritten
		case current == t.queue.getHolder():
			w.decision <- nil
		default:
			return false
		}
		return true
	})
}

// watchAccess returns an error when the caller may no longer read the queue of name, or when ctx ends.
// Its watch excludes all events, and a revocation ends it.
func (s *Service) watchAccess(ctx context.Context, name layout.Name) error {
	const recheckInterval = time.Second
	filters := []etcdserverpb.WatchCreateRequest_FilterType{etcdserverpb.WatchCreateRequest_NOPUT, etcdserverpb.WatchCreateRequest_NODELETE}
	for {
		watchCtx, cancel := context.WithCancel(ctx)
		stream, err := s.startWatch(watchCtx, name, &etcdserverpb.WatchCreateRequest{Filters: filters})
		for response := new(etcdserverpb.WatchResponse); err == nil && !response.Canceled; {
			response, err = stream.Recv()
		}
		cancel()
		if _, err := s.confirmAccess(ctx, name); err != nil && !outcome.IsTransient(err) {
			return err
		}
		if !clock.SleepUnlessDone(ctx, recheckInterval) {
			return ctx.Err()
		}
	}
}

// getSuccessor returns the contender after the holder, or nil.
func (q *queue) getSuccessor() *mvccpb.KeyValue {
	if q.order.Len() < 2 {
		return nil
	}
	return q.order.Front().Next().Value.(*mvccpb.KeyValue)
}
