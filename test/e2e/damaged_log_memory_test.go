package e2e

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/platform/memory"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestRepairOfLongLogStaysWithinMemoryLimit(t *testing.T) {
	if memory.IsRaceBuild() {
		t.Skip("the race detector's shadow memory is outside the heap")
	}
	t.Parallel()
	const limitKiB, damagedValue = 128 << 10, "damaged value"
	c := cluster.New(t, cluster.Options{Flags: []string{"--memory-limit=128MiB"}})
	replica := c.Replicas[0]
	// These sizes keep all puts in the log after the snapshot, as a higher memory limit does.
	replica.Environment = []string{"QUORATE_SNAPSHOT_LOG_SIZE=128MiB", "QUORATE_QUOTA=8MiB"}
	c.StartAll()
	client, value := replica.NewClient(), make([]byte, 100_000)
	for range 600 {
		rand.Read(value)
		putValue(t, client, "key", string(value))
	}
	// Damage to the last batch would count as a torn write.
	for _, smallValue := range []string{damagedValue, "later value", "last value"} {
		putValue(t, client, "key", smallValue)
		waitForValueInWAL(t, replica, smallValue)
	}
	replica.Stop()
	damageValue(t, replica, damagedValue)
	replica.Environment = nil
	replica.Start()
	replica.WaitUntilReady()
	requireValue(t, replica.NewClient(), "key", "last value")
	requirePeakMemoryBelow(t, replica, limitKiB)
}

// waitForValueInWAL waits for replica's own write of value. The other voters can commit a put before it.
func waitForValueInWAL(t *testing.T, replica *cluster.Replica, value string) {
	testutil.WaitUntil(t, "the WAL holds "+value, func() bool {
		paths := testutil.RequireResult(filepath.Glob(filepath.Join(replica.DataDirectory, "wal", "*.wal")))(t)
		return slices.ContainsFunc(paths, func(path string) bool {
			content, err := os.ReadFile(path)
			return err == nil && bytes.Contains(content, []byte(value))
		})
	})
}
