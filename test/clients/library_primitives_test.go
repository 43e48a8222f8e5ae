package clients

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// runOnEachRoute runs tests directly and through a proxy.
func runOnEachRoute(t *testing.T, tests map[string]func(*testing.T, libraryFixture)) {
	c := cluster.Start(t, cluster.Options{})
	routes := map[string][]string{"Replicas": c.GetEndpoints(), "Proxy": {c.StartProxy().ClientAddress}}
	for route, endpoints := range routes {
		for name, test := range tests {
			t.Run(name+"On"+route, func(t *testing.T) { test(t, newLibraryFixture(t, endpoints...)) })
		}
	}
}

// newWatchlessFixture returns a fixture whose server denies all watches.
func newWatchlessFixture(t *testing.T) libraryFixture {
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	return newLibraryFixture(t, startRelay(t, stock, func(
		method string, stream grpc.ServerStream, forwardCall forwardFunc,
	) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName {
			return rpctypes.ErrGRPCPermissionDenied
		}
		return forwardCall(stream)
	}))
}

func TestLibraryPrimitives(t *testing.T) {
	t.Parallel()
	runOnEachRoute(t, map[string]func(*testing.T, libraryFixture){
		"SemaphoreKeepsCapacity":    testSemaphoreKeepsCapacity,
		"SemaphoreKeepsOrder":       testSemaphoreKeepsOrder,
		"SharedLockExcludesWriter":  testSharedLockExcludesWriter,
		"GroupsDoNotDeadlock":       testGroupsDoNotDeadlock,
		"GroupEndsWithAnyKey":       testGroupEndsWithAnyKey,
		"LockAnyWaitsForFreedName":  testLockAnyWaitsForFreedName,
		"CanceledWaitersLeaveNoKey": testCanceledWaitersLeaveNoKey,
		"TransferKeepsToken":        testTransferKeepsToken,
		"BarrierOpensForAll":        testBarrierOpensForAll,
		"CounterLosesNoIncrement":   testCounterLosesNoIncrement,
	})
}

func (f libraryFixture) listNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%s/%03d", f.name, index))
	}
	return names
}

// runWorkers calls run in workerCount goroutines.
func runWorkers(t *testing.T, workerCount int, run func(workerIndex int) error) {
	t.Helper()
	var workers errgroup.Group
	for workerIndex := range workerCount {
		workers.Go(func() error { return run(workerIndex) })
	}
	testutil.RequireNoError(t, workers.Wait())
}

func testSemaphoreKeepsCapacity(t *testing.T, f libraryFixture) {
	const capacity = 5
	var heldWeight atomic.Int64
	runWorkers(t, 40, func(workerIndex int) error {
		weight := int64(workerIndex%capacity + 1)
		lock, err := f.store.Semaphore(f.name, capacity).Acquire(f.ctx, weight)
		if err != nil {
			return err
		}
		if total := heldWeight.Add(weight); total > capacity {
			return fmt.Errorf("the holders have weight %d, expected at most %d", total, capacity)
		}
		_, err = lock.Commit(f.ctx)
		heldWeight.Add(-weight)
		return errors.Join(err, lock.Unlock())
	})
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)
}

func testSemaphoreKeepsOrder(t *testing.T, f libraryFixture) {
	slots := f.store.Semaphore(f.name, 3)
	first := testutil.RequireResult(slots.Acquire(f.ctx, 1))(t)
	second := testutil.RequireResult(slots.TryAcquire(f.ctx, 1))(t)
	waitForHeavy := startCall(func() (*client.Lock, error) { return slots.Acquire(f.ctx, 2) })
	waitForContenderCount(t, f.stock, f.name, 3)
	_, err := slots.TryAcquire(f.ctx, 1)
	requireErrorIs(t, err, client.ErrLocked)
	_, err = f.store.Semaphore(f.name, 4).Acquire(f.ctx, 1)
	requireErrorIs(t, err, client.ErrDefinitionMismatch)
	for _, invalid := range [][2]int64{{3, 0}, {3, 4}, {0, 1}, {-1, 1}, {3, -1}} {
		if _, err := f.store.Semaphore(f.name+"-invalid", invalid[0]).Acquire(f.ctx, invalid[1]); err == nil {
			t.Fatalf("the capacity and weight %v were accepted", invalid)
		}
	}
	f.breakLock(second.Name, second.Token)
	f.waitForCause(second.Context(), client.ErrLockLost)
	testutil.RequireNoError(t, second.Unlock())
	testutil.RequireResult(waitForHeavy())(t)
	testutil.RequireResult(first.Commit(f.ctx))(t)
}

func testSharedLockExcludesWriter(t *testing.T, f libraryFixture) {
	first := testutil.RequireResult(f.store.LockShared(f.ctx, f.name))(t)
	second := testutil.RequireResult(f.store.TryLockShared(f.ctx, f.name))(t)
	_, err := f.store.GetLeader(f.ctx, f.name)
	requireErrorIs(t, err, client.ErrNoLeader)
	testutil.RequireNoError(t, first.Unlock())
	f.requireLocked()
	waitForWriter := f.startLock(2)
	_, err = f.store.TryLockShared(f.ctx, f.name)
	requireErrorIs(t, err, client.ErrLocked)
	testutil.RequireNoError(t, second.Unlock())
	waitForWriter()
}

func testGroupsDoNotDeadlock(t *testing.T, f libraryFixture) {
	names := f.listNames(5)
	var holderCounts [5]atomic.Int32
	runWorkers(t, 50, func(workerIndex int) error {
		indexes := rand.Perm(len(names))[:workerIndex%3+1]
		var selected []string
		for _, index := range indexes {
			selected = append(selected, names[index])
		}
		lock, err := f.store.LockAll(f.ctx, selected...)
		if err != nil {
			return err
		}
		for _, index := range indexes {
			if holderCounts[index].Add(1) > 1 {
				return fmt.Errorf("%s has two holders", names[index])
			}
		}
		_, err = lock.Commit(f.ctx)
		for _, index := range indexes {
			holderCounts[index].Add(-1)
		}
		return errors.Join(err, lock.Unlock())
	})
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)
}

func testGroupEndsWithAnyKey(t *testing.T, f libraryFixture) {
	names := f.listNames(128)
	group := testutil.RequireResult(f.store.TryLockAll(f.ctx, names...))(t)
	_, err := f.store.TryLockAll(f.ctx, f.name+"/free", names[127])
	requireErrorIs(t, err, client.ErrLocked)
	testutil.RequireResult(group.Commit(f.ctx, clientv3.OpPut("results/"+f.name, "")))(t)
	testutil.RequireResult(f.stock.Delete(f.ctx, group.Keys[127]))(t)
	f.waitForCause(group.Context(), client.ErrLockLost)
	_, err = group.Commit(f.ctx)
	requireErrorIs(t, err, client.ErrLockLost)
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)
	for _, invalid := range [][]string{nil, {f.name, ""}, {f.name, f.name}, f.listNames(129)} {
		if _, err := f.store.LockAll(f.ctx, invalid...); err == nil {
			t.Fatalf("the names %q were accepted", invalid)
		}
	}
}

func testLockAnyWaitsForFreedName(t *testing.T, f libraryFixture) {
	names := f.listNames(40)
	var holders []*client.Lock
	for _, name := range names {
		holders = append(holders, f.acquireLock(name))
	}
	shuffled := append(slices.Clone(names[1:]), names[0], names[7])
	waitForAny := startCall(func() (*client.Lock, error) { return f.store.LockAny(f.ctx, shuffled...) })
	cluster.WaitForKeyCount(t, f.stock, f.name, 41)
	testutil.RequireNoError(t, holders[7].Unlock())
	lock := testutil.RequireResult(waitForAny())(t)
	stored := testutil.RequireResult(f.stock.Get(f.ctx, names[7]+"/", clientv3.WithPrefix()))(t).Kvs[0]
	if lock.Name != names[7] || lock.Key != string(stored.Key) || lock.Token != stored.CreateRevision {
		t.Fatalf("LockAny took %s with key %s and token %d, expected %v", lock.Name, lock.Key, lock.Token, stored)
	}
	// This call is sent with the lease that already has the name's key.
	_, err := f.store.TryLock(f.ctx, names[7])
	requireErrorIs(t, err, client.ErrLocked)
	testutil.RequireResult(lock.Commit(f.ctx))(t)
	f.breakLock(lock.Name, lock.Token)
	f.waitForCause(lock.Context(), client.ErrLockLost)
	testutil.RequireNoError(t, lock.Unlock())
	requireKeyCount(t, f.ctx, f.stock, f.name, 39)
}

// Many of the timeouts cross a grant.
func testCanceledWaitersLeaveNoKey(t *testing.T, f libraryFixture) {
	names := f.listNames(3)
	calls := []func(context.Context) (*client.Lock, error){
		func(ctx context.Context) (*client.Lock, error) { return f.store.LockAny(ctx, names...) },
		func(ctx context.Context) (*client.Lock, error) { return f.store.LockAll(ctx, names[:2]...) },
		func(ctx context.Context) (*client.Lock, error) { return f.store.Lock(ctx, names[1]) },
		func(ctx context.Context) (*client.Lock, error) { return f.store.LockShared(ctx, names[2]) },
	}
	runWorkers(t, 12, func(workerIndex int) error {
		for range 15 {
			ctx, cancel := context.WithTimeout(f.ctx, rand.N(30*time.Millisecond))
			lock, err := calls[workerIndex%len(calls)](ctx)
			cancel()
			if errors.Is(err, context.DeadlineExceeded) {
				continue
			}
			if err != nil {
				return err
			}
			_, err = lock.Commit(f.ctx)
			if err := errors.Join(err, lock.Unlock()); err != nil {
				return err
			}
		}
		return nil
	})
	cluster.WaitForKeyCount(t, f.stock, f.name, 0)
}

func testTransferKeepsToken(t *testing.T, f libraryFixture) {
	names := f.listNames(2)
	successor := openLibrary(t, client.Config{Endpoints: f.stock.Endpoints(), TTL: 10 * time.Minute})
	for _, acquire := range []func() (*client.Lock, error){
		func() (*client.Lock, error) { return f.store.Lock(f.ctx, names[0]) },
		func() (*client.Lock, error) { return f.store.Semaphore(names[0], 2).Acquire(f.ctx, 2) },
		func() (*client.Lock, error) { return f.store.LockAll(f.ctx, names...) },
		func() (*client.Lock, error) { return f.store.LockAny(f.ctx, names...) },
	} {
		lock := testutil.RequireResult(acquire())(t)
		// The second transfer starts from a lease of the lock's own.
		for _, store := range []*client.Client{successor, f.store} {
			session := testutil.RequireResult(store.NewSession(f.ctx))(t)
			waitForAdoption := startCall(func() (*client.Lock, error) { return session.AdoptLock(f.ctx) })
			testutil.RequireNoError(t, lock.Transfer(f.ctx, session.GetLease()))
			requireErrorIs(t, context.Cause(lock.Context()), client.ErrClosed)
			adopted := testutil.RequireResult(waitForAdoption())(t)
			if adopted.Token != lock.Token || !slices.Equal(adopted.Keys, lock.Keys) || adopted.Name != lock.Name {
				t.Fatalf("adopted %q with token %d, expected %q and %d",
					adopted.Keys, adopted.Token, lock.Keys, lock.Token)
			}
			_, err := f.store.TryLock(f.ctx, lock.Name)
			requireErrorIs(t, err, client.ErrLocked)
			testutil.RequireResult(adopted.Commit(adopted.Context()))(t)
			lock = adopted
		}
		if err := lock.Transfer(f.ctx, 12345); err == nil {
			t.Fatal("the lock was transferred to a lease that does not exist")
		}
		requireKeyCount(t, f.ctx, f.stock, f.name, 0)
	}
}

func testBarrierOpensForAll(t *testing.T, f libraryFixture) {
	const participantCount = 50
	barrier := f.store.Barrier(f.name, participantCount)
	var arrivalCounts [3]atomic.Int32
	runWorkers(t, participantCount, func(workerIndex int) error {
		for generation := range arrivalCounts {
			arrivalCounts[generation].Add(1)
			if err := barrier.Wait(f.ctx, fmt.Sprint(workerIndex), uint64(generation)); err != nil {
				return err
			}
			if count := arrivalCounts[generation].Load(); count != participantCount {
				return fmt.Errorf("generation %d opened after %d arrivals", generation, count)
			}
		}
		return nil
	})
	testutil.RequireNoError(t, barrier.Wait(f.ctx, "late", 0))
	waitForOpening := startCall(func() (any, error) { return nil, f.store.Barrier(f.name, 2).Wait(f.ctx, "first", 3) })
	cluster.WaitForKeyCount(t, f.stock, f.name+"/arrived/3/first", 1)
	requireErrorIs(t, barrier.Wait(f.ctx, "second", 3), client.ErrDefinitionMismatch)
	testutil.RequireResult(f.stock.Delete(f.ctx, f.name+"/", clientv3.WithPrefix()))(t)
	_, err := waitForOpening()
	if coordinationpb.GetFailure(err).GetReason() != coordinationpb.Failure_REASON_GENERATION_AHEAD {
		t.Fatalf("after a reset, the wait for generation 3 returned %v", err)
	}
}

func testCounterLosesNoIncrement(t *testing.T, f libraryFixture) {
	sums := make([]int64, 100)
	runWorkers(t, len(sums), func(workerIndex int) (err error) {
		sums[workerIndex], err = f.store.Add(f.ctx, f.name, 2)
		return err
	})
	slices.Sort(sums)
	if len(slices.Compact(sums)) != 100 || sums[99] != 200 {
		t.Fatalf("the sums are %v, expected each even number up to 200", sums)
	}
}

func TestLockAnyLearnsItsNameWithoutWatch(t *testing.T) {
	t.Parallel()
	testLockAnyWaitsForFreedName(t, newWatchlessFixture(t))
}

func TestUnansweredGroupCommandsLeaveOnlyTheirOwnContenders(t *testing.T) {
	t.Parallel()
	for method, acquire := range map[string]func(*client.Client, context.Context, ...string) (*client.Lock, error){
		coordinationpb.Coordination_AcquireAll_FullMethodName: (*client.Client).LockAll,
		coordinationpb.Coordination_AcquireAny_FullMethodName: (*client.Client).LockAny,
	} {
		for _, isCanceled := range []bool{false, true} {
			f, calls := newInterruptingFixture(t, method)
			ctx, cancel := context.WithCancel(f.ctx)
			waitForLock := startCall(func() (*client.Lock, error) { return acquire(f.store, ctx, "job1", "job2") })
			call := <-calls
			testutil.RequireNoError(t, call.forwardCall())
			if isCanceled {
				cancel()
				_, err := waitForLock()
				requireErrorIs(t, err, context.Canceled)
			} else {
				call.failCall()
				lock := testutil.RequireResult(waitForLock())(t)
				testutil.RequireResult(lock.Commit(f.ctx))(t)
				requireKeyCount(t, f.ctx, f.stock, "job", 2)
				testutil.RequireNoError(t, lock.Unlock())
			}
			cancel()
			cluster.WaitForKeyCount(t, f.stock, "job", 0)
			requireStaleEpoch(t, call.forwardCall())
		}
	}
}

func TestCanceledCallKeepsLockOfLockAnyOnItsLease(t *testing.T) {
	t.Parallel()
	for method, names := range map[string][]string{
		coordinationpb.Coordination_Acquire_FullMethodName:    nil,
		coordinationpb.Coordination_AcquireAll_FullMethodName: {"other"},
	} {
		f, calls := newInterruptingFixture(t, method)
		lock := testutil.RequireResult(f.store.LockAny(f.ctx, "job1", "job2"))(t)
		ctx, cancel := context.WithCancel(f.ctx)
		waitForLock := startCall(func() (*client.Lock, error) {
			return f.store.LockAll(ctx, append([]string{lock.Name}, names...)...)
		})
		<-calls
		cancel()
		_, err := waitForLock()
		requireErrorIs(t, err, context.Canceled)
		testutil.RequireResult(lock.Commit(f.ctx))(t)
	}
}

func TestUnansweredArrivalIsRepeatedButAdditionIsNot(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Add_FullMethodName)
	waitForSum := startCall(func() (int64, error) { return f.store.Add(f.ctx, "counter", 1) })
	call := <-calls
	testutil.RequireNoError(t, call.forwardCall())
	call.failCall()
	_, err := waitForSum()
	requireErrorIs(t, err, client.ErrOutcomeUnknown)
	if sum := testutil.RequireResult(f.store.Add(f.ctx, "counter", 0))(t); sum != 1 {
		t.Fatalf("the counter is %d, expected 1", sum)
	}

	f, calls = newInterruptingFixture(t, coordinationpb.Coordination_Arrive_FullMethodName)
	waitForOpening := startCall(func() (any, error) { return nil, f.store.Barrier("stage", 1).Wait(f.ctx, "only", 0) })
	(<-calls).failCall()
	testutil.RequireResult(waitForOpening())(t)
}
