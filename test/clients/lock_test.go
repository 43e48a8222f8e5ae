package clients

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

type lockResult struct {
	*v3lockpb.LockResponse
	err error
}

func callLock(ctx context.Context, client *clientv3.Client, name string, leaseID int64) (*v3lockpb.LockResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, cluster.Timeout)
	defer cancel()
	return v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: leaseID})
}

func callUnlock(ctx context.Context, client *clientv3.Client, key []byte) (*v3lockpb.UnlockResponse, error) {
	return v3lockpb.NewLockClient(client.ActiveConnection()).Unlock(ctx, &v3lockpb.UnlockRequest{Key: key})
}

// startWaiter calls Lock in the background, and returns once its key is queued.
func startWaiter(t *testing.T, ctx context.Context, client *clientv3.Client, name string, leaseID int64) <-chan lockResult {
	t.Helper()
	results := make(chan lockResult, 1)
	go func() {
		response, err := callLock(ctx, client, name, leaseID)
		results <- lockResult{response, err}
	}()
	cluster.WaitForKeyCount(t, client, fmt.Sprintf("%s/%x", name, leaseID), 1)
	return results
}

func requireGrant(t *testing.T, results <-chan lockResult) *v3lockpb.LockResponse {
	t.Helper()
	result := <-results
	return testutil.RequireResult(result.LockResponse, result.err)(t)
}

func isLockHeld(t *testing.T, client *clientv3.Client, lock *v3lockpb.LockResponse) bool {
	t.Helper()
	fence := clientv3.Compare(clientv3.CreateRevision(string(lock.Key)), "=", lock.Header.Revision)
	return testutil.RequireResult(client.Txn(t.Context()).If(fence).Commit())(t).Succeeded
}

func TestLockService(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	// With other endpoints, the proxy would leave a replica that a busy machine delays, and fail the waiting calls.
	client, proxyClient := c.NewClient(), c.StartProxy("--endpoints", c.Replicas[0].ClientAddress).NewClient()
	for name, test := range map[string]func(*testing.T, *clientv3.Client, string){
		"ServesWaitersInOrder":       testLockOrder,
		"ExcludesStockMutex":         testLockExcludesStockMutex,
		"FailsWaiterWithoutLease":    testLockFailsRevokedWaiter,
		"RemovesCanceledWaiter":      testLockRemovesCanceledWaiter,
		"KeepsPositionOnRetry":       testLockKeepsPosition,
		"CanceledRetryKeepsHeldLock": testLockCanceledRetry,
		"RefusesInvalidRequests":     testLockRefusesInvalidRequests,
		"HasOneHolderUnderLoad":      testLockHasOneHolder,
		"Election":                   testElection,
	} {
		t.Run(name, func(t *testing.T) { test(t, client, name) })
		t.Run(name+"ThroughProxy", func(t *testing.T) { test(t, proxyClient, name+"ThroughProxy") })
	}
}

func testLockOrder(t *testing.T, client *clientv3.Client, name string) {
	holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
	var waiters []<-chan lockResult
	for range 9 {
		waiters = append(waiters, startWaiter(t, t.Context(), client, name, grantLease(t, client)))
	}
	for index, waiter := range waiters {
		if !isLockHeld(t, client, holder) {
			t.Fatalf("fence of holder %d is false", index)
		}
		for laterIndex := index; laterIndex < len(waiters); laterIndex++ {
			if len(waiters[laterIndex]) > 0 {
				t.Fatalf("waiter %d returned while holder %d has the lock", laterIndex, index)
			}
		}
		testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
		next := requireGrant(t, waiter)
		if next.Header.Revision <= holder.Header.Revision || isLockHeld(t, client, holder) {
			t.Fatalf("token %d follows %d, expected a greater token and a false old fence", next.Header.Revision, holder.Header.Revision)
		}
		holder = next
	}
}

func testLockExcludesStockMutex(t *testing.T, client *clientv3.Client, name string) {
	mutex := concurrency.NewMutex(testutil.RequireResult(concurrency.NewSession(client))(t), name)
	if err := mutex.Lock(t.Context()); err != nil {
		t.Fatal(err)
	}
	waiter := startWaiter(t, t.Context(), client, name, grantLease(t, client))
	if len(waiter) > 0 {
		t.Fatal("Lock returned while the stock mutex is held")
	}
	if err := mutex.Unlock(t.Context()); err != nil {
		t.Fatal(err)
	}
	requireGrant(t, waiter)
	if err := mutex.TryLock(t.Context()); !errors.Is(err, concurrency.ErrLocked) {
		t.Fatalf("error of TryLock is %v, expected ErrLocked", err)
	}
}

func testLockFailsRevokedWaiter(t *testing.T, client *clientv3.Client, name string) {
	holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
	revokedLease := grantLease(t, client)
	revoked := startWaiter(t, t.Context(), client, name, revokedLease)
	last := startWaiter(t, t.Context(), client, name, grantLease(t, client))
	testutil.RequireResult(client.Revoke(t.Context(), clientv3.LeaseID(revokedLease)))(t)
	if err := (<-revoked).err; err == nil || !strings.Contains(err.Error(), concurrency.ErrSessionExpired.Error()) {
		t.Fatalf("error of the revoked waiter is %v, expected an expired session", err)
	}
	if !isLockHeld(t, client, holder) || len(last) > 0 {
		t.Fatal("the end of its predecessor woke a waiter while the lock is held")
	}
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	requireGrant(t, last)
}

func testLockRemovesCanceledWaiter(t *testing.T, client *clientv3.Client, name string) {
	holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
	ctx, cancel := context.WithCancel(t.Context())
	for range 6 {
		startWaiter(t, ctx, client, name, grantLease(t, client))
	}
	last := startWaiter(t, t.Context(), client, name, grantLease(t, client))
	cancel()
	cluster.WaitForKeyCount(t, client, name+"/", 2)
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	requireGrant(t, last)
}

func testLockKeepsPosition(t *testing.T, client *clientv3.Client, name string) {
	leaseID := grantLease(t, client)
	first := testutil.RequireResult(callLock(t.Context(), client, name, leaseID))(t)
	startWaiter(t, t.Context(), client, name, grantLease(t, client))
	if second := testutil.RequireResult(callLock(t.Context(), client, name, leaseID))(t); second.Header.Revision != first.Header.Revision {
		t.Fatalf("token of the repeated call is %d, expected %d", second.Header.Revision, first.Header.Revision)
	}
}

func testLockCanceledRetry(t *testing.T, client *clientv3.Client, name string) {
	holderLease, waiterLease := grantLease(t, client), grantLease(t, client)
	holder := testutil.RequireResult(callLock(t.Context(), client, name, holderLease))(t)
	// The deadlines fall before, during and after the call's write. Any outcome is valid.
	for timeout := 100 * time.Microsecond; timeout < 20*time.Millisecond; timeout += timeout / 4 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, _ = callLock(ctx, client, name, holderLease)
		cancel()
	}

	// A key that no call was granted leaves with the last of its calls.
	waiterKey := fmt.Sprintf("%s/%x", name, waiterLease)
	ctx, cancel := context.WithCancel(t.Context())
	startWaiter(t, ctx, client, name, waiterLease)
	startWaiter(t, ctx, client, name, waiterLease)
	waitForKeyVersion(t, client, waiterKey, 2)
	cancel()
	cluster.WaitForKeyCount(t, client, waiterKey, 0)
	if !isLockHeld(t, client, holder) {
		t.Fatal("a canceled retry released the lock that the first call acquired")
	}
}

func testLockRefusesInvalidRequests(t *testing.T, client *clientv3.Client, name string) {
	for _, invalid := range []struct {
		name         string
		leaseID      int64
		expectedCode codes.Code
	}{{name, 0, codes.InvalidArgument}, {name, 12345, codes.NotFound}, {"", grantLease(t, client), codes.InvalidArgument}} {
		if _, err := callLock(t.Context(), client, invalid.name, invalid.leaseID); status.Code(err) != invalid.expectedCode {
			t.Errorf("error for %+v is %v", invalid, err)
		}
	}
	cluster.WaitForKeyCount(t, client, name+"/", 0)
}

func testLockHasOneHolder(t *testing.T, client *clientv3.Client, name string) {
	var holderCount, lastToken atomic.Int64
	var workers sync.WaitGroup
	for range 20 {
		leaseID := grantLease(t, client)
		workers.Go(func() {
			for range 20 {
				lock, err := callLock(t.Context(), client, name, leaseID)
				if err != nil {
					t.Error(err)
					return
				}
				if count, previous := holderCount.Add(1), lastToken.Swap(lock.Header.Revision); count != 1 || previous >= lock.Header.Revision {
					t.Errorf("%d holders, and token %d follows %d", count, lock.Header.Revision, previous)
				}
				_, getErr := client.Get(t.Context(), string(lock.Key))
				holderCount.Add(-1)
				if _, err := callUnlock(t.Context(), client, lock.Key); err != nil || getErr != nil {
					t.Error(err, getErr)
				}
			}
		})
	}
	workers.Wait()
}

func testElection(t *testing.T, client *clientv3.Client, name string) {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	election := v3electionpb.NewElectionClient(client.ActiveConnection())
	leaderRequest := &v3electionpb.LeaderRequest{Name: []byte(name)}
	if _, err := election.Leader(ctx, leaderRequest); status.Convert(err).Message() != concurrency.ErrElectionNoLeader.Error() {
		t.Fatalf("error of Leader is %v, expected no leader", err)
	}
	observer := testutil.RequireResult(election.Observe(ctx, leaderRequest))(t)
	expectLeader := func(expected string) {
		t.Helper()
		observed, current := testutil.RequireResult(observer.Recv())(t), testutil.RequireResult(election.Leader(ctx, leaderRequest))(t)
		if string(observed.Kv.Value) != expected || string(current.Kv.Value) != expected {
			t.Fatalf("observed leader is %q and current leader is %q, expected %q", observed.Kv.Value, current.Kv.Value, expected)
		}
	}
	first := testutil.RequireResult(election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: grantLease(t, client), Value: []byte("first")}))(t).Leader
	expectLeader("first")

	secondRequest := &v3electionpb.CampaignRequest{Name: []byte(name), Lease: grantLease(t, client), Value: []byte("second")}
	secondResult := make(chan error, 1)
	go func() {
		_, err := election.Campaign(ctx, secondRequest)
		secondResult <- err
	}()
	cluster.WaitForKeyCount(t, client, name+"/", 2)
	testutil.RequireResult(election.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: first, Value: []byte("proclaimed")}))(t)
	expectLeader("proclaimed")
	if lease := testutil.RequireResult(client.Get(ctx, string(first.Key)))(t).Kvs[0].Lease; lease != first.Lease {
		t.Fatalf("lease after Proclaim is %x, expected %x", lease, first.Lease)
	}

	testutil.RequireResult(election.Resign(ctx, &v3electionpb.ResignRequest{Leader: first}))(t)
	if err := <-secondResult; err != nil {
		t.Fatal(err)
	}
	expectLeader("second")
	if _, err := election.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: first}); status.Convert(err).Message() != concurrency.ErrElectionNotLeader.Error() {
		t.Fatalf("error of a former leader's Proclaim is %v, expected not leader", err)
	}
}

// A paused replica later sees its waiter become the holder, although the waiter's lease has ended since.
func TestLaggingReplicaDoesNotGrantLostLock(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	follower, client := c.ListReplicasExcept(leader)[0], leader.NewClient()
	holder := testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	leaseID := grantLease(t, client)
	waiter := startWaiter(t, t.Context(), follower.NewClient(), "job", leaseID)

	follower.Pause()
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	testutil.RequireResult(client.Revoke(t.Context(), clientv3.LeaseID(leaseID)))(t)
	follower.Resume()
	if result := <-waiter; result.err == nil {
		t.Fatalf("Lock returned %v after its lease was revoked, expected an error", result.LockResponse)
	}
}

func TestLockUsesCallerPermissions(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	anonymous := c.NewClient()
	leaseID := grantLease(t, anonymous)
	enableAuth(t, anonymous)
	root, worker := logInUser(t, c, "root"), logInUser(t, c, "worker")
	if _, err := callLock(t.Context(), anonymous, "jobs/a", leaseID); status.Code(err) != codes.InvalidArgument {
		t.Errorf("error without a user is %v, expected an empty user name", err)
	}
	if _, err := callLock(t.Context(), worker, "other", leaseID); status.Code(err) != codes.PermissionDenied {
		t.Errorf("error outside the permitted range is %v, expected PermissionDenied", err)
	}

	// The end of the worker's access must not affect root's call.
	holder := testutil.RequireResult(callLock(t.Context(), root, "jobs/a", grantLease(t, root)))(t)
	revoked := startWaiter(t, t.Context(), worker, "jobs/a", leaseID)
	last := startWaiter(t, t.Context(), root, "jobs/a", grantLease(t, root))
	testutil.RequireResult(root.UserRevokeRole(t.Context(), "worker", "worker"))(t)
	testutil.RequireResult(callUnlock(t.Context(), root, holder.Key))(t)
	if err := (<-revoked).err; status.Code(err) != codes.PermissionDenied {
		t.Errorf("error after the role was revoked is %v, expected PermissionDenied", err)
	}
	requireGrant(t, last)
}
