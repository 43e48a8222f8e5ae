package api

import (
	"context"
	"encoding/base64"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// reservedAuthBytes of users and roles may exceed the quota, so that an operator can restrict the client that has filled it.
const reservedAuthBytes = 1 << 20

// RegisterAuth adds etcd's Auth service to router.
func RegisterAuth(router *rpc.Router, backend *Backend) {
	rpc.RegisterMethod(router, wire.RenewTokenMethod, backend.renewToken)
	rpc.RegisterMethod(router, wire.IssueRenewalTokenMethod, backend.issueRenewalToken)
	service := &authService{backend: backend, largeChanges: newChangePacer(), passwords: newPasswordHasher(backend.options.CoreCount)}
	pb.RegisterAuthServer(router, service)
	router.RefuseUnderOverload(pb.Auth_Authenticate_FullMethodName, backend.buildRefusalObserver(pb.Auth_Authenticate_FullMethodName))
	service.registerRevocation(router)
}

type authService struct {
	pb.UnsafeAuthServer
	backend      *Backend
	passwords    *passwordHasher
	largeChanges changePacer
}

// proposeChange commits change with the hash of password, if that is not nil, and returns the response header.
// It refuses a caller without the root role before any costly work. Apply checks the role again.
func (s *authService) proposeChange(ctx context.Context, change auth.Change, password *string) (_ *pb.ResponseHeader, err error) {
	logOutcome := s.backend.beginAudit(ctx, "auth."+string(change.Operation), describeChange(change)...)
	defer func() { logOutcome(err) }()
	caller, err := s.backend.confirmRoot(ctx)
	if err == nil && password != nil {
		change.PasswordHash, err = s.passwords.hashPassword(ctx, *password)
	}
	if err != nil {
		return nil, err
	}
	request := change.Encode()
	if len(request) > MaxRequestBytes {
		return nil, rpctypes.ErrGRPCRequestTooLarge
	}
	weight := int64(len(request)) + s.backend.machine.GetAuthState().EstimateChangedBytes(change, minPacedChangeBytes)
	if weight >= minPacedChangeBytes {
		finishChange, err := s.largeChanges.beginChange(ctx)
		if err != nil {
			return nil, err
		}
		defer finishChange()
	}
	weight = min(max(weight, minAuthChangeBytes), maxAuthChangeBytes)
	if err := s.backend.authChanges.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer s.backend.authChanges.Release(weight)
	state := s.backend.machine.GetAuthState()
	if addsData, err := state.CheckGrowth(change); err != nil {
		return nil, err
	} else if addsData && s.backend.IsOverQuota() && state.GetBytes() > reservedAuthBytes {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	result, err := s.backend.replica.ProposeAndWait(ctx, command.Append(nil, command.KindAuthChange, caller.identity,
		request))
	return s.backend.newHeader(result.Revision), convertError(err)
}

func (s *authService) AuthEnable(ctx context.Context, _ *pb.AuthEnableRequest) (*pb.AuthEnableResponse, error) {
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.Enable, SigningKey: s.generateSigningKey()}, nil)
	return &pb.AuthEnableResponse{Header: header}, err
}

func (s *authService) AuthDisable(ctx context.Context, _ *pb.AuthDisableRequest) (*pb.AuthDisableResponse, error) {
	if s.backend.options.RequiresAuth {
		return nil, status.Error(codes.FailedPrecondition, "quorate: only passwords protect this replica's client port: restart it with --trusted-ca-file or --insecure to disable auth")
	}
	header, err := s.proposeChange(ctx, auth.Change{Operation: auth.Disable}, nil)
	return &pb.AuthDisableResponse{Header: header}, err
}

// AuthStatus needs no credentials, so that a client can find out whether it must authenticate.
func (s *authService) AuthStatus(ctx context.Context, _ *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	if err := s.backend.waitForBarrier(ctx); err != nil {
		return nil, err
	}
	state := s.backend.machine.GetAuthState()
	return &pb.AuthStatusResponse{Header: s.backend.newHeader(0), Enabled: state.IsEnabled, AuthRevision: state.Revision}, nil
}

// Authenticate writes nothing to the log. The token names the version of the state that
// the password was checked against, so a concurrent password change invalidates it.
func (s *authService) Authenticate(ctx context.Context, request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	if err := s.backend.waitForBarrier(ctx); err != nil {
		return nil, outcome.ConvertLoginError(err)
	}
	state := s.backend.machine.GetAuthState()
	if !state.IsEnabled {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	var passwordHash []byte
	if user := state.Users.Find(request.Name); user != nil {
		passwordHash = user.PasswordHash
	}
	if err := s.passwords.checkPassword(ctx, request.Name, passwordHash, request.Password); err != nil {
		return nil, outcome.ConvertLoginError(err)
	}
	token := state.SignToken(auth.Identity{Name: request.Name}, s.backend.machine.GetLogTime()+s.backend.options.TokenTTL)
	return &pb.AuthenticateResponse{Header: s.backend.newHeader(0), Token: token}, nil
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
	caller, err := s.backend.confirmRoot(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.AuthUserListResponse{Header: s.backend.newHeader(0), Users: caller.state.Users.ListNames()}, nil
}

func (s *authService) RoleList(ctx context.Context, _ *pb.AuthRoleListRequest) (*pb.AuthRoleListResponse, error) {
	caller, err := s.backend.confirmRoot(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.AuthRoleListResponse{Header: s.backend.newHeader(0), Roles: caller.state.Roles.ListNames()}, nil
}

// UserGet is open to root and to the user itself.
func (s *authService) UserGet(ctx context.Context, request *pb.AuthUserGetRequest) (*pb.AuthUserGetResponse, error) {
	caller, err := s.backend.confirmCall(ctx)
	if err != nil {
		return nil, err
	}
	if !caller.user.IsRoot() && caller.user.Name != request.Name {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	user := caller.state.Users.Find(request.Name)
	if user == nil {
		return nil, rpctypes.ErrGRPCUserNotFound
	}
	return &pb.AuthUserGetResponse{Header: s.backend.newHeader(0), Roles: user.Roles}, nil
}

// RoleGet is open to root and to the holders of the role.
func (s *authService) RoleGet(ctx context.Context, request *pb.AuthRoleGetRequest) (*pb.AuthRoleGetResponse, error) {
	caller, err := s.backend.confirmCall(ctx)
	if err != nil {
		return nil, err
	}
	if !caller.user.IsRoot() && !caller.user.HasRole(request.Role) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	role := caller.state.Roles.Find(request.Role)
	if role == nil {
		return nil, rpctypes.ErrGRPCRoleNotFound
	}
	permissions := role.Permissions
	if role.Name == auth.RootName {
		permissions = []auth.Permission{{Type: authpb.Permission_READWRITE, End: []byte{0}}}
	}
	response := &pb.AuthRoleGetResponse{Header: s.backend.newHeader(0)}
	for _, permission := range permissions {
		response.Perm = append(response.Perm, &authpb.Permission{PermType: permission.Type, Key: permission.Key, RangeEnd: permission.End})
	}
	return response, nil
}
