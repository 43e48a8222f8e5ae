package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

func waitForOutput(t *testing.T, expectedText string, getOutput func() string) {
	t.Helper()
	cluster.WaitUntil(t, "the output has "+expectedText, func() error {
		if output := getOutput(); !strings.Contains(output, expectedText) {
			return fmt.Errorf("output is %s", output)
		}
		return nil
	})
}

func TestSpareReplacesDestroyedLeaderBehindProxies(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--zone", "a"}})
	rackProxy := c.StartProxy()
	hostProxy := c.StartProxyTo([]string{rackProxy.ClientAddress})
	spare := c.AddReplica("s1")
	spare.Arguments = append(spare.Arguments, "--spare", "--spare-delay", "1h")
	requireOutput(t, "learner", c.RunQuorate, "member", "add", "--learner", spare.Name, spare.PeerAddress)
	spare.Start()
	getStatus := func() string {
		output, err := c.RunQuorate("status", "--timeout", "1s")
		return fmt.Sprint(output, err)
	}
	getMetrics := func() string { return string(spare.FetchPage("/metrics")) }
	waitForOutput(t, "; 1 spare", getStatus)
	waitForOutput(t, "quorate_cluster_spares 1", getMetrics)
	requireOutput(t, " spare ", cluster.RunQuorate, "member", "list", "--endpoints", hostProxy.ClientAddress)

	load := &checkedLoad{t: t, Recorder: testutil.RequireResult(audit.StartRecorder(audit.Config{
		Replicas: []string{hostProxy.ClientAddress, rackProxy.ClientAddress}, BalancesAllClients: true,
		RequestInterval: 10 * time.Millisecond, OperationTimeout: 10 * time.Second,
	}))(t)}
	t.Cleanup(load.Close)
	load.waitForProgress()

	dead := c.WaitForLeader()
	dead.Kill()
	c.Replicas = c.ListReplicasExcept(dead)
	countdown := "spare s1 replaces " + dead.Name + " in "
	waitForOutput(t, countdown, func() string { return string(spare.FetchPage("/ui/cluster")) })
	waitForOutput(t, countdown, getStatus)
	waitForOutput(t, "quorate_spare_replacement_pending 1", func() string { return string(c.WaitForLeader().FetchPage("/metrics")) })

	// The long delay kept the countdown visible on a slow machine.
	spare.Stop()
	spare.Arguments = append(spare.Arguments, "--spare-delay", "3s")
	spare.Start()
	waitForVoters(t, c, c.Replicas)
	waitForOutput(t, "ok; replaced "+dead.Name, getStatus)
	waitForOutput(t, "quorate_cluster_spares 0", getMetrics)
	spare.WaitForLog("a spare replaces a dead voter")

	dead.Start()
	requireNoRestartExit(t, dead)
	// The remaining majority includes the former spare.
	c.Replicas[0].Kill()
	if failures := load.finishLoad(c.Replicas[1:]); len(failures) > 0 {
		t.Errorf("%d requests failed, expected none: %+v", len(failures), failures)
	}
}

func TestSpareDelayBelowMinimumIsRefused(t *testing.T) {
	t.Parallel()
	requireFailure(t, "--spare-delay is 1s, expected at least 3s", cluster.RunQuorate,
		"serve", "--name", "s1", "--data-dir", t.TempDir(), "--spare", "--spare-delay", "1s")
}

func TestReplaceStopsOnceSpareHasReplacedMember(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	dead, spare := c.Replicas[1], c.AddReplica("s1")
	spare.Arguments = append(spare.Arguments, "--spare", "--spare-delay", "3s")
	requireOutput(t, "learner", c.RunQuorate, "member", "add", "--learner", spare.Name, spare.PeerAddress)
	survivors := c.ListReplicasExcept(dead)
	replacement := c.AddReplica(dead.Name)
	command := cluster.NewProcess(t, "replace", append(
		[]string{"member", "replace", dead.Name, replacement.PeerAddress}, c.BuildClientFlags(survivors[0].ClientAddress)...)...)
	command.Start()
	command.WaitForLog("has caught up")
	dead.Kill()
	spare.Start()
	command.WaitForLog("the new member stays a learner")
	if exitCode := command.WaitForExit(); exitCode == 0 {
		t.Error("member replace exited with 0, expected a failure")
	}
	requireFailure(t, "has 3 voters without it", cluster.RunQuorate, append(
		[]string{"member", "replace", dead.Name, replacement.PeerAddress}, c.BuildClientFlags(survivors[0].ClientAddress)...)...)
}
