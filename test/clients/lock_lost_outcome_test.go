package clients

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/service/lock"
	"quorate/internal/testutil"
	"quorate/internal/wire/lockcallpb"
	"quorate/test/cluster"
)

// faultyConn replaces the result of a unary call by that of injectFault, which sends the call by running invoke.
type faultyConn struct {
	grpc.ClientConnInterface
	injectFault func(method string, invoke func() error) error
}

func (c faultyConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return c.injectFault(method, func() error { return c.ClientConnInterface.Invoke(ctx, method, request, response, options...) })
}

// requireFailedLockIsWithdrawn calls Lock as at cluster version 4, in a service whose calls to the cluster pass through injectFault.
func requireFailedLockIsWithdrawn(t *testing.T, client *clientv3.Client, name string, leaseID int64, injectFault func(method string, invoke func() error) error) {
	t.Helper()
	service := lock.Register(grpc.NewServer(), faultyConn{client.ActiveConnection(), injectFault}, budget.New(1<<20), func() string { return "" })
	if response, err := service.LockAtVersion4(testutil.NewContext(t), &lockcallpb.JoinRequest{Name: []byte(name), Lease: leaseID}); err == nil {
		t.Fatalf("Lock returned %v, expected the injected error", response)
	}
	// Shutdown waits for the withdrawal.
	service.Shutdown()
	requireKeyCount(t, t.Context(), client, fmt.Sprintf("%s/%x", name, leaseID), 0)
}

// loseFirstOutcome returns an injectFault that executes the first call, and reports that a snapshot has replaced it.
func loseFirstOutcome() func(string, func() error) error {
	var callCount atomic.Int64
	return func(_ string, invoke func() error) error {
		if err := invoke(); callCount.Add(1) > 1 {
			return err
		}
		return rpctypes.ErrGRPCTimeoutDueToLeaderFail
	}
}

func TestLockWithLostOutcomeLeavesQueue(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	holderLease := grantLease(t, client)
	holder := testutil.RequireResult(callLock(t.Context(), client, "job", holderLease))(t)
	requireFailedLockIsWithdrawn(t, client, "job", grantLease(t, client), loseFirstOutcome())

	service := lock.Register(grpc.NewServer(), faultyConn{client.ActiveConnection(), loseFirstOutcome()}, budget.New(1<<20), nil)
	_, err := service.LockAtVersion4(t.Context(), &lockcallpb.JoinRequest{Name: []byte("job"), Lease: holderLease})
	if service.Shutdown(); !isLockHeld(t, client, holder) {
		t.Errorf("a repeated call that returned %v released the lock of the first", err)
	}
}

// A stock client may wait on such a key, or hold the lock with it.
func TestFailedCallKeepsKeyThatNoCallCreated(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	service := lock.Register(grpc.NewServer(), client.ActiveConnection(), budget.New(1<<20), func() string { return "" })
	for _, isVersion4 := range []bool{false, true} {
		leaseID := grantLease(t, client)
		key := fmt.Sprintf("job/%x", leaseID)
		testutil.RequireResult(client.Put(t.Context(), key, "", clientv3.WithLease(clientv3.LeaseID(leaseID))))(t)
		ctx, cancel := context.WithCancel(t.Context())
		if isVersion4 {
			go func() {
				_, _ = service.LockAtVersion4(ctx, &lockcallpb.JoinRequest{Name: []byte("job"), Lease: leaseID})
			}()
		} else {
			startWaiter(t, ctx, client, "job", leaseID)
		}
		waitForKeyVersion(t, client, key, 2)
		cancel()
	}
	service.Shutdown()
	requireCanceledCallLeaves(t, client, "job")
	requireKeyCount(t, t.Context(), client, "job/", 3)
}

// requireCanceledCallLeaves returns once a further call has left, and so have the calls that client canceled earlier.
func requireCanceledCallLeaves(t *testing.T, client *clientv3.Client, name string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	leaseID := grantLease(t, client)
	startWaiter(t, ctx, client, name, leaseID)
	cancel()
	cluster.WaitForKeyCount(t, client, fmt.Sprintf("%s/%x", name, leaseID), 0)
}

func TestShutdownKeepsKeyOfAnotherCallWithSameLease(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, proxy := c.NewClient(), c.StartProxy()
	holder, leaseID := testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t), grantLease(t, client)
	remaining := startWaiter(t, t.Context(), client, "job", leaseID)
	startWaiter(t, t.Context(), proxy.NewClient(), "job", leaseID)
	waitForKeyVersion(t, client, fmt.Sprintf("job/%x", leaseID), 2)
	proxy.Stop()
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	requireGrant(t, remaining)
}

// etcd's concurrency package takes an existing key of its session without a write.
func TestWithdrawalKeepsKeyThatStockClientHasTaken(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	session := testutil.RequireResult(concurrency.NewSession(client))(t)
	defer session.Close()
	for name, acquireLock := range map[string]func() error{
		"mutex":    func() error { return concurrency.NewMutex(session, "mutex").Lock(t.Context()) },
		"election": func() error { return concurrency.NewElection(session, "election").Campaign(t.Context(), "") },
	} {
		holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
		ctx, cancel := context.WithCancel(t.Context())
		isQueued, isAcquired, isWithdrawn := make(chan struct{}), make(chan struct{}), make(chan struct{})
		var writeCount atomic.Int64
		service := lock.Register(grpc.NewServer(), faultyConn{client.ActiveConnection(), func(method string, invoke func() error) error {
			if method != pb.KV_Txn_FullMethodName {
				return invoke()
			}
			if writeCount.Add(1) == 2 {
				close(isQueued)
				<-isAcquired
				defer close(isWithdrawn)
			}
			defer cancel()
			return invoke()
		}}, budget.New(1<<20), nil)
		go func() {
			_, _ = service.LockAtVersion4(ctx, &lockcallpb.JoinRequest{Name: []byte(name), Lease: int64(session.Lease())})
		}()
		<-isQueued
		testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
		testutil.RequireNoError(t, acquireLock())
		close(isAcquired)
		<-isWithdrawn
		service.Shutdown()
		requireKeyCount(t, t.Context(), client, name+"/", 1)
	}
}

func TestCanceledCallKeepsKeyOfPausedCall(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, proxy := c.NewClient(), c.StartProxy()
	holder, leaseID := testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t), grantLease(t, client)
	paused := startWaiter(t, t.Context(), proxy.NewClient(), "job", leaseID)
	proxy.Pause()
	ctx, cancel := context.WithCancel(t.Context())
	startWaiter(t, ctx, client, "job", leaseID)
	waitForKeyVersion(t, client, fmt.Sprintf("job/%x", leaseID), 2)
	cancel()
	time.Sleep(2 * time.Second)
	proxy.Resume()
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	requireGrant(t, paused)
}

// A waiting concurrency.Mutex never writes its key again.
func TestCanceledCallKeepsKeyOfConcurrentStockMutex(t *testing.T) {
	t.Parallel()
	requireStockMutexKeepsKey(t, false)
}

func TestCanceledCallOnProxyKeepsKeyOfLaterStockMutex(t *testing.T) {
	t.Parallel()
	requireStockMutexKeepsKey(t, true)
}

func requireStockMutexKeepsKey(t *testing.T, isCallFirst bool) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	session := testutil.RequireResult(concurrency.NewSession(client))(t)
	defer session.Close()
	holder, results := testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	if isCallFirst {
		startWaiter(t, ctx, c.StartProxy().NewClient(), "job", int64(session.Lease()))
	}
	go func() { results <- concurrency.NewMutex(session, "job").Lock(t.Context()) }()
	if cluster.WaitForKeyCount(t, client, "job/", 2); !isCallFirst {
		startWaiter(t, ctx, client, "job", int64(session.Lease()))
	}
	waitForKeyVersion(t, client, fmt.Sprintf("job/%x", session.Lease()), 2)
	cancel()
	time.Sleep(200 * time.Millisecond)
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	testutil.RequireNoError(t, <-results)
	time.Sleep(2 * time.Second)
	requireKeyCount(t, t.Context(), client, "job/", 1)
}

func TestWithdrawalReplacesRevokedCleanupToken(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	for _, firstErr := range []error{nil, rpctypes.ErrGRPCTimeoutDueToLeaderFail} {
		var callCount atomic.Int64
		requireFailedLockIsWithdrawn(t, client, "job", grantLease(t, client), func(_ string, invoke func() error) error {
			switch callNumber := callCount.Add(1); {
			case callNumber == 1:
				return cmp.Or(invoke(), firstErr)
			case callNumber <= 5:
				return rpctypes.ErrGRPCInvalidAuthToken
			}
			return invoke()
		})
	}
}

func TestFreeLockWithLostOutcomeIsReleased(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, client := range []*clientv3.Client{c.NewClient(), c.StartProxy().NewClient()} {
		requireFailedLockIsWithdrawn(t, client, "job", grantLease(t, client), loseFirstOutcome())
	}
}

func TestLockThatLosesOutcomeAndAccessIsReleased(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	anonymous := c.NewClient()
	enableAuth(t, anonymous)
	root := logInUser(t, c, "root")
	rootToken := testutil.RequireResult(anonymous.Authenticate(t.Context(), "root", "root"))(t).Token
	// Only a replica can issue a cleanup token.
	for _, issueCleanupToken := range []func() string{nil, func() string { return rootToken }} {
		// One call has the lease of a holder, whose key must stay.
		heldLeaseID := grantLease(t, root)
		holder := testutil.RequireResult(callLock(t.Context(), root, "jobs/held", heldLeaseID))(t)
		for name, leaseID := range map[string]int64{"jobs/free": grantLease(t, root), "jobs/held": heldLeaseID} {
			conn := &expiringConn{ClientConnInterface: anonymous.ActiveConnection(), workerConn: logInUser(t, c, "worker").ActiveConnection()}
			service := lock.Register(grpc.NewServer(), conn, budget.New(1<<20), issueCleanupToken)
			if response, err := service.LockAtVersion4(testutil.NewContext(t), &lockcallpb.JoinRequest{Name: []byte(name), Lease: leaseID}); err == nil {
				t.Fatalf("Lock returned %v, expected the injected error", response)
			}
			service.Shutdown()
		}
		requireKeyCount(t, t.Context(), root, "jobs/free/", 0)
		requireKeyCount(t, t.Context(), root, "jobs/held/", 1)
		testutil.RequireResult(callUnlock(t.Context(), root, holder.Key))(t)
	}
}

// expiringConn sends the first transaction to workerConn and withholds its response. All other calls have only the credentials of their context.
type expiringConn struct {
	grpc.ClientConnInterface
	workerConn grpc.ClientConnInterface
	hasWritten atomic.Bool
}

func (c *expiringConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if method == pb.KV_Txn_FullMethodName && !c.hasWritten.Swap(true) {
		return cmp.Or(c.workerConn.Invoke(ctx, method, request, response, options...), outcome.ErrResponseWithheld)
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
}

func TestMemberRemovalDeletesKeysOfWaitingCalls(t *testing.T) { requireRemovalDeletesWaiter(t, false) }

func TestMemberRemovalDeletesKeyOfRepeatedCall(t *testing.T) { requireRemovalDeletesWaiter(t, true) }

func TestMemberRemovalKeepsKeyOfPausedCall(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	client, removed, proxy := leader.NewClient(), c.ListReplicasExcept(leader)[0], c.StartProxyTo([]string{leader.ClientAddress})
	holder, leaseID := testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t), grantLease(t, client)
	paused := startWaiter(t, t.Context(), proxy.NewClient(), "job", leaseID)
	// The proxy must have received the response to the call's write, which has a timeout.
	time.Sleep(time.Second / 2)
	proxy.Pause()
	startWaiter(t, t.Context(), removed.NewClient(), "job", leaseID)
	waitForKeyVersion(t, client, fmt.Sprintf("job/%x", leaseID), 2)
	removeReplica(t, c, leader, removed)
	time.Sleep(2 * time.Second)
	proxy.Resume()
	requireKeyCount(t, t.Context(), client, "job/", 2)
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	requireGrant(t, paused)
}

func TestMemberRemovalKeepsKeysOfCallsOnOtherReplica(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	client, removed := leader.NewClient(), c.ListReplicasExcept(leader)[0]
	holder, removedClient := testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t), removed.NewClient()
	var waiters []<-chan lockResult
	for range 8 {
		leaseID := grantLease(t, client)
		waiters = append(waiters, startWaiter(t, t.Context(), client, "job", leaseID))
		startWaiter(t, t.Context(), removedClient, "job", leaseID)
		waitForKeyVersion(t, client, fmt.Sprintf("job/%x", leaseID), 2)
	}
	removeReplica(t, c, leader, removed)
	for _, waiter := range waiters {
		testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
		holder = requireGrant(t, waiter)
	}
}

func removeReplica(t *testing.T, c *cluster.Cluster, leader, removed *cluster.Replica) {
	t.Helper()
	cluster.WaitUntil(t, "the member is removed", func() error {
		_, err := cluster.RunQuorate(append([]string{"member", "remove", removed.Name}, c.BuildClientFlags(leader.ClientAddress)...)...)
		return err
	})
	removed.WaitForExit()
}

// A removed replica cannot commit the withdrawals of its waiting calls.
func requireRemovalDeletesWaiter(t *testing.T, isRepeatedCall bool) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	client, removed := leader.NewClient(), c.ListReplicasExcept(leader)[0]
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	leaseID := grantLease(t, client)
	key, keyVersion := fmt.Sprintf("job/%x", leaseID), int64(1)
	if isRepeatedCall {
		startWaiter(t, t.Context(), removed.NewClient(), "job", leaseID)
		keyVersion++
	}
	waiter := startWaiter(t, t.Context(), removed.NewClient(), "job", leaseID)
	waitForKeyVersion(t, client, key, keyVersion)
	removeReplica(t, c, leader, removed)
	<-waiter
	requireKeyCount(t, t.Context(), client, "job/", 1)
}
