package e2e

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func requireEmptyDirectory(t *testing.T, path string) {
	t.Helper()
	if entries := testutil.RequireResult(os.ReadDir(path))(t); len(entries) > 0 {
		t.Fatalf("%s holds %v, expected nothing", path, entries)
	}
}

func TestRestoreAsksForDelayThatItCannotChoose(t *testing.T) {
	t.Parallel()
	ctx, c := newTestContext(t), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	lease := testutil.RequireResult(client.Grant(ctx, 3600))(t)
	isFree := clientv3.Compare(clientv3.CreateRevision("job"), "=", 0)
	testutil.RequireResult(client.Txn(ctx).If(isFree).Then(clientv3.OpPut("job", "", clientv3.WithLease(lease.ID))).Commit())(t)
	testutil.RequireResult(client.Revoke(ctx, lease.ID))(t)
	backupPath, directory := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath)
	requireFailure(t, "a TTL of 1h0m0s", cluster.RunQuorate, "snapshot", "restore", backupPath, "--data-dir", directory)
	requireFailure(t, "--empty needs --restore-delay", cluster.RunQuorate,
		"snapshot", "restore", "--empty", "--former-cluster-id", "1", "--data-dir", directory)
	requireEmptyDirectory(t, directory)
	requireOutput(t, "for the first 1h0m0s", cluster.RunQuorate,
		"snapshot", "restore", backupPath, "--data-dir", directory, "--restore-delay", "1h")
	requireOutput(t, "at least 1h0m0s after", cluster.RunQuorate, "snapshot", "export", backupPath, backupPath+".db")
}

func TestInspectLeavesOtherDirectoryUnchanged(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireFailure(t, "holds no data", cluster.RunQuorate, "snapshot", "inspect", directory)
	requireEmptyDirectory(t, directory)
}

func TestImportFailsIfSourceChangesWhileItWrites(t *testing.T) {
	t.Parallel()
	source, directory := startEtcd(t).NewClient(), t.TempDir()
	// The server forwards every call to etcd, and changes a key first once the import has written its snapshot.
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if _, err := os.Stat(filepath.Join(directory, "snapshot")); err == nil {
			if _, err := source.Put(stream.Context(), "late", ""); err != nil {
				return err
			}
		}
		return forwardCall(stream, source.ActiveConnection())
	}))
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	requireFailure(t, "keys changed during the import", cluster.RunQuorate,
		"import", "--endpoints", listener.Addr().String(), "--data-dir", directory)
	requireEmptyDirectory(t, directory)
}

// forwardCall passes a call with one request to upstream. An empty message keeps all fields as unknown ones.
func forwardCall(stream grpc.ServerStream, upstream *grpc.ClientConn) error {
	method, _ := grpc.MethodFromServerStream(stream)
	call, err := upstream.NewStream(stream.Context(), &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return err
	}
	message := &emptypb.Empty{}
	err = cmp.Or(stream.RecvMsg(message), call.SendMsg(message))
	for err == nil {
		if err = call.RecvMsg(message); err == nil {
			err = stream.SendMsg(message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func TestKnownIssueRestoreLacksRevocationThatFollowedBackup(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	host, backupPath := testutil.RequireResult(c.Certificates.IssueClient("host"))(t), filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath)
	requireOutput(t, "revoked", c.RunQuorate, "revoke", "certificate", host.Certificate)
	killAll(c)
	c.Restore(backupPath)
	c.StartAll()
	requireOutput(t, "host", c.RunQuorate, "revoke", "list")
}
