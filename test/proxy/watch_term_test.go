package proxy

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWatchThroughProxyHasTermOfEarlierRead(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	client, ctx := c.StartProxy().NewClient(), newContext(t)
	for range 4 {
		leader := c.WaitForLeader()
		successorID := testutil.RequireResult(c.ListReplicasExcept(leader)[0].GetStatus())(t).Header.MemberId
		// Any outcome of the transfer leaves the assertion valid.
		_, _ = leader.NewClient().MoveLeader(ctx, successorID)
		readTerm := testutil.RequireResult(client.Get(ctx, "a"))(t).Header.RaftTerm
		if created := <-client.Watch(ctx, "a", clientv3.WithCreatedNotify()); created.Header.GetRaftTerm() < readTerm {
			t.Fatalf("the watch has term %d and error %v, expected at least the term %d of the earlier read", created.Header.GetRaftTerm(), created.Err(), readTerm)
		}
	}
}
