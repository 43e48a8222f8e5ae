package auth

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/kv/outcome"
	"quorate/internal/service/access"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

// Authenticate writes nothing to the log. The token names the version of the state that
// the password was checked against, so a concurrent password change invalidates it.
func (s *authService) Authenticate(
	ctx context.Context, request *pb.AuthenticateRequest,
) (*pb.AuthenticateResponse, error) {
	if err := s.node.WaitForBarrier(ctx); err != nil {
		return nil, outcome.ConvertLoginError(err)
	}
	state := s.node.Machine.GetAuthState()
	if !state.IsEnabled {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	user := state.Users.Find(request.Name)
	if err := s.verifyLogin(ctx, state, user, request); err != nil {
		return nil, outcome.ConvertLoginError(err)
	}
	response := &pb.AuthenticateResponse{Header: s.node.NewHeader(0)}
	expiry := s.node.Machine.GetLogTime() + s.node.Options.TokenTTL
	if s.node.Machine.GetVersion() < fsm.VersionCoordination {
		response.Token = state.SignToken(auth.Identity{Name: user.Name}, expiry)
	} else {
		response.Token = state.SignPasswordToken(user, request.Password, expiry)
	}
	return response, nil
}

// verifyLogin returns nil if the request has the password of user, which is nil if it does not exist.
// It needs no bcrypt if the caller's previous token proves that password.
func (s *authService) verifyLogin(
	ctx context.Context, state *auth.State, user *auth.User, request *pb.AuthenticateRequest,
) error {
	if user == nil {
		return s.passwords.checkPassword(ctx, request.Name, nil, request.Password)
	}
	token := access.GetToken(rpc.GetCallInfo(ctx))
	hasProof, isMatch := state.ComparePasswordProof(token, user, request.Password)
	if hasProof && s.passwords.acceptsProof(auth.PeekClaims(token), user, request.Password, isMatch) {
		return nil
	}
	return s.passwords.checkPassword(ctx, user.Name, user.PasswordHash, request.Password)
}
