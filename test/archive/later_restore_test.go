package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestRestoreToRevisionKeepsLaterRevocations(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true}), t.TempDir()
	host := testutil.RequireResult(c.Certificates.IssueClient("host17"))(t)
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	revision := strconv.FormatInt(putAndArchive(t, c, location, "before"), 10)
	putAndArchive(t, c, location, "after")
	testutil.RequireResult(c.RunQuorate("revoke", "certificate", host.Certificate))(t)
	putAndArchive(t, c, location, "last")
	replica := c.Replicas[0]
	replica.Kill()
	replica.WipeDisk()
	testutil.RequireResult(cluster.RunQuorate("archive", "restore", "--archive", location, "--to-revision", revision,
		"--name", replica.Name, "--data-dir", replica.DataDirectory, "--cluster", c.FormatSeeds()))(t)
	c.StartAll()
	if output := testutil.RequireResult(c.RunQuorate("revoke", "list"))(t); !strings.Contains(output, "host17") {
		t.Errorf("the revocations are %q, expected host17", output)
	}
}

func TestRestoreCanSkipEndOfArchive(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	revision := strconv.FormatInt(putAndArchive(t, c, location, "before"), 10)
	putAndArchive(t, c, location, "after")
	putAndArchive(t, c, location, "last")
	archiver.Stop()
	// Reading a directory is an error of the store, so only a restore that does not reach it succeeds.
	lastPath := slices.Max(listObjects(t, location, "log"))
	testutil.RequireNoError(t, errors.Join(os.Remove(lastPath), os.Mkdir(lastPath, 0o700)))
	_, err := restoreKeys(t, location, "--to-revision", revision, "--restore-delay", "30s")
	requireErrorText(t, err, "at the archive's end")
	_, err = restoreKeys(t, location, "--to-revision", revision, "--skip-end")
	requireErrorText(t, err, "--restore-delay")
	if keys := testutil.RequireResult(restoreKeys(t, location, "--to-revision", revision, "--restore-delay", "30s", "--skip-end"))(t); len(keys) != 1 {
		t.Errorf("keys are %v, expected only the first", keys)
	}
}

// The first --revision is what a clock gives that is an hour ahead of the second restore's.
func TestRestoreRefusesRevisionBelowEarlierOneOfItsSource(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	if err := unix.Setxattr(t.TempDir(), "user.test", []byte("1"), 0); errors.Is(err, unix.ENOTSUP) {
		t.Skip("the temporary directory has no extended attributes")
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	testutil.RequireResult(c.RunQuorate("snapshot", "save", backupPath))(t)
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	c.Replicas[0].Stop()
	firstRevision := time.Now().Add(time.Hour).UnixMicro()
	for _, command := range [][]string{
		{"snapshot", "restore", backupPath}, {"snapshot", "restore", c.Replicas[0].DataDirectory}, {"archive", "restore", "--archive", location},
	} {
		restoreSource := func(revision int64) error {
			flags := []string{"--data-dir", filepath.Join(t.TempDir(), "data"), "--revision", strconv.FormatInt(revision, 10)}
			_, err := cluster.RunQuorate(append(command, flags...)...)
			return err
		}
		for _, revision := range []int64{0, 0, firstRevision, 1000} {
			testutil.RequireNoError(t, restoreSource(revision))
		}
		requireErrorText(t, restoreSource(0), strconv.FormatInt(firstRevision+1, 10), "fencing tokens would repeat")
	}
	_, err := cluster.RunQuorate("snapshot", "export", backupPath, filepath.Join(t.TempDir(), "etcd.db"))
	requireErrorText(t, err, "fencing tokens would repeat")
}

func TestRestoreRefusesRevisionBelowEarlierOneOfItsDataDirectory(t *testing.T) {
	t.Parallel()
	c, dataDirectory := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	if err := unix.Setxattr(dataDirectory, "user.test", []byte("1"), 0); errors.Is(err, unix.ENOTSUP) {
		t.Skip("the temporary directory has no extended attributes")
	}
	restoreNewBackup := func(revision int64) error {
		backupPath := filepath.Join(t.TempDir(), "backup")
		testutil.RequireResult(c.RunQuorate("snapshot", "save", backupPath))(t)
		for _, entry := range testutil.RequireResult(os.ReadDir(dataDirectory))(t) {
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(dataDirectory, entry.Name())))
		}
		_, err := cluster.RunQuorate("snapshot", "restore", backupPath, "--data-dir", dataDirectory, "--revision", strconv.FormatInt(revision, 10))
		return err
	}
	for _, revision := range []int64{0, 0, time.Now().Add(time.Hour).UnixMicro()} {
		testutil.RequireNoError(t, restoreNewBackup(revision))
	}
	requireErrorText(t, restoreNewBackup(0), dataDirectory, "fencing tokens would repeat")
}
