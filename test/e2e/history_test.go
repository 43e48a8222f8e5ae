package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// accessPaths is one replica behind both tiers of proxies, with a client of the package on each of the three.
type accessPaths struct {
	*cluster.Cluster
	replica    *cluster.Replica
	rack, host *cluster.Endpoint
	endpoints  []*cluster.Endpoint
	stores     []*client.Client
}

func startAccessPaths(t *testing.T) accessPaths {
	p := accessPaths{Cluster: cluster.Start(t, cluster.Options{ReplicaCount: 1})}
	p.replica = p.Replicas[0]
	p.rack = p.StartProxy()
	p.host = p.StartProxyTo([]string{p.rack.ClientAddress})
	p.endpoints = []*cluster.Endpoint{&p.replica.Endpoint, p.rack, p.host}
	for _, endpoint := range p.endpoints {
		config := client.Config{Endpoints: []string{endpoint.ClientAddress}, TTL: time.Minute}
		store := testutil.RequireResult(client.New(config))(t)
		t.Cleanup(func() { _ = store.Close() })
		testutil.RequireResult(store.Get(t.Context(), "key"))(t)
		p.stores = append(p.stores, store)
	}
	return p
}

func saveBackup(t *testing.T, c *cluster.Cluster) (path string) {
	path = filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", path)
	return path
}

// sendPut makes one attempt, as a client that names no cluster.
func sendPut(ctx context.Context, stock *clientv3.Client, key string, leaseID clientv3.LeaseID) error {
	_, err := pb.NewKVClient(stock.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte(key), Lease: int64(leaseID)})
	return err
}

func requireReason(t *testing.T, err error, expected coordinationpb.Failure_Reason) {
	t.Helper()
	if actual := coordinationpb.GetFailure(err).GetReason(); actual != expected {
		t.Fatalf("the error is %v with reason %v, expected %v", err, actual, expected)
	}
}

func requireCause(t *testing.T, ctx context.Context, expected error) {
	t.Helper()
	testutil.WaitUntil(t, "the context ends", func() bool { return ctx.Err() != nil })
	if cause := context.Cause(ctx); !errors.Is(cause, expected) {
		t.Fatalf("the context ended with %v, expected %v", cause, expected)
	}
}

func TestLostTokenPassesNoFenceAfterRestore(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"backup", "data directory"} {
		ctx, p := newTestContext(t), startAccessPaths(t)
		stock := p.NewClient()
		lease := testutil.RequireResult(stock.Grant(ctx, 600))(t)
		putValue(t, stock, "try-lock", "", clientv3.WithLease(lease.ID))
		putValue(t, stock, fmt.Sprintf("mutex/%x", lease.ID), "", clientv3.WithLease(lease.ID))
		lock := testutil.RequireResult(p.stores[2].Lock(ctx, "job"))(t)
		call := &v3lockpb.LockRequest{Name: []byte("service"), Lease: int64(lease.ID)}
		testutil.RequireResult(v3lockpb.NewLockClient(stock.ActiveConnection()).Lock(ctx, call))(t)
		formerKeys := testutil.RequireResult(stock.Get(ctx, "", clientv3.WithPrefix()))(t).Kvs
		path := saveBackup(t, p.Cluster)
		p.replica.Kill()
		if source == "data directory" {
			path = p.replica.CopyDisk()
			p.Restore(path, "--restore-delay", "0s", "--accept-data-loss")
		} else {
			p.Restore(path, "--restore-delay", "0s")
		}
		p.StartAll()
		for _, former := range formerKeys {
			for _, fence := range []clientv3.Cmp{
				clientv3.Compare(clientv3.CreateRevision(string(former.Key)), "=", former.CreateRevision),
				clientv3.Compare(clientv3.ModRevision(string(former.Key)), "=", former.ModRevision),
			} {
				if testutil.RequireResult(p.NewClient().Txn(ctx).If(fence).Commit())(t).Succeeded {
					t.Errorf("after the restore of a %s, a fence on %s passes", source, former.Key)
				}
			}
		}
		_, err := p.NewClient().KeepAliveOnce(ctx, lease.ID)
		requireError(t, err, "lease not found")
		requireCause(t, lock.Context(), client.ErrClusterChanged)
		for _, store := range p.stores {
			successor := testutil.RequireResult(store.Lock(ctx, "job"))(t)
			if successor.Token <= lock.Token {
				t.Errorf("the new token is %d, expected more than %d", successor.Token, lock.Token)
			}
			testutil.RequireNoError(t, successor.Unlock())
		}
	}
}

// A process of a former holder keeps its environment, and takes a further lock in the restored cluster.
func TestLockOfFormerClusterFencesWriteUnderNewLock(t *testing.T) {
	t.Parallel()
	p := startAccessPaths(t)
	fences := testutil.RequireResult(cluster.RunQuorate(
		"lock", "outer", "--endpoints", p.replica.ClientAddress, "--", "printenv", "QUORATE_HELD_LOCKS"))(t)
	path := saveBackup(t, p.Cluster)
	p.replica.Kill()
	p.Restore(path, "--restore-delay", "0s")
	p.StartAll()
	for _, endpoint := range p.endpoints {
		put := cluster.BuildCommand(t.Context(), nil, "put", "key", "stale", "--endpoints", endpoint.ClientAddress)
		writer := cluster.NewProcess(t, "writer",
			append([]string{"lock", "inner", "--timeout", "1m", "--endpoints", endpoint.ClientAddress, "--"}, put.Args...)...)
		writer.Environment = []string{"QUORATE_HELD_LOCKS=" + fences}
		writer.Start()
		if exitCode := writer.WaitForExit(); exitCode == 0 || !strings.Contains(writer.ReadLog(), `lock key "outer/`) {
			t.Errorf("the put exited with %d and %q, expected the loss of the outer lock", exitCode, writer.ReadLog())
		}
	}
}

func TestRestoreDelayRefusesLocksOnEveryPathAcrossRestart(t *testing.T) {
	t.Parallel()
	ctx, p := newTestContext(t), startAccessPaths(t)
	path := saveBackup(t, p.Cluster)
	p.replica.Kill()
	if output := p.Restore(path); !strings.Contains(output, "refused for the first 30s") {
		t.Errorf("the restore printed %q, expected the default delay", output)
	}
	p.Restore(path, "--restore-delay", "1h")
	p.StartAll()
	p.replica.Kill()
	p.StartAll()
	cluster.WaitUntil(t, "status succeeds", func() error { return getError(p.RunQuorate("status")) })
	requireOutput(t, "refuses new locks and leased keys for another 3", p.RunQuorate, "status")
	requireFailure(t, "nothing was written", p.RunQuorate, "put", "key", "value", "--ttl", "1m", "--timeout", "2s")
	requireFailure(t, "the cluster was restored", cluster.RunQuorate,
		"lock", "job", "--wait-timeout", "2s", "--endpoints", p.replica.ClientAddress, "--", "true")
	for _, endpoint := range p.endpoints {
		endpoint.WaitUntilReady()
		stock := endpoint.NewClient()
		lease := testutil.RequireResult(stock.Grant(ctx, 60))(t)
		putValue(t, stock, "data", "value")
		requireReason(t, sendPut(ctx, stock, "try-lock", lease.ID), coordinationpb.Failure_REASON_RESTORE_DELAY)
		acquire := &coordinationpb.AcquireRequest{Name: []byte("job"), Lease: int64(lease.ID)}
		_, err := coordinationpb.NewCoordinationClient(stock.ActiveConnection()).Acquire(ctx, acquire)
		requireReason(t, err, coordinationpb.Failure_REASON_RESTORE_DELAY)

		body := strings.NewReader(fmt.Sprintf(`{"key":"a2V5","lease":"%d"}`, lease.ID))
		response, err := p.NewHTTPClient().Post(endpoint.GetURL("/v3/kv/put"), "application/json", body)
		testutil.RequireNoError(t, err)
		text := string(testutil.RequireResult(io.ReadAll(response.Body))(t))
		testutil.RequireNoError(t, response.Body.Close())
		if response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(text, "REASON_RESTORE_DELAY") {
			t.Errorf("the JSON put returned %d and %s, expected 503 with the reason", response.StatusCode, text)
		}
	}
}

func TestLockCallsWaitForEndOfRestoreDelay(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Second
	ctx, p := newTestContext(t), startAccessPaths(t)
	path := saveBackup(t, p.Cluster)
	p.replica.Kill()
	p.Restore(path, "--restore-delay", delay.String())
	startTime := time.Now()
	p.StartAll()
	p.host.WaitUntilReady()
	callLockService := func(stock *clientv3.Client, name string) func() error {
		lease := testutil.RequireResult(stock.Grant(ctx, 60))(t)
		request := &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(lease.ID)}
		return func() error { return getError(v3lockpb.NewLockClient(stock.ActiveConnection()).Lock(ctx, request)) }
	}
	acquisitions := []func() error{
		callLockService(p.NewClient(), "service"),
		callLockService(p.host.NewClient(), "proxied-service"),
		func() error { return getError(p.stores[0].Lock(ctx, "direct")) },
		func() error { return getError(p.stores[2].Lock(ctx, "proxied")) },
		func() error {
			return getError(cluster.RunQuorate("lock", "command", "--endpoints", p.host.ClientAddress, "--", "true"))
		},
	}
	results := make(chan error)
	for _, acquireLock := range acquisitions {
		go func() {
			err := acquireLock()
			if elapsed := time.Since(startTime); err == nil && elapsed < delay {
				err = fmt.Errorf("a lock was granted after %v, expected at least %v", elapsed, delay)
			}
			results <- err
		}()
	}
	for range acquisitions {
		testutil.RequireNoError(t, <-results)
	}
}

func getError[Result any](_ Result, err error) error { return err }

func TestUnrelatedClusterIsFollowedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	ctx, p := newTestContext(t), startAccessPaths(t)
	formerID := fmt.Sprintf("%x", p.GetID())
	pinned := p.StartProxy("--cluster-id", formerID)
	p.replica.Kill()
	pinned.Kill()
	p.replica.WipeDisk()
	p.replica.RemoveWitness()
	p.StartAll()
	pinned.Start()
	for _, proxy := range []*cluster.Endpoint{p.rack, pinned} {
		proxy.WaitForLog(fmt.Sprintf("restart this proxy with --cluster-id %x", p.GetID()))
		requireError(t, sendPut(ctx, proxy.NewClient(), "key", 0), "expected "+formerID)
	}
	// The rack proxy is told to use the new cluster. The host proxy and the clients are not.
	p.rack.Stop()
	p.rack.Arguments = append(p.rack.Arguments, "--cluster-id", fmt.Sprintf("%x", p.GetID()))
	p.rack.Start()
	p.rack.WaitUntilReady()
	p.host.WaitForLog("expected " + formerID + " or one that was restored from it")
	for _, store := range p.stores {
		cluster.WaitUntil(t, "the client reports the other cluster", func() error {
			attemptCtx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if _, err := store.Put(attemptCtx, "key", ""); err == nil {
				t.Fatal("a put succeeded")
			} else if !strings.Contains(err.Error(), "restored from it") {
				return err
			}
			return nil
		})
	}
	if count := testutil.RequireResult(p.NewClient().Get(ctx, "key"))(t).Count; count != 0 {
		t.Errorf("the unrelated cluster has %d keys, expected 0", count)
	}
}

func TestWaitingLockCommandReportsUnrelatedCluster(t *testing.T) {
	t.Parallel()
	ctx, p := newTestContext(t), startAccessPaths(t)
	formerID := fmt.Sprintf("%x", p.GetID())
	testutil.RequireResult(p.stores[0].Lock(ctx, "job"))(t)
	var waiters []*cluster.Process
	for _, endpoint := range p.endpoints {
		waiter := cluster.NewProcess(t, "waiter",
			"lock", "job", "--ttl", "2s", "--timeout", "3s", "--endpoints", endpoint.ClientAddress, "--", "true")
		waiter.Start()
		waiters = append(waiters, waiter)
		cluster.WaitForKeyCount(t, p.NewClient(), "job/", int64(1+len(waiters)))
	}
	p.replica.Kill()
	p.replica.WipeDisk()
	p.replica.RemoveWitness()
	p.StartAll()
	for _, waiter := range waiters {
		waiter.WaitForLog(formerID + " or one that was restored from it")
		if !waiter.IsRunning() {
			t.Errorf("the command has ended with %q, expected it to wait for its cluster", waiter.ReadLog())
		}
	}
}

func TestRolledBackClusterIsRefusedUntilItsRestore(t *testing.T) {
	t.Parallel()
	ctx, p := newTestContext(t), startAccessPaths(t)
	p.replica.Kill()
	oldDisk := p.replica.CopyDisk()
	p.StartAll()
	p.host.WaitUntilReady()
	lock := testutil.RequireResult(p.stores[0].Lock(ctx, "job"))(t)
	lostRevision := putValue(t, p.host.NewClient(), "key", "lost")
	// Only the host proxy remembers the revision, so its claim must pass through a rack proxy that keeps working.
	p.rack.Kill()
	p.replica.Kill()
	p.replica.RestoreDisk(oldDisk)
	p.replica.RemoveWitness()
	p.StartAll()
	p.rack.Start()
	requireCause(t, lock.Context(), client.ErrHistoryRolledBack)
	p.host.WaitForLog("its data was rolled back")

	for rack := p.rack.NewClient(); putValue(t, rack, "other", "") <= lostRevision; {
	}
	requireError(t, sendPut(ctx, p.host.NewClient(), "key", 0), "rolled back")
	if _, err := p.stores[0].Get(ctx, "key"); !errors.Is(err, client.ErrHistoryRolledBack) {
		t.Errorf("a read returned %v, expected %v", err, client.ErrHistoryRolledBack)
	}
	requireFailure(t, "its data was rolled back", p.RunQuorate, "status")
	metrics := string(p.replica.FetchPage("/metrics"))
	if strings.Contains(metrics, "quorate_rollback_refusals_total 0\n") ||
		!strings.Contains(metrics, `quorate_cluster_health{state="degraded"} 1`) {
		t.Errorf("the metrics show no rollback:\n%s", metrics)
	}

	path := saveBackup(t, p.Cluster)
	p.replica.Kill()
	p.Restore(path, "--restore-delay", "0s")
	p.StartAll()
	for _, store := range p.stores {
		cluster.WaitUntil(t, "the client follows", func() error { return getError(store.Get(ctx, "key")) })
	}
	cluster.WaitUntil(t, "the restored cluster is healthy", func() error { return getError(p.RunQuorate("status")) })
}

func TestFalseClaimAffectsOnlyItsCaller(t *testing.T) {
	t.Parallel()
	ctx, p := newTestContext(t), startAccessPaths(t)
	var request emptypb.Empty
	request.ProtoReflect().SetUnknown(wire.HistoryClaim{ClusterID: p.GetID(), Revision: 1 << 60}.Encode())
	for _, endpoint := range p.endpoints {
		err := endpoint.NewClient().ActiveConnection().Invoke(ctx, wire.ProbeMethod, &request, &emptypb.Empty{})
		requireReason(t, err, coordinationpb.Failure_REASON_HISTORY_ROLLED_BACK)
		testutil.RequireNoError(t, endpoint.CheckReady())
	}
	// The proxies and the clients then present their own revisions.
	p.replica.Kill()
	p.StartAll()
	for _, store := range p.stores {
		testutil.RequireNoError(t, testutil.RequireResult(store.Lock(ctx, "job"))(t).Unlock())
	}
}

// The header of the `created` response repeats the start revision, which the cluster has not reached.
func TestWatchOfFutureRevisionIsNoEvidenceOfRollback(t *testing.T) {
	t.Parallel()
	ctx, p := newTestContext(t), startAccessPaths(t)
	create := &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 1 << 40}
	for _, store := range p.stores {
		stream := testutil.RequireResult(pb.NewWatchClient(store.GetConnection()).Watch(ctx))(t)
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
		testutil.RequireNoError(t, stream.Send(request))
		testutil.RequireResult(stream.Recv())(t)
	}
	putValue(t, p.host.NewClient(), "key", "value")
	p.replica.Kill()
	p.rack.Kill()
	p.StartAll()
	p.rack.Start()
	for _, store := range p.stores {
		testutil.RequireResult(store.Get(ctx, "key"))(t)
	}
}

// etcd does not record which leases were renewed, so any of them may be that of a try-lock.
func TestRestoreDelayOfImportCoversEveryLease(t *testing.T) {
	t.Parallel()
	etcd := startEtcd(t)
	source := etcd.NewClient()
	lease := testutil.RequireResult(source.Grant(newTestContext(t), 120))(t)
	putValue(t, source, "try-lock", "holder", clientv3.WithLease(lease.ID))
	requireOutput(t, "refused for the first 2m0s", cluster.RunQuorate,
		"import", "--point-in-time", "--endpoints", etcd.ClientAddress, "--data-dir", t.TempDir())
}

func TestImportListsAmbiguousHolderAndKeepsItsLock(t *testing.T) {
	t.Parallel()
	ctx, etcd := newTestContext(t), startEtcd(t)
	source := etcd.NewClient()
	first, second := testutil.RequireResult(source.Grant(ctx, 600))(t), testutil.RequireResult(source.Grant(ctx, 600))(t)
	key := fmt.Sprintf("job/%x", first.ID)
	putValue(t, source, key, "holder", clientv3.WithLease(first.ID))
	revision := putValue(t, source, key, "holder", clientv3.WithLease(second.ID))
	testutil.RequireResult(source.Compact(ctx, revision, clientv3.WithCompactPhysical()))(t)
	arguments := []string{"import", "--endpoints", etcd.ClientAddress}
	requireFailure(t, key, cluster.RunQuorate, append(arguments, "--data-dir", t.TempDir())...)

	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	restoreAndStart(t, c, append(arguments, "--ambiguous-contenders", "locks")...)
	requireFailure(t, "was not acquired", cluster.RunQuorate,
		"lock", "job", "--wait-timeout", "1s", "--endpoints", c.Replicas[0].ClientAddress, "--", "true")
}
