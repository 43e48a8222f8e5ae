package eventloop

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
)

const quotaPollInterval = time.Second

// monitorQuota keeps cores.GetQuota current until ctx ends. GOMAXPROCS cannot replace it:
// the runtime rounds a quota up to at least two cores, and stops its updates once a program has set the value.
func monitorQuota(ctx context.Context) {
	// Without /proc, the lists are empty.
	self, _ := procfs.Self()
	mounts, _ := self.MountInfo()
	for isRunning := true; isRunning; isRunning = clock.SleepUnlessDone(ctx, clock.GetTimeUntilTick(quotaPollInterval)) {
		if cgroups, err := self.Cgroups(); err == nil {
			cores.SetQuota(readQuota(cgroups, mounts))
		}
	}
}

// readQuota returns the lowest quota of cgroups and their ancestors, or 0 if they have none.
func readQuota(cgroups []procfs.Cgroup, mounts []*procfs.MountInfo) (lowestQuota float64) {
	for _, mount := range mounts {
		_, hasController := mount.SuperOptions["cpu"]
		for _, cgroup := range cgroups {
			var fileNames []string
			switch {
			case mount.FSType == "cgroup2" && cgroup.HierarchyID == 0:
				fileNames = []string{"cpu.max"}
			case mount.FSType == "cgroup" && hasController && slices.Contains(cgroup.Controllers, "cpu"):
				fileNames = []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
			default:
				continue
			}
			path, err := filepath.Rel(mount.Root, cgroup.Path)
			for ; err == nil && filepath.IsLocal(path); path = filepath.Join(path, "..") {
				if quota := readQuotaFiles(filepath.Join(mount.MountPoint, path), fileNames); quota != 0 && (lowestQuota == 0 || quota < lowestQuota) {
					lowestQuota = quota
				}
			}
		}
	}
	return lowestQuota
}

// readQuotaFiles divides the two numbers in fileNames. Without a quota the files are missing, or start with "max" or -1.
func readQuotaFiles(directory string, fileNames []string) float64 {
	var text []byte
	for _, fileName := range fileNames {
		content, _ := os.ReadFile(filepath.Join(directory, fileName))
		text = fmt.Appendf(text, "%s ", content)
	}
	var quotaMicroseconds, periodMicroseconds int64
	if _, err := fmt.Sscan(string(text), &quotaMicroseconds, &periodMicroseconds); err != nil || quotaMicroseconds <= 0 || periodMicroseconds <= 0 {
		return 0
	}
	return float64(quotaMicroseconds) / float64(periodMicroseconds)
}
