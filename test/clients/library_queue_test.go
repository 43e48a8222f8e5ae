package clients

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLibraryQueue(t *testing.T) {
	t.Parallel()
	runOnEachRoute(t, map[string]func(*testing.T, libraryFixture){
		"OrdersItems":              testQueueOrdersItems,
		"RetriesUntilDeadLetter":   testQueueRetriesUntilDeadLetter,
		"FencesCompletion":         testQueueFencesCompletion,
		"FencesSubmission":         testQueueFencesSubmission,
		"CompletesEachItemOnce":    testQueueCompletesEachItemOnce,
		"CanceledClaimIsNoAttempt": testCanceledClaimIsNoAttempt,
		"TransfersJob":             testQueueTransfersJob,
		"DeliversToWaitingWorker":  testQueueDeliversToWaitingWorker,
		"PanicLeavesNoClaim":       testHandlerPanicLeavesNoClaim,
	})
}

func testHandlerPanicLeavesNoClaim(t *testing.T, f libraryFixture) {
	f.submitItems(client.Item{ID: "a"}, client.Item{ID: "b"})
	for _, completesJob := range []bool{false, true} {
		func() {
			defer func() { _ = recover() }()
			err := f.store.Queue(f.name).Work(f.ctx, func(ctx context.Context, job *client.Job) error {
				if completesJob {
					testutil.RequireNoError(t, job.Complete(ctx))
				}
				panic("the handler has failed")
			})
			t.Errorf("Work returned %v, expected a panic", err)
		}()
	}
	testutil.RequireNoError(t, f.claimJob("b", 1).Complete(f.ctx))
	cluster.WaitForKeyCount(t, f.stock, f.name+"/", 0)
}

func (f libraryFixture) submitItems(items ...client.Item) []client.Submission {
	f.t.Helper()
	return testutil.RequireResult(f.store.Queue(f.name).Submit(f.ctx, items...))(f.t)
}

func (f libraryFixture) claimJob(expectedID string, expectedAttempt int32) *client.Job {
	f.t.Helper()
	job := testutil.RequireResult(f.store.Queue(f.name).Claim(f.ctx))(f.t)
	if job.ID != expectedID || job.Attempt != expectedAttempt {
		f.t.Fatalf("claimed %q in attempt %d, expected %q in attempt %d",
			job.ID, job.Attempt, expectedID, expectedAttempt)
	}
	return job
}

func (f libraryFixture) buildResult(job *client.Job) clientv3.Op {
	return clientv3.OpPut("results/"+f.name+"/"+job.ID, job.Value)
}

// startWork returns a function that stops the workers, and checks that nothing else has stopped them.
func (f libraryFixture) startWork(workerCount int, handle client.Handler) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	errs := make(chan error, workerCount)
	for range workerCount {
		go func() { errs <- f.store.Queue(f.name).Work(ctx, handle) }()
	}
	return func() {
		f.t.Helper()
		cancel()
		for range workerCount {
			requireErrorIs(f.t, <-errs, context.Canceled)
		}
	}
}

// requireSingleResults waits until itemCount results exist, and checks that each was written once.
func (f libraryFixture) requireSingleResults(itemCount int64) {
	f.t.Helper()
	cluster.WaitForKeyCount(f.t, f.stock, "results/"+f.name+"/", itemCount)
	cluster.WaitForKeyCount(f.t, f.stock, f.name+"/items/", 0)
	results := testutil.RequireResult(f.stock.Get(f.ctx, "results/"+f.name+"/", clientv3.WithPrefix()))(f.t)
	for _, result := range results.Kvs {
		if result.Version != 1 {
			f.t.Fatalf("%s was written %d times", result.Key, result.Version)
		}
	}
}

func testQueueOrdersItems(t *testing.T, f libraryFixture) {
	_, err := f.store.Queue(f.name).TryClaim(f.ctx)
	requireErrorIs(t, err, client.ErrNoJob)
	generatedID := f.submitItems(client.Item{ID: "old"}, client.Item{}, client.Item{ID: "urgent", Priority: 1})[1].ID
	actual := f.submitItems(client.Item{ID: "old", Value: "ignored"}, client.Item{ID: "new"})
	if expected := []client.Submission{{ID: "old", IsDuplicate: true}, {ID: "new"}}; !slices.Equal(actual, expected) {
		t.Fatalf("the submissions are %v, expected %v", actual, expected)
	}
	_, err = f.store.Lock(f.ctx, f.name)
	requireErrorIs(t, err, client.ErrDefinitionMismatch)
	var jobs []*client.Job
	for _, id := range []string{"urgent", "old", generatedID, "new"} {
		jobs = append(jobs, f.claimJob(id, 1))
	}
	for _, job := range jobs {
		testutil.RequireNoError(t, errors.Join(job.Complete(job.Context()), job.Release()))
		requireErrorIs(t, context.Cause(job.Context()), client.ErrClosed)
	}
	// A completed item's ID is free again, also after a compaction.
	testutil.RequireResult(f.stock.Put(f.ctx, "other", ""))(t)
	latest := testutil.RequireResult(f.stock.Put(f.ctx, "other", ""))(t)
	testutil.RequireResult(f.stock.Compact(f.ctx, latest.Header.Revision))(t)
	generatedID = f.submitItems(client.Item{})[0].ID
	f.submitItems(client.Item{ID: "old"})
	testutil.RequireNoError(t,
		errors.Join(f.claimJob(generatedID, 1).Complete(f.ctx), f.claimJob("old", 1).Complete(f.ctx)))
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)
}

func testQueueRetriesUntilDeadLetter(t *testing.T, f libraryFixture) {
	queue := f.store.Queue(f.name)
	queue.MaxAttempts = 3
	queue.DeadLetterPrefix = "dead/" + f.name + "/"
	testutil.RequireResult(queue.Submit(f.ctx, client.Item{ID: "item"}))(t)
	first := f.claimJob("item", 1)
	f.breakLock(first.Name, first.Token)
	f.waitForCause(first.Context(), client.ErrLockLost)
	requireErrorIs(t, first.Complete(f.ctx, f.buildResult(first)), client.ErrLockLost)
	testutil.RequireNoError(t, first.Release())
	var callCount atomic.Int32
	stopWork := f.startWork(1, func(ctx context.Context, job *client.Job) error {
		if callCount.Add(1) == 1 {
			return errors.New("the first call fails")
		}
		// Work must not replace a completion that has failed.
		_ = job.Complete(ctx, clientv3.OpGet("unsupported"))
		return nil
	})
	cluster.WaitForKeyCount(t, f.stock, queue.DeadLetterPrefix+"item", 1)
	stopWork()
	if callCount.Load() != 2 {
		t.Fatalf("the handler ran %d times, expected 2", callCount.Load())
	}
	requireKeyCount(t, f.ctx, f.stock, "results/"+f.name, 0)
}

func testQueueFencesSubmission(t *testing.T, f libraryFixture) {
	queue := f.store.Queue(f.name)
	locks := []*client.Lock{testutil.RequireResult(f.store.Lock(f.ctx, "schedulers/"+f.name))(t)}
	testutil.RequireResult(queue.SubmitFenced(f.ctx, locks, client.Item{ID: "held"}))(t)
	testutil.RequireResult(f.stock.Delete(f.ctx, locks[0].Key))(t)
	_, err := queue.SubmitFenced(f.ctx, locks, client.Item{ID: "deposed"})
	requireErrorIs(t, err, client.ErrFenceFailed)
	requireKeyCount(t, f.ctx, f.stock, f.name+"/items/", 1)
}

func testQueueFencesCompletion(t *testing.T, f libraryFixture) {
	f.submitItems(client.Item{ID: "fenced"}, client.Item{ID: "deleted"})
	job := f.claimJob("fenced", 1)
	licenses := f.store.Semaphore("licenses/"+f.name, 2)
	lost := testutil.RequireResult(licenses.Acquire(f.ctx, 1))(t)
	held := testutil.RequireResult(licenses.Acquire(f.ctx, 1))(t)
	testutil.RequireResult(f.stock.Delete(f.ctx, lost.Key))(t)
	requireErrorIs(t, job.CompleteFenced(f.ctx, []*client.Lock{held, lost}, f.buildResult(job)), client.ErrFenceFailed)
	testutil.RequireResult(job.Commit(job.Context(), clientv3.OpPut("checkpoints/"+f.name+"/1", "")))(t)
	leaseID := clientv3.LeaseID(grantLease(t, f.stock))
	testutil.RequireNoError(t, job.CompleteFenced(job.Context(), []*client.Lock{held}, f.buildResult(job),
		clientv3.OpDelete("checkpoints/"+f.name, clientv3.WithPrefix()),
		clientv3.OpPut("leased", "", clientv3.WithLease(leaseID))))
	requireKeyCount(t, f.ctx, f.stock, "checkpoints/"+f.name, 0)
	if leased := testutil.RequireResult(f.stock.Get(f.ctx, "leased"))(t).Kvs[0]; leased.Lease != int64(leaseID) {
		t.Fatalf("the put has written %v, expected lease %d", leased, leaseID)
	}
	if err := job.Complete(f.ctx, f.buildResult(job)); err == nil {
		t.Fatal("the job was completed twice")
	}
	job = f.claimJob("deleted", 1)
	testutil.RequireResult(f.stock.Delete(f.ctx, f.name+"/items/deleted"))(t)
	f.waitForCause(job.Context(), client.ErrLockLost)
	requireErrorIs(t, job.Complete(f.ctx, f.buildResult(job)), client.ErrLockLost)
	testutil.RequireNoError(t, job.Release())
	f.requireSingleResults(1)
}

func testQueueCompletesEachItemOnce(t *testing.T, f libraryFixture) {
	stopWork := f.startWork(20, func(ctx context.Context, job *client.Job) error {
		err := job.Complete(ctx, f.buildResult(job))
		if err != nil && ctx.Err() == nil || job.Attempt != 1 {
			t.Errorf("attempt %d of %s returned %v", job.Attempt, job.ID, err)
		}
		return err
	})
	runWorkers(t, 4, func(int) error {
		for range 25 {
			if _, err := f.store.Queue(f.name).Submit(f.ctx, make([]client.Item, 4)...); err != nil {
				return err
			}
		}
		return nil
	})
	f.requireSingleResults(400)
	stopWork()
	cluster.WaitForKeyCount(t, f.stock, f.name, 0)
}

// Many of the timeouts cross a grant.
func testCanceledClaimIsNoAttempt(t *testing.T, f libraryFixture) {
	queue := f.store.Queue(f.name)
	queue.MaxAttempts = 1000
	testutil.RequireResult(queue.Submit(f.ctx, client.Item{ID: "item"}))(t)
	var claimCount atomic.Int32
	runWorkers(t, 6, func(int) error {
		for range 20 {
			ctx, cancel := context.WithTimeout(f.ctx, rand.N(20*time.Millisecond))
			job, err := queue.Claim(ctx)
			cancel()
			if err == nil {
				claimCount.Add(1)
				err = job.Release()
			}
			if err != nil && !errors.Is(err, context.DeadlineExceeded) {
				return err
			}
		}
		return nil
	})
	f.claimJob("item", claimCount.Load()+1)
}

func testQueueTransfersJob(t *testing.T, f libraryFixture) {
	f.submitItems(client.Item{ID: "item", Value: "payload"})
	job := f.claimJob("item", 1)
	session := testutil.RequireResult(f.store.NewSession(f.ctx))(t)
	testutil.RequireNoError(t, job.Transfer(f.ctx, session.GetLease()))
	if _, err := session.AdoptLock(f.ctx); err == nil {
		t.Fatal("a job was adopted as a lock")
	}
	adopted := testutil.RequireResult(session.AdoptJob(f.ctx))(t)
	if adopted.Item != job.Item || adopted.Token != job.Token {
		t.Fatalf("adopted %v with token %d, expected %v and %d", adopted.Item, adopted.Token, job.Item, job.Token)
	}
	testutil.RequireNoError(t, adopted.Complete(adopted.Context(), f.buildResult(adopted)))
	f.requireSingleResults(1)
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)
}

func testQueueDeliversToWaitingWorker(t *testing.T, f libraryFixture) {
	received := make(chan client.Item)
	stopWork := f.startWork(1, func(_ context.Context, job *client.Job) error {
		received <- job.Item
		return nil
	})
	for index, valueSize := range []int{0, 100_000, 10} {
		// Only the worker remains.
		cluster.WaitForKeyCount(t, f.stock, f.name, 1)
		expected := client.Item{ID: fmt.Sprint(index), Value: strings.Repeat("v", valueSize), Priority: -3}
		f.submitItems(expected)
		if actual := <-received; actual != expected {
			t.Fatalf("received item %q with %d bytes, expected %q with %d",
				actual.ID, len(actual.Value), expected.ID, valueSize)
		}
	}
	stopWork()
	cluster.WaitForKeyCount(t, f.stock, f.name, 0)
}

func TestWorkerReadsItsJobWithoutWatch(t *testing.T) {
	t.Parallel()
	testQueueDeliversToWaitingWorker(t, newWatchlessFixture(t))
}

// requestCounter counts the requests of a relayed stream.
type requestCounter struct {
	grpc.ServerStream
	count *atomic.Int32
}

func (s requestCounter) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if err == nil {
		s.count.Add(1)
	}
	return err
}

func TestWorkNeedsTwoRequestsPerJob(t *testing.T) {
	t.Parallel()
	const jobCount = 20
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	var mutex sync.Mutex
	callCounts := map[string]int{}
	var watchRequestCount atomic.Int32
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName {
			return forwardCall(requestCounter{stream, &watchRequestCount})
		}
		if name, isCoordination := strings.CutPrefix(method, "/quorate.v1.Coordination/"); isCoordination {
			mutex.Lock()
			callCounts[name]++
			mutex.Unlock()
		}
		return forwardCall(stream)
	})
	f.store = openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	defer f.startWork(1, func(context.Context, *client.Job) error { return nil })()
	for range jobCount {
		cluster.WaitForKeyCount(t, f.stock, f.name, 1)
		f.submitItems(client.Item{})
	}
	cluster.WaitForKeyCount(t, f.stock, f.name, 1)
	mutex.Lock()
	defer mutex.Unlock()
	expected := map[string]int{"Claim": 1, "Submit": jobCount, "Complete": jobCount}
	if !maps.Equal(callCounts, expected) || watchRequestCount.Load() != 1 {
		t.Fatalf("the calls are %v with %d watch requests, expected %v with 1",
			callCounts, watchRequestCount.Load(), expected)
	}
}

func TestRepeatedSubmissionDoesNotRepeatCompletedItem(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"", "chosen"} {
		f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Submit_FullMethodName)
		waitForSubmission := startCall(func() (any, error) {
			return f.store.Queue(f.name).Submit(f.ctx, client.Item{ID: id})
		})
		call := <-calls
		testutil.RequireNoError(t, call.forwardCall())
		testutil.RequireNoError(t, testutil.RequireResult(f.store.Queue(f.name).Claim(f.ctx))(t).Complete(f.ctx))
		call.failCall()
		testutil.RequireResult(waitForSubmission())(t)
		testutil.RequireNoError(t, call.forwardCall())
		requireKeyCount(t, f.ctx, f.stock, f.name, 0)
	}
}

func TestUnansweredCompletionIsResolved(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		interfere   func(interruptedCall, *client.Job) error
		expectedErr error
		resultCount int
	}{
		"NotExecuted": {func(interruptedCall, *client.Job) error { return nil }, nil, 1},
		"Executed":    {func(call interruptedCall, _ *client.Job) error { return call.forwardCall() }, nil, 1},
		"Deleted": {func(call interruptedCall, job *client.Job) error {
			_, err := call.stock.Delete(call.ctx, job.Key)
			return err
		}, client.ErrOutcomeUnknown, 0},
		"Broken": {func(call interruptedCall, job *client.Job) error {
			call.breakLock(job.Name, job.Token)
			return nil
		}, client.ErrLockLost, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Complete_FullMethodName)
			f.submitItems(client.Item{ID: "item"})
			job := f.claimJob("item", 1)
			// The watch of the claim starts within this time, and reports the deletion before the response.
			time.Sleep(200 * time.Millisecond)
			waitForCompletion := startCall(func() (any, error) {
				return nil, job.Complete(job.Context(), f.buildResult(job))
			})
			call := <-calls
			testutil.RequireNoError(t, test.interfere(call, job))
			time.Sleep(50 * time.Millisecond)
			call.failCall()
			_, err := waitForCompletion()
			requireErrorIs(t, err, test.expectedErr)
			requireStaleEpoch(t, call.forwardCall())
			requireKeyCount(t, f.ctx, f.stock, "results/", test.resultCount)
		})
	}
}

func TestUnansweredCompletionReturnsNextClaim(t *testing.T) {
	t.Parallel()
	for _, isCanceled := range []bool{false, true} {
		f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Complete_FullMethodName)
		f.submitItems(client.Item{ID: "first"}, client.Item{ID: "second"})
		stopWork := f.startWork(1, func(ctx context.Context, job *client.Job) error {
			if job.Attempt != 1 {
				t.Errorf("%s runs in attempt %d, expected 1", job.ID, job.Attempt)
			}
			return job.Complete(ctx, f.buildResult(job))
		})
		call := <-calls
		testutil.RequireNoError(t, call.forwardCall())
		if isCanceled {
			stopWork()
			job := f.claimJob("second", 1)
			testutil.RequireNoError(t, job.Complete(f.ctx, f.buildResult(job)))
		} else {
			call.failCall()
			defer stopWork()
		}
		f.requireSingleResults(2)
	}
}

func TestQueueCompletesEachItemOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	var completedCount atomic.Int64
	handle := func(ctx context.Context, job *client.Job) error {
		err := job.Complete(ctx, f.buildResult(job))
		if err == nil {
			completedCount.Add(1)
		} else {
			t.Errorf("the completion of %s returned %v", job.ID, err)
		}
		return err
	}
	defer f.startWork(5, handle)()
	defer newLibraryFixture(t, c.StartProxy().ClientAddress).startWork(5, handle)()
	var isStopped atomic.Bool
	waitForCount := startCall(func() (submittedCount int64, err error) {
		for ; !isStopped.Load() && err == nil; submittedCount += 3 {
			_, err = f.store.Queue(f.name).Submit(f.ctx, make([]client.Item, 3)...)
			time.Sleep(5 * time.Millisecond)
		}
		return submittedCount, err
	})
	for range 2 {
		leader := c.WaitForLeader()
		leader.Kill()
		previousCount := completedCount.Load()
		testutil.WaitUntil(t, "jobs complete", func() bool { return completedCount.Load() > previousCount+30 })
		leader.Start()
		c.WaitUntilReady()
	}
	isStopped.Store(true)
	submittedCount := testutil.RequireResult(waitForCount())(t)
	f.requireSingleResults(submittedCount)
	testutil.WaitUntil(t, "every completion has returned", func() bool {
		return completedCount.Load() == submittedCount
	})
}

func TestSuspendableWorkerKeepsItsJobThroughOutage(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	f.submitItems(client.Item{ID: "item"})
	store := openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), TTL: 5 * time.Second})
	periods := make(chan context.Context, 1)
	go func() {
		isResumed := false
		_ = store.Queue(f.name).WorkSuspendable(f.ctx, func(ctx context.Context, job *client.Job) error {
			if isResumed && job.Attempt == 1 {
				return job.Complete(ctx, f.buildResult(job))
			}
			isResumed = true
			periods <- ctx
			<-ctx.Done()
			return ctx.Err()
		})
	}()
	first := <-periods
	c.Replicas[0].Kill()
	f.waitForCause(first, client.ErrSuspended)
	time.Sleep(2 * time.Second)
	c.Replicas[0].Start()
	f.requireSingleResults(1)
}

func TestPrimitivesReportMissingPermissions(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx := testutil.NewContext(t)
	enableAuth(t, c.NewClient())
	store := openLibrary(t, client.Config{
		Endpoints: c.GetEndpoints(), Username: "worker", Password: "worker", TTL: time.Hour,
	})
	ignoreResult := func(_ any, err error) error { return err }
	for _, call := range []func(name string) error{
		func(name string) error { return ignoreResult(store.LockAll(ctx, "jobs/all", name)) },
		func(name string) error { return ignoreResult(store.LockAny(ctx, "jobs/any", name+"-any")) },
		func(name string) error { return ignoreResult(store.Semaphore(name+"-slots", 2).Acquire(ctx, 1)) },
		func(name string) error { return ignoreResult(store.Queue(name+"-queue").Submit(ctx, client.Item{})) },
		func(name string) error {
			return ignoreResult(store.Queue(name+"-queue").Submit(ctx, client.Item{ID: "id"}))
		},
		func(name string) error { return ignoreResult(store.Queue(name + "-queue").Claim(ctx)) },
		func(name string) error { return ignoreResult(store.Add(ctx, name+"-counter", 1)) },
		func(name string) error { return store.Barrier(name+"-barrier", 1).Wait(ctx, "only", 0) },
	} {
		requireErrorIs(t, call("denied"), rpctypes.ErrPermissionDenied)
		testutil.RequireNoError(t, call("jobs/permitted"))
	}
	job := testutil.RequireResult(store.Queue("jobs/permitted-queue").Claim(ctx))(t)
	requireErrorIs(t, job.Complete(ctx, clientv3.OpPut("denied", "")), rpctypes.ErrPermissionDenied)
	testutil.RequireNoError(t, job.Complete(job.Context(), clientv3.OpPut("jobs/result", "")))
}
