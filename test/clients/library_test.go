package clients

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func openLibrary(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	store := testutil.RequireResult(client.New(config))(t)
	t.Cleanup(func() { store.Close() })
	return store
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// libraryFixture has a client of package client and a stock client of the same service.
type libraryFixture struct {
	t     *testing.T
	ctx   context.Context
	store *client.Client
	stock *clientv3.Client
	name  string
}

func newLibraryFixture(t *testing.T, endpoints ...string) libraryFixture {
	// The leases outlast ctx, so only deletions can free a lock in time.
	ctx := testutil.NewContext(t)
	stock := testutil.RequireResult(clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()}))(t)
	t.Cleanup(func() { stock.Close() })
	return libraryFixture{t: t, ctx: ctx, store: openLibrary(t, client.Config{Endpoints: endpoints, TTL: 10 * time.Minute, Owner: "tester"}), stock: stock, name: t.Name()}
}

func (f libraryFixture) acquireLock(name string) *client.Lock {
	f.t.Helper()
	return testutil.RequireResult(f.store.Lock(f.ctx, name))(f.t)
}

// startLock calls Lock in the background, and returns once the lock has keyCount contenders.
func (f libraryFixture) startLock(keyCount int64) (waitForLock func() *client.Lock) {
	var lock *client.Lock
	var call errgroup.Group
	call.Go(func() (err error) {
		lock, err = f.store.Lock(f.ctx, f.name)
		return err
	})
	waitForContenderCount(f.t, f.stock, f.name, keyCount)
	return func() *client.Lock {
		testutil.RequireNoError(f.t, call.Wait())
		return lock
	}
}

// requireLocked checks that neither TryLock nor Lock acquires the lock.
func (f libraryFixture) requireLocked() {
	f.t.Helper()
	_, err := f.store.TryLock(f.ctx, f.name)
	requireErrorIs(f.t, err, client.ErrLocked)
	ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	_, err = f.store.Lock(ctx, f.name)
	requireErrorIs(f.t, err, context.DeadlineExceeded)
}

func (f libraryFixture) waitForCause(ctx context.Context, expected error) {
	f.t.Helper()
	select {
	case <-ctx.Done():
	case <-f.ctx.Done():
	}
	requireErrorIs(f.t, context.Cause(ctx), expected)
}

func TestLibrary(t *testing.T) {
	t.Parallel()
	runOnEachRoute(t, map[string]func(*testing.T, libraryFixture){
		"LosesNoIncrement":         testLibraryLosesNoIncrement,
		"ExcludesStockMutex":       testLibraryExcludesStockMutex,
		"ExcludesTryLock":          testLibraryExcludesTryLock,
		"IgnoresOtherKeys":         testLibraryIgnoresOtherKeys,
		"LeavesNoKeyAfterTimeout":  testLibraryLeavesNoKeyAfterTimeout,
		"FencesDeletedHolder":      testLibraryFencesDeletedHolder,
		"TakesEachFreeLockOnce":    testLibraryTakesEachFreeLockOnce,
		"ElectsLeaders":            testLibraryElectsLeaders,
		"DeletesKeysOfEndedLeases": testLibraryDeletesKeysOfEndedLeases,
		"CacheFollowsChanges":      testLibraryCacheFollowsChanges,
	})
}

func testLibraryLosesNoIncrement(t *testing.T, f libraryFixture) {
	const workerCount, incrementCount = 8, 10
	var workers errgroup.Group
	key := f.name + ".counter"
	testutil.RequireResult(f.store.Put(f.ctx, key, "0"))(t)
	incrementCounter := func() error {
		lock, err := f.store.Lock(f.ctx, f.name)
		if err != nil {
			return err
		}
		response, err := f.store.Get(f.ctx, key)
		if err == nil {
			counter, _ := strconv.Atoi(string(response.Kvs[0].Value))
			_, err = f.store.Put(f.ctx, key, strconv.Itoa(counter+1))
		}
		return errors.Join(err, lock.Unlock())
	}
	workers.SetLimit(workerCount)
	for range workerCount * incrementCount {
		workers.Go(incrementCounter)
	}
	testutil.RequireNoError(t, workers.Wait())
	if counter := testutil.RequireResult(f.store.Get(f.ctx, key))(t).Kvs[0].Value; string(counter) != "80" {
		t.Fatalf("counter is %s, expected 80", counter)
	}
	requireKeyCount(t, f.ctx, f.stock, f.name, 1)
}

func testLibraryExcludesStockMutex(t *testing.T, f libraryFixture) {
	mutex := concurrency.NewMutex(testutil.RequireResult(concurrency.NewSession(f.stock))(t), f.name)
	testutil.RequireNoError(t, mutex.Lock(f.ctx))
	f.requireLocked()
	waitForLock := f.startLock(2)
	testutil.RequireNoError(t, mutex.Unlock(f.ctx))
	waitForLock()
	requireErrorIs(t, mutex.TryLock(f.ctx), concurrency.ErrLocked)
}

func testLibraryExcludesTryLock(t *testing.T, f libraryFixture) {
	leaseID, lock := grantLease(t, f.stock), f.acquireLock(f.name)
	if testutil.RequireResult(tryLock(f.ctx, f.stock, f.name, leaseID))(t).Succeeded {
		t.Fatal("a try-lock succeeded while the lock is held")
	}
	testutil.RequireNoError(t, lock.Unlock())

	// A try-lock would get a higher token than the waiter, which follows it.
	queued := testutil.RequireResult(callLock(f.ctx, f.stock, f.name, leaseID))(t)
	waitForLock := f.startLock(2)
	_, err := tryLock(f.ctx, f.stock, f.name, leaseID)
	if coordinationpb.GetFailure(err).GetReason() != coordinationpb.Failure_REASON_LOCK_IN_USE {
		t.Fatalf("a try-lock beside a waiter returned %v, expected a refusal", err)
	}
	testutil.RequireResult(callUnlock(f.ctx, f.stock, queued.Key))(t)
	testutil.RequireNoError(t, waitForLock().Unlock())

	testutil.RequireResult(tryLock(f.ctx, f.stock, f.name, leaseID))(t)
	f.requireLocked()
	waitForLock = f.startLock(1)
	testutil.RequireResult(f.stock.Delete(f.ctx, f.name))(t)
	waitForLock()
}

func testLibraryIgnoresOtherKeys(t *testing.T, f libraryFixture) {
	for index := range 10 {
		f.acquireLock(fmt.Sprint(f.name, "/", index))
	}
	for _, value := range []string{"replaces the guard", "replaces data"} {
		lock := testutil.RequireResult(f.store.TryLock(f.ctx, f.name))(t)
		testutil.RequireResult(lock.Commit(f.ctx, clientv3.OpPut(f.name, value)))(t)
		f.requireLocked()
		testutil.RequireNoError(t, lock.Unlock())
		if keyValues := testutil.RequireResult(f.store.Get(f.ctx, f.name))(t).Kvs; len(keyValues) != 1 || string(keyValues[0].Value) != value {
			t.Fatalf("the key with the lock's name is %v, expected the value %q", keyValues, value)
		}
	}
}

func testLibraryLeavesNoKeyAfterTimeout(t *testing.T, f libraryFixture) {
	// The deadlines fall before, during and after each of the call's writes.
	for timeout := 50 * time.Microsecond; timeout < 30*time.Millisecond; timeout += timeout / 8 {
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		if lock, err := f.store.Lock(ctx, f.name); err == nil {
			testutil.RequireNoError(t, lock.Unlock())
		} else {
			requireErrorIs(t, err, context.DeadlineExceeded)
		}
		cancel()
	}
	testutil.RequireNoError(t, testutil.RequireResult(f.store.Lock(f.ctx, f.name))(t).Unlock())
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)
}

func testLibraryFencesDeletedHolder(t *testing.T, f libraryFixture) {
	first := f.acquireLock(f.name)
	waitForLock := f.startLock(2)
	testutil.RequireResult(f.stock.Delete(f.ctx, first.Key))(t)
	f.waitForCause(first.Context(), client.ErrLockLost)
	second := waitForLock()
	_, err := first.Commit(f.ctx, clientv3.OpPut(f.name+".result", ""))
	requireErrorIs(t, err, client.ErrLockLost)
	testutil.RequireNoError(t, first.Unlock())
	requireKeyCount(t, f.ctx, f.stock, f.name+".result", 0)
	testutil.RequireResult(second.Commit(f.ctx))(t)
}

func testLibraryTakesEachFreeLockOnce(t *testing.T, f libraryFixture) {
	var names []string
	for index := range 70 {
		names = append(names, fmt.Sprint(f.name, "/", index))
	}
	var locks sync.Map
	var workers errgroup.Group
	for range names {
		workers.Go(func() error {
			lock, err := f.store.LockAny(f.ctx, names...)
			if err != nil {
				return err
			}
			if _, isTaken := locks.LoadOrStore(lock.Name, lock); isTaken {
				return fmt.Errorf("%s has two holders", lock.Name)
			}
			return nil
		})
	}
	testutil.RequireNoError(t, workers.Wait())
	_, err := f.store.TryLockAny(f.ctx, names...)
	requireErrorIs(t, err, client.ErrLocked)
	released, _ := locks.Load(names[42])
	testutil.RequireNoError(t, released.(*client.Lock).Unlock())
	if lock := testutil.RequireResult(f.store.TryLockAny(f.ctx, names...))(t); lock.Name != names[42] {
		t.Fatalf("TryLockAny took %s, expected %s", lock.Name, names[42])
	}
}

func testLibraryElectsLeaders(t *testing.T, f libraryFixture) {
	_, err := f.store.GetLeader(f.ctx, f.name)
	requireErrorIs(t, err, client.ErrNoLeader)
	expectLeader := func(lock *client.Lock, value string) {
		t.Helper()
		if leader, expected := testutil.RequireResult(f.store.GetLeader(f.ctx, f.name))(t), (client.Leader{Key: lock.Key, Value: value, Token: lock.Token}); leader != expected {
			t.Fatalf("leader is %+v, expected %+v", leader, expected)
		}
	}
	first := testutil.RequireResult(f.store.Campaign(f.ctx, f.name, "first"))(t)
	waitForLock := f.startLock(2)
	expectLeader(first, "first")
	testutil.RequireNoError(t, first.Proclaim(f.ctx, "proclaimed"))
	expectLeader(first, "proclaimed")
	testutil.RequireNoError(t, first.Unlock())
	second := waitForLock()
	expectLeader(second, "tester")

	var campaign errgroup.Group
	campaign.Go(func() error {
		_, err := f.store.Campaign(f.ctx, f.name, "deleted")
		return err
	})
	waitForContenderCount(t, f.stock, f.name, 2)
	testutil.RequireResult(f.stock.Delete(f.ctx, f.name, clientv3.WithPrefix()))(t)
	requireErrorIs(t, campaign.Wait(), client.ErrLockLost)
}

func testLibraryDeletesKeysOfEndedLeases(t *testing.T, f libraryFixture) {
	session, lock := testutil.RequireResult(f.store.NewSession(f.ctx))(t), f.acquireLock(f.name)
	testutil.RequireResult(f.store.Put(f.ctx, f.name+".session", "", clientv3.WithLease(session.GetLease())))(t)
	testutil.RequireResult(f.store.Put(f.ctx, f.name+".lock", "", clientv3.WithLease(lock.GetLease())))(t)
	testutil.RequireNoError(t, lock.Unlock())
	requireKeyCount(t, f.ctx, f.stock, f.name, 1)
	lock = f.acquireLock(f.name)
	testutil.RequireNoError(t, f.store.Close())
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)
	requireErrorIs(t, context.Cause(lock.Context()), client.ErrClosed)
	_, err := f.store.Lock(f.ctx, f.name)
	requireErrorIs(t, err, client.ErrClosed)
}

func waitForCache(t *testing.T, cache *client.Cache, revision int64, expected map[string]string) {
	t.Helper()
	cluster.WaitUntil(t, "the cache is current", func() error {
		if status := cache.GetStatus(); !status.IsCurrent || status.Revision < revision {
			return fmt.Errorf("status is %+v, expected revision %d", status, revision)
		}
		return nil
	})
	if values := cache.GetSnapshot().Values; !maps.Equal(values, expected) {
		t.Fatalf("cache has %v, expected %v", values, expected)
	}
}

func testLibraryCacheFollowsChanges(t *testing.T, f libraryFixture) {
	// The keys fill two pages.
	expected := map[string]string{}
	for range 11 {
		var puts []clientv3.Op
		for range 100 {
			key := fmt.Sprint(f.name, "/", len(expected))
			puts, expected[key] = append(puts, clientv3.OpPut(key, "old")), "old"
		}
		testutil.RequireResult(f.store.Txn(f.ctx).Then(puts...).Commit())(t)
	}
	cache := testutil.RequireResult(f.store.NewCache(f.ctx, f.name+"/"))(t)
	waitForCache(t, cache, 0, expected)
	testutil.RequireResult(f.store.Txn(f.ctx).Then(clientv3.OpPut(f.name+"/1", "new"), clientv3.OpDelete(f.name+"/2")).Commit())(t)
	expected[f.name+"/1"] = "new"
	delete(expected, f.name+"/2")
	// Only a progress notice carries the revision of a key outside the prefix.
	waitForCache(t, cache, testutil.RequireResult(f.store.Put(f.ctx, f.name, ""))(t).Header.Revision, expected)
}

// The client's first endpoint is random, so each replica is paused in turn.
func TestLibraryLeavesPausedReplica(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	held, cache := f.acquireLock("held"), testutil.RequireResult(f.store.NewCache(f.ctx, "config/"))(t)
	for _, replica := range c.Replicas {
		// The idle lease makes the lock's transaction the request that the paused replica receives.
		testutil.RequireNoError(t, f.acquireLock("job").Unlock())
		replica.Pause()
		lock := f.acquireLock("job")
		revision := testutil.RequireResult(lock.Commit(f.ctx, clientv3.OpPut("config/paused", replica.Name)))(t).Header.Revision
		testutil.RequireNoError(t, lock.Unlock())
		waitForCache(t, cache, revision, map[string]string{"config/paused": replica.Name})
		replica.Resume()
		c.WaitUntilReady()
		grantLease(t, replica.NewClient())
		requireKeyCount(t, f.ctx, f.stock, "job", 0)
	}
	testutil.RequireResult(held.Commit(held.Context()))(t)
}

func TestLibraryLockEndsBeforeSuccessorStarts(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	follower, f := c.ListReplicasExcept(leader)[0], newLibraryFixture(t, leader.ClientAddress)
	store := openLibrary(t, client.Config{Endpoints: []string{follower.ClientAddress}, TTL: 4 * time.Second})
	first, cache := testutil.RequireResult(store.Lock(f.ctx, "job"))(t), testutil.RequireResult(store.NewCache(f.ctx, "config/"))(t)
	follower.Pause()
	ttlEnd := time.After(4 * time.Second)
	f.acquireLock("job")
	select {
	case <-first.Context().Done():
		requireErrorIs(t, context.Cause(first.Context()), client.ErrLeaseUnconfirmed)
	default:
		t.Fatal("the context of the first holder has not ended")
	}
	// The lease ends sooner after the pause if its last renewal was late.
	if <-ttlEnd; cache.GetStatus().IsCurrent {
		t.Fatal("the cache of a paused replica is reported as current")
	}
	follower.Resume()
	waitForCache(t, cache, testutil.RequireResult(f.store.Put(f.ctx, "config/a", "1"))(t).Header.Revision, map[string]string{"config/a": "1"})
}

func TestLibraryLogsInWhenNeeded(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	f.name, f.store = "jobs/a", openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), Username: "worker", Password: "worker", TTL: time.Minute})
	first := f.acquireLock(f.name)
	waitForLock := f.startLock(2)
	enableAuth(t, f.stock)
	testutil.RequireNoError(t, first.Unlock())
	waitForLock()
	_, err := f.store.Lock(f.ctx, "other")
	requireErrorIs(t, err, rpctypes.ErrPermissionDenied)
	_, err = openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), Username: "worker", Password: "wrong"}).Lock(f.ctx, f.name)
	requireErrorIs(t, err, rpctypes.ErrAuthFailed)
}

func TestLibraryRefusesEtcd(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.StartEtcd(t))
	_, err := f.store.Lock(f.ctx, "job")
	requireErrorIs(t, err, client.ErrUnsupportedServer)
	_, err = f.store.NewCache(f.ctx, "config/")
	requireErrorIs(t, err, client.ErrUnsupportedServer)
	_, err = f.store.Put(f.ctx, "key", "")
	requireErrorIs(t, err, client.ErrUnsupportedServer)
	requireKeyCount(t, f.ctx, f.stock, "key", 0)
}
