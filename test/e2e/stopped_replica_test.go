package e2e

import (
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A replica that stops to load a received snapshot takes the same path, and falls behind again if that is slow.
func TestStoppedReplicaDoesNotWaitForWithdrawals(t *testing.T) {
	t.Parallel()
	// A shutdown retries a withdrawal for this long.
	const withdrawalTimeout = 3 * time.Second
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	follower := c.ListReplicasExcept(leader)[0]
	client := leader.NewClient()
	ctx := newTestContext(t)
	locks := v3lockpb.NewLockClient(follower.NewClient().ActiveConnection())
	for range 2 {
		lease := testutil.RequireResult(client.Grant(ctx, 600))(t)
		go func() { _, _ = locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease.ID)}) }()
	}
	cluster.WaitForKeyCount(t, client, "lock/", 2)
	memberID := testutil.RequireResult(follower.GetStatus())(t).Header.MemberId
	cluster.WaitUntil(t, "the follower is removed", func() error {
		_, err := client.MemberRemove(ctx, memberID)
		return err
	})
	follower.WaitForLog("shutting down")
	startTime := time.Now()
	follower.WaitForExit()
	if elapsed := time.Since(startTime); elapsed >= withdrawalTimeout {
		t.Errorf("the shutdown took %v, expected less than %v", elapsed, withdrawalTimeout)
	}
}
