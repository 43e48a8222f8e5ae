package e2e

import (
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLockAtWatchLimitIsRefusedAsOverload(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=128MiB"}}), testutil.NewContext(t)
	client := c.NewClient()
	cluster.FillWatchLimit(t, client)
	acquireLock := func() error {
		leaseID := int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID)
		_, err := v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("job"), Lease: leaseID})
		return err
	}
	testutil.RequireNoError(t, acquireLock())
	if err := acquireLock(); !outcome.IsOverload(err) {
		t.Fatalf("the waiting call returned %v, expected a refusal for overload", err)
	}
	cluster.WaitForKeyCount(t, client, "job/", 1)
}
