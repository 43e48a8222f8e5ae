package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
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
		"DataIsNotAdopted":      testLockRefusesDataKey,
		"ProclaimedValueIsKept": testRepeatedCampaignKeepsProclaimedValue,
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
	c.Replicas[0].Kill()
	c.Replicas[0].WipeDisk()
	c.Replicas[0].RemoveWitness()
	c.StartAll()
	// A slow restart fails the call with Unavailable instead.
	if result := <-waiter; status.Code(result.err) != codes.Unknown && status.Code(result.err) != codes.Unavailable {
		t.Errorf("Lock returned %v and %v, expected the end of its session", result.LockResponse, result.err)
	}
}
