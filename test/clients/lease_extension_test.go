package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/test/cluster"
)

const extensionTestTTL = 8 * time.Second

func sendOverloadReport(ctx context.Context, stock *clientv3.Client) error {
	return stock.ActiveConnection().Invoke(ctx, batchrpc.ReportOverloadMethod, &emptypb.Empty{}, &emptypb.Empty{})
}

// waitUnderOverload reports overload, as a saturated rack proxy does, until getRemainingTTL shows an extension.
func waitUnderOverload(t *testing.T, stock *clientv3.Client, getRemainingTTL func() time.Duration) {
	t.Helper()
	cluster.WaitUntil(t, "a renewal is extended", func() error {
		testutil.RequireNoError(t, sendOverloadReport(t.Context(), stock))
		if remainingTTL := getRemainingTTL(); remainingTTL <= 2*extensionTestTTL {
			return fmt.Errorf("the remaining TTL is %v", remainingTTL)
		}
		return nil
	})
}

func TestExtendedLocksOutlastTheirTTLBehindProxies(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, hostProxy := c.NewClient(), c.StartProxyTo([]string{c.StartProxy().ClientAddress})
	command := startCommand(t, c, "lock", "--endpoints", hostProxy.ClientAddress, "--ttl", extensionTestTTL.String(),
		"command", "--", "sh", "-c", `trap 'exit 0' TERM; echo started; sleep 600 & wait`)
	command.WaitForLog("started")
	commandKeys := testutil.RequireResult(stock.Get(t.Context(), "command/", clientv3.WithPrefix()))(t)
	waitUnderOverload(t, stock, func() time.Duration {
		response := testutil.RequireResult(stock.TimeToLive(t.Context(), clientv3.LeaseID(commandKeys.Kvs[0].Lease)))(t)
		return time.Duration(response.TTL) * time.Second
	})
	// This lock's first renewal follows the response to that of the command.
	store := openLibrary(t, client.Config{Endpoints: []string{hostProxy.ClientAddress}, TTL: extensionTestTTL})
	lock := testutil.RequireResult(store.Lock(t.Context(), "library"))(t)
	waitUnderOverload(t, stock, lock.GetRemainingTTL)
	hostProxy.Pause()
	time.Sleep(extensionTestTTL)
	hostProxy.Resume()
	testutil.RequireNoError(t, context.Cause(lock.Context()))
	if log := command.ReadLog(); log != "started" {
		t.Errorf("the output of `lock` is %q, expected no loss", log)
	}
}

func TestExtensionAfterBreakDoesNotExtendBrokenLock(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName || method == coordinationpb.Coordination_ListContenders_FullMethodName {
			<-stream.Context().Done()
		}
		return forwardCall(stream)
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: extensionTestTTL})
	lock := testutil.RequireResult(store.Lock(f.ctx, f.name))(t)
	waitForLock := f.startLock(2)
	f.breakLock(f.name, lock.Token)
	testutil.RequireNoError(t, sendOverloadReport(f.ctx, f.stock))
	waitForLock()
	if remainingTTL := lock.GetRemainingTTL(); remainingTTL > 0 || lock.Context().Err() == nil {
		t.Errorf("the successor started %v before the end of the holder's TTL", remainingTTL)
	}
}

func TestOverloadReportNeedsDirectCallerWithCredentials(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock := c.NewClient()
	proxied := c.NewClient(c.StartProxy().ClientAddress)
	requireErrorIs(t, sendOverloadReport(t.Context(), proxied), rpctypes.ErrGRPCPermissionDenied)
	enableAuth(t, stock)
	requireErrorIs(t, sendOverloadReport(t.Context(), stock), rpctypes.ErrGRPCPermissionDenied)
}
