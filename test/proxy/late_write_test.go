package proxy

import (
	"context"
	"net"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// lateWriteFixture has a proxy on a Unix socket, and a client whose output can be held.
type lateWriteFixture struct {
	coordinationCaller
	socket *heldConn
	// other has a connection of its own to the proxy.
	other   pb.KVClient
	leaseID int64
}

// putRelay forwards puts and their cancellations, but its gRPC library answers PINGs itself.
type putRelay struct {
	pb.UnimplementedKVServer
	upstream pb.KVClient
}

func (r putRelay) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	return r.upstream.Put(ctx, request)
}

func newLateWriteFixture(t *testing.T, hasRelay bool) lateWriteFixture {
	socketPath := startUnixProxy(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy())
	other := dialWithoutRetries(t, "unix:"+socketPath)
	if hasRelay {
		server := grpc.NewServer()
		pb.RegisterKVServer(server, putRelay{upstream: pb.NewKVClient(dialWithoutRetries(t, "unix:"+socketPath))})
		socketPath = filepath.Join(testutil.MakeMemoryDirectory(t), "relay")
		listener := testutil.RequireResult(net.Listen("unix", socketPath))(t)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	socket := dialHeldConn(t, "unix", socketPath)
	conn := newGRPCConn(t, socket, nil)
	f := lateWriteFixture{socket: socket, other: pb.NewKVClient(other)}
	f.coordinationCaller = coordinationCaller{cpb.NewCoordinationClient(conn), t, newContext(t), conn, []byte("name")}
	lease := testutil.RequireResult(pb.NewLeaseClient(other).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{TTL: 600}))(t)
	f.leaseID = lease.ID
	return f
}

func (f lateWriteFixture) putKey(ctx context.Context, key string) error {
	_, err := pb.NewKVClient(f.conn).Put(ctx, &pb.PutRequest{Key: []byte(key)})
	return err
}

// requireOrder lets the request of changeKey reach the proxy after a put of key that follows its caller's timeout. Any
// cancellation arrives later still.
func (f lateWriteFixture) requireOrder(key []byte, changeKey func(context.Context) error) {
	t := f.t
	t.Helper()
	testutil.RequireNoError(t, f.putKey(f.ctx, "first"))
	waitForTransmission()
	f.socket.sendOutput(0, true)
	changeCtx, cancelChange := context.WithCancel(f.ctx)
	result := make(chan error, 1)
	go func() { result <- changeKey(changeCtx) }()
	testutil.WaitUntil(t, "the request is written", func() bool { return f.socket.getHeldBytes() > len(key) })
	waitForTransmission()
	requestBytes := f.socket.getHeldBytes()
	cancelChange()
	t.Log("the change returned", <-result)
	later := testutil.RequireResult(f.other.Put(f.ctx, &pb.PutRequest{Key: key, Lease: f.leaseID}))(t)
	f.socket.sendOutput(requestBytes, true)
	waitForTransmission()
	testutil.RequireResult(f.other.Put(f.ctx, &pb.PutRequest{Key: []byte("unrelated")}))(t)
	f.socket.sendOutput(f.socket.getHeldBytes(), false)
	testutil.RequireNoError(t, f.putKey(f.ctx, "last"))
	stored := testutil.RequireResult(f.other.Range(f.ctx, &pb.RangeRequest{Key: key}))(t).Kvs
	if len(stored) != 1 || stored[0].ModRevision != later.Header.Revision {
		t.Errorf("the key is %v, expected the value of revision %d", stored, later.Header.Revision)
	}
}

func (f lateWriteFixture) acquireWithEpoch() *cpb.Contender {
	request := &cpb.AcquireRequest{Name: f.name, Lease: f.leaseID, Epoch: 1}
	return testutil.RequireResult(f.Acquire(f.ctx, request))(f.t).Contender
}

func TestCanceledProclaimWithEpochDoesNotFollowLaterWrite(t *testing.T) {
	t.Parallel()
	f := newLateWriteFixture(t, false)
	holder := f.acquireWithEpoch()
	f.requireOrder(holder.Key, func(ctx context.Context) error {
		_, err := f.Proclaim(ctx, &cpb.ProclaimRequest{Key: holder.Key, Lease: f.leaseID, Epoch: 1, Token: holder.Token})
		return err
	})
}

func TestCanceledCompletionWithEpochDoesNotFollowLaterWrite(t *testing.T) {
	t.Parallel()
	f := newLateWriteFixture(t, false)
	testutil.RequireResult(f.Submit(f.ctx, &cpb.SubmitRequest{Name: f.name, Items: []*cpb.Item{{Id: []byte("item")}}}))(t)
	claim := testutil.RequireResult(f.Claim(f.ctx, &cpb.ClaimRequest{Name: f.name, Lease: f.leaseID, Epoch: 1}))(t)
	request := buildCompletion(claim.Contender, claim.Job, 1)
	request.Epoch = 1
	f.requireOrder(request.Operations[0].GetRequestPut().Key, func(ctx context.Context) error {
		_, err := f.Complete(ctx, request)
		return err
	})
}

// See journal/command-with-epoch.md for this test and the next two.
func TestCanceledReleaseWithEpochDoesNotFollowLaterWrite(t *testing.T) {
	t.Parallel()
	f := newLateWriteFixture(t, false)
	holder := f.acquireWithEpoch()
	f.requireOrder(holder.Key, func(ctx context.Context) error {
		_, err := f.Release(ctx, &cpb.ReleaseRequest{Key: holder.Key, Lease: f.leaseID, Epoch: 1, Token: holder.Token})
		return err
	})
}

func TestKnownIssueCanceledWriteBehindIntermediaryFollowsLaterWrite(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	f := newLateWriteFixture(t, true)
	f.requireOrder([]byte("key"), func(ctx context.Context) error { return f.putKey(ctx, "key") })
}

func TestKnownIssueWriteThatIsCanceledLateFollowsLaterWrite(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	f := newLateWriteFixture(t, false)
	f.requireOrder([]byte("key"), func(ctx context.Context) error {
		// The call is canceled only at the end of the test.
		go func() { _ = f.putKey(f.ctx, "key") }()
		<-ctx.Done()
		return ctx.Err()
	})
}
