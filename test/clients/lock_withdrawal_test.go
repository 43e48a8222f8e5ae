package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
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

func TestProxyWithdrawsRepeatedCallAfterTokenRevocation(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c.NewClient())
	root, host := logInUser(t, c, "root"), c.StartProxy()
	testutil.RequireResult(callLock(t.Context(), root, "jobs/a", grantLease(t, root)))(t)
	client, leaseID := host.NewClient(), grantLease(t, root)
	ctx, key := logInWithToken(t, client, "worker"), fmt.Sprintf("jobs/a/%x", leaseID)
	waiter := make(chan error, 2)
	for range cap(waiter) {
		go func() {
			_, err := callLock(ctx, client, "jobs/a", leaseID)
			waiter <- err
		}()
	}
	waitForKeyVersion(t, root, key, 2)
	host.Pause()
	for range 2 {
		testutil.RequireResult(c.RunQuorate("revoke", "tokens", "--user", "root:root"))(t)
	}
	host.Resume()
	if <-waiter == nil {
		t.Fatal("the waiter with a revoked token was granted the lock")
	}
	cluster.WaitForKeyCount(t, logInUser(t, c, "root"), "jobs/a/", 1)
}

func TestWaiterWithoutWritePermissionIsNotGranted(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	enableAuth(t, c.NewClient())
	root := logInUser(t, c, "root")
	for _, address := range []string{c.Replicas[0].ClientAddress, c.StartProxyTo([]string{c.StartProxy().ClientAddress}).ClientAddress} {
		worker := logInUser(t, c, "worker", address)
		for _, isCampaign := range []bool{false, true} {
			testutil.RequireResult(root.RoleGrantPermission(ctx, "worker", "jobs/", "jobs0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
			holder, leaseID := testutil.RequireResult(callLock(ctx, root, "jobs/a", grantLease(t, root)))(t), grantLease(t, worker)
			results := make(chan error, 1)
			go func() {
				var err error
				if isCampaign {
					_, err = v3electionpb.NewElectionClient(worker.ActiveConnection()).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("jobs/a"), Lease: leaseID})
				} else {
					_, err = callLock(ctx, worker, "jobs/a", leaseID)
				}
				results <- err
			}()
			cluster.WaitForKeyCount(t, root, "jobs/a/", 2)
			testutil.RequireResult(root.RoleGrantPermission(ctx, "worker", "jobs/", "jobs0", clientv3.PermissionType(clientv3.PermRead)))(t)
			testutil.RequireResult(callUnlock(ctx, root, holder.Key))(t)
			if err := <-results; status.Code(err) != codes.PermissionDenied {
				t.Fatalf("error at %s with isCampaign %v is %v, expected PermissionDenied", address, isCampaign, err)
			}
			cluster.WaitForKeyCount(t, root, "jobs/a/", 0)
		}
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

// The receipt is what a leaked signing key can forge.
func TestReceiptOfFormerSigningKeyIsRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	anonymous := c.NewClient()
	enableAuth(t, anonymous)
	worker := logInUser(t, c, "worker")
	leaseID := grantLease(t, worker)
	request := &pb.PutRequest{Key: fmt.Appendf(nil, "jobs/a/%x", leaseID), Lease: leaseID}
	request.ProtoReflect().SetUnknown(wire.AppendExtension(wire.AppendExtension(nil, wire.ReceiptField, 1), wire.CreatorIDField, 2))
	response := testutil.RequireResult(pb.NewKVClient(worker.ActiveConnection()).Put(t.Context(), request))(t)
	reader := wire.NewReader(response.ProtoReflect().GetUnknown())
	if !reader.Next() {
		t.Fatal("the put returned no receipt")
	}
	testutil.RequireResult(c.RunQuorate("revoke", "tokens", "--user", "root:root"))(t)
	version := &mvccpb.KeyValue{Key: request.Key, ModRevision: response.Header.Revision, Value: reader.Bytes}
	if err := anonymous.ActiveConnection().Invoke(t.Context(), wire.WithdrawKeyMethod, version, &emptypb.Empty{}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("error of the withdrawal is %v, expected PermissionDenied", err)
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

func TestCanceledCallKeepsSharedKeyAfterSlowElection(t *testing.T) {
	t.Parallel()
	const waiterCount = 40
	c, ctx := cluster.Start(t, cluster.Options{Flags: []string{"--read-mode", "lease"}}), testutil.NewContext(t)
	proxies := []*clientv3.Client{c.StartProxy().NewClient(), c.StartProxy().NewClient()}
	testutil.RequireResult(callLock(ctx, proxies[0], "job", grantLease(t, proxies[0])))(t)
	canceledCtx, cancel := context.WithCancel(ctx)
	callErrors := make(chan error, waiterCount)
	for index := range waiterCount {
		leaseID := grantLease(t, proxies[0])
		go func() { _, _ = callLock(canceledCtx, proxies[index%2], "job", leaseID) }()
		time.Sleep(13 * time.Millisecond)
		go func() {
			_, err := callLock(ctx, proxies[1-index%2], "job", leaseID)
			callErrors <- err
		}()
	}
	time.Sleep(time.Second)
	c.WaitForLeader().Kill()
	cancel()
	time.Sleep(5 * time.Second)
	if failedCount := len(callErrors); failedCount > 0 {
		t.Fatalf("%d of %d calls that were not canceled failed, expected 0: %v", failedCount, waiterCount, <-callErrors)
	}
}
