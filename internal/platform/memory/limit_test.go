package memory

import (
	"math"
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"

	"quorate/internal/testutil"
)

func TestThrottlingLimitIsLowestOfAncestors(t *testing.T) {
	mount := &procfs.MountInfo{Root: "/pod", MountPoint: t.TempDir()}
	testutil.RequireNoError(t, os.CopyFS(mount.MountPoint, fstest.MapFS{
		"memory.high": {Data: []byte("3000\n")}, "slice/memory.high": {Data: []byte("2000\n")},
		"slice/unlimited/memory.high": {Data: []byte("max\n")}, "slice/limited/memory.high": {Data: []byte("1000\n")},
	}))
	for path, expectedBytes := range map[string]uint64{"/pod": 3000, "/pod/slice/unlimited": 2000, "/pod/slice/limited": 1000, "/other": math.MaxUint64} {
		if actualBytes := readThrottlingLimitBytes(mount, path); actualBytes != expectedBytes {
			t.Errorf("limit of %s is %d bytes, expected %d", path, actualBytes, expectedBytes)
		}
	}
}
