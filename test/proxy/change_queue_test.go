package proxy

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestChangeAvoidsFrozenUpstream(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	frozen, other := c.StartProxy(), c.StartProxy()
	other.Pause()
	conn := dialWithoutRetries(t, c.StartProxyTo([]string{frozen.ClientAddress, other.ClientAddress}).ClientAddress)
	other.Resume()
	frozen.Pause()
	waitForFirst := startCall(t, conn, pb.Auth_RoleAdd_FullMethodName, &pb.AuthRoleAddRequest{Name: "first"}, new(pb.AuthRoleAddResponse))
	testutil.RequireResult(pb.NewKVClient(conn).Put(newContext(t), &pb.PutRequest{Key: []byte("key")}))(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	testutil.RequireResult(pb.NewAuthClient(conn).RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: "second"}))(t)
	waitForFirst()
}

func TestKnownIssueUpstreamThatFreezesDuringChangeDelaysLaterChanges(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	relay := startDelayingRelay(t, c.StartProxy().ClientAddress)
	conn := dialWithoutRetries(t, c.StartProxyTo([]string{relay.address}).ClientAddress)
	startCall(t, conn, pb.Auth_RoleAdd_FullMethodName, &pb.AuthRoleAddRequest{Name: delayMarker}, new(pb.AuthRoleAddResponse))
	<-relay.delays
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	testutil.RequireResult(pb.NewAuthClient(conn).RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: "second"}))(t)
}
