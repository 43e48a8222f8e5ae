package upgrade

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/service/admin"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// getArchivePath names what the release wrote: the data directories, a backup of the last
// one, and each directory's NAME.txt, which is describeState of that release after a restart.
func (r release) getArchivePath() string { return fmt.Sprintf("testdata/version%d.tar.gz", r.version) }

var (
	// recordedDirectories maps each directory to its --snapshot-log-size.
	recordedDirectories = [][2]string{{"log-only", "128MiB"}, {"snapshot", "512KiB"}}
	shouldRecord        = flag.Bool("record", false, "rewrite the archives of the selected releases")
)

func newUserClient(t *testing.T, c *cluster.Cluster, user string, endpoints ...string) *clientv3.Client {
	config := c.BuildClientConfig(endpoints...)
	config.Username, config.Password = user, user+"-password"
	client := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	return client
}

// describeState summarizes the keys, leases and permissions that a client sees, without the locks.
func describeState(t *testing.T, c *cluster.Cluster, readOptions ...clientv3.OpOption) string {
	ctx, root := t.Context(), newUserClient(t, c, "root")
	keys, digest := testutil.RequireResult(root.Get(ctx, "", append(readOptions, clientv3.WithPrefix())...))(t), sha256.New()
	keys.Kvs = slices.DeleteFunc(keys.Kvs, func(stored *mvccpb.KeyValue) bool {
		return bytes.HasPrefix(stored.Key, []byte(recordedLockPrefix))
	})
	for _, stored := range keys.Kvs {
		fmt.Fprintf(digest, "%d %d %d %d %d %d\n", stored.Key, stored.Value, stored.CreateRevision, stored.ModRevision, stored.Version, stored.Lease)
	}
	lines := []string{fmt.Sprintf("%d keys with digest %x", len(keys.Kvs), digest.Sum(nil))}
	leases := testutil.RequireResult(root.Leases(ctx))(t).Leases
	slices.SortFunc(leases, func(left, right clientv3.LeaseStatus) int { return cmp.Compare(left.ID, right.ID) })
	for _, lease := range leases {
		info := testutil.RequireResult(root.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys()))(t)
		if info.GrantedTTL != recordedLockTTLSeconds {
			lines = append(lines, fmt.Sprintf("lease %x has TTL %d and %d keys", info.ID, info.GrantedTTL, len(info.Keys)))
		}
	}
	alice := newUserClient(t, c, "alice")
	for _, key := range []string{"kept/", "large/"} {
		_, err := alice.Get(ctx, key)
		lines = append(lines, fmt.Sprintf("alice reads %s with error %v", key, err))
	}
	// A cluster without quotas adds no line.
	if quotas, err := admin.ListQuotasMethod.SendRequest(ctx, root.ActiveConnection(), nil); err == nil {
		for _, listed := range quotas {
			lines = append(lines, fmt.Sprintf("%s has a quota of %d bytes, and uses %d", listed.Prefix, listed.LimitBytes, listed.UsedBytes))
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

// describeHistory summarizes every event since the first revision.
func describeHistory(t *testing.T, c *cluster.Cluster) string {
	root, digest, eventCount := newUserClient(t, c, "root"), sha256.New(), 0
	revision := testutil.RequireResult(root.Get(t.Context(), "key"))(t).Header.Revision
	for response := range root.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(1)) {
		testutil.RequireNoError(t, response.Err())
		for _, event := range response.Events {
			fmt.Fprintf(digest, "%v %d %d %d\n", event.Type, event.Kv.Key, event.Kv.Value, event.Kv.ModRevision)
		}
		if eventCount += len(response.Events); response.Events[len(response.Events)-1].Kv.ModRevision >= revision {
			break
		}
	}
	return fmt.Sprintf("%d events through revision %d with digest %x\n", eventCount, revision, digest.Sum(nil))
}

func TestRecordedDataOpensWhole(t *testing.T) { runForEachRelease(t, releases, checkRecordedData) }

func checkRecordedData(t *testing.T, previous release) {
	if *shouldRecord {
		recordArchive(t, previous)
	}
	directory := t.TempDir()
	testutil.RequireNoError(t, exec.Command("tar", "-xzf", previous.getArchivePath(), "-C", directory).Run())
	readExpected := func(name string) string {
		return string(testutil.RequireResult(os.ReadFile(filepath.Join(directory, name+".txt")))(t))
	}
	for _, recorded := range recordedDirectories {
		t.Run("serve "+recorded[0], func(t *testing.T) {
			c := cluster.New(t, cluster.Options{ReplicaCount: 1})
			c.Replicas[0].RestoreDisk(filepath.Join(directory, recorded[0]))
			// The second start replays the same entries, followed by the one that raises the version.
			for range 2 {
				c.StartAll()
				if actual, expected := describeState(t, c)+describeHistory(t, c)+describeLocks(t, c), readExpected(recorded[0]); actual != expected {
					t.Fatalf("state is\n%sexpected\n%s", actual, expected)
				}
				testutil.RequireResult(c.RunQuorate("upgrade", "finalize", "--user", "root:root-password"))(t)
				c.Replicas[0].Stop()
			}
			if previous.version >= fsm.VersionContenders {
				c.StartAll()
				checkRecordedLocks(t, c)
			}
		})
	}
	for source, name := range map[string]string{"backup": "snapshot", "snapshot": "snapshot", "log-only": "log-only"} {
		t.Run("restore "+source, func(t *testing.T) {
			c := cluster.New(t, cluster.Options{ReplicaCount: 1})
			testutil.RequireResult(cluster.RunQuorate("snapshot", "restore", filepath.Join(directory, source), "--revision", "999999",
				"--restore-delay", "5m", "--name", c.Replicas[0].Name, "--data-dir", c.Replicas[0].DataDirectory, "--cluster", c.FormatSeeds()))(t)
			c.StartAll()
			// Leased keys get their new revisions after the first one.
			actual := describeState(t, c, clientv3.WithRev(1_000_000))
			if expected := readExpected(name); !strings.HasPrefix(expected, actual) {
				t.Fatalf("state is\n%sexpected, besides the history\n%s", actual, expected)
			}
			checkCurrentKeys(t, c, 1_000_000)
			if previous.version >= fsm.VersionContenders {
				checkRestoredLocks(t, c)
			}
		})
	}
}

// checkCurrentKeys requires that a restore has changed only the revisions of leased keys after firstRevision, besides
// the locks.
func checkCurrentKeys(t *testing.T, c *cluster.Cluster, firstRevision int64) {
	root := newUserClient(t, c, "root")
	listKeys := func(revision int64) []*mvccpb.KeyValue {
		response := testutil.RequireResult(root.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision)))(t)
		return slices.DeleteFunc(response.Kvs, func(stored *mvccpb.KeyValue) bool {
			return bytes.HasPrefix(stored.Key, []byte(recordedLockPrefix))
		})
	}
	formerKeys, currentKeys := listKeys(firstRevision), listKeys(0)
	if len(currentKeys) != len(formerKeys) {
		t.Fatalf("the key count is %d, expected %d", len(currentKeys), len(formerKeys))
	}
	for index, current := range currentKeys {
		former := formerKeys[index]
		hasExpectedRevision := current.ModRevision == former.ModRevision
		if former.Lease != 0 {
			hasExpectedRevision = current.CreateRevision > firstRevision
		}
		hasSameContent := bytes.Equal(current.Key, former.Key) && bytes.Equal(current.Value, former.Value)
		if !hasExpectedRevision || !hasSameContent || current.Lease != former.Lease {
			t.Fatalf("the restore has turned %v into %v", former, current)
		}
	}
}

func recordArchive(t *testing.T, previous release) {
	directory := t.TempDir()
	for _, recorded := range recordedDirectories {
		c := previous.startCluster(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--snapshot-log-size", recorded[1]}})
		writeRecordedState(t, c, previous)
		c.Replicas[0].Kill()
		path := filepath.Join(directory, recorded[0])
		testutil.RequireNoError(t, os.Rename(c.Replicas[0].CopyDisk(), path))
		// The witness belongs to the recording machine.
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(path, "witness-path")))
		c.StartAll()
		testutil.RequireNoError(t, os.WriteFile(path+".txt", []byte(describeState(t, c)+describeHistory(t, c)+describeLocks(t, c)), 0o600))
		testutil.RequireResult(previous.runQuorate(t, c, "snapshot", "save", filepath.Join(directory, "backup"), "--user", "root:root-password"))(t)
	}
	testutil.RequireNoError(t, exec.Command("tar", "--owner=0", "--group=0", "-czf", previous.getArchivePath(), "-C", directory, ".").Run())
}

// writeRecordedState writes auth, live leases and a mass expiry during puts, and ends with a pending large delete.
func writeRecordedState(t *testing.T, c *cluster.Cluster, previous release) {
	const tenYears, expiringLeaseCount = 10 * 365 * 24 * 3600, 2000
	for _, command := range []string{
		"user add root:root-password", "user grant-role root root", "user add alice:alice-password", "role add reader",
		"role grant-permission reader read kept/ --prefix", "user grant-role alice reader", "auth enable",
	} {
		testutil.RequireResult(c.Replicas[0].RunEtcdctl(strings.Fields(command)...))(t)
	}
	ctx, root := t.Context(), newUserClient(t, c, "root")
	withLease := clientv3.WithLease(testutil.RequireResult(root.Grant(ctx, tenYears))(t).ID)
	testutil.RequireResult(root.Grant(ctx, tenYears+1))(t)
	if previous.version >= fsm.VersionSessions {
		writeVersion2Formats(t, newUserClient(t, c, "root", c.StartProxy().ClientAddress))
	}
	if previous.version >= fsm.VersionQuotas {
		for _, command := range []string{"quota set kept/ 1MiB", "revoke certificate " + strings.Repeat("ab", 32), "revoke tokens"} {
			testutil.RequireResult(previous.runQuorate(t, c, append(strings.Fields(command), "--user", "root:root-password")...))(t)
		}
	}
	if previous.version >= fsm.VersionContenders {
		writeRecordedLocks(t, c)
	}
	for batch := range 80 {
		var puts []clientv3.Op
		for index := range 128 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("large/%02d/%03d", batch, index), "", withLease))
		}
		testutil.RequireResult(root.Txn(ctx).Then(puts...).Commit())(t)
	}
	var grants errgroup.Group
	for index := range expiringLeaseCount {
		grants.Go(func() error {
			lease, err := root.Grant(ctx, 3)
			if err == nil {
				_, err = root.Put(ctx, fmt.Sprint("expiring/", index), "", clientv3.WithLease(lease.ID))
			}
			return err
		})
	}
	testutil.RequireNoError(t, grants.Wait())
	for index, deadline := 0, time.Now().Add(hashCheckInterval); time.Now().Before(deadline); index++ {
		testutil.RequireResult(root.Put(ctx, fmt.Sprint("kept/", index%50), fmt.Sprint(index)))(t)
		time.Sleep(5 * time.Millisecond)
	}
	cluster.WaitForKeyCount(t, root, "expiring/", 0)
	testutil.RequireResult(root.Delete(ctx, "large/01", clientv3.WithRange("large0")))(t)
	testutil.RequireResult(root.Put(ctx, "large/79/000", "created again", withLease))(t)
}

// writeVersion2Formats makes numbered and conditional writes, and fills WAL segments with values that a snapshot refers to.
func writeVersion2Formats(t *testing.T, proxy *clientv3.Client) {
	for index := range 40 {
		key := fmt.Sprint("logged/", index%30)
		put := clientv3.OpPut(key, strings.Repeat(key, 16<<10))
		testutil.RequireResult(proxy.Txn(t.Context()).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).Then(put).Commit())(t)
	}
}
