package eventloop

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// shortTimeSlice lets a waking loop preempt other threads at once. Linux before 6.12 ignores it.
	shortTimeSlice = 100 * time.Microsecond
	// otherTimeSlice is for the threads without a loop. The collector stops each loop several times per cycle, and one
	// of those threads must then restart it. With the default, that thread waits milliseconds behind the marking ones.
	otherTimeSlice = 150 * time.Microsecond
	// niceDecrement gives a loop nine times the weight of the process's other threads, so that the garbage
	// collector and snapshots run in the loops' idle time. It needs CAP_SYS_NICE or RLIMIT_NICE.
	niceDecrement = 10
)

// ThreadOptions describes the loops of a process.
type ThreadOptions struct {
	// CoreCount is the number of cores that the process may use.
	CoreCount   int
	PollerCount int
	// ServiceLoopCount is the number of other loops.
	ServiceLoopCount int
	// IsPinned reserves one core for each poller and the others for the service loops, if the affinity mask
	// has exactly CoreCount cores. Left alone, the kernel often queues one loop behind another while a core idles.
	IsPinned bool
	// OwnsCores means that no other process uses them. No poller then gets the core that completes disk requests.
	OwnsCores bool
}

// Threads assigns processors and cores to the loops of a process. A nil *Threads assigns nothing and has one poller.
type Threads struct {
	pollerCount     int
	hasServiceLoops bool
	coreCount       int
	// maxProcessorCount is GOMAXPROCS unless sharesProcessors.
	maxProcessorCount int
	// cores is nil unless the loops are pinned. The first pollerCount go to the pollers.
	cores []int
	// monitorThreadID is a thread that is never bound to fewer than all cores, so its affinity
	// differs from initialAffinity only after a change by taskset or a cpuset.
	monitorThreadID int
	initialAffinity unix.CPUSet
	// nice is the value of the threads without a loop.
	nice int32
	// spareCore has enough idle time to become sharedCore, or is noCore.
	spareCore         atomic.Int64
	unrecordedCPUTime atomic.Int64
	pollerCPUTime     atomic.Int64
	serviceCPUTime    atomic.Int64
	// openLoopTime and closedLoopTime are those of recent calls of RecordLoadKind.
	openLoopTime, closedLoopTime atomic.Int64
	isParking                    atomic.Bool
	// sharesProcessors means that a CPU quota has lowered processorCount, so no loop may wait while it holds a processor.
	sharesProcessors atomic.Bool
	stopMonitors     context.CancelFunc
	monitors         sync.WaitGroup

	mutex          sync.Mutex
	processorCount int
	// owners maps the ID of each bound thread to its loop.
	owners  map[int]*Loop
	packing packingPolicy
	parking parkingPolicy
	// sharedCore is the core of all loops, or noCore.
	sharedCore int
	// shareCount counts the calls of SharePollerCores that are in effect.
	shareCount int
	// isConfined means that the threads without a loop are on sharedCore too.
	isConfined bool
	// hasExclusivePollerCores is the argument of SetPollerCoresExclusive.
	hasExclusivePollerCores bool
}

// NewThreads sets GOMAXPROCS so that each loop has a processor besides those of the other goroutines.
// From then on GOMAXPROCS is not the number of cores. It configures new threads and follows the CPU quota until ctx ends.
func NewThreads(ctx context.Context, options ThreadOptions) *Threads {
	const minSharedProcessorCount = 3
	processorCount := options.PollerCount + options.ServiceLoopCount + max(options.CoreCount, minSharedProcessorCount)
	runtime.GOMAXPROCS(processorCount)
	t := &Threads{
		pollerCount: options.PollerCount, hasServiceLoops: options.ServiceLoopCount > 0, owners: map[int]*Loop{},
		coreCount: options.CoreCount, maxProcessorCount: processorCount, processorCount: processorCount,
	}
	ctx, t.stopMonitors = context.WithCancel(ctx)
	t.monitors.Go(func() { monitorQuota(ctx) })
	var set unix.CPUSet
	attributes, err := unix.SchedGetAttr(0, 0)
	if !options.IsPinned || err != nil || unix.SchedGetaffinity(0, &set) != nil || set.Count() != options.CoreCount || options.PollerCount >= options.CoreCount {
		return t
	}
	var cores []int
	for core := 0; len(cores) < options.CoreCount; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	// The division starts at a random core, so that replicas that share cores spread out.
	start := rand.IntN(len(cores))
	if options.OwnsCores {
		start = FindDiskInterruptIndex(cores) + 1
	}
	t.cores, t.nice = slices.Concat(cores[start:], cores[:start]), attributes.Nice
	t.sharedCore, t.initialAffinity = noCore, set
	t.spareCore.Store(noCore)
	started := make(chan struct{})
	t.monitors.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		t.monitorThreadID = unix.Gettid()
		_ = unix.SchedSetaffinity(0, &set)
		close(started)
		t.monitorThreads(ctx)
	})
	<-started
	return t
}

// Close returns when every thread may use all cores again, as a later NewThreads requires.
// The loops must have ended before it, and before the ctx of NewThreads.
func (t *Threads) Close() {
	t.stopMonitors()
	t.monitors.Wait()
	if t.cores != nil {
		t.releaseThreads()
	}
}

// releaseThreads repeats its pass, because a thread that starts meanwhile inherits the affinity of its creator.
func (t *Threads) releaseThreads() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isReleased := map[int]bool{}
	for previousCount := -1; len(isReleased) > previousCount; {
		previousCount = len(isReleased)
		for threadID := range t.iterateThreadIDs {
			isReleased[threadID] = true
			t.configureThread(threadID, t.cores, otherTimeSlice, t.nice)
		}
	}
}

// FindDiskInterruptIndex returns the index of the core that has completed the most disk requests, or 0 if that is unknown.
// A disk with one queue interrupts a single core, of which several replicas' WAL syncs can take half.
func FindDiskInterruptIndex(cores []int) (busiestIndex int) {
	fileSystem, _ := procfs.NewDefaultFS()
	counts, _ := fileSystem.Softirqs()
	for index, core := range cores {
		if core < len(counts.Block) && counts.Block[core] > counts.Block[cores[busiestIndex]] {
			busiestIndex = index
		}
	}
	return busiestIndex
}

// GetPollerCount returns the number of pollers to start.
func (t *Threads) GetPollerCount() int {
	if t == nil {
		return 1
	}
	return t.pollerCount
}

// BindPoller returns the Loop of the calling goroutine, on the core of the poller with the given index.
func (t *Threads) BindPoller(index int) *Loop {
	if t == nil || t.cores == nil {
		return &Loop{threads: t}
	}
	return t.bindLoop(t.cores[index:index+1], true)
}

// CPUTimes are running totals. They are 0 without pinning.
type CPUTimes struct {
	// Poller is the time of the average poller, and Service that of all other loops.
	Poller, Service time.Duration
	// Displaced is the part of the service loops' time that a poller's core gets while one loop is OnExclusiveCore.
	Displaced time.Duration
}

// GetCPUTimes returns the totals for l as the loop that may be OnExclusiveCore. Only its goroutine may call it.
func (l *Loop) GetCPUTimes() (times CPUTimes) {
	t := l.threads
	if l.cores == nil {
		return times
	}
	times.Poller, times.Service = time.Duration(t.pollerCPUTime.Load())/time.Duration(t.pollerCount), time.Duration(t.serviceCPUTime.Load())
	if len(t.cores) == t.pollerCount+1 {
		times.Displaced = (times.Service - l.cpuTime) / time.Duration(t.pollerCount)
	}
	return times
}

// BindService returns the Loop of the calling goroutine, on the service cores.
func (t *Threads) BindService() *Loop {
	if t == nil || t.cores == nil {
		return &Loop{threads: t}
	}
	return t.bindLoop(t.cores[t.pollerCount:], false)
}

// SetPollerCoresExclusive keeps the threads without a loop off the cores of pinned pollers, or ends that restriction.
// It suits pollers that never sleep: a thread that the kernel queues behind one waits for milliseconds.
func (t *Threads) SetPollerCoresExclusive(isExclusive bool) {
	if t == nil || t.cores == nil {
		return
	}
	t.mutex.Lock()
	t.hasExclusivePollerCores = isExclusive
	t.mutex.Unlock()
	for threadID := range t.iterateThreadIDs {
		t.reconfigureThread(threadID)
	}
}

// Placement selects the cores of a service loop.
type Placement uint8

const (
	// OnServiceCores is the initial placement.
	OnServiceCores Placement = iota
	// OnExclusiveCore is for the one loop that needs a whole core.
	OnExclusiveCore
	// OffExclusiveCore is for the other loops meanwhile. They use the pollers' cores if no service core remains.
	OffExclusiveCore
)

// SetPlacement moves a loop from BindService. Only its goroutine may call it.
func (l *Loop) SetPlacement(placement Placement) {
	if l.cores == nil || placement == l.placement {
		return
	}
	t := l.threads
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch last := len(t.cores) - 1; {
	case placement == OnServiceCores:
		l.cores = t.cores[t.pollerCount:]
	case placement == OnExclusiveCore:
		l.cores = t.cores[last:]
	case t.pollerCount < last:
		l.cores = t.cores[t.pollerCount:last]
	default:
		l.cores = t.cores[:last]
	}
	if l.placement = placement; !l.isParking {
		t.setAffinity(l.threadID, t.getCoresLocked(l))
	}
}

func (t *Threads) bindLoop(cores []int, isPoller bool) *Loop {
	loop := &Loop{threads: t, cores: cores, isPoller: isPoller}
	loop.lockThread()
	return loop
}

// assignThread binds the thread threadID to the cores of loop, and releases the thread that loop has left, if any.
func (t *Threads) assignThread(loop *Loop, threadID int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := t.owners[threadID]; previous != nil {
		previous.ownsThread.Store(false)
	}
	t.releaseThreadLocked(loop)
	loop.ownsThread.Store(true)
	t.owners[threadID], loop.threadID = loop, threadID
	t.configureThread(threadID, t.getCoresLocked(loop), shortTimeSlice, t.getNiceLocked(loop))
}

func (t *Threads) releaseThreadLocked(loop *Loop) {
	if loop.ownsThread.Swap(false) {
		delete(t.owners, loop.threadID)
		t.configureThread(loop.threadID, t.getCoresLocked(nil), otherTimeSlice, t.nice)
	}
}

// monitorThreads configures the threads without a loop, and selects spareCore, until ctx ends.
// It polls, because the runtime does not report a new thread.
func (t *Threads) monitorThreads(ctx context.Context) {
	const interval = time.Second
	var coreTimes procfs.Stat
	var isConfigured map[int]bool
	var appliedAffinity unix.CPUSet
	for {
		// A loop may have been bound while taskset was between two threads.
		if affinity := t.readProcessAffinity(); isConfigured == nil || affinity != appliedAffinity {
			isConfigured, appliedAffinity = map[int]bool{}, affinity
		}
		coreTimes = t.selectSpareCore(coreTimes, interval)
		for threadID := range t.iterateThreadIDs {
			if !isConfigured[threadID] {
				isConfigured[threadID] = true
				t.reconfigureThread(threadID)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// iterateThreadIDs omits monitorThreadID.
func (t *Threads) iterateThreadIDs(yield func(int) bool) {
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		if threadID, err := strconv.Atoi(task.Name()); err == nil && threadID != t.monitorThreadID && !yield(threadID) {
			return
		}
	}
}

func (t *Threads) reconfigureThread(threadID int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if loop := t.owners[threadID]; loop != nil {
		t.setAffinity(threadID, t.getCoresLocked(loop))
	} else {
		t.configureThread(threadID, t.getCoresLocked(nil), otherTimeSlice, t.nice)
	}
}

// configureThread ignores failures: the thread then runs wherever the kernel puts it. A slice of 0 is the default.
func (t *Threads) configureThread(threadID int, cores []int, slice time.Duration, nice int32) {
	t.setAffinity(threadID, cores)
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
		attributes.Runtime = uint64(slice)
		// Threads that this one creates start with the defaults.
		attributes.Flags |= unix.SCHED_FLAG_RESET_ON_FORK
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, int(nice))
}

// setAffinity binds the thread to cores only while the process has its initial affinity. Otherwise it applies the process's.
func (t *Threads) setAffinity(threadID int, cores []int) {
	set := t.readProcessAffinity()
	if set == t.initialAffinity {
		set.Zero()
		for _, core := range cores {
			set.Set(core)
		}
	}
	_ = unix.SchedSetaffinity(threadID, &set)
}

// readProcessAffinity returns an empty set after an error, which the kernel refuses to apply.
func (t *Threads) readProcessAffinity() (set unix.CPUSet) {
	_ = unix.SchedGetaffinity(t.monitorThreadID, &set)
	return set
}
