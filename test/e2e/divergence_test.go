package e2e

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// addKeyToSnapshot changes a stopped replica's state in a way that no checksum reveals, as a bug in apply would.
func addKeyToSnapshot(t *testing.T, dataDirectory string) {
	store, err := snapshot.Open(vfs.OS, filepath.Join(dataDirectory, replica.SnapshotDirectoryName), snapshot.Options{})
	testutil.RequireNoError(t, err)
	saved, err := store.Load()
	testutil.RequireNoError(t, err)
	machine := fsm.New()
	testutil.RequireNoError(t, machine.Restore(saved.Image))
	transaction := machine.GetStore().Begin()
	transaction.Put([]byte("diverged"), nil, 0)
	transaction.Commit()
	saved.Image = machine.Capture().BuildImage()
	testutil.RequireNoError(t, store.Save(t.Context(), saved))
}

func TestDivergedReplicaExitsAndIsRebuilt(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--snapshot-log-size", "1MiB"}})
	diverged := c.ListReplicasExcept(c.WaitForLeader())[0]
	others := c.ListReplicasExcept(diverged)
	client := others[0].NewClient()
	for range 32 {
		putValue(t, client, "key", strings.Repeat("v", 64<<10))
	}
	diverged.WaitForLog("snapshot saved")
	diverged.Stop()
	addKeyToSnapshot(t, diverged.DataDirectory)

	diverged.Start()
	cluster.WaitUntil(t, "the diverged replica exits", func() error {
		// Hashes are compared as log time advances, which takes writes.
		if putValue(t, client, "key", "value"); diverged.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	diverged.WaitForLog(replica.ErrDiverged.Error())
	requireNoRestartExit(t, diverged)
	diverged.Start()
	requireNoRestartExit(t, diverged)
	diverged.WaitForLog("records the failure of an earlier run")
	for _, other := range others {
		other.WaitUntilReady()
	}
	diverged.WipeDisk()
	c.StartAll()
	requireEqualHashes(t, c.Replicas)
}
