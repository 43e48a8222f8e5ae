package upgrade

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/api/coordinationpb"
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
	// previous is the release from which the cluster is upgraded.
	previous release
	// journals has one lock for each of workerKinds.
	journals []*lockJournal
	// tryLockJournal has only packages and a try-lock, because the queues of etcd's API ignore a try-lock.
	tryLockJournal *lockJournal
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

// requireCoordinationFails checks the error of the new calls before an upgrade from release 0.4 is finalized.
func (c *loadedCluster) requireCoordinationFails(addresses ...string) {
	c.t.Helper()
	if c.previous.version >= fsm.VersionCoordination {
		return
	}
	for _, address := range addresses {
		client, ctx := c.NewClient(address), testutil.NewContext(c.t)
		request := &coordinationpb.AcquireRequest{Name: []byte("early"), Epoch: 1}
		request.Lease = int64(testutil.RequireResult(client.Grant(ctx, 60))(c.t).ID)
		_, err := coordinationpb.NewCoordinationClient(client.ActiveConnection()).Acquire(ctx, request)
		reason := coordinationpb.GetFailure(err).GetReason()
		if reason != coordinationpb.Failure_REASON_UPGRADE_NOT_FINALIZED ||
			!strings.Contains(err.Error(), "upgrade finalize") {
			c.t.Errorf("Acquire at %s returned %v, expected a refusal that names `upgrade finalize`", address, err)
		}
	}
}

// startProxyPair starts a host proxy behind a rack proxy, and returns both. A nil prefix selects this release.
func (c *loadedCluster) startProxyPair(rackPrefix, hostPrefix []string) (rack, host *cluster.Endpoint) {
	c.ProxyCommandPrefix = rackPrefix
	rack = c.StartProxy()
	c.ProxyCommandPrefix = hostPrefix
	return rack, c.StartProxyTo([]string{rack.ClientAddress})
}

// startLockWorkers starts one lock for each of workerKinds. All workers of the previous release
// and of etcd's API contend for each, through different elements of paths.
func (c *loadedCluster) startLockWorkers(paths [][]string) {
	const ttlSeconds = 40
	files := testutil.RequireResult(c.Certificates.IssueClient("worker"))(c.t)
	environment := []string{
		"QUORATE_CACERT=" + files.TrustedCA, "QUORATE_CERT=" + files.Certificate, "QUORATE_KEY=" + files.Key,
	}
	for lockIndex, holderKind := range workerKinds {
		journal := newLockJournal(c.t, "upgrade/"+string(holderKind), ttlSeconds, environment...)
		c.journals = append(c.journals, journal)
		getPath := func() []string { return paths[(lockIndex+len(journal.workerNames))%len(paths)] }
		for _, kind := range workerKinds {
			journal.startWorker(c.previous, kind, getPath()...)
		}
		journal.startEtcdWorker("mutex", c.NewClient(getPath()...), lockWithStockMutex)
		journal.startEtcdWorker("service", c.NewClient(getPath()...), lockWithService)
	}
	c.tryLockJournal = newLockJournal(c.t, "upgrade/try", ttlSeconds, environment...)
	c.tryLockJournal.startWorker(c.previous, goWorker, paths[0]...)
	c.tryLockJournal.startEtcdWorker("try-lock", c.NewClient(paths[1]...), tryLockOnce)
}

// waitForProgress waits for more writes through every endpoint, and for a grant to every worker.
func (c *loadedCluster) waitForProgress(proxyAddresses []string) {
	c.t.Helper()
	c.waitForWrites()
	c.waitForWritesTo(proxyAddresses...)
	for _, journal := range c.journals {
		journal.waitForAllWorkers()
	}
	c.tryLockJournal.waitForAllWorkers()
}

// finalizeWhileLocksAreHeld finalizes while one worker of each kind holds a lock, and all others wait for it.
// It then adds the workers of this release, which must queue behind them.
func (c *loadedCluster) finalizeWhileLocksAreHeld(paths [][]string) {
	c.t.Helper()
	var releaseFuncs []func()
	for index, journal := range c.journals {
		releaseFuncs = append(releaseFuncs, journal.holdLock(c.previous.getWorkerName(workerKinds[index])))
		c.waitForContenders(journal)
	}
	finalizeUpgrade(c.t, c.Cluster)
	c.tryLockJournal.startWorker(currentRelease, goWorker, paths[0]...)
	for lockIndex, journal := range c.journals {
		for index, kind := range workerKinds {
			journal.startWorker(currentRelease, kind, paths[(lockIndex+index)%len(paths)]...)
		}
	}
	for index, journal := range c.journals {
		c.waitForContenders(journal)
		releaseFuncs[index]()
	}
}

// waitForContenders waits until every worker of journal has a key in its queue.
func (c *loadedCluster) waitForContenders(journal *lockJournal) {
	c.t.Helper()
	client := c.NewClient()
	cluster.WaitUntil(c.t, "every worker contends for "+journal.lockName, func() error {
		if contenders := listContenderKeys(c.t, client, journal.lockName); len(contenders) != len(journal.workerNames) {
			return fmt.Errorf("the contenders are %v, expected those of %v", contenders, journal.workerNames)
		}
		return nil
	})
}

func TestUpgradeRollBackAndFinalizeUnderLoad(t *testing.T) {
	runForEachRelease(t, []release{previousRelease, coordinationRelease}, checkUpgradeUnderLoad)
}

func checkUpgradeUnderLoad(t *testing.T, previous release) {
	previousPrefix := previous.getCommandPrefix(t)
	options := cluster.Options{UseTLS: true, Flags: []string{"--snapshot-log-size", "1MiB"}}
	c := &loadedCluster{t: t, previous: previous, Cluster: previous.startCluster(t, options)}
	first, second, third := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	previousRack, previousHost := c.startProxyPair(previousPrefix, previousPrefix)
	_, hostBehindNewRack := c.startProxyPair(nil, previousPrefix)
	c.ProxyCommandPrefix = nil
	hostBehindPreviousRack, newProxy := c.StartProxyTo([]string{previousRack.ClientAddress}), c.StartProxy()
	proxies := []string{
		previousHost.ClientAddress, hostBehindNewRack.ClientAddress, hostBehindPreviousRack.ClientAddress,
	}
	config := audit.Config{
		Replicas: c.GetEndpoints(), Proxies: proxies,
		TLS: c.BuildTLSConfig("root"), RequestInterval: 20 * time.Millisecond,
	}
	if previous.version >= fsm.VersionCoordination {
		config.Coordination = audit.CoordinationFull
		config.HasPrimitives = true
	}
	c.recorder = testutil.RequireResult(audit.StartRecorder(config))(t)
	defer c.recorder.Close()
	c.startLockWorkers([][]string{proxies[:1], proxies[1:2], proxies[2:], c.GetEndpoints()})
	c.waitForProgress(proxies)

	t.Log("mixed cluster, led by each release")
	c.restartSequentially(nil, first, second)
	c.requireFinalizeFails(fmt.Sprintf("%q runs a release that supports cluster version %d", third.Name, previous.version))
	c.rebuildFollower(first, third)
	c.requireCoordinationFails(first.ClientAddress)
	c.rebuildFollower(third, first)
	time.Sleep(hashCheckInterval)
	waitForVersion(t, c.Cluster, previous.version)
	c.waitForProgress(proxies)

	t.Log("upgrade without finalizing, and roll back")
	third.Stop()
	c.requireFinalizeFails("does not answer")
	third.CommandPrefix = nil
	c.waitForProgress(proxies)
	waitForVersion(t, c.Cluster, previous.version)
	c.requireCoordinationFails(third.ClientAddress, newProxy.ClientAddress)
	c.restartSequentially(previousPrefix, c.Replicas...)
	c.waitForProgress(proxies)

	t.Log("upgrade and finalize")
	c.restartSequentially(nil, c.Replicas...)
	c.finalizeWhileLocksAreHeld([][]string{{newProxy.ClientAddress}, c.GetEndpoints()})
	finalizedRevision := testutil.RequireResult(c.NewClient().Get(t.Context(), "key"))(t).Header.Revision
	c.waitForProgress(proxies)

	t.Log("the previous release can neither open a data directory nor join")
	third.Stop()
	third.CommandPrefix = previousPrefix
	third.Start()
	third.WaitForLog(fmt.Sprint("needs cluster version ", fsm.NewestVersion))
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
	c.waitForWritesTo(proxies...)
	c.restartSequentially(nil, third, first)
	c.waitForProgress(proxies)

	t.Log("upgrade the proxies")
	for _, upgraded := range []*cluster.Endpoint{previousRack, previousHost, hostBehindNewRack} {
		upgraded.Stop()
		upgraded.CommandPrefix = nil
		upgraded.Start()
		upgraded.WaitUntilReady()
		c.waitForProgress(proxies)
	}
	waitForVersion(t, c.Cluster, fsm.NewestVersion)
	for _, journal := range append(c.journals, c.tryLockJournal) {
		grantees, _ := journal.readSections()
		t.Logf("%s had %d grants", journal.lockName, len(grantees))
	}

	cluster.WaitUntil(t, "every checker has input", c.recorder.CheckCoverage)
	history := testutil.RequireResult(c.recorder.Finish())(t)
	history.Primitives.MaxVersion5Revision = finalizedRevision
	for _, violation := range audit.CheckHistory(history) {
		// These two check rules of cluster version 6, and most of the record precedes it.
		if violation.Checker != "tenures" && violation.Checker != "barrier-resets" {
			t.Errorf("%s: %s", violation.Checker, violation.Description)
		}
	}
	for _, replica := range c.Replicas {
		if strings.Contains(replica.ReadLog(), "state hashes differ") {
			t.Errorf("%s reported a divergence", replica.Name)
		}
	}
}

func TestNewClusterStartsAtVersionThatAllFoundersSupport(t *testing.T) {
	t.Parallel()
	waitForVersion(t, cluster.Start(t, cluster.Options{}), fsm.NewestVersion)
	for previousIndex := range 2 {
		for _, previous := range []release{previousRelease, coordinationRelease} {
			mixed := cluster.New(t, cluster.Options{})
			mixed.Replicas[previousIndex].CommandPrefix = previous.getCommandPrefix(t)
			mixed.StartAll()
			waitForVersion(t, mixed, previous.version)
		}
	}
}

// With a member down, the others can elect a leader only if their witnesses are valid.
func TestWitnessSurvivesUpgradeAndRollback(t *testing.T) {
	runForEachRelease(t, []release{previousRelease, coordinationRelease}, checkWitnessSurvives)
}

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
