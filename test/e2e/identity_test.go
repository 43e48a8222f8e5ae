package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/admin"
	"quorate/internal/service/usage"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

func TestKeepAliveStreamOfCertificateContinuesWhenAuthIsEnabled(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	leases, ctx := pb.NewLeaseClient(c.NewClient().ActiveConnection()), newTestContext(t)
	request := &pb.LeaseKeepAliveRequest{ID: testutil.RequireResult(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600}))(t).ID}
	stream := testutil.RequireResult(leases.LeaseKeepAlive(ctx))(t)
	renewLease := func() {
		testutil.RequireNoError(t, stream.Send(request))
		testutil.RequireResult(stream.Recv())(t)
	}
	renewLease()
	enableAuth(t, c)
	renewLease()
}

func TestDiskUsageReportsNothingAfterItsUserIsDeleted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	enableAuth(t, c)
	root, ctx := c.NewClient(), newTestContext(t)
	testutil.RequireResult(root.UserAdd(ctx, "auditor", "secret"))(t)
	testutil.RequireResult(root.UserGrantRole(ctx, "auditor", "root"))(t)
	conn, outcome := newUserClient(t, c.BuildClientConfig(), "auditor", "secret").ActiveConnection(), make(chan error)
	go func() {
		_, err := admin.MeasureStorageMethod.SendRequest(ctx, conn, admin.UsageRequest{Grouping: usage.Grouping{Separator: '/', Depth: 1}, Duration: 6 * time.Second})
		outcome <- err
	}()
	// The call's start cannot be observed. If it is later than this, it is refused all the same.
	time.Sleep(500 * time.Millisecond)
	testutil.RequireResult(root.UserDelete(ctx, "auditor"))(t)
	requireError(t, <-outcome, "auth")
}

func TestRevokingTokensKeepsAuthEnabled(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	requireFailure(t, "authentication is not enabled", c.RunQuorate, "revoke", "tokens")
	enableAuth(t, c)
	token, client := fetchToken(t, c, "root", rootPassword), newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	testutil.RequireNoError(t, putWithToken(newTestContext(t), c.NewClient(), token, "key"))
	requireOutput(t, "", c.RunQuorate, "revoke", "tokens")
	requireError(t, putWithToken(newTestContext(t), c.NewClient(), token, "key"), "invalid auth token")
	putValue(t, client, "key", "after a new login")
	c.Replicas[0].WaitForLog("action=auth.rotateSigningKey user=root")
}

func TestReplicaServesAndExitsWhateverItsLogReaderDoes(t *testing.T) {
	t.Parallel()
	for _, isReaderClosed := range []bool{false, true} {
		replica := cluster.New(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
		reader, writer, err := os.Pipe()
		testutil.RequireNoError(t, err)
		defer reader.Close()
		command := cluster.BuildCommand(newTestContext(t), nil, replica.Arguments...)
		command.Stderr = writer
		testutil.RequireNoError(t, command.Start())
		if writer.Close(); isReaderClosed {
			reader.Close()
		}
		cluster.WaitUntil(t, "the replica is ready", replica.CheckReady)
		// The audit lines exceed the pipe's 64 KiB.
		client := replica.NewClient()
		for index := range 250 {
			testutil.RequireResult(client.RoleAdd(newTestContext(t), fmt.Sprintf("%0250d", index)))(t)
		}
		testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
		testutil.RequireNoError(t, command.Wait())
	}
}

func TestHandshakesContinueWhileTLSFileIsUnreadable(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	// Opening a FIFO without a writer blocks, like a file on a network mount that has stopped.
	path := certs.GetServerFiles(c.Certificates.Directory, "n1").Certificate
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, unix.Mkfifo(path, 0o600))
	putValue(t, c.NewClient(), "key", "value")
	c.Replicas[0].FetchPage("/metrics")
}

// openAsOtherUser makes the user nobody the owner of the socket that open creates.
func openAsOtherUser[Socket io.Closer](t *testing.T, open func(network, address string) (Socket, error), address string) Socket {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	testutil.RequireNoError(t, unix.Setfsuid(65534))
	socket, err := open("tcp", address)
	testutil.RequireNoError(t, unix.Setfsuid(0))
	return testutil.RequireResult(socket, err)(t)
}

func TestPlaintextPeerPortExcludesOtherLocalUsers(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can create a socket of another user")
	}
	c := cluster.Start(t, cluster.Options{})
	cluster.WaitUntil(t, "the refusal is logged despite the rate limit", func() error {
		retry := openAsOtherUser(t, net.Dial, c.Replicas[0].PeerAddress)
		defer retry.Close()
		if _, err := retry.Read(make([]byte, 1)); !strings.Contains(c.Replicas[0].ReadLog(), "belongs to user ID 65534") {
			return fmt.Errorf("the read returned %w", err)
		}
		return nil
	})

	stopped := c.Replicas[2]
	stopped.Stop()
	listener := openAsOtherUser(t, net.Listen, stopped.PeerAddress)
	defer listener.Close()
	for range 4 {
		accepted := testutil.RequireResult(listener.Accept())(t)
		if byteCount, _ := accepted.Read(make([]byte, 1)); byteCount > 0 {
			t.Error("a replica sent its handshake to the listener of another user")
		}
		accepted.Close()
	}
}

// Until it has replayed its log, a restarted replica may not know that auth is enabled.
func TestCertificateIdentifiesWriteBeforeReplayEnds(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	enableAuth(t, c)
	testutil.RequireResult(c.Certificates.IssueClient("alice"))(t)
	config := c.BuildClientConfig(c.Replicas[0].ClientAddress)
	config.TLS, config.MaxUnaryRetries = c.BuildTLSConfig("alice"), 1
	for _, replica := range c.Replicas {
		replica.Kill()
	}
	c.Replicas[0].Start()
	client := newUserClient(t, config, "", "")
	putKey := func() error {
		_, err := pb.NewKVClient(client.ActiveConnection()).Put(t.Context(), &pb.PutRequest{Key: []byte("jobs/1")}, grpc.WaitForReady(true))
		return err
	}
	err := putKey()
	c.Replicas[1].Start()
	c.Replicas[2].Start()
	for deadline := time.Now().Add(cluster.Timeout); status.Code(err) == codes.Unavailable && time.Now().Before(deadline); {
		err = putKey()
	}
	requireEtcdError(t, "the first admitted put", err, nil)
}
