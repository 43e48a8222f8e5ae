// Package cores reports how much work a process can do in parallel.
package cores

import "runtime"

// initialCount is read before main runs, and so before eventloop.NewThreads adds processors for the loops.
var initialCount = runtime.GOMAXPROCS(0)

// GetCount returns the number of cores that the process may use. GOMAXPROCS can be higher.
func GetCount() int { return min(initialCount, runtime.GOMAXPROCS(0)) }
