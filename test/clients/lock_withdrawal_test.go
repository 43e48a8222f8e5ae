package clients

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

func TestProxyWithdrawsWaiterWhoseAccessEnds(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c.NewClient())
	host := c.StartProxyTo([]string{c.StartProxy().ClientAddress})
	root, worker := logInUser(t, c, "root"), logInUser(t, c, "worker", host.ClientAddress)
	holder := testutil.RequireResult(callLock(t.Context(), root, "jobs/a", grantLease(t, root)))(t)
	revoked := startWaiter(t, t.Context(), worker, "jobs/a", grantLease(t, worker))
	testutil.RequireResult(root.UserRevokeRole(t.Context(), "worker", "worker"))(t)
	testutil.RequireResult(callUnlock(t.Context(), root, holder.Key))(t)
	if err := (<-revoked).err; status.Code(err) != codes.PermissionDenied {
		t.Errorf("error after the role was revoked is %v, expected PermissionDenied", err)
	}
	cluster.WaitForKeyCount(t, root, "jobs/a/", 0)
}

func TestProxyWithdrawsWaiterWithoutValidReceipt(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	anonymous, host := c.NewClient(), c.StartProxyTo([]string{c.StartProxy().ClientAddress})
	testutil.RequireResult(callLock(t.Context(), anonymous, "jobs/a", grantLease(t, anonymous)))(t)
	waiter := startWaiter(t, t.Context(), host.NewClient(), "jobs/a", grantLease(t, anonymous))
	enableAuth(t, anonymous)
	if (<-waiter).err == nil {
		t.Fatal("the anonymous waiter was granted the lock")
	}
	root := logInUser(t, c, "root")
	cluster.WaitForKeyCount(t, root, "jobs/a/", 1)

	client := host.NewClient()
	ctx, leaseID := logInWithToken(t, client, "worker"), grantLease(t, root)
	results := make(chan error, 1)
	go func() {
		_, err := callLock(ctx, client, "jobs/a", leaseID)
		results <- err
	}()
	cluster.WaitForKeyCount(t, root, "jobs/a/", 2)
	// The replica remembers only one former signing key.
	host.Pause()
	for range 2 {
		testutil.RequireResult(c.RunQuorate("revoke", "tokens", "--user", "root:root"))(t)
	}
	host.Resume()
	if <-results == nil {
		t.Fatal("the waiter with a revoked token was granted the lock")
	}
	cluster.WaitForKeyCount(t, logInUser(t, c, "root"), "jobs/a/", 1)
}

// A check of the write permission is a write, which would add a commit to every hand-over.
func TestKnownIssueWaiterWithoutWritePermissionIsGranted(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c.NewClient())
	root, worker := logInUser(t, c, "root"), logInUser(t, c, "worker")
	holder := testutil.RequireResult(callLock(t.Context(), root, "jobs/a", grantLease(t, root)))(t)
	waiter := startWaiter(t, t.Context(), worker, "jobs/a", grantLease(t, worker))
	testutil.RequireResult(root.RoleGrantPermission(t.Context(), "worker", "jobs/", "jobs0", clientv3.PermissionType(clientv3.PermRead)))(t)
	testutil.RequireResult(callUnlock(t.Context(), root, holder.Key))(t)
	if err := (<-waiter).err; status.Code(err) != codes.PermissionDenied {
		t.Errorf("error after the write permission was revoked is %v, expected PermissionDenied", err)
	}
}

func TestReceiptDeletesOnlyItsOwnWrite(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	anonymous := c.NewClient()
	enableAuth(t, anonymous)
	worker := logInUser(t, c, "worker")
	leaseID := grantLease(t, worker)
	putKey := func(key []byte) *mvccpb.KeyValue {
		request := &pb.PutRequest{Key: key, Lease: leaseID}
		request.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, wire.ReceiptField, protowire.VarintType), 1))
		response := testutil.RequireResult(pb.NewKVClient(worker.ActiveConnection()).Put(t.Context(), request))(t)
		reader := wire.NewReader(response.ProtoReflect().GetUnknown())
		reader.Next()
		return &mvccpb.KeyValue{Key: key, ModRevision: response.Header.Revision, Value: reader.Bytes}
	}
	outdated, other, data := putKey(fmt.Appendf(nil, "jobs/a/%x", leaseID)), putKey(fmt.Appendf(nil, "jobs/b/%x", leaseID)), putKey([]byte("jobs/data"))
	current := putKey(outdated.Key)
	for _, step := range []struct {
		name             string
		request          *mvccpb.KeyValue
		expectedCode     codes.Code
		expectedKeyCount int64
	}{
		{"outdated write", outdated, codes.OK, 3},
		{"no contender", data, codes.PermissionDenied, 3},
		{"other revision", &mvccpb.KeyValue{Key: current.Key, ModRevision: current.ModRevision, Value: outdated.Value}, codes.PermissionDenied, 3},
		{"other key", &mvccpb.KeyValue{Key: other.Key, ModRevision: current.ModRevision, Value: current.Value}, codes.PermissionDenied, 3},
		{"current write", current, codes.OK, 2},
	} {
		if err := anonymous.ActiveConnection().Invoke(t.Context(), wire.WithdrawKeyMethod, step.request, &emptypb.Empty{}); status.Code(err) != step.expectedCode {
			t.Fatalf("%s: error is %v, expected %v", step.name, err, step.expectedCode)
		}
		cluster.WaitForKeyCount(t, worker, "jobs/", step.expectedKeyCount)
	}
}

func TestWaiterBehindAnotherUserEndsWithItsAccess(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	enableAuth(t, c.NewClient())
	for index, address := range []string{c.Replicas[0].ClientAddress, c.StartProxy().ClientAddress} {
		root, worker, name := logInUser(t, c, "root", address), logInUser(t, c, "worker", address), fmt.Sprint("jobs/", index)
		testutil.RequireResult(root.UserGrantRole(ctx, "worker", "worker"))(t)
		testutil.RequireResult(callLock(ctx, root, name, grantLease(t, root)))(t)
		startWaiter(t, ctx, root, name, grantLease(t, root))
		revoked := startWaiter(t, ctx, worker, name, grantLease(t, worker))
		// A revocation before the call's first token renewal would end it by that renewal.
		time.Sleep(time.Second / 2)
		if index == 0 {
			testutil.RequireResult(root.UserRevokeRole(ctx, "worker", "worker"))(t)
		} else {
			testutil.RequireResult(root.UserDelete(ctx, "worker"))(t)
		}
		if err := (<-revoked).err; err == nil || ctx.Err() != nil {
			t.Fatalf("error at %s is %v, expected a refusal before the deadline", address, err)
		}
		cluster.WaitForKeyCount(t, root, name+"/", 2)
	}
}
