package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"quorate/test/cluster"
)

// requirement is what a request needs while auth is enabled.
type requirement int

const (
	needsNothing requirement = iota
	needsUser
	// needsPermission is a permission that alice lacks.
	needsPermission
)

type guardedRequest struct {
	requirement requirement
	request     proto.Message
}

// buildGuardedRequests returns a valid request for every method. leaseID has root's key "secret".
func buildGuardedRequests(leaseID int64, memberID uint64) map[string]guardedRequest {
	key := []byte("secret")
	leader := &v3electionpb.LeaderKey{Name: key, Key: key, Rev: 2, Lease: leaseID}
	return map[string]guardedRequest{
		"Range":       {needsPermission, &pb.RangeRequest{Key: key, Serializable: true}},
		"RangeStream": {needsPermission, &pb.RangeRequest{Key: key, Serializable: true}},
		"Put":         {needsPermission, &pb.PutRequest{Key: key}},
		"DeleteRange": {needsPermission, &pb.DeleteRangeRequest{Key: key}},
		"Txn":         {needsPermission, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}}},
		"Compact":     {needsPermission, &pb.CompactionRequest{Revision: 2}},
		"Watch":       {needsPermission, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, StartRevision: 1}}}},

		"LeaseGrant":      {needsUser, &pb.LeaseGrantRequest{TTL: 600}},
		"LeaseRevoke":     {needsPermission, &pb.LeaseRevokeRequest{ID: leaseID}},
		"LeaseKeepAlive":  {needsPermission, &pb.LeaseKeepAliveRequest{ID: leaseID}},
		"LeaseTimeToLive": {needsPermission, &pb.LeaseTimeToLiveRequest{ID: leaseID, Keys: true}},
		"LeaseLeases":     {needsPermission, &pb.LeaseLeasesRequest{}},

		"Lock":     {needsPermission, &v3lockpb.LockRequest{Name: key, Lease: leaseID}},
		"Unlock":   {needsPermission, &v3lockpb.UnlockRequest{Key: key}},
		"Campaign": {needsPermission, &v3electionpb.CampaignRequest{Name: key, Lease: leaseID}},
		"Proclaim": {needsPermission, &v3electionpb.ProclaimRequest{Leader: leader}},
		"Leader":   {needsPermission, &v3electionpb.LeaderRequest{Name: key}},
		"Observe":  {needsPermission, &v3electionpb.LeaderRequest{Name: key}},
		"Resign":   {needsPermission, &v3electionpb.ResignRequest{Leader: leader}},

		"MemberList":    {needsUser, &pb.MemberListRequest{}},
		"MemberAdd":     {needsPermission, &pb.MemberAddRequest{PeerURLs: []string{"http://127.0.0.1:1"}, IsLearner: true}},
		"MemberRemove":  {needsPermission, &pb.MemberRemoveRequest{ID: memberID}},
		"MemberUpdate":  {needsPermission, &pb.MemberUpdateRequest{ID: memberID, PeerURLs: []string{"http://127.0.0.1:1"}}},
		"MemberPromote": {needsPermission, &pb.MemberPromoteRequest{ID: memberID}},

		"Status":     {needsUser, &pb.StatusRequest{}},
		"Alarm":      {needsPermission, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE}},
		"Defragment": {needsPermission, &pb.DefragmentRequest{}},
		"Hash":       {needsPermission, &pb.HashRequest{}},
		"HashKV":     {needsPermission, &pb.HashKVRequest{}},
		"Snapshot":   {needsPermission, &pb.SnapshotRequest{}},
		"MoveLeader": {needsPermission, &pb.MoveLeaderRequest{TargetID: memberID}},
		"Downgrade":  {needsPermission, &pb.DowngradeRequest{}},

		"Authenticate":         {needsNothing, &pb.AuthenticateRequest{Name: "alice", Password: alicePassword}},
		"AuthStatus":           {needsNothing, &pb.AuthStatusRequest{}},
		"AuthEnable":           {needsPermission, &pb.AuthEnableRequest{}},
		"AuthDisable":          {needsPermission, &pb.AuthDisableRequest{}},
		"UserAdd":              {needsPermission, &pb.AuthUserAddRequest{Name: "bob"}},
		"UserGet":              {needsPermission, &pb.AuthUserGetRequest{Name: "root"}},
		"UserList":             {needsPermission, &pb.AuthUserListRequest{}},
		"UserDelete":           {needsPermission, &pb.AuthUserDeleteRequest{Name: "alice"}},
		"UserChangePassword":   {needsPermission, &pb.AuthUserChangePasswordRequest{Name: "root", Password: "another"}},
		"UserGrantRole":        {needsPermission, &pb.AuthUserGrantRoleRequest{User: "alice", Role: "root"}},
		"UserRevokeRole":       {needsPermission, &pb.AuthUserRevokeRoleRequest{Name: "alice", Role: "jobs"}},
		"RoleAdd":              {needsPermission, &pb.AuthRoleAddRequest{Name: "another"}},
		"RoleGet":              {needsPermission, &pb.AuthRoleGetRequest{Role: "root"}},
		"RoleList":             {needsPermission, &pb.AuthRoleListRequest{}},
		"RoleDelete":           {needsPermission, &pb.AuthRoleDeleteRequest{Role: "jobs"}},
		"RoleGrantPermission":  {needsPermission, &pb.AuthRoleGrantPermissionRequest{Name: "jobs", Perm: &authpb.Permission{Key: key}}},
		"RoleRevokePermission": {needsPermission, &pb.AuthRoleRevokePermissionRequest{Role: "jobs", Key: []byte("jobs/"), RangeEnd: []byte("jobs0")}},
	}
}

// listEtcdMethods maps the name of every method of every service to its path.
func listEtcdMethods() map[string]string {
	paths := map[string]string{}
	for _, service := range []*grpc.ServiceDesc{
		&pb.KV_ServiceDesc, &pb.Watch_ServiceDesc, &pb.Lease_ServiceDesc, &pb.Cluster_ServiceDesc, &pb.Maintenance_ServiceDesc,
		&pb.Auth_ServiceDesc, &v3lockpb.Lock_ServiceDesc, &v3electionpb.Election_ServiceDesc,
	} {
		for _, method := range service.Methods {
			paths[method.MethodName] = "/" + service.ServiceName + "/" + method.MethodName
		}
		for _, stream := range service.Streams {
			paths[stream.StreamName] = "/" + service.ServiceName + "/" + stream.StreamName
		}
	}
	return paths
}

// receiveFirstOutcome sends one request and returns the error of the first response, or a watch's cancel reason.
func receiveFirstOutcome(ctx context.Context, conn *grpc.ClientConn, path, token string, request proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, cluster.Timeout)
	defer cancel()
	if token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	}
	isWatch := path == pb.Watch_Watch_FullMethodName
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: isWatch}, path)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(request) // RecvMsg returns the stream's status.
	if !isWatch {
		return stream.RecvMsg(new(pb.StatusRequest))
	}
	var response pb.WatchResponse
	if err := stream.RecvMsg(&response); err != nil || !response.Canceled {
		return err
	}
	return errors.New(response.CancelReason)
}

func TestEveryRPCIsRefusedWithoutPermission(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	enableAuth(t, c)
	root := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	granted, err := root.Grant(t.Context(), 600)
	requireEtcdError(t, "grant lease", err, nil)
	written, err := root.Put(t.Context(), "secret", "1", clientv3.WithLease(granted.ID))
	requireEtcdError(t, "put", err, nil)
	requests, aliceToken := buildGuardedRequests(int64(granted.ID), written.Header.MemberId), fetchToken(t, c, "alice", alicePassword)

	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		conn := endpoint.NewClient().ActiveConnection()
		for name, path := range listEtcdMethods() {
			guarded, exists := requests[name]
			if !exists {
				t.Fatalf("the table has no request for %s", path)
			}
			for _, caller := range []struct {
				name, token string
				meets       requirement
				refusal     error
			}{
				{"an anonymous caller", "", needsNothing, rpctypes.ErrUserEmpty},
				{"a caller with an invalid token", aliceToken + "AAAA", needsNothing, rpctypes.ErrInvalidAuthToken},
				{"alice", aliceToken, needsUser, rpctypes.ErrPermissionDenied},
			} {
				expected := caller.refusal
				if guarded.requirement <= caller.meets {
					expected = nil
				}
				err := receiveFirstOutcome(t.Context(), conn, path, caller.token, guarded.request)
				if !strings.HasSuffix(fmt.Sprint(err), fmt.Sprint(expected)) {
					t.Errorf("%s by %s on %s: error is %v, expected %v", name, caller.name, endpoint.Name, err, expected)
				}
			}
		}
	}
	if response, err := root.Get(t.Context(), "secret"); err != nil || response.Header.Revision != written.Header.Revision {
		t.Fatalf("after the refused calls, the response is %v and the error is %v, expected revision %d", response, err, written.Header.Revision)
	}
}
