package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// grantTimeout bounds the wait for a lock that nobody should hold. It is far below the TTL of grantLongLease.
const grantTimeout = 10 * time.Second

func grantLongLease(t *testing.T, client *clientv3.Client) int64 {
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
	holderLeaseID = clientv3.LeaseID(grantLongLease(t, holder))
	testutil.RequireNoError(t, callLock(ctx, holder, int64(holderLeaseID)))
	waiterLeaseID, results := grantLongLease(t, waiter), make(chan error, 1)
	go func() { results <- callLock(ctx, waiter, waiterLeaseID) }()
	cluster.WaitForKeyCount(t, holder, "job/", 2)
	return holderLeaseID, results
}

func requireFreeLock(t *testing.T, client *clientv3.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), grantTimeout)
	defer cancel()
	if err := callLock(ctx, client, grantLongLease(t, client)); err != nil {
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

// The lock is granted while the replica is down.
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

// confirmGrant returns the first key of the lock "job", once Wait has reported its grant.
func confirmGrant(t *testing.T, client *clientv3.Client) string {
	first := testutil.RequireResult(client.Get(t.Context(), "job/", clientv3.WithFirstCreate()...))(t).Kvs[0]
	request := &coordinationpb.WaitRequest{Key: first.Key, Token: first.CreateRevision}
	testutil.RequireResult(coordinationpb.NewCoordinationClient(client.ActiveConnection()).Wait(t.Context(), request))(t)
	return string(first.Key)
}

// The deletion of the last waiter's key shows that the restarted server has dropped the calls of its predecessor.
func TestRestartKeepsConfirmedKeyOfFailedLockCall(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"replica", "proxy"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{ReplicaCount: 3})
			leader := c.WaitForLeader()
			var server interface {
				NewClient() *clientv3.Client
				Kill()
				Start()
			} = c.ListReplicasExcept(leader)[0]
			if kind == "proxy" {
				server = c.StartProxy()
			}
			client, waiter := leader.NewClient(), server.NewClient()
			holderLeaseID, result := startWaitingCall(t.Context(), t, client, waiter)
			lastLeaseID := grantLongLease(t, client)
			go func() { _ = callLock(t.Context(), waiter, lastLeaseID) }()
			cluster.WaitForKeyCount(t, client, "job/", 3)
			server.Kill()
			if <-result == nil {
				t.Fatal("the Lock call succeeded beside a holder")
			}
			testutil.RequireResult(client.Revoke(t.Context(), holderLeaseID))(t)
			confirmedKey := confirmGrant(t, client)
			server.Start()
			cluster.WaitForKeyCount(t, client, fmt.Sprintf("job/%x", lastLeaseID), 0)
			if testutil.RequireResult(client.Get(t.Context(), confirmedKey))(t).Count == 0 {
				t.Errorf("the restart has deleted %s, whose grant Wait had confirmed", confirmedKey)
			}
		})
	}
}

// The caller learns of the grant on another connection, while the success of its call is in transit.
func TestCancellationAfterSuccessKeepsConfirmedKey(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	relay := &cluster.Backend{Address: c.Replicas[0].ClientAddress}
	direct, delayed := c.NewClient(), c.NewClient(cluster.StartBalancer(t, relay))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	holderLeaseID, result := startWaitingCall(ctx, t, direct, delayed)
	lastLeaseID := grantLongLease(t, direct)
	go func() { _ = callLock(ctx, delayed, lastLeaseID) }()
	cluster.WaitForKeyCount(t, direct, "job/", 3)
	relay.ResponseDelay.Store(int64(grantTimeout))
	testutil.RequireResult(direct.Revoke(ctx, holderLeaseID))(t)
	confirmedKey := confirmGrant(t, direct)
	// The same server must have sent the success by now, which no client can observe.
	time.Sleep(2 * time.Second)
	cancel()
	if <-result == nil {
		t.Skip("the response arrived before the cancellation")
	}
	cluster.WaitForKeyCount(t, direct, fmt.Sprintf("job/%x", lastLeaseID), 0)
	testutil.RequireResult(direct.Put(t.Context(), "barrier", ""))(t)
	if testutil.RequireResult(direct.Get(t.Context(), confirmedKey))(t).Count == 0 {
		t.Errorf("the cancellation has deleted %s, whose grant Wait had confirmed", confirmedKey)
	}
}

// The deletion of the waiter's key shows that the restarted replica has dropped the calls of its predecessor.
func TestAnsweredLockCallOfKilledReplicaKeepsLock(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	replica, client := c.Replicas[0], c.NewClient()
	holderLeaseID, result := startWaitingCall(t.Context(), t, client, client)
	replica.Kill()
	if <-result == nil {
		t.Fatal("the Lock call succeeded beside a holder")
	}
	replica.Start()
	replica.WaitUntilReady()
	cluster.WaitForKeyCount(t, client, "job/", 1)
	holder := testutil.RequireResult(client.Get(t.Context(), "job/", clientv3.WithPrefix()))(t).Kvs[0]
	if holder.Lease != int64(holderLeaseID) {
		t.Errorf("the holder has lease %x, expected %x", holder.Lease, holderLeaseID)
	}
}

// The server cannot tell this schedule from one in which the client reads the response before its connection ends.
func TestKnownIssueLockCallOnLostConnectionKeepsLock(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	const responseDelay = 3 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	relay := &cluster.Backend{Address: c.Replicas[0].ClientAddress}
	direct, delayed := c.NewClient(), c.NewClient(cluster.StartBalancer(t, relay))
	holderLeaseID, result := startWaitingCall(t.Context(), t, direct, delayed)
	relay.ResponseDelay.Store(int64(responseDelay))
	testutil.RequireResult(direct.Revoke(t.Context(), holderLeaseID))(t)
	time.Sleep(responseDelay / 3)
	testutil.RequireNoError(t, delayed.ActiveConnection().Close())
	if <-result == nil {
		t.Skip("the response arrived before the connection ended")
	}
	requireFreeLock(t, direct)
}

// The Mutex waits for the set's older key, and the set waits until the name has no key. So the set's waiter is deleted.
func TestMutexDoesNotDeadlockWithWaiterOfAcquireAny(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	coordination := coordinationpb.NewCoordinationClient(client.ActiveConnection())
	holderLeaseID := grantLongLease(t, client)
	testutil.RequireNoError(t, callLock(t.Context(), client, holderLeaseID))
	request := &coordinationpb.AcquireAnyRequest{Names: [][]byte{[]byte("job")}, Lease: grantLongLease(t, client)}
	waiter := testutil.RequireResult(coordination.AcquireAny(t.Context(), request))(t).Contender
	session := testutil.RequireResult(concurrency.NewSession(client))(t)
	defer session.Close()
	ctx, cancel := context.WithTimeout(t.Context(), grantTimeout)
	defer cancel()
	mutex, mutexResult := concurrency.NewMutex(session, "job"), make(chan error, 1)
	go func() { mutexResult <- mutex.Lock(ctx) }()
	cluster.WaitForKeyCount(t, client, "job/", 3)
	testutil.RequireResult(client.Revoke(ctx, clientv3.LeaseID(holderLeaseID)))(t)
	testutil.RequireNoError(t, <-mutexResult)
	_, err := coordination.Wait(ctx, &coordinationpb.WaitRequest{Key: waiter.Key, Token: waiter.Token})
	if coordinationpb.GetFailure(err).GetReason() != coordinationpb.Failure_REASON_CONTENDER_LOST {
		t.Fatalf("Wait returned %v, expected REASON_CONTENDER_LOST", err)
	}
	waiter = testutil.RequireResult(coordination.AcquireAny(ctx, request))(t).Contender
	testutil.RequireNoError(t, mutex.Unlock(ctx))
	testutil.RequireResult(coordination.Wait(ctx, &coordinationpb.WaitRequest{Key: waiter.Key, Token: waiter.Token}))(t)
}

// The call's server learns of the cancellation only after the grant. See journal/confirmed-lock-deleted.md.
func TestKnownIssuePausedReplicaDeletesConfirmedKeyOfFailedLockCall(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 3})
	leader := c.WaitForLeader()
	server := c.ListReplicasExcept(leader)[0]
	client, waiter := leader.NewClient(), server.NewClient()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	holderLeaseID, result := startWaitingCall(ctx, t, client, waiter)
	lastLeaseID := grantLongLease(t, client)
	go func() { _ = callLock(ctx, waiter, lastLeaseID) }()
	cluster.WaitForKeyCount(t, client, "job/", 3)
	server.Pause()
	if cancel(); <-result == nil {
		t.Fatal("the Lock call succeeded beside a holder")
	}
	testutil.RequireResult(client.Revoke(t.Context(), holderLeaseID))(t)
	confirmedKey := confirmGrant(t, client)
	server.Resume()
	cluster.WaitForKeyCount(t, client, fmt.Sprintf("job/%x", lastLeaseID), 0)
	testutil.RequireResult(waiter.Put(t.Context(), "barrier", ""))(t)
	if testutil.RequireResult(client.Get(t.Context(), confirmedKey))(t).Count == 0 {
		t.Errorf("the resumed replica has deleted %s, whose grant Wait had confirmed", confirmedKey)
	}
}
