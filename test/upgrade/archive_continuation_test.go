package upgrade

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/service/archive"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Each archiver continues the other's archive, from replicas of either release, as in an upgrade and its rollback.
func TestArchiveOfCoordinationReleaseIsContinued(t *testing.T) {
	t.Parallel()
	c, location := coordinationRelease.startCluster(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	arguments := append([]string{"archive", "run", "--archive", location}, c.BuildClientFlags(c.GetEndpoints()...)...)
	archiver, client := cluster.NewProcess(t, "archiver", arguments...), c.NewClient()
	waitForRestore := func(keyCount int, flags ...string) {
		t.Helper()
		cluster.WaitUntil(t, fmt.Sprintf("a restore with %q has %d keys", flags, keyCount), func() error {
			output, err := cluster.RunQuorate(append([]string{"archive", "restore", "--archive", location, "--data-dir", t.TempDir()}, flags...)...)
			if err == nil && !strings.Contains(output, fmt.Sprintf("wrote %d keys", keyCount)) {
				err = fmt.Errorf("output is %q", output)
			}
			return err
		})
	}
	var revisions []int64
	archivePut := func(commandPrefix []string) {
		t.Helper()
		archiver.CommandPrefix = commandPrefix
		archiver.Start()
		defer archiver.Stop()
		archiver.WaitForLog("archived a base")
		response := testutil.RequireResult(client.Put(testutil.NewContext(t), fmt.Sprint("key-", len(revisions)), ""))(t)
		revisions = append(revisions, response.Header.Revision)
		waitForRestore(len(revisions))
		waitForRestore(len(revisions), "--to-time", archive.FormatTime(time.Now()))
	}
	archivePut(coordinationRelease.getCommandPrefix(t))
	archivePut(nil)
	restartAll(c, nil)
	archivePut(coordinationRelease.getCommandPrefix(t))
	finalizeUpgrade(t, c)
	archivePut(nil)

	for index, revision := range revisions {
		waitForRestore(index+1, "--to-revision", fmt.Sprint(revision))
	}
	var report archive.Report
	output := testutil.RequireResult(cluster.RunQuorate("archive", "verify", "--archive", location, "--json"))(t)
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	if report.BaseCount != 1 || len(report.Intervals) != 1 {
		t.Errorf("report is %+v, expected one base and one interval", report)
	}
}
