package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// jsonConn sends unary calls of the Coordination service over HTTP.
type jsonConn struct {
	grpc.ClientConnInterface
	endpoint *cluster.Endpoint
}

func (c jsonConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	name := regexp.MustCompile(`\B[A-Z]`).ReplaceAllString(path.Base(method), "_$0")
	body, err := protojson.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	return c.postDocument(ctx, strings.ToLower(name), body, response.(proto.Message))
}

func (c jsonConn) postDocument(ctx context.Context, name string, body []byte, response proto.Message) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint.GetURL("/v3/coordination/"+name),
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	credentials, _ := metadata.FromOutgoingContext(ctx)
	request.Header["Authorization"] = credentials.Get(rpctypes.TokenFieldNameGRPC)
	result, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer result.Body.Close()
	if body, err = io.ReadAll(result.Body); err != nil {
		return err
	}
	if result.StatusCode == http.StatusOK {
		return protojson.Unmarshal(body, response)
	}
	var failure statuspb.Status
	if err := protojson.Unmarshal(body, &failure); err != nil {
		return fmt.Errorf("decode the error %s: %w", body, err)
	}
	return status.ErrorProto(&failure)
}

// coordinationCaller calls one endpoint as the user worker, who may use the prefix own/.
type coordinationCaller struct {
	cpb.CoordinationClient
	t    *testing.T
	ctx  context.Context
	conn *grpc.ClientConn
	name []byte
}

// runOnEveryPath starts a cluster with auth, and runs test over gRPC and JSON, on a replica and behind two proxies.
func runOnEveryPath(
	t *testing.T, flags []string, prepare func(*cluster.Cluster), test func(coordinationCaller),
) *cluster.Replica {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: flags})
	root, ctx := c.NewClient(), newContext(t)
	for _, user := range []string{"root", "worker"} {
		testutil.RequireResult(root.UserAdd(ctx, user, "password"))(t)
		testutil.RequireResult(root.RoleAdd(ctx, user))(t)
		testutil.RequireResult(root.UserGrantRole(ctx, user, user))(t)
	}
	testutil.RequireResult(root.RoleGrantPermission(ctx, "worker", "own/", "own0",
		clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	prepare(c)
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	token := testutil.RequireResult(root.Authenticate(ctx, "worker", "password"))(t).Token
	host, _ := startTiers(c)
	for route, endpoint := range map[string]*cluster.Endpoint{"direct": &c.Replicas[0].Endpoint, "proxied": host} {
		conn := dialWithoutRetries(t, endpoint.ClientAddress)
		for protocol, transport := range map[string]grpc.ClientConnInterface{"grpc": conn,
			"json": jsonConn{endpoint: endpoint}} {
			t.Run(route+"-"+protocol, func(t *testing.T) {
				ctx := metadata.AppendToOutgoingContext(newContext(t), rpctypes.TokenFieldNameGRPC, token)
				test(coordinationCaller{cpb.NewCoordinationClient(transport), t, ctx, conn,
					[]byte("own/" + route + "-" + protocol)})
			})
		}
	}
	return c.Replicas[0]
}

func (c coordinationCaller) grantLease() int64 {
	return testutil.RequireResult(pb.NewLeaseClient(c.conn).LeaseGrant(c.ctx, &pb.LeaseGrantRequest{TTL: 600}))(c.t).ID
}

func (c coordinationCaller) acquireLock(expected cpb.ContenderState) *cpb.Contender {
	c.t.Helper()
	request := &cpb.AcquireRequest{Name: c.name, Lease: c.grantLease(), Epoch: 1, Value: []byte("owner"),
		ChecksLossRevision: true}
	response := testutil.RequireResult(c.Acquire(c.ctx, request))(c.t)
	if response.Contender.GetState() != expected || response.Header.GetRevision() != response.Contender.GetToken() ||
		response.Header.ClusterId == 0 {
		c.t.Fatalf("Acquire returned %v, expected state %v", response, expected)
	}
	return response.Contender
}

// watchStates returns a function that requires the state of the key's next event.
func (c coordinationCaller) watchStates(contender *cpb.Contender) (requireState func(cpb.ContenderState)) {
	stream := testutil.RequireResult(pb.NewWatchClient(c.conn).Watch(c.ctx))(c.t)
	create := &pb.WatchCreateRequest{Key: contender.Key, StartRevision: contender.Token}
	testutil.RequireNoError(c.t, stream.Send(
		&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	testutil.RequireResult(stream.Recv())(c.t)
	return func(expected cpb.ContenderState) {
		c.t.Helper()
		events := testutil.RequireResult(stream.Recv())(c.t).Events
		field := wire.AppendExtension(nil, cpb.ContenderStateField, uint64(expected))
		if len(events) != 1 || !bytes.Equal(events[0].Kv.ProtoReflect().GetUnknown(), field) {
			c.t.Fatalf("the events are %v, expected one with state %v", events, expected)
		}
	}
}

func (c coordinationCaller) requireFailure(err error, code codes.Code, reason cpb.Failure_Reason) {
	c.t.Helper()
	if status.Code(err) != code || cpb.GetFailure(err).GetReason() != reason {
		c.t.Errorf("the error is %v with failure %v, expected %v with %v", err, cpb.GetFailure(err), code, reason)
	}
}

func (c coordinationCaller) requireLossRevision(leaseID, expected int64) {
	c.t.Helper()
	unary := testutil.RequireResult(c.Renew(c.ctx, &cpb.RenewRequest{Lease: leaseID}))(c.t)
	stream := testutil.RequireResult(pb.NewLeaseClient(c.conn).LeaseKeepAlive(c.ctx))(c.t)
	testutil.RequireNoError(c.t, stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseID}))
	streamed := new(cpb.RenewResponse)
	testutil.RequireNoError(c.t, stream.RecvMsg(streamed))
	for _, response := range []*cpb.RenewResponse{unary, streamed} {
		if response.LossRevision != expected || response.Lease != leaseID || response.TtlSeconds != 600 {
			c.t.Errorf("the renewal is %v, expected loss_revision %d", response, expected)
		}
	}
}

func testEveryMethod(c coordinationCaller) {
	t, ctx := c.t, c.ctx
	holder := c.acquireLock(cpb.ContenderState_CONTENDER_STATE_GRANTED)
	waiter := c.acquireLock(cpb.ContenderState_CONTENDER_STATE_WAITING)
	requireState := c.watchStates(waiter)
	requireState(cpb.ContenderState_CONTENDER_STATE_WAITING)

	testutil.RequireResult(c.Proclaim(ctx, &cpb.ProclaimRequest{Key: holder.Key, Lease: holder.Lease, Epoch: 1,
		Token: holder.Token, Value: []byte("new")}))(t)
	newLease := c.grantLease()
	testutil.RequireResult(c.Transfer(ctx, &cpb.TransferRequest{Key: holder.Key, Lease: holder.Lease, Epoch: 1,
		Token: holder.Token, NewLease: newLease}))(t)
	listed := testutil.RequireResult(c.ListContenders(ctx, &cpb.ListContendersRequest{Name: c.name}))(t).Contenders
	if len(listed) != 2 || listed[0].Lease != newLease || string(listed[0].Value) != "new" ||
		listed[1].Token != waiter.Token {
		t.Fatalf("the contenders are %v, expected the holder on lease %d and the waiter", listed, newLease)
	}

	raised := testutil.RequireResult(c.RaiseEpoch(ctx, &cpb.RaiseEpochRequest{Lease: newLease, Epoch: 5}))(t)
	if raised.Epoch != 5 {
		t.Errorf("RaiseEpoch returned %v", raised)
	}
	release := &cpb.ReleaseRequest{Key: holder.Key, Lease: newLease, Epoch: 4, Token: holder.Token}
	_, err := c.Release(ctx, release)
	c.requireFailure(err, codes.Aborted, cpb.Failure_REASON_STALE_EPOCH)
	release.Epoch = cpb.GetFailure(err).GetEpoch()
	if released := testutil.RequireResult(c.Release(ctx, release))(t); released.PreviousState != holder.State {
		t.Errorf("Release returned %v", released)
	}
	requireState(cpb.ContenderState_CONTENDER_STATE_GRANTED)
	testutil.RequireResult(c.Wait(ctx, &cpb.WaitRequest{Key: waiter.Key, Token: waiter.Token}))(t)

	broken := testutil.RequireResult(c.Break(ctx, &cpb.BreakRequest{Name: c.name, Token: waiter.Token}))(t)
	requireState(cpb.ContenderState_CONTENDER_STATE_BROKEN)
	c.requireLossRevision(waiter.Lease, broken.Header.Revision)
	_, err = c.Wait(ctx, &cpb.WaitRequest{Key: holder.Key, Token: holder.Token})
	c.requireFailure(err, codes.FailedPrecondition, cpb.Failure_REASON_CONTENDER_LOST)
}

func TestCoordinationWorksOnEveryPath(t *testing.T) {
	t.Parallel()
	replica := runOnEveryPath(t, nil, func(*cluster.Cluster) {}, testEveryMethod)
	metrics := string(replica.FetchPage("/metrics"))
	expectedLines := []string{`request_failures_total{code="Aborted",method="Release"} 4`, "lock_holders 4",
		"lock_waiters 0"}
	for _, method := range []string{"Release", "Proclaim", "Transfer", "Break", "RaiseEpoch"} {
		expectedLines = append(expectedLines, fmt.Sprintf("request_duration_seconds_count{method=%q} 4", method))
	}
	for _, line := range expectedLines {
		if !strings.Contains(metrics, "\nquorate_"+line+"\n") {
			t.Errorf("the metrics lack the line %s", line)
		}
	}
	replica.Stop()
	pattern := regexp.MustCompile(`INFO msg=audit action=lock.break user=worker host=\S+ via=\S+ ` +
		`lock=own/\S+ token=[1-9]\d* .*wasHeld=true`)
	if lines := pattern.FindAllString(replica.ReadLog(), -1); len(lines) != 4 {
		t.Errorf("the audit lines are %q, expected 4", lines)
	}
}

func TestCoordinationRefusesInvalidRequests(t *testing.T) {
	t.Parallel()
	setQuota := func(c *cluster.Cluster) {
		testutil.RequireResult(c.RunQuorate("quota", "set", "own/small/", "1KiB"))(t)
	}
	runOnEveryPath(t, nil, setQuota, func(c coordinationCaller) {
		leaseID := c.grantLease()
		for _, test := range []struct {
			request *cpb.AcquireRequest
			code    codes.Code
			text    string
		}{
			{&cpb.AcquireRequest{Lease: leaseID}, codes.InvalidArgument, "name"},
			{&cpb.AcquireRequest{Name: c.name}, codes.InvalidArgument, "lease"},
			{&cpb.AcquireRequest{Name: c.name, Lease: leaseID + 1}, codes.NotFound, "lease"},
			{&cpb.AcquireRequest{Name: []byte("foreign"), Lease: leaseID}, codes.PermissionDenied, "permission denied"},
			{&cpb.AcquireRequest{Name: []byte("own/small/a"), Lease: leaseID, Value: make([]byte, 2<<10)},
				codes.FailedPrecondition, "quota"},
			{&cpb.AcquireRequest{Name: c.name, Lease: leaseID, Value: make([]byte, wire.MaxRequestBytes)},
				codes.InvalidArgument, "too large"},
		} {
			_, err := c.Acquire(c.ctx, test.request)
			if status.Code(err) != test.code || !strings.Contains(err.Error(), test.text) {
				c.t.Errorf("Acquire of %q returned %v, expected %v with %q", test.request.Name, err, test.code,
					test.text)
			}
		}
		_, err := c.ListContenders(c.ctx, &cpb.ListContendersRequest{Name: []byte("foreign")})
		c.requireFailure(err, codes.PermissionDenied, cpb.Failure_REASON_UNSPECIFIED)
		_, err = c.ListContenders(c.ctx, &cpb.ListContendersRequest{})
		c.requireFailure(err, codes.InvalidArgument, cpb.Failure_REASON_UNSPECIFIED)
		_, err = c.Renew(newContext(c.t), &cpb.RenewRequest{Lease: leaseID})
		if !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
			c.t.Errorf("Renew without a token returned %v", err)
		}
	})
}

func TestFullDatabaseRefusesAcquireButNotRelease(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, []string{"--quota", "1MiB"}, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		request := &cpb.AcquireRequest{Name: c.name, Lease: c.grantLease(), Value: make([]byte, 1<<20)}
		holder := testutil.RequireResult(c.Acquire(c.ctx, request))(c.t).Contender
		listed := testutil.RequireResult(c.ListContenders(c.ctx, &cpb.ListContendersRequest{Name: c.name}))(c.t)
		if len(listed.Contenders[0].Value) != 1<<20 {
			c.t.Errorf("the listed value has %d bytes", len(listed.Contenders[0].Value))
		}
		_, err := c.Acquire(c.ctx, &cpb.AcquireRequest{Name: []byte("own/other"), Lease: holder.Lease})
		if !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			c.t.Errorf("Acquire in a full database returned %v", err)
		}
		testutil.RequireResult(c.Release(c.ctx, &cpb.ReleaseRequest{Key: holder.Key, Lease: holder.Lease,
			Token: holder.Token}))(c.t)
	})
}

func TestCoordinationRefusesAmbiguousJSON(t *testing.T) {
	t.Parallel()
	conn := jsonConn{endpoint: &cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0].Endpoint}
	for document, expected := range map[string]string{
		`{"name": "YQ==", "token": 1, "instantly": true}`: "unknown field",
		`{"name": "YQ==", "token": 1.7994001910711e+15}`:  "omits digits",
	} {
		err := conn.postDocument(newContext(t), "break", []byte(document), new(cpb.BreakResponse))
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s returned %v, expected %q", document, err, expected)
		}
	}
}
