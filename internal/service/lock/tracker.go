package lock

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// tracker follows one name's queue for all of this replica's waiters on that name,
// so a hand-over costs one watch event and wakes one goroutine however many wait.
type tracker struct {
	cancel context.CancelFunc
	// referenceCount is guarded by Service.mutex.
	referenceCount int
	// done is closed after err is set, when the tracker has stopped.
	done chan struct{}
	err  error

	mutex sync.Mutex
	// queue is nil until it has been read.
	queue *queue
	// waiters holds the waiters that are not yet decided, by key.
	waiters map[string][]*waiter
}

// waiter is one blocked call. Calls that use the same lease share a key.
type waiter struct {
	key            string
	createRevision int64
	// decided is closed once the key is the holder or is deleted.
	decided chan struct{}
}

// waitUntilDecided blocks until the contender's key is first in its queue, or is deleted.
// Either state is final for a key of that create revision, so a lagging tracker is late but never wrong.
func (s *Service) waitUntilDecided(ctx context.Context, c *contender) error {
	for {
		t, isCreator := s.retainTracker(ctx, c.prefix)
		w := &waiter{key: string(c.key), createRevision: c.createRevision, decided: make(chan struct{})}
		t.addWaiter(w)
		var err error
		isTrackerStopped := false
		select {
		case <-w.decided:
		case <-ctx.Done():
			err = ctx.Err()
		case <-t.done:
			err, isTrackerStopped = t.err, true
		}
		t.removeWaiter(w)
		s.releaseTracker(c.prefix, t)
		// A tracker uses its creator's credentials, so its error may not apply to another caller.
		if !isTrackerStopped || isCreator || isUnavailable(err) {
			return err
		}
	}
}

func (s *Service) hasTracker(prefix []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.trackers[string(prefix)] != nil
}

// retainTracker returns the tracker of prefix, and starts it with the credentials in ctx if there is none.
func (s *Service) retainTracker(ctx context.Context, prefix []byte) (t *tracker, isCreator bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t = s.trackers[string(prefix)]; t != nil {
		t.referenceCount++
		return t, false
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	t = &tracker{cancel: cancel, referenceCount: 1, done: make(chan struct{}), waiters: map[string][]*waiter{}}
	s.trackers[string(prefix)] = t
	go func() {
		t.err = s.followQueue(ctx, prefix, t)
		s.mutex.Lock()
		s.unregisterTracker(prefix, t)
		s.mutex.Unlock()
		close(t.done)
	}()
	return t, true
}

func (s *Service) releaseTracker(prefix []byte, t *tracker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.referenceCount--; t.referenceCount == 0 {
		s.unregisterTracker(prefix, t)
		t.cancel()
	}
}

// unregisterTracker requires s.mutex.
func (s *Service) unregisterTracker(prefix []byte, t *tracker) {
	if s.trackers[string(prefix)] == t {
		delete(s.trackers, string(prefix))
	}
}

func (t *tracker) addWaiter(w *waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiters[w.key] = append(t.waiters[w.key], w)
	t.wakeDecidedWaiters(w.key)
}

func (t *tracker) removeWaiter(removed *waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteWaiters(removed.key, func(w *waiter) bool { return w == removed })
}

func (t *tracker) deleteWaiters(key string, shouldDelete func(*waiter) bool) {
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
	t.queue.applyRevision(header, events)
	for _, event := range events {
		if event.Type == mvccpb.Event_DELETE {
			t.wakeDecidedWaiters(string(event.Kv.Key))
		}
	}
	if holder := t.queue.getHolder(); holder != nil {
		t.wakeDecidedWaiters(string(holder.Key))
	}
	return nil
}

// wakeDecidedWaiters requires t.mutex.
func (t *tracker) wakeDecidedWaiters(key string) {
	t.deleteWaiters(key, func(w *waiter) bool {
		if t.queue == nil || t.queue.header.Revision < w.createRevision {
			return false
		}
		isDeleted := t.queue.getCreateRevision(key) != w.createRevision
		if !isDeleted && string(t.queue.getHolder().Key) != key {
			return false
		}
		close(w.decided)
		return true
	})
}
