package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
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

const (
	rootPassword  = "root-secret-4711"
	alicePassword = "alice-secret-4712"
)

// enableAuth uses etcdctl to create root, and alice with read-write access to the prefix "jobs/".
func enableAuth(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	for _, command := range []string{
		"user add root:" + rootPassword, "user grant-role root root", "user add alice:" + alicePassword, "role add jobs",
		"role grant-permission jobs readwrite jobs/ --prefix", "user grant-role alice jobs", "auth enable",
	} {
		if _, err := c.Replicas[0].RunEtcdctl(strings.Fields(command)...); err != nil {
			t.Fatal(err)
		}
	}
}

func newUserClient(t *testing.T, config clientv3.Config, user, password string) *clientv3.Client {
	t.Helper()
	config.Username, config.Password = user, password
	client, err := clientv3.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func fetchToken(t *testing.T, c *cluster.Cluster, user, password string) string {
	t.Helper()
	response, err := c.Replicas[0].NewClient().Authenticate(t.Context(), user, password)
	if err != nil {
		t.Fatal(err)
	}
	return response.Token
}

// putWithToken bypasses the client's token refresh.
func putWithToken(ctx context.Context, client *clientv3.Client, token, key string) error {
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	_, err := pb.NewKVClient(client.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte(key)})
	return err
}

func requireEtcdError(t *testing.T, description string, actual, expected error) {
	t.Helper()
	if !errors.Is(rpctypes.Error(actual), rpctypes.Error(expected)) {
		t.Fatalf("%s: error is %v, expected %v", description, actual, expected)
	}
}

func TestEtcdctlAuthCommands(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c)
	asRoot, asAlice := "--user root:"+rootPassword+" ", "--user alice:"+alicePassword+" "
	for _, step := range [][2]string{
		{"auth status", "Authentication Status: true"},
		{"get jobs/1", "user name is empty"},
		{"--user alice:wrong get jobs/1", "authentication failed"},
		{asAlice + "put jobs/1 queued", "OK"},
		{asAlice + "put other 1", "permission denied"},
		{asAlice + "user get alice --detail", "[jobs/, jobs0) (prefix jobs/)"},
		{asRoot + "user list", "alice\nroot\n"},
		{asRoot + "role list", "jobs\n"},
		{asRoot + "user add bob --no-password", "User bob created"},
		{asRoot + "user add carol:" + strings.Repeat("x", 73), "password length exceeds 72 bytes"},
		{"--user bob:any get jobs/1", "authentication failed"},
		{asRoot + "user delete bob", "User bob deleted"},
		{asRoot + "role revoke-permission jobs jobs/ --prefix", "revoked"},
		{asAlice + "get jobs/1", "permission denied"},
		{asRoot + "user revoke-role alice jobs", "revoked"},
		{asRoot + "role delete jobs", "Role jobs deleted"},
		{asRoot + "user delete root", "invalid auth management"},
		{asRoot + "auth disable", "Authentication Disabled"},
		{"get jobs/1", "queued"},
	} {
		if output, err := c.Replicas[0].RunEtcdctl(strings.Fields(step[0])...); !strings.Contains(fmt.Sprint(output, err), step[1]) {
			t.Fatalf("etcdctl %s: output is %q, error is %v, expected %q", step[0], output, err, step[1])
		}
	}
}

func TestTokenWorksOnEveryReplicaAndAfterRestart(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	enableAuth(t, c)
	token := fetchToken(t, c, "alice", alicePassword)
	requireOutcome := func(description string, expected error) {
		t.Helper()
		for _, replica := range c.Replicas {
			requireEtcdError(t, description+" on "+replica.Name, putWithToken(t.Context(), replica.NewClient(), token, "jobs/1"), expected)
		}
	}
	requireOutcome("put", nil)
	for _, replica := range c.Replicas {
		replica.Kill()
	}
	c.Replicas[2].WipeDisk()
	c.StartAll()
	requireOutcome("put after a restart", nil)
	if _, err := newUserClient(t, c.BuildClientConfig(), "root", rootPassword).UserChangePassword(t.Context(), "alice", "another"); err != nil {
		t.Fatal(err)
	}
	requireOutcome("put after a password change", rpctypes.ErrGRPCInvalidAuthToken)
	_, err := c.Replicas[0].NewClient().Authenticate(t.Context(), "alice", alicePassword)
	requireEtcdError(t, "authenticate with the previous password", err, rpctypes.ErrGRPCAuthFailed)
	for _, replica := range c.Replicas {
		replica.Stop()
		requireNoSecrets(t, replica, token, rootPassword, alicePassword)
	}
}

func requireNoSecrets(t *testing.T, replica *cluster.Replica, secrets ...string) {
	t.Helper()
	contents := map[string]string{"the log": replica.ReadLog()}
	err := filepath.WalkDir(replica.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range contents {
		for _, secret := range secrets {
			if strings.Contains(content, secret) {
				t.Errorf("%s of %s contains %q", name, replica.Name, secret)
			}
		}
	}
}

// The cluster has no lease and gets no write, so only enabled auth keeps log time advancing.
func TestTokenExpiresAndClientRefreshesIt(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--auth-token-ttl", "2s"}})
	enableAuth(t, c)
	alice := newUserClient(t, c.BuildClientConfig(), "alice", alicePassword)
	events := alice.Watch(t.Context(), "jobs/1", clientv3.WithCreatedNotify())
	<-events
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, fetchToken(t, c, "alice", alicePassword))
	kv := pb.NewKVClient(c.NewClient().ActiveConnection())
	cluster.WaitUntil(t, "the token expires", func() error {
		// Use extends a token, so it must be idle for its TTL.
		time.Sleep(2500 * time.Millisecond)
		if _, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("jobs/1")}); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			return fmt.Errorf("result is %w", err)
		}
		return nil
	})
	_, err := alice.Put(t.Context(), "jobs/1", "queued")
	requireEtcdError(t, "put with a refreshed token", err, nil)
	if response := <-events; len(response.Events) != 1 {
		t.Fatalf("the open watch received %d events and error %v, expected the put", len(response.Events), response.Err())
	}
}

func TestExpiredTokenJoinsNoStreamOfProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--auth-token-ttl", "5s"}})
	enableAuth(t, c)
	connection := c.StartProxy().NewClient().ActiveConnection()
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, fetchToken(t, c, "alice", alicePassword))
	// Each call leaves its stream open, and so keeps the proxy's upstream stream open.
	openWatch := func() error {
		stream, err := pb.NewWatchClient(connection).Watch(ctx)
		requireEtcdError(t, "open watch stream", err, nil)
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("jobs/1")}}})
		response, err := stream.Recv()
		if response.GetCanceled() {
			return errors.New(response.GetCancelReason())
		}
		return err
	}
	openKeepAlive := func() error {
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(ctx)
		requireEtcdError(t, "open keepalive stream", err, nil)
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1})
		_, err = stream.Recv()
		return err
	}
	requireEtcdError(t, "streams with a valid token", errors.Join(openWatch(), openKeepAlive()), nil)
	cluster.WaitUntil(t, "new streams are refused", func() error {
		// Use extends a token, so it must be idle for its TTL.
		time.Sleep(6 * time.Second)
		for _, openStream := range []func() error{openWatch, openKeepAlive} {
			if err := openStream(); err == nil || !strings.Contains(err.Error(), "invalid auth token") {
				return fmt.Errorf("result is %w", err)
			}
		}
		return nil
	})
}

func TestCertificateNamesTheUser(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	enableAuth(t, c)
	for _, commonName := range []string{"alice", "unknown"} {
		_, err := c.Certificates.IssueClient(commonName)
		requireEtcdError(t, "issue certificate", err, nil)
	}
	for _, test := range []struct {
		commonName, tokenUser, key string
		expected                   error
	}{
		{"alice", "", "jobs/1", nil},
		{"alice", "", "other", rpctypes.ErrPermissionDenied},
		{"unknown", "", "jobs/1", rpctypes.ErrPermissionDenied},
		{"root", "", "other", nil},
		{"root", "alice", "other", rpctypes.ErrPermissionDenied},
	} {
		config := c.BuildClientConfig()
		config.TLS = c.BuildTLSConfig(test.commonName)
		_, err := newUserClient(t, config, test.tokenUser, alicePassword).Put(t.Context(), test.key, "1")
		requireEtcdError(t, fmt.Sprintf("%+v", test), err, test.expected)
	}
	// A gateway marks the calls that it relays, and its certificate must not authenticate them.
	for _, accept := range []string{"*/*", ""} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "grpcgateway-accept", accept)
		_, err := c.Replicas[0].NewClient().Put(ctx, "other", "2")
		requireEtcdError(t, "put through a gateway", err, rpctypes.ErrUserEmpty)
	}
}

func TestRevocationEndsOpenStreams(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	enableAuth(t, c)
	root := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[1].Endpoint, c.StartProxy()} {
		_, err := root.UserGrantRole(t.Context(), "alice", "jobs")
		requireEtcdError(t, "grant role", err, nil)
		alice := newUserClient(t, c.BuildClientConfig(endpoint.ClientAddress), "alice", alicePassword)
		// root watches the same range, so a proxy that shared the upstream watch would leak.
		rootEvents := newUserClient(t, c.BuildClientConfig(endpoint.ClientAddress), "root", rootPassword).Watch(t.Context(), "jobs/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		<-rootEvents
		granted, err := alice.Grant(t.Context(), 600)
		requireEtcdError(t, "grant lease", err, nil)
		_, err = alice.Put(t.Context(), "jobs/1", "visible", clientv3.WithLease(granted.ID))
		requireEtcdError(t, "put", err, nil)
		events := alice.Watch(t.Context(), "jobs/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		<-events
		renewals, err := pb.NewLeaseClient(alice.ActiveConnection()).LeaseKeepAlive(t.Context())
		requireEtcdError(t, "open keepalive stream", err, nil)
		renewLease := func() error {
			_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(granted.ID)})
			_, err := renewals.Recv()
			return err
		}
		requireEtcdError(t, "renewal", renewLease(), nil)

		_, err = root.UserRevokeRole(t.Context(), "alice", "jobs")
		requireEtcdError(t, "revoke role", err, nil)
		_, err = root.Put(t.Context(), "jobs/2", "confidential")
		requireEtcdError(t, "put", err, nil)
		if response := <-events; len(response.Events) > 0 || !strings.Contains(fmt.Sprint(response.Err()), "permission denied") {
			t.Fatalf("%s: the watch received %v and error %v, expected permission denied", endpoint.Name, response.Events, response.Err())
		}
		requireEtcdError(t, "renewal after the revocation", renewLease(), rpctypes.ErrGRPCPermissionDenied)
	}
}

func TestJSONGatewayEnforcesPermissions(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c)
	token := fetchToken(t, c, "alice", alicePassword)
	const permittedKey, otherKey = "am9icy8x", "b3RoZXI=" // jobs/1 and other
	for _, test := range []struct{ token, key, expected string }{
		{token, permittedKey, "revision"},
		{"Bearer " + token, permittedKey, "revision"},
		{token, otherKey, "permission denied"},
		{"", permittedKey, "user name is empty"},
		{token[1:], permittedKey, "invalid auth token"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Replicas[0].GetURL("/v3/kv/put"), strings.NewReader(`{"key":"`+test.key+`"}`))
		requireEtcdError(t, "build request", err, nil)
		request.Header.Set("Authorization", test.token)
		response, err := c.NewHTTPClient().Do(request)
		requireEtcdError(t, "send request", err, nil)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || !strings.Contains(string(body), test.expected) {
			t.Errorf("body is %s, error is %v, expected %q", body, err, test.expected)
		}
	}
}

// etcd's Go client logs in before it resumes a watch, and ends the watch if that fails with one of etcd's error texts.
func TestWatchOfPasswordClientSurvivesLostQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	enableAuth(t, c)
	config := c.BuildClientConfig(c.Replicas[0].ClientAddress)
	var failedLoginCount atomic.Int64
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, conn, options...)
			if err != nil && method == pb.Auth_Authenticate_FullMethodName {
				failedLoginCount.Add(1)
			}
			return err
		}))
	client := newUserClient(t, config, "alice", alicePassword)
	responses := client.Watch(t.Context(), "jobs/1", clientv3.WithCreatedNotify())
	<-responses
	c.Replicas[1].Kill()
	c.Replicas[2].Kill()
	testutil.WaitUntil(t, "a login fails", func() bool { return failedLoginCount.Load() > 0 })
	c.StartAll()
	cluster.WaitUntil(t, "a put succeeds", func() error {
		_, err := client.Put(t.Context(), "jobs/1", "")
		return err
	})
	if response := <-responses; len(response.Events) == 0 {
		t.Fatalf("the watch ended with %v, expected an event", response.Err())
	}
}
