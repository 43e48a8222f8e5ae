package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/time/rate"

	"quorate/internal/kv"
	"quorate/internal/service/archive"
	"quorate/internal/service/backup"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// archiverProcess is `quorate archive run`.
type archiverProcess struct {
	*cluster.Process
	metricsAddress string
}

func startArchiver(t *testing.T, c *cluster.Cluster, location string, flags ...string) *archiverProcess {
	t.Helper()
	metricsAddress := cluster.ReserveSubnet(t) + ".1:12381"
	arguments := slices.Concat([]string{"archive", "run", "--archive", location, "--listen-metrics", metricsAddress},
		c.BuildClientFlags(c.GetEndpoints()...), flags)
	process := cluster.NewProcess(t, "archiver", arguments...)
	process.Start()
	return &archiverProcess{process, metricsAddress}
}

func readMetric(address, name string) (float64, error) {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(body)
	if err != nil || match == nil {
		return 0, fmt.Errorf("no metric %s in %d bytes: %w", name, len(body), err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

func waitForMetric(t *testing.T, address, name string, isExpected func(float64) bool) {
	t.Helper()
	cluster.WaitUntil(t, name+" has the expected value", func() error {
		value, err := readMetric(address, name)
		if err == nil && !isExpected(value) {
			err = fmt.Errorf("the value is %v", value)
		}
		return err
	})
}

func openArchive(ctx context.Context, location string) (*archive.Archive, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	return archive.Open(ctx, store)
}

// waitUntilArchived waits until a restore reaches the present end of the cluster's log.
func waitUntilArchived(t *testing.T, c *cluster.Cluster, location string) {
	t.Helper()
	index := testutil.RequireResult(c.WaitForLeader().GetStatus())(t).RaftIndex
	cluster.WaitUntil(t, fmt.Sprintf("the archive reaches index %d", index), func() error {
		source, err := openArchive(t.Context(), location)
		if err != nil {
			return err
		}
		if head, err := source.ReadHead(t.Context()); err != nil || head.LastIndex < index {
			return fmt.Errorf("the head is %+v: %w", head, err)
		}
		_, err = source.LoadState(t.Context(), archive.RestorePoint{})
		return err
	})
}

func verifyArchive(t *testing.T, location string) (report archive.Report) {
	t.Helper()
	output := testutil.RequireResult(cluster.RunQuorate("archive", "verify", "--archive", location, "--json"))(t)
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	return report
}

// restoreKeys runs `quorate archive restore`, and returns the keys in the data directory that it has written.
func restoreKeys(t *testing.T, location string, flags ...string) (map[string]string, error) {
	t.Helper()
	dataDirectory := filepath.Join(t.TempDir(), "data")
	arguments := slices.Concat([]string{"archive", "restore", "--archive", location, "--data-dir", dataDirectory}, flags)
	if _, err := cluster.RunQuorate(arguments...); err != nil {
		return nil, err
	}
	_, machine, err := backup.LoadDataDirectory(dataDirectory, false)
	testutil.RequireNoError(t, err)
	keys := map[string]string{}
	machine.GetStore().Begin().Scan([]byte{0}, []byte{0}, func(stored kv.KeyValue) bool {
		keys[string(stored.Key)] = describeVersion(stored.Value, stored.Lease, stored.ModRevision)
		return true
	})
	return keys, nil
}

// describeVersion omits the revision of a leased key, which a restore replaces.
func describeVersion(value []byte, leaseID, modRevision int64) string {
	if leaseID != 0 {
		return fmt.Sprintf("%q on lease %x", value, leaseID)
	}
	return fmt.Sprintf("%q of revision %d", value, modRevision)
}

// recordedHistory holds every event of a cluster, as a watch has delivered it.
type recordedHistory []*clientv3.Event

func readHistory(t *testing.T, client *clientv3.Client) (history recordedHistory) {
	t.Helper()
	ctx, cancel := context.WithCancel(testutil.NewContext(t))
	defer cancel()
	lastRevision := testutil.RequireResult(client.Get(ctx, "any"))(t).Header.Revision
	for response := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(1)) {
		testutil.RequireNoError(t, response.Err())
		if history = append(history, response.Events...); history.getLastRevision() >= lastRevision {
			return history
		}
	}
	t.Fatalf("the watch ended after %d events", len(history))
	return nil
}

func (h recordedHistory) getLastRevision() int64 { return h[len(h)-1].Kv.ModRevision }

// listKeysAt omits the contenders of locks, which a restore deletes.
func (h recordedHistory) listKeysAt(revision int64) map[string]string {
	keys := map[string]string{}
	for _, event := range h {
		switch key := string(event.Kv.Key); {
		case event.Kv.ModRevision > revision || strings.HasPrefix(key, lockName):
		case event.Type == mvccpb.DELETE:
			delete(keys, key)
		default:
			keys[key] = describeVersion(event.Kv.Value, event.Kv.Lease, event.Kv.ModRevision)
		}
	}
	return keys
}

func requireKeys(t *testing.T, description string, actual, expected map[string]string) {
	t.Helper()
	if !maps.Equal(actual, expected) {
		t.Fatalf("%s differs from the recorded history (-expected +actual):\n%s", description, cmp.Diff(expected, actual))
	}
}

const lockName = "locks/shared"

// startLoad makes mixed writes until stopLoad. It ignores failures, because the watch records what has happened.
func startLoad(t *testing.T, client *clientv3.Client) (stopLoad func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	limiter := rate.NewLimiter(400, 4)
	for range 4 {
		workers.Go(func() {
			for limiter.Wait(ctx) == nil {
				requestCtx, cancelRequest := context.WithTimeout(ctx, 2*time.Second)
				makeRandomWrite(requestCtx, client)
				cancelRequest()
			}
		})
	}
	stopLoad = func() {
		cancel()
		workers.Wait()
	}
	t.Cleanup(stopLoad)
	return stopLoad
}

func makeRandomWrite(ctx context.Context, client *clientv3.Client) {
	key := fmt.Sprintf("data/%d/key-%d", rand.IntN(8), rand.IntN(20))
	value := strings.Repeat(strconv.Itoa(rand.Int()), 1+rand.IntN(2)*rand.IntN(100))
	switch choice := rand.IntN(20); choice {
	case 0:
		_, _ = client.Delete(ctx, key[:len("data/0/")], clientv3.WithPrefix())
	case 1, 2:
		_, _ = client.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), ">", 1)).
			Then(clientv3.OpDelete(key), clientv3.OpPut(key+"-moved", value)).Else(clientv3.OpPut(key, value)).Commit()
	case 3, 4, 5, 6:
		lease, err := client.Grant(ctx, 1)
		if err != nil {
			return
		}
		_, _ = client.Put(ctx, key, value, clientv3.WithLease(lease.ID))
		if choice == 6 {
			locks := v3lockpb.NewLockClient(client.ActiveConnection())
			_, _ = locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(lockName), Lease: int64(lease.ID)})
			_, _ = client.Revoke(ctx, lease.ID)
		}
	default:
		_, _ = client.Put(ctx, key, value)
	}
}

// waitForRevisions waits until the cluster has made revisionCount further revisions.
func waitForRevisions(t *testing.T, c *cluster.Cluster, revisionCount int64) {
	t.Helper()
	leader := c.WaitForLeader()
	endRevision := testutil.RequireResult(leader.GetStatus())(t).Header.Revision + revisionCount
	cluster.WaitUntil(t, fmt.Sprintf("the revision is %d", endRevision), func() error {
		status, err := leader.GetStatus()
		if err == nil && status.Header.Revision < endRevision {
			err = fmt.Errorf("the revision is %d", status.Header.Revision)
		}
		return err
	})
}

func requireErrorText(t *testing.T, err error, expectedTexts ...string) {
	t.Helper()
	for _, text := range expectedTexts {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Fatalf("error is %v, expected it to contain %q", err, text)
		}
	}
}

func listObjects(t *testing.T, location, directory string) []string {
	t.Helper()
	return testutil.RequireResult(filepath.Glob(filepath.Join(location, directory, "*")))(t)
}

// putAndArchive makes a segment that holds a put of key.
func putAndArchive(t *testing.T, c *cluster.Cluster, location, key string) (revision int64) {
	t.Helper()
	revision = testutil.RequireResult(c.NewClient().Put(testutil.NewContext(t), key, "value"))(t).Header.Revision
	waitUntilArchived(t, c, location)
	return revision
}
