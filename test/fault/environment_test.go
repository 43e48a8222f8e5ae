package fault

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// requireWriteSurvivesRestart starts the only replica of c twice.
func requireWriteSurvivesRestart(t *testing.T, c *cluster.Cluster) {
	c.StartAll()
	client := c.NewClient()
	testutil.RequireNoError(t, putValue(client, "key", "value"))
	c.Replicas[0].Kill()
	c.StartAll()
	cluster.WaitForKeyCount(t, client, "key", 1)
	c.Replicas[0].Kill()
}

func TestUnusualVolumes(t *testing.T) {
	t.Parallel()
	// Each script mounts file systems on the directory "volume". The data directory is volume/data.
	for name, script := range map[string]string{
		"mount point on squashfs": "mkdir -p content/data && mksquashfs content image && mount -o loop image volume && mount -t tmpfs none volume/data",
		"16 KiB blocks": `truncate -s 512M image && device=$(losetup --find --show --sector-size 16384 image) && ` +
			`trap 'losetup -d $device' EXIT && mkfs.ext4 -q -F -b 16384 $device && mount $device volume`,
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			volume := filepath.Join(directory, "volume")
			testutil.RequireNoError(t, os.Mkdir(volume, 0o700))
			t.Cleanup(func() { _ = syscall.Unmount(volume, syscall.MNT_DETACH) })
			if output, err := exec.Command("sh", "-c", `cd "$0" && `+script, directory).CombinedOutput(); err != nil {
				t.Skipf("this system cannot create the volume: %v: %s", err, output)
			}
			requireWriteSurvivesRestart(t, cluster.New(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--data-dir", volume + "/data"}}))
		})
	}
}

// The limits lie around the size of the runtime's own mappings plus --quota and --history-size.
func TestAddressSpaceLimits(t *testing.T) {
	t.Parallel()
	for limitMiB := 10 << 10; limitMiB <= 12<<10; limitMiB += 256 {
		t.Run(fmt.Sprint(limitMiB, "MiB"), func(t *testing.T) {
			getPrefix := func(int) []string { return []string{"prlimit", fmt.Sprint("--as=", limitMiB<<20)} }
			requireWriteSurvivesRestart(t, cluster.New(t, cluster.Options{ReplicaCount: 1, GetCommandPrefix: getPrefix}))
		})
	}
}
