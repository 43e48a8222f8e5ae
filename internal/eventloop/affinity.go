package eventloop

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// pinnedCores is nil unless EnablePinning was called.
var pinnedCores atomic.Pointer[[]int]

// EnablePinning makes PinToCore effective, on the cores of the calling thread's affinity mask.
func EnablePinning() error {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	pinnedCores.Store(&cores)
	return nil
}

// PinToCore binds the calling goroutine to one of the cores, if pinning is enabled.
// The index wraps around, and a negative one counts from the last core.
func PinToCore(index int) {
	cores := pinnedCores.Load()
	if cores == nil {
		return
	}
	runtime.LockOSThread()
	var set unix.CPUSet
	count := len(*cores)
	set.Set((*cores)[(index%count+count)%count])
	// It fails only if the core was taken from the process meanwhile, and the thread then stays unpinned.
	_ = unix.SchedSetaffinity(0, &set)
}
