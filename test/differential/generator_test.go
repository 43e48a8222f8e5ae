package differential

import (
	"math"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// etcd's sort is stable only up to 12 elements, so more keys would make the order of ties differ.
var keys = []string{"\x00", "a", "a\x00", "a/1", "a/2", "a0", "b", "b/1", "c", "d", "\xff", "\xff\xff"}

// generator draws requests from a small space, so that they often interact.
type generator struct {
	*rand.Rand
	// revision is the last one that a response reported.
	revision int64
	// avoidsEmptyRanges is for tests with auth. etcd's permission check of a range whose
	// end is not above its key depends on the shape of an interval tree.
	avoidsEmptyRanges bool
}

// call is one RPC with an empty response of its type.
type call struct {
	method            string
	request, response proto.Message
}

func chooseValue[Value any](g *generator, values ...Value) Value {
	return values[g.IntN(len(values))]
}

// generateFlag returns true once in period calls, on average.
func (g *generator) generateFlag(period int) bool {
	return g.IntN(period) == 0
}

func (g *generator) generateKey() []byte {
	if g.generateFlag(150) {
		return nil
	}
	return []byte(chooseValue(g, keys...))
}

func (g *generator) generateBounds() (key, end []byte) {
	key, end = g.generateKey(), g.generateKey()
	if g.avoidsEmptyRanges && string(end) <= string(key) {
		end = nil
	}
	return key, chooseValue(g, nil, nil, []byte{0}, end)
}

func (g *generator) generateValue() []byte {
	return chooseValue(g, nil, []byte("1"), []byte("2"), []byte("22"), make([]byte, 300))
}

func (g *generator) generateLeaseID() int64 {
	return chooseValue[int64](g, 1, 2, 3, -4, math.MaxInt64)
}

func (g *generator) generateRevision() int64 {
	if g.generateFlag(20) {
		return chooseValue[int64](g, -2, -1, 0, 1, math.MaxInt64)
	}
	return g.revision + 2 - g.Int64N(25)
}

// generateOptionalRevision returns a revision once in period calls, and otherwise 0.
func (g *generator) generateOptionalRevision(period int) int64 {
	if g.generateFlag(period) {
		return g.generateRevision()
	}
	return 0
}

// generateEnum returns one of the first count values, or rarely an undefined one.
func (g *generator) generateEnum(count int32) int32 {
	if g.generateFlag(100) {
		return chooseValue(g, -1, count)
	}
	return g.Int32N(count)
}

func (g *generator) generateRange() *pb.RangeRequest {
	key, end := g.generateBounds()
	request := &pb.RangeRequest{
		Key: key, RangeEnd: chooseValue(g, end, end, []byte{0}), Limit: chooseValue[int64](g, 0, 0, 1, 2, 5, -1, math.MaxInt64),
		Revision: g.generateOptionalRevision(4), Serializable: g.generateFlag(4), KeysOnly: g.generateFlag(5), CountOnly: g.generateFlag(8),
		MinModRevision: g.generateOptionalRevision(12), MaxModRevision: g.generateOptionalRevision(12),
		MinCreateRevision: g.generateOptionalRevision(12), MaxCreateRevision: g.generateOptionalRevision(12),
	}
	if g.generateFlag(2) {
		request.SortOrder, request.SortTarget = pb.RangeRequest_SortOrder(g.generateEnum(3)), pb.RangeRequest_SortTarget(g.generateEnum(5))
	}
	return request
}

func (g *generator) generatePut(mayKeepFields bool) *pb.PutRequest {
	request := &pb.PutRequest{
		Key: g.generateKey(), PrevKv: g.generateFlag(2),
		IgnoreValue: mayKeepFields && g.generateFlag(8), IgnoreLease: mayKeepFields && g.generateFlag(8),
	}
	if !request.IgnoreValue || g.generateFlag(10) {
		request.Value = g.generateValue()
	}
	if g.generateFlag(4) && (!request.IgnoreLease || g.generateFlag(3)) {
		request.Lease = g.generateLeaseID()
	}
	return request
}

func (g *generator) generateDelete() *pb.DeleteRangeRequest {
	key, end := g.generateBounds()
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: chooseValue(g, nil, end), PrevKv: g.generateFlag(2)}
}

func (g *generator) generateCompare() *pb.Compare {
	key, end := g.generateBounds()
	compare := &pb.Compare{
		Key: key, RangeEnd: chooseValue(g, nil, end),
		Result: pb.Compare_CompareResult(g.IntN(4)), Target: pb.Compare_CompareTarget(g.IntN(5)),
	}
	// TestMalformedFenceIsRefused covers unknown enum values, and a nonzero operand of another target.
	if g.generateFlag(4) {
		compare.TargetUnion = chooseValue(g, &pb.Compare{}, &pb.Compare{TargetUnion: &pb.Compare_ModRevision{}}).TargetUnion
		return compare
	}
	switch compare.Target {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.generateOptionalRevision(2)}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.generateRevision()}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: g.generateValue()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: g.generateLeaseID()}
	}
	return compare
}

// generateTxn produces either deletes or puts that keep a value or lease.
// etcd crashes on such a put of a key that the same transaction has deleted.
func (g *generator) generateTxn(depth int, mayDelete bool) *pb.TxnRequest {
	request := new(pb.TxnRequest)
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.generateCompare())
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range g.IntN(4) {
			*branch = append(*branch, g.generateOperation(depth, mayDelete))
		}
	}
	if g.generateFlag(100) {
		for range chooseValue(g, 120, 124, 126, 128) {
			request.Failure = append(request.Failure, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}})
		}
		request.Failure = request.Failure[:min(len(request.Failure), 128+depth/2)]
	}
	return request
}

func (g *generator) generateOperation(depth int, mayDelete bool) *pb.RequestOp {
	switch choice := g.IntN(200); {
	case choice == 0:
		return &pb.RequestOp{}
	case choice < 40 && depth > 0:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.generateTxn(depth-1, mayDelete)}}
	case choice < 70 && mayDelete:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.generateDelete()}}
	case choice < 130:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: g.generatePut(!mayDelete)}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.generateRange()}}
}

func (g *generator) generateKVCall() call {
	switch choice := g.IntN(100); {
	case choice < 25:
		request := g.generatePut(true)
		if g.generateFlag(300) {
			request.Value = make([]byte, 1600<<10)
		}
		return call{pb.KV_Put_FullMethodName, request, new(pb.PutResponse)}
	case choice < 30:
		return call{pb.KV_DeleteRange_FullMethodName, g.generateDelete(), new(pb.DeleteRangeResponse)}
	case choice < 60:
		return call{pb.KV_Txn_FullMethodName, g.generateTxn(2, g.generateFlag(2)), new(pb.TxnResponse)}
	case choice < 66:
		request := g.generateRange()
		// etcd sorts each chunk separately in this case, which Quorate refuses like any other sort.
		if request.SortOrder == pb.RangeRequest_NONE {
			request.SortTarget = pb.RangeRequest_KEY
		}
		return call{pb.KV_RangeStream_FullMethodName, request, new(pb.RangeStreamResponse)}
	case choice < 67:
		// Revision 0 succeeds once on a new etcd, and any number of times on a new Quorate.
		return call{pb.KV_Compact_FullMethodName, &pb.CompactionRequest{Revision: g.generateRevision() | 1, Physical: true}, new(pb.CompactionResponse)}
	}
	return call{pb.KV_Range_FullMethodName, g.generateRange(), new(pb.RangeResponse)}
}

// generateLeaseCall uses TTLs that outlast the test.
func (g *generator) generateLeaseCall() call {
	switch id := g.generateLeaseID(); g.IntN(8) {
	case 0, 1, 2:
		request := &pb.LeaseGrantRequest{ID: id, TTL: chooseValue[int64](g, 100_000, 200_000, 1_000_000_000, 9_000_000_001)}
		return call{pb.Lease_LeaseGrant_FullMethodName, request, new(pb.LeaseGrantResponse)}
	case 3:
		return call{pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: id}, new(pb.LeaseRevokeResponse)}
	case 4:
		return call{pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: id}, new(pb.LeaseKeepAliveResponse)}
	case 5:
		return call{pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{}, new(pb.LeaseLeasesResponse)}
	default:
		request := &pb.LeaseTimeToLiveRequest{ID: id, Keys: g.generateFlag(2)}
		return call{pb.Lease_LeaseTimeToLive_FullMethodName, request, new(pb.LeaseTimeToLiveResponse)}
	}
}

// generateAuthCall never invalidates the tokens of root and alice.
func (g *generator) generateAuthCall() call {
	user, role := chooseValue(g, "alice", "alice", "alice", "bob", ""), chooseValue(g, "first", "first", "second", "second", "")
	otherUser, otherRole := chooseValue(g, "bob", "bob", "root", ""), chooseValue(g, role, role, role, "root")
	// A role has one range per start key: etcd's order and deduplication of several are arbitrary.
	index := g.IntN(len(keys))
	key, end := []byte(keys[index]), [][]byte{[]byte("c"), {0}, nil, []byte("b")}[index%4]
	switch g.IntN(24) {
	case 0:
		request := &pb.AuthUserAddRequest{Name: otherUser, Options: &authpb.UserAddOptions{NoPassword: true}}
		return call{pb.Auth_UserAdd_FullMethodName, request, new(pb.AuthUserAddResponse)}
	case 1:
		return call{pb.Auth_UserDelete_FullMethodName, &pb.AuthUserDeleteRequest{Name: otherUser}, new(pb.AuthUserDeleteResponse)}
	case 2, 3, 4, 5:
		return call{pb.Auth_UserGrantRole_FullMethodName, &pb.AuthUserGrantRoleRequest{User: user, Role: role}, new(pb.AuthUserGrantRoleResponse)}
	case 6:
		request := &pb.AuthUserRevokeRoleRequest{Name: chooseValue(g, user, otherUser), Role: otherRole}
		return call{pb.Auth_UserRevokeRole_FullMethodName, request, new(pb.AuthUserRevokeRoleResponse)}
	case 7:
		return call{pb.Auth_UserGet_FullMethodName, &pb.AuthUserGetRequest{Name: user}, new(pb.AuthUserGetResponse)}
	case 8:
		return call{pb.Auth_UserList_FullMethodName, &pb.AuthUserListRequest{}, new(pb.AuthUserListResponse)}
	case 9, 10, 11:
		return call{pb.Auth_RoleAdd_FullMethodName, &pb.AuthRoleAddRequest{Name: otherRole}, new(pb.AuthRoleAddResponse)}
	case 12:
		return call{pb.Auth_RoleDelete_FullMethodName, &pb.AuthRoleDeleteRequest{Role: otherRole}, new(pb.AuthRoleDeleteResponse)}
	case 13:
		return call{pb.Auth_RoleGet_FullMethodName, &pb.AuthRoleGetRequest{Role: otherRole}, new(pb.AuthRoleGetResponse)}
	case 14:
		return call{pb.Auth_RoleList_FullMethodName, &pb.AuthRoleListRequest{}, new(pb.AuthRoleListResponse)}
	case 15, 16:
		request := &pb.AuthRoleRevokePermissionRequest{Role: role, Key: key, RangeEnd: end}
		return call{pb.Auth_RoleRevokePermission_FullMethodName, request, new(pb.AuthRoleRevokePermissionResponse)}
	case 17:
		return call{pb.Auth_AuthStatus_FullMethodName, &pb.AuthStatusRequest{}, new(pb.AuthStatusResponse)}
	}
	request := &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: &authpb.Permission{PermType: authpb.Permission_Type(g.Int32N(3)), Key: key, RangeEnd: end}}
	return call{pb.Auth_RoleGrantPermission_FullMethodName, request, new(pb.AuthRoleGrantPermissionResponse)}
}

func (g *generator) generateWatch() *pb.WatchCreateRequest {
	key, end := g.generateBounds()
	request := &pb.WatchCreateRequest{
		Key: key, RangeEnd: end, StartRevision: min(g.generateOptionalRevision(2), g.revision+1),
		PrevKv: g.generateFlag(2), WatchId: g.Int64N(3), Fragment: g.generateFlag(4),
	}
	for range max(g.IntN(5)-2, 0) {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(g.generateEnum(2)))
	}
	return request
}
