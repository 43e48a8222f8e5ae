package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/state/fsm"
	"quorate/internal/storage/datadir"
	"quorate/internal/testutil"
	"quorate/internal/transport/peer"
	"quorate/test/cluster"
)

func setSeeds(replica *cluster.Replica, seeds string) {
	replica.Arguments[slices.Index(replica.Arguments, "--cluster")+1] = seeds
}

func requireRefusedStart(t *testing.T, replica *cluster.Replica, expectedText string) {
	t.Helper()
	replica.Start()
	replica.WaitForLog(expectedText)
	if exitCode := replica.WaitForExit(); exitCode == 0 {
		t.Fatalf("%s exited with 0, expected a failure", replica.Name)
	}
}

// n1 and n2 have only each other as seeds, and n3 and n4 hold the data.
func TestWaitingReplicasRememberClusterAcrossReboot(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 4})
	putValue(t, c.NewClient(), "key", "value")
	for _, replica := range c.Replicas {
		requireValue(t, replica.NewClient(), "key", "value")
	}
	killAll(c)
	waiting := c.Replicas[:2]
	c.Replicas[2].Start()
	for _, replica := range waiting {
		replica.WipeDisk()
		replica.RemoveWitness()
		setSeeds(replica, strings.Join(strings.Split(c.FormatSeeds(), ",")[:2], ","))
	}
	for _, replica := range waiting {
		replica.Start()
		waitForReadinessText(t, replica, "no peer has a quorum")
		replica.Kill()
	}
	c.Replicas[2].Kill()
	for _, replica := range waiting {
		replica.Start()
	}
	waitForReadinessText(t, waiting[0], "seen-clusters.json")
	c.StartAll()
	requireValue(t, waiting[0].NewClient(), "key", "value")
}

func waitForReadinessText(t *testing.T, replica *cluster.Replica, expectedText string) {
	t.Helper()
	cluster.WaitUntil(t, replica.Name+" waits with "+expectedText, func() error {
		if err := replica.CheckReady(); err == nil || !strings.Contains(err.Error(), expectedText) {
			return fmt.Errorf("readiness check gave %w", err)
		}
		return nil
	})
}

func TestSeedsThatContradictDataAreRefused(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ReplicaCount: 2})
	first := c.Replicas[0]
	ownSeed := first.Name + "=" + first.PeerAddress
	setSeeds(first, ownSeed)
	first.Start()
	first.WaitUntilReady()
	first.Kill()
	setSeeds(first, c.FormatSeeds())
	requireRefusedStart(t, first, "belongs to a cluster of only n1")

	first.WipeDisk()
	c.StartAll()
	first.Kill()
	setSeeds(first, ownSeed)
	requireRefusedStart(t, first, "pass --cluster "+c.FormatSeeds())
}

func TestReplicasWithoutLogsKeepTheirCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	putValue(t, c.NewClient(), "key", "value")
	replica.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "wal")))
	replica.Start()
	waitForReadinessText(t, replica, "lacks committed entries")
	// A replica that takes itself for erased leaves its cluster after a second.
	if output, err := c.RunQuorate("put", "key", "later", "--timeout", "3s"); err == nil {
		t.Fatalf("put succeeded with %q, expected the cluster to wait", output)
	}
}

// The machine has not rebooted, and no member dials it.
func TestErasedMemberWithOtherSeedsFormsNoCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	putValue(t, c.NewClient(), "key", "value")
	erased := c.Replicas[0]
	requireValue(t, erased.NewClient(), "key", "value")
	killAll(c)
	erased.WipeDisk()
	setSeeds(erased, erased.Name+"="+erased.PeerAddress)
	erased.Start()
	waitForReadinessText(t, erased, "may hold its data")
}

// n1 has formed a cluster with n2 and restarted, while n2 has gone to another cluster.
func TestRestartedReplicaLeavesClusterThatCanNeverElect(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ReplicaCount: 2})
	first, second := c.Replicas[0], c.Replicas[1]
	directory := testutil.RequireResult(datadir.Create(first.DataDirectory))(t)
	seeds := testutil.RequireResult(peer.ParseSeeds([]string{c.FormatSeeds()}))(t)
	testutil.RequireNoError(t, errors.Join(directory.SaveIdentity(peer.NewIdentity(seeds, first.Name, uint32(fsm.NewestVersion))), directory.Close()))
	setSeeds(second, second.Name+"="+second.PeerAddress)
	second.Start()
	second.WaitUntilReady()
	first.Start()
	waitForReadinessText(t, first, "has no member with the peer address")
}
