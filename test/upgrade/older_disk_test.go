package upgrade

import (
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func waitForCommit(t *testing.T, replica *cluster.Replica) {
	t.Helper()
	cluster.WaitUntil(t, replica.Name+" commits", func() error { return putWithTimeout(t, replica, 5*time.Second) })
}

// The replica has caught up under release 0.1, beside peers of 0.4.
// It first hears of that catch-up after the operator has trusted its disk.
func TestTrustedDiskOfFirstReleaseStaysVerified(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"stopped": true, "running": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := olderReleases[0].startCluster(t, cluster.Options{})
			peer, trusted := c.Replicas[0], c.Replicas[2]
			for _, replica := range c.Replicas[:2] {
				replica.Stop()
				replica.CommandPrefix = previousRelease.getCommandPrefix(t)
				c.StartAll()
			}
			trusted.Stop()
			trusted.RemoveWitness()
			c.StartAll()
			c.Replicas[1].Stop()
			waitForCommit(t, trusted)
			stopAll(c, nil)
			trusted.RemoveWitness()
			trusted.Start()
			trusted.WaitForLog("no witness matches the disk")
			if isStopped {
				trusted.Kill()
			}
			cluster.WaitUntil(t, "the disk is trusted", func() error {
				_, err := cluster.RunQuorate("recover", "trust-disk", "--data-dir", trusted.DataDirectory)
				return err
			})
			if isStopped {
				trusted.Start()
			}
			peer.Start()
			trusted.WaitUntilReady()
		})
	}
}

// replaceMemberUnderOlderRelease returns a stopped cluster whose next start runs this release.
// c.Replicas[0] lacks the key "acknowledged", and so does former, which has kept its disk and its witness.
func replaceMemberUnderOlderRelease(t *testing.T, older release) (c *cluster.Cluster, former *cluster.Replica) {
	c = older.startCluster(t, cluster.Options{})
	former = c.Replicas[2]
	commitOnAll(t, c, "older")
	former.Kill()
	replacement := moveMember(t, c, former)
	c.Replicas = []*cluster.Replica{c.Replicas[0], c.Replicas[1], replacement}
	replacement.CommandPrefix = older.getCommandPrefix(t)
	c.StartAll()
	commitOnAll(t, c, "replaced")
	c.Replicas[0].Kill()
	waitForCommit(t, replacement)
	testutil.RequireResult(replacement.NewClient().Put(testutil.NewContext(t), "acknowledged", ""))(t)
	stopAll(c, nil)
	former.CommandPrefix = nil
	return c, former
}

func checkSupersededDiskAtUpgrade(t *testing.T, older release) {
	c, former := replaceMemberUnderOlderRelease(t, older)
	former.Start()
	c.Replicas[0].Start()
	requireNoCommit(t, c.Replicas[0])
	former.Kill()
	c.StartAll()
	cluster.WaitForKeyCount(t, c.Replicas[0].NewClient(), "acknowledged", 1)
}

func TestSupersededDiskCountsTowardNoMajorityAtUpgrade(t *testing.T) {
	runForEachRelease(t, olderReleases[1:], checkSupersededDiskAtUpgrade)
}

// Release 0.1 saves no record of a replacement's catch-up.
func TestKnownIssueSupersededDiskOfFirstReleaseCountsAtUpgrade(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	checkSupersededDiskAtUpgrade(t, olderReleases[0])
}

func TestSupersededDiskCountsTowardNoMajorityAfterUpgrade(t *testing.T) {
	runForEachRelease(t, olderReleases[1:], func(t *testing.T, older release) {
		c, former := replaceMemberUnderOlderRelease(t, older)
		c.StartAll()
		commitOnAll(t, c, "upgraded")
		stopAll(c, nil)
		former.Start()
		c.Replicas[0].Start()
		requireNoCommit(t, c.Replicas[0])
	})
}
