package e2e

import (
	"os"
	"os/exec"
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

func TestTrustSocketPrecedesFirstResponse(t *testing.T) {
	t.Parallel()
	strace, err := exec.LookPath("strace")
	if err != nil {
		t.Skip("delaying bind needs strace")
	}
	c := cluster.Start(t, cluster.Options{})
	killAll(c)
	replica := c.Replicas[0]
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "wal")))
	replica.CommandPrefix = []string{strace, "-D", "-f", "-o", os.DevNull, "-e", "trace=bind", "-e", "inject=bind:delay_enter=500ms"}
	replica.Start()
	cluster.WaitUntil(t, "the replica answers", func() error { return checkErrorText(replica.CheckReady(), "not ready") })
	requireFailure(t, "holds no log", cluster.RunQuorate, "recover", "trust-disk", "--data-dir", replica.DataDirectory)
}
