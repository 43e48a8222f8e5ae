package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/test/cluster"
)

// pauseDuringCatchUp starts a wiped replica and pauses it as soon as it has committed minIndex.
func pauseDuringCatchUp(t *testing.T, replica *cluster.Replica, minIndex uint64) {
	client, ctx := replica.NewClient(), newTestContext(t)
	replica.Start()
	for {
		if status, err := client.Status(ctx, replica.ClientAddress); err == nil && status.RaftIndex >= minIndex {
			replica.Pause()
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("%s did not reach index %d", replica.Name, minIndex)
		}
	}
}

func TestLostDisksDoNotReviveEarlierMembership(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	requireOutput(t, "", c.RunQuorate, "member", "remove", "n3")
	requireNoRestartExit(t, c.Replicas[2])
	c.Replicas = c.Replicas[:2]
	formerVoters, client := c.Replicas, c.NewClient()
	putValue(t, client, "register", "old")
	status, err := c.WaitForLeader().GetStatus()
	if err != nil {
		t.Fatal(err)
	}
	// The catch-up through these entries is long enough to be interrupted.
	for range 96 {
		putValue(t, client, "filler", strings.Repeat("x", 1<<20))
	}
	for _, name := range []string{"n4", "n5", "n6"} {
		added := c.AddReplica(name)
		added.Start()
		requireOutput(t, "", c.RunQuorate, "member", "add", name, added.PeerAddress)
		waitForVoters(t, c, c.Replicas)
	}
	putValue(t, client, "register", "new")
	requireOutput(t, "", c.RunQuorate, "member", "move-leader", "n6")

	for _, replica := range formerVoters {
		replica.Kill()
		replica.WipeDisk()
		pauseDuringCatchUp(t, replica, status.RaftIndex+20)
		replica.Kill()
	}
	intactVoters := c.ListReplicasExcept(formerVoters...)
	for _, replica := range intactVoters {
		replica.Pause()
	}
	for _, replica := range formerVoters {
		replica.Start()
	}
	requireNoRead(t, client)
	for _, replica := range intactVoters {
		replica.Resume()
	}
	for _, replica := range c.Replicas {
		replica.WaitUntilReady()
		requireValue(t, replica.NewClient(), "register", "new")
	}
}

func requireNoRead(t *testing.T, client *clientv3.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if response, err := client.Get(ctx, "register"); err == nil {
			t.Fatalf("two of five voters served the read %v", response.Kvs)
		}
	}
}

func TestPromotedVoterCountsAfterIdleClusterIsKilled(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 2})
	promoted := c.AddReplica("n3")
	requireOutput(t, "learner", c.RunQuorate, "member", "add", "--learner", promoted.Name, promoted.PeerAddress)
	promoted.Start()
	requireOutput(t, "", c.RunQuorate, "member", "promote", promoted.PeerAddress)
	killAll(c)
	c.Replicas[1].Start()
	promoted.Start()
	c.WaitUntilReady()
}
