package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// retireFounders moves a cluster to other machines. It returns the founders, which are stopped, erased and rebooted.
func retireFounders(t *testing.T) (_ *cluster.Cluster, founders []*cluster.Replica) {
	c := cluster.Start(t, cluster.Options{})
	putValue(t, c.NewClient(), "key", "value")
	founders = c.Replicas
	for _, founder := range founders {
		replacement := c.AddReplica(founder.Name)
		replacement.Start()
		requireOutput(t, "", c.RunQuorate, "member", "replace", founder.Name, replacement.PeerAddress)
		waitForVoters(t, c, c.Replicas)
		founder.Kill()
		founder.WipeDisk()
		founder.RemoveWitness()
	}
	return c, founders
}

// startWithoutCluster fails unless the replicas wait with expectedText.
func startWithoutCluster(t *testing.T, replicas []*cluster.Replica, expectedText string) {
	for _, replica := range replicas {
		replica.Start()
	}
	waitForReadinessText(t, replicas[len(replicas)-1], expectedText)
	if slices.ContainsFunc(replicas, func(replica *cluster.Replica) bool { return replica.CheckReady() == nil }) {
		t.Fatal("the retired machines serve a second cluster")
	}
}

func TestRetiredFoundersThatReturnEmptyTogetherFormNoCluster(t *testing.T) {
	t.Parallel()
	c, founders := retireFounders(t)
	startWithoutCluster(t, founders, "without that address in --cluster")

	// That message's steps permit a separate cluster.
	killAll(c)
	for _, replica := range c.Replicas {
		setSeeds(replica, c.FormatSeeds())
	}
	for _, founder := range founders {
		founder.Kill()
		founder.WipeDisk()
	}
	c.StartAll()
	for _, founder := range founders {
		founder.Start()
	}
	founders[0].WaitUntilReady()
	requireValue(t, c.NewClient(), "key", "value")
}

func TestRetiredFoundersFormNoClusterRightAfterRestoredCopy(t *testing.T) {
	t.Parallel()
	c, founders := retireFounders(t)
	path := filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", path)
	var seeds []string
	for _, founder := range founders {
		seeds = append(seeds, founder.Name+"="+founder.PeerAddress)
	}
	eraseFounders := func() {
		for _, founder := range founders {
			founder.Kill()
			founder.WipeDisk()
			founder.RemoveWitness()
		}
	}
	// The run time of the copy varies the phase of the members' probes.
	for _, runTime := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		eraseFounders()
		testutil.RequireResult(cluster.RunQuorate("snapshot", "restore", path,
			"--name", founders[0].Name, "--data-dir", founders[0].DataDirectory, "--cluster", strings.Join(seeds, ",")))(t)
		for _, founder := range founders {
			founder.Start()
		}
		founders[0].WaitUntilReady()
		time.Sleep(runTime)
		eraseFounders()
		startWithoutCluster(t, founders, "without that address in --cluster")
	}
}

// The founders have the flags, disks and messages of a first start.
func TestKnownIssueRetiredFoundersFormClusterWhileMembersAreUnreachable(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, founders := retireFounders(t)
	killAll(c)
	startWithoutCluster(t, founders, "waiting to join a cluster")
}
