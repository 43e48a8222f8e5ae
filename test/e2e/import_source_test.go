package e2e

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A member of etcd that is cut off answers no linearizable read, but sends its outdated snapshot.
func TestImportTakesNoSnapshotFromMemberThatIsCutOff(t *testing.T) {
	t.Parallel()
	etcd, listener := startEtcd(t), testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if method, _ := grpc.MethodFromServerStream(stream); method == pb.Maintenance_Snapshot_FullMethodName {
			t.Error("import requested the snapshot of the member that is cut off")
		}
		return status.Error(codes.Unavailable, "no leader")
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	for _, endpoints := range [][]string{{listener.Addr().String(), etcd.ClientAddress}, {etcd.ClientAddress, listener.Addr().String()}} {
		requireOutput(t, "wrote 0 keys", cluster.RunQuorate, "import", "--endpoints", strings.Join(endpoints, ","), "--data-dir", filepath.Join(t.TempDir(), "data"))
	}
}

func TestUndoRestoresOtherKeysBesideImportedValueAboveRequestLimit(t *testing.T) {
	t.Parallel()
	const valueBytes = 5 << 20
	etcd := startEtcdAs(t, cluster.New(t, cluster.Options{ReplicaCount: 1}).Replicas[0], fmt.Sprint("--max-request-bytes=", 2*valueBytes))
	put := &pb.PutRequest{Key: []byte("config/large"), Value: make([]byte, valueBytes)}
	testutil.RequireResult(pb.NewKVClient(etcd.NewClient().ActiveConnection()).Put(t.Context(), put))(t)
	putValue(t, etcd.NewClient(), "config/small", "value")
	c := startFromState(t, "import", "--endpoints", etcd.ClientAddress)
	client := c.NewClient()
	revision := testutil.RequireResult(client.Delete(t.Context(), "config/", clientv3.WithPrefix()))(t).Header.Revision
	undo := cluster.BuildCommand(t.Context(), nil, "undo", "config/", fmt.Sprint(revision), "--yes", "--force", "--timeout", "1m", "--endpoints", c.Replicas[0].ClientAddress)
	undo.Env = append(undo.Env, "TMPDIR="+t.TempDir())
	if output, err := undo.CombinedOutput(); err == nil || !strings.Contains(string(output), "1 exceed the size limit of a write, such as config/large") {
		t.Errorf("undo returned %v and printed %q, expected an error that names config/large", err, output)
	}
	requireValue(t, client, "config/small", "value")
}
