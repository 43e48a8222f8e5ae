package clients

import (
	"context"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// In these tests a fault ends just after the holder was told to stop. Its work continues for the rest of the TTL.

func TestWorkOfLibraryHoldersDoesNotOverlap(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f, store := newLibraryFixture(t, c.GetEndpoints()...), openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), TTL: 5 * time.Second})
	first := testutil.RequireResult(store.Lock(f.ctx, f.name))(t)
	waitForLock := f.startLock(2)
	c.Replicas[0].Pause()
	f.waitForCause(first.Context(), client.ErrLeaseUnconfirmed)
	workEnd := time.Now().Add(first.GetRemainingTTL())
	c.Replicas[0].Resume()
	waitForLock()
	if overlap := time.Until(workEnd); overlap > 0 {
		t.Fatalf("the second holder started %v before the end of the first holder's TTL", overlap)
	}
}

func TestSessionKeepsItsKeysWhileItsWorkStops(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f, store := newLibraryFixture(t, c.GetEndpoints()...), openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), TTL: 5 * time.Second})
	session := testutil.RequireResult(store.NewSession(f.ctx))(t)
	testutil.RequireResult(store.Put(f.ctx, "worker", "", clientv3.WithLease(session.GetLease())))(t)
	c.Replicas[0].Pause()
	f.waitForCause(session.Context(), client.ErrLeaseUnconfirmed)
	workEnd := time.Now().Add(session.GetRemainingTTL())
	c.Replicas[0].Resume()
	cluster.WaitForKeyCount(t, f.stock, "worker", 0)
	if remaining := time.Until(workEnd); remaining > 0 {
		t.Fatalf("the session's key was deleted %v before the end of its TTL", remaining)
	}
}

func TestWorkOfLockCommandsDoesNotOverlap(t *testing.T) {
	t.Parallel()
	for _, pausedName := range []string{"Replica", "LockCommand"} {
		t.Run("Paused"+pausedName, func(t *testing.T) {
			t.Parallel()
			c, output := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()+"/output"
			first := startCommand(t, c, "lock", "job", "--ttl", "8s", "--",
				"sh", "-c", `trap "echo stopping" TERM; echo started; while echo first >> "$0"; do sleep 0.02; done 2>/dev/null`, output)
			first.WaitForLog("started")
			second := startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c", `echo second >> "$0"; sleep 0.2`, output)
			waitForContenderCount(t, c.NewClient(), "job", 2)
			paused := map[string]*cluster.Process{"Replica": c.Replicas[0].Process, "LockCommand": first}[pausedName]
			paused.Pause()
			first.WaitForLog("stopping")
			// The guard's schedule can be ahead of the lock's by one update.
			time.Sleep(200 * time.Millisecond)
			paused.Resume()
			expectExit(t, second, 0, "")
			expectExit(t, first, 76, "started\nstopping\nquorate: lock lost.*")
			if lines := string(testutil.RequireResult(os.ReadFile(output))(t)); !strings.HasSuffix(lines, "first\nsecond\n") {
				t.Fatalf("output ends with %q, expected no write of the first holder after the second", lines[max(0, len(lines)-100):])
			}
		})
	}
}

// The grace period and the margin before the lease's expiry are fractions of the same TTL.
func TestLockCommandUsesGrantedTTL(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	expectedGracePeriod := time.Duration(testutil.RequireResult(c.NewClient().Grant(ctx, 1))(t).TTL) * time.Second / 5
	var holder *cluster.Process
	// A busy machine can cost so short a lease.
	testutil.WaitUntil(t, "a command keeps its lock", func() bool {
		holder = startCommand(t, c, "lock", "job", "--ttl", "1ms", "--", "sh", "-c", `trap "" TERM; sleep 600 & date +%s%N`)
		return holder.WaitForExit() == 0
	})
	exitTime := time.Unix(0, testutil.RequireResult(strconv.ParseInt(strings.Fields(holder.ReadLog())[0], 10, 64))(t))
	if gracePeriod := time.Since(exitTime); gracePeriod < expectedGracePeriod {
		t.Fatalf("the remaining process was killed after %v, expected at least %v", gracePeriod, expectedGracePeriod)
	}
}

// The work of an `elect` leader is outside that process, and starts to stop only at its exit.
func TestElectCommandLeavesUnconfirmedLeaseToExpire(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, earliestExpiry := c.NewClient(), time.Now().Add(5*time.Second)
	leader := startCommand(t, c, "elect", "scheduler", "first", "--ttl", "5s")
	leader.WaitForLog("first")
	c.Replicas[0].Pause()
	leader.WaitForLog("leadership lost")
	c.Replicas[0].Resume()
	expectExit(t, leader, 76, "2\tfirst\nquorate: leadership lost: no lease renewal.*")
	cluster.WaitForKeyCount(t, stock, "scheduler", 0)
	if remaining := time.Until(earliestExpiry); remaining > 0 {
		t.Fatalf("the leader's keys were deleted %v before the end of its TTL", remaining)
	}
}

func TestBrokenLockCommandEndsBeforeNextHolderStarts(t *testing.T) {
	t.Parallel()
	for name, isPaused := range map[string]bool{"Running": false, "Paused": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
			holder := startCommand(t, c, "lock", "job", "--ttl", "8s", "--",
				"sh", "-c", `trap "" TERM; setsid sleep 90 & echo $! started; wait`)
			workerID := waitForProcessIDs(t, holder)[0]
			if isPaused {
				holder.Pause()
			}
			expectExit(t, startCommand(t, c, "lock", "job", "--break", "2"), 0, "2\t.*\nquorate: the lock is released when .*")
			requireEndBeforeNextHolder(t, c, workerID)
			if isPaused {
				holder.Resume()
			}
			expectExit(t, holder, 76, `\d+ started\nquorate: lock lost.*`)
		})
	}
}

func TestBreakNeedsForceForLeaseWithOtherKeys(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock := c.NewClient()
	leaseID := grantLease(t, stock)
	testutil.RequireResult(callLock(t.Context(), stock, "job", leaseID))(t)
	testutil.RequireResult(stock.Put(t.Context(), "other", "", clientv3.WithLease(clientv3.LeaseID(leaseID))))(t)
	expectExit(t, startCommand(t, c, "lock", "job", "--break", "2"), 1, ".*nothing broken.*add --force.*")
	testutil.RequireResult(stock.KeepAliveOnce(t.Context(), clientv3.LeaseID(leaseID)))(t)
	expectExit(t, startCommand(t, c, "lock", "job", "--break", "2", "--force"), 0, "2\t\nquorate: the lock is released when .*")
	_, err := stock.KeepAliveOnce(t.Context(), clientv3.LeaseID(leaseID))
	requireErrorIs(t, err, rpctypes.ErrLeaseNotFound)
	requireKeyCount(t, t.Context(), stock, "job/", 1)
}
