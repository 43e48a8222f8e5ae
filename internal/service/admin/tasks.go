package admin

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/raft"
	"quorate/internal/transport/rpc"
)

// ListTasksMethod returns the progress of a member's start, rebuild and backups. It needs no quorum.
// Any member answers for any other, because the client port of one that loads its data is closed.
const ListTasksMethod rpc.JSONMethod[TasksRequest, []string] = "/quorate.Progress/ListTasks"

// TaskStarting is listed while a member loads its data.
const TaskStarting = "starting"

// TasksRequest is the request of ListTasksMethod.
type TasksRequest struct {
	MemberID raft.MemberID `json:"member_id"`
}

// RegisterTasks adds ListTasksMethod to router.
func (s *Service) RegisterTasks(
	router *rpc.Router, listOwnTasks func() []string, fetchTasks func(raft.Member) ([]string, error),
) {
	// Clients cause at most one peer connection per member at a time.
	var fetches singleflight.Group
	ListTasksMethod.RegisterHandler(router, func(ctx context.Context, request TasksRequest) ([]string, error) {
		if err := s.access.AuthorizeDiagnosticCall(ctx); err != nil {
			return nil, err
		}
		if uint64(request.MemberID) == s.node.MemberID {
			return listOwnTasks(), nil
		}
		member, isMember := s.node.Replica.GetCommittedMembership().FindMember(request.MemberID)
		if !isMember {
			return nil, rpctypes.ErrGRPCMemberNotFound
		}
		tasks, err, _ := fetches.Do(fmt.Sprint(member.ID), func() (any, error) { return fetchTasks(member) })
		if err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		return tasks.([]string), nil
	})
}
