package upgrade

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/service/api"
	"quorate/internal/state/auth"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

func restartOnlyReplica(c *cluster.Cluster, commandPrefix []string) {
	c.Replicas[0].Stop()
	c.Replicas[0].CommandPrefix = commandPrefix
	c.StartAll()
	c.WaitUntilReady()
}

// startWithVersion2Token returns a cluster of releases[2], and a token that the certificate at certificatePath obtained at cluster version 2.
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
	restartOnlyReplica(c, version3Prefix)
	testutil.RequireNoError(t, cluster.BuildCommand(ctx, version3Prefix, append([]string{"upgrade", "finalize"}, c.BuildClientFlags(c.GetEndpoints()...)...)...).Run())
	return c, token.Value, files.Certificate
}

func TestKnownIssueVersion2TokenSurvivesRevocationByEarlierRelease(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, token, certificatePath := startWithVersion2Token(t)
	testutil.RequireResult(c.RunQuorate("revoke", "certificate", certificatePath))(t)
	restartOnlyReplica(c, nil)
	if cluster.SubscribeOnNewFeed(t, c.NewClient(), token, wire.TokenProof{}).Refusal == "" {
		t.Error("the token was accepted after the revocation, expected a refusal")
	}
}

func TestRevocationInVersion3EndsVersion2Token(t *testing.T) {
	t.Parallel()
	c, token, certificatePath := startWithVersion2Token(t)
	restartOnlyReplica(c, nil)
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

func TestRevocationEndsTokenProofsInVersion3(t *testing.T) {
	t.Parallel()
	c := releases[2].startCluster(t, cluster.Options{ReplicaCount: 1, UseTLS: true, Flags: []string{"--auth-token-ttl", "4s"}})
	restartOnlyReplica(c, nil)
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

func TestOnlyFirstRevocationInVersion3EndsTokensOnAllReleases(t *testing.T) {
	t.Parallel()
	c := releases[2].startCluster(t, cluster.Options{})
	upgraded := c.Replicas[0]
	upgraded.Stop()
	upgraded.CommandPrefix = nil
	upgraded.Start()
	c.WaitUntilReady()
	ctx, client := testutil.NewContext(t), c.Replicas[1].NewClient()
	testutil.RequireResult(client.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(client.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	logInAsRoot := func() context.Context {
		return metadata.AppendToOutgoingContext(ctx, "token", testutil.RequireResult(client.Authenticate(ctx, "root", "password"))(t).Token)
	}
	// etcd's client would repeat a call whose token is refused.
	var conns []*grpc.ClientConn
	for _, replica := range c.Replicas {
		conn := testutil.RequireResult(grpc.NewClient(replica.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		conns = append(conns, conn)
	}
	for index, expectedErr := range []error{rpctypes.ErrGRPCInvalidAuthToken, nil} {
		tokenCtx := logInAsRoot()
		testutil.RequireResult(api.RevokeCertificateMethod.SendRequest(tokenCtx, conns[0], auth.Revocation{Fingerprint: fmt.Sprintf("%064x", index)}))(t)
		for _, conn := range conns {
			if _, err := api.ListRevocationsMethod.SendRequest(tokenCtx, conn, struct{}{}); !errors.Is(err, expectedErr) {
				t.Errorf("after revocation %d, the error at %s is %v, expected %v", index, conn.Target(), err, expectedErr)
			}
			if list := testutil.RequireResult(api.ListRevocationsMethod.SendRequest(logInAsRoot(), conn, struct{}{}))(t); len(list) != index+1 {
				t.Errorf("%s has %d revocations, expected %d", conn.Target(), len(list), index+1)
			}
		}
	}
}
