package clients

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/service/lock/layout"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func TestWaitingContenderDoesNotLead(t *testing.T) {
	runOnReplicaAndProxy(t, map[string]func(*testing.T, *clientv3.Client, string){"Marker": testMarkedContenderDoesNotLead})
}

func testMarkedContenderDoesNotLead(t *testing.T, client *clientv3.Client, name string) {
	ctx, request, election := testutil.NewContext(t), &v3electionpb.LeaderRequest{Name: []byte(name)}, v3electionpb.NewElectionClient(client.ActiveConnection())
	// queueWaiter writes what the Go and Python packages write for a lock that is not free.
	queueWaiter := func() (key string, token int64) {
		withLease := clientv3.LeaseID(grantLease(t, client))
		key = fmt.Sprintf("%s/%x", name, withLease)
		response := testutil.RequireResult(client.Txn(ctx).Then(
			clientv3.OpPut(key, "", clientv3.WithLease(withLease)), clientv3.OpPut(key+layout.WaitMarkerSuffix, key, clientv3.WithLease(withLease))).Commit())(t)
		return key, response.Header.Revision
	}
	requireObserved := func(observer v3electionpb.Election_ObserveClient, expectedKey string, minRevision int64) {
		t.Helper()
		if response := testutil.RequireResult(observer.Recv())(t); string(response.Kv.Key) != expectedKey || response.Header.Revision < minRevision {
			t.Fatalf("Observe sent %v, expected the key %s from revision %d", response, expectedKey, minRevision)
		}
	}

	// The observer reads the first marker with the queue, and learns the others from events.
	holder := testutil.RequireResult(callLock(ctx, client, name, grantLease(t, client)))(t)
	firstKey, firstToken := queueWaiter()
	observer := testutil.RequireResult(election.Observe(ctx, request))(t)
	requireObserved(observer, string(holder.Key), 0)
	secondKey, _ := queueWaiter()
	thirdKey, _ := queueWaiter()
	testutil.RequireResult(callUnlock(ctx, client, holder.Key))(t)

	if response, err := election.Leader(ctx, request); err == nil {
		t.Errorf("Leader returned %v, expected no leader", response)
	}
	var broken v3electionpb.LeaderResponse
	testutil.RequireNoError(t, client.ActiveConnection().Invoke(ctx, wire.BreakLockMethod, &v3electionpb.LeaderKey{Name: []byte(name), Rev: firstToken}, &broken))
	if broken.Kv != nil {
		t.Errorf("the waiter %v was broken as a holder", broken.Kv)
	}
	for _, key := range []string{firstKey, secondKey} {
		testutil.RequireResult(client.Delete(ctx, key, clientv3.WithPrefix()))(t)
	}
	granted := testutil.RequireResult(client.Delete(ctx, thirdKey+layout.WaitMarkerSuffix))(t)
	requireObserved(observer, thirdKey, granted.Header.Revision)
	requireLeader(t, client, name, thirdKey)
}
