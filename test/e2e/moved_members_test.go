package e2e

import (
	"testing"

	"quorate/test/cluster"
)

func TestDirectLockOutlastsReplacementOfAllEndpoints(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	holder := cluster.NewProcess(t, "holder", append(append([]string{"lock", "job", "--ttl", "5s"}, c.BuildClientFlags(c.GetEndpoints()...)...),
		"--", "sh", "-c", "echo holding >&2; sleep 30")...)
	holder.Start()
	holder.WaitForLog("holding")
	for _, old := range c.Replicas {
		replacement := c.AddReplica(old.Name)
		replacement.Start()
		requireOutput(t, "", c.RunQuorate, "member", "replace", old.Name, replacement.PeerAddress)
		waitForVoters(t, c, c.Replicas)
	}
	if exitCode := holder.WaitForExit(); exitCode != 0 {
		t.Errorf("quorate lock exited with %d, expected 0", exitCode)
	}
}
