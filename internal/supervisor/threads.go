package supervisor

import (
	"runtime"
	"sync"
)

// A process has one thread per core, and one for each blocking system call.
const maxCoreCount, reservedThreadCount = 2, 12

// reserveThreads starts the threads that this process can need. The command shares its limit on tasks and may reach it,
// and the Go runtime aborts if it cannot start a thread. It never ends an idle one.
var reserveThreads = sync.OnceFunc(func() {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxCoreCount))
	var starts, goroutines sync.WaitGroup
	starts.Add(reservedThreadCount)
	for range reservedThreadCount {
		goroutines.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			starts.Done()
			starts.Wait()
		})
	}
	goroutines.Wait()
})
