package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestTrustDiskRefusesWaitingReplicaWithoutLog(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	killAll(c)
	replica := c.Replicas[0]
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "wal")))
	replica.Start()
	c.Replicas[1].Start()
	cluster.WaitUntil(t, "status names the command", func() error { return checkStatusNamesTrustDisk(c) })
	requireFailure(t, "holds no log", cluster.RunQuorate, "recover", "trust-disk", "--data-dir", replica.DataDirectory)
	requireError(t, replica.CheckReady(), "503")
}
