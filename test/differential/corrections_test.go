package differential

import (
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// invokeEtcd returns the right answer to next. etcd 3.7 omits the lease of a keys_only read, and applies
// the limit before a sort without a sort order, so it gets an equivalent request without those options.
func (c *comparison) invokeEtcd(next call) (proto.Message, error) {
	request := next.request
	if revocation, isRevocation := request.(*pb.LeaseRevokeRequest); isRevocation && c.isLeaseProtected(revocation.ID) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	next.request = proto.Clone(request)
	visitRanges(next.request, nil, func(read *pb.RangeRequest, _ *pb.RangeResponse) {
		read.KeysOnly = false
		if read.SortOrder == pb.RangeRequest_NONE && read.SortTarget != pb.RangeRequest_KEY {
			read.SortOrder = pb.RangeRequest_ASCEND
		}
	})
	response, err := c.etcd.invokeCall(c.t.Context(), c.user, next)
	visitRanges(request, response, func(read *pb.RangeRequest, result *pb.RangeResponse) {
		for _, keyValue := range result.GetKvs() {
			if read.KeysOnly {
				keyValue.Value = nil
			}
		}
	})
	return response, err
}

// isLeaseProtected decides by etcd's state whether the caller may not revoke a lease, although etcd would let it.
// That is so for an empty lease of root, if the caller may write no key.
func (c *comparison) isLeaseProtected(leaseID int64) bool {
	if c.user == "" || c.user == "root" || c.leaseOwners[leaseID] != "root" {
		return false
	}
	ctx, auth := c.etcd.addToken(c.t.Context(), "root"), pb.NewAuthClient(c.etcd.conn)
	request := &pb.LeaseTimeToLiveRequest{ID: leaseID, Keys: true}
	if lease := testutil.RequireResult(pb.NewLeaseClient(c.etcd.conn).LeaseTimeToLive(ctx, request))(c.t); lease.TTL < 0 || len(lease.Keys) > 0 {
		return false
	}
	for _, role := range testutil.RequireResult(auth.UserGet(ctx, &pb.AuthUserGetRequest{Name: c.user}))(c.t).Roles {
		for _, permission := range testutil.RequireResult(auth.RoleGet(ctx, &pb.AuthRoleGetRequest{Role: role}))(c.t).Perm {
			if permission.PermType != authpb.Permission_READ {
				return false
			}
		}
	}
	return true
}

// visitRanges calls visit for each range in request, with its part of response, or nil if it was not executed.
func visitRanges(request, response proto.Message, visit func(*pb.RangeRequest, *pb.RangeResponse)) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		result, _ := response.(*pb.RangeResponse)
		if streamed, isStreamed := response.(*pb.RangeStreamResponse); isStreamed {
			result = streamed.RangeResponse
		}
		visit(request, result)
	case *pb.TxnRequest:
		result, _ := response.(*pb.TxnResponse)
		for isSuccess, branch := range map[bool][]*pb.RequestOp{true: request.Success, false: request.Failure} {
			for index, operation := range branch {
				var operationResult *pb.ResponseOp
				if result != nil && result.Succeeded == isSuccess {
					operationResult = result.Responses[index]
				}
				if read := operation.GetRequestRange(); read != nil {
					visit(read, operationResult.GetResponseRange())
				} else if nested := operation.GetRequestTxn(); nested != nil {
					visitRanges(nested, operationResult.GetResponseTxn(), visit)
				}
			}
		}
	}
}

// Each of these compares holds on etcd although the key does not exist.
func TestMalformedFenceIsRefused(t *testing.T) {
	c := startComparison(t)
	key := []byte("lock")
	token := &pb.Compare_CreateRevision{CreateRevision: 7}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("result")}}}
	for _, test := range []struct {
		expectedText string
		compare      *pb.Compare
	}{
		{"operand of another target", &pb.Compare{Key: key, TargetUnion: token}},
		{"unknown target", &pb.Compare{Key: key, Target: 5, TargetUnion: token}},
		{"unknown result", &pb.Compare{Key: key, Target: pb.Compare_CREATE, Result: 4, TargetUnion: token}},
		{"unknown result", &pb.Compare{Key: key, Target: pb.Compare_CREATE, Result: wire.CompareUnchangedSince, TargetUnion: token}},
	} {
		write := &pb.TxnRequest{Compare: []*pb.Compare{test.compare}, Success: []*pb.RequestOp{put}}
		if !testutil.RequireResult(pb.NewKVClient(c.etcd.conn).Txn(t.Context(), write))(t).Succeeded {
			t.Errorf("etcd evaluated %v as false, expected true", test.compare)
		}
		nested := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: write}}}}
		for _, endpoint := range c.endpoints {
			for _, request := range []*pb.TxnRequest{write, nested, {Compare: write.Compare}} {
				_, err := pb.NewKVClient(endpoint).Txn(t.Context(), request)
				if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), test.expectedText) {
					t.Errorf("%v returned %v, expected InvalidArgument with %q", request, err, test.expectedText)
				}
			}
		}
	}
}
