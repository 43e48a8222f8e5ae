// Package auth implements etcd's Auth service, and the revocation of certificates and signing keys.
package auth

import (
	"context"
	"encoding/base64"
	"log/slog"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/access"
	"quorate/internal/service/audit"
	"quorate/internal/service/node"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// reservedAuthBytes of users and roles may exceed the quota, so that an operator can restrict the client that has filled it.
const reservedAuthBytes = 1 << 20

// Up to 128 small auth changes may be pending, which take 3 ms to apply, or four of any size.
const (
	maxPendingAuthBytes                    = 256 << 10
	minAuthChangeBytes, maxAuthChangeBytes = maxPendingAuthBytes / 128, maxPendingAuthBytes / 4
)

// Register adds the service to router.
func Register(router *rpc.Router, n *node.Node, control *access.Control, auditLog *audit.Log) {
	service := &authService{
		node:         n,
		access:       control,
		audit:        auditLog,
		passwords:    newPasswordHasher(n.Options.CoreCount),
		largeChanges: newChangePacer(),
		authChanges:  semaphore.NewWeighted(maxPendingAuthBytes),
	}
	pb.RegisterAuthServer(router, service)
	service.registerRevocation(router)
}

type authService struct {
	pb.UnsafeAuthServer
	node         *node.Node
	access       *access.Control
	audit        *audit.Log
	passwords    *passwordHasher
	largeChanges changePacer
	// authChanges bounds the pending auth changes by auth.State.EstimateChangedBytes.
	authChanges *semaphore.Weighted
}

// proposeChange commits change with the hash of password, if that is not nil, and returns the response header.
// It refuses a caller without the root role before any costly work. Apply checks the role again.
func (s *authService) proposeChange(ctx context.Context, change auth.Change, password *string) (_ *pb.ResponseHeader, err error) {
	logOutcome := s.audit.BeginAction(ctx, "auth."+string(change.Operation), describeChange(change)...)
	defer func() { logOutcome(err) }()
	caller, err := s.access.ConfirmRoot(ctx)
	if err == nil && change.Operation == auth.ChangePassword && (password != nil || len(change.PasswordHash) > 0) {
		if user := caller.State.Users.Find(change.User); user != nil && user.HasNoPassword {
			err = status.Errorf(codes.FailedPrecondition,
				"quorate: user %.256q was added without a password, and cannot have one: delete it and add it again", change.User)
		}
	}
	if err == nil && password != nil {
		change.PasswordHash, err = s.passwords.hashPassword(ctx, *password)
	}
	if err != nil {
		return nil, err
	}
	request := change.Encode()
	if len(request) > wire.MaxRequestBytes {
		return nil, rpctypes.ErrGRPCRequestTooLarge
	}
	weight := int64(len(request)) + s.node.Machine.GetAuthState().EstimateChangedBytes(change, minPacedChangeBytes)
	if weight >= minPacedChangeBytes {
		finishChange, err := s.largeChanges.beginChange(ctx)
		if err != nil {
			return nil, err
		}
		defer finishChange()
	}
	weight = min(max(weight, minAuthChangeBytes), maxAuthChangeBytes)
	if err := s.authChanges.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer s.authChanges.Release(weight)
	state := s.node.Machine.GetAuthState()
	if addsData, err := state.CheckGrowth(change); err != nil {
		return nil, err
	} else if addsData && s.node.IsOverQuota() && state.GetBytes() > reservedAuthBytes {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	result, err := s.node.Replica.ProposeAndWait(ctx, command.Append(nil, command.KindAuthChange, caller.Identity,
		request))
	return s.node.NewHeader(result.Revision), node.ConvertError(err)
}

func (s *authService) AuthEnable(ctx context.Context, _ *pb.AuthEnableRequest) (*pb.AuthEnableResponse, error) {
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.Enable, SigningKey: s.generateSigningKey()}, nil)
	return &pb.AuthEnableResponse{Header: header}, err
}

func (s *authService) AuthDisable(ctx context.Context, _ *pb.AuthDisableRequest) (*pb.AuthDisableResponse, error) {
	if s.node.Options.RequiresAuth {
		return nil, status.Error(codes.FailedPrecondition, "quorate: only passwords protect this replica's client port: restart it with --trusted-ca-file or --insecure to disable auth")
	}
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.Disable}, nil)
	return &pb.AuthDisableResponse{Header: header}, err
}

// AuthStatus needs no credentials, so that a client can find out whether it must authenticate.
func (s *authService) AuthStatus(ctx context.Context, _ *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	if err := s.node.WaitForBarrier(ctx); err != nil {
		return nil, err
	}
	state := s.node.Machine.GetAuthState()
	return &pb.AuthStatusResponse{Header: s.node.NewHeader(0), Enabled: state.IsEnabled, AuthRevision: state.Revision}, nil
}

func (s *authService) UserAdd(ctx context.Context, request *pb.AuthUserAddRequest) (*pb.AuthUserAddResponse, error) {
	change := auth.Change{Operation: auth.AddUser, User: request.Name, HasNoPassword: request.GetOptions().GetNoPassword()}
	password := &request.Password
	if change.HasNoPassword {
		password = nil
	}
	header, err := s.proposeChange(ctx, change, password)
	return &pb.AuthUserAddResponse{Header: header}, err
}

// UserChangePassword takes the base64 bcrypt hash in HashedPassword if Password is empty.
func (s *authService) UserChangePassword(ctx context.Context, request *pb.AuthUserChangePasswordRequest) (*pb.AuthUserChangePasswordResponse, error) {
	change := auth.Change{Operation: auth.ChangePassword, User: request.Name}
	password := &request.Password
	if request.Password == "" {
		passwordHash, err := base64.StdEncoding.DecodeString(request.HashedPassword)
		if err != nil {
			return nil, rpctypes.ErrGRPCInvalidAuthMgmt
		}
		change.PasswordHash, password = passwordHash, nil
	}
	header, err := s.proposeChange(ctx, change, password)
	return &pb.AuthUserChangePasswordResponse{Header: header}, err
}

func (s *authService) UserDelete(ctx context.Context, request *pb.AuthUserDeleteRequest) (*pb.AuthUserDeleteResponse, error) {
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.DeleteUser, User: request.Name}, nil)
	return &pb.AuthUserDeleteResponse{Header: header}, err
}

func (s *authService) UserGrantRole(ctx context.Context, request *pb.AuthUserGrantRoleRequest) (*pb.AuthUserGrantRoleResponse, error) {
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.GrantRole, User: request.User, Role: request.Role}, nil)
	return &pb.AuthUserGrantRoleResponse{Header: header}, err
}

func (s *authService) UserRevokeRole(ctx context.Context, request *pb.AuthUserRevokeRoleRequest) (*pb.AuthUserRevokeRoleResponse, error) {
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.RevokeRole, User: request.Name, Role: request.Role}, nil)
	return &pb.AuthUserRevokeRoleResponse{Header: header}, err
}

func (s *authService) RoleAdd(ctx context.Context, request *pb.AuthRoleAddRequest) (*pb.AuthRoleAddResponse, error) {
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.AddRole, Role: request.Name}, nil)
	return &pb.AuthRoleAddResponse{Header: header}, err
}

func (s *authService) RoleDelete(ctx context.Context, request *pb.AuthRoleDeleteRequest) (*pb.AuthRoleDeleteResponse, error) {
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.DeleteRole, Role: request.Role}, nil)
	return &pb.AuthRoleDeleteResponse{Header: header}, err
}

func (s *authService) RoleGrantPermission(ctx context.Context, request *pb.AuthRoleGrantPermissionRequest) (*pb.AuthRoleGrantPermissionResponse, error) {
	if request.Perm == nil {
		return nil, rpctypes.ErrGRPCPermissionNotGiven
	}
	permission := auth.Permission{Type: request.Perm.PermType, Key: request.Perm.Key, End: request.Perm.RangeEnd}
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.GrantPermission, Role: request.Name, Permission: permission}, nil)
	return &pb.AuthRoleGrantPermissionResponse{Header: header}, err
}

func (s *authService) RoleRevokePermission(ctx context.Context, request *pb.AuthRoleRevokePermissionRequest) (*pb.AuthRoleRevokePermissionResponse, error) {
	permission := auth.Permission{Key: request.Key, End: request.RangeEnd}
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.RevokePermission, Role: request.Role, Permission: permission}, nil)
	return &pb.AuthRoleRevokePermissionResponse{Header: header}, err
}

func (s *authService) UserList(ctx context.Context, _ *pb.AuthUserListRequest) (*pb.AuthUserListResponse, error) {
	caller, err := s.access.ConfirmRoot(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.AuthUserListResponse{Header: s.node.NewHeader(0), Users: caller.State.Users.ListNames()}, nil
}

func (s *authService) RoleList(ctx context.Context, _ *pb.AuthRoleListRequest) (*pb.AuthRoleListResponse, error) {
	caller, err := s.access.ConfirmRoot(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.AuthRoleListResponse{Header: s.node.NewHeader(0), Roles: caller.State.Roles.ListNames()}, nil
}

// UserGet is open to root and to the user itself.
func (s *authService) UserGet(ctx context.Context, request *pb.AuthUserGetRequest) (*pb.AuthUserGetResponse, error) {
	caller, err := s.access.ConfirmCall(ctx)
	if err != nil {
		return nil, err
	}
	if !caller.User.IsRoot() && caller.User.Name != request.Name {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	user := caller.State.Users.Find(request.Name)
	if user == nil {
		return nil, rpctypes.ErrGRPCUserNotFound
	}
	return &pb.AuthUserGetResponse{Header: s.node.NewHeader(0), Roles: user.Roles}, nil
}

// RoleGet is open to root and to the holders of the role.
func (s *authService) RoleGet(ctx context.Context, request *pb.AuthRoleGetRequest) (*pb.AuthRoleGetResponse, error) {
	caller, err := s.access.ConfirmCall(ctx)
	if err != nil {
		return nil, err
	}
	if !caller.User.IsRoot() && !caller.User.HasRole(request.Role) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	role := caller.State.Roles.Find(request.Role)
	if role == nil {
		return nil, rpctypes.ErrGRPCRoleNotFound
	}
	permissions := role.Permissions
	if role.Name == auth.RootName {
		permissions = []auth.Permission{{Type: authpb.Permission_READWRITE, End: []byte{0}}}
	}
	response := &pb.AuthRoleGetResponse{Header: s.node.NewHeader(0)}
	for _, permission := range permissions {
		response.Perm = append(response.Perm, &authpb.Permission{PermType: permission.Type, Key: permission.Key, RangeEnd: permission.End})
	}
	return response, nil
}

// describeChange omits the password hash and the signing key.
func describeChange(change auth.Change) (details []slog.Attr) {
	if change.User != "" {
		details = append(details, slog.String("targetUser", audit.TruncateText(change.User)))
	}
	if change.Fingerprint != "" {
		details = append(details, slog.String("fingerprint", change.Fingerprint))
	}
	if change.Role != "" {
		details = append(details, slog.String("role", audit.TruncateText(change.Role)))
	}
	if change.Operation == auth.GrantPermission {
		details = append(details, slog.String("permission", change.Permission.Type.String()))
	}
	if change.Operation == auth.GrantPermission || change.Operation == auth.RevokePermission {
		details = append(details, slog.String("key", audit.TruncateText(change.Permission.Key)), slog.String("rangeEnd", audit.TruncateText(change.Permission.End)))
	}
	return details
}
