package eventloop

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// With one processor for several loops and a collector, the loops change threads often.
func TestLoopKeepsItsCoreAcrossThreads(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("a plan needs two cores")
	}
	threads := NewThreads(t.Context(), ThreadOptions{CoreCount: runtime.NumCPU(), PollerCount: runtime.NumCPU() - 1, IsPinned: true})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// The simulated time below would make the process appear idle.
	threads.parking.sampleTime = time.Hour
	const loopCount, quantumCount = 4, 200
	var loops sync.WaitGroup
	for index := range loopCount {
		loops.Go(func() {
			loop := threads.BindPoller(index % threads.pollerCount)
			var expected, actual unix.CPUSet
			expected.Set(threads.cores[index%threads.pollerCount])
			for quantum := range quantumCount {
				if quantum%50 == 0 {
					go runtime.GC()
				}
				loop.YieldIfDue(time.Duration(quantum) * yieldInterval)
				if err := unix.SchedGetaffinity(0, &actual); err != nil || actual != expected {
					t.Errorf("loop %d, quantum %d: affinity is %x (error %v), expected %x", index, quantum, actual[0], err, expected[0])
					return
				}
			}
		})
	}
	loops.Wait()
	if len(threads.owners) > loopCount {
		t.Errorf("%d threads are bound, expected at most %d", len(threads.owners), loopCount)
	}
}
