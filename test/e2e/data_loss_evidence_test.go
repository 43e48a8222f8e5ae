package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestRestoreRefusesDirectoryBehindWitnessBeforeAnyStart(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	target, client := c.Replicas[0], c.NewClient()
	putValue(t, client, "first", "value")
	putValue(t, client, "last", "value of the last batch")
	target.Kill()
	survivorPath := target.DataDirectory + ".old"
	testutil.RequireNoError(t, os.Rename(target.DataDirectory, survivorPath))
	requireOutput(t, "keys      2", cluster.RunQuorate, "snapshot", "inspect", survivorPath)
	// The WAL loses its tail, which looks like a torn write.
	isTruncated := false
	for _, path := range testutil.RequireResult(filepath.Glob(filepath.Join(survivorPath, "wal", "*.wal")))(t) {
		if offset := bytes.Index(testutil.RequireResult(os.ReadFile(path))(t), []byte("value of the last batch")); isTruncated || offset >= 0 {
			testutil.RequireNoError(t, os.Truncate(path, int64(max(offset, 0)&^(vfs.BlockBytes-1))))
			isTruncated = true
		}
	}
	restoreArguments := []string{"snapshot", "restore", survivorPath, "--data-dir", target.DataDirectory}
	requireFailure(t, "this machine had synced", cluster.RunQuorate, restoreArguments...)
	requireOutput(t, "wrote 1 keys", cluster.RunQuorate, append(restoreArguments, "--accept-data-loss")...)
}

// The witness at the path of a restored directory is that of the former cluster's member.
func TestRestoredDirectoryShowsNoDataLoss(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	target, backupPath := c.Replicas[0], filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath)
	killAll(c)
	target.WipeDisk()
	requireOutput(t, "wrote", cluster.RunQuorate, "snapshot", "restore", backupPath, "--name", target.Name, "--data-dir", target.DataDirectory, "--cluster", c.FormatSeeds())
	requireOutput(t, "checksum  ok", cluster.RunQuorate, "snapshot", "inspect", target.DataDirectory)
	target.Start()
	target.WaitForLog("serving clients")
	target.Kill()
	requireOutput(t, "checksum  ok", cluster.RunQuorate, "snapshot", "inspect", target.DataDirectory)
}

func TestTrustDiskRefusesCopyFromBeforeRebuild(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	target := c.Replicas[0]
	killAfterVerifiedWrite(t, target)
	oldDisk := target.CopyDisk()
	target.WipeDisk()
	c.StartAll()
	// The witness exists once a write of the verified replica has been saved.
	c.Replicas[1].Stop()
	putValue(t, target.NewClient(), "key", "value")
	killAll(c)
	target.RestoreDisk(oldDisk)
	target.Start()
	target.WaitForLog("this machine had synced another log")
	// That line precedes the socket for trust-disk.
	cluster.WaitUntil(t, "the replica has loaded its data", func() error { return checkErrorText(target.CheckReady(), "not ready") })
	requireFailure(t, "another log", cluster.RunQuorate, "recover", "trust-disk", "--data-dir", target.DataDirectory)
}

func TestTrustDiskRefusesDiskThatPeersShowToBeOld(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	target, peer := c.Replicas[0], c.Replicas[1]
	memberID := testutil.RequireResult(target.GetStatus())(t).Header.MemberId
	countPattern := regexp.MustCompile(fmt.Sprintf(`"id":%d,[^}]*"verificationCount":(\d+)`, memberID))
	// readCount returns the number of target's verifications that replica has saved.
	readCount := func(replica *cluster.Replica) int {
		match := countPattern.FindSubmatch(testutil.RequireResult(os.ReadFile(filepath.Join(replica.DataDirectory, "floor")))(t))
		if match == nil {
			return 0
		}
		return testutil.RequireResult(strconv.Atoi(string(match[1])))(t)
	}
	testutil.WaitUntil(t, "the peer knows of the first run", func() bool { return readCount(peer) >= max(readCount(target), 1) })
	target.Kill()
	firstCount := readCount(target)
	firstArguments := target.Arguments
	target.Arguments = slices.Concat(firstArguments, []string{"--data-dir", filepath.Join(t.TempDir(), "data"), "--witness-dir", testutil.MakeMemoryDirectory(t)})
	c.StartAll()
	testutil.WaitUntil(t, "the peer knows of the second run", func() bool { return readCount(peer) > firstCount })
	killAll(c)
	target.Arguments = firstArguments
	peer.Start()
	target.Start()
	cluster.WaitUntil(t, "the replica reports the loss", func() error { return checkErrorText(target.CheckReady(), "verified on another disk") })
	requireFailure(t, "verified on another disk", cluster.RunQuorate, "recover", "trust-disk", "--data-dir", target.DataDirectory)
}
