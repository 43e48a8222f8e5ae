package proxy

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// waitForTokenExpiry needs an --auth-token-ttl of at most 3 s. Tokens and leases expire on the same clock.
func (c securedCluster) waitForTokenExpiry() {
	ctx := newContext(c.t)
	testutil.RequireResult(c.root.Put(ctx, "timer", "", clientv3.WithLease(testutil.RequireResult(c.root.Grant(ctx, 4))(c.t).ID)))(c.t)
	cluster.WaitForKeyCount(c.t, c.root, "timer", 0)
}

// logInAsNewUser adds a user with the role host1, and returns a context with its token.
func (c securedCluster) logInAsNewUser() context.Context {
	ctx := newContext(c.t)
	testutil.RequireResult(c.root.UserAdd(ctx, "reader", "password"))(c.t)
	testutil.RequireResult(c.root.UserGrantRole(ctx, "reader", "host1"))(c.t)
	return metadata.AppendToOutgoingContext(ctx, "token", testutil.RequireResult(c.root.Authenticate(ctx, "reader", "password"))(c.t).Token)
}

// requestWatchOfKey returns the cancel reason, which is empty if the watch was accepted.
func requestWatchOfKey(t *testing.T, stream pb.Watch_WatchClient, key string) string {
	testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
	return testutil.RequireResult(stream.Recv())(t).CancelReason
}

func TestIdleStreamNeedsTokenThatWasValidAndIsNotRevoked(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, "--auth-token-ttl", "3s")
	clients := []*clientv3.Client{c.root, c.StartProxyTo([]string{c.StartProxy().ClientAddress}).NewClient()}
	ctx := c.logInAsNewUser()
	openStreams := func() (streams []pb.Watch_WatchClient) {
		for _, client := range clients {
			streams = append(streams, testutil.RequireResult(pb.NewWatchClient(client.ActiveConnection()).Watch(ctx))(t))
		}
		return streams
	}
	requireReason := func(streams []pb.Watch_WatchClient, key, expectedReason string) {
		t.Helper()
		for index, stream := range streams {
			if reason := requestWatchOfKey(t, stream, key); reason != expectedReason {
				t.Errorf("the cancel reason of client %d is %q, expected %q", index, reason, expectedReason)
			}
		}
	}
	earlyStreams, revokedStreams := openStreams(), openStreams()
	c.waitForTokenExpiry()
	// A late verification of those streams may have extended the token once.
	c.waitForTokenExpiry()
	requireReason(earlyStreams, "forbidden", rpctypes.ErrGRPCPermissionDenied.Error())
	requireReason(earlyStreams, "own/key", "")
	lateStreams := openStreams()
	// A server verifies the token of an idle stream within 0.5 s.
	time.Sleep(time.Second)
	requireReason(lateStreams, "own/key", rpctypes.ErrGRPCInvalidAuthToken.Error())
	testutil.RequireResult(c.root.UserChangePassword(newContext(t), "reader", "another"))(t)
	requireReason(revokedStreams, "own/key", rpctypes.ErrGRPCInvalidAuthToken.Error())
}

func TestStreamCreatesFirstWatchAfterTokenExpiry(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, "--auth-token-ttl", "3s")
	proxy, ctx := c.StartProxy().NewClient(), c.logInAsNewUser()
	streams := map[string]pb.Watch_WatchClient{}
	for name, client := range map[string]*clientv3.Client{"replica": c.root, "proxy": proxy, "proxy after a refusal": proxy} {
		streams[name] = testutil.RequireResult(pb.NewWatchClient(client.ActiveConnection()).Watch(ctx))(t)
	}
	requestWatchOfKey(t, streams["proxy after a refusal"], "forbidden")
	c.waitForTokenExpiry()
	for name, stream := range streams {
		if reason := requestWatchOfKey(t, stream, "own/key"); reason != "" {
			t.Errorf("%s: the watch was refused: %s", name, reason)
		}
	}
}

func TestPausedLendingProxyKeepsWatchWhenRackReconnects(t *testing.T) {
	requireEventCountAfterPause(t, 1, func(securedCluster) {})
}

func TestPausedLendingProxyLosesWatchWithItsAccess(t *testing.T) {
	t.Parallel()
	t.Run("role", func(t *testing.T) {
		requireEventCountAfterPause(t, 0, func(c securedCluster) {
			testutil.RequireResult(c.root.UserRevokeRole(newContext(t), "host1", "host1"))(t)
		})
	})
	t.Run("user", func(t *testing.T) {
		requireEventCountAfterPause(t, 0, func(c securedCluster) { testutil.RequireResult(c.root.UserDelete(newContext(t), "host1"))(t) })
	})
	t.Run("certificate", func(t *testing.T) {
		requireEventCountAfterPause(t, 0, func(c securedCluster) {
			testutil.RequireResult(c.RunQuorate("revoke", "certificate", c.Certificates.Directory+"/host1-client.crt"))(t)
		})
	})
}

// requireEventCountAfterPause calls changeAccess while a lending proxy is paused and its token has expired. Without an event, the stream must end.
func requireEventCountAfterPause(t *testing.T, expectedCount int, changeAccess func(securedCluster)) {
	t.Parallel()
	c := startSecuredCluster(t, "--auth-token-ttl", "3s")
	rack, address := c.StartProxy(), "unix:"+filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	host := c.newLendingProxy(address, rack.ClientAddress, testutil.RequireResult(c.Certificates.IssueClient("host1"))(t))
	host.Start()
	host.WaitForLog("serving clients")
	stream := openHostWatch(t, dialWithoutRetries(t, address))
	host.Pause()
	c.waitForTokenExpiry()
	c.Replicas[0].Kill()
	c.Replicas[0].Start()
	c.Replicas[0].WaitUntilReady()
	// The rack proxy answers a new watch only after it has resumed the earlier ones.
	requestWatchOfKey(t, testutil.RequireResult(pb.NewWatchClient(rack.NewClient().ActiveConnection()).Watch(c.logInAsNewUser()))(t), "own/key")
	changeAccess(c)
	host.Resume()
	testutil.RequireResult(c.root.Put(newContext(t), "own/watched", ""))(t)
	if response, err := stream.Recv(); len(response.GetEvents()) != expectedCount || (expectedCount == 0 && status.Code(err) == codes.DeadlineExceeded) {
		t.Errorf("the stream received %v and error %v, expected %d events", response, err, expectedCount)
	}
}
