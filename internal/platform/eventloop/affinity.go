package eventloop

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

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

// corePlan divides the process's cores: the first pollerCount go to the pollers, the others to the service loops.
type corePlan struct {
	cores       []int
	pollerCount int
	// nice is the value of the threads without a loop.
	nice int32

	mutex sync.Mutex
	// owners maps the ID of each bound thread to its loop.
	owners map[int]*Loop
}

// plan is nil unless PlanCores has made one.
var plan atomic.Pointer[corePlan]

// PlanCores reserves one core for each poller and the others for the service loops, if the process
// may use exactly coreCount cores. Left alone, the kernel often queues one loop behind another while
// a core idles. The division starts at a random core, so that replicas that share cores spread out.
func PlanCores(coreCount, pollerCount int) {
	var set unix.CPUSet
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || unix.SchedGetaffinity(0, &set) != nil || set.Count() != coreCount || pollerCount >= coreCount {
		return
	}
	var cores []int
	for core := 0; len(cores) < coreCount; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	start := rand.IntN(coreCount)
	plan.Store(&corePlan{cores: slices.Concat(cores[start:], cores[:start]), pollerCount: pollerCount, nice: attributes.Nice, owners: map[int]*Loop{}})
}

// assignThread binds the thread threadID to the cores of loop, and releases the thread that loop has left, if any.
func (p *corePlan) assignThread(loop *Loop, threadID int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.owners[threadID]; previous != nil {
		previous.ownsThread.Store(false)
	}
	if loop.ownsThread.Swap(true) {
		delete(p.owners, loop.threadID)
		configureThread(loop.threadID, p.cores, otherTimeSlice, p.nice)
	}
	p.owners[threadID], loop.threadID = loop, threadID
	configureThread(threadID, loop.cores, loop.timeSlice, p.nice-niceDecrement)
}

// ConfigureOtherThreads applies the plan, if there is one, to the threads without a loop until ctx ends.
// It polls, because the runtime does not report a new thread.
func ConfigureOtherThreads(ctx context.Context) {
	isConfigured := map[int]bool{}
	for p := plan.Load(); p != nil; {
		tasks, _ := os.ReadDir("/proc/self/task")
		for _, task := range tasks {
			if threadID, err := strconv.Atoi(task.Name()); err == nil && !isConfigured[threadID] {
				isConfigured[threadID] = true
				p.configureOtherThread(threadID)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
}

func (p *corePlan) configureOtherThread(threadID int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.owners[threadID] == nil {
		configureThread(threadID, p.cores, otherTimeSlice, p.nice)
	}
}

// configureThread ignores failures: the thread then runs wherever the kernel puts it. A slice of 0 is the default.
func configureThread(threadID int, cores []int, slice time.Duration, nice int32) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(threadID, &set)
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
		attributes.Runtime = uint64(slice)
		// Threads that this one creates start with the defaults.
		attributes.Flags |= unix.SCHED_FLAG_RESET_ON_FORK
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, int(nice))
}
