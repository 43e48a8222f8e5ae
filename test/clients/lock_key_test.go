package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// runOnReplicaAndProxy runs each test twice in parallel, with a lock name of its own.
func runOnReplicaAndProxy(t *testing.T, tests map[string]func(t *testing.T, client *clientv3.Client, name string)) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for suffix, client := range map[string]*clientv3.Client{"": c.NewClient(), "ThroughProxy": c.StartProxy().NewClient()} {
		for name, test := range tests {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				test(t, client, name+suffix)
			})
		}
	}
}

func TestExistingLockKey(t *testing.T) {
	runOnReplicaAndProxy(t, map[string]func(*testing.T, *clientv3.Client, string){
		"DataIsNotAdopted":          testLockRefusesDataKey,
		"AttachedDataIsNoContender": testAttachedDataIsNoContender,
		"ResumedLeaderStays":        testResumedLeaderStays,
		"HolderWithoutLeaseStays":   testHolderWithoutLeaseStays,
		"ProclaimedValueIsKept":     testRepeatedCampaignKeepsProclaimedValue,
	})
}

func testLockRefusesDataKey(t *testing.T, client *clientv3.Client, name string) {
	for _, dataLease := range []int64{0, grantLease(t, client)} {
		leaseID := grantLease(t, client)
		key := fmt.Sprintf("%s/%x", name, leaseID)
		written := testutil.RequireResult(client.Put(t.Context(), key, "data", clientv3.WithLease(clientv3.LeaseID(dataLease))))(t)
		holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
		if response, err := callLock(t.Context(), client, name, leaseID); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("Lock returned %v and %v while %s holds the lock, expected FailedPrecondition", response, err, holder.Key)
		}
		if stored := testutil.RequireResult(client.Get(t.Context(), key))(t).Kvs; len(stored) != 1 || stored[0].ModRevision != written.Header.Revision {
			t.Errorf("the data key is %v, expected it unchanged", stored)
		}
		testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	}
}

// requireLeader checks Leader, and the first response of Observe.
func requireLeader(t *testing.T, client *clientv3.Client, name string, expectedKey string) {
	t.Helper()
	ctx, request, election := testutil.NewContext(t), &v3electionpb.LeaderRequest{Name: []byte(name)}, v3electionpb.NewElectionClient(client.ActiveConnection())
	leader, observer := testutil.RequireResult(election.Leader(ctx, request))(t), testutil.RequireResult(election.Observe(ctx, request))(t)
	if observed := testutil.RequireResult(observer.Recv())(t); string(leader.Kv.Key) != expectedKey || string(observed.Kv.Key) != expectedKey {
		t.Fatalf("Leader returned %v and Observe %v, expected the key %s", leader.Kv, observed.Kv, expectedKey)
	}
}

func testAttachedDataIsNoContender(t *testing.T, client *clientv3.Client, name string) {
	leaseID := grantLease(t, client)
	key := fmt.Sprintf("%s/%x", name, leaseID)
	testutil.RequireResult(client.Put(t.Context(), key, "data"))(t)
	holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
	waiter := startWaiter(t, t.Context(), client, name, grantLease(t, client))
	testutil.RequireResult(client.Put(t.Context(), key, "data", clientv3.WithLease(clientv3.LeaseID(leaseID))))(t)
	if response, err := callLock(t.Context(), client, name, leaseID); status.Code(err) != codes.FailedPrecondition {
		t.Fatalf("Lock returned %v and %v while %s holds the lock, expected FailedPrecondition", response, err, holder.Key)
	}
	requireLeader(t, client, name, string(holder.Key))
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	requireGrant(t, waiter)
}

// requireHolderSurvives checks that waiters from before and after moveKey succeed only once the holder's key is deleted.
func requireHolderSurvives(t *testing.T, client *clientv3.Client, name, key string, moveKey func()) {
	t.Helper()
	earlier := startWaiter(t, t.Context(), client, name, grantLease(t, client))
	moveKey()
	later := startWaiter(t, t.Context(), client, name, grantLease(t, client))
	requireLeader(t, client, name, key)
	select {
	case result := <-earlier:
		t.Fatalf("Lock returned %v and %v while %s holds the lock", result.LockResponse, result.err, key)
	case <-time.After(300 * time.Millisecond):
	}
	testutil.RequireResult(client.Delete(t.Context(), key))(t)
	testutil.RequireResult(callUnlock(t.Context(), client, requireGrant(t, earlier).Key))(t)
	requireGrant(t, later)
}

func testResumedLeaderStays(t *testing.T, client *clientv3.Client, name string) {
	original := concurrency.NewElection(testutil.RequireResult(concurrency.NewSession(client))(t), name)
	testutil.RequireNoError(t, original.Campaign(t.Context(), "first"))
	requireHolderSurvives(t, client, name, original.Key(), func() {
		resumed := concurrency.ResumeElection(testutil.RequireResult(concurrency.NewSession(client))(t), name, original.Key(), original.Rev())
		testutil.RequireNoError(t, resumed.Proclaim(t.Context(), "resumed"))
		testutil.RequireNoError(t, resumed.Proclaim(t.Context(), "again"))
	})
}

func testHolderWithoutLeaseStays(t *testing.T, client *clientv3.Client, name string) {
	key := string(testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t).Key)
	requireHolderSurvives(t, client, name, key, func() { testutil.RequireResult(client.Put(t.Context(), key, "value"))(t) })
}

func testRepeatedCampaignKeepsProclaimedValue(t *testing.T, client *clientv3.Client, name string) {
	ctx, election := testutil.NewContext(t), v3electionpb.NewElectionClient(client.ActiveConnection())
	predecessor, leaseID := testutil.RequireResult(callLock(ctx, client, name, grantLease(t, client)))(t), grantLease(t, client)
	leaders := make(chan *v3electionpb.LeaderKey, 2)
	for range cap(leaders) {
		go func() {
			response, err := election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: leaseID, Value: []byte("starting")})
			if err != nil {
				t.Errorf("Campaign returned %v", err)
			}
			leaders <- response.GetLeader()
		}()
	}
	waitForKeyVersion(t, client, fmt.Sprintf("%s/%x", name, leaseID), 2)
	testutil.RequireResult(callUnlock(ctx, client, predecessor.Key))(t)
	testutil.RequireResult(election.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: <-leaders, Value: []byte("ready")}))(t)
	<-leaders
	if leader := testutil.RequireResult(election.Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte(name)}))(t).Kv; string(leader.Value) != "ready" {
		t.Errorf("the leader is %v, expected the proclaimed value", leader)
	}
}

func TestWaiterOnProxyFailsWhenClusterIsReplaced(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.StartProxy().NewClient()
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout/3)
	defer cancel()
	waiter := startWaiter(t, ctx, client, "job", grantLease(t, client))
	// Meanwhile the call starts to follow the queue.
	time.Sleep(500 * time.Millisecond)
	formerID := c.GetID()
	c.Replicas[0].Kill()
	c.RestoreEmpty(formerID)
	c.StartAll()
	// A slow restart fails the call with Unavailable instead.
	if result := <-waiter; status.Code(result.err) != codes.Unknown && status.Code(result.err) != codes.Unavailable {
		t.Errorf("Lock returned %v and %v, expected the end of its session", result.LockResponse, result.err)
	}
}
