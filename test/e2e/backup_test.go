package e2e

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startFromState runs a restore or an import for one member of a new cluster, and starts that cluster.
func startFromState(t *testing.T, arguments ...string) *cluster.Cluster {
	t.Helper()
	c := cluster.New(t, cluster.Options{})
	restoreAndStart(t, c, arguments...)
	requireEqualHashes(t, c.Replicas)
	return c
}

func restoreAndStart(t *testing.T, c *cluster.Cluster, arguments ...string) {
	t.Helper()
	target := c.Replicas[len(c.Replicas)/2]
	requireOutput(t, "continues at revision", cluster.RunQuorate,
		append(arguments, "--name", target.Name, "--data-dir", target.DataDirectory, "--cluster", c.FormatSeeds())...)
	c.StartAll()
}

func killAll(c *cluster.Cluster) {
	for _, replica := range c.Replicas {
		replica.Kill()
	}
}

func TestBackupUnderLoadRestoresTwiceWithoutRepeatingTokens(t *testing.T) {
	t.Parallel()
	source := cluster.Start(t, cluster.Options{})
	ctx, sourceClient, load := newTestContext(t), source.NewClient(), startLoad(t, source)
	lease, err := sourceClient.Grant(ctx, 600)
	testutil.RequireNoError(t, err)
	// A backup must omit all state of the proxy's session.
	savedRevision := putValue(t, source.StartProxy().NewClient(), "saved", "value", clientv3.WithLease(lease.ID))
	load.otherRevisions = []int64{savedRevision}
	path := filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", source.RunQuorate, "snapshot", "save", path)
	if failures := load.finishLoad(source.Replicas); len(failures) > 0 {
		t.Errorf("%d requests failed, expected none", len(failures))
	}
	// The load never overwrites or deletes a ledger key.
	var ledgerKey string
	for _, change := range load.history.Changes {
		if change.Revision < savedRevision && strings.Contains(change.Key, "/ledger/") {
			ledgerKey = change.Key
		}
	}
	// The number of the load's leases varies, so the count is checked in a backup without them.
	for _, other := range testutil.RequireResult(sourceClient.Leases(ctx))(t).Leases {
		if other.ID != lease.ID {
			_, _ = sourceClient.Revoke(ctx, other.ID) // It may have expired.
		}
	}
	requireOutput(t, "saved", source.RunQuorate, "snapshot", "save", path+"-idle")
	requireOutput(t, `"lease_count":1,`, cluster.RunQuorate, "snapshot", "inspect", "--json", path+"-idle")
	highestToken := putValue(t, sourceClient, "later", "")
	clusterIDs := []uint64{lease.ClusterId}
	killAll(source)

	for range 2 {
		restored := startFromState(t, "snapshot", "restore", path)
		client := restored.Replicas[0].NewClient()
		response, err := client.Txn(ctx).Then(clientv3.OpGet("saved"), clientv3.OpGet(ledgerKey), clientv3.OpGet("later")).Commit()
		testutil.RequireNoError(t, err)
		saved, ledgerCount := response.Responses[0].GetResponseRange().Kvs[0], response.Responses[1].GetResponseRange().Count
		if saved.CreateRevision <= highestToken || string(saved.Value) != "value" || saved.Lease != int64(lease.ID) || ledgerCount != 1 || response.Responses[2].GetResponseRange().Count != 0 {
			t.Fatalf("restored state is %v, expected that of revision %d with the key %q", response, savedRevision, ledgerKey)
		}
		if slices.Contains(clusterIDs, response.Header.ClusterId) || response.Header.Revision <= highestToken || response.Header.Revision > time.Now().UnixMicro() {
			t.Fatalf("header is %v, expected a new cluster ID and a revision above %d", response.Header, highestToken)
		}
		if watched := <-client.Watch(ctx, "saved", clientv3.WithRev(highestToken)); !errors.Is(watched.Err(), rpctypes.ErrCompacted) {
			t.Fatalf("watch from before the restore gave %v, expected %v", watched.Err(), rpctypes.ErrCompacted)
		}
		_, err = client.Revoke(ctx, lease.ID)
		testutil.RequireNoError(t, err)
		requireOutput(t, "0\n", restored.Replicas[2].RunEtcdctl, "del", "saved")

		putValue(t, client, "later", "")
		killAll(restored)
		restored.StartAll()
		requireValue(t, client, "later", "")
		highestToken, clusterIDs = putValue(t, client, "later", ""), append(clusterIDs, response.Header.ClusterId)
		killAll(restored)
	}
}

func TestBackupOmitsCompactedValue(t *testing.T) {
	t.Parallel()
	c, path := cluster.Start(t, cluster.Options{ReplicaCount: 1}), filepath.Join(t.TempDir(), "backup")
	client := c.NewClient()
	putValue(t, client, "kept", "kept value")
	putValue(t, client, "deleted", "deleted value")
	revision := testutil.RequireResult(client.Delete(t.Context(), "deleted"))(t).Header.Revision
	testutil.RequireResult(client.Compact(t.Context(), revision))(t)
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", path)
	if content := string(testutil.RequireResult(os.ReadFile(path))(t)); strings.Contains(content, "deleted value") || !strings.Contains(content, "kept value") {
		t.Errorf("backup is %q, expected only the kept value", content)
	}
	requireOutput(t, "checksum  ok", cluster.RunQuorate, "snapshot", "inspect", path)
}

func TestRestoreRefusesBadInputBeforeWriting(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	putValue(t, c.NewClient(), "key", "value")
	directory := t.TempDir()
	path, dataDirectory := filepath.Join(directory, "backup"), filepath.Join(directory, "data")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", path)
	restore := func(arguments ...string) (string, error) {
		return cluster.RunQuorate(append([]string{"snapshot", "restore", "--data-dir", dataDirectory}, arguments...)...)
	}
	requireFailure(t, "is not empty", restore, path, "--data-dir", directory)
	requireFailure(t, "no entry for --name", restore, path, "--cluster", "other="+c.Replicas[0].PeerAddress)
	requireFailure(t, "--revision is 1", restore, path, "--revision", "1")
	requireFailure(t, "locked by another process", restore, c.Replicas[0].DataDirectory)

	intact, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	altered := slices.Clone(intact)
	altered[len(altered)/2] ^= 1
	for _, content := range [][]byte{nil, intact[:len(intact)-1], altered, append(slices.Clone(intact), 0)} {
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		requireFailure(t, "damaged", restore, path)
	}
	if _, err := os.Stat(dataDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a refused restore created its data directory: %v", err)
	}
}

func TestMajorityOfEmptyDisksWaitsForRestoreFromSurvivor(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	survivor := c.WaitForLeader()
	putValue(t, survivor.NewClient(), "key", "value")
	killAll(c)
	for _, replica := range c.ListReplicasExcept(survivor) {
		replica.WipeDisk()
		replica.Start()
	}
	survivor.Start()
	survivor.WaitForLog("restore")
	requireError(t, survivor.CheckReady(), "503")
	killAll(c)
	requireValue(t, startFromState(t, "snapshot", "restore", survivor.DataDirectory).NewClient(), "key", "value")
}

// startEtcd starts one etcd member on the address of a cluster that never runs.
func startEtcd(t *testing.T) *cluster.Replica {
	return startEtcdAs(t, cluster.New(t, cluster.Options{ReplicaCount: 1}).Replicas[0])
}

func startEtcdAs(t *testing.T, member *cluster.Replica, flags ...string) *cluster.Replica {
	clientURL, peerURL := "http://"+member.ClientAddress, "http://"+member.PeerAddress
	command := exec.CommandContext(t.Context(), cluster.BuildTool(t, "etcd"), "--data-dir", member.DataDirectory,
		"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL)
	command.Args = append(command.Args, flags...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	cluster.WaitUntil(t, "etcd is ready", member.CheckReady)
	return member
}

func TestImportFromEtcd(t *testing.T) {
	t.Parallel()
	ctx, etcd := newTestContext(t), startEtcd(t)
	source := etcd.NewClient()
	usedLease, err := source.Grant(ctx, 600)
	testutil.RequireNoError(t, err)
	unusedLease, err := source.Grant(ctx, 700)
	testutil.RequireNoError(t, err)
	for index := range 150 {
		putValue(t, source, fmt.Sprintf("key/%d\x00\xff", index%100), fmt.Sprint(index))
	}
	putValue(t, source, "\x00", "", clientv3.WithLease(usedLease.ID))
	testutil.RequireResult(source.Compact(ctx, 120, clientv3.WithCompactPhysical()))(t)
	sourceRevision := testutil.RequireResult(source.Delete(ctx, "key/1", clientv3.WithPrefix()))(t).Header.Revision

	client := startFromState(t, "import", "--endpoints", etcd.ClientAddress).NewClient()
	expected, sourceErr := source.Get(ctx, "", clientv3.WithPrefix())
	actual, err := client.Get(ctx, "", clientv3.WithPrefix())
	testutil.RequireNoError(t, errors.Join(sourceErr, err))
	if fmt.Sprint(actual.Kvs) != fmt.Sprint(expected.Kvs) || actual.Header.Revision <= sourceRevision || actual.Header.Revision > time.Now().UnixMicro() {
		t.Fatalf("imported %v at revision %d, expected %v above revision %d", actual.Kvs, actual.Header.Revision, expected.Kvs, sourceRevision)
	}
	for lease, expectedKeyCount := range map[*clientv3.LeaseGrantResponse]int{usedLease: 1, unusedLease: 0} {
		response, err := client.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())
		if err != nil || response.GrantedTTL != lease.TTL || len(response.Keys) != expectedKeyCount {
			t.Errorf("lease is %+v, %v; expected TTL %d and %d keys", response, err, lease.TTL, expectedKeyCount)
		}
	}
}

func TestImportCarriesAuth(t *testing.T) {
	t.Parallel()
	ctx, etcd := newTestContext(t), startEtcd(t)
	putValue(t, etcd.NewClient(), "secret", "value")
	enableAuth(t, &cluster.Cluster{Replicas: []*cluster.Replica{etcd}})
	arguments := []string{"import", "--endpoints", etcd.ClientAddress, "--user"}
	requireFailure(t, "permission denied", cluster.RunQuorate, append(arguments, "alice:"+alicePassword, "--data-dir", t.TempDir())...)

	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	restoreAndStart(t, c, append(arguments, "root:"+rootPassword)...)
	_, err := c.NewClient().Get(ctx, "secret")
	requireError(t, err, "user name is empty")
	_, err = c.NewClient().Authenticate(ctx, "alice", rootPassword)
	requireError(t, err, "authentication failed")
	alice, root := newUserClient(t, c.BuildClientConfig(), "alice", alicePassword), newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	putValue(t, alice, "jobs/1", "")
	_, err = alice.Get(ctx, "secret")
	requireError(t, err, "permission denied")
	requireValue(t, root, "secret", "value")

	token := fetchToken(t, c, "alice", alicePassword)
	testutil.RequireResult(root.UserChangePassword(ctx, "alice", "changed"))(t)
	requireTokenRefused(t, c, token)
}

func requireTokenRefused(t *testing.T, c *cluster.Cluster, token string) {
	t.Helper()
	ctx := metadata.AppendToOutgoingContext(newTestContext(t), "token", token)
	_, err := pb.NewKVClient(c.NewClient().ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte("jobs/1")})
	requireError(t, err, "invalid auth token")
}

// startWritingRelay returns the address of a TCP relay to etcd. The relay commits a put before
// it forwards each read from its client, so etcd's revision rises between any two sequential requests.
func startWritingRelay(t *testing.T, etcd *cluster.Replica) string {
	source := etcd.NewClient()
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	relayConnection := func(downstream net.Conn) error {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", etcd.ClientAddress)
		if err != nil {
			return err
		}
		defer upstream.Close()
		go func() { _, _ = io.Copy(downstream, upstream) }()
		for buffer := make([]byte, 32<<10); ; {
			byteCount, err := downstream.Read(buffer)
			if err != nil {
				return err
			}
			if _, err := source.Put(t.Context(), "changing", ""); err != nil {
				return err
			}
			if _, err := upstream.Write(buffer[:byteCount]); err != nil {
				return err
			}
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go func() { _ = relayConnection(downstream) }()
		}
	}()
	return listener.Addr().String()
}

func TestImportFailsIfSourceChanges(t *testing.T) {
	t.Parallel()
	etcd := startEtcd(t)
	putValue(t, etcd.NewClient(), "constant", "value")
	relayAddress := startWritingRelay(t, etcd)
	dataDirectory := t.TempDir()
	requireFailure(t, "keys changed during the import", cluster.RunQuorate, "import", "--endpoints", relayAddress, "--data-dir", dataDirectory)
	if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) > 0 {
		t.Fatalf("the failed import left %v, %v; expected an empty directory", entries, err)
	}
	requireValue(t, startFromState(t, "import", "--endpoints", relayAddress, "--point-in-time").NewClient(), "constant", "value")
}

func TestRestoreInvalidatesAuthTokens(t *testing.T) {
	t.Parallel()
	ctx, source := newTestContext(t), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, source)
	path := filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", source.RunQuorate, "snapshot", "save", path, "--user", "root:"+rootPassword)
	addRoles := func(c *cluster.Cluster, password string, roles ...string) {
		root := newUserClient(t, c.BuildClientConfig(), "root", password)
		for _, role := range roles {
			testutil.RequireResult(root.RoleAdd(ctx, role))(t)
		}
	}
	addRoles(source, rootPassword, "a", "b", "c")
	token := fetchToken(t, source, "root", rootPassword)

	restored := cluster.New(t, cluster.Options{ReplicaCount: 1})
	restoreAndStart(t, restored, "snapshot", "restore", path)
	testutil.RequireResult(newUserClient(t, restored.BuildClientConfig(), "root", rootPassword).UserChangePassword(ctx, "root", "changed"))(t)
	addRoles(restored, "changed", "a", "b")
	requireTokenRefused(t, restored, token)
}
