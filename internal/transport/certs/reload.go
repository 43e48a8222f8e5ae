package certs

import (
	"sync"
	"sync/atomic"
	"time"
)

// reloadTimeout is the longest that a handshake waits for a file system, such as a network mount that has stopped.
const reloadTimeout = 250 * time.Millisecond

// NewReloader returns a function that runs load, never concurrently, and returns its result. If that takes over reloadTimeout,
// it returns the previous result, which starts as initial. It then does so at once until that load has returned.
func NewReloader[Result any](initial Result, load func(previous Result) Result) func() Result {
	var mutex sync.Mutex
	var latest atomic.Pointer[Result]
	var overdueCount atomic.Int32
	latest.Store(&initial)
	return func() Result {
		if overdueCount.Load() > 0 {
			return *latest.Load()
		}
		finished := make(chan struct{})
		timer := time.AfterFunc(reloadTimeout, func() {
			overdueCount.Add(1)
			close(finished)
		})
		go func() {
			mutex.Lock()
			defer mutex.Unlock()
			if latest.Store(new(load(*latest.Load()))); timer.Stop() {
				close(finished)
			} else {
				overdueCount.Add(-1)
			}
		}()
		<-finished
		return *latest.Load()
	}
}
