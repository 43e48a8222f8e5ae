package upgrade

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

func TestKnownIssueVersion2TokenSurvivesRevocationInVersion3(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	version3Prefix := releases[2].getCommandPrefix(t)
	c := releases[1].startCluster(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	root := c.NewClient()
	for _, user := range []string{"root", "host"} {
		testutil.RequireResult(root.UserAdd(ctx, user, "password"))(t)
		testutil.RequireResult(root.UserGrantRole(ctx, user, "root"))(t)
	}
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	files := testutil.RequireResult(c.Certificates.IssueClient("host"))(t)
	host := testutil.RequireResult(grpc.NewClient(c.Replicas[0].ClientAddress, grpc.WithTransportCredentials(credentials.NewTLS(c.BuildTLSConfig("host")))))(t)
	defer host.Close()
	var token wrapperspb.StringValue
	testutil.RequireNoError(t, host.Invoke(ctx, batchrpc.IssueTokenMethod, &emptypb.Empty{}, &token))
	restartReplica := func(commandPrefix []string) {
		c.Replicas[0].Stop()
		c.Replicas[0].CommandPrefix = commandPrefix
		c.StartAll()
		c.WaitUntilReady()
	}
	restartReplica(version3Prefix)
	testutil.RequireNoError(t, cluster.BuildCommand(ctx, version3Prefix, append([]string{"upgrade", "finalize"}, c.BuildClientFlags(c.GetEndpoints()...)...)...).Run())
	restartReplica(nil)

	stream := testutil.RequireResult(pb.NewWatchClient(c.NewClient().ActiveConnection()).Watch(metadata.AppendToOutgoingContext(ctx, "token", token.Value)))(t)
	testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
		t.Fatalf("the watch was refused: %s", response.CancelReason)
	}
	testutil.RequireResult(c.RunQuorate("revoke", "certificate", files.Certificate))(t)
	testutil.RequireResult(root.Put(ctx, "key", ""))(t)
	if response, err := stream.Recv(); err == nil {
		t.Errorf("after the revocation, the stream received %v, expected an error", response)
	}
}

func TestRevocationEndsTokenProofsInVersion3(t *testing.T) {
	t.Parallel()
	c := releases[2].startCluster(t, cluster.Options{ReplicaCount: 1, UseTLS: true, Flags: []string{"--auth-token-ttl", "4s"}})
	c.Replicas[0].Stop()
	c.Replicas[0].CommandPrefix = nil
	c.StartAll()
	c.WaitUntilReady()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	root := c.NewClient()
	testutil.RequireResult(root.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(root.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	token := testutil.RequireResult(root.Authenticate(ctx, "root", "password"))(t).Token
	proof := cluster.SubscribeOnNewFeed(t, root, token, wire.TokenProof{}).TokenProof
	// A lease expires on the same clock as token.
	testutil.RequireResult(root.Put(ctx, "timer", "", clientv3.WithLease(testutil.RequireResult(root.Grant(ctx, 6))(t).ID)))(t)
	cluster.WaitForKeyCount(t, root, "timer", 0)
	if refusal := cluster.SubscribeOnNewFeed(t, root, token, proof).Refusal; refusal != "" {
		t.Fatalf("the proof was refused before any revocation: %s", refusal)
	}
	files := testutil.RequireResult(c.Certificates.IssueClient("host"))(t)
	testutil.RequireResult(c.RunQuorate("revoke", "certificate", files.Certificate))(t)
	if cluster.SubscribeOnNewFeed(t, root, token, proof).Refusal == "" {
		t.Error("the expired token was accepted after a revocation, expected a refusal")
	}
}
