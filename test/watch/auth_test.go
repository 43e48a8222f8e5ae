package watch

import (
	"errors"
	"fmt"
	"strings"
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

func logInAsRoot(t testing.TB, c *cluster.Cluster, endpoint *cluster.Endpoint) *clientv3.Client {
	return logInAsUser(t, c, endpoint, "root")
}

func logInAsUser(t testing.TB, c *cluster.Cluster, endpoint *cluster.Endpoint, userName string) *clientv3.Client {
	config := c.BuildClientConfig(endpoint.ClientAddress)
	config.Username, config.Password = userName, "password"
	client := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	return client
}

func TestWatchSurvivesAuthEnableTokenExpiryAndRackRestart(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--auth-token-ttl", "2s"}})
	rack := c.StartProxy()
	host := c.StartProxyTo([]string{rack.ClientAddress})
	admin, ctx := c.NewClient(), newContext(t)
	testutil.RequireResult(admin.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(admin.UserGrantRole(ctx, "root", "root"))(t)
	client := logInAsRoot(t, c, host)
	open, anonymous := startFollower(t, client, 2), openRawWatch(t, c, host, &pb.WatchCreateRequest{Key: []byte(loadPrefix)})
	waitForMetric(t, c, &c.Replicas[0].Endpoint, "quorate_watchers", 2)

	testutil.RequireResult(admin.AuthEnable(ctx))(t)
	writer := logInAsRoot(t, c, &c.Replicas[0].Endpoint)
	open.waitForRevision(t, putKey(t, writer, loadPrefix, ""))
	if response, err := anonymous.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("an anonymous stream received %v and error %v, expected Unavailable", response, err)
	}

	laterToken := testutil.RequireResult(admin.Authenticate(ctx, "root", "password"))(t).Token
	// Writes advance log time. Polling with the token would extend it.
	for startTime := time.Now(); time.Since(startTime) < 5*time.Second; time.Sleep(20 * time.Millisecond) {
		putKey(t, writer, loadPrefix, "")
	}
	_, err := pb.NewKVClient(admin.ActiveConnection()).Range(metadata.AppendToOutgoingContext(ctx, "token", laterToken), &pb.RangeRequest{Key: []byte("a")})
	if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Fatalf("a token that is newer than the stream's gave %v, expected its expiry", err)
	}
	later := startFollower(t, client, 2)
	for range 2 {
		revision := putKey(t, writer, loadPrefix, "")
		open.waitForRevision(t, revision)
		later.waitForRevision(t, revision)
		rack.Kill()
		rack.Start()
		host.WaitUntilReady()
	}
}

func TestResumingClientReceivesPermissionDeniedOnlyForForbiddenWatch(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	admin, ctx := c.NewClient(), newContext(t)
	testutil.RequireResult(admin.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(admin.UserGrantRole(ctx, "root", "root"))(t)
	addReader(t, admin, "a", "b")
	testutil.RequireResult(admin.AuthEnable(ctx))(t)
	admin = logInAsRoot(t, c, &c.Replicas[0].Endpoint)
	client := logInAsUser(t, c, c.StartProxy(), "reader")
	var channels []clientv3.WatchChan
	for index := range 200 {
		channels = append(channels, client.Watch(ctx, fmt.Sprint("a", index), clientv3.WithRev(1)))
	}
	testutil.RequireResult(admin.RoleRevokePermission(ctx, "reader", "b", "c"))(t)
	for _, key := range []string{"b", "c"} {
		if response := <-client.Watch(ctx, key, clientv3.WithRev(1)); !strings.Contains(fmt.Sprint(response.Err()), "permission denied") {
			t.Fatalf("the watch of %q received %+v, expected permission denied", key, response)
		}
	}
	putManyKeys(t, admin, "a", len(channels), len(channels))
	for index, channel := range channels {
		if response := <-channel; len(response.Events) != 1 {
			t.Fatalf("watch %d received %+v, expected one event", index, response)
		}
	}
}

// addReader adds the user and the role "reader", with read permission for prefixes.
func addReader(t testing.TB, admin *clientv3.Client, prefixes ...string) {
	testutil.RequireResult(admin.UserAdd(t.Context(), "reader", "password"))(t)
	testutil.RequireResult(admin.RoleAdd(t.Context(), "reader"))(t)
	testutil.RequireResult(admin.UserGrantRole(t.Context(), "reader", "reader"))(t)
	for _, prefix := range prefixes {
		testutil.RequireResult(admin.RoleGrantPermission(t.Context(), "reader", prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermRead)))(t)
	}
}
