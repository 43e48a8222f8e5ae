package upgrade

import (
	"context"
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// lockQueue holds the calls that wait for the lock "job", in their order.
type lockQueue struct {
	t       *testing.T
	client  *clientv3.Client
	results []<-chan error
}

// addCall returns once the call's key exists. The holder has a key too.
func (q *lockQueue) addCall(client *clientv3.Client) {
	q.results = append(q.results, startLockCall(q.t, q.t.Context(), client))
	cluster.WaitForKeyCount(q.t, q.client, "job/", int64(1+len(q.results)))
}

func (q *lockQueue) requireCanceledCallLeaves(client *clientv3.Client) {
	ctx, cancel := context.WithCancel(q.t.Context())
	startLockCall(q.t, ctx, client)
	cluster.WaitForKeyCount(q.t, q.client, "job/", int64(2+len(q.results)))
	cancel()
	cluster.WaitForKeyCount(q.t, q.client, "job/", int64(1+len(q.results)))
}

// handOver releases the lock, and requires that only the first call returns.
func (q *lockQueue) handOver() {
	q.t.Helper()
	for index, result := range q.results {
		if len(result) > 0 {
			q.t.Fatalf("waiter %d returned %v while the lock is held", index, <-result)
		}
	}
	holder := testutil.RequireResult(q.client.Get(q.t.Context(), "job/", clientv3.WithFirstCreate()...))(q.t).Kvs[0]
	testutil.RequireResult(q.client.Delete(q.t.Context(), string(holder.Key)))(q.t)
	testutil.RequireNoError(q.t, <-q.results[0])
	q.results = q.results[1:]
}

func TestLockCallsWaitAcrossFinalize(t *testing.T) {
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{ReplicaCount: 1})
	formerProxy := c.StartProxy()
	c.ProxyCommandPrefix = nil
	proxy := c.StartProxy()
	queue := &lockQueue{t: t, client: c.NewClient()}
	testutil.RequireNoError(t, <-startLockCall(t, t.Context(), proxy.NewClient()))
	queue.requireCanceledCallLeaves(proxy.NewClient())
	restartAll(c, nil)
	formerProxy.WaitUntilReady()
	proxy.WaitUntilReady()

	clients := []*clientv3.Client{c.NewClient(), proxy.NewClient(), formerProxy.NewClient()}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, client := range clients {
		queue.requireCanceledCallLeaves(client)
		queue.addCall(client)
		queue.addCall(client)
	}
	for _, client := range clients[:2] {
		request := &coordinationpb.WaitRequest{Key: []byte("job/1"), Token: 1}
		_, err := coordinationpb.NewCoordinationClient(client.ActiveConnection()).Wait(ctx, request)
		if coordinationpb.GetFailure(err).GetReason() != coordinationpb.Failure_REASON_UPGRADE_NOT_FINALIZED {
			t.Errorf("error of Wait is %v, expected one that names the upgrade", err)
		}
	}
	queue.handOver()
	for _, client := range clients {
		startLockCall(t, ctx, client)
	}
	cluster.WaitForKeyCount(t, queue.client, "job/", int64(1+len(queue.results)+len(clients)))

	testutil.RequireResult(c.RunQuorate("upgrade", "finalize"))(t)
	waitForVersion(t, c, fsm.NewestVersion)
	cancel()
	cluster.WaitForKeyCount(t, queue.client, "job/", int64(1+len(queue.results)))
	for _, client := range clients {
		queue.requireCanceledCallLeaves(client)
		queue.addCall(client)
	}
	for len(queue.results) > 0 {
		queue.handOver()
	}
}

func TestBothReleasesListHolderWithoutLease(t *testing.T) {
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	leaseID := testutil.RequireResult(client.Grant(t.Context(), 3600))(t).ID
	key := fmt.Sprintf("nightly/%x", leaseID)
	testutil.RequireResult(client.Put(t.Context(), key, "", clientv3.WithLease(leaseID)))(t)
	testutil.RequireResult(client.Put(t.Context(), key, "note"))(t)
	restartAll(c, nil)
	if output := testutil.RequireResult(c.RunQuorate("locks"))(t); !strings.Contains(output, "note [no lease") {
		t.Errorf("the listing at cluster version 4 is %q, expected the holder without a lease", output)
	}
	output := testutil.RequireResult(previousRelease.runQuorate(t, c, "locks"))(t)
	if !strings.Contains(string(output), "nightly ") {
		t.Errorf("the listing of release 0.4 is %q, expected the holder without a lease", output)
	}
}
