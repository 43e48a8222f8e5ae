package e2e

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestEveryLargeDeleteIsInAuditLog(t *testing.T) {
	t.Parallel()
	for name, deleteKeys := range map[string]func(*testing.T, *cluster.Cluster, *clientv3.Client, clientv3.LeaseID){
		"revocation": func(t *testing.T, _ *cluster.Cluster, client *clientv3.Client, leaseID clientv3.LeaseID) {
			testutil.RequireResult(client.Revoke(t.Context(), leaseID))(t)
		},
		"commit after a timeout": func(t *testing.T, c *cluster.Cluster, client *clientv3.Client, _ clientv3.LeaseID) {
			for _, follower := range c.Replicas[1:] {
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
			if leader := c.WaitForLeader(); leader != c.Replicas[0] {
				c.Replicas = append([]*cluster.Replica{leader}, c.ListReplicasExcept(leader)...)
			}
			client := c.Replicas[0].NewClient()
			leaseID := testutil.RequireResult(client.Grant(t.Context(), 600))(t).ID
			for index := range 120 {
				testutil.RequireResult(client.Put(t.Context(), fmt.Sprint("jobs/", index), "", clientv3.WithLease(leaseID)))(t)
			}
			deleteKeys(t, c, client, leaseID)
			c.WaitUntilReady()
			// An election can discard the delete that timed out. Otherwise this one deletes nothing.
			cluster.WaitUntil(t, "a delete succeeds", func() error {
				_, err := client.Delete(t.Context(), "jobs/", clientv3.WithPrefix())
				return err
			})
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

// A replica saves its commit index apart from applying, so it cannot know after a crash which deletes it has logged.
func TestReplayedLargeDeleteIsInAuditLog(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	replica, client := c.Replicas[0], c.NewClient()
	for index := range 120 {
		putValue(t, client, fmt.Sprint("jobs/", index), "")
	}
	revision := testutil.RequireResult(client.Delete(t.Context(), "jobs/", clientv3.WithPrefix()))(t).Header.Revision
	// This write saves a commit index that covers the delete.
	putValue(t, client, "key", "value")
	replica.Kill()
	replica.Start()
	replica.WaitForLog(fmt.Sprintf("replayed=true key=jobs/ rangeEnd=jobs0 deleted=120 revision=%d", revision))
}
