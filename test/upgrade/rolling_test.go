package upgrade

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

// hashCheckInterval is longer than the interval at which replicas compare their state hashes.
const hashCheckInterval = 6 * time.Second

// loadedCluster is a cluster under the fault suite's recorded workload.
type loadedCluster struct {
	*cluster.Cluster
	t        *testing.T
	recorder *audit.Recorder
}

// waitForWrites starts the stopped replicas and waits until each has acknowledged more writes.
func (c *loadedCluster) waitForWrites() {
	c.t.Helper()
	c.StartAll()
	c.waitForWritesTo(c.GetEndpoints()...)
}

func (c *loadedCluster) waitForWritesTo(addresses ...string) {
	c.t.Helper()
	initialCounts := c.recorder.GetCounts()
	for _, address := range addresses {
		counter := audit.FormatWriteCounter(address)
		testutil.WaitUntil(c.t, address+" acknowledges writes", func() bool { return c.recorder.GetCounts()[counter] > initialCounts[counter]+3 })
	}
}

func (c *loadedCluster) restartSequentially(commandPrefix []string, replicas ...*cluster.Replica) {
	c.t.Helper()
	for _, replica := range replicas {
		replica.Stop()
		replica.CommandPrefix = commandPrefix
		c.waitForWrites()
	}
}

// rebuildFollower makes leader send the whole state to follower.
func (c *loadedCluster) rebuildFollower(leader, follower *cluster.Replica) {
	c.t.Helper()
	cluster.WaitUntil(c.t, leader.Name+" leads", func() error {
		_, err := c.RunQuorate("member", "move-leader", leader.Name)
		return err
	})
	follower.Kill()
	follower.WipeDisk()
	c.waitForWrites()
}

func (c *loadedCluster) requireFinalizeFails(expectedText string) {
	c.t.Helper()
	_, err := cluster.RunQuorate(append([]string{"upgrade", "finalize"}, c.BuildClientFlags(c.Replicas[0].ClientAddress)...)...)
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("finalize gave %v, expected an error that contains %q", err, expectedText)
	}
}

func (c *loadedCluster) requireVersion3CommandsFail() {
	c.t.Helper()
	for _, commandLine := range []string{"quota set a/ 1MiB", "revoke tokens", "revoke certificate " + strings.Repeat("ab", 32)} {
		if _, err := c.RunQuorate(strings.Fields(commandLine)...); err == nil || !strings.Contains(err.Error(), "quorate upgrade finalize") {
			c.t.Errorf("%s returned %v, expected a refusal until the upgrade is finalized", commandLine, err)
		}
	}
}

func TestUpgradeRollBackAndFinalizeUnderLoad(t *testing.T) { runForEachRelease(t, checkRollingUpgrade) }

func checkRollingUpgrade(t *testing.T, previous release) {
	previousPrefix := previous.getCommandPrefix(t)
	c := &loadedCluster{t: t, Cluster: previous.startCluster(t, cluster.Options{UseTLS: true, Flags: []string{"--snapshot-log-size", "1MiB"}})}
	first, second, third := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	// Proxies are upgraded last, from the top. The first release has one tier.
	proxy := c.StartProxy()
	proxies := []*cluster.Endpoint{proxy}
	if previous.version >= fsm.Version2 {
		proxy = c.StartProxyTo([]string{proxy.ClientAddress})
		proxies = append(proxies, proxy)
	}
	c.recorder = testutil.RequireResult(audit.StartRecorder(audit.Config{
		Replicas: c.GetEndpoints(), Proxies: []string{proxy.ClientAddress},
		TLS: c.BuildTLSConfig("root"), RequestInterval: 20 * time.Millisecond,
	}))(t)
	defer c.recorder.Close()
	c.waitForWrites()

	t.Log("mixed cluster, led by each release")
	c.restartSequentially(nil, first, second)
	c.requireFinalizeFails(fmt.Sprintf("%q runs a release that supports cluster version %d", third.Name, previous.version))
	c.rebuildFollower(first, third)
	c.rebuildFollower(third, first)
	time.Sleep(hashCheckInterval)
	waitForVersion(t, c.Cluster, previous.version)

	t.Log("upgrade without finalizing, and roll back")
	third.Stop()
	c.requireFinalizeFails("does not answer")
	third.CommandPrefix = nil
	c.waitForWrites()
	waitForVersion(t, c.Cluster, previous.version)
	c.restartSequentially(previousPrefix, c.Replicas...)

	t.Log("upgrade and finalize")
	c.restartSequentially(nil, c.Replicas...)
	if previous.version < fsm.Version3 {
		c.requireVersion3CommandsFail()
	}
	testutil.RequireResult(c.RunQuorate("upgrade", "finalize"))(t)
	waitForVersion(t, c.Cluster, fsm.NewestVersion)

	t.Log("the previous release can neither open a data directory nor join")
	third.Stop()
	third.CommandPrefix = previousPrefix
	third.Start()
	if previous.version == fsm.Version1 {
		third.WaitForLog(fmt.Sprint("identity.json has format version ", fsm.NewestVersion))
	} else {
		third.WaitForLog(fmt.Sprint("needs cluster version ", fsm.NewestVersion))
	}
	third.WaitForExit()
	third.WipeDisk()
	third.Start()
	first.WaitForLog(fmt.Sprintf("supports cluster version %d, expected %d", previous.version, fsm.NewestVersion))
	cluster.WaitUntil(t, "the previous release waits", func() error {
		err := third.CheckReady()
		if err == nil {
			t.Fatal("the previous release serves a cluster of the newest version")
		}
		if strings.Contains(err.Error(), "not ready") {
			return nil
		}
		return err
	})
	c.waitForWritesTo(proxy.ClientAddress)
	for _, upgraded := range proxies {
		upgraded.Stop()
		upgraded.CommandPrefix = nil
		upgraded.Start()
		upgraded.WaitUntilReady()
		c.waitForWritesTo(proxy.ClientAddress)
	}
	c.restartSequentially(nil, third, first)
	waitForVersion(t, c.Cluster, fsm.NewestVersion)

	cluster.WaitUntil(t, "every checker has input", c.recorder.CheckCoverage)
	for _, violation := range audit.CheckHistory(testutil.RequireResult(c.recorder.Finish())(t)) {
		t.Errorf("%s: %s", violation.Checker, violation.Description)
	}
	for _, replica := range c.Replicas {
		if strings.Contains(replica.ReadLog(), "state hashes differ") {
			t.Errorf("%s reported a divergence", replica.Name)
		}
	}
}

func TestNewClusterStartsAtVersionThatAllFoundersSupport(t *testing.T) {
	runForEachRelease(t, checkInitialVersion)
}

func checkInitialVersion(t *testing.T, previous release) {
	waitForVersion(t, cluster.Start(t, cluster.Options{}), fsm.NewestVersion)
	for previousIndex := range 2 {
		mixed := cluster.New(t, cluster.Options{})
		mixed.Replicas[previousIndex].CommandPrefix = previous.getCommandPrefix(t)
		mixed.StartAll()
		waitForVersion(t, mixed, previous.version)
	}
}

// With a member down, the others can elect a leader only if their witnesses are valid.
func TestWitnessSurvivesUpgradeAndRollback(t *testing.T) { runForEachRelease(t, checkWitnessSurvives) }

func checkWitnessSurvives(t *testing.T, previous release) {
	c := previous.startCluster(t, cluster.Options{})
	c.Replicas[2].Stop()
	for _, commandPrefix := range [][]string{nil, previous.getCommandPrefix(t), nil} {
		// Both replicas store their witness before they acknowledge this write.
		cluster.WaitUntil(t, "a write commits", func() error {
			_, err := c.RunQuorate("put", "key", "value")
			return err
		})
		for _, replica := range c.Replicas[:2] {
			replica.Kill()
			replica.CommandPrefix = commandPrefix
			replica.Start()
		}
		c.WaitUntilReady()
	}
}

// Release 5c152d4 issues no renewal tokens.
func TestKeepAliveStreamOfNewProxyContinuesOnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	replica, previousPrefix := c.Replicas[0], releases[1].getCommandPrefix(t)
	replica.CommandPrefix = previousPrefix
	c.StartAll()
	restartReplica := func(commandPrefix []string) {
		replica.Kill()
		replica.CommandPrefix = commandPrefix
		c.StartAll()
	}
	restartReplica(nil)
	client, ctx := c.StartProxy().NewClient(), testutil.NewContext(t)
	testutil.RequireResult(client.UserAdd(ctx, "root", "root"))(t)
	testutil.RequireResult(client.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	ctx = metadata.AppendToOutgoingContext(ctx, "token", testutil.RequireResult(client.Authenticate(ctx, "root", "root"))(t).Token)
	stream := testutil.RequireResult(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))(t)
	// Meanwhile the proxy asks for a renewal token.
	time.Sleep(time.Second)
	restartReplica(previousPrefix)
	testutil.RequireNoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	testutil.RequireResult(stream.Recv())(t)
}
