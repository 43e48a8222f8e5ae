// Package cores reports how much work a process can do in parallel.
package cores

import "runtime"

// GetCount returns the number of goroutines that can run at once. GOMAXPROCS alone overstates it,
// because eventloop.NewThreads adds a processor for each loop.
func GetCount() int { return min(runtime.NumCPU(), runtime.GOMAXPROCS(0)) }
