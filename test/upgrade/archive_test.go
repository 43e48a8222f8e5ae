package upgrade

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The base has cluster version 4, whose image names no cluster.
func TestArchiveReplaysAcrossFinalize(t *testing.T) {
	t.Parallel()
	c, location := previousRelease.startCluster(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	arguments := append([]string{"archive", "run", "--archive", location}, c.BuildClientFlags(c.GetEndpoints()...)...)
	archiver := cluster.NewProcess(t, "archiver", arguments...)
	archiver.Start()
	archiver.WaitForLog("unknown service")
	restartAll(c, nil)
	archiver.WaitForLog("archived a base")
	restoreRevision := func(revision int64) (string, error) {
		return cluster.RunQuorate("archive", "restore", "--archive", location, "--data-dir", t.TempDir(),
			"--to-revision", strconv.FormatInt(revision, 10))
	}
	output := testutil.RequireResult(restoreRevision(1))(t)
	if expected := fmt.Sprintf("follow from cluster %x", c.GetID()); !strings.Contains(output, expected) {
		t.Errorf("output is %q, expected %q", output, expected)
	}
	finalizeUpgrade(t, c)
	testutil.RequireResult(cluster.RunQuorate("lock", "job", "--endpoints", c.GetEndpoints()[0], "--", "true"))(t)
	revision := testutil.RequireResult(c.NewClient().Put(testutil.NewContext(t), "key", "value"))(t).Header.Revision
	cluster.WaitUntil(t, "the archive has the put", func() (err error) {
		output, err = restoreRevision(revision)
		return err
	})
	if expected := fmt.Sprintf("wrote 1 keys of revision %d", revision); !strings.Contains(output, expected) {
		t.Errorf("output is %q, expected %q", output, expected)
	}
}
