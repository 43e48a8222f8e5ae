package clients

import (
	"fmt"
	"os"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// enableWorkerAuth adds the user worker, who may read and write the arguments of `etcdctl role grant-permission` in ranges.
func enableWorkerAuth(t *testing.T, c *cluster.Cluster, ranges ...string) {
	commands := []string{"user add root:root", "user grant-role root root", "user add worker:worker", "role add worker", "user grant-role worker worker"}
	for _, keyRange := range ranges {
		commands = append(commands, "role grant-permission worker readwrite "+keyRange)
	}
	for _, command := range append(commands, "auth enable") {
		testutil.RequireResult(c.Replicas[0].RunEtcdctl(strings.Fields(command)...))(t)
	}
}

func TestExplicitFenceNeedsPermissionOnlyForItsKey(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	token := testutil.RequireResult(c.NewClient().Put(t.Context(), "job", ""))(t).Header.Revision
	enableWorkerAuth(t, c, "job", "data")
	expectExit(t, startCommand(t, c, "put", "data", "1", "--user", "worker:worker", "--lock-key", "job", "--fencing-token", fmt.Sprint(token)), 0, "(?s).*")
	expectExit(t, startCommand(t, c, "put", "data", "2", "--user", "worker:worker", "--lock-key", "job", "--fencing-token", fmt.Sprint(token+1)), 76, "(?s).*")
}

func TestFenceOfOtherClusterNeedsNoPermission(t *testing.T) {
	t.Parallel()
	outer, inner := cluster.Start(t, cluster.Options{ReplicaCount: 1}), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableWorkerAuth(t, outer, "--prefix outer", "data")
	quorate := testutil.RequireResult(os.Executable())(t)
	expectExit(t, startCommand(t, outer, "lock", "outer", "--ttl", "10m", "--user", "worker:worker", "--",
		quorate, "lock", "inner", "--ttl", "10m", "--endpoints", inner.GetEndpoints()[0], "--",
		quorate, "put", "data", "1", "--user", "worker:worker", "--endpoints", outer.GetEndpoints()[0]), 0, "(?s).*")
}

func TestFenceOfOuterLockKeepsInnerFence(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, quorate, path := c.NewClient(), testutil.RequireResult(os.Executable())(t), t.TempDir()+"/environment"
	// The outer shell outlives the inner lock, so that the outer lock stays held.
	holder := startCommand(t, c, "lock", "outer", "--ttl", "10m", "--", "sh", "-c",
		`"$0" lock inner --ttl 10m -- sh -c "$2" "$0" "$1" "--lock-key $QUORATE_LOCK_KEY --fencing-token $QUORATE_FENCING_TOKEN"; exec sleep 90`, quorate, path,
		`"$0" put held 1 $2; env | grep ^QUORATE_ > "$1"; echo $2 > "$1.flags"; echo started; exec sleep 90`)
	holder.WaitForLog("started")
	requireKeyCount(t, t.Context(), stock, "held", 1)
	testutil.RequireResult(c.RunQuorate("del", "--prefix", "inner/"))(t)
	flags := strings.Fields(string(testutil.RequireResult(os.ReadFile(path + ".flags"))(t)))
	put := cluster.BuildCommand(t.Context(), nil, append([]string{"put", "stale", "1"}, flags...)...)
	put.Env = append(put.Environ(), strings.Fields(string(testutil.RequireResult(os.ReadFile(path))(t)))...)
	if output, _ := put.CombinedOutput(); put.ProcessState.ExitCode() != 76 || !strings.Contains(string(output), `"inner/`) {
		t.Errorf("put exited with %d, expected 76 for the inner lock: %s", put.ProcessState.ExitCode(), output)
	}
}

// The packages of release 0.4 write a guard and a check marker.
func TestLockListingOmitsCheckMarker(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock := c.NewClient()
	leaseID := grantLease(t, stock)
	holderKey := fmt.Sprintf("job/%x", leaseID)
	for _, key := range []string{holderKey, "job", holderKey + "/checked"} {
		testutil.RequireResult(stock.Put(t.Context(), key, holderKey, clientv3.WithLease(clientv3.LeaseID(leaseID))))(t)
	}
	if output := testutil.RequireResult(c.RunQuorate("locks"))(t); !strings.Contains(output, "job ") || strings.Contains(output, "checked") {
		t.Errorf("the listing is %q, expected only the lock job", output)
	}
}

func TestSubmissionInsideLockIsFenced(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	quorate := testutil.RequireResult(os.Executable())(t)
	expectExit(t, startCommand(t, c, "lock", "scheduler", "--ttl", "10m", "--", "sh", "-c",
		`"$0" queue submit frames held && QUORATE_FENCING_TOKEN=1 "$0" queue submit frames deposed`, quorate),
		76, "(?s).*no longer held.*")
	requireKeyCount(t, t.Context(), c.NewClient(), "frames/items/", 1)
}
