package upgrade

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// requireUpgradeRefusal also requires that the refusals leave the endpoint's writes and renewals working.
func requireUpgradeRefusal(t *testing.T, endpoint *cluster.Endpoint, isListingRefused bool) {
	t.Helper()
	client, ctx := endpoint.NewClient(), testutil.NewContext(t)
	coordination := cpb.NewCoordinationClient(client.ActiveConnection())
	leaseID := int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID)
	_, err := coordination.Acquire(ctx, &cpb.AcquireRequest{Name: []byte("refused"), Lease: leaseID})
	errs := []error{err}
	if _, err = coordination.ListContenders(ctx, &cpb.ListContendersRequest{Lease: leaseID}); isListingRefused {
		errs = append(errs, err)
	}
	for _, err := range errs {
		if cpb.GetFailure(err).GetReason() != cpb.Failure_REASON_UPGRADE_NOT_FINALIZED ||
			!strings.Contains(err.Error(), "upgrade finalize") {
			t.Errorf("the error is %v with failure %v, expected the advice to finalize", err, cpb.GetFailure(err))
		}
	}
	testutil.RequireResult(client.Put(ctx, "key", "value"))(t)
	renewed := testutil.RequireResult(coordination.Renew(ctx, &cpb.RenewRequest{Lease: leaseID}))(t)
	if renewed.TtlSeconds != 600 {
		t.Errorf("Renew returned %v", renewed)
	}
}

func TestCoordinationNeedsFinalizedUpgrade(t *testing.T) {
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	c.ProxyCommandPrefix = nil
	host := c.StartProxyTo([]string{c.StartProxy().ClientAddress})
	requireUpgradeRefusal(t, host, true)
	// The previous release must be able to replay the log after the refusals of this one.
	for _, prefix := range [][]string{nil, previousRelease.getCommandPrefix(t)} {
		replica.Kill()
		replica.CommandPrefix = prefix
		c.StartAll()
		requireUpgradeRefusal(t, host, true)
		if prefix == nil {
			requireUpgradeRefusal(t, &replica.Endpoint, true)
		}
	}
}

func TestPreviousProxyWorksBesideCoordination(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	rack := c.StartProxy()
	c.ProxyCommandPrefix = previousRelease.getCommandPrefix(t)
	previous := c.StartProxyTo([]string{rack.ClientAddress})
	c.ProxyCommandPrefix = nil
	requireUpgradeRefusal(t, c.StartProxyTo([]string{previous.ClientAddress}), false)

	client := previous.NewClient()
	coordination := cpb.NewCoordinationClient(client.ActiveConnection())
	events := client.Watch(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-events
	const contenderCount = 8
	var leaseIDs []clientv3.LeaseID
	for range contenderCount + 1 {
		leaseIDs = append(leaseIDs, testutil.RequireResult(client.Grant(ctx, 600))(t).ID)
	}
	for _, leaseID := range leaseIDs[1:] {
		testutil.RequireResult(coordination.Acquire(ctx,
			&cpb.AcquireRequest{Name: []byte("lock"), Lease: int64(leaseID)}))(t)
	}
	for eventCount := 0; eventCount < contenderCount; {
		response, isOpen := <-events
		if !isOpen {
			t.Fatalf("the watch ended after %d events", eventCount)
		}
		for _, event := range response.Events {
			eventCount++
			if unknown := event.Kv.ProtoReflect().GetUnknown(); len(unknown) > 0 {
				t.Errorf("the event of %s has the unknown fields %x", event.Kv.Key, unknown)
			}
		}
	}
	_, err := pb.NewKVClient(client.ActiveConnection()).Put(ctx,
		&pb.PutRequest{Key: []byte("lock"), Lease: int64(leaseIDs[0])})
	refusal := status.Convert(err)
	if refusal.Code() != codes.FailedPrecondition || refusal.Message() != status.Convert(fsm.ErrLockInUse).Message() {
		t.Errorf("a put that would take the lock returned %v", err)
	}
}
