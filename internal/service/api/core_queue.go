package api

import "sync"

// coreQueue shares a number of cores among clients in round-robin order, and among one client's tasks in arrival order.
type coreQueue struct {
	mutex         sync.Mutex
	freeCoreCount int
	// clients lists the keys of tasksByClient, the next one to be served first.
	clients       []uint64
	tasksByClient map[uint64][]func()
}

// requestCore calls start, which must not block, once a core is assigned. Its task must then call releaseCore.
func (q *coreQueue) requestCore(client uint64, start func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCoreCount > 0 {
		q.freeCoreCount--
		start()
		return
	}
	if len(q.tasksByClient[client]) == 0 {
		q.clients = append(q.clients, client)
	}
	q.tasksByClient[client] = append(q.tasksByClient[client], start)
}

func (q *coreQueue) waitForCore(client uint64) {
	assigned := make(chan struct{})
	q.requestCore(client, func() { close(assigned) })
	<-assigned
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
