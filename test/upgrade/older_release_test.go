package upgrade

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const stopAllAdvice = "stop all replicas, and then start all of them with release 0.6"

// commitOnAll writes key through each replica, and reads it there, so that each has saved its witness.
func commitOnAll(t *testing.T, c *cluster.Cluster, key string) {
	t.Helper()
	for _, replica := range c.Replicas {
		client := replica.NewClient()
		cluster.WaitUntil(t, replica.Name+" commits", func() error {
			_, err := client.Put(testutil.NewContext(t), key, "value")
			return err
		})
	}
}

// checkUpgradeWithMemberDown starts this release on two of the three stopped replicas of c, which has keyCount keys.
func checkUpgradeWithMemberDown(t *testing.T, c *cluster.Cluster, keyCount int64) {
	stopAll(c, nil)
	for _, replica := range c.Replicas[:2] {
		replica.Start()
	}
	for _, replica := range c.Replicas[:2] {
		replica.WaitUntilReady()
		cluster.WaitForKeyCount(t, replica.NewClient(), "", keyCount)
	}
	c.StartAll()
	waitForVersion(t, c, fsm.VersionContenders)
	finalizeUpgrade(t, c)
	cluster.WaitForKeyCount(t, c.Replicas[2].NewClient(), "", keyCount)
}

func TestOlderDataIsRaisedAfterStopOfAllReplicas(t *testing.T) {
	runForEachRelease(t, olderReleases, func(t *testing.T, older release) {
		c := older.startCluster(t, cluster.Options{})
		commitOnAll(t, c, "older")
		checkUpgradeWithMemberDown(t, c, 1)
	})
}

// Beside an older process, release 0.4 saves a record of it among the verifications.
func TestOlderDataOfUnfinalizedPreviousReleaseIsRaised(t *testing.T) {
	const recordTag = 1 << 62
	runForEachRelease(t, olderReleases, func(t *testing.T, older release) {
		c := older.startCluster(t, cluster.Options{})
		commitOnAll(t, c, "older")
		for _, replica := range c.Replicas[:2] {
			replica.Stop()
			replica.CommandPrefix = previousRelease.getCommandPrefix(t)
			c.StartAll()
		}
		commitOnAll(t, c, "mixed")
		for _, replica := range c.Replicas[:2] {
			cluster.WaitUntil(t, replica.Name+" has saved a record", func() error {
				content, err := os.ReadFile(filepath.Join(replica.DataDirectory, "floor"))
				if err == nil && !strings.Contains(string(content), strconv.Itoa(recordTag)) {
					return fmt.Errorf("the file floor holds %q", content)
				}
				return err
			})
		}
		checkUpgradeWithMemberDown(t, c, 2)
	})
}

// checkReplicaIsRefused starts this release on one member of c, and then rolls that member back.
func checkReplicaIsRefused(t *testing.T, c *cluster.Cluster, expectedText string) {
	upgraded := c.Replicas[2]
	commitOnAll(t, c, "key")
	formerPrefix := upgraded.CommandPrefix
	upgraded.Stop()
	upgraded.CommandPrefix = nil
	upgraded.Start()
	upgraded.WaitForLog(expectedText)
	upgraded.WaitForLog(stopAllAdvice)
	c.Replicas[1].Stop()
	if putWithTimeout(t, c.Replicas[0], 2*time.Second) == nil {
		t.Fatal("the two releases have formed a majority")
	}
	upgraded.Stop()
	upgraded.CommandPrefix = formerPrefix
	c.StartAll()
}

func TestOlderPeerIsRefused(t *testing.T) {
	runForEachRelease(t, olderReleases, func(t *testing.T, older release) {
		checkReplicaIsRefused(t, older.startCluster(t, cluster.Options{}), "runs release "+older.name)
	})
}

func TestUnfinalizedPeerOfPreviousReleaseIsRefused(t *testing.T) {
	t.Parallel()
	c := olderReleases[2].startCluster(t, cluster.Options{})
	restartAll(c, previousRelease.getCommandPrefix(t))
	checkReplicaIsRefused(t, c, "runs release 0.4 below cluster version 4")
}

func TestOlderFounderIsRefused(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ReplicaCount: 2})
	c.Replicas[1].CommandPrefix = olderReleases[2].getCommandPrefix(t)
	for _, replica := range c.Replicas {
		replica.Start()
	}
	c.Replicas[0].WaitForLog(stopAllAdvice)
}

// startUnreadyProxy starts a proxy that is not expected to become ready, and returns a function that writes through it.
func startUnreadyProxy(t *testing.T, commandPrefix []string, upstream string) (*cluster.Process, func() error) {
	address := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	proxy := cluster.NewProcess(t, "proxy", "proxy", "--listen", address, "--endpoints", upstream)
	proxy.CommandPrefix = commandPrefix
	proxy.Start()
	proxy.WaitForLog("serving clients")
	config := clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()}
	client := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	return proxy, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := client.Put(ctx, "key", "value")
		return err
	}
}

func TestOlderProxyIsRefused(t *testing.T) {
	runForEachRelease(t, olderReleases, func(t *testing.T, older release) {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		for _, upstream := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
			_, putKey := startUnreadyProxy(t, older.getCommandPrefix(t), upstream.ClientAddress)
			const expectedText = "the proxy runs release 0.3 or earlier"
			err := putKey()
			if err == nil {
				t.Fatalf("%s has executed the write of a proxy of release %s", upstream.Name, older.name)
			}
			// Only release 0.1 passes the refusal on to its client.
			if !strings.Contains(err.Error(), expectedText) {
				upstream.WaitForLog(expectedText)
			}
		}
		cluster.WaitForKeyCount(t, c.NewClient(), "key", 0)
	})
}

func TestOlderUpstreamIsRefused(t *testing.T) {
	runForEachRelease(t, olderReleases, func(t *testing.T, older release) {
		c := older.startCluster(t, cluster.Options{ReplicaCount: 1})
		for _, upstream := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
			proxy, putKey := startUnreadyProxy(t, nil, upstream.ClientAddress)
			proxy.WaitForLog("upgrade the replicas first")
			if putKey() == nil {
				t.Fatalf("a write has passed through %s of release %s", upstream.Name, older.name)
			}
		}
	})
}

func TestAmbiguousContenderInOlderDataNeedsChoice(t *testing.T) {
	t.Parallel()
	c, ctx := olderReleases[2].startCluster(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	client, replica := c.NewClient(), c.Replicas[0]
	formerLeaseID := testutil.RequireResult(client.Grant(ctx, 3600))(t).ID
	holderKey := fmt.Sprintf("job/%x", formerLeaseID)
	for _, leaseID := range []clientv3.LeaseID{formerLeaseID, testutil.RequireResult(client.Grant(ctx, 3600))(t).ID} {
		testutil.RequireResult(client.Put(ctx, holderKey, "", clientv3.WithLease(leaseID)))(t)
	}
	laterRevision := testutil.RequireResult(client.Put(ctx, "later", ""))(t).Header.Revision
	testutil.RequireResult(client.Compact(ctx, laterRevision))(t)
	stopAll(c, nil)
	replica.Start()
	const exitNoRestart = 78
	if exitCode := replica.WaitForExit(); exitCode != exitNoRestart || !strings.Contains(replica.ReadLog(), holderKey) {
		t.Fatalf("the exit code is %d, expected %d and a list with %s", exitCode, exitNoRestart, holderKey)
	}
	replica.Arguments = append(replica.Arguments, "--ambiguous-contenders=data")
	c.StartAll()
	waitForVersion(t, c, fsm.VersionContenders)
}
