package upgrade

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// An empty replica of release 0.5 forgets a caller after one round of discovery.
func TestKnownIssueRetiredFoundersOfCoordinationReleaseFormCluster(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	founders := c.Replicas
	for _, founder := range founders {
		replacement := c.AddReplica(founder.Name)
		replacement.Start()
		testutil.RequireResult(c.RunQuorate("member", "replace", founder.Name, replacement.PeerAddress))(t)
		founder.Kill()
		founder.WipeDisk()
		founder.RemoveWitness()
		founder.CommandPrefix = coordinationRelease.getCommandPrefix(t)
	}
	for _, founder := range founders {
		founder.Start()
	}
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if founders[0].CheckReady() == nil {
			t.Fatal("the retired machines serve a second cluster")
		}
	}
}

// checkObserverBesideTryLock follows an election in which a candidate waits for a try-lock, and withdraws before it leads.
func checkObserverBesideTryLock(t *testing.T, observerPrefix, candidatePrefix []string) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, client := testutil.NewContext(t), c.NewClient()
	startElect := func(name string, prefix []string, argument string) *cluster.Process {
		process := cluster.NewProcess(t, name, append([]string{"elect", "scheduler", argument}, c.BuildClientFlags(c.GetEndpoints()...)...)...)
		process.CommandPrefix = prefix
		process.Start()
		return process
	}
	// The first leader shows that the observer runs.
	observer, first := startElect("observer", observerPrefix, "--observe"), startElect("first", candidatePrefix, "first-leader")
	observer.WaitForLog("first-leader")
	first.Stop()
	cluster.WaitForKeyCount(t, client, "scheduler", 0)

	lease := testutil.RequireResult(client.Grant(ctx, 600))(t)
	testutil.RequireResult(client.Put(ctx, "scheduler", "", clientv3.WithLease(lease.ID)))(t)
	waiting := startElect("waiting", candidatePrefix, "waiting-candidate")
	cluster.WaitUntil(t, "the candidate waits", func() error {
		if testutil.RequireResult(client.Get(ctx, "scheduler/", clientv3.WithPrefix()))(t).Count == 0 {
			return errors.New("it has no key")
		}
		return nil
	})
	waiting.SendSignal(syscall.SIGTERM)
	waiting.WaitForExit()
	cluster.WaitForKeyCount(t, client, "scheduler/", 0)
	testutil.RequireResult(client.Revoke(ctx, lease.ID))(t)

	startElect("last", candidatePrefix, "last-leader")
	observer.WaitForLog("last-leader")
	if output := observer.ReadLog(); strings.Contains(output, "waiting-candidate") {
		t.Errorf("the observer printed %q, expected only the two leaders", output)
	}
}

// docs/upgrade.md asks for this order.
func TestObserverThatIsUpgradedFirstReportsNoWaitingCandidate(t *testing.T) {
	runForEachRelease(t, []release{previousRelease, coordinationRelease}, func(t *testing.T, earlier release) {
		checkObserverBesideTryLock(t, nil, earlier.getCommandPrefix(t))
	})
}

func TestKnownIssueObserverOfPreviousReleaseReportsWaitingCandidate(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	checkObserverBesideTryLock(t, previousRelease.getCommandPrefix(t), nil)
}
