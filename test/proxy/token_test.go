package proxy

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// startClusterWithAuth returns a cluster whose user "host" has the password "first" and the root role, and a client of the user "root".
func startClusterWithAuth(t *testing.T, flags ...string) (*cluster.Cluster, *clientv3.Client) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true, Flags: flags})
	root, ctx := c.NewClient(), newContext(t)
	for _, user := range []string{"root", "host"} {
		testutil.RequireResult(root.UserAdd(ctx, user, "first"))(t)
		testutil.RequireResult(root.UserGrantRole(ctx, user, "root"))(t)
	}
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	return c, root
}

// startSocketProxy starts a proxy with the certificate of the user "host", and returns the path of its socket.
func startSocketProxy(t *testing.T, c *cluster.Cluster, flags ...string) string {
	files, path := testutil.RequireResult(c.Certificates.IssueClient("host"))(t), filepath.Join(t.TempDir(), "s")
	process := cluster.NewProcess(t, "host", append([]string{
		"proxy", "--listen", "unix:" + path, "--endpoints", c.Replicas[0].ClientAddress, "--cacert", files.TrustedCA, "--cert", files.Certificate, "--key", files.Key,
	}, flags...)...)
	process.Start()
	process.WaitForLog("serving clients")
	return path
}

func TestJSONCallsUseCertificateAndLentIdentity(t *testing.T) {
	t.Parallel()
	c, root := startClusterWithAuth(t)
	testutil.RequireResult(pb.NewLeaseClient(root.ActiveConnection()).LeaseGrant(newContext(t), &pb.LeaseGrantRequest{ID: 1, TTL: 600}))(t)
	path := startSocketProxy(t, c, "--lend-identity")
	socketClient := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}}}
	for baseURL, client := range map[string]*http.Client{c.Replicas[0].GetURL("/v3/"): c.NewHTTPClient(), "http://localhost/v3/": socketClient} {
		for route, body := range map[string]string{
			"lease/grant":       `{"TTL":60}`,
			"lease/keepalive":   `{"ID":1}`,
			"watch":             `{"create_request":{"key":"YQ=="}}`,
			"lock/lock":         `{"name":"YQ==","lease":1}`,
			"election/campaign": `{"name":"Yg==","lease":1}`,
		} {
			request := testutil.RequireResult(http.NewRequestWithContext(newContext(t), http.MethodPost, baseURL+route, strings.NewReader(body)))(t)
			request.Header.Set("Accept", "*/*")
			response, err := client.Do(request)
			testutil.RequireNoError(t, err)
			text := make([]byte, 1024)
			byteCount, _ := response.Body.Read(text)
			if response.Body.Close(); response.StatusCode != http.StatusOK || strings.Contains(string(text), "etcdserver") {
				t.Errorf("%s returned %s: %s", request.URL, response.Status, text[:byteCount])
			}
		}
	}
}

func TestLentWatchSurvivesLateReplicaAndPasswordChange(t *testing.T) {
	t.Parallel()
	c, root := startClusterWithAuth(t)
	c.Replicas[0].Kill()
	conn, ctx := dialWithoutRetries(t, "unix:"+startSocketProxy(t, c, "--lend-identity")), newContext(t)
	watcher := clientv3.NewWatchFromWatchClient(pb.NewWatchClient(conn), clientv3.NewCtxClient(ctx))
	defer watcher.Close()
	c.Replicas[0].Start()
	events := watcher.Watch(ctx, "key", clientv3.WithRev(1))
	for _, password := range []string{"second", "third", "fourth"} {
		testutil.RequireResult(root.Put(ctx, "key", ""))(t)
		if response := <-events; len(response.Events) != 1 {
			t.Fatalf("before the %s password the watch received %+v, expected one event", password, response)
		}
		testutil.RequireResult(root.UserChangePassword(ctx, "host", password))(t)
	}
}

func TestKeepAliveStreamOutlivesTokenButNotPassword(t *testing.T) {
	t.Parallel()
	c, root := startClusterWithAuth(t, "--auth-token-ttl", "3s")
	conn, ctx := dialWithoutRetries(t, "unix:"+startSocketProxy(t, c)), newContext(t)
	request := &pb.LeaseKeepAliveRequest{ID: int64(testutil.RequireResult(root.Grant(ctx, 600))(t).ID)}
	token := testutil.RequireResult(pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "host", Password: "first"}, grpc.WaitForReady(true)))(t).Token
	tokenCtx, leases := metadata.AppendToOutgoingContext(ctx, "token", token), pb.NewLeaseClient(conn)
	renewLease := func(stream pb.Lease_LeaseKeepAliveClient) error {
		_ = stream.Send(request) // Recv returns the status.
		_, err := stream.Recv()
		return err
	}
	var renewalToken wrapperspb.StringValue
	testutil.RequireNoError(t, conn.Invoke(tokenCtx, wire.IssueRenewalTokenMethod, &emptypb.Empty{}, &renewalToken))
	stream := testutil.RequireResult(leases.LeaseKeepAlive(tokenCtx))(t)
	testutil.RequireNoError(t, renewLease(stream))
	// Tokens and leases expire on the same clock.
	testutil.RequireResult(root.Put(ctx, "timer", "", clientv3.WithLease(testutil.RequireResult(root.Grant(ctx, 6))(t).ID)))(t)
	cluster.WaitForKeyCount(t, root, "timer", 0)
	testutil.RequireNoError(t, renewLease(stream))

	errorsByCall := map[string]error{"a new stream with the expired token": renewLease(testutil.RequireResult(leases.LeaseKeepAlive(tokenCtx))(t))}
	for _, misused := range []string{renewalToken.Value, strings.TrimPrefix(renewalToken.Value, "renewal:")} {
		_, errorsByCall["a put with "+misused] = pb.NewKVClient(conn).Put(metadata.AppendToOutgoingContext(ctx, "token", misused), &pb.PutRequest{Key: []byte("key")})
	}
	testutil.RequireResult(root.UserChangePassword(ctx, "host", "second"))(t)
	errorsByCall["a renewal after the password change"] = renewLease(stream)
	for call, err := range errorsByCall {
		if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("%s returned %v, expected an invalid token", call, err)
		}
	}
}

func TestWaiterWhoseTokenIsRevokedLeavesNoKey(t *testing.T) {
	t.Parallel()
	c, root := startClusterWithAuth(t)
	conn, ctx := dialWithoutRetries(t, "unix:"+startSocketProxy(t, c)), newContext(t)
	token := testutil.RequireResult(pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "host", Password: "first"}, grpc.WaitForReady(true)))(t).Token
	results := make(chan error, 2)
	for index := range int64(2) {
		request := &v3lockpb.LockRequest{Name: []byte("job"), Lease: int64(testutil.RequireResult(root.Grant(ctx, 600))(t).ID)}
		go func() {
			_, err := v3lockpb.NewLockClient(conn).Lock(metadata.AppendToOutgoingContext(ctx, "token", token), request)
			results <- err
		}()
		if cluster.WaitForKeyCount(t, root, "job/", index+1); index == 0 {
			testutil.RequireNoError(t, <-results)
		}
	}
	testutil.RequireResult(c.RunQuorate("revoke", "tokens"))(t)
	if err := <-results; err == nil || ctx.Err() != nil {
		t.Fatalf("the waiting call returned %v, expected a refusal before the deadline", err)
	}
	cluster.WaitForKeyCount(t, root, "job/", 1)
}
