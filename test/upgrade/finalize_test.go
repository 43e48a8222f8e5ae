package upgrade

import (
	"strings"
	"testing"

	"quorate/internal/state/fsm"
	"quorate/test/cluster"
)

func TestFinalizeThroughEarlierReleaseChangesNothing(t *testing.T) {
	t.Parallel()
	c := releases[0].startCluster(t, cluster.Options{})
	for _, replica := range c.Replicas {
		replica.Stop()
		replica.CommandPrefix = releases[1].getCommandPrefix(t)
		replica.Start()
		c.WaitUntilReady()
	}
	if _, err := c.RunQuorate("upgrade", "finalize"); err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Fatalf("finalize gave %v, expected a refusal", err)
	}
	if output, _ := c.RunQuorate("status"); !strings.Contains(output, "cluster version 1") {
		t.Fatalf("status is %q, expected cluster version %d", output, fsm.Version1)
	}
}
