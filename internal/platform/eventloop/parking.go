package eventloop

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
)

// While the process uses little CPU, because it is idle or has a small quota, the loops are ordinary goroutines that park in
// the Go scheduler. The runtime takes the processor from a loop that has been in the kernel or throttled for 10 ms,
// and its monitor thread then wakes about 60 times, which costs more than the loops' work (journal/idle-cost.md).
const (
	// maxParkingUsage is in cores.
	maxParkingUsage = 0.3
	// Parking ends when the CPU time above maxParkingUsage reaches maxExcessCPUTime, and starts when it has returned to zero.
	maxExcessCPUTime = 30 * time.Millisecond
	// minPauseDuration exceeds any unit of a poller's work.
	minPauseDuration = 10 * time.Millisecond
	// serviceLeadTime covers a consensus step, a WAL sync and apply.
	serviceLeadTime = 3 * time.Millisecond
	// spareProcessorCount is for a large read, JSON transcoding and a password hash, which each have a slot under any quota.
	// While all processors compute, the runtime polls the network and preempts only every 10 ms.
	spareProcessorCount = 3
)

// parkingPolicy decides whether the loops park.
type parkingPolicy struct {
	sampleTime, processCPUTime, excessCPUTime time.Duration
	isParking                                 bool
}

func (p *parkingPolicy) recordUsage(now, processCPUTime time.Duration) {
	excess := p.excessCPUTime + processCPUTime - p.processCPUTime - time.Duration(maxParkingUsage*float64(now-p.sampleTime))
	p.sampleTime, p.processCPUTime, p.excessCPUTime = now, processCPUTime, min(max(excess, 0), maxExcessCPUTime)
	p.isParking = excess <= 0 || (p.isParking && excess < maxExcessCPUTime)
}

func (t *Threads) shouldPark(now time.Duration) bool {
	if t == nil {
		return false
	}
	if t.mutex.TryLock() {
		defer t.mutex.Unlock()
		if now-t.parking.sampleTime >= yieldInterval {
			t.parking.recordUsage(now, clock.ReadProcessCPUTime())
			t.applyQuotaLocked(cores.GetQuota())
			t.isParking.Store(t.parking.isParking)
			t.placeThreadsLocked()
		}
	}
	return t.isParking.Load()
}

// applyQuotaLocked makes the loops park and lowers GOMAXPROCS to quota plus spareProcessorCount, if quota is at most half of coreCount.
// More threads would use a period's quota at its start and overdraw it on each core, which stops consensus for many periods (journal/cpu-quota.md).
func (t *Threads) applyQuotaLocked(quota float64) {
	processorCount, sharesProcessors := t.maxProcessorCount, quota != 0 && 2*quota <= float64(t.coreCount)
	if sharesProcessors {
		processorCount, t.parking.isParking = min(int(math.Ceil(quota))+spareProcessorCount, t.maxProcessorCount), true
	}
	if t.sharesProcessors.Store(sharesProcessors); processorCount != t.processorCount {
		t.processorCount = processorCount
		runtime.GOMAXPROCS(processorCount)
	}
}

// setParking releases the loop's thread, or takes one again.
func (l *Loop) setParking(isParking bool) {
	l.Close()
	switch l.isParking = isParking; {
	case l.cores == nil:
	case isParking:
		l.threads.mutex.Lock()
		l.threads.releaseThreadLocked(l)
		l.threads.mutex.Unlock()
		runtime.UnlockOSThread()
	default:
		l.lockThread()
	}
}

// YieldAfterPause lets the service loops run first when a throttled process resumes. A poller calls it between units of work.
// The sleep costs no throughput, because the quota lasts for the whole period.
func (l *Loop) YieldAfterPause() {
	if !l.isParking || !l.threads.hasServiceLoops {
		return
	}
	previousTime := l.lastRunTime
	l.lastRunTime = clock.ReadMonotonic()
	if l.lastRunTime-previousTime >= minPauseDuration {
		time.Sleep(serviceLeadTime)
		l.lastRunTime = clock.ReadMonotonic()
	}
}

// WaitForSignal blocks until signal has a notification, and consumes it. It may return early. The zero Loop always parks here.
func (l *Loop) WaitForSignal(signal *Signal) {
	if l.isParking || l.threads == nil {
		signal.waitInScheduler()
	} else {
		signal.waitInKernel()
	}
}

// WaitForEvents is epoll.Wait. A loop must always pass the same epoll, and call Close before epoll is closed.
func (l *Loop) WaitForEvents(epoll Epoll, buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	if !l.isParking || timeout <= 0 {
		return epoll.Wait(buffer, timeout)
	}
	if l.epollWaiter == nil {
		var err error
		if l.epollWaiter, err = newEpollWaiter(epoll); err != nil {
			// The process is out of descriptors.
			return epoll.Wait(buffer, timeout)
		}
	}
	events := l.epollWaiter.waitForEvents(buffer, timeout)
	if l.epollWaiter.pollCount > 1 {
		l.lastRunTime = clock.ReadMonotonic()
	}
	return events
}

// Close releases the descriptors of WaitForEvents.
func (l *Loop) Close() {
	if l.epollWaiter != nil {
		l.epollWaiter.closeDescriptors()
		l.epollWaiter = nil
	}
}

// epollWaiter waits for an Epoll in the runtime's network poller. It exists only while its loop parks, because each event wakes that poller.
type epollWaiter struct {
	file    *os.File
	rawConn syscall.RawConn
	// A runtime timer would wake two more threads, and be up to a millisecond late.
	timerDescriptor int
	armedTime       time.Duration
	events          []unix.EpollEvent
	// pollCount is above 1 if the latest wait blocked.
	pollCount  int
	pollEvents func(uintptr) (isDone bool)
}

func newEpollWaiter(epoll Epoll) (*epollWaiter, error) {
	w := &epollWaiter{}
	descriptor, duplicateErr := unix.FcntlInt(uintptr(epoll.Descriptor), unix.F_DUPFD_CLOEXEC, 0)
	timerDescriptor, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(duplicateErr, timerErr, unix.SetNonblock(descriptor, true), epoll.Control(unix.EPOLL_CTL_ADD, timerDescriptor, unix.EPOLLIN|unix.EPOLLET, InterruptToken))
	w.file, w.timerDescriptor = os.NewFile(uintptr(descriptor), "epoll"), timerDescriptor
	if err != nil {
		w.closeDescriptors()
		return nil, err
	}
	w.rawConn, _ = w.file.SyscallConn() // It fails only for a nil file.
	w.pollEvents = func(uintptr) bool {
		w.events = epoll.Wait(w.events[:cap(w.events)], 0)
		w.pollCount++
		return len(w.events) > 0
	}
	return w, nil
}

// RunInScheduler calls runIteration, which must poll e, after each event and by the wakeTime that it has returned.
// The goroutine parks after every call, even if e has further events.
func (e Epoll) RunInScheduler(runIteration func() (wakeTime time.Duration, isDone bool)) {
	w, err := newEpollWaiter(e)
	for ; err != nil; w, err = newEpollWaiter(e) {
		// The process is out of descriptors.
		if _, isDone := runIteration(); isDone {
			return
		}
		time.Sleep(time.Millisecond)
	}
	defer w.closeDescriptors()
	var previousWakeTime time.Duration
	err = w.rawConn.Read(func(uintptr) bool {
		wakeTime, isDone := runIteration()
		if wakeTime > previousWakeTime {
			// Postponing the timer costs less than a needless wake-up.
			w.armedTime = 0
		}
		previousWakeTime = wakeTime
		w.armTimer(wakeTime)
		return isDone
	})
	if err != nil {
		panic(fmt.Sprintf("wait for epoll descriptor: %v", err))
	}
}

// armTimer ensures an event by wakeTime.
func (w *epollWaiter) armTimer(wakeTime time.Duration) {
	if now := clock.ReadMonotonic(); w.armedTime <= now || w.armedTime > wakeTime {
		// A value of zero would disarm it.
		timeout := min(max(wakeTime-now, 1), time.Hour)
		w.armedTime = now + timeout
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.timerDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // The arguments are valid.
	}
}

func (w *epollWaiter) waitForEvents(buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	w.armTimer(clock.ReadMonotonic() + min(timeout, time.Hour))
	w.events, w.pollCount = buffer[:0:len(buffer)], 0
	if err := w.rawConn.Read(w.pollEvents); err != nil {
		panic(fmt.Sprintf("wait for epoll descriptor: %v", err))
	}
	return w.events
}

func (w *epollWaiter) closeDescriptors() {
	_ = w.file.Close()
	_ = unix.Close(w.timerDescriptor)
}
