package knownissues

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// etcd's recipes create a contender with a plain put of NAME/<lease>, so every such key is one.
func TestKnownIssueKeyNamedAfterItsLeaseBlocksLockOfItsParent(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	ctx, leaseID := t.Context(), grantLease(t, client)
	testutil.RequireResult(client.Put(ctx, fmt.Sprintf("data/%x", leaseID), "", clientv3.WithLease(clientv3.LeaseID(leaseID))))(t)
	request := &coordinationpb.AcquireRequest{Name: []byte("data"), Lease: grantLease(t, client)}
	response := testutil.RequireResult(coordinationpb.NewCoordinationClient(client.ActiveConnection()).Acquire(ctx, request))(t)
	if state := response.Contender.State; state != coordinationpb.ContenderState_CONTENDER_STATE_GRANTED {
		t.Errorf("the only request for the lock has the state %v, expected a grant", state)
	}
}

func grantLease(t *testing.T, client *clientv3.Client) int64 {
	return int64(testutil.RequireResult(client.Grant(t.Context(), 600))(t).ID)
}
