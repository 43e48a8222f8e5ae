package largeread

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/cores"
	"quorate/internal/platform/eventloop"
)

const (
	// readCoreShare is the share of the cores that large reads may use.
	readCoreShare = 0.75
	// maxPreferredSliceCount is the number of time slices for which a read that has started precedes the others.
	// So a crowd of reads finishes one after the other, instead of all at the end, and a longer read delays no other
	// by more than that.
	maxPreferredSliceCount = 64
	// maxSharedRequestClients bounds the entries that one sharedCoreRequest adds to the queue.
	maxSharedRequestClients = 8
)

// coreQueue shares a number of cores among clients.
type coreQueue struct {
	mutex                    sync.Mutex
	coreCount, freeCoreCount int
	preferred, others        budget.FairQueue[func()]
	// preferredCount counts the consecutive tasks of preferred. One of others follows maxPreferredSliceCount of them.
	preferredCount int
	pacer          eventloop.QuotaPacer
}

func newCoreQueue(processCoreCount int) coreQueue {
	coreCount := max(int(readCoreShare*float64(processCoreCount)), 1)
	return coreQueue{coreCount: coreCount, freeCoreCount: coreCount}
}

func (q *coreQueue) countDisabledCores() int {
	return cores.CountDisabledSlots(q.coreCount, readCoreShare, 1)
}

// requestCore calls start, which must not block, once a core is assigned. Its task must then call releaseCore.
func (q *coreQueue) requestCore(client budget.ClientPath, isPreferred bool, start func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCoreCount > q.countDisabledCores() {
		q.freeCoreCount--
		q.pacer.StartWork()
		start()
		return
	}
	if isPreferred {
		q.preferred.AddItem(client, start)
	} else {
		q.others.AddItem(client, start)
	}
}

func (q *coreQueue) releaseCore() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	idleDuration := q.pacer.FinishWork()
	if idleDuration == 0 {
		q.assignCoreLocked()
		return
	}
	time.AfterFunc(idleDuration, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.assignCoreLocked()
	})
}

func (q *coreQueue) assignCoreLocked() {
	if (q.preferred.IsEmpty() && q.others.IsEmpty()) || q.freeCoreCount < q.countDisabledCores() {
		q.freeCoreCount++
		return
	}
	q.pacer.StartWork()
	if q.others.IsEmpty() || (!q.preferred.IsEmpty() && q.preferredCount < maxPreferredSliceCount) {
		q.preferredCount++
		q.preferred.TakeItem()()
	} else {
		q.preferredCount = 0
		q.others.TakeItem()()
	}
}

// sharedCoreRequest is a task for which several clients wait. It runs in the first turn of any of them, so that the
// queued reads of one do not delay the others.
type sharedCoreRequest struct {
	queue *coreQueue
	// run gets a goroutine, and must release the core.
	run       func()
	clients   []budget.ClientPath
	isStarted atomic.Bool
}

// addClient returns false if further clients have no effect. It is not safe for concurrent use.
func (r *sharedCoreRequest) addClient(client budget.ClientPath) bool {
	if r.isStarted.Load() || len(r.clients) == maxSharedRequestClients {
		return false
	}
	if !slices.Contains(r.clients, client) {
		r.clients = append(r.clients, client)
		r.queue.requestCore(client, false, r.startTask)
	}
	return true
}

func (r *sharedCoreRequest) startTask() {
	if r.isStarted.Swap(true) {
		go r.queue.releaseCore()
	} else {
		go r.run()
	}
}
