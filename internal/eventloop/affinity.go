package eventloop

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is short so that a waking loop preempts other threads at once. Linux before 6.12 ignores it.
const timeSlice = 100 * time.Microsecond

// corePlan divides the process's cores.
type corePlan struct {
	pollerCores, serviceCores []int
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
	cores = slices.Concat(cores[start:], cores[:start])
	plan.Store(&corePlan{pollerCores: cores[:pollerCount], serviceCores: cores[pollerCount:]})
}

// BindPoller binds the calling goroutine to the core of the poller with the given index, if there is a plan.
func BindPoller(index int) {
	if p := plan.Load(); p != nil {
		bindToCores(p.pollerCores[index : index+1])
	}
}

// BindService binds the calling goroutine to the service cores, if there is a plan.
func BindService() {
	if p := plan.Load(); p != nil {
		bindToCores(p.serviceCores)
	}
}

// bindToCores ignores failures: the thread then runs wherever the kernel puts it.
func bindToCores(cores []int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(0, &set)
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Runtime = uint64(timeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
