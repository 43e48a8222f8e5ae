package clients

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestRestartDropsWaitingCallsAndKeepsHolders(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	client := leader.NewClient()
	for _, killed := range []*cluster.Endpoint{c.StartProxy(), &c.ListReplicasExcept(leader)[0].Endpoint} {
		killedClient, name, sharedLeaseID := killed.NewClient(), killed.Name, grantLease(t, client)
		holder := testutil.RequireResult(callLock(t.Context(), killedClient, name, grantLease(t, client)))(t)
		startWaiter(t, t.Context(), killedClient, name, grantLease(t, client))
		startWaiter(t, t.Context(), killedClient, name, sharedLeaseID)
		survivor := startWaiter(t, t.Context(), client, name, sharedLeaseID)
		waitForKeyVersion(t, client, fmt.Sprintf("%s/%x", name, sharedLeaseID), 2)
		killed.Kill()
		killed.Start()
		cluster.WaitForKeyCount(t, client, name+"/", 2)
		if !isLockHeld(t, client, holder) {
			t.Fatalf("the restart of %s released a lock that it had granted", name)
		}
		testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
		requireGrant(t, survivor)
	}
}

func TestCallsOfReplacedProxyAreDroppedOnlyAtItsDeath(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, proxy := c.NewClient(), c.StartProxy()
	proxyClient := proxy.NewClient()
	holder := testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	next := startWaiter(t, t.Context(), proxyClient, "job", grantLease(t, client))
	startWaiter(t, t.Context(), proxyClient, "job", grantLease(t, client))
	successor := cluster.NewProcess(t, "successor", append(slices.Clone(proxy.Arguments), "--replace")...)
	successor.Start()
	proxy.WaitForLog("replaced by another proxy")
	requireCanceledCallLeaves(t, proxy.NewClient(), "job")
	requireKeyCount(t, t.Context(), client, "job/", 3)
	testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
	holder = requireGrant(t, next)
	proxy.Kill()
	cluster.WaitForKeyCount(t, client, "job/", 1)
	if !isLockHeld(t, client, holder) {
		t.Fatal("the death of the replaced proxy released a lock that it had granted")
	}
}
