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
	PlanCores(runtime.NumCPU(), runtime.NumCPU()-1)
	defer plan.Store(nil)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const loopCount, turnCount = 4, 200
	p := plan.Load()
	var loops sync.WaitGroup
	for index := range loopCount {
		loops.Go(func() {
			var loop Loop
			loop.BindPoller(index % p.pollerCount)
			var expected, actual unix.CPUSet
			expected.Set(p.cores[index%p.pollerCount])
			for turn := range turnCount {
				if turn%50 == 0 {
					go runtime.GC()
				}
				loop.RenewTurn(time.Duration(turn) * turnDuration)
				if err := unix.SchedGetaffinity(0, &actual); err != nil || actual != expected {
					t.Errorf("loop %d, turn %d: affinity is %x (error %v), expected %x", index, turn, actual[0], err, expected[0])
					return
				}
			}
		})
	}
	loops.Wait()
	if len(p.owners) > loopCount {
		t.Errorf("%d threads are bound, expected at most %d", len(p.owners), loopCount)
	}
}
