package cluster

import (
	"strconv"

	"quorate/internal/testutil"
)

// GetID returns the ID of the running cluster.
func (c *Cluster) GetID() uint64 {
	c.t.Helper()
	return testutil.RequireResult(c.WaitForLeader().GetStatus())(c.t).Header.ClusterId
}

// Restore replaces the disks of all replicas, which must be stopped, by the result of `quorate snapshot restore`.
func (c *Cluster) Restore(arguments ...string) (output string) {
	c.t.Helper()
	for _, replica := range c.Replicas {
		replica.WipeDisk()
		replica.RemoveWitness()
	}
	target := c.Replicas[0]
	arguments = append([]string{
		"snapshot", "restore", "--name", target.Name, "--data-dir", target.DataDirectory, "--cluster", c.FormatSeeds(),
	}, arguments...)
	return testutil.RequireResult(RunQuorate(arguments...))(c.t)
}

// RestoreEmpty is Restore for a cluster at revision 1, without a restore delay, that the clients of formerID follow.
func (c *Cluster) RestoreEmpty(formerID uint64) {
	c.t.Helper()
	c.Restore("--empty", "--former-cluster-id", strconv.FormatUint(formerID, 16),
		"--restore-delay", "0s", "--revision", "1")
}
