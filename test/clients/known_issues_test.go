package clients

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/client/v3/concurrency"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// requireEndBeforeNextHolder fails if the process workerID runs under the next holder of the lock job, and kills it.
func requireEndBeforeNextHolder(t *testing.T, c *cluster.Cluster, workerID int) {
	successor := startCommand(t, c, "lock", "job", "--", "sh", "-c", `! grep -s "^State:.[^Z]" "/proc/$0/status"`, strconv.Itoa(workerID))
	if successor.WaitForExit(); isProcessAlive(workerID) {
		testutil.RequireNoError(t, syscall.Kill(workerID, syscall.SIGKILL))
	}
	expectExit(t, successor, 0, "")
}

func TestKnownIssueNewProcessGroupSurvivesLockCommandAndGuard(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// The group is created when neither process can find it any more.
	holder := startCommand(t, c, "lock", "job", "--ttl", "3s", "--", "sh", "-c",
		`read -r _ _ _ lock _ < /proc/$PPID/stat; kill -STOP $lock; sleep 0.1; kill -STOP $PPID; setsid sleep 90 & sleep 0.1; echo $! started; kill -KILL $PPID $lock`)
	requireEndBeforeNextHolder(t, c, waitForProcessIDs(t, holder)[0])
}

// A worker cannot tell the denial of one item's result from that of all results.
func TestKnownIssueItemWithDeniedResultStopsEveryWorker(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	f := newPartlyDeniedFixture(t)
	f.submitItems(client.Item{ID: "denied"}, client.Item{ID: "permitted"})
	f.requireWorkerReachesSecondItem(f.buildResult)
}

func TestKnownIssueDescendantOfOtherUserSurvivesLockCommandAndGuard(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	f := newOtherUserFixture(t, 3*time.Second)
	testutil.RequireNoError(t, syscall.Kill(f.guardID, syscall.SIGKILL))
	f.holder.SendSignal(syscall.SIGKILL)
	requireEndBeforeNextHolder(t, f.Cluster, f.worker.Pid)
}

// The key of a set's waiter or holder is under the lowest name, so that the permissions for the names cover it.
func TestKnownIssueMutexWaitsForHolderOfOtherNameOfSet(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	store := openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), TTL: 10 * time.Minute})
	lowest := testutil.RequireResult(store.Lock(t.Context(), "jobs/a"))(t)
	testutil.RequireResult(store.LockAny(t.Context(), "jobs/a", "jobs/b"))(t)
	testutil.RequireNoError(t, lowest.Unlock())
	session := testutil.RequireResult(concurrency.NewSession(c.NewClient()))(t)
	defer session.Close()
	if err := concurrency.NewMutex(session, "jobs/a").TryLock(t.Context()); err != nil {
		t.Errorf("TryLock of the free name jobs/a returned %v, expected nil", err)
	}
}
