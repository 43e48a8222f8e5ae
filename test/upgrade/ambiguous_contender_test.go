package upgrade

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Release 0.3 moves the key of a holder, and compacts that change.
func TestFinalizeListsAmbiguousHolderAndKeepsItsLock(t *testing.T) {
	t.Parallel()
	ctx, c := testutil.NewContext(t), olderReleases[2].startCluster(t, cluster.Options{ReplicaCount: 1})
	stock, replica := c.NewClient(), c.Replicas[0]
	first, second := testutil.RequireResult(stock.Grant(ctx, 600))(t), testutil.RequireResult(stock.Grant(ctx, 600))(t)
	key := fmt.Sprintf("job/%x", first.ID)
	testutil.RequireResult(stock.Put(ctx, key, "holder", clientv3.WithLease(first.ID)))(t)
	moved := testutil.RequireResult(stock.Put(ctx, key, "holder", clientv3.WithLease(second.ID)))(t)
	testutil.RequireResult(stock.Compact(ctx, moved.Header.Revision))(t)
	replica.Stop()
	replica.CommandPrefix = nil
	replica.Arguments = append(replica.Arguments, "--ambiguous-contenders", "data")
	c.StartAll()

	if _, err := c.RunQuorate("upgrade", "finalize"); err == nil || !strings.Contains(err.Error(), key) {
		t.Fatalf("finalize without a choice returned %v, expected a list with %s", err, key)
	}
	waitForVersion(t, c, fsm.VersionContenders)
	testutil.RequireResult(c.RunQuorate("upgrade", "finalize", "--ambiguous-contenders", "locks"))(t)
	arguments := []string{"lock", "job", "--wait-timeout", "1s", "--endpoints", replica.ClientAddress, "--", "true"}
	if _, err := cluster.RunQuorate(arguments...); err == nil || !strings.Contains(err.Error(), "was not acquired") {
		t.Fatalf("lock returned %v, expected a timeout behind the moved holder", err)
	}
	testutil.RequireResult(stock.Revoke(ctx, second.ID))(t)
	testutil.RequireResult(cluster.RunQuorate(arguments...))(t)
}
