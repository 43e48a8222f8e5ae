package archive

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/service/archive"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/internal/wire/lockcallpb"
	"quorate/test/cluster"
)

func TestReaderOfArchiveCannotReleaseLockOfCall(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, ctx, location := c.NewClient(), testutil.NewContext(t), t.TempDir()
	startArchiver(t, c, location)
	lease := testutil.RequireResult(client.Grant(ctx, 600))(t)
	request := &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease.ID)}
	held := testutil.RequireResult(v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, request))(t)
	waitUntilArchived(t, c, location)

	source := testutil.RequireResult(openArchive(ctx, location))(t)
	follower := testutil.RequireResult(source.LoadState(ctx, archive.RestorePoint{}))(t)
	processIDs := follower.Machine.ListLockProcesses(lease.MemberId)
	if len(processIDs) != 1 {
		t.Fatalf("the archive has %d processes, expected 1", len(processIDs))
	}
	leave := &lockcallpb.LeaveRequest{ProcessId: processIDs[0][:], ProcessSecret: processIDs[0][:], CallNumbers: []uint64{1, 2, 3}}
	testutil.RequireResult(lockcallpb.NewLockCallsClient(client.ActiveConnection()).Leave(ctx, leave))(t)
	if response := testutil.RequireResult(client.Get(ctx, string(held.Key)))(t); response.Count != 1 {
		t.Errorf("Leave with the archived process ID deleted the holder's key %q", held.Key)
	}
	join := &lockcallpb.JoinRequest{Name: []byte("other"), Lease: int64(lease.ID), ProcessId: processIDs[0][:]}
	if response, err := lockcallpb.NewLockCallsClient(client.ActiveConnection()).Join(ctx, join); err == nil {
		t.Errorf("Join with the archived process ID returned %v, expected a refusal", response)
	}
}

func TestReaderOfArchiveCannotWriteInSessionOfProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, proxied, ctx, location := c.NewClient(), c.StartProxy().NewClient(), testutil.NewContext(t), t.TempDir()
	startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	testutil.RequireResult(proxied.Put(ctx, "first", ""))(t)
	waitUntilArchived(t, c, location)

	source := testutil.RequireResult(openArchive(ctx, location))(t)
	follower := testutil.RequireResult(source.LoadState(ctx, archive.RestorePoint{}))(t)
	table := wire.Scanner{Remaining: follower.Machine.GetSessions().Encode()}
	table.ReadVarint()
	number := wire.WriteNumber{SessionID: table.ReadVarint(), Secret: table.ReadFixed64(), Sequence: table.ReadVarint()}
	if table.IsMalformed || number.Sequence != 1 {
		t.Fatalf("the next number in the archive is %+v, expected sequence 1", number)
	}
	// A lease needs no permission.
	grant := testutil.RequireResult(proto.Marshal(&pb.LeaseGrantRequest{TTL: 600}))(t)
	const callerBytes = 7
	header := wire.AppendWriteNumber(append(make([]byte, callerBytes), byte(batchrpc.KindGrant), 0), number)
	stream := cluster.OpenExchange(t, client.ActiveConnection())
	testutil.RequireNoError(t, stream.SendMsg(new(protowire.AppendBytes(header, grant))))
	testutil.RequireNoError(t, stream.RecvMsg(new([]byte)))
	if leases := testutil.RequireResult(client.Leases(ctx))(t).Leases; len(leases) != 0 {
		t.Errorf("the write with the archived number granted %v", leases)
	}
	testutil.RequireResult(proxied.Put(ctx, "second", ""))(t)
	if response := testutil.RequireResult(client.Get(ctx, "second"))(t); response.Count != 1 {
		t.Error("the proxy's next write was acknowledged, but not executed")
	}
}

// Each change of the auth state starts another auth version, so hardly any has a second state hash.
func TestReplayVerifiesFirstHashOfAuthVersion(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	for _, commandLine := range []string{"user add root:secret", "user grant-role root root", "auth enable"} {
		testutil.RequireResult(c.Replicas[0].RunEtcdctl(strings.Fields(commandLine)...))(t)
	}
	startArchiver(t, c, location, "--user", "root:secret").WaitForLog("archived a base")
	source, roleCount := testutil.RequireResult(openArchive(t.Context(), location))(t), 0
	cluster.WaitUntil(t, "the replay reproduces a hash", func() error {
		roleCount++
		testutil.RequireResult(c.RunQuorate("role", "add", fmt.Sprint("role-", roleCount), "--user", "root:secret"))(t)
		time.Sleep(500 * time.Millisecond)
		if follower := testutil.RequireResult(source.LoadState(t.Context(), archive.RestorePoint{}))(t); follower.GetVerifiedHashCount() == 0 {
			return fmt.Errorf("none is verified at log time %v", follower.Machine.GetLogTime())
		}
		return nil
	})
}
