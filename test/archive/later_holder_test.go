package archive

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestRestoreDelayCoversHoldersAfterRestorePoint(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	ctx, client := testutil.NewContext(t), c.NewClient()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	revision := strconv.FormatInt(putAndArchive(t, c, location, "config"), 10)
	acquireLock := func(name string, ttlSeconds int64) {
		lease := testutil.RequireResult(client.Grant(ctx, ttlSeconds))(t)
		isFree := clientv3.Compare(clientv3.CreateRevision(name), "=", 0)
		testutil.RequireResult(client.Txn(ctx).If(isFree).Then(clientv3.OpPut(name, "", clientv3.WithLease(lease.ID))).Commit())(t)
		waitUntilArchived(t, c, location)
	}
	restoreRevision := func() (string, error) {
		dataDirectory := filepath.Join(t.TempDir(), "data")
		return cluster.RunQuorate("archive", "restore", "--archive", location, "--data-dir", dataDirectory, "--to-revision", revision)
	}
	requireDelay := func(expectedDelay string) {
		t.Helper()
		if output := testutil.RequireResult(restoreRevision())(t); !strings.Contains(output, "refused for the first "+expectedDelay) {
			t.Errorf("output is %q, expected the delay %s", output, expectedDelay)
		}
	}
	acquireLock("short", 120)
	requireDelay("2m0s")
	intactCount := len(listObjects(t, location, "log"))
	acquireLock("long", 3600)
	_, err := restoreRevision()
	requireErrorText(t, err, "1h0m0s", "--restore-delay")

	// A damaged end does not prevent the restore of an earlier state.
	archiver.Stop()
	for _, path := range listObjects(t, location, "log")[intactCount:] {
		testutil.RequireNoError(t, os.Truncate(path, 0))
	}
	requireDelay("2m0s")
}
