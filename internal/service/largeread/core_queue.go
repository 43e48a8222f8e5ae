package largeread

import (
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/cores"
	"quorate/internal/platform/eventloop"
)

// readCoreShare is the share of the cores that large reads may use.
const readCoreShare = 0.75

// coreQueue shares a number of cores among clients, in round-robin order at each level of their paths.
type coreQueue struct {
	mutex                    sync.Mutex
	coreCount, freeCoreCount int
	root                     taskTree
	pacer                    eventloop.QuotaPacer
}

func newCoreQueue(processCoreCount int) coreQueue {
	coreCount := max(int(readCoreShare*float64(processCoreCount)), 1)
	return coreQueue{coreCount: coreCount, freeCoreCount: coreCount}
}

func (q *coreQueue) countDisabledCores() int {
	return cores.CountDisabledSlots(q.coreCount, readCoreShare, 1)
}

// taskTree holds the waiting tasks of the clients with a common path prefix. A node has tasks or subtrees.
type taskTree struct {
	tasks []func()
	// ids lists the keys of subtrees, the next one to be served first.
	ids      []uint64
	subtrees map[uint64]*taskTree
}

// requestCore calls start, which must not block, once a core is assigned. Its task must then call releaseCore.
// At most maxPosition earlier tasks of client precede it.
func (q *coreQueue) requestCore(client budget.ClientPath, maxPosition int, start func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCoreCount > q.countDisabledCores() {
		q.freeCoreCount--
		q.pacer.StartWork()
		start()
		return
	}
	node := &q.root
	for _, id := range client {
		if node.subtrees == nil {
			node.subtrees = map[uint64]*taskTree{}
		}
		if node.subtrees[id] == nil {
			node.subtrees[id], node.ids = new(taskTree), append(node.ids, id)
		}
		node = node.subtrees[id]
	}
	node.tasks = slices.Insert(node.tasks, min(len(node.tasks), maxPosition), start)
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
	if len(q.root.ids) == 0 || q.freeCoreCount < q.countDisabledCores() {
		q.freeCoreCount++
	} else {
		q.pacer.StartWork()
		q.root.removeTask()()
	}
}

func (t *taskTree) removeTask() (task func()) {
	if len(t.tasks) > 0 {
		task, t.tasks[0], t.tasks = t.tasks[0], nil, t.tasks[1:]
		return task
	}
	id, subtree := t.ids[0], t.subtrees[t.ids[0]]
	if task, t.ids = subtree.removeTask(), t.ids[1:]; len(subtree.tasks)+len(subtree.ids) == 0 {
		delete(t.subtrees, id)
	} else {
		t.ids = append(t.ids, id)
	}
	return task
}
