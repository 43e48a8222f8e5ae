package upgrade

import (
	"context"
	"slices"
	"testing"
	"time"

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
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{})
	follower := c.Replicas[2]
	upgradeReplicas(c.Replicas[:2]...)
	follower.Stop()
	follower.RemoveWitness()
	c.StartAll()
	c.Replicas[1].Stop()
	cluster.WaitUntil(t, "the follower has saved a write", func() error { return putWithTimeout(t, follower, 5*time.Second) })
	upgradeReplicas(follower)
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

// replacePausedReplica upgrades two replicas of the previous release, and replaces the third while it is paused. Only c.Replicas[0] and former then run.
func replacePausedReplica(t *testing.T, replacementPrefix []string) (c *cluster.Cluster, former *cluster.Replica) {
	c = previousRelease.startCluster(t, cluster.Options{})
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

func TestReplacedProcessOfPreviousReleaseCountsTowardNoMajority(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string][]string{"replaced by this release": nil, "replaced by the same release": previousRelease.getCommandPrefix(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, former := replacePausedReplica(t, prefix)
			requireNoCommit(t, c.Replicas[0])
			former.Kill()
			former.Start()
			requireNoCommit(t, c.Replicas[0])
			former.Kill()
			c.Replicas[2].Start()
			c.WaitUntilReady()
		})
	}
}

// No upgraded peer has seen the former process, or a catch-up of its replacement.
func TestUnseenProcessOfPreviousReleaseCountsTowardNoMajority(t *testing.T) {
	t.Parallel()
	for name, isUnanimous := range map[string]bool{"replaced before the upgrade": false, "replaced in a unanimous election": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := previousRelease.startCluster(t, cluster.Options{})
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
			replacement.CommandPrefix = previousRelease.getCommandPrefix(t)
			replacement.Start()
			cluster.WaitUntil(t, "the replacement counts after a rollback", func() error { return putWithTimeout(t, peer, 5*time.Second) })
		})
	}
}
