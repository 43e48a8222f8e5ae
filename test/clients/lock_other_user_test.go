package clients

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const otherUserTTL = 8 * time.Second

// otherUserFixture holds the lock job for a worker that `lock` has no permission to signal.
type otherUserFixture struct {
	*cluster.Cluster
	holder  *cluster.Process
	worker  *os.Process
	guardID int
}

func newOtherUserFixture(t *testing.T, ttl time.Duration, flags ...string) otherUserFixture {
	if os.Geteuid() != 0 {
		t.Skip("a process of another user needs root")
	}
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	holder := cluster.NewProcess(t, "lock", "lock", "job", "--ttl", ttl.String(), "--endpoints", c.GetEndpoints()[0], "--",
		"setpriv", "--reuid", "65534", "sh", "-c", "echo $$ $PPID started; exec sleep 90")
	holder.Arguments = slices.Insert(holder.Arguments, 2, flags...)
	// CAP_SETUID replaces sudo, and CAP_DAC_OVERRIDE gives access to the test binary.
	const capabilities = "+setuid,+dac_override"
	holder.CommandPrefix = []string{"setpriv", "--reuid", "65533", "--inh-caps", capabilities, "--ambient-caps", capabilities, "--pdeathsig", "keep"}
	holder.Start()
	processIDs := waitForProcessIDs(t, holder)
	worker := testutil.RequireResult(os.FindProcess(processIDs[0]))(t)
	t.Cleanup(func() { _ = worker.Kill() })
	return otherUserFixture{Cluster: c, holder: holder, worker: worker, guardID: processIDs[1]}
}

func TestLockIsHeldUntilDescendantOfOtherUserEnds(t *testing.T) {
	t.Parallel()
	restartCluster := func(f otherUserFixture) {
		f.Replicas[0].Kill()
		time.Sleep(otherUserTTL)
		f.StartAll()
	}
	for name, injectFault := range map[string]func(otherUserFixture){
		"LockPaused": func(f otherUserFixture) { f.holder.Pause() },
		"LockKilled": func(f otherUserFixture) { f.holder.SendSignal(syscall.SIGKILL) },
		"LockResumed": func(f otherUserFixture) {
			f.holder.Pause()
			time.Sleep(otherUserTTL)
			f.holder.Resume()
		},
		"Outage": restartCluster,
		"OutageWithoutGuard": func(f otherUserFixture) {
			_ = syscall.Kill(f.guardID, syscall.SIGKILL)
			restartCluster(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newOtherUserFixture(t, otherUserTTL)
			injectFault(f)
			successor := startCommand(t, f.Cluster, "lock", "job", "--", "echo", "acquired")
			if time.Sleep(2 * otherUserTTL); strings.Contains(successor.ReadLog(), "acquired") {
				t.Fatal("the next holder started while the worker was running")
			}
			testutil.RequireNoError(t, f.worker.Kill())
			expectExit(t, successor, 0, "acquired")
		})
	}
}

func TestBrokenLockDoesNotWaitForDescendantOfOtherUser(t *testing.T) {
	t.Parallel()
	f := newOtherUserFixture(t, otherUserTTL)
	testutil.RequireResult(f.NewClient().Delete(t.Context(), "job/", clientv3.WithPrefix()))(t)
	expectExit(t, f.holder, 76, "(?s).*cannot be killed.*")
}
