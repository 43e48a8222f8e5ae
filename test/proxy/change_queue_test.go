package proxy

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// The read barrier that precedes a change must fail after an outage of 5 s, as a read does. Its repetitions would take 20 s.
func TestChangeThroughRackProxyFailsPromptlyWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 3})
	client := pb.NewAuthClient(dialWithoutRetries(t, c.StartProxyTo([]string{c.StartProxy().ClientAddress}).ClientAddress))
	leader := c.WaitForLeader()
	c.ListReplicasExcept(leader)[0].Kill()
	leader.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	for _, name := range []string{"first", "second"} {
		if _, err := client.UserDelete(ctx, &pb.AuthUserDeleteRequest{Name: name}); status.Code(err) != codes.Unavailable {
			t.Fatalf("UserDelete of %q returned %v, expected Unavailable", name, err)
		}
	}
}
