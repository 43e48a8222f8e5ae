package eventloop

import (
	"os"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"

	"quorate/internal/testutil"
)

func TestReadQuotaReturnsLowestOfAncestors(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, fstest.MapFS{
		"v2/pod/cpu.max":             {Data: []byte("50000 100000\n")},
		"v2/pod/large/cpu.max":       {Data: []byte("200000 100000\n")},
		"v2/pod/small/cpu.max":       {Data: []byte("2000 20000\n")},
		"v2/unlimited/cpu.max":       {Data: []byte("max 100000\n")},
		"v1/cpu.cfs_quota_us":        {Data: []byte("-1\n")},
		"v1/cpu.cfs_period_us":       {Data: []byte("100000\n")},
		"v1/child/cpu.cfs_quota_us":  {Data: []byte("150000\n")},
		"v1/child/cpu.cfs_period_us": {Data: []byte("100000\n")},
	}))
	mounts := []*procfs.MountInfo{
		{FSType: "cgroup2", Root: "/", MountPoint: directory + "/v2"},
		{FSType: "cgroup", Root: "/container", MountPoint: directory + "/v1", SuperOptions: map[string]string{"cpu": ""}},
	}
	for _, test := range []struct {
		cgroup        procfs.Cgroup
		expectedQuota float64
	}{
		{procfs.Cgroup{Path: "/pod/large"}, 0.5},
		{procfs.Cgroup{Path: "/pod/small"}, 0.1},
		{procfs.Cgroup{Path: "/unlimited"}, 0},
		{procfs.Cgroup{HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/container/child"}, 1.5},
		{procfs.Cgroup{HierarchyID: 1, Controllers: []string{"cpu"}, Path: "/container"}, 0},
		{procfs.Cgroup{HierarchyID: 1, Controllers: []string{"cpu"}, Path: "/v1/child"}, 0},
		{procfs.Cgroup{HierarchyID: 2, Controllers: []string{"memory"}, Path: "/container/child"}, 0},
	} {
		if quota := readQuota([]procfs.Cgroup{test.cgroup}, mounts); quota != test.expectedQuota {
			t.Errorf("the quota of %+v is %v, expected %v", test.cgroup, quota, test.expectedQuota)
		}
	}
}

func TestProcessorCountFollowsQuota(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const maxProcessorCount = 18
	threads := &Threads{coreCount: 8, maxProcessorCount: maxProcessorCount}
	for _, step := range []struct {
		quota         float64
		expectedCount int
	}{{0.1, 4}, {2.5, 6}, {7.5, maxProcessorCount}, {1, 4}, {0, maxProcessorCount}} {
		threads.parking.isParking = false
		threads.applyQuotaLocked(step.quota)
		expectsParking := step.expectedCount < maxProcessorCount
		if count := runtime.GOMAXPROCS(0); count != step.expectedCount || threads.parking.isParking != expectsParking {
			t.Errorf("with a quota of %v, GOMAXPROCS is %d and isParking is %t, expected %d and %t",
				step.quota, count, threads.parking.isParking, step.expectedCount, expectsParking)
		}
	}
}
