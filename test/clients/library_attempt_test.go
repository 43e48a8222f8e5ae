package clients

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// These tests check which ends of a job use up an attempt, and which stop its worker.

type workFunc func(*client.Queue, context.Context, client.Handler) error

var workFuncs = map[string]workFunc{"Work": (*client.Queue).Work, "WorkSuspendable": (*client.Queue).WorkSuspendable}

// forSubtest returns the fixture with the name of t.
func (f libraryFixture) forSubtest(t *testing.T) libraryFixture {
	f.t = t
	f.name = t.Name()
	return f
}

// The Python package's tests read the same table.
func TestCompletionErrorsDecideWhetherWorkerStops(t *testing.T) {
	t.Parallel()
	var rows []struct {
		Name, Message string
		Code          codes.Code
		StopsWorker   bool `json:"stops_worker"`
	}
	table := testutil.RequireResult(os.ReadFile("testdata/completion_errors.json"))(t)
	testutil.RequireNoError(t, json.Unmarshal(table, &rows))
	f, interruptCall := newScriptedFixture(t)
	errRepeated := errors.New("the item has run again")
	for name, work := range workFuncs {
		for _, row := range rows {
			t.Run(name+row.Name, func(t *testing.T) {
				f := f.forSubtest(t)
				f.submitItems(client.Item{ID: "item"})
				calls := interruptCall(coordinationpb.Coordination_Complete_FullMethodName)
				go func() { (<-calls).failure <- status.Error(row.Code, row.Message) }()
				ctx, cancel := context.WithCancelCause(f.ctx)
				defer cancel(nil)
				err := work(f.store.Queue(f.name), ctx, func(ctx context.Context, job *client.Job) error {
					if job.Attempt == 2 {
						defer cancel(errRepeated)
					}
					return job.Complete(ctx, f.buildResult(job))
				})
				if !row.StopsWorker {
					requireErrorIs(t, err, errRepeated)
					return
				}
				if !strings.Contains(err.Error(), row.Message) {
					t.Fatalf("the worker returned %v, expected %q", err, row.Message)
				}
				f.claimJob("item", 1)
			})
		}
	}
}

func TestWorkerStopsAtRejectionsOfCluster(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	testutil.RequireResult(f.stock.Put(f.ctx, "results/earlier", strings.Repeat("v", 1024)))(t)
	testutil.RequireResult(cluster.RunQuorate("quota", "set", "results/", "1KiB", "--endpoints", f.stock.Endpoints()[0],
		"--timeout", cluster.Timeout.String()))(t)
	testutil.RequireResult(f.store.Semaphore("licenses", 2).Acquire(f.ctx, 1))(t)
	f.submitItems(client.Item{ID: "item", Value: strings.Repeat("v", 2000)})
	// A rejected completion uses no attempt, so both handlers get the first.
	for _, handle := range []client.Handler{
		func(ctx context.Context, job *client.Job) error { return job.Complete(ctx, f.buildResult(job)) },
		func(ctx context.Context, _ *client.Job) error {
			_, err := f.store.Semaphore("licenses", 3).Acquire(ctx, 1)
			return err
		},
	} {
		ctx, cancel := context.WithCancel(f.ctx)
		err := f.store.Queue(f.name).Work(ctx, func(ctx context.Context, job *client.Job) error {
			if job.Attempt != 1 {
				cancel()
			}
			return handle(ctx, job)
		})
		cancel()
		if errors.Is(err, context.Canceled) {
			t.Fatal("the worker has continued after a rejection")
		}
	}
	f.claimJob("item", 2)
}

func TestResultAboveQuotaUsesAttemptsOfItsItem(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	testutil.RequireResult(cluster.RunQuorate("quota", "set", "results/", "1KiB", "--endpoints", f.stock.Endpoints()[0],
		"--timeout", cluster.Timeout.String()))(t)
	f.submitItems(client.Item{ID: "large", Value: strings.Repeat("v", 2000)}, client.Item{ID: "small"})
	f.requireWorkerReachesSecondItem(f.buildResult)
}

// requireWorkerReachesSecondItem expects that the first item of the queue becomes a dead letter. Like a supervisor, it
// restarts a worker that stops.
func (f libraryFixture) requireWorkerReachesSecondItem(buildResult func(*client.Job) clientv3.Op) {
	f.t.Helper()
	const maxStartCount = 12
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var err error
	for range maxStartCount {
		err = f.store.Queue(f.name).Work(ctx, func(ctx context.Context, job *client.Job) error {
			err := job.Complete(ctx, buildResult(job))
			if err == nil {
				cancel()
			}
			return err
		})
	}
	requireErrorIs(f.t, err, context.Canceled)
	cluster.WaitForKeyCount(f.t, f.stock, f.name+"/dead/", 1)
}

func TestShutdownUsesNoAttempt(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	for workName, work := range workFuncs {
		for name, test := range map[string]struct {
			cause       error
			finish      client.Handler
			isCompleted bool
		}{
			"Finished": {context.Canceled, func(context.Context, *client.Job) error { return nil }, true},
			"Completed": {context.Canceled, func(ctx context.Context, job *client.Job) error {
				return job.Complete(ctx, clientv3.OpPut("result", ""))
			}, true},
			"Deposed": {client.ErrLockLost, func(ctx context.Context, job *client.Job) error {
				return job.Complete(ctx, clientv3.OpPut("result", ""))
			}, false},
			"Interrupted": {context.Canceled, func(ctx context.Context, _ *client.Job) error { return ctx.Err() }, false},
			"InterruptedWithOwnLease": {context.Canceled, func(ctx context.Context, job *client.Job) error {
				job.GetLease()
				return ctx.Err()
			}, false},
		} {
			t.Run(workName+name, func(t *testing.T) {
				f := f.forSubtest(t)
				f.submitItems(client.Item{ID: "item"})
				ctx, cancel := context.WithCancelCause(f.ctx)
				requireErrorIs(t, work(f.store.Queue(f.name), ctx, func(ctx context.Context, job *client.Job) error {
					cancel(test.cause)
					return test.finish(ctx, job)
				}), test.cause)
				if test.isCompleted {
					requireKeyCount(t, f.ctx, f.stock, f.name+"/", 0)
				} else {
					f.claimJob("item", 1)
				}
			})
		}
	}
}

// deadlineContext reports its cancellation as a deadline, which a test can thus place inside a job.
type deadlineContext struct{ context.Context }

func (c deadlineContext) Err() error {
	if c.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

func TestDeadlineOfWorkUsesAttemptOfLongestJob(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	for name, work := range workFuncs {
		t.Run(name, func(t *testing.T) {
			f := f.forSubtest(t)
			f.submitItems(client.Item{ID: "hanging"})
			ctx, cancel := context.WithCancelCause(f.ctx)
			err := work(f.store.Queue(f.name), deadlineContext{ctx}, func(ctx context.Context, _ *client.Job) error {
				cancel(context.DeadlineExceeded)
				return ctx.Err()
			})
			requireErrorIs(t, err, context.DeadlineExceeded)
			f.claimJob("hanging", 2)

			// A job that starts shortly before the deadline is only interrupted.
			f.submitItems(client.Item{ID: "long"}, client.Item{ID: "late"})
			ctx, cancel = context.WithCancelCause(f.ctx)
			const longRunTime = 500 * time.Millisecond
			var longEndTime time.Time
			err = work(f.store.Queue(f.name), deadlineContext{ctx}, func(ctx context.Context, job *client.Job) error {
				if job.ID == "late" {
					cancel(context.DeadlineExceeded)
					return ctx.Err()
				}
				time.Sleep(longRunTime)
				longEndTime = time.Now()
				return nil
			})
			requireErrorIs(t, err, context.DeadlineExceeded)
			// On a starved machine, the late job can have been the longest.
			if time.Since(longEndTime) < longRunTime {
				f.claimJob("late", 1)
			}
		})
	}
}

// newPartlyDeniedFixture has a store that may write the result of the item "permitted", but not that of "denied".
func newPartlyDeniedFixture(t *testing.T) libraryFixture {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	f.name = "jobs/queue"
	enableAuth(t, f.stock)
	f.stock = logInUser(t, c, "root")
	testutil.RequireResult(f.stock.RoleGrantPermission(f.ctx, "worker", "results/jobs/queue/permitted", "",
		clientv3.PermissionType(clientv3.PermWrite)))(t)
	f.store = openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), Username: "worker", Password: "worker"})
	return f
}

// Neither a completed item nor a queued one with a permitted result makes a denial the fault of its item.
func TestDeniedResultsUseNoAttemptsBesidePermittedItem(t *testing.T) {
	t.Parallel()
	for name, itemIDs := range map[string][]string{"completed": {"permitted", "denied"}, "queued": {"denied", "permitted"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPartlyDeniedFixture(t)
			f.submitItems(client.Item{ID: itemIDs[0]}, client.Item{ID: itemIDs[1]})
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			err := f.store.Queue(f.name).Work(ctx, func(ctx context.Context, job *client.Job) error {
				if job.Attempt > 1 {
					cancel()
					return nil
				}
				return job.Complete(ctx, f.buildResult(job))
			})
			requireErrorIs(t, err, rpctypes.ErrPermissionDenied)
			f.claimJob("denied", 1)
		})
	}
}

func TestCloseUsesNoAttempt(t *testing.T) {
	t.Parallel()
	const workerCount = 8
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	closing := openLibrary(t, client.Config{Endpoints: f.stock.Endpoints(), TTL: 10 * time.Minute})
	started := make(chan struct{}, workerCount)
	errs := make(chan error, workerCount)
	for range workerCount {
		go func() {
			errs <- closing.Queue(f.name).Work(f.ctx, func(ctx context.Context, _ *client.Job) error {
				started <- struct{}{}
				<-ctx.Done()
				return ctx.Err()
			})
		}()
	}
	cluster.WaitForKeyCount(t, f.stock, f.name, workerCount)
	f.submitItems(client.Item{ID: "item"})
	<-started
	testutil.RequireNoError(t, closing.Close())
	for range workerCount {
		requireErrorIs(t, <-errs, client.ErrClosed)
	}
	f.claimJob("item", 1)
}

// Both are pending throughout an outage, and the revocation would use an attempt of an item that the worker gets afterwards.
func TestRevocationFollowsReleaseOfWithdrawnWorker(t *testing.T) {
	t.Parallel()
	const ttl = 2 * time.Second
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	var hasOutageStarted, isRevoked atomic.Bool
	outageCtx, endOutage := context.WithCancel(f.ctx)
	defer endOutage()
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		switch method {
		case etcdserverpb.Lease_LeaseKeepAlive_FullMethodName:
			stream = delayedRequestStream{stream, func() {
				if hasOutageStarted.Load() {
					<-outageCtx.Done()
				}
			}}
		case coordinationpb.Coordination_Release_FullMethodName:
			hasOutageStarted.Store(true)
			<-outageCtx.Done()
		case etcdserverpb.Lease_LeaseRevoke_FullMethodName:
			isRevoked.Store(hasOutageStarted.Load())
		}
		return forwardCall(stream)
	})
	worker := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: ttl})
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	go func() { _, _ = worker.Queue(f.name).Claim(ctx) }()
	cluster.WaitForKeyCount(t, f.stock, f.name+"/", 1)
	cancel()
	testutil.WaitUntil(t, "the release is pending", hasOutageStarted.Load)
	if time.Sleep(2 * ttl); isRevoked.Load() {
		t.Fatal("the lease is revoked while the release is pending")
	}
	endOutage()
	testutil.WaitUntil(t, "the lease is revoked", isRevoked.Load)
}

// delayedRequestStream calls delayRequest after it has received each request.
type delayedRequestStream struct {
	grpc.ServerStream
	delayRequest func()
}

func (s delayedRequestStream) RecvMsg(message any) error {
	defer s.delayRequest()
	return s.ServerStream.RecvMsg(message)
}
