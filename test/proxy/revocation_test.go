package proxy

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/launcher"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

var hostPut = &pb.PutRequest{Key: []byte("own/key")}

// securedCluster has TLS and auth. The user host1 may use the prefix own/.
type securedCluster struct {
	*cluster.Cluster
	t    *testing.T
	root *clientv3.Client
}

func startSecuredCluster(t *testing.T, flags ...string) securedCluster {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true, Flags: flags})
	root, ctx := c.NewClient(), newContext(t)
	secured := securedCluster{c, t, root}
	for _, user := range []string{"root", "host1"} {
		testutil.RequireResult(root.RoleAdd(ctx, user))(t)
		secured.addUser(user)
	}
	testutil.RequireResult(root.RoleGrantPermission(ctx, "host1", "own/", "own0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	return secured
}

func (c securedCluster) addUser(name string) {
	testutil.RequireResult(c.root.UserAddWithOptions(newContext(c.t), name, "", &clientv3.UserAddOptions{NoPassword: true}))(c.t)
	testutil.RequireResult(c.root.UserGrantRole(newContext(c.t), name, name))(c.t)
}

// dialAsHost uses the current certificate of host1 for all connections.
func (c securedCluster) dialAsHost(address string) *grpc.ClientConn {
	conn := testutil.RequireResult(grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(c.BuildTLSConfig("host1")))))(c.t)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

func (c securedCluster) newLendingProxy(address, upstream string, files certs.Files, flags ...string) *cluster.Process {
	arguments := append([]string{"proxy", "--lend-identity", "--listen", address}, launcher.BuildClientFlags([]string{upstream}, files)...)
	return cluster.NewProcess(c.t, "host", append(arguments, flags...)...)
}

func (c securedCluster) startLendingProxy(upstream string, files certs.Files, flags ...string) *grpc.ClientConn {
	address := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(c.t), "socket")
	process := c.newLendingProxy(address, upstream, files, flags...)
	process.Start()
	process.WaitForLog("serving clients")
	return dialWithoutRetries(c.t, address)
}

// buildTokenPut exchanges the certificate of conn for a token, and returns a put with that token on another connection.
func (c securedCluster) buildTokenPut(conn *grpc.ClientConn) func() error {
	var token wrapperspb.StringValue
	testutil.RequireNoError(c.t, conn.Invoke(newContext(c.t), batchrpc.IssueTokenMethod, &emptypb.Empty{}, &token))
	return func() error {
		_, err := pb.NewKVClient(c.root.ActiveConnection()).Put(metadata.AppendToOutgoingContext(newContext(c.t), "token", token.Value), hostPut)
		return err
	}
}

func buildPut(t *testing.T, conn *grpc.ClientConn) func() error {
	return func() error {
		_, err := pb.NewKVClient(conn).Put(newContext(t), hostPut)
		return err
	}
}

func waitForError(t *testing.T, expectedText string, call func() error) {
	t.Helper()
	cluster.WaitUntil(t, "a call fails with "+expectedText, func() error {
		if err := call(); !strings.Contains(fmt.Sprint(err), expectedText) {
			return fmt.Errorf("the result is %w", err)
		}
		return nil
	})
}

func openHostWatch(t *testing.T, conn *grpc.ClientConn) pb.Watch_WatchClient {
	t.Helper()
	stream := testutil.RequireResult(pb.NewWatchClient(conn).Watch(newContext(t)))(t)
	testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("own/watched")}}}))
	if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
		t.Fatalf("the watch was refused: %v", response)
	}
	return stream
}

func TestRevokedCertificateLosesConnectionsAndTokens(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	replica, rack := c.Replicas[0], c.StartProxy()
	files := testutil.RequireResult(c.Certificates.IssueClient("host1"))(t)
	conns := []*grpc.ClientConn{c.dialAsHost(replica.ClientAddress), c.dialAsHost(rack.ClientAddress)}
	stolenFiles := certs.GetClientFiles(t.TempDir(), "host1")
	testutil.RequireNoError(t, os.CopyFS(filepath.Dir(stolenFiles.Key), os.DirFS(c.Certificates.Directory)))
	stolenHost, enrolledHost := c.startLendingProxy(rack.ClientAddress, stolenFiles), c.startLendingProxy(rack.ClientAddress, files)
	watches, putWithToken := []pb.Watch_WatchClient{openHostWatch(t, conns[0]), openHostWatch(t, stolenHost)}, c.buildTokenPut(conns[0])
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: c.BuildTLSConfig("host1")}, Timeout: cluster.Timeout}
	jsonWatch, err := httpClient.Post(replica.GetURL("/v3/watch"), "application/json", strings.NewReader(`{"create_request":{"key":"b3duL2E="}}`))
	testutil.RequireNoError(t, errors.Join(err, putWithToken()))
	defer jsonWatch.Body.Close()

	testutil.RequireResult(cluster.RunQuorate("tls", "--output-dir", c.Certificates.Directory, "--client", "host1"))(t)
	replaced := testutil.RequireResult(filepath.Glob(filepath.Join(c.Certificates.Directory, "replaced", "host1-*.crt")))(t)
	testutil.RequireResult(c.RunQuorate(append([]string{"revoke", "certificate"}, replaced...)...))(t)

	if err := putWithToken(); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("a put with the revoked certificate's token returned %v", err)
	}
	testutil.RequireResult(c.root.Put(newContext(t), "own/watched", "secret"))(t)
	for _, watch := range watches {
		if response, err := watch.Recv(); err == nil {
			t.Errorf("a watch of the revoked certificate received %v", response)
		}
	}
	if _, err := io.ReadAll(jsonWatch.Body); os.IsTimeout(err) {
		t.Error("the JSON watch of the revoked certificate stayed open")
	}
	for _, conn := range append(conns, stolenHost) {
		waitForError(t, `the certificate of "host1" was revoked`, buildPut(t, conn))
	}
	testutil.RequireNoError(t, buildPut(t, enrolledHost)())

	replica.Stop()
	c.StartAll()
	waitForError(t, "was revoked", buildPut(t, conns[0]))
	if output := testutil.RequireResult(c.RunQuorate("revoke", "list"))(t); !strings.HasSuffix(output, " host1\n") {
		t.Errorf("the list is %q, expected host1", output)
	}
	for argument, expectedText := range map[string]string{
		files.TrustedCA: "it is a CA", files.Key: "no PEM certificate", "host1": "no such file",
		certs.GetClientFiles(c.Certificates.Directory, "root").Certificate: "cannot revoke itself",
		certs.GetServerFiles(c.Certificates.Directory, "n1").Certificate:   "only for servers",
	} {
		if _, err := c.RunQuorate("revoke", "certificate", argument); !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("revoking %s returned %v, expected %q", argument, err, expectedText)
		}
	}
}

func TestConnectionAndTokenEndWithTheirCertificate(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	generator := certs.Generator{Directory: c.Certificates.Directory, Now: time.Now(), Validity: 8 * time.Second}
	testutil.RequireResult(generator.IssueClient("host1"))(t)
	conn := c.dialAsHost(c.Replicas[0].ClientAddress)
	putWithToken, watch := c.buildTokenPut(conn), openHostWatch(t, conn)
	testutil.RequireNoError(t, putWithToken())
	waitForError(t, "invalid auth token", putWithToken)
	if err := conn.Invoke(newContext(t), batchrpc.IssueTokenMethod, &emptypb.Empty{}, &emptypb.Empty{}); err == nil {
		t.Error("an expired certificate obtained a token")
	}
	if _, err := watch.Recv(); !strings.Contains(fmt.Sprint(err), "Unavailable") {
		t.Errorf("the watch returned %v, expected the end of its connection", err)
	}
}

func TestLendingProxyWithoutUserRefusesCallsAndIsNotReady(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, "--auth-token-ttl", "3s")
	files, healthAddress := testutil.RequireResult(c.Certificates.IssueClient("host1"))(t), cluster.ReserveSubnet(t)+".1:12381"
	conn := c.startLendingProxy(c.Replicas[0].ClientAddress, files, "--listen-health", healthAddress)
	put, checkReady := buildPut(t, conn), func() error { return launcher.CheckReady(newContext(t), healthAddress, nil) }
	testutil.RequireNoError(t, put())

	testutil.RequireResult(c.root.UserDelete(newContext(t), "host1"))(t)
	if err := put(); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) || checkReady() == nil {
		t.Errorf("a put returned %v and /readyz %v, expected permission denied and 503", err, checkReady())
	}
	c.addUser("host1")
	testutil.RequireNoError(t, errors.Join(put(), checkReady()))

	watch, unknown := openHostWatch(t, conn), testutil.RequireResult(c.Certificates.IssueClient("unknown"))(t)
	testutil.RequireNoError(t, errors.Join(os.Rename(unknown.Key, files.Key), os.Rename(unknown.Certificate, files.Certificate)))
	waitForError(t, "permission denied", put)
	if _, err := watch.Recv(); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("the watch of the former identity returned %v, expected permission denied", err)
	}

	for _, address := range []string{"unix:@quorate-test", "unix://@quorate-test", "unix:"} {
		process := c.newLendingProxy(address, c.Replicas[0].ClientAddress, files, "--socket-mode", "600")
		process.Start()
		process.WaitForLog("which is no file")
	}
}
