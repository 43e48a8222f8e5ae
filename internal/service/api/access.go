package api

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// errAuthStateBehind means that this replica's auth state does not accept the caller, but may be out of date.
var errAuthStateBehind = errors.New("the auth state needs a read barrier")

// identifyCaller returns the caller's identity without a barrier. Its only error is
// errAuthStateBehind: the caller must then take the barrier and use confirmCaller.
func (b *Backend) identifyCaller(info rpc.CallInfo) (auth.Identity, error) {
	state := b.machine.GetAuthState()
	if !state.IsEnabled {
		// A token that is newer than the state shows that auth was enabled meanwhile.
		if token := getToken(info); token != "" {
			if claims, _ := b.tokens.VerifyToken(state, token); claims.Identity.CredentialVersion > state.Version {
				return auth.Identity{}, errAuthStateBehind
			}
		}
		return auth.Identity{}, nil
	}
	identity, err := b.confirmCaller(info)
	if err != nil {
		return auth.Identity{}, errAuthStateBehind
	}
	return identity, nil
}

// identifyWriter is identifyCaller for a command, which apply checks against a later auth state. A replica that
// replays its log may not know yet that auth is enabled, and a certificate, unlike a token, does not show it.
func (b *Backend) identifyWriter(info rpc.CallInfo) (auth.Identity, error) {
	if !b.replica.HasCaughtUp() && !b.machine.GetAuthState().IsEnabled && info.GetCertificate() != nil {
		return auth.Identity{}, errAuthStateBehind
	}
	return b.identifyCaller(info)
}

// confirmCaller returns the caller's identity or etcd's error. A refusal is final only after a barrier.
// A token takes precedence over the common name of a client certificate, which no proxy or gateway lends to its clients.
func (b *Backend) confirmCaller(info rpc.CallInfo) (auth.Identity, error) {
	resolution, err := b.resolveCaller(info)
	return resolution.Identity, err
}

// resolveCaller is confirmCaller with the user. A proxy's caller keeps the result until the auth state changes.
func (b *Backend) resolveCaller(info rpc.CallInfo) (resolution auth.Resolution, err error) {
	state := b.machine.GetAuthState()
	if !state.IsEnabled {
		return resolution, nil
	}
	caller, isBatched := info.(*batchrpc.Caller)
	if isBatched {
		if cached := caller.GetResolution(); cached != nil && cached.StateVersion == state.Version && b.useToken(cached.Claims) > 0 {
			return *cached, nil
		}
	}
	if token := getToken(info); token != "" {
		claims, isValid := b.tokens.VerifyToken(state, token)
		if !isValid || b.useToken(claims) <= 0 {
			return resolution, rpctypes.ErrGRPCInvalidAuthToken
		}
		resolution.Claims = claims
	} else if certificate := info.GetCertificate(); certificate != nil && !wire.IsRelayedCall(info) {
		if err := certificate.CheckValidity(state.IsRevoked(certificate.Fingerprint), clock.GetUnixSeconds()); err != nil {
			return resolution, err
		}
		resolution.Identity = auth.Identity{Name: certificate.Name, Certificate: certificate}
	}
	resolution.StateVersion = state.Version
	if resolution.User, err = state.ResolveUser(resolution.Identity); err == nil && isBatched {
		caller.SetResolution(new(resolution))
	}
	return resolution, err
}

func getToken(info rpc.CallInfo) string {
	return auth.SelectToken(info.GetMetadata(rpctypes.TokenFieldNameGRPC), info.GetMetadata(rpctypes.TokenFieldNameSwagger))
}

// authorizeRead returns etcd's error unless identity may read the range now.
func (b *Backend) authorizeRead(identity auth.Identity, key, end []byte) error {
	user, err := b.machine.GetAuthState().ResolveUser(identity)
	if err == nil && !user.CanRead(key, end) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// getAuthVersion returns a number that changes with every auth change, before any later write is visible.
func (b *Backend) getAuthVersion() uint64 {
	return b.machine.GetAuthState().Version
}

// authorizeUser admits the call of a generated handler that any user may make.
// It takes the barrier only to refuse, so that status calls work without a quorum.
func (b *Backend) authorizeUser(ctx context.Context) error {
	info := rpc.GetCallInfo(ctx)
	if err := b.admitCall(info); err != nil {
		return err
	}
	_, err := b.identifyCaller(info)
	if err != nil {
		_, err = b.confirmCall(ctx)
	}
	return err
}

// confirmedCaller is a caller that was accepted by the auth state after a barrier.
type confirmedCaller struct {
	identity auth.Identity
	user     *auth.User
	state    *auth.State
}

// waitForBarrier admits the call of a generated handler and takes the read barrier.
func (b *Backend) waitForBarrier(ctx context.Context) error {
	if err := b.admitCall(rpc.GetCallInfo(ctx)); err != nil {
		return err
	}
	return convertError(b.replica.WaitForReadBarrier(ctx))
}

// confirmCall is waitForBarrier followed by the identification of the caller.
func (b *Backend) confirmCall(ctx context.Context) (caller confirmedCaller, err error) {
	if err := b.waitForBarrier(ctx); err != nil {
		return caller, err
	}
	if caller.identity, err = b.confirmCaller(rpc.GetCallInfo(ctx)); err != nil {
		return caller, err
	}
	caller.state = b.machine.GetAuthState()
	caller.user, err = caller.state.ResolveUser(caller.identity)
	return caller, err
}

// confirmRoot is confirmCall for a call that needs the root role. It always takes the barrier, because
// a lagging or restarted replica may not know yet that a role was revoked or that auth was enabled.
func (b *Backend) confirmRoot(ctx context.Context) (confirmedCaller, error) {
	caller, err := b.confirmCall(ctx)
	if err == nil && !caller.user.IsRoot() {
		return caller, rpctypes.ErrGRPCPermissionDenied
	}
	return caller, err
}
