package e2e

import (
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestSameCommandRestartsReplicaWhateverHappenedToItsDisk(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--snapshot-log-size", "256KiB"}})
	load := startLoad(t, c)
	for _, changeDisk := range []func(replica *cluster.Replica){
		func(*cluster.Replica) {},
		(*cluster.Replica).RemoveWitness,
		(*cluster.Replica).WipeDisk,
		func(replica *cluster.Replica) {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(replica.DataDirectory, "identity.json"), []byte("damaged"), 0o600))
		},
		func(replica *cluster.Replica) {
			oldDisk := replica.CopyDisk()
			c.StartAll()
			load.waitForProgress()
			replica.Kill()
			replica.RestoreDisk(oldDisk)
		},
	} {
		replica := c.WaitForLeader()
		replica.Kill()
		changeDisk(replica)
		load.waitForProgress()
		c.StartAll()
	}
	load.finishLoad(c.Replicas)
}

func TestOldDiskIsDetectedAfterRunThroughSymlink(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	restored, intact, lagging := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	putValue(t, c.NewClient(), "key", "old")
	killAll(c)
	oldDisk, link, arguments := restored.CopyDisk(), filepath.Join(t.TempDir(), "link"), restored.Arguments
	testutil.RequireNoError(t, os.Symlink(restored.DataDirectory, link))
	restored.Arguments = append(slices.Clone(arguments), "--data-dir", link)
	c.StartAll()
	lagging.Kill()
	cluster.WaitUntil(t, "two replicas commit a write", func() error {
		_, err := restored.RunEtcdctl("put", "key", "new")
		return err
	})
	killAll(c)

	restored.RestoreDisk(oldDisk)
	restored.Arguments = arguments
	restored.Start()
	lagging.Start()
	cluster.WaitUntil(t, "the cluster waits for the third member", func() error {
		if restored.CheckReady() == nil {
			t.Fatal("two replicas that lack an acknowledged write serve reads")
		}
		return checkStatusNamesTrustDisk(c)
	})
	intact.Start()
	c.WaitUntilReady()
	requireValue(t, restored.NewClient(), "key", "new")
}

func checkStatusNamesTrustDisk(c *cluster.Cluster) error {
	if output, err := c.RunQuorate("status"); err == nil || !strings.Contains(output, "trust-disk") {
		return fmt.Errorf("status gave %q, %w", output, err)
	}
	return nil
}

func TestTrustDiskEndsWaitAfterMajorityReboot(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	putValue(t, c.NewClient(), "key", "value")
	requireOutput(t, "leader", c.RunQuorate, "status")
	killAll(c)
	rebooted := c.Replicas[:2]
	for _, replica := range rebooted {
		replica.RemoveWitness()
		replica.Start()
	}
	cluster.WaitUntil(t, "status names the command", func() error { return checkStatusNamesTrustDisk(c) })
	// One replica is stopped and the other keeps running. The command gets neither their witness directory nor their path.
	stopped := rebooted[1]
	for _, replica := range rebooted {
		requireError(t, replica.CheckReady(), "503")
		if replica == stopped {
			replica.Stop()
		}
		link := filepath.Join(t.TempDir(), "link")
		testutil.RequireNoError(t, os.Symlink(replica.DataDirectory, link))
		requireOutput(t, "is trusted", cluster.RunQuorate, "recover", "trust-disk", "--data-dir", link)
	}
	stopped.Start()
	c.WaitUntilReady()
	requireValue(t, rebooted[0].NewClient(), "key", "value")
}

func TestServeRefusesBadConfiguration(t *testing.T) {
	t.Parallel()
	replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	serve := func(flags ...string) (string, error) {
		return cluster.RunQuorate(slices.Concat(replica.Arguments, flags)...)
	}
	requireFailure(t, "locked by another process", serve)
	requireFailure(t, "not a loopback address", serve, "--listen-client", "0.0.0.0:12379")
	requireFailure(t, "not a loopback address", serve, "--listen-peer", ":12380")
	requireFailure(t, "--peer-trusted-ca-file", serve, "--peer-cert-file", "peer.crt")
	requireFailure(t, "certificate file and a key file", serve, "--trusted-ca-file", "ca.crt")
	requireFailure(t, "no entry for --name", serve, "--name", "n2")
	requireFailure(t, "expected read-index or lease", serve, "--read-mode", "stale")
	requireFailure(t, "expected a positive number", serve, "--quota", "8GB")
	requireFailure(t, "--election-timeout is 0s", serve, "--election-timeout", "0")
	requireFailure(t, "inside --data-dir", serve, "--witness-dir", filepath.Join(replica.DataDirectory, "witness"))
	otherDirectory := t.TempDir()
	requireFailure(t, "--listen-client: listen", serve, "--data-dir", otherDirectory, "--listen-peer", "http://"+replica.Host+":12381")
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(otherDirectory, "member/wal/0.wal"), 0o700))
	requireFailure(t, "quorate import", serve, "--data-dir", otherDirectory)
	replica.Stop()
	requireFailure(t, `belongs to member "n1"`, serve, "--name", "n2", "--cluster", "n2="+replica.Host+":1")

	testutil.RequireNoError(t, filepath.Walk(replica.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access for the owner only", path, info.Mode())
		}
		return err
	}))
}

func TestQuotaFromEnvironmentRaisesAlarmUntilKeysAreDeleted(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1, Environment: []string{"QUORATE_QUOTA=64KiB"}}).NewClient()
	ctx := newTestContext(t)
	requireAlarmCount := func(expected int) {
		t.Helper()
		if response, err := client.AlarmList(ctx); err != nil || len(response.Alarms) != expected {
			t.Fatalf("alarms are %v, %v; expected %d", response, err, expected)
		}
	}
	var err error
	for index := 0; err == nil && index < 100; index++ {
		_, err = client.Put(ctx, fmt.Sprint("key/", index), strings.Repeat("v", 10<<10))
	}
	requireError(t, err, rpctypes.ErrNoSpace.Error())
	requireAlarmCount(1)
	_, err = client.Delete(ctx, "key/", clientv3.WithPrefix())
	testutil.RequireNoError(t, err)
	requireAlarmCount(0)
	putValue(t, client, "key", "value")
}

// findFreeBasePort returns a port below the ephemeral range from which portCount ports are free.
func findFreeBasePort(t *testing.T, portCount int) int {
	basePort := 20000 + 100*(os.Getpid()%100)
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			basePort = port + 1
			continue
		}
		testutil.RequireNoError(t, listener.Close())
	}
	return basePort
}

func TestDevStartsAndStopsAllReplicas(t *testing.T) {
	t.Parallel()
	basePort, directory := findFreeBasePort(t, 30), t.TempDir()
	endpoints := fmt.Sprintf("127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d", basePort, basePort+10, basePort+20)
	arguments := []string{"dev", "--replicas", "3", "--base-port", fmt.Sprint(basePort), "--data-dir", directory, "--", "--witness-dir", testutil.MakeMemoryDirectory(t)}
	requireFailure(t, "unknown flag: --unknown", cluster.RunQuorate, append(slices.Clone(arguments), "--unknown")...)

	// The second run needs the ports and the locks that the first one held.
	for _, command := range [][]string{{"put", "key", "value"}, {"get", "key"}} {
		dev := cluster.NewProcess(t, "dev", arguments...)
		dev.Start()
		dev.WaitForLog("ready: " + endpoints)
		requireOutput(t, "", cluster.RunQuorate, append(command, "--endpoints", endpoints)...)
		requireOutput(t, "value", cluster.RunQuorate, "get", "key", "--endpoints", endpoints)
		requireFailure(t, "choose another --base-port", cluster.RunQuorate, arguments...)
		dev.Stop()
	}
}

// It is not parallel, because findFreeBasePort reserves nothing.
func TestDevStartsSmallerClusterInErasedDirectory(t *testing.T) {
	basePort, directory := findFreeBasePort(t, 30), filepath.Join(t.TempDir(), "data")
	for _, replicaCount := range []string{"3", "1"} {
		dev := cluster.NewProcess(t, "dev", "dev", "--replicas", replicaCount, "--base-port", fmt.Sprint(basePort), "--data-dir", directory)
		dev.Start()
		dev.WaitForLog("ready: ")
		dev.Stop()
		testutil.RequireNoError(t, os.RemoveAll(directory))
	}
}

func TestReplicaWithoutIdentitySaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{UseTLS: true})
	c.Replicas[1].Start()
	const reason = "n2 is waiting to join a cluster: a new cluster needs every member, and n1 does not answer"
	cluster.WaitUntil(t, "/readyz gives the reason", func() error {
		if err := c.Replicas[1].CheckReady(); err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("/readyz gave %w", err)
		}
		return nil
	})
	requireFailure(t, reason, c.RunQuorate, "status")
	c.StartAll()
	putValue(t, c.Replicas[1].NewClient(), "key", "value")
}

func TestRecreatedClusterRefusesDiskOfItsPredecessor(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	putValue(t, c.NewClient(), "key", "former")
	killAll(c)
	stale := c.Replicas[2]
	formerDisk := stale.CopyDisk()
	for _, replica := range c.Replicas {
		replica.WipeDisk()
	}
	c.StartAll()
	putValue(t, c.NewClient(), "key", "current")
	stale.Kill()
	stale.RestoreDisk(formerDisk)
	stale.Start()
	stale.WaitForLog("cluster ID of")
	requireError(t, stale.CheckReady(), "")
	requireValue(t, c.Replicas[0].NewClient(), "key", "current")
}

func TestClientsCannotTakeTheDescriptorsThatFilesNeed(t *testing.T) {
	t.Parallel()
	const descriptorCount = 200
	replica := cluster.Start(t, cluster.Options{
		ReplicaCount:     1,
		GetCommandPrefix: func(int) []string { return []string{"prlimit", fmt.Sprint("--nofile=", descriptorCount)} },
		// Each poller has four to six descriptors, so those of 32 cores can leave none for a client.
		Environment: []string{"GOMAXPROCS=4"},
	}).Replicas[0]
	client := replica.NewClient()
	putValue(t, client, "key", "before")
	for index := range 2 * descriptorCount {
		conn, err := net.Dial("tcp", replica.ClientAddress)
		testutil.RequireNoError(t, err)
		defer conn.Close()
		// The server may have closed the connection already.
		_, _ = io.WriteString(conn, []string{http2.ClientPreface, "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n"}[index%2])
	}
	replica.WaitForLog("too many connections")
	cluster.WaitUntil(t, "descriptors are free", func() error {
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", replica.GetPID()))
		if len(entries) > descriptorCount*7/8 {
			return fmt.Errorf("%d descriptors are open", len(entries))
		}
		return err
	})
	putValue(t, client, "key", "after")
}
