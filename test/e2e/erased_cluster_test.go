package e2e

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func eraseAndRestart(replicas ...*cluster.Replica) {
	for _, replica := range replicas {
		replica.Kill()
		replica.WipeDisk()
	}
	for _, replica := range replicas {
		replica.Start()
	}
}

func waitForStatusText(t *testing.T, c *cluster.Cluster, expectedText string) {
	t.Helper()
	cluster.WaitUntil(t, fmt.Sprintf("status contains %q", expectedText), func() error {
		if output, err := c.RunQuorate("status"); err == nil || !strings.Contains(output, expectedText) {
			return fmt.Errorf("status gave %q, %w", output, err)
		}
		return nil
	})
}

// The first four replicas join the cluster of the last one, which is then erased too.
func TestReplicasErasedInTurnFormNewCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 5})
	former, err := c.NewClient().Put(newTestContext(t), "key", "former")
	testutil.RequireNoError(t, err)
	last := c.Replicas[4]
	requireValue(t, last.NewClient(), "key", "former")
	for _, replica := range c.Replicas[:4] {
		replica.Kill()
	}
	// A leader that has not yet noticed its loss would copy its log to the first replicas that return.
	waitForStatusText(t, c, "a majority of the voters is unreachable")
	eraseAndRestart(c.Replicas[:4]...)
	for _, replica := range c.Replicas[:4] {
		replica.WaitForLog("lacks committed entries")
	}
	waitForStatusText(t, c, "restore")

	eraseAndRestart(last)
	c.WaitUntilReady()
	requireNewCluster(t, c, former.Header.ClusterId)
}

// The last replica may still lead when the others return, and then copies its log to them. The cluster must wait either way.
func TestMajorityErasedUnderLiveLeaderWaits(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 5})
	former, err := c.NewClient().Put(newTestContext(t), "key", "former")
	testutil.RequireNoError(t, err)
	last := c.Replicas[4]
	requireValue(t, last.NewClient(), "key", "former")
	eraseAndRestart(c.Replicas[:4]...)
	waitForStatusText(t, c, "restore")
	for _, arguments := range [][]string{{"get", "key"}, {"put", "key", "later"}} {
		if output, err := c.RunQuorate(append(arguments, "--timeout", "1s")...); err == nil {
			t.Fatalf("%s succeeded with %q, expected the cluster to wait", arguments[0], output)
		}
	}
	waitForStatusText(t, c, "restore")

	eraseAndRestart(c.Replicas...)
	c.WaitUntilReady()
	requireNewCluster(t, c, former.Header.ClusterId)
}

func requireNewCluster(t *testing.T, c *cluster.Cluster, formerID uint64) {
	t.Helper()
	current, err := c.NewClient().Get(newTestContext(t), "key")
	if err != nil || current.Count != 0 || current.Header.ClusterId == formerID {
		t.Fatalf("read gave %v, %v; expected no key, and a cluster ID other than %x", current, err, formerID)
	}
}

// The machines of the two founders do not reboot, and the three later voters are unreachable.
func TestFoundersWithLostDisksWaitForLaterVoters(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 2})
	founders, client := c.Replicas, c.NewClient()
	putValue(t, client, "register", "old")
	killAll(c)
	oldDisk := founders[0].CopyDisk()
	c.StartAll()
	for _, name := range []string{"n3", "n4", "n5"} {
		added := c.AddReplica(name)
		added.Start()
		requireOutput(t, "", c.RunQuorate, "member", "add", name, added.PeerAddress)
		waitForVoters(t, c, c.Replicas)
	}
	putValue(t, client, "register", "new")
	for _, replica := range founders {
		requireValue(t, replica.NewClient(), "register", "new")
	}
	killAll(c)

	eraseAndRestart(founders...)
	founders[0].WaitForLog("which n1 has seen, and may hold its data")

	founders[0].Kill()
	founders[0].RestoreDisk(oldDisk)
	founders[0].Start()
	founders[0].WaitForLog("lacks committed entries")
	founders[1].WaitForLog("no member that answers has the committed entries")

	c.StartAll()
	for _, replica := range c.Replicas {
		requireValue(t, replica.NewClient(), "register", "new")
	}
}
