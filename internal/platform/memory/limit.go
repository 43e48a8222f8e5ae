package memory

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// ReadLimitBytes returns the lowest of the machine's memory, and the memory.max and memory.high of the process's cgroup and its ancestors.
func ReadLimitBytes() int64 {
	limitBytes, _ := memlimit.FromSystem() // sysinfo(2) fails only for an invalid pointer.
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		limitBytes = min(limitBytes, cgroupBytes)
	}
	// Without /proc, both lists are empty.
	self, _ := procfs.Self()
	cgroups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	for _, cgroup := range cgroups {
		for _, mount := range mounts {
			if cgroup.HierarchyID == 0 && mount.FSType == "cgroup2" {
				limitBytes = min(limitBytes, readThrottlingLimitBytes(mount, cgroup.Path))
			}
		}
	}
	return int64(limitBytes)
}

// readThrottlingLimitBytes returns the lowest memory.high from cgroupPath up to the root of mount. Above
// it the kernel stalls every allocation, which stops a process without swap as surely as memory.max does.
func readThrottlingLimitBytes(mount *procfs.MountInfo, cgroupPath string) uint64 {
	limitBytes := uint64(math.MaxUint64)
	path, err := filepath.Rel(mount.Root, cgroupPath)
	if err != nil || !filepath.IsLocal(path) {
		return limitBytes
	}
	for ; ; path = filepath.Dir(path) {
		// A cgroup without a limit has no such file, or the content "max".
		content, _ := os.ReadFile(filepath.Join(mount.MountPoint, path, "memory.high"))
		if highBytes, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
			limitBytes = min(limitBytes, highBytes)
		}
		if path == "." {
			return limitBytes
		}
	}
}
