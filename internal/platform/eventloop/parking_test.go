package eventloop

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
)

func TestLoopsParkWhileIdleOrUnderSmallQuota(t *testing.T) {
	var policy parkingPolicy
	var now, cpuTime time.Duration
	for index, step := range []struct {
		usage     float64
		duration  time.Duration
		isParking bool
	}{
		{0.05, time.Second, true},
		// A quota of 25% is used at the start of each period.
		{2, 12 * time.Millisecond, true},
		{0, 88 * time.Millisecond, true},
		{2, 12 * time.Millisecond, true},
		{2, 12 * time.Millisecond, false},
		{2, time.Minute, false},
		{0, 50 * time.Millisecond, false},
		{0, 60 * time.Millisecond, true},
	} {
		now, cpuTime = now+step.duration, cpuTime+time.Duration(step.usage*float64(step.duration))
		if policy.recordUsage(now, cpuTime); policy.isParking != step.isParking {
			t.Fatalf("step %d: isParking is %t, expected %+v", index, policy.isParking, step)
		}
	}
}

func TestWaitsEndAcrossChangesOfParking(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	loop := NewThreads(t.Context(), ThreadOptions{CoreCount: runtime.NumCPU(), PollerCount: 1, IsPinned: true}).BindPoller(0)
	epoll := testutil.RequireResult(NewEpoll())(t)
	defer epoll.Close()
	defer loop.Close()
	var signal Signal
	events := make([]unix.EpollEvent, 4)
	for index := range 101 {
		loop.setParking(index%2 == 0)
		if isBound := loop.cores != nil && !loop.isParking; loop.ownsThread.Load() != isBound {
			t.Fatalf("round %d: ownsThread is %t, expected %t", index, !isBound, isBound)
		}
		go signal.Notify()
		loop.WaitForSignal(&signal)
		interrupted := make(chan struct{})
		go func() {
			epoll.Interrupt()
			close(interrupted)
		}()
		loop.WaitForEvents(epoll, events, time.Hour)
		<-interrupted
		for range 3 {
			loop.WaitForEvents(epoll, events, 100*time.Microsecond)
		}
	}
}

func TestPausedPollerYieldsToServiceLoops(t *testing.T) {
	startTime := clock.ReadMonotonic()
	loop := Loop{threads: &Threads{hasServiceLoops: true}, isParking: true, lastRunTime: startTime - minPauseDuration}
	loop.YieldAfterPause()
	if elapsed := clock.ReadMonotonic() - startTime; elapsed < serviceLeadTime {
		t.Errorf("YieldAfterPause took %v, expected at least %v", elapsed, serviceLeadTime)
	}
}

func TestAllThreadsShareCoreOnlyWhileLoopsPark(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("pinning needs two cores")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	threads := NewThreads(t.Context(), ThreadOptions{CoreCount: runtime.NumCPU(), PollerCount: 1, IsPinned: true})
	threads.mutex.Lock()
	defer threads.mutex.Unlock()
	for _, expectedCount := range []int{1, runtime.NumCPU()} {
		threads.spareCore.Store(int64(threads.cores[0]))
		threads.parking.isParking = expectedCount == 1
		threads.placeThreadsLocked()
		var set unix.CPUSet
		if err := unix.SchedGetaffinity(0, &set); err != nil || set.Count() != expectedCount {
			t.Errorf("a thread without a loop has %d cores (error %v), expected %d", set.Count(), err, expectedCount)
		}
	}
}
