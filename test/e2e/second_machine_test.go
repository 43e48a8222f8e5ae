package e2e

import (
	"os"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The first machine keeps its data directory and its witness, with their inodes, while the member runs on the second.
func TestOldDiskIsDetectedAfterRunOnSecondMachine(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	moved, intact, lagging := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	putValue(t, c.NewClient(), "key", "old")
	moved.Kill()
	disk, directories := moved.CopyDisk(), []string{moved.DataDirectory, moved.WitnessDirectory}
	for _, directory := range directories {
		testutil.RequireNoError(t, os.Rename(directory, directory+".first"))
	}
	moved.RestoreDisk(disk)
	c.StartAll()
	lagging.Kill()
	cluster.WaitUntil(t, "two replicas commit a write", func() error {
		_, err := moved.RunEtcdctl("put", "key", "new")
		return err
	})
	killAll(c)

	for _, directory := range directories {
		testutil.RequireNoError(t, os.RemoveAll(directory))
		testutil.RequireNoError(t, os.Rename(directory+".first", directory))
	}
	moved.Start()
	lagging.Start()
	cluster.WaitUntil(t, "the cluster waits for the third member", func() error {
		if moved.CheckReady() == nil {
			requireValue(t, moved.NewClient(), "key", "new")
		}
		return checkStatusNamesTrustDisk(c)
	})
	intact.Start()
	c.WaitUntilReady()
	requireValue(t, moved.NewClient(), "key", "new")
}
