package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestItemsReturnToTheirQueueAfterExportAndImport(t *testing.T) {
	t.Parallel()
	ctx, source := newTestContext(t), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	name := []byte("renders")
	claimItem := func(c *cluster.Cluster) *coordinationpb.Job {
		client := c.NewClient()
		lease := testutil.RequireResult(client.Grant(ctx, 600))(t)
		request := &coordinationpb.ClaimRequest{Name: name, Lease: int64(lease.ID), OnlyIfFree: true}
		return testutil.RequireResult(coordinationpb.NewCoordinationClient(client.ActiveConnection()).Claim(ctx, request))(t).Job
	}
	submission := &coordinationpb.SubmitRequest{Name: name, Items: []*coordinationpb.Item{
		{Id: []byte("second")}, {Id: []byte("deleted")}, {Id: []byte("last")}, {Id: []byte("urgent"), Priority: 1},
	}}
	testutil.RequireResult(coordinationpb.NewCoordinationClient(source.NewClient().ActiveConnection()).Submit(ctx, submission))(t)
	claimItem(source)
	backupPath, snapshotPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "etcd.db")
	requireOutput(t, "saved", source.RunQuorate, "snapshot", "save", backupPath)
	requireOutput(t, "wrote", cluster.RunQuorate, "snapshot", "export", backupPath, snapshotPath, "--keep-locks")

	etcd := cluster.New(t, cluster.Options{ReplicaCount: 1})
	member, peerURL := etcd.Replicas[0], "http://"+etcd.Replicas[0].PeerAddress
	restore := exec.Command(cluster.BuildTool(t, "etcdutl"), "snapshot", "restore", snapshotPath,
		"--data-dir", member.DataDirectory, "--initial-cluster", "default="+peerURL, "--initial-advertise-peer-urls", peerURL)
	if output, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("etcdutl: %v\n%s", err, output)
	}
	etcdClient := startEtcdAs(t, member).NewClient()
	ctx = newTestContext(t)
	testutil.RequireResult(etcdClient.Delete(ctx, "renders/items/deleted"))(t)
	putValue(t, etcdClient, "renders/items/last", "changed")
	putValue(t, etcdClient, "renders/items/data", "")
	testutil.RequireResult(etcdClient.Defragment(ctx, member.ClientAddress))(t)

	imported := startFromState(t, "import", "--endpoints", member.ClientAddress)
	ctx = newTestContext(t)
	for _, expected := range []struct {
		id      string
		attempt int32
	}{{"urgent", 2}, {"second", 1}, {"last", 1}, {}} {
		if job := claimItem(imported); string(job.GetItem().GetId()) != expected.id || job.GetAttempt() != expected.attempt {
			t.Fatalf("the claim returned %v, expected %+v", job, expected)
		}
	}
}
