package knownissues

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// grantTimeout bounds the wait for a lock that nobody should hold. It is far below the TTL of grantLease.
const grantTimeout = 10 * time.Second

func grantLease(t *testing.T, client *clientv3.Client) int64 {
	return int64(testutil.RequireResult(client.Grant(t.Context(), 600))(t).ID)
}

// callLock requests the lock "job" from etcd's Lock service.
func callLock(ctx context.Context, client *clientv3.Client, leaseID int64) error {
	request := &v3lockpb.LockRequest{Name: []byte("job"), Lease: leaseID}
	_, err := v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, request)
	return err
}

// startWaitingCall queues a Lock call of waiter behind a new holder, whose lease it returns.
func startWaitingCall(
	ctx context.Context, t *testing.T, holder, waiter *clientv3.Client,
) (holderLeaseID clientv3.LeaseID, result <-chan error) {
	holderLeaseID = clientv3.LeaseID(grantLease(t, holder))
	testutil.RequireNoError(t, callLock(ctx, holder, int64(holderLeaseID)))
	waiterLeaseID, results := grantLease(t, waiter), make(chan error, 1)
	go func() { results <- callLock(ctx, waiter, waiterLeaseID) }()
	cluster.WaitForKeyCount(t, holder, "job/", 2)
	return holderLeaseID, results
}

func requireFreeLock(t *testing.T, client *clientv3.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), grantTimeout)
	defer cancel()
	if err := callLock(ctx, client, grantLease(t, client)); err != nil {
		t.Errorf("a new Lock call returned %v, expected the lock, whose only other call has failed", err)
	}
}

// The cancellation and the response cross on the network.
func TestKnownIssueCanceledLockCallKeepsLock(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	const responseDelay = 3 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	relay := &cluster.Backend{Address: c.Replicas[0].ClientAddress}
	direct, delayed := c.NewClient(), c.NewClient(cluster.StartBalancer(t, relay))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	holderLeaseID, result := startWaitingCall(ctx, t, direct, delayed)
	relay.ResponseDelay.Store(int64(responseDelay))
	testutil.RequireResult(direct.Revoke(ctx, holderLeaseID))(t)
	time.Sleep(responseDelay / 3)
	cancel()
	if <-result == nil {
		t.Skip("the response arrived before the cancellation")
	}
	requireFreeLock(t, direct)
}

// The restarted replica withdraws only those calls of its predecessor that still wait.
func TestKnownIssueLockCallOfKilledReplicaKeepsLock(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 3})
	leader := c.WaitForLeader()
	follower, client := c.ListReplicasExcept(leader)[0], leader.NewClient()
	holderLeaseID, result := startWaitingCall(t.Context(), t, client, follower.NewClient())
	follower.Kill()
	if <-result == nil {
		t.Fatal("the Lock call succeeded beside a holder")
	}
	testutil.RequireResult(client.Revoke(t.Context(), holderLeaseID))(t)
	follower.Start()
	follower.WaitUntilReady()
	requireFreeLock(t, client)
}

// The Mutex waits for the set's older key, and the set waits until the name has no key.
func TestKnownIssueMutexDeadlocksWithWaiterOfAcquireAny(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	coordination := coordinationpb.NewCoordinationClient(client.ActiveConnection())
	holderLeaseID := grantLease(t, client)
	testutil.RequireNoError(t, callLock(t.Context(), client, holderLeaseID))
	request := &coordinationpb.AcquireAnyRequest{Names: [][]byte{[]byte("job")}, Lease: grantLease(t, client)}
	waiter := testutil.RequireResult(coordination.AcquireAny(t.Context(), request))(t).Contender
	session := testutil.RequireResult(concurrency.NewSession(client))(t)
	defer session.Close()
	results := make(chan error, 2)
	go func() { results <- concurrency.NewMutex(session, "job").Lock(t.Context()) }()
	go func() {
		_, err := coordination.Wait(t.Context(), &coordinationpb.WaitRequest{Key: waiter.Key, Token: waiter.Token})
		results <- err
	}()
	cluster.WaitForKeyCount(t, client, "job/", 3)
	testutil.RequireResult(client.Revoke(t.Context(), clientv3.LeaseID(holderLeaseID)))(t)
	select {
	case err := <-results:
		testutil.RequireNoError(t, err)
	case <-time.After(grantTimeout):
		t.Errorf("neither waiter has the free lock after %v", grantTimeout)
	}
}
