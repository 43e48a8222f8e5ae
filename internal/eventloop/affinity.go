package eventloop

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is short so that a waking loop preempts other threads at once. Linux before 6.12 ignores it.
const timeSlice = 100 * time.Microsecond

// corePlan divides the process's cores: the first pollerCount go to the pollers, the others to the service loops.
type corePlan struct {
	cores       []int
	pollerCount int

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
	if unix.SchedGetaffinity(0, &set) != nil || set.Count() != coreCount || pollerCount >= coreCount {
		return
	}
	var cores []int
	for core := 0; len(cores) < coreCount; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	start := rand.IntN(coreCount)
	plan.Store(&corePlan{cores: slices.Concat(cores[start:], cores[:start]), pollerCount: pollerCount, owners: map[int]*Loop{}})
}

// assignThread binds the thread threadID to the cores of loop, and releases the thread that loop has left, if any.
func (p *corePlan) assignThread(loop *Loop, threadID int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.owners[loop.threadID] == loop {
		if loop.threadID == threadID {
			return
		}
		delete(p.owners, loop.threadID)
		configureThread(loop.threadID, p.cores, 0)
	}
	p.owners[threadID], loop.threadID = loop, threadID
	configureThread(threadID, loop.cores, timeSlice)
}

// configureThread ignores failures: the thread then runs wherever the kernel puts it. A slice of 0 is the default.
func configureThread(threadID int, cores []int, slice time.Duration) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(threadID, &set)
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
}
