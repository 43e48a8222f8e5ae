package clients

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// openWithLostResponses returns a client that has written to address, and gets no further response on that connection.
func openWithLostResponses(t *testing.T, address string) *client.Client {
	backends := []*cluster.Backend{{Address: address}}
	for range 16 {
		backends = append(backends, &cluster.Backend{Address: address})
	}
	store := openLibrary(t, client.Config{Endpoints: []string{cluster.StartBalancer(t, backends...)}})
	const responseBytes = 1 << 16
	testutil.RequireResult(store.Put(testutil.NewContext(t), "marker", strings.Repeat("v", responseBytes)))(t)
	testutil.RequireResult(store.Get(testutil.NewContext(t), "marker"))(t)
	for _, backend := range backends {
		if backend.ResponseBytes.Load() >= responseBytes {
			backend.ResponseDelay.Store(int64(time.Hour))
		}
	}
	return store
}

func TestLibraryResolvesWriteWhoseResponseIsLost(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, address, stock := testutil.NewContext(t), c.GetEndpoints()[0], c.NewClient()

	put := testutil.RequireResult(openWithLostResponses(t, address).Put(ctx, "key", "value"))(t)
	stored := testutil.RequireResult(stock.Get(ctx, "key"))(t)
	if stored.Kvs[0].Version != 1 || stored.Kvs[0].ModRevision != put.Header.Revision || put.Header.ClusterId != c.GetID() {
		t.Errorf("the put has the header %v and stored %v, expected version 1 at its revision", put.Header, stored.Kvs[0])
	}
	if sum := testutil.RequireResult(openWithLostResponses(t, address).Add(ctx, "counter", 3))(t); sum != 3 {
		t.Errorf("the sum is %d, expected 3", sum)
	}
	// Apply defers a response of this size.
	const keyCount = 200
	for index := range keyCount {
		testutil.RequireResult(stock.Put(ctx, fmt.Sprint("jobs/", index), strings.Repeat("v", 1000)))(t)
	}
	store := openWithLostResponses(t, address)
	deleted := testutil.RequireResult(store.Delete(ctx, "jobs/", clientv3.WithPrefix(), clientv3.WithPrevKV()))(t)
	if deleted.Deleted != keyCount || len(deleted.PrevKvs) != keyCount || deleted.Header.GetRevision() == 0 {
		t.Errorf("the delete counted %d keys and returned %d, expected %d and a header", deleted.Deleted, len(deleted.PrevKvs), keyCount)
	}
	_, err := openWithLostResponses(t, address).Put(ctx, "key", "", clientv3.WithLease(1))
	if err != rpctypes.ErrLeaseNotFound { //nolint:errorlint // A wrapped error could be an unknown outcome.
		t.Errorf("the put with an unknown lease returned %v, expected %v", err, rpctypes.ErrLeaseNotFound)
	}
}

// A proxy ignores the number of a write, so it must get only one copy.
func TestLibrarySendsProxyOneCopyOfWrite(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx := testutil.NewContext(t)
	_, err := openWithLostResponses(t, c.StartProxy().ClientAddress).Add(ctx, "counter", 1)
	requireErrorIs(t, err, client.ErrOutcomeUnknown)
	stock := c.NewClient()
	cluster.WaitForKeyCount(t, stock, "counter", 1)
	counter := testutil.RequireResult(stock.Get(ctx, "counter"))(t).Kvs[0]
	if counter.Version != 1 {
		t.Errorf("the counter is %v, expected version 1", counter)
	}
}

func TestLibraryWritesOnceWhileLeadersFail(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	const clientCount, writersPerClient = 6, 2
	ctx := testutil.NewContext(t)
	var isStopping atomic.Bool
	var sums [clientCount * writersPerClient]atomic.Int64
	var writers sync.WaitGroup
	stopWriters := func() {
		isStopping.Store(true)
		writers.Wait()
	}
	defer stopWriters()
	var store *client.Client
	for index := range sums {
		if index%writersPerClient == 0 {
			store = openLibrary(t, client.Config{Endpoints: c.GetEndpoints()})
		}
		store := store
		writers.Go(func() {
			for !isStopping.Load() {
				sum, err := store.Add(ctx, fmt.Sprint("counter/", index), 1)
				if expected := sums[index].Add(1); err != nil || sum != expected {
					t.Errorf("writer %d got the sum %d and the error %v, expected %d", index, sum, err, expected)
					return
				}
			}
		})
	}
	waitForProgress := func() {
		for index := range sums {
			previous := sums[index].Load()
			testutil.WaitUntil(t, "each writer proceeds", func() bool { return t.Failed() || sums[index].Load() > previous+1 })
		}
	}
	waitForProgress()
	leader := c.WaitForLeader()
	leader.Pause()
	waitForProgress()
	// The former leader now reads the first copies.
	leader.Resume()
	c.WaitUntilReady()
	c.WaitForLeader().Kill()
	waitForProgress()
	stopWriters()
	for index := range sums {
		if sum := testutil.RequireResult(store.Add(ctx, fmt.Sprint("counter/", index), 0))(t); sum != sums[index].Load() {
			t.Errorf("counter %d is %d, expected %d", index, sum, sums[index].Load())
		}
	}
}

func TestReplicaRefusesInvalidWriteNumber(t *testing.T) {
	t.Parallel()
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	proxyNumber := wire.WriteNumber{SessionID: 1}
	for _, text := range []string{"probe", "00", proxyNumber.FormatMetadata()} {
		ctx := metadata.AppendToOutgoingContext(testutil.NewContext(t), wire.WriteNumberMetadataKey, text)
		if _, err := stock.Put(ctx, "key", ""); status.Code(err) != codes.InvalidArgument {
			t.Errorf("the put with the number %q returned %v, expected InvalidArgument", text, err)
		}
	}
}

// Each attempt in an ended session costs a retry delay, so one write must not try them all.
func TestLibraryWritesAfterAllWriteSessionsEnd(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	replica.Stop()
	diskWithoutSessions := replica.CopyDisk()
	c.StartAll()
	store := openLibrary(t, client.Config{Endpoints: c.GetEndpoints()})
	var writers sync.WaitGroup
	for range 1000 {
		writers.Go(func() {
			// The key is absent, so the revision stays, and the client sees no rollback.
			if _, err := store.Delete(testutil.NewContext(t), "absent"); err != nil {
				t.Errorf("the delete returned %v, expected no error", err)
			}
		})
	}
	writers.Wait()
	replica.Stop()
	replica.RestoreDisk(diskWithoutSessions)
	replica.RemoveWitness()
	c.StartAll()
	testutil.RequireResult(store.Get(testutil.NewContext(t), "counter"))(t)
	if sum := testutil.RequireResult(store.Add(testutil.NewContext(t), "counter", 1))(t); sum != 1 {
		t.Errorf("the sum is %d, expected 1", sum)
	}
}
