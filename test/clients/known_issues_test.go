package clients

import (
	"os"
	"strconv"
	"syscall"
	"testing"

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

func TestKnownIssueDescendantOfOtherUserSurvivesLostLock(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a process of another user needs root")
	}
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := cluster.NewProcess(t, "lock", "lock", "job", "--ttl", "3s", "--endpoints", c.GetEndpoints()[0], "--",
		"setpriv", "--reuid", "65534", "sh", "-c", "echo $$ started; exec sleep 90")
	// Without this capability, root is like a user whose command runs sudo.
	holder.CommandPrefix = []string{"setpriv", "--bounding-set", "-kill"}
	holder.Start()
	workerID := waitForProcessIDs(t, holder)[0]
	holder.Pause()
	requireEndBeforeNextHolder(t, c, workerID)
}
