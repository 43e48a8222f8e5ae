package differential

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"quorate/test/cluster"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the request generator")
	requestCount = flag.Int("requests", 4000, "number of requests per test")
)

// server is one side of the comparison.
type server struct {
	conn *grpc.ClientConn
	// tokens maps user names to this server's tokens.
	tokens map[string]string
}

type comparison struct {
	t             *testing.T
	generator     *generator
	etcd, quorate server
	// endpoints holds the replicas and proxy.
	endpoints []*grpc.ClientConn
	proxy     *grpc.ClientConn
	// user is the caller of the next requests, or "" for none.
	user            string
	step            int
	compactRevision int64
	watches         []*watchPair
	// rewriteRevisions holds the revisions whose transaction may have changed one key twice.
	rewriteRevisions []int64
	// leaseOwners holds the user of the latest grant of each lease ID.
	leaseOwners map[int64]string
	// outcomeCounts shows what the random requests have covered.
	outcomeCounts map[string]int
}

func startComparison(t *testing.T) *comparison {
	t.Parallel()
	c := &comparison{
		t: t, generator: &generator{Rand: rand.New(rand.NewPCG(*seed, 0)), revision: 1}, outcomeCounts: map[string]int{},
		etcd: server{conn: startEtcd(t), tokens: map[string]string{}}, quorate: server{tokens: map[string]string{}},
		leaseOwners: map[int64]string{},
	}
	replicas := cluster.Start(t, cluster.Options{})
	// A proxy of one replica cannot move to another that lags, which would change serializable reads.
	c.proxy = dialServer(t, replicas.StartProxy("--endpoints", replicas.Replicas[1].ClientAddress).ClientAddress)
	for _, address := range replicas.GetEndpoints() {
		c.endpoints = append(c.endpoints, dialServer(t, address))
	}
	c.endpoints = append(c.endpoints, c.proxy)
	c.quorate.conn = c.endpoints[0]
	return c
}

func (s server) addToken(ctx context.Context, user string) context.Context {
	if user == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "token", s.tokens[user])
}

// invokeCall treats every RPC as a stream with one request, and merges its responses.
func (s server) invokeCall(ctx context.Context, user string, c call) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(s.addToken(ctx, user), cluster.Timeout)
	defer cancel()
	stream, err := s.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, c.method)
	if err != nil {
		return nil, err
	}
	if err := stream.SendMsg(c.request); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	merged := proto.Clone(c.response)
	for {
		next := proto.Clone(c.response)
		if err := stream.RecvMsg(next); errors.Is(err, io.EOF) {
			return merged, nil
		} else if err != nil {
			return nil, err
		}
		proto.Merge(merged, next)
	}
}

func getHeader(response proto.Message) *pb.ResponseHeader {
	switch response := response.(type) {
	case *pb.RangeStreamResponse:
		return response.GetRangeResponse().GetHeader()
	case interface{ GetHeader() *pb.ResponseHeader }:
		return response.GetHeader()
	}
	return nil
}

// normalizeResponse removes what depends on the cluster's identity, on time, or on etcd's map order.
func normalizeResponse(response proto.Message) {
	if header := getHeader(response); header != nil {
		header.ClusterId, header.MemberId, header.RaftTerm = min(header.ClusterId, 1), min(header.MemberId, 1), min(header.RaftTerm, 1)
	}
	switch response := response.(type) {
	case *pb.LeaseTimeToLiveResponse:
		if response.TTL > 0 {
			response.TTL = (response.TTL + 50_000) / 100_000
		}
		slices.SortFunc(response.Keys, slices.Compare)
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(response.Leases, func(left, right *pb.LeaseStatus) int { return cmp.Compare(left.ID, right.ID) })
	case *pb.AuthenticateResponse:
		response.Token = ""
	}
}

func (c *comparison) requireEqual(request proto.Message, expected, actual any) {
	c.t.Helper()
	if difference := gocmp.Diff(expected, actual, protocmp.Transform()); difference != "" {
		c.t.Fatalf("seed %d, step %d, user %q: %T{%.2000s}\n(-etcd +quorate)\n%s", *seed, c.step, c.user, request, fmt.Sprint(request), difference)
	}
}

func (c *comparison) compareCall(next call) {
	c.t.Helper()
	expected, expectedErr := c.invokeEtcd(next)
	actual, actualErr := c.quorate.invokeCall(c.t.Context(), c.user, next)
	c.requireEqual(next.request, fmt.Sprint(expectedErr), fmt.Sprint(actualErr))
	if expectedErr != nil {
		c.outcomeCounts[status.Convert(expectedErr).Message()]++
		return
	}
	c.outcomeCounts[next.method]++
	switch request := next.request.(type) {
	case *pb.AuthenticateRequest:
		c.etcd.tokens[request.Name] = expected.(*pb.AuthenticateResponse).Token
		c.quorate.tokens[request.Name] = actual.(*pb.AuthenticateResponse).Token
	case *pb.LeaseGrantRequest:
		c.leaseOwners[request.ID] = c.user
	case *pb.CompactionRequest:
		c.compactRevision = request.Revision
	case *pb.TxnRequest:
		if text := fmt.Sprint(expected); strings.Contains(text, "response_put") && strings.Contains(text, "deleted") {
			c.rewriteRevisions = append(c.rewriteRevisions, getHeader(expected).Revision)
		}
	}
	c.generator.revision = getHeader(expected).GetRevision()
	normalizeResponse(expected)
	normalizeResponse(actual)
	if !proto.Equal(expected, actual) {
		c.requireEqual(next.request, expected, actual)
	}
}

// switchEndpoint moves to a random replica or to the proxy, and brings it up to date for serializable reads.
func (c *comparison) switchEndpoint() {
	c.quorate.conn = chooseValue(c.generator, c.endpoints...)
	c.compareCall(call{pb.Auth_AuthStatus_FullMethodName, &pb.AuthStatusRequest{}, new(pb.AuthStatusResponse)})
}

func (c *comparison) requireOutcomes(outcomes ...string) {
	c.t.Logf("outcomes: %v", c.outcomeCounts)
	for _, outcome := range outcomes {
		if c.outcomeCounts[outcome] == 0 {
			c.t.Errorf("seed %d never produced %q", *seed, outcome)
		}
	}
}

func TestKVLeaseAndWatch(t *testing.T) {
	c := startComparison(t)
	for c.step = range *requestCount {
		switch choice := c.generator.IntN(100); {
		case choice < 3:
			c.switchEndpoint()
		case choice < 6:
			c.openWatch(c.generator.generateWatch())
		case choice < 20:
			c.compareCall(c.generator.generateLeaseCall())
		default:
			next := c.generator.generateKVCall()
			// A compaction may cut off a watcher that lags, which depends on timing.
			if next.method == pb.KV_Compact_FullMethodName {
				c.compareWatches()
			}
			c.compareCall(next)
		}
	}
	c.compareWatches()
	c.requireOutcomes(pb.KV_Txn_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.KV_Compact_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName,
		"watch events", "etcdserver: duplicate key given in txn request", "etcdserver: mvcc: required revision has been compacted",
		"etcdserver: requested lease not found", "etcdserver: too many operations in txn request", "etcdserver: key not found")
}

// The ranges are large enough for lazy deletion, deferred write responses and a response in parts.
func TestLargeRanges(t *testing.T) {
	const keyCount, putsPerTxn = 40_000, 125
	c := startComparison(t)
	getKey := func(index int) []byte { return fmt.Appendf(nil, "large/%05d", index) }
	buildPut := func(index int) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: getKey(index), Lease: int64(index % 2)}}}
	}
	compareTxn := func(operations ...*pb.RequestOp) {
		c.compareCall(call{pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: operations}, new(pb.TxnResponse)})
	}
	c.compareCall(call{pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: 1, TTL: 1_000_000}, new(pb.LeaseGrantResponse)})
	for first := 0; first < keyCount; first += putsPerTxn {
		var puts []*pb.RequestOp
		for offset := range putsPerTxn {
			puts = append(puts, buildPut(first+offset))
		}
		compareTxn(puts...)
	}
	list := &pb.RangeRequest{Key: getKey(0), RangeEnd: getKey(keyCount + 1)}
	listOperation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: list}}
	c.compareCall(call{pb.KV_Range_FullMethodName, list, new(pb.RangeResponse)})
	c.compareCall(call{pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: list.Key, RangeEnd: list.RangeEnd, Limit: keyCount - 5}, new(pb.RangeResponse)})
	c.openWatch(&pb.WatchCreateRequest{Key: getKey(5000), RangeEnd: getKey(5500), PrevKv: true})
	c.openWatch(&pb.WatchCreateRequest{Key: getKey(keyCount - 1)})
	c.openWatch(&pb.WatchCreateRequest{Key: getKey(keyCount)})
	deletion := &pb.DeleteRangeRequest{Key: getKey(100), RangeEnd: getKey(20_000), PrevKv: true}
	compareTxn(listOperation, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}, buildPut(keyCount), listOperation)
	c.compareCall(call{pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: getKey(50), RangeEnd: getKey(keyCount)}, new(pb.DeleteRangeResponse)})
	compareTxn(buildPut(keyCount-1), listOperation)
	c.compareCall(call{pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}, new(pb.LeaseTimeToLiveResponse)})
	c.compareCall(call{pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: 1}, new(pb.LeaseRevokeResponse)})
	c.compareWatches()
	c.switchEndpoint()
	c.compareCall(call{pb.KV_Range_FullMethodName, list, new(pb.RangeResponse)})
	c.requireOutcomes("watch events", pb.KV_DeleteRange_FullMethodName)
}

func TestMinimumTTL(t *testing.T) {
	c := startComparison(t)
	for index, ttlSeconds := range []int64{-5, 0, 1, 2, 3, 9_000_000_000} {
		c.compareCall(call{pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: int64(index + 1), TTL: ttlSeconds}, new(pb.LeaseGrantResponse)})
	}
}

func TestAuth(t *testing.T) {
	c := startComparison(t)
	c.generator.avoidsEmptyRanges = true
	enable := call{pb.Auth_AuthEnable_FullMethodName, &pb.AuthEnableRequest{}, new(pb.AuthEnableResponse)}
	authenticate := func(name, password string) call {
		return call{pb.Auth_Authenticate_FullMethodName, &pb.AuthenticateRequest{Name: name, Password: password}, new(pb.AuthenticateResponse)}
	}
	for _, next := range []call{
		enable, authenticate("root", "root password"),
		{pb.Auth_UserAdd_FullMethodName, &pb.AuthUserAddRequest{Name: "root", Password: "root password"}, new(pb.AuthUserAddResponse)},
		{pb.Auth_UserAdd_FullMethodName, &pb.AuthUserAddRequest{Name: "alice", Password: "old"}, new(pb.AuthUserAddResponse)},
		{pb.Auth_UserChangePassword_FullMethodName, &pb.AuthUserChangePasswordRequest{Name: "alice", Password: "new"}, new(pb.AuthUserChangePasswordResponse)},
		enable,
		{pb.Auth_UserGrantRole_FullMethodName, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, new(pb.AuthUserGrantRoleResponse)},
		enable, authenticate("root", "root password"), authenticate("alice", "old"), authenticate("bob", "new"), authenticate("alice", "new"),
	} {
		c.compareCall(next)
	}
	for c.step = range *requestCount {
		c.user = chooseValue(c.generator, "root", "root", "alice", "alice", "alice", "alice", "")
		var next call
		switch choice := c.generator.IntN(100); {
		case choice < 3:
			c.switchEndpoint()
			continue
		case choice < 30:
			c.user = chooseValue(c.generator, c.user, "root")
			next = c.generator.generateAuthCall()
		case choice < 45:
			next = c.generator.generateLeaseCall()
		default:
			next = c.generator.generateKVCall()
		}
		// Without credentials, etcd runs an empty Txn or UserGet, and Quorate refuses it.
		if c.user != "" || proto.Size(next.request) > 0 {
			c.compareCall(next)
		}
	}
	c.user = "root"
	c.compareCall(call{pb.Auth_AuthDisable_FullMethodName, &pb.AuthDisableRequest{}, new(pb.AuthDisableResponse)})
	c.switchEndpoint()
	c.requireOutcomes(pb.Auth_RoleRevokePermission_FullMethodName, "etcdserver: permission denied", "etcdserver: user name is empty")
}
