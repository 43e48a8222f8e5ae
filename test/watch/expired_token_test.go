package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// startWithShortTokenTTL enables auth. The user "reader" may read the prefix "a".
func startWithShortTokenTTL(t *testing.T) (c *cluster.Cluster, root *clientv3.Client) {
	c = cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--auth-token-ttl", "4s"}})
	admin, ctx := c.NewClient(), newContext(t)
	testutil.RequireResult(admin.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(admin.UserGrantRole(ctx, "root", "root"))(t)
	addReader(t, admin, "a")
	testutil.RequireResult(admin.AuthEnable(ctx))(t)
	return c, logInAsRoot(t, c, &c.Replicas[0].Endpoint)
}

// waitForTokenExpiry uses a lease, which expires on the same clock. Polling with the token would extend it.
func waitForTokenExpiry(t *testing.T, root *clientv3.Client) {
	ctx := newContext(t)
	testutil.RequireResult(root.Put(ctx, "timer", "", clientv3.WithLease(testutil.RequireResult(root.Grant(ctx, 6))(t).ID)))(t)
	cluster.WaitForKeyCount(t, root, "timer", 0)
}

// A proxy subscribes again whenever it changes its upstream. Unlike rebalancing, a restart of that upstream causes this at a known time.
func TestResubscriptionOutlivesTokenExpiryButNotRevocation(t *testing.T) {
	t.Parallel()
	for name, revokeAccess := range map[string]func(*testing.T, *cluster.Cluster, *clientv3.Client){
		"permission": func(t *testing.T, _ *cluster.Cluster, root *clientv3.Client) {
			testutil.RequireResult(root.UserRevokeRole(t.Context(), "reader", "reader"))(t)
		},
		"password": func(t *testing.T, _ *cluster.Cluster, root *clientv3.Client) {
			testutil.RequireResult(root.UserChangePassword(t.Context(), "reader", "changed"))(t)
		},
		"signing key": func(t *testing.T, c *cluster.Cluster, _ *clientv3.Client) {
			testutil.RequireResult(c.RunQuorate("revoke", "tokens", "--user", "root:password"))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, root := startWithShortTokenTTL(t)
			rack := c.StartProxy()
			host := c.StartProxyTo([]string{rack.ClientAddress}).NewClient()
			token := testutil.RequireResult(host.Authenticate(newContext(t), "reader", "password"))(t).Token
			stream := testutil.RequireResult(pb.NewWatchClient(host.ActiveConnection()).Watch(metadata.AppendToOutgoingContext(newContext(t), "token", token)))(t)
			createWatch := func(key string) {
				testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
				if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
					t.Fatalf("the watch of %q was refused: %s", key, response.CancelReason)
				}
			}
			createWatch("a")
			waitForTokenExpiry(t, root)
			rack.Kill()
			putKey(t, root, "a", "permitted")
			rack.Start()
			if response, err := stream.Recv(); len(response.GetEvents()) != 1 {
				t.Fatalf("after the expiry, the stream received %v and error %v, expected one event", response, err)
			}
			createWatch("another")

			rack.Kill()
			revokeAccess(t, c, root)
			putKey(t, root, "a", "forbidden")
			rack.Start()
			if response, err := stream.Recv(); status.Code(err) != codes.Unavailable {
				t.Fatalf("after the revocation, the stream received %v and error %v, expected Unavailable", response, err)
			}
		})
	}
}

func TestFeedAcceptsExpiredTokenOnlyWithItsProof(t *testing.T) {
	t.Parallel()
	c, root := startWithShortTokenTTL(t)
	replica, proxy := c.NewClient(), c.StartProxy().NewClient()
	fetchToken := func() string {
		return testutil.RequireResult(replica.Authenticate(newContext(t), "reader", "password"))(t).Token
	}
	token := fetchToken()
	ownProof := cluster.SubscribeOnNewFeed(t, proxy, token, wire.TokenProof{}).TokenProof
	waitForTokenExpiry(t, root)
	otherProof := cluster.SubscribeOnNewFeed(t, proxy, fetchToken(), wire.TokenProof{}).TokenProof
	for _, client := range []*clientv3.Client{replica, proxy} {
		if reply := cluster.SubscribeOnNewFeed(t, client, token, ownProof); reply.Refusal != "" {
			t.Errorf("the token was refused with its own proof: %s", reply.Refusal)
		}
		for _, proof := range []wire.TokenProof{{}, otherProof} {
			if reply := cluster.SubscribeOnNewFeed(t, client, token, proof); reply.Refusal != rpctypes.ErrGRPCInvalidAuthToken.Error() || reply.TokenProof != (wire.TokenProof{}) {
				t.Errorf("the reply to proof %x is %+v, expected an invalid token and no proof", proof, reply)
			}
		}
	}
}
