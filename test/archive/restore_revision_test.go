package archive

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A try-lock on a held name first creates the holder's guard, at a revision of its own.
func TestRestoreOfGuardRevisionOmitsItsTransaction(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	client, ctx := c.NewClient(), testutil.NewContext(t)
	grantLease := func() clientv3.LeaseID { return testutil.RequireResult(client.Grant(ctx, 200))(t).ID }
	var revisions []int64
	for index, write := range []clientv3.Op{
		clientv3.OpPut("config", "bad"), clientv3.OpDelete("config"), clientv3.OpPut("leased", "", clientv3.WithLease(grantLease())),
	} {
		name := fmt.Sprint(lockName, index)
		testutil.RequireResult(client.Put(ctx, "config", "good"))(t)
		request := &coordinationpb.AcquireRequest{Name: []byte(name), Lease: int64(grantLease())}
		testutil.RequireResult(coordinationpb.NewCoordinationClient(client.ActiveConnection()).Acquire(ctx, request))(t)
		tryLock := client.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(name), "=", 0)).
			Then(clientv3.OpPut(name, "", clientv3.WithLease(grantLease()))).Else(write)
		revision := testutil.RequireResult(tryLock.Commit())(t).Header.Revision
		revisions = append(revisions, revision-1, revision)
	}
	waitUntilArchived(t, c, location)
	history := readHistory(t, client)
	for _, revision := range revisions {
		keys := testutil.RequireResult(restoreKeys(t, location, "--to-revision", fmt.Sprint(revision)))(t)
		requireKeys(t, fmt.Sprint("revision ", revision), keys, history.listKeysAt(revision))
	}
}
