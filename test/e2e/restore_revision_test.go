package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Every release restores data of cluster version 1 or 2 at the Unix time, and an earlier backup of the same cluster can be such data.
func TestRestoreStartsAboveEarlierRestoreOfOlderBackup(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	backupPath := filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath)
	earlierRevision := time.Now().UnixMicro()
	var result struct{ Revision int64 }
	output := requireOutput(t, "revision", cluster.RunQuorate, "snapshot", "restore", backupPath, "--json", "--data-dir", filepath.Join(t.TempDir(), "data"))
	if err := json.Unmarshal([]byte(output), &result); err != nil || result.Revision <= earlierRevision {
		t.Fatalf("restore gave revision %d, %v; expected more than %d", result.Revision, err, earlierRevision)
	}
}

func TestRestoreJustAboveLastRevisionEndsResumedWatch(t *testing.T) {
	t.Parallel()
	c, backupPath := cluster.Start(t, cluster.Options{ReplicaCount: 1}), filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath)
	nextRevision := putValue(t, c.NewClient(), "key", "lost") + 1
	client := startFromState(t, "snapshot", "restore", backupPath, "--revision", fmt.Sprint(nextRevision)).NewClient()
	putValue(t, client, "key2", "")
	watched := <-client.Watch(testutil.NewContext(t), "key", clientv3.WithPrefix(), clientv3.WithRev(nextRevision))
	if !errors.Is(watched.Err(), rpctypes.ErrCompacted) {
		t.Errorf("the resumed watch gave %v and the error %v, expected %v", watched.Events, watched.Err(), rpctypes.ErrCompacted)
	}
	requireOutput(t, fmt.Sprint("continues at revision ", nextRevision+1), cluster.RunQuorate,
		"snapshot", "export", backupPath, backupPath+".db", "--revision", fmt.Sprint(nextRevision))
}

func TestCopyWithoutHistoryRefusesRevisionOfSource(t *testing.T) {
	t.Parallel()
	etcd, c := startEtcd(t), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	revision := putValue(t, etcd.NewClient(), "key", "value")
	requireFailure(t, fmt.Sprintf("--revision is %d, expected %d to", revision, revision+1), cluster.RunQuorate,
		"import", "--endpoints", etcd.ClientAddress, "--data-dir", filepath.Join(t.TempDir(), "data"), "--revision", fmt.Sprint(revision))

	revision, backupPath := putValue(t, c.NewClient(), "key", "value"), filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath)
	requireFailure(t, fmt.Sprintf("--revision is %d, expected %d to", revision, revision+1), cluster.RunQuorate,
		"snapshot", "export", backupPath, backupPath+".db", "--revision", fmt.Sprint(revision))
	requireOutput(t, "continues at revision", cluster.RunQuorate,
		"snapshot", "restore", backupPath, "--data-dir", filepath.Join(t.TempDir(), "data"), "--revision", fmt.Sprint(revision))
}

func TestImportOmitsRevisionMarkerOfRestoredEtcd(t *testing.T) {
	t.Parallel()
	original, snapshotPath := startEtcd(t), filepath.Join(t.TempDir(), "etcd.db")
	putValue(t, original.NewClient(), "key", "value")
	testutil.RequireResult(original.RunEtcdctl("snapshot", "save", snapshotPath))(t)
	member := cluster.New(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	peerURL := "http://" + member.PeerAddress
	restore := exec.Command(cluster.BuildTool(t, "etcdutl"), "snapshot", "restore", snapshotPath, "--bump-revision", "1000", "--mark-compacted",
		"--data-dir", member.DataDirectory, "--initial-cluster", "default="+peerURL, "--initial-advertise-peer-urls", peerURL)
	if output, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("etcdutl: %v\n%s", err, output)
	}
	requireOutput(t, "wrote 1 keys of revision 1002", cluster.RunQuorate,
		"import", "--endpoints", startEtcdAs(t, member).ClientAddress, "--data-dir", filepath.Join(t.TempDir(), "data"))
}
