package archive

import (
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/internal/service/archive"
	"quorate/internal/testutil"
	"quorate/internal/wire/lockcallpb"
	"quorate/test/cluster"
)

func TestReaderOfArchiveCannotReleaseLockOfCall(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, ctx, location := c.NewClient(), testutil.NewContext(t), t.TempDir()
	startArchiver(t, c, location)
	lease := testutil.RequireResult(client.Grant(ctx, 600))(t)
	request := &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease.ID)}
	held := testutil.RequireResult(v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, request))(t)
	waitUntilArchived(t, c, location)

	source := testutil.RequireResult(openArchive(ctx, location))(t)
	follower := testutil.RequireResult(source.LoadState(ctx, archive.RestorePoint{}))(t)
	processIDs := follower.Machine.ListLockProcesses(lease.MemberId)
	if len(processIDs) != 1 {
		t.Fatalf("the archive has %d processes, expected 1", len(processIDs))
	}
	leave := &lockcallpb.LeaveRequest{ProcessId: processIDs[0][:], ProcessSecret: processIDs[0][:], CallNumbers: []uint64{1, 2, 3}}
	testutil.RequireResult(lockcallpb.NewLockCallsClient(client.ActiveConnection()).Leave(ctx, leave))(t)
	if response := testutil.RequireResult(client.Get(ctx, string(held.Key)))(t); response.Count != 1 {
		t.Errorf("Leave with the archived process ID deleted the holder's key %q", held.Key)
	}
}
