package upgrade

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestFinalizeThroughEarlierReleaseChangesNothing(t *testing.T) {
	t.Parallel()
	c := olderReleases[2].startCluster(t, cluster.Options{ReplicaCount: 1})
	restartAll(c, previousRelease.getCommandPrefix(t))
	if _, err := c.RunQuorate("upgrade", "finalize"); err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Fatalf("finalize gave %v, expected a refusal", err)
	}
	waitForVersion(t, c, fsm.VersionQuotas)
}

// The balancer sends successive calls to replicas of different releases.
func TestRefusedFinalizeLeavesVersionOfMixedCluster(t *testing.T) {
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{})
	stopAll(c, coordinationRelease.getCommandPrefix(t))
	c.Replicas[0].CommandPrefix = nil
	c.StartAll()
	for range 20 {
		if _, err := c.RunQuorate("upgrade", "finalize"); err == nil {
			t.Fatal("finalize has succeeded beside replicas of release 0.5")
		}
	}
	waitForVersion(t, c, previousRelease.version)
}

func TestFinalizeAsksNothingAboutKeysThatVersion5HasDecided(t *testing.T) {
	t.Parallel()
	ctx, address := testutil.NewContext(t), cluster.StartEtcd(t)
	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	source := c.NewClient(address)
	for range 2 {
		lease := clientv3.WithLease(clientv3.LeaseID(grantLease(t, source)))
		testutil.RequireResult(source.Put(ctx, "carts/1001", "data", lease))(t)
	}
	replica := c.Replicas[0]
	replica.CommandPrefix = coordinationRelease.getCommandPrefix(t)
	output, err := cluster.BuildCommand(ctx, replica.CommandPrefix, "import", "--endpoints", address,
		"--name", replica.Name, "--data-dir", replica.DataDirectory, "--cluster", c.FormatSeeds()).CombinedOutput()
	if err != nil {
		t.Fatalf("import: %v: %s", err, output)
	}
	replica.CommandPrefix = nil
	c.StartAll()
	finalizeUpgrade(t, c)
}
