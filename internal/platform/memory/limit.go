package memory

import "github.com/KimMachineGun/automemlimit/memlimit"

// ReadLimitBytes returns the machine's memory, or the limit of the process's cgroup if it has a lower one.
func ReadLimitBytes() int64 {
	limitBytes, _ := memlimit.FromSystem() // sysinfo(2) fails only for an invalid pointer.
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		limitBytes = min(limitBytes, cgroupBytes)
	}
	return int64(limitBytes)
}
