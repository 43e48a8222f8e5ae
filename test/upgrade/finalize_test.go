package upgrade

import (
	"strings"
	"testing"

	"quorate/internal/state/fsm"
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
