package clients

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The proxy sees neither the revocation nor the second grant.
func TestLeaseWhoseIDIsGrantedAgainEndsWithItsProcess(t *testing.T) {
	t.Parallel()
	const leaseID = 7
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	_, address := startHostProxy(t, c)
	ctx, stock := testutil.NewContext(t), c.NewClient()
	store := openLibrary(t, client.Config{Endpoints: []string{address}})
	childID, killChild := startChild(t)
	grantAndBind := func() {
		request := &pb.LeaseGrantRequest{ID: leaseID, TTL: 600}
		testutil.RequireResult(pb.NewLeaseClient(stock.ActiveConnection()).LeaseGrant(ctx, request))(t)
		testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, leaseID, childID)))
	}
	grantAndBind()
	testutil.RequireResult(stock.Revoke(ctx, leaseID))(t)
	grantAndBind()
	killChild()
	testutil.WaitUntil(t, "the lease has ended", func() bool { return !isLeaseAlive(t, stock, leaseID) })
}
