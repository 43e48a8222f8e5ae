package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"
	_ "unsafe" // It enables go:linkname.

	"quorate/internal/platform/clock"

	"golang.org/x/sys/unix"
)

// yieldInterval is below the 10 ms after which the Go runtime preempts a goroutine.
const yieldInterval = 7 * time.Millisecond

// Loop is a goroutine that blocks in the kernel instead of the Go scheduler. The zero value is not bound to any core.
type Loop struct {
	// cores is nil if the loop is not bound. Otherwise the goroutine is locked to the thread threadID.
	cores     []int
	threads   *Threads
	threadID  int
	placement Placement
	isPoller  bool
	// ownsThread is cleared if another loop takes that thread while this one is in the scheduler.
	ownsThread    atomic.Bool
	nextYieldTime time.Duration
	// lockCPUTime is the CPU time of the thread when the loop locked it.
	lockCPUTime time.Duration
	// cpuTime is the loop's total on its own threads, up to the latest yield.
	cpuTime time.Duration
	// A loop that parks has no thread of its own.
	isParking   bool
	epollWaiter *epollWaiter
	lastRunTime time.Duration
}

func (l *Loop) lockThread() {
	runtime.LockOSThread()
	l.lockCPUTime = clock.ReadThreadCPUTime()
	if threadID := unix.Gettid(); threadID != l.threadID || !l.ownsThread.Load() {
		l.threads.assignThread(l, threadID)
	}
}

// YieldIfDue passes through the Go scheduler often enough that the runtime never preempts the loop.
// The loop calls it in every iteration. A preemption takes a signal and several thread wake-ups,
// during which the loop stands still; here the loop usually continues on its thread at once.
func (l *Loop) YieldIfDue(now time.Duration) {
	if now < l.nextYieldTime {
		return
	}
	l.nextYieldTime = now + yieldInterval
	if isParking := l.threads.shouldPark(now); isParking != l.isParking {
		l.setParking(isParking)
	}
	if l.isParking {
		return
	}
	if l.cores != nil {
		cpuTime := clock.ReadThreadCPUTime() - l.lockCPUTime
		l.threads.recordUsage(now, cpuTime)
		if l.cpuTime += cpuTime; l.isPoller {
			l.threads.pollerCPUTime.Add(int64(cpuTime))
		} else {
			l.threads.serviceCPUTime.Add(int64(cpuTime))
		}
		// A locked goroutine would be handed back by a second thread.
		runtime.UnlockOSThread()
		defer l.lockThread()
	}
	yieldLocally()
}

// yieldLocally is runtime.Gosched without its wake-up of an idle processor, whose thread may then steal the loop.
// The runtime keeps this function for packages that link to it (go.dev/issue/67401).
//
//go:linkname yieldLocally runtime.goyield
func yieldLocally()

// YieldCore lets a thread that waits for the calling one's core run first. A loop that has preempted another would
// otherwise keep the core until its work ends or the kernel's next tick (journal/replica-cpu.md).
func YieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
