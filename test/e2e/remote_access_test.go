package e2e

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestServerOnlyTLSRefusesOpenConnectionAfterAuthDisable(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	c := cluster.New(t, cluster.Options{UseTLS: true, GetHost: func(index int) string { return fmt.Sprint("10.9.0.", index+1) }})
	mutual, serverOnly := c.Replicas[0], c.Replicas[1]
	flagIndex := slices.Index(serverOnly.Arguments, "--trusted-ca-file")
	serverOnly.Arguments = slices.Delete(serverOnly.Arguments, flagIndex, flagIndex+2)
	for _, replica := range c.Replicas {
		replica.Start()
	}
	mutual.WaitUntilReady()
	enableAuth(t, c)
	serverOnly.WaitUntilReady()

	config, dialer := c.BuildClientConfig(serverOnly.ClientAddress), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("10.9.0.77")}}
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}))
	remote := testutil.RequireResult(clientv3.New(config))(t)
	defer remote.Close()
	cluster.WaitUntil(t, "the replica accepts another machine", func() error {
		_, err := remote.AuthStatus(testutil.NewContext(t))
		return err
	})
	requireEtcdError(t, "put with auth", putWithToken(t.Context(), remote, "", "key"), rpctypes.ErrGRPCUserEmpty)
	testutil.RequireResult(mutual.NewClient().AuthDisable(t.Context()))(t)
	if err := putWithToken(t.Context(), remote, "", "key"); status.Code(err) != codes.PermissionDenied {
		t.Fatalf("error of a put after `auth disable` is %v, expected PermissionDenied", err)
	}
}
