package lock

import (
	"container/list"
	"sync"
	"time"

	"quorate/internal/kv"
	"quorate/internal/platform/clock"
)

// localQueues orders this process's waiters of each name by their arrival. It predicts which one is granted next, so
// that its confirming read overlaps the holder's release. A wrong prediction costs one read, and decides nothing.
type localQueues struct {
	mutex  sync.Mutex
	queues map[string]*localQueue
}

type localQueue struct {
	prefix string
	// waiters holds each *waiter.
	waiters      list.List
	handoverTime time.Duration
}

func (q *localQueues) addWaiter(w *waiter) {
	prefix := kv.GetQueuePrefix(w.key)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	w.queue = q.queues[string(prefix)]
	if w.queue == nil {
		w.queue = &localQueue{prefix: string(prefix)}
		q.queues[w.queue.prefix] = w.queue
	}
	w.element = w.queue.waiters.PushBack(w)
}

// removeWaiter returns the next waiter if the name's handovers are so frequent that a read would still confirm its
// grant.
func (q *localQueues) removeWaiter(w *waiter, isHandover bool) (successor *waiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := w.queue
	queue.waiters.Remove(w.element)
	if queue.waiters.Len() == 0 {
		delete(q.queues, queue.prefix)
		return nil
	}
	if !isHandover {
		return nil
	}
	previousTime := queue.handoverTime
	queue.handoverTime = clock.ReadMonotonic()
	if queue.handoverTime-previousTime >= maxConfirmationAge {
		return nil
	}
	return queue.waiters.Front().Value.(*waiter)
}
