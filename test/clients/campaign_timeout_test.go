package clients

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The other replicas are down during the call, so only the follower has its write.
func TestCampaignThatTimedOutOnIsolatedFollowerNeverWrites(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 3})
	leader := c.WaitForLeader()
	followers := c.ListReplicasExcept(leader)
	client := followers[0].NewClient()
	grant := waitForLeaseGrant(t, client)
	initialStatus := testutil.RequireResult(followers[0].GetStatus())(t)
	followers[1].Kill()
	leader.Kill()
	requireCampaignTimeout(t, client, grant.ID)
	term := testutil.RequireResult(followers[0].GetStatus())(t).RaftTerm
	if initialStatus.Leader == 0 || initialStatus.Leader == initialStatus.Header.MemberId || term != initialStatus.RaftTerm {
		t.Skip("the follower may have been elected, and a write that has reached a leader may commit")
	}
	followers[1].Start()
	leader.Start()
	if revision := waitForLeaseGrant(t, client).Revision; revision != grant.Revision {
		t.Errorf("the revision is %d, expected %d: Campaign wrote after its deadline", revision, grant.Revision)
	}
}

func TestCampaignThatTimedOutOnIsolatedProxyNeverWrites(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.StartProxy().NewClient()
	grant := waitForLeaseGrant(t, client)
	c.Replicas[0].Kill()
	requireCampaignTimeout(t, client, grant.ID)
	c.Replicas[0].Start()
	if revision := waitForLeaseGrant(t, client).Revision; revision != grant.Revision {
		t.Errorf("the revision is %d, expected %d: Campaign wrote after its deadline", revision, grant.Revision)
	}
}

// The proxy resends the canceled write as a no-op, whose response must be the outcome of the first copy.
func TestCanceledLockOnProxyWithdrawsKeyAfterLostResponse(t *testing.T) {
	t.Parallel()
	const responseDelay = 3 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	backend := &cluster.Backend{Address: c.Replicas[0].ClientAddress}
	direct, proxied := c.NewClient(), c.StartProxyTo([]string{cluster.StartBalancer(t, backend)}).NewClient()
	testutil.RequireResult(callLock(t.Context(), direct, "job", grantLease(t, direct)))(t)
	leaseID := int64(waitForLeaseGrant(t, proxied).ID)
	backend.ResponseDelay.Store(int64(responseDelay))
	// The timer and the retries cover a proxy that closes its silent connection before the call arrives.
	defer time.AfterFunc(responseDelay, func() { backend.ResponseDelay.Store(0) }).Stop()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = callLock(ctx, proxied, "job", leaseID)
		}
	}()
	cluster.WaitForKeyCount(t, direct, "job/", 2)
	cancel()
	backend.ResponseDelay.Store(0)
	cluster.WaitForKeyCount(t, direct, "job/", 1)
}

// waitForLeaseGrant commits a write that creates no revision, and follows the earlier writes of client's endpoint.
func waitForLeaseGrant(t *testing.T, client *clientv3.Client) (response *clientv3.LeaseGrantResponse) {
	t.Helper()
	cluster.WaitUntil(t, "a lease grant", func() (err error) {
		response, err = client.Grant(t.Context(), 600)
		return err
	})
	return response
}

func requireCampaignTimeout(t *testing.T, client *clientv3.Client, leaseID clientv3.LeaseID) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	election := v3electionpb.NewElectionClient(client.ActiveConnection())
	if _, err := election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("election"), Lease: int64(leaseID)}); err == nil {
		t.Fatal("Campaign succeeded without a quorum")
	}
	// The endpoint refuses this call by itself, after it has received the cancellation.
	if _, err := election.Campaign(t.Context(), &v3electionpb.CampaignRequest{}); err == nil {
		t.Fatal("Campaign succeeded without a name")
	}
}
