package proxy

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLentIdentityWorksThroughRackProxy(t *testing.T) {
	t.Parallel()
	const tokenTTL = 2 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true, Flags: []string{"--auth-token-ttl", tokenTTL.String()}})
	root, ctx := c.NewClient(), newContext(t)
	for _, user := range []string{"root", "host1"} {
		testutil.RequireResult(root.UserAddWithOptions(ctx, user, "", &clientv3.UserAddOptions{NoPassword: true}))(t)
		testutil.RequireResult(root.RoleAdd(ctx, user))(t)
		testutil.RequireResult(root.UserGrantRole(ctx, user, user))(t)
	}
	testutil.RequireResult(root.RoleGrantPermission(ctx, "host1", "own", "", clientv3.PermissionType(clientv3.PermReadWrite)))(t)

	// The rack's own certificate names root.
	rackHost := cluster.ReserveSubnet(t) + ".1"
	rackAddress, rackFiles := fmt.Sprint(rackHost, ":", cluster.ClientPort), testutil.RequireResult(c.Certificates.IssueServer("rack", []string{rackHost}))(t)
	cluster.NewProcess(t, "rack", slices.Concat([]string{
		"proxy", "--listen", rackAddress, "--cert-file", rackFiles.Certificate, "--key-file", rackFiles.Key, "--trusted-ca-file", rackFiles.TrustedCA,
	}, c.BuildClientFlags(c.GetEndpoints()...))...).Start()
	files := testutil.RequireResult(c.Certificates.IssueClient("host1"))(t)
	put := &pb.PutRequest{Key: []byte("own")}
	startHostProxy := func(flags ...string) *grpc.ClientConn {
		address := "unix:" + filepath.Join(t.TempDir(), "socket")
		cluster.NewProcess(t, "host", append([]string{
			"proxy", "--listen", address, "--endpoints", rackAddress, "--cacert", files.TrustedCA, "--cert", files.Certificate, "--key", files.Key,
		}, flags...)...).Start()
		conn := dialWithoutRetries(t, address)
		testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, put, grpc.WaitForReady(true)))(t)
		return conn
	}
	lending, other := startHostProxy("--lend-identity"), startHostProxy()
	kv, leases := pb.NewKVClient(lending), pb.NewLeaseClient(lending)
	leaseID := testutil.RequireResult(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600}))(t).ID
	renewals := testutil.RequireResult(leases.LeaseKeepAlive(ctx))(t)

	for _, invalidateToken := range []func(){
		func() { testutil.RequireResult(root.AuthEnable(ctx))(t) },
		func() {
			// Tokens and leases expire on the same clock.
			lease := testutil.RequireResult(root.Grant(ctx, int64(tokenTTL.Seconds())+1))(t)
			testutil.RequireResult(root.Put(ctx, "timer", "", clientv3.WithLease(lease.ID)))(t)
			cluster.WaitForKeyCount(t, root, "timer", 0)
		},
		func() {
			testutil.RequireResult(root.AuthDisable(ctx))(t)
			testutil.RequireResult(root.AuthEnable(ctx))(t)
		},
	} {
		invalidateToken()
		testutil.RequireNoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: leaseID}))
		revision := testutil.RequireResult(kv.Put(ctx, put))(t).Header.Revision
		testutil.RequireResult(renewals.Recv())(t)
		testutil.RequireResult(leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: leaseID}))(t)
		watcher := clientv3.NewWatchFromWatchClient(pb.NewWatchClient(lending), clientv3.NewCtxClient(ctx))
		if response := <-watcher.Watch(ctx, "own", clientv3.WithRev(revision)); len(response.Events) != 1 {
			t.Fatalf("watch received %+v, expected one event", response)
		}
		testutil.RequireNoError(t, watcher.Close())
	}

	if _, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("foreign")}); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("put outside the host's permissions returned %v", err)
	}
	if _, err := kv.Put(metadata.AppendToOutgoingContext(ctx, "grpcgateway-accept", "*/*"), put); !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		t.Errorf("put from a gateway returned %v", err)
	}
	if _, err := pb.NewKVClient(other).Put(ctx, put); !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		t.Errorf("put through a proxy without --lend-identity returned %v", err)
	}
	if _, err := cluster.RunQuorate("proxy", "--lend-identity", "--endpoints", rackAddress, "--cert", files.Certificate, "--key", files.Key); !strings.Contains(fmt.Sprint(err), "needs --listen unix:PATH") {
		t.Errorf("--lend-identity on a TCP port returned %v", err)
	}
}
