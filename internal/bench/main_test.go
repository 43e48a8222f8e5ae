package bench

import (
	"runtime"
	"testing"
)

// TestMain leaves processors to ordinary goroutines. GOMAXPROCS tests run at once, each with two pacers, and a
// processor that runs a pacer serves the scheduler's global queue only about twice a second.
func TestMain(m *testing.M) {
	const processorsPerTest = 4
	runtime.GOMAXPROCS(processorsPerTest * runtime.GOMAXPROCS(0))
	m.Run()
}
