package e2e

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A service user can write its data directory, but not /var/lib.
func TestRestoreNeedsNoWriteAccessToParentDirectory(t *testing.T) {
	t.Parallel()
	source, backupPath := cluster.Start(t, cluster.Options{ReplicaCount: 1}), filepath.Join(t.TempDir(), "backup")
	putValue(t, source.NewClient(), "key", "saved")
	testutil.RequireResult(source.RunQuorate("snapshot", "save", backupPath))(t)

	var commandPrefix []string
	if os.Geteuid() == 0 {
		commandPrefix = []string{"setpriv", "--bounding-set", "-dac_override"}
	}
	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	target := c.Replicas[0]
	runRestore := func() ([]byte, error) {
		return cluster.BuildCommand(testutil.NewContext(t), commandPrefix,
			"snapshot", "restore", backupPath, "--name", target.Name, "--data-dir", target.DataDirectory, "--cluster", c.FormatSeeds()).CombinedOutput()
	}
	setParentMode := func(mode os.FileMode) { testutil.RequireNoError(t, os.Chmod(filepath.Dir(target.DataDirectory), mode)) }
	defer setParentMode(0o700)
	setParentMode(0o500)
	if output, err := runRestore(); err == nil {
		t.Fatalf("the restore created its directory in a read-only parent: %s", output)
	}
	setParentMode(0o700)
	testutil.RequireNoError(t, os.Mkdir(target.DataDirectory, 0o700))
	setParentMode(0o500)
	if output, err := runRestore(); err != nil {
		t.Fatalf("the restore into an empty directory failed with %v: %s", err, output)
	}
	c.StartAll()
	requireValue(t, target.NewClient(), "key", "saved")
}

func TestRestoreRefusesDirectoryOfRemovedMember(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	removed := c.Replicas[2]
	putValue(t, removed.NewClient(), "key", "value")
	// It learns of its removal from a peer, so its log lacks that entry.
	removed.Stop()
	requireOutput(t, "", cluster.RunQuorate, append([]string{"member", "remove", removed.Name}, c.BuildClientFlags(c.Replicas[0].ClientAddress)...)...)
	removed.Start()
	requireNoRestartExit(t, removed)
	arguments := []string{"snapshot", "restore", removed.DataDirectory, "--data-dir", filepath.Join(t.TempDir(), "data")}
	requireFailure(t, "removed from the cluster", cluster.RunQuorate, arguments...)

	// No peer can repeat the notice.
	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	removed.Start()
	cluster.WaitUntil(t, "the removed member has loaded its data", func() error {
		conn, err := net.Dial("tcp", removed.ClientAddress)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	removed.Kill()
	requireFailure(t, "removed from the cluster", cluster.RunQuorate, arguments...)
	requireOutput(t, "revision", cluster.RunQuorate, append(arguments, "--accept-data-loss")...)
}
