package upgrade

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func putWithTimeout(t *testing.T, replica *cluster.Replica, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := replica.NewClient().Put(ctx, "key", "value")
	return err
}

func upgradeReplicas(replicas ...*cluster.Replica) {
	for _, replica := range replicas {
		replica.Stop()
		replica.CommandPrefix = nil
		replica.Start()
		replica.WaitUntilReady()
	}
}

func TestFollowerThatRebootedUnderNewerLeaderKeepsWitnessAtUpgrade(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, previous release) {
		c := previous.startCluster(t, cluster.Options{})
		follower := c.Replicas[2]
		upgradeReplicas(c.Replicas[:2]...)
		follower.Stop()
		follower.RemoveWitness()
		c.StartAll()
		c.Replicas[1].Stop()
		cluster.WaitUntil(t, "the follower has saved a write", func() error { return putWithTimeout(t, follower, 5*time.Second) })
		upgradeReplicas(follower)
	})
}

// After the reboot the first release writes a witness without its binding, which the next start therefore invalidates.
func TestKnownIssueRebootAfterRollbackToFirstReleaseCostsWitness(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := releases[0].startCluster(t, cluster.Options{})
	follower := c.Replicas[2]
	upgradeReplicas(c.Replicas...)
	follower.Stop()
	follower.RemoveWitness()
	follower.CommandPrefix = releases[0].getCommandPrefix(t)
	c.StartAll()
	c.Replicas[1].Stop()
	cluster.WaitUntil(t, "the follower has saved a write", func() error { return putWithTimeout(t, follower, 5*time.Second) })
	follower.Stop()
	previousLogBytes := len(follower.ReadLog())
	follower.CommandPrefix = nil
	follower.Start()
	cluster.WaitUntil(t, "the follower has read its witness", func() error {
		switch log := follower.ReadLog()[previousLogBytes:]; {
		case strings.Contains(log, "no witness matches the disk"):
			t.Fatal("the follower has lost its witness, expected it to count toward the majority")
		case !strings.Contains(log, "peer connected"):
			return errors.New("no peer is connected")
		}
		return nil
	})
	follower.WaitUntilReady()
}

// The first release saves nothing that tells a completed catch-up from an interrupted one.
func TestKnownIssueTrustDiskRefusesDiskRebuiltByFirstRelease(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := releases[0].startCluster(t, cluster.Options{})
	failed, peer, rebuilt := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	rebuilt.Stop()
	rebuilt.RemoveWitness()
	upgradeReplicas(c.Replicas[:2]...)
	rebuilt.CommandPrefix = nil
	c.StartAll()
	upgradeReplicas(peer)
	rebuilt.Stop()
	rebuilt.WipeDisk()
	rebuilt.CommandPrefix = releases[0].getCommandPrefix(t)
	c.StartAll()
	failed.Kill()
	cluster.WaitUntil(t, "the rebuilt replica has saved a write", func() error { return putWithTimeout(t, rebuilt, 5*time.Second) })
	rebuilt.Kill()
	rebuilt.RemoveWitness()
	rebuilt.CommandPrefix = nil
	rebuilt.Start()
	rebuilt.WaitForLog("only 1 of 3 voters")
	testutil.RequireResult(cluster.RunQuorate("recover", "trust-disk", "--data-dir", rebuilt.DataDirectory))(t)
	peer.WaitUntilReady()
}

// The replica first hears of its catch-up under the first release after the operator has trusted its disk.
func TestTrustedDiskOfFirstReleaseStaysVerified(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"stopped": true, "running": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := releases[0].startCluster(t, cluster.Options{})
			peer, trusted := c.Replicas[0], c.Replicas[2]
			upgradeReplicas(c.Replicas[:2]...)
			trusted.Stop()
			trusted.RemoveWitness()
			c.StartAll()
			c.Replicas[1].Stop()
			cluster.WaitUntil(t, "the follower has saved a write", func() error { return putWithTimeout(t, trusted, 5*time.Second) })
			peer.Kill()
			trusted.Kill()
			trusted.RemoveWitness()
			trusted.CommandPrefix = nil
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

// moveMember gives the member of former a new address, and returns the stopped replica for it.
func moveMember(t *testing.T, c *cluster.Cluster, former *cluster.Replica) *cluster.Replica {
	replacement := c.AddReplica(former.Name)
	cluster.WaitUntil(t, "the member has its new address", func() error {
		_, err := cluster.RunQuorate(slices.Concat([]string{"member", "update", former.Name, replacement.PeerAddress}, c.BuildClientFlags(c.GetEndpoints()[0]))...)
		return err
	})
	return replacement
}

// replacePausedReplica upgrades two replicas of previous, and replaces the third while it is paused. Only c.Replicas[0] and former then run.
func replacePausedReplica(t *testing.T, previous release, replacementPrefix []string) (c *cluster.Cluster, former *cluster.Replica) {
	c = previous.startCluster(t, cluster.Options{})
	former = c.Replicas[2]
	upgradeReplicas(c.Replicas[:2]...)
	former.WaitUntilReady()
	former.Pause()
	replacement := moveMember(t, c, former)
	replacement.CommandPrefix = replacementPrefix
	c.StartAll()
	// A peer learns of a completed catch-up with the next shared verifications, which each new connection carries.
	upgradeReplicas(c.Replicas[0])
	replacement.Kill()
	c.Replicas[1].Kill()
	former.Resume()
	return c, former
}

func requireNoCommit(t *testing.T, peer *cluster.Replica) {
	t.Helper()
	if putWithTimeout(t, peer, 5*time.Second) == nil {
		t.Fatalf("%s committed a write with the former machine of a replaced member alone", peer.Name)
	}
}

func TestReplacedProcessOfEarlierReleaseCountsTowardNoMajority(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, previous release) {
		for name, prefix := range map[string][]string{"replaced by this release": nil, "replaced by the same release": previous.getCommandPrefix(t)} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c, former := replacePausedReplica(t, previous, prefix)
				requireNoCommit(t, c.Replicas[0])
				former.Kill()
				former.Start()
				requireNoCommit(t, c.Replicas[0])
				former.Kill()
				c.Replicas[2].Start()
				c.WaitUntilReady()
			})
		}
	})
}

// No upgraded peer has seen the former process, or a catch-up of its replacement.
func TestUnseenProcessOfEarlierReleaseCountsTowardNoMajority(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, previous release) {
		for name, isUnanimous := range map[string]bool{"replaced before the upgrade": false, "replaced in a unanimous election": true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c := previous.startCluster(t, cluster.Options{})
				peer, other, former := c.Replicas[0], c.Replicas[1], c.Replicas[2]
				former.Pause()
				replacement := moveMember(t, c, former)
				// The restarts close the connections on which the former process could still receive entries.
				for _, replica := range []*cluster.Replica{peer, other} {
					replica.Stop()
					if isUnanimous {
						replica.CommandPrefix, replacement.CommandPrefix = nil, nil
						replica.RemoveWitness()
					}
				}
				c.StartAll()
				upgradeReplicas(replacement, other, peer)
				// Each new connection carries the saved verifications.
				upgradeReplicas(peer)
				replacement.Kill()
				other.Kill()
				former.Resume()
				requireNoCommit(t, peer)
				former.Kill()
				former.Start()
				requireNoCommit(t, peer)
				former.Kill()
				replacement.CommandPrefix = previous.getCommandPrefix(t)
				replacement.Start()
				cluster.WaitUntil(t, "the replacement counts after a rollback", func() error { return putWithTimeout(t, peer, 5*time.Second) })
			})
		}
	})
}
