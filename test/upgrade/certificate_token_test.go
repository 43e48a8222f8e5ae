package upgrade

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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

// startWithVersion2Token returns a cluster of release 0.3, and a token that the certificate at certificatePath obtained at cluster version 2.
func startWithVersion2Token(t *testing.T) (_ *cluster.Cluster, _, certificatePath string) {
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
	restartAll(c, version3Prefix)
	testutil.RequireNoError(t, cluster.BuildCommand(ctx, version3Prefix, append([]string{"upgrade", "finalize"}, c.BuildClientFlags(c.GetEndpoints()...)...)...).Run())
	return c, token.Value, files.Certificate
}

func TestUpgradeEndsVersion2TokenThatRelease03HasRevoked(t *testing.T) {
	t.Parallel()
	c, token, certificatePath := startWithVersion2Token(t)
	testutil.RequireResult(c.RunQuorate("revoke", "certificate", certificatePath))(t)
	restartAll(c, nil)
	if cluster.SubscribeOnNewFeed(t, c.NewClient(), token, wire.TokenProof{}).Refusal == "" {
		t.Error("the token was accepted after the revocation, expected a refusal")
	}
}

func TestRevocationAfterUpgradeEndsVersion2Token(t *testing.T) {
	t.Parallel()
	c, token, certificatePath := startWithVersion2Token(t)
	restartAll(c, nil)
	ctx, root := testutil.NewContext(t), c.NewClient()
	stream := testutil.RequireResult(pb.NewWatchClient(c.NewClient().ActiveConnection()).Watch(metadata.AppendToOutgoingContext(ctx, "token", token)))(t)
	testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
		t.Fatalf("the watch was refused: %s", response.CancelReason)
	}
	testutil.RequireResult(c.RunQuorate("revoke", "certificate", certificatePath))(t)
	testutil.RequireResult(root.Put(ctx, "key", ""))(t)
	if response, err := stream.Recv(); err == nil {
		t.Errorf("after the revocation, the stream received %v, expected an error", response)
	}
}
