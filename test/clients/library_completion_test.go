package clients

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// reentrantContext calls the client in Err, as the context of a lock does after its deadline.
type reentrantContext struct {
	context.Context
	callClient func()
}

func (c reentrantContext) Err() error {
	c.callClient()
	return c.Context.Err()
}

// reentrantError calls the client whenever it is matched.
type reentrantError struct{ callClient func() }

func (*reentrantError) Error() string { return "the caller has stopped" }

func (e *reentrantError) Is(error) bool {
	e.callClient()
	return false
}

func TestCallerContextMayCallClient(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Acquire_FullMethodName)
	f.submitItems(client.Item{ID: "held"}, client.Item{ID: "plain"}, client.Item{ID: "suspendable"})
	held := f.claimJob("held", 1)
	callClient := func() { _ = held.RunSuspendable(f.ctx, func(context.Context) error { return nil }) }
	cause := &reentrantError{callClient}
	queue := f.store.Queue(f.name)
	for _, work := range []func(context.Context, client.Handler) error{queue.Work, queue.WorkSuspendable} {
		ctx, cancel := context.WithCancelCause(f.ctx)
		requireErrorIs(t, work(reentrantContext{ctx, callClient}, func(_ context.Context, job *client.Job) error {
			defer cancel(cause)
			return job.Complete(f.ctx, f.buildResult(job))
		}), cause)
	}
	requireKeyCount(t, f.ctx, f.stock, "results/", 2)
	ctx, cancel := context.WithCancelCause(f.ctx)
	waitForLock := startCall(func() (*client.Lock, error) { return f.store.Lock(ctx, "job") })
	<-calls
	cancel(cause)
	_, err := waitForLock()
	requireErrorIs(t, err, cause)
}

// newScriptedFixture returns a fixture whose store gets no watch events, and shares its lease with another lock.
// interruptCall sends the store's next call of method to its result instead of the cluster.
func newScriptedFixture(t *testing.T) (f libraryFixture, interruptCall func(method string) <-chan interruptedCall) {
	f = newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	direct := f
	var interruptions sync.Map
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		call := interruptedCall{direct, method, &emptypb.Empty{}, make(chan error, 1)}
		if calls, isInterrupted := interruptions.LoadAndDelete(method); isInterrupted {
			if err := stream.RecvMsg(call.request); err != nil {
				return err
			}
			calls.(chan interruptedCall) <- call
		} else if method != etcdserverpb.Watch_Watch_FullMethodName {
			return forwardCall(stream)
		}
		select {
		case err := <-call.failure:
			return err
		case <-stream.Context().Done():
			return io.EOF
		}
	})
	f.store = openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	f.acquireLock("neighbor")
	return f, func(method string) <-chan interruptedCall {
		calls := make(chan interruptedCall, 1)
		interruptions.Store(method, calls)
		return calls
	}
}

func (f libraryFixture) requireValue(key, expected string) {
	f.t.Helper()
	actual := ""
	for _, stored := range testutil.RequireResult(f.stock.Get(f.ctx, key))(f.t).Kvs {
		actual = string(stored.Value)
	}
	if actual != expected {
		f.t.Fatalf("the value of %q is %q, expected %q", key, actual, expected)
	}
}

// transferClaim moves the claim of job in the name of its lease, without its client's knowledge.
func (f libraryFixture) transferClaim(job *client.Job, newLeaseID clientv3.LeaseID) {
	f.t.Helper()
	request := &coordinationpb.TransferRequest{
		Key: []byte(job.Key), Token: job.Token, Lease: int64(f.getStoredLease(job.Lock)), NewLease: int64(newLeaseID),
		Epoch: 1,
	}
	testutil.RequireResult(coordinationpb.NewCoordinationClient(f.stock.ActiveConnection()).Transfer(f.ctx, request))(f.t)
}

func TestCompletionSucceedsOnlyWithItsWrites(t *testing.T) {
	t.Parallel()
	const method = coordinationpb.Coordination_Complete_FullMethodName
	f, interruptCall := newScriptedFixture(t)
	// loseCompletion fails the request of a completion before it reaches the cluster.
	loseCompletion := func(job *client.Job, beforeFailure func()) error {
		calls := interruptCall(method)
		waitForCompletion := startCall(func() (any, error) {
			return nil, job.Complete(f.ctx, clientv3.OpPut(job.ID, "result"))
		})
		call := <-calls
		beforeFailure()
		call.failCall()
		_, err := waitForCompletion()
		return err
	}
	for _, secondValue := range []string{"first", "second"} {
		t.Run("RepeatedWith"+secondValue, func(t *testing.T) {
			f := f.forSubtest(t)
			f.submitItems(client.Item{ID: "item"})
			job := f.claimJob("item", 1)
			calls := interruptCall(method)
			ctx, cancel := context.WithCancel(f.ctx)
			waitForFirst := startCall(func() (any, error) { return nil, job.Complete(ctx, clientv3.OpPut("key", "first")) })
			testutil.RequireNoError(t, (<-calls).forwardCall())
			cancel()
			_, err := waitForFirst()
			requireErrorIs(t, err, client.ErrOutcomeUnknown)
			err = job.Complete(f.ctx, clientv3.OpPut("key", secondValue))
			if (err == nil) != (secondValue == "first") || errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatalf("the second completion returned %v", err)
			}
			f.requireValue("key", "first")
		})
	}
	// As in etcd, only a deletion without an upper bound may overlap a put.
	t.Run("WithPutsInDeletedRange", func(t *testing.T) {
		f := f.forSubtest(t)
		f.submitItems(client.Item{ID: "item"})
		job := f.claimJob("item", 1)
		calls := interruptCall(method)
		waitForCompletion := startCall(func() (any, error) {
			return nil, job.Complete(f.ctx, clientv3.OpPut("~/deleted", "result"),
				clientv3.OpDelete("~", clientv3.WithFromKey()), clientv3.OpPut("~/kept", "result"))
		})
		call := <-calls
		testutil.RequireNoError(t, call.forwardCall())
		call.failCall()
		testutil.RequireResult(waitForCompletion())(t)
		f.requireValue("~/deleted", "")
		f.requireValue("~/kept", "result")
	})
	t.Run("BesideOtherClaimOfLease", func(t *testing.T) {
		f := f.forSubtest(t)
		f.submitItems(client.Item{ID: "older"}, client.Item{ID: "adopted"})
		older, transferred := f.claimJob("older", 1), f.claimJob("adopted", 1)
		session := testutil.RequireResult(f.store.NewSession(f.ctx))(t)
		testutil.RequireNoError(t, transferred.Transfer(f.ctx, session.GetLease()))
		job := testutil.RequireResult(session.AdoptJob(f.ctx))(t)
		// A cluster that refuses a lease's second worker prevents the case.
		_ = older.Transfer(f.ctx, session.GetLease())
		testutil.RequireNoError(t, loseCompletion(job, func() {}))
		f.requireValue("adopted", "result")
	})
	t.Run("AfterForeignTransfer", func(t *testing.T) {
		f := f.forSubtest(t)
		f.submitItems(client.Item{ID: "moved"})
		job := f.claimJob("moved", 1)
		job.GetLease()
		err := loseCompletion(job, func() { f.transferClaim(job, clientv3.LeaseID(grantLease(t, f.stock))) })
		requireErrorIs(t, err, client.ErrLockLost)
		f.requireValue("moved", "")
	})
	for name, test := range map[string]struct {
		isTransferred bool
		expected      error
	}{"AfterCompletionOfSuccessor": {true, client.ErrLockLost}, "AfterForeignCompletion": {false, client.ErrOutcomeUnknown}} {
		t.Run(name, func(t *testing.T) {
			f := f.forSubtest(t)
			f.submitItems(client.Item{ID: name})
			job := f.claimJob(name, 1)
			leaseID := job.GetLease()
			item := testutil.RequireResult(f.stock.Get(f.ctx, f.name+"/items/"+name))(t).Kvs[0]
			err := loseCompletion(job, func() {
				if test.isTransferred {
					leaseID = clientv3.LeaseID(grantLease(t, f.stock))
					f.transferClaim(job, leaseID)
				}
				stub := coordinationpb.NewCoordinationClient(f.stock.ActiveConnection())
				testutil.RequireResult(stub.Complete(f.ctx, &coordinationpb.CompleteRequest{
					Key: []byte(job.Key), Token: job.Token, Lease: int64(leaseID), Epoch: 1, ItemRevision: item.ModRevision,
				}))(t)
			})
			requireErrorIs(t, err, test.expected)
			f.requireValue(name, "")
		})
	}
	t.Run("AfterUnansweredMove", func(t *testing.T) {
		f := f.forSubtest(t)
		queue := f.store.Queue(f.name)
		queue.MaxAttempts = 1
		testutil.RequireResult(queue.Submit(f.ctx, client.Item{ID: "dead"}))(t)
		job := f.claimJob("dead", 1)
		transfers := interruptCall(coordinationpb.Coordination_Transfer_FullMethodName)
		listings := interruptCall(coordinationpb.Coordination_ListContenders_FullMethodName)
		waitForLease := startCall(func() (clientv3.LeaseID, error) { return job.GetLease(), nil })
		transfer := <-transfers
		testutil.RequireNoError(t, transfer.forwardCall())
		transfer.failCall()
		(<-listings).failure <- rpctypes.ErrGRPCPermissionDenied
		// The revocation makes the item a dead letter, so it is absent as after a completion.
		testutil.RequireResult(f.stock.Revoke(f.ctx, testutil.RequireResult(waitForLease())(t)))(t)
		cluster.WaitForKeyCount(t, f.stock, f.name+"/dead/", 1)
		requireErrorIs(t, loseCompletion(job, func() {}), client.ErrOutcomeUnknown)
		f.requireValue("dead", "")
	})
}
