package client

import "sync"

// maxMutexWaiterCount is the capacity of gatedMutex.gate.
const maxMutexWaiterCount = 64

// gatedMutex is a mutex for tens of thousands of goroutines that wake at once, as when their calls are canceled.
// The garbage collector walks the waiters of a sync.Mutex for the stack of each of them, which then stalls the
// process for longer than a TTL. It does not do that for a channel, so all but a few wait for gate.
type gatedMutex struct {
	sync.Mutex
	gate chan struct{}
}

func (m *gatedMutex) Lock() {
	if m.TryLock() {
		return
	}
	m.gate <- struct{}{}
	m.Mutex.Lock()
	<-m.gate
}
