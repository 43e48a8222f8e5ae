package clients

import (
	"context"
	"errors"
	"path"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// transferLock passes lock to a new session of the fixture's store, under the lock's own context.
func (f libraryFixture) transferLock(lock *client.Lock) *client.Lock {
	f.t.Helper()
	session := testutil.RequireResult(f.store.NewSession(f.ctx))(f.t)
	testutil.RequireNoError(f.t, lock.Transfer(lock.Context(), session.GetLease()))
	return testutil.RequireResult(session.AdoptLock(f.ctx))(f.t)
}

func TestFormerHolderWritesNothingAfterTransfer(t *testing.T) {
	t.Parallel()
	f, interruptCall := newScriptedFixture(t)
	for method, write := range map[string]func(context.Context, libraryFixture, *client.Lock) error{
		etcdserverpb.KV_Txn_FullMethodName: func(ctx context.Context, f libraryFixture, lock *client.Lock) error {
			_, err := lock.Commit(ctx, clientv3.OpPut("late/"+f.name, ""))
			return err
		},
		coordinationpb.Coordination_Submit_FullMethodName: func(
			ctx context.Context, f libraryFixture, lock *client.Lock,
		) error {
			_, err := f.store.Queue("late/"+f.name).SubmitFenced(ctx, []*client.Lock{lock}, client.Item{})
			return err
		},
		coordinationpb.Coordination_Complete_FullMethodName: func(
			ctx context.Context, f libraryFixture, lock *client.Lock,
		) error {
			queue := f.store.Queue("queue/" + f.name)
			testutil.RequireResult(queue.Submit(ctx, client.Item{}))(f.t)
			job := testutil.RequireResult(queue.Claim(ctx))(f.t)
			// The late request then has the current epoch of its lease.
			job.GetLease()
			return job.CompleteFenced(ctx, []*client.Lock{lock}, clientv3.OpPut("late/"+f.name, ""))
		},
	} {
		t.Run(path.Base(method), func(t *testing.T) {
			f := f.forSubtest(t)
			former := testutil.RequireResult(f.store.LockAll(f.ctx, f.listNames(2)...))(t)
			calls := interruptCall(method)
			ctx, cancel := context.WithCancel(f.ctx)
			waitForWrite := startCall(func() (any, error) { return nil, write(ctx, f, former) })
			late := <-calls
			successor := f.transferLock(former)
			// The error of a transaction's comparison is in its response.
			_ = late.forwardCall()
			cancel()
			_, _ = waitForWrite()
			if err := write(f.ctx, f, former); !errors.Is(err, client.ErrLockLost) {
				requireErrorIs(t, err, client.ErrFenceFailed)
			}
			requireKeyCount(t, f.ctx, f.stock, "late/"+f.name, 0)
			if successor.Tenure <= former.Tenure {
				t.Fatalf("the successor's tenure is %d, expected more than %d", successor.Tenure, former.Tenure)
			}
			testutil.RequireNoError(t, write(f.ctx, f, successor))
		})
	}
}

func TestFencesOutlastChangesWithinTenure(t *testing.T) {
	t.Parallel()
	f, _ := newScriptedFixture(t)
	lock := f.acquireLock("leader")
	locks := []*client.Lock{lock}
	queue := f.store.Queue(f.name)
	ctx, cancel := context.WithCancel(f.ctx)
	proclaimContinuously := func() {
		startCall(func() (_ any, err error) {
			for err == nil {
				err = lock.Proclaim(ctx, "value")
			}
			return nil, err
		})
	}
	rewriteKey := func() {
		testutil.RequireResult(f.stock.Put(f.ctx, lock.Key, "", clientv3.WithIgnoreLease()))(t)
	}
	for _, changeKey := range []func(){func() { lock.GetLease() }, rewriteKey, proclaimContinuously} {
		changeKey()
		testutil.RequireResult(lock.Commit(f.ctx, clientv3.OpPut("key", "")))(t)
		changeKey()
		testutil.RequireResult(queue.SubmitFenced(f.ctx, locks, client.Item{ID: "item"}))(t)
		changeKey()
		testutil.RequireNoError(t, f.claimJob("item", 1).CompleteFenced(f.ctx, locks))
	}
	cancel()
	queue.Fences = []client.Fence{{Key: lock.Key, Token: lock.Token, Lease: lock.GetLease()}}
	testutil.RequireResult(queue.Submit(f.ctx, client.Item{}))(t)
	f.transferLock(lock)
	_, err := queue.Submit(f.ctx, client.Item{})
	requireErrorIs(t, err, client.ErrFenceFailed)
}

func TestHolderLearnsThatAnyOfItsKeysHasLeftItsLease(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	store := openLibrary(t, client.Config{Endpoints: f.stock.Endpoints(), TTL: 5 * time.Second})
	group := testutil.RequireResult(store.LockAll(f.ctx, "first", "second"))(t)
	locks := []*client.Lock{group, testutil.RequireResult(store.LockAny(f.ctx, "third", "fourth"))(t)}
	otherLease := clientv3.WithLease(clientv3.LeaseID(grantLease(t, f.stock)))
	for _, lock := range locks {
		testutil.RequireResult(f.stock.Put(f.ctx, lock.Keys[len(lock.Keys)-1], "", otherLease))(t)
	}
	// A later event of the first key must not hide the loss. The call fails if the lock has ended already.
	_ = group.Proclaim(f.ctx, "value")
	for _, lock := range locks {
		// On a busy machine, the lock's deadline can precede the listing.
		err := lock.RunSuspendable(f.ctx, func(ctx context.Context) error {
			<-ctx.Done()
			return context.Cause(ctx)
		})
		if f.ctx.Err() != nil {
			t.Fatalf("%q has not ended: %v", lock.Keys, err)
		}
	}
}

func TestRefusedLeaseDoesNotEndLock(t *testing.T) {
	t.Parallel()
	f, interruptCall := newScriptedFixture(t)
	lock := f.acquireLock("job")
	grants := interruptCall(etcdserverpb.Lease_LeaseGrant_FullMethodName)
	go func() { (<-grants).failure <- rpctypes.ErrGRPCNoSpace }()
	leaseID := lock.GetLease()
	testutil.RequireNoError(t, context.Cause(lock.Context()))
	if actual := f.getStoredLease(lock); actual != leaseID {
		t.Fatalf("the lock has lease %x, expected %x", actual, leaseID)
	}
}

// A handler's context ends with that cause after a restore, and is not bound to the former cluster.
func TestCallsEndWithContextWhoseCauseIsClusterChange(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	ctx, cancel := context.WithCancelCause(f.ctx)
	cancel(client.ErrClusterChanged)
	_, err := f.store.Queue(f.name).Submit(ctx, client.Item{})
	requireErrorIs(t, err, client.ErrClusterChanged)
	requireErrorIs(t, f.store.Barrier(f.name, 1).Wait(ctx, "only", 0), client.ErrClusterChanged)
}

func TestTransferReportsItsDeadline(t *testing.T) {
	t.Parallel()
	f, _ := newInterruptingFixture(t, coordinationpb.Coordination_Transfer_FullMethodName)
	lock := f.acquireLock("job")
	successor := clientv3.LeaseID(grantLease(t, f.stock))
	ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
	defer cancel()
	requireErrorIs(t, lock.Transfer(ctx, successor), context.DeadlineExceeded)
}

func TestUnansweredTransferIsNotRepeatedAfterReturn(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Transfer_FullMethodName)
	lock := f.acquireLock("job")
	first, second := int64(f.getStoredLease(lock)), grantLease(t, f.stock)
	waitForTransfer := startCall(func() (any, error) { return nil, lock.Transfer(f.ctx, clientv3.LeaseID(second)) })
	call := <-calls
	testutil.RequireNoError(t, call.forwardCall())
	request := &coordinationpb.TransferRequest{Key: []byte(lock.Key), Token: lock.Token, Lease: second, NewLease: first}
	testutil.RequireResult(coordinationpb.NewCoordinationClient(f.stock.ActiveConnection()).Transfer(f.ctx, request))(t)
	call.failCall()
	testutil.RequireResult(waitForTransfer())(t)
	if keys := testutil.RequireResult(f.stock.TimeToLive(f.ctx, clientv3.LeaseID(second), clientv3.WithAttachedKeys()))(t).Keys; len(keys) > 0 {
		t.Fatalf("the successor's lease has the keys %q after it has passed the lock on, expected none", keys)
	}
}
