package client

import (
	"bytes"
	"runtime"
	"sync"
	"testing"

	"quorate/internal/testutil"
)

func TestFewGoroutinesWaitInRuntimeSemaphore(t *testing.T) {
	const goroutineCount = 4 * maxMutexWaiterCount
	c := testutil.RequireResult(New(Config{Endpoints: []string{"unix:" + t.TempDir() + "/socket"}}))(t)
	defer c.Close()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range goroutineCount {
		goroutines.Go(func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
		})
	}
	buffer := make([]byte, 4<<20)
	var semaphoreWaiterCount int
	testutil.WaitUntil(t, "all goroutines wait", func() bool {
		stacks := buffer[:runtime.Stack(buffer, true)]
		semaphoreWaiterCount = bytes.Count(stacks, []byte("[sync.Mutex.Lock"))
		return semaphoreWaiterCount+bytes.Count(stacks, []byte("[chan send")) >= goroutineCount
	})
	if semaphoreWaiterCount >= goroutineCount/2 {
		t.Fatalf("%d goroutines wait for a sync.Mutex, expected about %d", semaphoreWaiterCount, maxMutexWaiterCount)
	}
}
