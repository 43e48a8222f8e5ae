package knownissues

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestKnownIssueLargeDeleteIsMissingFromAuditLog(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	for name, deleteKeys := range map[string]func(*testing.T, *cluster.Cluster, *clientv3.Client, clientv3.LeaseID){
		"revocation": func(t *testing.T, _ *cluster.Cluster, client *clientv3.Client, leaseID clientv3.LeaseID) {
			testutil.RequireResult(client.Revoke(t.Context(), leaseID))(t)
		},
		"commit after a timeout": func(t *testing.T, c *cluster.Cluster, client *clientv3.Client, _ clientv3.LeaseID) {
			followers := c.ListReplicasExcept(c.WaitForLeader())
			for _, follower := range followers {
				follower.Pause()
				defer follower.Resume()
			}
			if _, err := client.Delete(t.Context(), "jobs/", clientv3.WithPrefix()); err == nil {
				t.Fatal("a delete without a quorum succeeded")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{})
			client := c.WaitForLeader().NewClient()
			leaseID := testutil.RequireResult(client.Grant(t.Context(), 600))(t).ID
			for index := range 120 {
				testutil.RequireResult(client.Put(t.Context(), fmt.Sprint("jobs/", index), "", clientv3.WithLease(leaseID)))(t)
			}
			deleteKeys(t, c, client, leaseID)
			c.WaitUntilReady()
			if testutil.RequireResult(client.Get(t.Context(), "jobs/0"))(t).Count != 0 {
				t.Skip("the delete did not commit")
			}
			var logs strings.Builder
			for _, replica := range c.Replicas {
				replica.Stop()
				logs.WriteString(replica.ReadLog())
			}
			if !strings.Contains(logs.String(), "deleted=120") {
				t.Error("120 keys were deleted, and no replica has an audit line")
			}
		})
	}
}
