package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestExportToEtcdKeepsKeysLeasesAuthAndTokenOrder(t *testing.T) {
	t.Parallel()
	ctx, c := newTestContext(t), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c)
	source := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	for transactionIndex := range 30 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("key/%d\x00\xff", (100*transactionIndex+index)%2500), fmt.Sprint(transactionIndex)))
		}
		testutil.RequireResult(source.Txn(ctx).Then(puts...).Commit())(t)
	}
	lease := testutil.RequireResult(source.Grant(ctx, 600))(t)
	putValue(t, source, "\x00", "", clientv3.WithLease(lease.ID))
	testutil.RequireResult(source.Delete(ctx, "key/1", clientv3.WithPrefix()))(t)
	expected := testutil.RequireResult(source.Get(ctx, "", clientv3.WithPrefix()))(t)

	backupPath, snapshotPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "etcd.db")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath, "--user", "root:"+rootPassword)
	highestToken := putValue(t, source, "later", "")
	requireFailure(t, "--revision is 2", cluster.RunQuorate, "snapshot", "export", backupPath, snapshotPath, "--revision", "2")
	requireFailure(t, "exists", cluster.RunQuorate, "snapshot", "export", backupPath, backupPath)
	requireOutput(t, fmt.Sprint("wrote ", expected.Count, " keys"), cluster.RunQuorate, "snapshot", "export", backupPath, snapshotPath, "--keep-locks")

	etcd := cluster.New(t, cluster.Options{ReplicaCount: 1})
	member, peerURL := etcd.Replicas[0], "http://"+etcd.Replicas[0].PeerAddress
	restore := exec.Command(cluster.BuildTool(t, "etcdutl"), "snapshot", "restore", snapshotPath,
		"--data-dir", member.DataDirectory, "--initial-cluster", "default="+peerURL, "--initial-advertise-peer-urls", peerURL)
	if output, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("etcdutl: %v\n%s", err, output)
	}
	startEtcdAs(t, member)
	ctx = newTestContext(t)
	root, alice := newUserClient(t, etcd.BuildClientConfig(), "root", rootPassword), newUserClient(t, etcd.BuildClientConfig(), "alice", alicePassword)
	if actual := testutil.RequireResult(root.Get(ctx, "", clientv3.WithPrefix()))(t); fmt.Sprint(actual.Kvs) != fmt.Sprint(expected.Kvs) {
		t.Fatalf("etcd's %d keys differ from the %d expected ones", actual.Count, expected.Count)
	}
	if revision := putValue(t, alice, "jobs/1", ""); revision <= highestToken {
		t.Errorf("etcd's first revision is %d, expected one above %d", revision, highestToken)
	}
	_, err := alice.Get(ctx, "key/0")
	requireError(t, err, "permission denied")
	if watched := <-root.Watch(ctx, "later", clientv3.WithRev(highestToken)); !errors.Is(watched.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a resumed watch gave %v, expected %v", watched.Err(), rpctypes.ErrCompacted)
	}
	if response := testutil.RequireResult(root.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys()))(t); response.GrantedTTL != 600 || len(response.Keys) != 1 {
		t.Errorf("lease is %+v, expected a TTL of 600 and one key", response)
	}
}
