package api

import (
	"slices"
	"sync"
)

// coreQueue shares a number of cores among clients in round-robin order.
type coreQueue struct {
	mutex         sync.Mutex
	freeCoreCount int
	// clients lists the keys of tasksByClient, the next one to be served first.
	clients       []uint64
	tasksByClient map[uint64][]func()
}

// requestCore calls start, which must not block, once a core is assigned. Its task must then call releaseCore.
// At most maxPosition earlier tasks of client precede it.
func (q *coreQueue) requestCore(client uint64, maxPosition int, start func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCoreCount > 0 {
		q.freeCoreCount--
		start()
		return
	}
	tasks := q.tasksByClient[client]
	if len(tasks) == 0 {
		q.clients = append(q.clients, client)
	}
	q.tasksByClient[client] = slices.Insert(tasks, min(len(tasks), maxPosition), start)
}

func (q *coreQueue) releaseCore() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.clients) == 0 {
		q.freeCoreCount++
		return
	}
	client := q.clients[0]
	tasks := q.tasksByClient[client]
	if q.clients = q.clients[1:]; len(tasks) == 1 {
		delete(q.tasksByClient, client)
	} else {
		q.clients, q.tasksByClient[client] = append(q.clients, client), tasks[1:]
	}
	tasks[0]()
	tasks[0] = nil
}
